# `request-id remove` skipped the IDs of recent transactions

An independent test of the operator's tools, by a model, found it. Directly after 20 bookings, `--any-age` removed nothing and reported that
no permanent ID remained. Five seconds later the cluster had 40.

**Cause.** The count read the request table, and a transaction's IDs enter that only when its queues drain.

**Fix.** A count also reports the lowest and highest queued attempt whose ID may be selected. If there is one, the command counts again once
the highest has drained. A wait for empty queues would never end under load, and a stalled key would block a removal of old IDs. Nodes of
release 0.4.0 do not report the attempts.

**Test.** `ids_of_transactions_that_have_just_been_acknowledged_are_selected`.

## Record

- Class: C
- State: Fixed
- Test: `ids_of_transactions_that_have_just_been_acknowledged_are_selected`
- Cost of the fix: A wait for the drain, and a second count, if a queued ID may be selected
