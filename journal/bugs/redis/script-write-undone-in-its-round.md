# A script's write was lost when a later script of its round undid it

Found by the [promise check](../../promise-check-0.4.0.md), by a model. It needed no fault.

A key is absent. One connection sends a script with `SETNX`. While the node reads the key for it, another connection sends a script with `GETDEL`.
Both run in one round, whose net change is nothing, so the scheduler made no commit. It answered the first script with 1, because that had
arrived before the read. It ran the second again on a new read, which found no key. So the value was acknowledged, and never stored or returned.
Four connections lost 12 values in 800 calls.

A round now commits if any command has written a key. If the writes undo each other, the commit only checks the versions. That makes all its
jobs take effect together, and keeps out a job that was refused at its timeout.

The alternative was to commit only if the round also has a late or withdrawn job. It saves one round trip for a script that creates and deletes
a key, and adds a second rule. The manual already says that a script that writes takes two round trips.

## Record

- Class: A
- State: Fixed
- Test: `write_that_a_later_script_of_its_round_undoes_needs_a_commit`, `concurrent_scripts_that_create_and_delete_a_key_lose_no_value`
