# One `..` instruction ran for 3 s through `__concat`

Found by an independent test of [the CPU limit](script-exceeds-cpu-limit.md), by a model.

**Symptom.** An `EVAL_RO` concatenated 180 tables whose `__concat` was `table.concat`. It took 3 s at a limit of 250 ms, and another client's script timed out.

**Cause.** One instruction calls the metamethod for each operand, and a C function has no instruction at which the hook could run.

**Fix.** Each tick of the timer also enables the hook for calls, which covers every C function and every caller. Wrapping `table.concat` and `table.maxn` in Lua would have missed `select`, which parses a long string as a number.

## Record

- Class: B
- State: Fixed
- Test: `chain_of_c_metamethods_ends_near_the_cpu_limit`
- Cost of the fix: None between ticks. A tick still causes one call of the hook.
