# A slow download failed the health check, and its hedges made it time out

Found by an independent test of the Rust client, by a model. It was a regression since 0.4.0, from [the quick health check](../../stall-after-a-failure.md).

**Symptom.** On five healthy nodes, a `get` or `scan` of 1 MB over a link of 250 kB/s ended with status 3 after 10 s. The client of 0.4.0 took 4.1 s.

**Cause.** The check's answer waits behind the response, and the check timed out after 125 ms. The client ignored that failure only once it had a complete frame of 64 KiB, which comes too late below about 330 kB/s.
So it hedged at once. The copy halved the rate, and the next node's check failed too.

**Fix.** Any input on the socket restarts the check's timeout. A paused or unreachable node sends nothing, and an isolated node's answer still counts.

| 1 MB on five nodes at 250 kB/s, one run each | Before | After |
|---|---|---|
| `get` and `scan` through a proxy | Timeouts, with 2.5 MB downloaded | 4.0 s, 1.0 MB |
| `get`, limited by `tc` | Timeout, 3.8 MB | 4.1 s, 1.0 MB |
| `scan`, limited by `tc` | 8.6 s, 3.2 MB | 4.0 s, 1.0 MB |

A scan of 16 such ranges took 146 s in the independent test, and now takes 64 s, as with 0.4.0. Without the fix, the process test downloads 167 kB for a value of 100 kB.

Two options were rejected without building them:

- Smaller frames or a longer timeout only move the threshold, and the second delays every failover.
- Passing a check that had any input discards a late answer of an isolated node, and needs a second check for a node that stops during the first.

**Cost.** A node that stops during a check is left up to 160 ms after its last byte, instead of 125 ms after the check's start.

**Limit.** Only input on the same connection counts. If other connections keep all its bytes waiting for the whole timeout, the check still fails.

## Record

- Class: B
- State: Fixed
- Test: `slow_download_is_not_hedged_before_its_first_frame`, `check_returns_an_answer_that_waits_behind_other_input`, `check_times_out_after_the_latest_input`
- Cost of the fix: A check's timeout counts from the node's last byte
