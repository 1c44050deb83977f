# Changes of a watched value's deadline exceeded the memory bound

Found by reading the code, and shown by an independent test of the memory bound, both by models.

**Symptom.** One batch of changes of the deadline of a watched 1 MiB value took 1 MiB per request, above a bound of 1,000 MiB.

**Cause.** Each change raises the version, so `WatchedChanges` copied the whole value. It had no limit, and the limit of the sessions applied only after the flush. A drain can execute a whole queue of such changes.

**Fix.** The buffer of the node, and that of each of its at most four tasks, copies at most 32 MiB of values above 1 KiB that their commands did not carry. Beyond that it keeps only the key.
A feed that watches such a key loses its subscriptions, as when its session has no room, and a scan then gives it the latest state.

**Cost.** One byte per buffered change. A watcher of a large value can skip versions if one flush exceeds that limit, also through other keys of watched ranges. Drains, closings and followers count all their large values.

**Tests.** `deadline_changes_of_a_watched_value_stay_within_the_bound` and `only_large_values_beyond_their_payloads_and_the_limit_are_omitted`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `deadline_changes_of_a_watched_value_stay_within_the_bound`
