# A node with many ranges stays slow on a machine that is short of CPU time

Found by a run of CI beside other builds.

**Symptom.** The restart in `split_into_50_000_ranges_fails_no_request_and_survives_a_restart` exceeded 180 s. No request failed, but one node did not vote.

**Cause.** At a load average of 300 on 32 cores, one of the five nodes stalls more than the others, becomes slow, and leaves all ranges. From then on, stalls of 30 ms extend its backoff.
It also keeps working on its 50,000 ranges, with half a core or more. In one run it stayed slow for 170 s. In another it became slow again 6 to 19 s after each return, and so repeated the switches of all ranges.

**Attempts.** Two replacements of the test were run under that load, and neither was kept:

- A limit of 180 s on each node's CPU time, and on the time without progress, failed after 207 s of CPU time.
- With a timeout that restarts while a node is slow, neither test of `range_count` had ended after 7 minutes.

So the test is right. No change to the rule for slow nodes was tried.

**Lead.** In one run, the node's core thread stalled for up to 45 s at a time after the node had ceased to be slow. The node took 95 s of CPU time meanwhile. Two attempts to profile that with three nodes did not reach this state.

There is no expected failure. The test above fails only under such a load, and passed in one such run.

## Record

- Class: C
- State: Open
- Test: `split_into_50_000_ranges_fails_no_request_and_survives_a_restart`
