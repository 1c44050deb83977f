# A transaction's answer lacked the result of a delete

Seeds 9001836 and 9002162 of `transaction-recovery` found it.

**Symptom.** An operation was `Unreported`, although its request record existed.

**Cause.** A full node refuses a part that adds data, and the origin then looks up the request record on that key. The node admits a delete, which votes.
A concurrent retry can finish between that vote and the lookup. The origin then had a record on one key and only a vote of a void attempt on the other, and answered.
The first guess, a delete without a request record, was wrong.

**Fix.** The origin already repeated an attempt in which one lookup found a record and another found none. It now does so for every part without a record.
It repeats once: if the next attempt also finds no record, an operator has removed it.

## Record

- Class: C
- State: Fixed
- Test: `lookup_that_finds_a_concurrent_retry_returns_all_results`, and the mutant `vote-before-a-found-record-is-not-repeated`
