# A `leaderless` closing can be undecidable after reboots

FB31, known as K8. The simulator [found it](../../simulator-findings.md). A model that had not written the argument there checked it. The argument holds, and the stall stays.

## Symptom

Four of five members reboot with two conflicting writes in flight, and the fifth is down or emptied. The range stalls until that member returns with its data,
or until `cluster confirm-disks`.

## Why no closing rule exists

Member 0 proposes A and member 2 proposes B, on one key and without a dependency on each other. Member 1 agrees to A, and member 3 to B.

| Execution | Member 4 | Acknowledged | Faults besides the reboots | The closing must |
|---|---|---|---|---|
| 1 | Agrees to A | A, with the key's next version | Member 0 is restored to before its commit. Member 4 is down or emptied. | Execute A first |
| 2 | Agrees to B | B, with the same version | Member 2 is restored to before its commit. Member 4 is down or emptied. | Execute B first |
| 3 | Gets neither | Nothing | Member 4 is down or emptied. | Anything |

No commit message arrives. Members 0 to 3 then have the same disks in all three executions, and the reboots have erased the markers and the log positions that peers had
seen. Executions 1 and 2 each lose at most two disks of five, so the write must survive. A rule gives one result for all three, and that is wrong in 1 or in 2. Carrying
both writes does not help, because one of them must come first. So execution 3, which has no rollback, must wait too.

## Test

`four_unverified_reports_do_not_show_which_write_has_executed` in `crates/model_check/src/undecidable.rs` runs the three executions on production replicas. It requires
that the write has executed, that the reports are equal, and that they give no closing. It shows these executions, and is no exhaustive search.

## What would end it

Only a change of the commit protocol would: a fast quorum of four, or an acknowledgement that waits until a majority holds the commit. Either leaves evidence on a further
disk. The first adds the delay to the fourth replica to every write, and the second a round trip, which is what `leaderless` exists to avoid. Neither was tried.

## Record

- Class: B
- State: Open at 0.3.0
- Test: `tools/undecidable_closing_after_reboots.py`
- ID in the customer's list: FB31
