# Slow disks on a majority caused endless switches

An independent test of the core, by a model, found it. With the default settings and syncs of 600 ms on three of five nodes, any switch was followed by another every 7.5 s, and
up to all writes failed. The previous release needed 1,200 ms for that.

**Cause.** A member's `Opened` waits for its running batch and the next one, which became four syncs when a batch got its second sync. After 2 s the others took the member for
failed, and the successor named it again, because a slow majority cannot be left out. A node also stopped reading its links after 1 s of a batch, instead of 1 s of a sync.

**Fix.** A member whose notices report slow syncs gets up to 8 s, unless its `Opened` has arrived, its link was reset or it is suspected. The stop follows the age of the sync.

**Result.** In two runs on a busy machine, 66 of 1,734 and 0 of 1,707 writes of the last 70 s failed, against 32% to 100% before. The first run's split took 22 s, in three switches.

**Test.** `majority_with_slow_syncs_has_time_to_open_an_epoch` fails without the longer time. `node_stops_its_input_after_one_second_of_a_sync_and_not_of_a_batch` covers the stop.

**Cost.** A stalling member that runs, but never opens an epoch, is replaced up to 6 s later.

## Syncs of 900 ms

An independent test of that fix, by a model, still saw endless switches and no successful write after one `cluster verify`, with syncs of 900 to 950 ms under a strict `leaderless` pin.

**Cause.** A member took over a switch after 1.2 s without a message, which is less than one such batch. A takeover is a recovery and drops the planned verification, so the coordinator started
it again. Also, by reading, a slow sealer's closing waits for its own disk, so it took the fast members for failed before they could open the epoch.

**Fix.** While the members that do not stall are no majority, a takeover from a reachable sealer waits 7 s longer. A node that stalls itself gives every member up to 8 s to open an epoch.

**Result.** The reproduction had 0 of 30 successful writes from 30 s on. With the fix it had 10 of 12 in three runs, with two epochs each. Without a switch the tester saw 11 of 12.

**Test.** `ballot_of_a_majority_with_slow_syncs_is_not_taken_over` counts one takeover and two recoveries without the fix. No test separates the two parts. The simulator cannot
model two syncs of 950 ms: as one sync of 1.9 s they stop the node, and such runs still have 3 to 5 switches in 30 s.

**Cost.** While a majority stalls, a switch that has lost a message is taken over 7 s later. A stalling node replaces a member that never opens an epoch up to 6 s later.

**Left open.** A switch needs several rounds of slow syncs, and writes time out meanwhile: `slow_majority_delays_switch.py` lost 8 of 20 writes, against 12 before. A takeover still drops a planned
verification, which is then repeated. A node still stops during each sync of over 1 s.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `majority_with_slow_syncs_has_time_to_open_an_epoch`
- Cost of the fix: A stalling member that runs, but never opens an epoch, is replaced up to 6 s later
