# One large value for many watchers made a watcher of another key skip versions

An independent test of reads and watches, by a model, found it.

**Symptom.** A put of 500 kB with 200 watchers made the reading watcher of a counter skip 40 to 240 versions.

**Cause.** The copies filled the source's session. Every feed with a change then lost its subscriptions, however small that change was.

**Fix.** A full session has a headroom of half its limit. Each feed may take a quarter of what is free of that, so large feeds overflow first and leave room for small ones. Exact accounts of each feed's unacknowledged bytes
were rejected, because every change would pay for them.

**Cost.** A source can have 1.5 times `max_watch_buffer_bytes` in transit. A watcher whose own changes are as large as those that fill the session still falls behind.

## Record

- Class: A
- State: Fixed
- Test: `large_value_for_many_watchers_skips_no_version_of_another_key`
