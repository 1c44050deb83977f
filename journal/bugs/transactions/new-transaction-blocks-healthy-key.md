# A transaction on a range that had long been down blocked its other keys

Found by an independent test of transactions, by a model.

**Symptom.** 20 s after a range had lost its majority, a new transaction got an unknown outcome, and its key in a healthy range refused all requests until that majority returned.

**Cause.** The origin did not monitor the dead proposer, and took the absence of a suspicion for a sign of life.

**Fix.** An unmonitored proposer must have reported, or have been named by a serving member, within the failure timeout.

**Cost.** An idle origin asks for the proposers first: one round trip to the nearest member.

**Test.** `transaction_on_a_range_that_has_long_been_down_blocks_no_other_key`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `transaction_on_a_range_that_has_long_been_down_blocks_no_other_key`
