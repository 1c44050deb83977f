# The policy's cost model and its damping

## Problem

With 900 ranges, one range sees 3 to 200 writes/s. The decisions hang on small numbers: dependency order is best by day at
0.2% conflicts and breaks a p99 target at 1%. Yet hot keys must be left within a few hundred milliseconds, and round trips
that swing between 80 and 400 ms must cause no switches.

All figures are from the trace replay in `crates/control/tests/policy/` (100 of 900 ranges), not from a running cluster.

## Cost function

Mean plus slowest tenth, for writes and for reads. These options were compared by calculation on the Delmora topology:

- **Weighting writes and reads by their rates** was rejected. By day reads are 72% of the requests, and a leader in Virginia
  is then only 2% worse than dependency order, because one region's reads become local. Noise would pick the leader, at
  262 ms instead of 203 ms for the worst region's writes. With equal weights the gap is 9%.
- **Timestamp order without a surcharge** is within 1% of dependency order when nothing conflicts, so it would win from
  about 0.2% conflicts, which is an ordinary day. The model cannot see that it stalls when any proposer fails. A 4%
  surcharge moves the entry to about 1.6% and the return to about 0.8%. The 4% is a judgement, not a measurement.
- **Averaging round trips** before the model hides that a majority avoids whichever link is slow now, while a leader cannot.
  The model keeps 14 samples and pools their latencies. Similar samples merge, so a stable network costs one evaluation.

## Damping

| `delay-swings.toml`, 10 minutes | Switches per range | Slow writes |
|---|---|---|
| No window, no accumulation, no dwell | 66.6 | 4.42% |
| All three | 0 | 0.15% |

The three parts were not measured apart. With all 900 ranges replayed once, there were 4 switches in total.

A change of leader also changes the coordinator, whose window is then empty. So the dwell time is a whole window unless the
demand has changed. The price is 40 to 52 s to follow a lasting improvement of the delays.

The switch cost was first a constant, 400 ms squared. On a topology with 12 to 70 ms round trips the move to a leader then
took 21 s. It now scales with the majority round trip, and the move takes 4 s. The return to dependency order there took
51 s, so the test's bound for it is the one-minute target and not the 40 s first written.

## Conflict estimate

A backlog shows too late, and only under dependency order. Each replica instead remembers the last write in each of 256
hash slots, and counts a write that closely follows another origin's. A CUSUM test on that count triggers the escape: after
0.1 s for a key at 500 writes/s, and after a median of 2.2 s in `conflict-30.toml`, where a range has a few keys at 2.25
writes/s. There 0.40% of all writes are slow, the switches included. With all 900 ranges replayed, 30 s of steady day had
one escape.

## Following the traffic into the night

This was the hard case, because the opening ends as the rate falls to a tenth. Time to the last range's decision, each row
adding to the one above:

| Estimator | Full rate | Quarter rate |
|---|---|---|
| Separate moving shares for writes, reads and conflicts | 17.1 s | not run |
| The conflict estimate is discarded when expected conflicts fail to occur | 12.4 s | 24.1 s |
| One memory for writes and reads, and expected conflicts from the earlier rate | 12.1 s | 14.1 s |
| 2.5 s of memory instead of 3.3 s | 10.1 s | 12.1 s |

The first design overlooked that a stale conflict share predicts that the leader's local reads wait for writes, which
hides the leader's gain. At a tenth of the rate (1 write/s per range) the last range still needs 26 s.

## Slow proposer

The first rule compared full costs. But the slow member's own requests fill the slowest tenth under every protocol, so by
calculation a 1.5 s link raises the ratio to only 1.2. The escape compares mean latencies instead. An improvement could also
fire on one outlier of the round trips, so one comparison now adds at most 40% of the switch cost.

## Anticipating conflicts

Even a prompt escape leaves the opening's first second at a p99 of 620 ms, and moderate conflicts take seconds to detect. On a cluster,
timestamp order was no slower than dependency order by day, because it has one sync fewer. So a range that several regions write can
take it before any conflict. The price is that a failure stalls all of the range's requests until the recovery.

`failures-at-peak --phases opening,region-loss --time-scale 0.3 --max-keys 1500000`, 45 nodes, three alternating runs on real processes
(the changes up to `1409326`, against `40912d1`):

| | Escape at the first conflicts | Anticipate |
|---|---|---|
| Opening of 13.5 s: write p99 | 422, 426, 429 | 234, 235, 236 |
| Its worst second | 619, 627, 633 | 247, 247, 250 |
| Its cores | 17.2, 17.9, 18.1 | 15.8, 15.9, 16.0 |
| Region killed: write p50 of that second | 630, 636, 638 | 925, 935, 936 |
| Write p99 of that phase of 27 s | 989, 992, 999 | 1,187, 1,191, 1,203 |
| Longest write outside the region | 1,629, 1,629, 2,101 | 1,494, 1,507, 1,526 |

Openings are daily and region failures rare, so anticipation is the default, and `anticipates_conflicts = false` keeps the other design.

Three ways to express it failed the trace tests:

- A surcharge on dependency order also favored leaders. On a one-continent topology a poor leader was never left.
- Applying that surcharge only where timestamp order is close made the cost discontinuous. Under delay swings, noise then moved every range once.
- A credit for any proposer set made a range drop its slow proposer instead of taking a leader, and restore it only after 64 s.

The credit therefore goes to timestamp order with all members. Its 11% is a judgement; it moves a range out of dependency order in
about 20 s.

## A switch in the middle of a move

When all writers moved from Singapore to São Paulo, the range took timestamp order at an estimated share of 87%. The remaining 13 points
were below the threshold of 20, so the policy blamed the delays for the new ranking, and dwelt for 86 s instead of 10
(`leader_follows_the_writers_and_returns_after_a_restart` in `.ci/suites/faults`). But those points empty the slowest tenth, and halve the
leader's cost. A change of the demand now also counts if it alone lets an option save 30%, a judgement. A lower threshold on the
shares was not tried: at 25 samples their noise is about 6 points, and it would shorten the dwell time in both directions.

## Known limits

The model predicts 0 ms for a lease read, also where the region has one host and the read needs a remote second clock.


A range whose requests are over 90% reads, because it holds a very hot read key, may take a leader by day: 2 of 900 did. Its
writes are then up to 282 ms. The cost function intends that.
