# A Redis library reports a refusal for a write that was applied

**Open.** Found by an independent test of the clients, by a model.

**Symptom.** One redis-py call sent `ONCE booking-1 DECRBY seats 2`. The write was applied, the node was cut off, and the connection closed. redis-py resent the command by itself, and raised `TryAgainError`,
in 3 of 3 runs. An application that repeats the ID gets the stored result. One that gives up or takes a new ID leaks capacity or books twice.

**Cause.** The refusal is true of the second attempt, and the library hides the first. The project's own clients keep a write unknown after an unknown attempt.

**No complete fix exists on the node within the other promises.** A node that has no majority may lack the request record, and the resend has the same bytes as a first attempt. The earlier attempt may have gone to another
node, or preceded a restart, so a local list of IDs cannot separate them either. The node would have to answer `UNKNOWN` in place of every `TRYAGAIN` and `OOM` for a write. That breaks the promised `TRYAGAIN` behind a failed
command and under overload, and programs that resend on that code. It would also leave a write outside `ONCE` without any safe retry.

An independent check, by a model, confirmed that. It noted a partial fix that was not tried: a node whose own replica has the record could answer `UNKNOWN`.

**Change.** The [manual](../docs/redis.md#errors) says that a refusal covers one attempt.

**Test.** The expected failure is `tests/known_issues/clients/resent_write_is_refused.py`.
