# Invalid arguments gave a success or a misleading error

Seen by an independent test of the clients, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `epochkv put k -hello` stored nothing, printed the help, and exited with 0 | clap reads the value as `-h` and further short options | Every command gives a usage error that names `--` | `value_that_starts_like_the_help_option_is_a_usage_error` |
| Python's `add(key, None)` was applied as an addition of 0 | Protobuf reads `None` as an unset field | `TypeError` | `test_absent_delta_is_rejected` |
| The first fix of that made `add(key, True)` add 1 | `operator.index` converts a boolean, which protobuf had rejected | Only `None` is checked | `test_boolean_delta_is_rejected` |
| Python reported a token with a line feed as `UNAVAILABLE` | Nothing checked that the token is a valid header value | `ValueError` from the constructor | `test_token_with_a_line_break_is_rejected` |

The Python tests fail without their fixes, and the previous executable exits with 0 for the first test's command. An argument that is exactly `-h` or `--help` still prints the help.

**Cost.** None.

## Record

- Class: C
- State: Fixed
- Test: `value_that_starts_like_the_help_option_is_a_usage_error`
- Cost of the fix: None
