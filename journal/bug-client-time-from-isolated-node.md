# Clients kept a time that the cluster had corrected

Found by an independent test of the clients, by a model.

## How it showed

After slow clocks were corrected, every write of the Rust client and the command line was answered as expired while their first endpoint was isolated. Without any
isolation, a Python client's writes were expired for 10 s.

## Cause

`GetDirectory` needs no majority, so the clients never left an isolated node, which announced its old time. Python kept its reading after an expired ID.

## Fix

A node that hears no majority of the clocks sets `is_time_outdated`. The Rust client then asks up to eight other nodes, at its start and at most every 5 s, and Python asks its
other endpoints. Python reads the time again after an expired ID.

The writes that already had an ID from before the correction were still answered as expired: up to 1 s of them in Rust, and the next one of each thread in Python. A new ID is safe only if
the old one never executed, and a client could not know that the node had made only one attempt. Now a node answers *unknown* instead of *expired* if another of its attempts may have
executed, and announces that from cluster version 4 (`can_replace_expired_ids`). A library then replaces an ID that it generated, unless one of its own attempts is unknown or outstanding.

## Failed attempt

Python's first search had the write's whole deadline, which silent endpoints used up; an independent test of the fix, by a model, found that. It now has a
quarter of the timeout, and the test is `test_silent_endpoints_leave_time_for_a_write`. The tester's script, with twelve real nodes, was rerun and passes.

## Test

`clients_do_not_keep_the_time_of_an_isolated_first_endpoint`, `test_outdated_time_is_used_only_without_another` and `test_reading_is_not_used_again_after_an_expired_id`.
For the new ID: `library_writes_right_after_slow_clocks_are_corrected`, `expired_id_is_replaced_only_if_it_was_generated_and_no_attempt_can_have_an_effect`,
`test_reading_from_before_slow_clocks_were_corrected_fails_no_write` and `test_expired_id_is_not_replaced_after_an_unknown_attempt`.

## Cost

Connecting through a node without a majority takes up to a quarter of the timeout longer. A write whose ID is replaced takes up to a few seconds.

The expected failure for an ID that expires below cluster version 4 is `generated_id_that_has_expired_is_replaced_below_cluster_version_4`, a test of the Rust client's dispatcher.
