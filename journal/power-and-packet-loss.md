# Power loss, packet loss and memory limits on separate machines

## Questions for the small cluster

1. Does a promise break when machines lose their unsynced writes (one, a minority, a majority or all of them, during switches, snapshots, splits and transactions), while the network loses, duplicates and reorders packets of 1,500 bytes?
2. Does a node under a control group's memory limit keep to [the manual](../docs/operate/memory.md) when it is filled, restarted and rebuilt?

One machine cannot answer them: a killed process keeps its page cache, injected loss bypasses the kernel's TCP, and a memory limit needs a machine that no other test shares.
The cluster has seven servers, which allows five replicas with moves, two machines for clients, and two for the memory limits.
