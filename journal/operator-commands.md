# Operators' commands that run twice, late or under a wrong clock

## Problem

Every operator's command was called idempotent, and clients and nodes retried it on that ground. Two scripted schedules showed a booking
that executed twice after `request-id remove`: a duplicate that had waited at a paused node computed its cutoff when it executed, and a node
with a slow clock stamped a new ID an hour back. `resolve` also answered "cancelled" for a write whose record had been removed.

Checking the other commands in the same way found more. A late copy of `cluster add` made a drained node active, and a late pin undid an
unpin. A pin's expiry depended on the command line's clock and on one coordinator's. A backup's time came from the command line's clock. A
late restored key could return after its tombstone had been purged.

## The removal

The options were compared by counterexample. Only the last was built.

| Option | Outcome |
|---|---|
| Give the removal a request record | The removal can delete that record, and a removal takes many closings, during which new IDs arrive. |
| A fixed wall-clock cutoff alone | Safe only while stamps are right. It cannot select IDs that wrong clocks have stamped in the future without selecting later ones too. |
| Ages from the horizon, with a table of when each horizon ended | Needs no clock, but the horizon omits downtime and the idle time before a restart, so IDs in a quiet range would never age. |
| One command that raises a stamp floor and then removes | Two late duplicates make both steps, after bookings that followed the operator's failed command. |
| **A stamp floor, confirmed before the removal is sent** | Chosen. No record after the floor can be selected, whatever the clocks say. It costs one more switch per range. |

The command line plans from confirmed copies of the ranges, and measures again until nothing is left. That replaced its tracking of routes
and voters, and gave `--dry-run` for free.

A range remembers the key intervals of its removals. A Bloom filter of the removed IDs would keep `resolve` precise for new IDs, but it
grows with every ID or saturates, and freeing memory is the purpose of a removal.

A permanent ID's stamp must not be early, whereas the time that expires an ID must not be late. The origin now fills the same field with
an upper or a lower estimate, by the kind of ID, so the payload did not change.

## Configuration commands

A deadline in each command would depend on clocks. A version number per node and per range would not cover pins on intervals that split
meanwhile. A ticket with the log's length orders all commands with one rule, for one linearizable read per attempt. Concurrent operators
retry, which is cheap at their rate.

## Generated IDs

A node generated IDs from its own clock, and so did each library. After clocks that were ahead are stepped back, even a right clock fails,
because the range has expired the coming minutes.

| Option | Outcome |
|---|---|
| Generate a new ID after "expired" | Unsafe: a node can execute one attempt twice across a switch, so "expired" does not prove that the write had no effect. |
| Never let a node's time go back | Lost at a restart, and a few seconds of clocks a year ahead would keep every record for a year. |
| Gossip the highest time that is needed | The same: a maximum has no way back. |
| **Gossip the expired intervals, and skip those that a new ID would reach** | Chosen. They are facts, and they stop mattering when the time has passed or is corrected. |

While IDs skip an interval, their records live until it ends, so an error of five minutes takes up to six times their usual memory.

## Wrong guesses

- A write with a permanent ID first simply waited for a majority of clock readings. A node that had just received its first replica then
  redirected writes for a second. Nodes without replicas now exchange readings with the configuration log's members.
- Sending all gossip early when a new peer appeared made a returning majority exclude members, because the early message still listed them as
  suspected. Only the peer that asks gets an early answer.
- The clocks' quorum was at least three whatever the replica count. With three replicas, two nodes that serve would have had no time.
- A realignment added the horizon's advance until the closing to its time, as if that were elapsed time. A jump of the horizon expired IDs
  early. It now adds nothing, and the horizon catches up afterwards.
- The repair of a version 1 horizon waited for a forward jump to settle, for ten minutes. The later time is the safe one there, so it waits
  only for 30 steady seconds.

## Left alone

- A majority of clocks that is wrong for longer than the settling time shifts the age of permanent IDs by its error.
- A retried write with a removed permanent ID executes again. Nothing tells it from a new write.
- A node that has heard no majority of the clocks yet is not ready, and generates IDs from its own clock if it is used anyway.

## Checks

`.ci/suites/mutants NAME` runs the seed family `late-commands` with a fix removed. Without the stamp floor, seed 8 executes a booking twice. Seed 0
finds a `resolve` that denies a removed write, a removed long-lived ID that executes again, and a late drain that undoes a later command. The
family did not find the slow origin's early stamp within 500 seeds, because its range is never idle for long; a script does.
