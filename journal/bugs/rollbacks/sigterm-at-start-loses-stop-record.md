# SIGTERM at the end of a start lost the stop record

**Found by** an independent test of the disks, by a model.

**Symptom.** With `durable_marker`, a node got SIGTERM just after it had read its data directory, and exited with 0. After a reboot it was unverified, so a bare majority served nothing.

**Cause.** The recovery erases the stop record, and only a started runtime writes a new one. A signal between the two ended the process at once. A stop before the first cycle also omitted the record, because the runtime had not yet published the cluster version.

**Fix.** The signal and the erasure take one lock. If the signal is first, the recovery stops before the marker, and the process exits at once. Otherwise the process waits for the end of the start, and writes the record.
The runtime publishes the recovered cluster version before its threads start.

| Option, not built | Objection |
|---|---|
| Erase the record only before the first batch | That batch can also precede the end of the start, so it needs the same lock, and it changes the order of the marker's writes. |
| Always wait for the end of the start | A recovery can take minutes. |

**Cost.** With `durable_marker`, such a stop takes as long as the rest of the start, at most 20 s. A second signal ends it at once.

**Remaining.** A start that fails with an error after the erasure, such as for a wrong `cluster_id`, is no clean stop.

## Record

- Class: B
- State: Fixed
- Test: `sigterm_after_the_erasure_of_the_stop_record_writes_a_new_one`
