# Slow disks on a majority caused endless switches

An independent test of the core, by a model, found it. With the default settings and syncs of 600 ms on three of five nodes, any switch was followed by another every 7.5 s, and
up to all writes failed. The previous release needed 1,200 ms for that.

**Cause.** A member's `Opened` waits for its running batch and the next one, which became four syncs when a batch got its second sync. After 2 s the others took the member for
failed, and the successor named it again, because a slow majority cannot be left out. A node also stopped reading its links after 1 s of a batch, instead of 1 s of a sync.

**Fix.** A member whose notices report slow syncs gets up to 8 s, unless its `Opened` has arrived, its link was reset or it is suspected. The stop follows the age of the sync.

**Result.** In two runs on a busy machine, 66 of 1,734 and 0 of 1,707 writes of the last 70 s failed, against 32% to 100% before. The first run's split took 22 s, in three switches.

**Test.** `majority_with_slow_syncs_has_time_to_open_an_epoch` fails without the longer time. The simulator has one sync per batch, so only the reproduction covers the stop.

**Cost.** A stalling member that runs, but never opens an epoch, is replaced up to 6 s later.

**Left open.** The timeout of a ballot does not follow the syncs, so a switch of a slow majority can take several ballots. A node still stops during each sync of over 1 s.
