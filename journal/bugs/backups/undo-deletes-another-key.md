# The undo procedure deletes a good key, or stops

**Found by** an independent test of the known leads, by a model, and a test of the manual, by another.

**Symptom.** For a key with a zero byte, step 3 of "Undo a bad deploy" named the key with a backslash and a zero in its place. It deleted that key with status 0, or stopped if it was absent. A repeated script stopped at its first line.

**Cause.** No argument can hold a zero byte, so jq's `@sh` writes `\0`. `del` exits with 1 for an absent key. A missing `good.jsonl` would also have selected every key, because the shell ignores a failure inside `<(...)`.

**Fix.** One jq program reads both files, and passes every key as Base64. The script accepts the statuses `applied` and `not_found`, and no other, since a hold gives exit status 1 too.

**Cost.** jq holds the good records in memory.

## Record

- Class: A
- State: Fixed
- Test: `cli::backup_chains::timer_unit_and_documented_procedure_undo_a_bad_deploy`
