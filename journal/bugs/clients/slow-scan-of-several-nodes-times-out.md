# A scan of several nodes times out on a slow link

Found by an independent test of [the earlier fix](slow-client-link.md), by a model. That fix did not cause it.

**Symptom.** A scan reads 16 ranges of 1 MB from nine nodes, over a shared link of 500 kB/s. It ends with status 3 after one page, although the link is busy throughout. With one node it succeeds after 32 s.
At 1 MB/s it succeeds, but takes 45 s instead of 16, and downloads 44.6 MB.

**Cause.** Only a complete page restarts the timeouts. Nine connections receive their pages concurrently, so the first would complete after 18 s.
A frame of 64 KiB then also takes longer than `hedge_delay`, so the client suspects the nodes, and hedges the pages.

**Partial fix.** With three replicas, the pages start on three connections, and only [false failures of the health check](slow-download-fails-health-check.md) hedged them to all nine.
Since that fix, this case takes 32.1 s at 500 kB/s and 16.1 s at 1 MB/s, and downloads 16.0 MB. With one replica the pages start on nine connections, and the scan still fails, so the test now has one.

**Options.** None was built.

| Option | Cost |
|---|---|
| Restart a page's timeout while its connections receive a batch | The batch may answer other requests, so a busy client's scan of an unavailable range needs another bound. The hedges remain. |
| Hedge no page while any connection receives a batch | A busy client would leave a paused node later. |

## Record

- Class: B
- State: Partly fixed
- Test: `tests/known_issues/tools/slow_scan_times_out.py`, an expected failure
