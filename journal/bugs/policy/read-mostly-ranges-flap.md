# Read-mostly ranges switch without end

Row FB14, found by an independent test of scale, by a model. At 40 requests/s with 3% writes, a range switched 8.85 times in 10 minutes of delay swings, with intervals
from 6 s, and 1.73 times in 5 minutes without swings.

## Cause

- The request mix remembered about one write. Its noise moved the weight of the writes between 0 and 0.5, which changed the ranking of the protocols and
  counted as a change of demand, with the short dwell time.
- The dwell time grew only on a return to the directly preceding protocol, and 2 minutes forgave a step. So it never exceeded about 3 minutes for long, and a walk over several
  protocols did not raise it at all.

## Fix

- The estimator also counts the requests of the last 5 minutes, and uses those counts while a G-test finds the recent mix consistent with them. A real change discards
  them, so the policy follows the workloads' phases as fast as before.
- An improvement after a switch at the same demand quadruples the dwell time for that demand: 43 s, 172 s, 688 s. This bounds the switches under swings that are
  slower than the window of round trips, in which each half has another best protocol.

Counting escapes, or switches at another demand, as repetitions delayed the returns in the replays of `conflict-30` and `delmora-day`.

## Tests

`crates/control/tests/policy/steady_demand.rs`. All three fail without the fix: up to 10 switches in 10 minutes at constant delays, and 32 in an hour of slow swings.
The reproduction on real processes had 1.10 switches per range in 5 minutes instead of 5.03, and no interval below 43 s (one run).

## Cost

After repeated improvements at one demand, a range follows a lasting change of the delays up to 12 minutes late. Escapes and changes of demand do not wait for that.
A range whose best protocol really alternates still switches about once in 12 minutes. Each replica's policy has 48 more bytes.

## Record

- Class: B
- State: Fixed
- Test: See the entry
- Cost of the fix: After repeated improvements at one demand, a range follows a lasting change of the delays up to 12 minutes late
- ID in the customer's list: FB14
