# Local reads

In timestamp order nothing executes until every proposer's promise has passed it. A node with local reads *dates* its promises: peers may use each only after its date.
So the node knows which timestamps can have executed elsewhere, and answers a read once its own copy has reached those. Stamps, epochs and log records are unchanged. The guide has the assumptions.

A clock is an interval from `earliest` to `latest`.

| Step | Rule |
|---|---|
| Send | A promise's date is `latest` plus the promise delay. After that delay, by its monotonic clock, the sender *releases* the promise. |
| Execute | A replica uses a peer's promise once it is released, or once the own `earliest` has passed its date. |
| Read timestamp | After a read's arrival, the node takes the later `latest` of its own host and its second clock. The timestamp is its highest promise that is released, or dated up to then. |
| Answer | Every proposer's dated promise has reached that timestamp, the key's commands up to it have executed, and the read is confirmed. A scan waits for all keys. |
| Confirm | Each member of a majority has echoed a time after the arrival, or a frame that is younger than 0.8 times that frame's grant. The age runs from `earliest` at the send to that same `latest`. |
| Close | A member accepts no closing until each other member has sealed, or the grants to it have ended. A copy that replaces the replica keeps them, and a restarted node waits 900 ms. A cutover waits for nothing, because no member starts a read after the end of its lane. |
| No bound | The node releases its promises at once, ignores dates, and uses quorum reads. |

A chosen closing therefore implies that no local reader remains, so splits, moves and catch-up need no rule.
Every local read is also a quorum read, and ends by whichever confirmation comes first.

Only a node with the setting grants, so it can change one node at a time. Before its first grant a node syncs `grants_local_reads` in its metadata, and the next boot then waits the 900 ms whatever its settings.
Other clusters send no dates, and wait for nothing.

## Durations

Each node chooses its own, from the maxima of the last 45 s. They affect only latency.

| Duration | Value |
|---|---|
| Promise delay | The longest one-way delay between two members, plus 15 ms; at most 250 ms |
| Grant | 1.25 times the sum of the majority round trip, 30 ms and twice the clock error; at most 600 ms |

## The bound

The sources are `max_clock_error_us`, ClockBound's shared memory and chrony, in that order. chrony is polled each second, and its bound, |offset| + root dispersion + root delay / 2, grows by 500 ppm of the sample's age.
The sample is extrapolated on the monotonic clock, so a step of the wall clock cannot falsify it; the reports after a step count only from chrony's next measurement.
Frames and clock readings carry intervals. One that arrives before it was sent is a *conflict*. A conflict with the second clock, or with two peers, invalidates the bound for 60 s.

## Code and tests

| Path in `crates/` | Job |
|---|---|
| `consensus/src/{grants.rs,voter/reads.rs,leaderless/timestamp.rs}` | The rules of a range |
| `node/src/clock/{bounded_clock,dated_promises}.rs`, `node/src/network/local_reads.rs` | Dates, proofs and conflicts |
| `platform/src/time_service/` | The sources of the bound |
| `model_check/src/bounds/local_reads.rs`, `simulator/src/families/local_reads.rs` | The model check, and the seed families |
| `epochkv/tests/fault_suite/local_reads.rs` | Real processes, and a real chronyd that never sets the clock |
