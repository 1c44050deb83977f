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

The writes that already have an ID from before the correction are still answered as expired: up to 1 s of them in Rust, and the next one of each thread in Python.

## Failed attempt

Python's first search had the write's whole deadline, which silent endpoints used up; an independent test of the fix, by a model, found that. It now has a
quarter of the timeout, and the test is `test_silent_endpoints_leave_time_for_a_write`. The tester's script, with twelve real nodes, was rerun and passes.

## Withdrawn

Commit 12f34a1 made both libraries send such a write again with a new ID, on the node's promise that a call answered as expired had no effect. An independent test, by a model, found by reading that
[the promise had a gap](expired-retry-reported-as-refused.md), so the write could apply twice. That gap is closed, but the replacement was also unsafe in other ways, by reading: a proxy that repeats a call hides an
attempt from both sides, and the Rust client's unknown outcome named the first ID, whose `resolve` says nothing about the second. A spurious *expired* is the lesser fault, so the replacement and its tests are removed.

## Test

`clients_do_not_keep_the_time_of_an_isolated_first_endpoint`, `test_outdated_time_is_used_only_without_another` and `test_reading_is_not_used_again_after_an_expired_id`.
`test_reading_from_before_slow_clocks_were_corrected_fails_no_write` is an expected failure for the remaining writes.

## Cost

Connecting through a node without a majority takes up to a quarter of the timeout longer.

The expected failure in Rust is `generated_id_that_has_expired_is_replaced`, a test of the Rust client's dispatcher.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `test_silent_endpoints_leave_time_for_a_write`
- Cost of the fix: Connecting through a node without a majority takes up to a quarter of the timeout longer
