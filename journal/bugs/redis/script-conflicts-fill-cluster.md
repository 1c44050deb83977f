# Each conflict of a script stored a copy of its keys' values

Found by an independent test of the clients, by a model.

**Symptom.** A script under `ONCE` declared a value of 200 kB and a counter that other clients kept writing. Each call added 60 to 100 MB, so four calls made a cluster of 256 MiB full for good.

**Cause.** After a conflict, each commit read all keys to save the next read. Each aborted commit stored those results under a derived ID with the lifetime of the client's. Scripts without `ONCE` did the same for 60 s.

**Fix.** `ValidateRead` returns only a key that has changed, and its abort stores nothing, so no record holds a read value. See [the design](../../script-request-records.md). Below cluster version 6 a commit no longer reads, and a conflict stores only the reply.

## Record

- Class: B
- State: Fixed
- Test: `conflicts_under_once_keep_the_id_and_leave_one_record_without_values`
- Cost of the fix: Below cluster version 6, one more round trip for each conflict
