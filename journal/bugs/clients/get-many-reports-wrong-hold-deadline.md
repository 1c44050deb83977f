# The Rust client's `get_many` reports a deadline that the hold never had

**Found by** an independent test of the answers, by a model. It was a regression of [the report of holds](get-many-reports-no-hold.md), in no release, and needed no fault.

**Symptom.** A hold with 1,000 s left changes during `epochkv get HOLD OTHER --json`. With a confirmation, 7 of 20 reads had version 1 with a deadline in 1970, so a confirmed booking looked overdue. With an extension, 7 of 20 had version 1 with the deadline of version 2. Without a change, none of 20 was wrong.
After a suspension and a reboot of all machines, the same command was refused after 10 s, because no clock had measured the remaining time.

**Cause.** `get_many` took the deadline from a second read. It compared the values of the two reads instead of their versions, and used a deadline of 0 if the hold had ended.

**Fix.** The second read is removed, so every result comes from the one transaction.

| Option | Outcome |
|---|---|
| Compare the versions, and repeat the transaction if they differ | Rejected: the refusals would remain. |
| Report a hold without a deadline | Not done: `Lifetime` has no such variant. |

## Record

- Class: A
- State: Fixed
- Test: `get_many_reports_no_deadline_of_another_version_of_a_hold`
- Cost of the fix: The Rust client's `get_many` and the command line's `get` of several keys again report no hold
