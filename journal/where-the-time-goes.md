# Where the time goes at full size

## The questions

1. What sets the opening's write p99 with 45 separate machines, 60 million keys and the peak, with single keys and with multi-leg bookings?
2. At which load, shape of booking or fault does that cluster fail requests?

One machine cannot answer them: the multi-leg opening saturates its 32 cores, so the nodes' bursts collide, and 60 million keys need 90 GiB.
The cluster is the brief's: 45 machines, with one generator per region and one machine for the check.
