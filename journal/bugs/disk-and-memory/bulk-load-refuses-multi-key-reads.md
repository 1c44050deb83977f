# A bulk load makes a healthy cluster refuse reads of several keys

Found by an independent test of [the fix for reads that fill the log](reads-fill-log-of-full-disk.md), by a model. That fix caused it, and stays, because the earlier bug stopped a majority.

**Symptom.** With `max_log_bytes` of 32 MiB, 69 to 89% of the `MGET`s beside a bulk load are refused, and 17% with 128 MiB. The default did not show it at 90 MB/s. 0.4.0 refuses none.

**Cause.** A read part is refused at the same backlog as a write, and the writers keep the log there.

**Fix.** From cluster version 6, read parts are refused only at the backlog `Critical`, which is half of the buffer budget higher. That is four write windows, so the writes in flight do not reach it.
A full disk has no such margin. Below version 6 a peer cannot report it, so the earlier rule stays.

**Test.** `reads_of_several_keys_succeed_while_a_backlog_limits_the_writes` (`crates/node/tests/durability/log_bound.rs`).

**Cost.** Reads that outpace the checkpoints can take the log that much further: 128 MiB by default.

## Record

- Class: C
- State: Fixed
- Test: `reads_of_several_keys_succeed_while_a_backlog_limits_the_writes`
