# Review of import receipts and of a request ID's lifetime

A model that did not write these changes tested them on real processes, at e3c7073b unless stated otherwise.

## Runs

| Test | Extent | Result | Control |
|---|---|---|---|
| Retries, resolves and reads around the end of a lifetime; five nodes, three protocols; pauses, kills, partitions, ID removals, clocks from -900 s to +40 s; a final restart under slow clocks | 6 runs of 80 s; 9,526 IDs, 8,515 answered as expired or cancelled | No violation. 39 IDs executed late after a read that missed them, which the promise allows. | A client that changes its ID gives 535 errors. |
| Imports of 40,000 records under kills, pauses, partitions and splits | 8 runs, 2 of them with the fixes; 80 interruptions; 13,221 client writes | Exact exports | A rerun without a checkpoint gives at least 446 differences. |
| Variants of a CSV and a JSON Lines file, imported and exported | 83 | No misread. Three CSV forms need `--accept-ambiguous-rows`. | |
| Every truncation of three CSV files | 182 | With `--expect-records`, none loses data. | |
| A rollback, a checkpoint by 0.3.0, resumes after 6 and 8 days, removed receipts, a full node, export modes | One run each | As documented | |

## Finds

| Find | State |
|---|---|
| An import into a copy from after the interruption removed the checkpoint. The rerun in the original exited with 0, reset a counter from 497 to 500 and recreated a deleted key. 0.3.0 refused it. | Fixed by `cluster_name` in the checkpoint, and `--renamed-from`. `import_into_a_copy_with_all_receipts_keeps_the_checkpoint_of_the_original` fails with the check disabled. |
| A running import replaced receipts that a rollback had lost, and its resume succeeded with 1,299 of 1,500 records. | Fixed by the author; the reproduction is now refused. |
| A block right after the import's splits stores 1 receipt for 12 ranges. | Open. Connecting after the splits, which this review suggested, changed nothing in 4 runs. No loss was shown. |
| A copy with the original's name runs two of three nodes after `confirm-disks`. A client in the third node's region sent 24 of 24 writes to the original. | Open |
| With two running nodes and one clock 12 s ahead, a new ID with a lifetime of 5 s gets `UNKNOWN`. 0.3.0 executes it. | Open; the cost of waiting for a slow clock |
| `export --output` drops a file's ACL, and gives its mask to the owning group. | Open |

## Changed tests

| Old tests | Verdict |
|---|---|
| Those of copies and renamed clusters | Weaker: no refusal by name remained, and every copy preceded the import. Restored with the first fix. |
| Four with checkpoints of earlier releases; the resume through endpoints without a name; the sampled reads | The behavior has ended. The refusal of old checkpoints is tested. |
| The write to the observed key; deletes of finished keys | Stricter |
| `check_names_each_row_...` and three scripts with cut files | Stricter: refusals, and every truncation below the header |
| Six expected failures of the lifetime | The same faults, with more checks. One ID's age had changed from 60,000 to 60,600 ms; the original passes and is restored. |
| `slightly_slow_clock_...` | Stricter. On real processes 0.3.0 executes the expired ID, and the new code does not. |

## Fault-model arguments

| Argument | Verdict |
|---|---|
| Most running clocks are behind | It holds if all are. With readings of 0, 0 and +12 s, waiting would prevent the late execution, but one fast clock would then stall live IDs. |
| A stopped monotonic clock | It holds in general, since a node can freeze after its check. Waiting for a heartbeat could prevent the tested instance. |
| Expiry in transit | It holds for a closing. On a working link the reason is another: a voter can pause between its check and its vote. |
| A file cut at a line end | It holds. A cut at the header's end or in a row that is blank so far, and an empty JSON Lines file, are accepted too. |

## Not tried

A rollback of one of several sets of replicas, stopped monotonic clocks on real processes, lifetimes through gRPC or in Redis batches, TLS, and `.ci/run`.
