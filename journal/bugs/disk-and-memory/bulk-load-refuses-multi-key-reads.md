# A bulk load makes a healthy cluster refuse reads of several keys

Found by an independent test of [the fix for reads that fill the log](reads-fill-log-of-full-disk.md), by a model. That fix caused it, and stays, because the earlier bug stopped a majority.

**Symptom.** With `max_log_bytes` of 32 MiB, 69 to 89% of the `MGET`s beside a bulk load are refused, and 17% with 128 MiB. The default did not show it at 90 MB/s. 0.4.0 refuses none.

**Cause.** A read part is refused at the same backlog as a write, and the writers keep the log there.

**Fix.** Not tried. A lead: give read parts a higher threshold, within the slack of the log's bound.

## Record

- Class: C
- State: Open
- Test: None yet
