# A blocked drain named no cause if the absent member was draining too

An independent test of the drains, by a model, found it.

**Symptom.** A running member of a bare majority and a dead member were drained together. While the drain waited, neither `cluster drain` nor `cluster status` said why.

**Cause.** The diagnosis omitted a range whose absent member was draining, because one move replaces both members. But that move waits while the absent member's successor refuses the replica.

**Fix.** The diagnosis names the absent member whether or not it is draining.

**Test.** `drain_of_a_bare_majority_names_an_absent_member_that_is_draining_too` fails without the fix.

**Cost.** The message also appears while the move that replaces both members is copying its data.

## Record

- Class: C
- State: Fixed
- Test: `drain_of_a_bare_majority_names_an_absent_member_that_is_draining_too`
- Cost of the fix: The message also appears during the move
