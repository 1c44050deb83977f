# A rolled-back member waited for a command that the others had collected

The second stall of FA9. Seed 725907558 of the family `damage-split` found it, at an earlier commit.

## Symptom

After a cutover, a power loss of all machines, one emptied disk and one rollback, every ballot adopted the closing and none chose it. Three
intact members held all data, and the range stalled permanently.

## Cause

A cutover's base is the prefix that the proposers had collected at the ends of their lanes. The other members can have collected more. A member
that was rolled back to between the two has the base, so it did not detect the rollback, but nobody could supply the rest. It neither accepted nor
answered as unusable, and the quorum needed its answer.

## Fix

From cluster version 4, a `Fetch` that starts below the supplier's collected prefix is answered with `Collected`. The receiver treats that
prefix as a missing base: it becomes unusable, and takes a copy.

That is right only if no collected prefix exceeds the log of an intact named member. A prefix is the meet of progress reports, which leave after their
sender's sync, and a copy takes its prefix from such a log. The simulator now checks this after every step, for replicas in every role. The check
exempts the holder itself, which counts its own report before its sync, and sends `Collected` only after it.

## Tests

`switches::rolled_back_member_takes_a_copy_when_the_others_have_collected_what_it_fetches` in the simulator's regressions stalls without the fix, and
with the mutant `fetch-below-the-collected-prefix-is-ignored`.

## Cost

One new message. The stall remains while the cluster's version is below 4.

## Record

- Class: A
- State: Fixed
- Test: `rolled_back_member_takes_a_copy_when_the_others_have_collected_what_it_fetches`
- Cost of the fix: One new message
- ID in the customer's list: FA9
