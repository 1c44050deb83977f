# A cursor from a discarded history resumes without an error

**Found by** an independent test of the known leads, by a model.

**Symptom.** After a return to disk snapshots, a cursor was refused for 10.8 s, and then accepted. The watcher kept discarded values, missed a new key, and saw a version fall.

**Cause.** A cursor had only the cluster's ID and times, which the new history reached again.

**Fix.** A cursor names the latest restart of the range with the watch's first key, and expires if that range does not list it. See [the design](../../one-history.md).
[A later fix](cursor-outlives-snapshots-of-version-5.md) replaced the restart by a boot.

**Cost.** A cursor grows by the 1 to 3 bytes of an epoch number after the first restart, and expires after 64 further ones. A resumed watch delivers nothing until that one range has answered, which also takes one more exchange with its sources. Cursors from below cluster version 6 are not checked.

## Record

- Class: A
- State: Fixed
- Test: `cli::watch::cursor_outlasts_restarts_and_expires_at_a_return_to_an_earlier_copy`
