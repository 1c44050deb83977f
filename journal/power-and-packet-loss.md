# Power loss, packet loss and memory limits on separate machines

## Questions for the small cluster

1. Does a promise break when machines lose their unsynced writes (one, a minority, a majority or all of them, during switches, snapshots, splits and transactions), while the network loses, duplicates and reorders packets of 1,500 bytes?
2. Does a node under a control group's memory limit keep to [the manual](../docs/operate/memory.md) when it is filled, restarted and rebuilt?

One machine cannot answer them: a killed process keeps its page cache, injected loss bypasses the kernel's TCP, and a memory limit needs a machine that no other test shares.
The cluster has seven servers, which allows five replicas with moves, two machines for clients, and two for the memory limits.

## Questions for the cluster at full size

3. What are the latency and the failures of both openings at `700165aa`, with 45 nodes, 60 million keys and the peak load? What changes when a node or a region loses power, or 1% of the packets are lost, and is every answer right?
4. Does that cluster pass the brief's [three failures](three-failures-at-scale.md) at their full size, with and without transactions?

One machine cannot answer them: the bookings saturate its 32 cores, and 60 million keys need 90 GiB. The cluster is the brief's: 45 machines, with one generator per region and one machine for the check. The limit is 190 core-hours.
