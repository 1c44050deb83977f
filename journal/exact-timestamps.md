# Proposing at an exact timestamp

## Problem

All parts of a transaction need one timestamp, and several transactions can have the same one. A prototype showed that equal timestamps
in a lane are safe, and that one at or below the promise makes replicas panic. A part is also proposed just before the clock reaches its timestamp.
A plain write in between would get a lower one, and voters execute a lane by index while a closing sorts it by timestamp.

## Options

| Option | Result |
|---|---|
| Raise the clock with each exact timestamp | Not built. The next equal timestamp would be refused. |
| Require the caller to raise the clock after each batch | If it forgets, replicas end in different orders: the mutant `clock-timestamp-below-exact-timestamp` shows that. |
| Keep the lane's last exact timestamp, and stamp nothing below it | Chosen. It adds one `max` per proposal and 8 bytes per voter; that was not benchmarked. Without exact timestamps it changes nothing. |

`Replica::propose_at` refuses with `Late`, `NotProposer` or `Unavailable`. Six bounds take 13 s together, and catch three mutants.
The node does not call it yet, so the node's streams have not been tested with timestamps ahead of the clock.

## What failed

The third mutant first survived. A refused write sends nothing, so the search never started the write after it, and the bound had 18 states.
With the refused write last it has 198.
