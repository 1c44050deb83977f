# A lost disk, refused connections and a read-only directory were not reported

Row FC4. Found by an independent test of the operator's tools, by a model.

## How it showed

The status was silent after a node had rebuilt from an empty or rolled-back directory, and while a node refused connections at `max_connections`. A stopped, drained node
kept the cluster `degraded`. `node --check` passed with a read-only directory, and the start then failed.

## Cause

No rule read those events. Every unreachable node counted as `node-down`, and `--check` did not look at the directories.

## Fix

`damaged-files` also covers a detected rollback, and a range that names a boot which the directory does not know. The warning `connection-limit` is new. A draining node is
`node-down` only while a range awaits it. `--check` refuses a directory that no user could write; it ignores permissions, because another user may run it.

## Test

`tests/cli/problem_reports.rs`, and `check_refuses_a_directory_that_no_user_can_write`.

## Cost

A planned replacement of a disk gives a warning for an hour. A node that gets its first copy of a range which once named its lost disk gives it too, once per process.

## Record

- Class: C
- State: Fixed
- Test: `check_refuses_a_directory_that_no_user_can_write`
- Cost of the fix: A planned replacement of a disk gives a warning for an hour
- ID in the customer's list: FC4
