# Findings without a fix or an expected failure

**Open.** No fix was attempted for these, for lack of time, and none has a test.

| Finder | Symptom | Runs | Likely cause |
|---|---|---|---|
| An independent test of a fix, by a model | ioredis pipelines two writes for each of 3,000 or 10,000 keys to an isolated node, which gets SIGTERM. A connection reset truncates the errors, and 2,904 or 4,584 keys end with the earlier value. 100 keys pass. | 2 of 2, without a control | The node exits 100 ms after its handover, without waiting for its connections. |
| An independent test of the tools, by a model | The executable of `9e211bb` or 0.2.0 restores a version 2 backup into a version 4 cluster, and a removed ID executes again. After a restore by 0.3.0 it is expired. | 5 of 5 | Not established |
| The same | A restore into a cluster at version 2 is refused with `restore.operation is not a backup record`, instead of the required version. | 4 of 4 | Not established |
| The same | After a salvage and a restore of version 2 directories, the retry of a removed ID gets `TRYAGAIN`. The duration is unknown. | 2 | Not established |
| An independent test of a fix, by a model | A dead and a running member of a range are drained together, with one reachable spare. The range kept 2 of 3 members for the observed 60 s. | 1 | `classify_departure` returns `Drain` for an unreachable draining node. |
| The simulator | Seed 300011064 of `oldest-upgrade` at `59dbd65`: an `AddNode` call has no result at the end of the run. | 1 of 200,000 seeds | Not traced |

Leads from reading only:

- At a shutdown, any gap in the input ends a Redis pipeline. If the input never empties before the exit, the replies behind a held error are lost.
- `needs_stalling_member` counts dead members as fast, so a dead minority and one slow member may still cause repeated takeovers.
- A salvaged remnant has no expired IDs, so its restore may answer unused older IDs as expired.

Seed 310001836 of `damage-catch-up` fails at `f9a4e2e`, as 1 of 78,000 fresh seeds: a salvaged copy lacks the record of a write. It was not traced, or run on earlier code.
