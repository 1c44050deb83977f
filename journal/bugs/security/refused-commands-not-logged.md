# The log omitted some refused operator commands

Found by an independent test of tokens and limits, by a model.

**Symptom.** A refused `Backup` of a token with prefixes, `GetFaultRules` and `Restore` left no line.

**Cause.** They were refused before the code that logs.

**Fix.** All three are logged, `Restore` once per connection and token.

**Cost.** None.

## Record

- Class: C
- State: Fixed
- Test: `operator_commands_are_logged_with_the_name_of_their_token`
