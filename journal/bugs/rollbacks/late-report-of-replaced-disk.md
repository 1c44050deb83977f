# A late report about a replaced disk stalls an intact majority

Found by an independent test of the core, by a model. **Open:** the attempted fix missed a rollback. Only the messages are corrected.

**Symptom.** Node 5 of five was paused while node 1 got an empty disk and was rebuilt. Nodes 2 and 3 then died, node 1 restarted, and node 5 resumed. The three intact nodes served nothing.
`confirm-disks` said that node 1 "has run on other data than its directory holds", which suggested `--restored 1`. That would have rejected a member of the bare majority.

**Cause.** Node 5 reports the last log position of the boot from before the replacement. The new log does not know that boot, and boot IDs are unordered. The boot could also have continued
this log before the machine was reverted with its marker, so `detect_rollback` makes the directory unverified. Only the boot that found the empty directory ignores such a report.

**Failed attempt.** In a trial build, the boot that found the empty directory added each reported boot and position to the log's end positions, as long as it held no usable replica.
Later boots ignored a report up to that position. That ended the stall, and a rollback of the disk alone cannot defeat it, because the reported boot started before the log's first vote.

It fails for a resumed memory image of that first boot, which the trial's simulator modelled as a second start with the same boot ID on an empty directory:

1. Node 3 starts empty, and the image is taken. The node is rebuilt, and acknowledges a write with nodes 1 and 2, which then stop.
2. Nodes 3, 4 and 5 restart. Nodes 4 and 5 receive the log position of node 3's new boot.
3. The image is resumed. It records node 4's report as a predecessor, and copies node 4's replica, which lacks the write and whose epoch names the resumed boot.
4. Node 3 restarts, and node 5's report arrives.

| Schedule | Without the rule | With it |
|---|---|---|
| The replaced disk | Stalls | Serves |
| The resumed image | Stalls until nodes 1 and 2 return, which is right | Nodes 3, 4 and 5 close the epoch without the write: `the closing drops ..., which has executed` |

A resumed image is [outside the fault model](../../../docs/reference/guarantees.md#outside-the-model), and the resumed boot itself ignores the reports in both builds. Still, the rule would exchange a stall that
one command ends for a lost write, so it was not kept.

| Alternative, not built | Objection |
|---|---|
| Ignore every report about an unknown boot | Misses a machine that was reverted with its marker, and whose later boot only a peer remembers. |
| Also take the boots that copied epochs name as predecessors | The same counterexample, and an epoch has no position that bounds the boot. |
| Put the log's lineage into the boot ID | An earlier release's boot would look like one of another log, which hides its rollback. |
| Send the lineage beside the boot from cluster version 6, and ignore a report about another lineage | Not yet model-checked. The resumed image keeps its lineage, so that schedule would still stall. It must be shown that epochs alone expose a reverted machine whose later boot has started a new lineage. |

**Change.** The log and `confirm-disks` now name both causes, and the command says that a rebuild is no reason for `--restored`. A fourth member, or `confirm-disks --none-restored`, ends the stall.

**Cost.** None. No trust rule has changed.

**Test.** The expected failure is `late_report_of_an_emptied_disk_leaves_a_bare_majority_available` in the simulator's regressions. Its control, without the emptied disk, is
`late_report_of_an_intact_disk_leaves_a_bare_majority_available`.

## Record

- Class: B
- State: Open at 0.3.0
- Test: `late_report_of_an_emptied_disk_leaves_a_bare_majority_available`
