# A repair or a drain waits for a full disk, although another node has room

Open. Found by an independent test of the fixes, by a model. It follows from the [fix of moves onto a full disk](bug-moves-fill-full-disk.md), whose bug was worse.

With three nodes in a region, one lost and one below `min_free_disk_bytes`, 10 of 20 ranges were still degraded after 70 s. An abandoned move does not name the node
that refused it, and the placement knows nothing of fullness, so the planner offers the same target every 10 s. No fix has been tried. One would put that node into the
abandonment, and choose another node of the region for a lost or draining member.

The expected failure is `tests/known_issues/disks/full_disk_blocks_repair.py`.
