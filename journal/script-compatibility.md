# Scripts: agreement with Redis, and the CPU limit

## Problem

Independent tests, by models, found scripts that stored other values than in Redis, or applied by half. A script keeps its writes after an
ordinary error, so every error that Redis lacks splits it. The rule is now that a script gives Redis's result, or has no effect.

`tests/redis/test_lua_library.py` checks that with generated calls, whose arguments are also missing, surplus or of a wrong type. It compares
the results, and a key that shows how far the script has run. 0.4.0 fails 23 of its first 28 calls.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| An omitted member of a library | It exists, and works or ends the script | Ending the script at the lookup, which breaks `if redis.set_repl then` |
| Conversions that C leaves undefined | No effect | Copying x86's results, which Redis on ARM does not give |
| Read-only libraries | Empty tables, and guards on raw access | Userdata, whose `type` differs and on which `pairs` is an ordinary error. A copy for each run, which would accept assignments. |
| The digits of a number | `lexical-write-float` with `compact`: equal on 16,000 numbers | The standard library, which is not Grisu2. `dtoa` is, but gave `5.0000000000000009e-25` for Redis's `5.0000000000000005e-25`. |
| Slow instructions | A thread lowers the hook's count to 1 every millisecond, and enables it for calls. That is `unsafe`, and an accepted data race. | A hook at every instruction, which would slow every script. A count that follows the memory, which can grow to its limit between two hooks. Neither was built. |
| Many connections of one reader | One turn and separate rounds for each read token | Separate threads for `EVAL_RO`, on which one reader still stalls the others. Rounds for each write token, which would conflict with each other. |

The timer was wrongly taken for the whole fix. A probe of the remaining C functions then showed that `math.max` of 7,000 references to one
string of 100 kB takes 1.4 s in a single instruction. Four such functions now limit the total size of their arguments. The slowest probe is
now a loop over `table.concat` of a million numbers, with 0.55 s.

## Cost

CPU time of the script threads for one script, in three alternating runs of the dev profile, at a load average of about 110 on 32 cores:

| Script | Before | After |
|---|---|---|
| Releases a lock | 6.5, 7.8, 7.9 µs | 8.5, 8.8, 6.0 µs |
| 20 `table.insert`, `pairs`, `unpack` and `find` | 18, 22, 14 µs | 32, 24, 21 µs |
| Two million iterations | 17, 19, 16 ms | 19, 20, 17 ms |

## Remaining differences

- An error's message can differ in its position and in names.
- Lua reports a stack overflow and a failed allocation only by their messages. A script that raises such a message itself has no effect.
  A wrapper around `error` could tell them apart, but `return error(...)` would then lose its line.
- The sign of the NaN from `math.log` of a negative number differed from that of conda-forge's Redis. Both call the C library.
- Tokens with the role `write` share their turns by connection, so many connections of one can still delay another's long scripts.
