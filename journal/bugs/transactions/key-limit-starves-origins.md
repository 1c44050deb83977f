# While a minority was down, its regions lost over half of their conditional transactions

Found by an independent test of the limits, by a model. No release had it.

**Symptom.** With two of ten nodes killed and 80 conditional transactions per second on four keys, the other nodes of their regions refused 54 to 70% as overloaded, on idle CPUs.

**Cause.** Such a region gets the other range's votes over the wide-area network, so its own votes wait without a backlog. The origin compared that wait with a fixed 150 ms, and lowered its limit to 1, which cannot shorten it.

**Fix.** The [target](../../chain-detection.md#which-delay) includes the origin's longest round trip. The finder's script now refuses nothing, at 10 and at 15 transactions per node and second.

**Cost.** Beyond a key's capacity, its votes and reads wait up to one round trip longer. The key also counts as saturated more steadily: 300 closed loops on two keys had 219 refusals in 10 s instead of none, at about the same rate of results.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `region_without_a_member_of_one_range_fails_no_conditional_transaction`
