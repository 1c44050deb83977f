# A script that had written was answered with `UNAVAILABLE`

Found by the [promise check](../../promise-check-0.4.0.md), by a model.

Consecutive scripts of a pipeline on the same keys form one job. When the job's commit timed out, every script got the error of the first.
If that was an `EVAL_RO`, the `EVAL`s behind it got `UNAVAILABLE`, which says that a read has no result and may be sent again. Their commit
could still apply, so a client that followed the manual wrote twice.

Each script now gets the error for its own kind: `UNKNOWN` if it may write. The fix costs nothing.

## Record

- Class: A
- State: Fixed
- Test: `write_in_the_job_of_a_read_only_script_is_unknown_after_its_timeout`
