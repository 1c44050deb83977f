# A script is refused in `MULTI`, or if it uses a library of Redis

A known issue that had no entry. A model wrote its test from the description.

**Symptom.** `EVAL` after `MULTI` fails the transaction. A script that uses `cjson`, `cmsgpack`, `struct` or `bit` fails.

**Cause.** A transaction has no step that runs a script, and the sandbox omits those libraries.

**Fix.** None was tried, because both are new features.

## Record

- Class: C
- State: Open
- Test: `script_runs_inside_multi` and `script_uses_the_libraries_of_redis`, expected failures
