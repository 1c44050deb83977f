# `EXEC` applied half of a transaction that had a time above 2^52 ms

Found by an independent test of the known leads, by a model.

In `MULTI`, `DEL pending`, `SET confirmed x PX 9007199254740991`, `EXEC`, only the `DEL` applied. Redis applies both. A script did the same.

The node's own limit had the error class of an argument that Redis refuses too, which fails only its command. So had `IFEQ` before `NX`,
subcommands of `CONFIG` and `COMMAND`, and the invalid arguments of `GETEX` and `DELEX`, which Redis checks only if the key exists. All now
discard the transaction or script. The cost is that `GETEX` and `DELEX` also do so for an existing key, where Redis fails only them.

## Record

- Class: A
- State: Fixed
- Test: `test_command_that_only_redis_executes_discards_the_others`
