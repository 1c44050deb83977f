# Members disagree about who is distant, and switch without end

Row FB16, found by an independent test of the core, by a model. Node 2's round trip to nodes 1 and 3 was 1.18 s, and node 5 could not reach those two. Nine ranges
switched 156 to 430 times in 30 s, and up to 43% of the requests at the healthy nodes failed.

## Cause

Each member judged distance over all members that it reached. Node 4 counted node 5, found node 2 near a majority, and named it in an epoch without node 5.
Nodes 1 and 3 removed it again. Nothing damped these recoveries.

## Fix

- Distance is judged within each maximal clique, and again without its distant members until none is left. The result depends only on the members that stay, and they
  all see the same links.
- A member that was removed as distant is no reason for a switch until it has been near for 10 s. The hold doubles with each relapse, up to 40 s. This bounds the
  switches when the delay itself swings across the thresholds. The hold does not restrict the selection, so a failure of another member names the held one at once.

## Tests

In `crates/simulator/tests/failure_detection.rs`:

| Test | Switches without the fix | With it |
|---|---|---|
| `member_that_is_near_only_to_a_cut_off_one_stays_unnamed` | 21 in 20 s | 2 |
| `member_that_is_repeatedly_distant_returns_after_a_hold` | 14 in 60 s | 2 |

## Cost

A distant member returns 10 to 40 s later. Until then new writes have one replica fewer among the voters, and its node forwards its requests.

## Record

- Class: B
- State: Fixed
- Test: `member_that_is_near_only_to_a_cut_off_one_stays_unnamed`
- Cost of the fix: A distant member returns 10 to 40 s later
- ID in the customer's list: FB16
