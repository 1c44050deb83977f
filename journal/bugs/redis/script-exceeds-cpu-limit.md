# A token with the role `read` stalled other clients' scripts

Found by an independent test of the guards, by a model.

An `EVAL_RO` that compared 30 MB of zero bytes ran for 5 to 11 s at a limit of 250 ms, and other scripts timed out. There were three causes:

- The time was checked every 64 instructions, and one can take 0.3 s. A timer now brings the check forward every millisecond.
- `math.min`, `math.max`, `string.char` and `string.format` parse any count of large strings in one call. They now take 32 MiB at most.
- Turns belonged to connections, so 30 looping connections had the same effect. All connections of a read token now share one turn, and
  have rounds apart from other tokens.

The script now ends after 0.3 to 0.5 s. [The design](../../script-compatibility.md) has the options and the cost.

## Record

- Class: B
- State: Fixed
- Test: `slow_instructions_end_near_the_cpu_limit`, `test_read_token_does_not_stall_other_scripts`, `writer_does_not_wait_for_the_round_of_a_read_token`, `test_forbidden_script_has_no_effect`
