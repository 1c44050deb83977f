# A start accepts a cut that also removes the record of the upgrade

Open. Found by an independent test of the fixes, by a model.

A start [treats a truncated segment as damage](bug-start-on-truncated-segment.md) only at cluster version 4, and takes the version from the part of the log that the cut has left.
So until the segment with the rise is full, a cut before that record goes unnoticed. After a reboot, a truthful `confirm-disks`, or a single replica, then loses a write.

No fix has been tried. One would count such a cut as a dropped frame below version 4, at the cost of doubting intact logs of earlier releases. Another would start a new segment
at the rise. There is no expected failure, because the case needs an earlier release's executable and a cut between two of its frames.
