# Five replicas of 67 million records

## The question for separate machines

Do five replicas of 67 million records carry four times their share of the peak for 15 minutes, on 32 GiB of memory and of disk each, through a restart and a rebuild?
They need 160 GiB of memory, and the development machine has 125. It also has no real TCP delay, which limits a rebuild, and one disk for all nodes.

The smallest cluster is five machines of 8 cores, since memory comes at 4 GiB per core, and two generators, which keep the history in memory.
A spare would receive half of one node's replicas, so the rebuild is that of an emptied node. One machine of one core first shows how much of the disk is free.
