# Three loosened fault tests

| Test | Loosened | Now |
|---|---|---|
| A forwarded write beside a paused node | From 900 to 1,000 ms | 900 ms again. It took 940 ms, and now takes 778. |
| Moves to a full neighbor | `replacement_timeout_ms` from 1,000 to 3,000 | 1,000 again. It passed three of three runs on a busy machine without a change to the product, so the reason for the loosening is not known. |
| The audit's wait for health | It restarted nodes that had been slow twice | It restarts none. |

**The forwarded write.** The slowest writes had reached the paused node, which had proposed them. The closing carried them, but the replica to
which they were sent again proposed duplicates, and so waited for the slowest member's opening. A write that has waited for a switch is now
answered from its request record.

**The audit.** A slow node's hold doubled with any stall within 120 s of the last hold, so unrelated faults added up to 320 s, beyond the
audit's 90 s. A cap of 60 s was rejected: a node with a slow disk looks healthy without load, and would disturb its ranges five times as often. A
cause that remains shows as soon as the node has load again, so only a stall within 30 s now counts as a relapse. Four relapses in a row could still exceed 90 s, so the hold [has a cap after all](bugs/slow-members/slow-hold-outlasts-its-cause.md).
