# With many ranges, a request waited for sealers that had not visited its range

Found by a model, which traced every request older than 1 s in `fault_suite/range_count.rs`. Those tests had failed intermittently on a busy machine, with failed requests.

## Symptom

Just after the failure of the leader of 20,000 ranges, writes through the members of rank 2 and 3 took 2 to 3 s. `request_timeout_ms` is 4 s.
No request failed in 13 traced runs of the rebuild, so this is the likely cause of the failures, not a proven one.

## Cause

A member waits 400 ms per rank before it seals, and overload multiplies that by up to 8. The members of lower rank had no request for the range, so they reached it only in
their round of visits, seconds later. At rank 3, the wait and a switch of 1 s exceed the request's timeout from a factor of about 2.5. The traces of the rebuild show factors above 2.

## Fix

While a node's round lasts several ticks, a stalled range with a request waits for at most one rank before its first ballot. The member of rank 0 still goes first if it has a request too.
Takeovers, slow members and the configuration log keep their ranks. Safety does not depend on which member seals.

Rejected without building it: a message that makes the visit at rank 0 urgent, which needs a new format.

## Test

`write_waits_for_one_rank_during_a_long_round_of_visits`, with 12,000 ranges in simulated time. Its slowest write takes 1,140 ms, and 1,940 ms without the fix.
A simulator script with 6,000 ranges did not finish in three minutes, so the test uses the cluster of `crates/node/tests/last_copies.rs`.

## Cost

If several members other than the first have requests for one range, their ballots can compete after 400 ms. During a long round that was already possible after 1.2 s.

## What remains

A lack of CPU time still fails the process test. With two clusters on one shared core, the rebuild did not finish within 180 s, with or without the fix.
The slowest request then took 2 s with the fix, and 4 s without.

## Record

- Class: B
- State: Fixed
- Test: `write_waits_for_one_rank_during_a_long_round_of_visits`
- Cost of the fix: Ballots can compete after 0.4 s instead of 1.2 s
