# The goodput falls for some seconds when the load rises just above the capacity

Found by [a benchmark of the request queue](../../request-queue.md#what-remains).

**Symptom.** Five nodes share two CPUs, and the rate of writes rises in steps of 10%. Soon after the first failure, three seconds in a row had 73%, 69% and 64% of the last rate without one, in three runs.
The machine had a load average near 100, so other work may account for a part of that. The script has not run on idle CPUs.

**Cause.** Probably the start of the Rust client's window; that was not traced. The simulator has no such window, and at about 1.3 times its capacity keeps 93% of its highest goodput over 5 s.

**No fix was tried.** A first form of the script measured the capacity under a fivefold overload. That gave 42,000 writes/s on nodes that then served 50,000, so it was discarded.

## Record

- Class: C
- State: Open
- Test: `stress/goodput_dips_above_capacity.py`, an expected failure
