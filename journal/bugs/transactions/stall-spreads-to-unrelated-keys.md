# One stalled transaction blocked most active keys of a healthy range

Found by an independent test of transactions, by a model.

**Symptom.** One transaction was in flight when a range lost its majority. Within 20 s, 190 of 199 keys of a healthy range refused reads.

**Cause.** A blocked key took further parts for 2 s. Each waited without a vote, and so blocked its other keys, which did the same.

**Fix.** Unconditional puts vote early, and a key takes dependent parts only for the first 250 ms of a wait. [Bounded waits](../../bounded-waits.md) has the design, and what still spreads.

**Cost.** Dependent transactions on a blocked key wait at their origin, and are refused as overloaded.

**Test.** `stalled_key_does_not_block_the_other_keys_of_later_transactions`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `stalled_key_does_not_block_the_other_keys_of_later_transactions`
