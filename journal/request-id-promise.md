# What the end of a request ID's lifetime promises

## Problem

The manual promised that an ID never executes after its lifetime. Several clock heuristics later, seven simulator tests still showed that it does.

## Why no system can keep that promise

**Clocks.** Take a run with right clocks in which a write executes within its lifetime, as a useful store must allow. Move every event later by more than the lifetime, and set the clocks back by as much.
Every node has the same inputs, so the write executes, now late. With a minority of wrong clocks the same holds once the other nodes are stopped or outvoted:
readings of 0, 0 and +12 s come from one fast clock or from two slow ones. Waiting there is possible, but stalls live IDs for a single wrong clock.

**Transit.** Right clocks do not help. The last vote of a write can become durable any time after its node has checked the clock, because a process can pause in between. A closing has the same problem.
In one run, the leader and two members that are now silent accepted the write in time, and it was acknowledged. In another, only the leader has it. The three reports are equal, so the closing
must carry the write in both. Dropping it would lose an acknowledged write, and waiting for the silent members would let a minority stall the range.

## Choice

An ID executes at most once, and never after it was answered as expired or cancelled; only `resolve` stops a write in flight. That needs no clock: both answers are replicated state.

We read every source of `IdExpired`. Execution stores a record or finds a lasting interval. A full node's answer follows a linearizable read, and uses its clock only if a record exists.
No node answers from its clock alone. One path broke the promise: `request-id remove --include-cancelled` deleted the record of a short-lived expired ID without a trace, and 0.3.0 then executes
that ID under slow clocks. Those records now stay. A fingerprint would have changed the replicated removal, and an adopted interval would have made fast clocks do lasting harm.
Nodes still accept that removal from the command line of 0.3.0.

The history checker needed a read between the expired answer and the execution. It now also compares the versions of the two answers. The old expected failures wrote to a key that the simulator's
history omits, so the checker never saw them; `regressions::id_lifetime` uses a checked key. With a temporary mutant that stores no record for an expired answer, two of its eight tests fail by the new rule.

## One slightly slow clock beside stopped nodes

| A node leaves an ID to another replica, or waits, if it has expired | Outcome |
|---|---|
| By its own clock | The slow node executes it. Not built. |
| By the time that a majority has not passed | One fast clock stalls short-lived IDs, which an existing test forbids. Not built. |
| By the last uncontradicted time | It needs history, which a restart or drift defeats. Not built. |
| **By the upper median of the running clocks** | Chosen. With two running nodes, a clock that is under 15 s fast makes IDs wait in their last seconds. |
