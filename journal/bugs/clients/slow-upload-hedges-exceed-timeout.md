# The hedges of a slow upload make it exceed its timeout

Found by an independent test of [the earlier fix](slow-client-link.md), by a model. That fix did not cause it.

**Symptom.** A `put` of 1 MB goes to five nodes over a shared link of 100 kB/s, with `--timeout 25s`. It ends with status 4 after 2.5 MB of upload. At 150 kB/s it fails with the default timeout.
With one node it takes 10.1 s and 6.7 s.

**Cause.** The node's reports of progress keep the connection, but do not count against hedges. The client suspects the node, and hedges after 4, 5, 7 and 10 s. Five copies share the link, and each falls below the 0.25 Mbit/s that a connection needs.

**Option, not built.** Postpone the hedge of a large request while its node reports progress. The client cannot tell whether its own link or that node's is slow.
In the second case, a write that a hedge now completes after about 4 s would stay on the slow link, and could time out.

## Record

- Class: B
- State: Open
- Test: `tests/known_issues/tools/slow_upload_times_out.py`, an expected failure
