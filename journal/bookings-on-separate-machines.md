# Bookings on separate machines

## The question

What is the latency of multi-leg bookings (`workloads/opening-multi-leg.toml`) when the votes cross a real network and the overlay's relays? And does a killed node fail bookings
when the nodes have spare CPU time?

One machine cannot answer this. The workload on 45 nodes saturates its 32 cores, and a killed node then failed 0.7 to 3.3% of the writes, which may be the machine's fault or the design's.
Its links are loopback, and 45 nodes are a full mesh, so no measurement of bookings has included a relay.

With default settings, up to 48 nodes are a full mesh. The smallest cluster with relays and five equal regions therefore has 50 nodes. Each gets a machine with 3 cores, because a machine's tunnel
took 0.7 of 2 cores at the single-key peak [before](separate-machines.md#where-the-latency-goes). Five generators have 4 cores each, and one machine with 6 cores checks the histories and serves the time.
The limit is 90 core-hours, which is 30 minutes.
