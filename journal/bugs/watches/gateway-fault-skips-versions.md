# A watch skipped versions after a fault of its own node

An independent test of reads and watches, by a model, found it.

**Symptom.** After 3 s of isolation of the gateway, 3 s of a cut link, or a pause of 11 s, an open call jumped from version 109 to 231. No replica had failed or moved.

**Cause.** The session timed out, and the gateway subscribed again without telling the client. The simulator accepted the gap, because it took any fault of 1 s for the failure of a replica.

**Fix.** The end of a session ends the calls that had started on it as `UNAVAILABLE`, after their queued changes. The simulator no longer accepts it as the cause of a gap. See [the design](../../watch-sessions.md).

**Cost.** When a source dies, its watchers resume through a new call. The libraries do that by themselves.

## Record

- Class: A
- State: Fixed
- Test: `long_fault_of_the_gateway_or_its_link_ends_the_call_before_a_gap`
