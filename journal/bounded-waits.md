# Waits in a key's queue are bounded at admission

## Problem

Nothing bounded the wait of a part. At a sixth of the capacity, a burst left two keys unavailable for 37 s, and one stalled transaction blocked 190 of 199 keys of a healthy range.

An admitted part can never be withdrawn: its vote follows from the logs, and any replica may already have sent it.

## Options

"Modelled" is a randomized model of the queues outside this repository. "Prototype" is ten nodes on four noisy CPUs, one run unless stated.

| Option | Result |
|---|---|
| Void an unvoted part by a later `Settle`, or the parts of timed-out requests | Breaks atomicity (modelled). |
| An early yes for a put without tracking holds, or for a required delete | The vote changes later (modelled). Three mutants keep these cases. |
| Reorder a dependency component, or answer duplicates without queueing them | Changes the execution of existing logs. |
| An early yes for unconditional puts on a key that is no hold | Chosen. It equals the later vote, so no format changes. Alone it hides the cause, so the tests also use conditional puts. |
| Admit no dependent part behind an overdue outcome, and let it wait at the origin | Chosen. Prototype, without early puts: an outage of 0.8 s instead of 37.5 s. |
| Replace an attempt only after an unanswered inquiry | Chosen. Prototype: 0 replacements instead of 25,493, but alone the outage still lasted 31 s. |
| Never replace a confirmed part | The prototype did that. Rejected by reading: if its replicas stop answering, or have moved, nothing starts the search for the route. |
| Refuse as overloaded below cluster version 6 | Rejected by reading: an old origin cannot wait, so each restart of an upgrade could fail transactions that succeed in 0.4.0. The rule is off until the version rises. |

## Measurements

A development build on four CPUs of a machine with a load average above 100, one run each. The simulator's figures are exact.

| Case | Before | After |
|---|---|---|
| Real nodes: outage after a burst of puts on two keys | 37 s | 0.3 s |
| Simulator: 500 conditional puts per second on keys that decide 100, for 4 s | A transaction 2 s later gets no result | 402 results, 1,599 definite refusals, no unknown outcome |
| Simulator: 280 queued dependent transactions | 119 replaced attempts | 0 |

## What remains

- About 0.5 s of arrivals enter before a key closes. With dependent parts, the prototype's stall blocked 10 of 199 keys at 1.5 transactions per key and second, but 172 at 6. Admission cannot prevent that.
- On real nodes with conditional puts, one stall blocked 0 of 199 keys at 1.5 transactions per key and second, and 166 at 6 (one run each). A shorter timeout would at most halve that window, because the parts of one round trip are already in flight.
- Sold-out counters with cancellations passed two of three runs of the prototype. [Sold-out chains](sold-out-chains.md) fixes them, and replaces the slow start after a refusal.
- A slow node still failed 10 to 20% of the bookings in the prototype, against 6 and 11% before. The noise was too high to exclude a regression. Nothing here addresses it.
- [Stalls, sudden rushes and bookings of twelve keys](transaction-stalls.md) came later. Not started: starvation under a strict `leaderless` pin. A lead for the pin: let overloaded and rejected parts wait in `KeyThrottles` too.
