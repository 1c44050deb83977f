# A split by load under an overload of wide transactions halves their goodput

Found by a model, which turned splits by load on again in the simulator's tests of overload.

**Symptom.** Ten nodes get 900 bookings/s of twelve keys. They answer about 400/s without splits by load, and 215/s with them. Four of six seeds stay below 360/s. The other tests of overload on those ten nodes pass with splits.

**Cause.** Not traced. The simulator's cost per KiB makes closings and copies far more costly than on processes, so processes may not show it. No fix was tried.

## Record

- Class: C
- State: Open
- Test: `bookings_of_twelve_keys_keep_the_goodput_while_their_range_splits_by_load` (expected to fail)
