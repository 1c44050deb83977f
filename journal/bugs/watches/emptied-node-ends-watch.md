# One emptied node ended a running watch during an outage

An independent test of expiry and watches, by a model, found it.

**Symptom.** While a cluster had no majority, one node restarted empty. Both libraries and the command ended the watch as `UNINITIALIZED`, although other nodes answered.

**Cause.** One such refusal replaced the retryable error at the timeout, whatever the other endpoints had said.

**Fix.** The Rust client ends the watch only if no node has admitted a call during the timeout. The Python client needs a round in which no endpoint has sent another refusal, or has been silent for less than 15 s.

## Record

- Class: C
- State: Fixed
- Test: `running_watch_survives_an_emptied_node_during_an_outage`
