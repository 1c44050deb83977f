# The return of a whole cluster to older copies named no condition on the copies

Found by an independent test of the trust levels, by a model.

**Symptom.** An operator followed the three steps in `docs/configuration.md` with copies that were taken one node at a time. The range stalled with `no-majority`. When only one copy was later and its node started last, a range that had
served stopped, and in four of six runs that node panicked with `the closing drops InstanceId ..., which has executed`. No wrong value was read. With copies of a stopped cluster, three of three runs served.

**Cause.** By reading, not traced: the later copies prove that the earlier ones were rolled back, so fewer than three replicas stay usable. Several rollbacks in one range are outside the fault model.
The panic is a deliberate stop. The assertion in `Closing::sort_remaining` finds that the others have closed the epoch without a command that this replica has executed. If it went on, it would serve other data than its peers.

**Fix.** The procedure now requires copies that were taken while all nodes were stopped, and sends others to `salvage` and `restore`. The finder's `salvage` of the same copies wrote a backup.

**What remains.** The code is unchanged, and so is the stall: to serve, the nodes would have to ignore the evidence that protects a cluster from a single rollback. `cluster status` does not name this cause.

**Test.** `tests/known_issues/tools/return_to_staggered_copies.py` shows the stall, as an expected failure. It does not cover the panic.

## Record

- Class: B
- State: Open, outside the fault model at 0.3.0
- Test: `tools/return_to_staggered_copies.py`
