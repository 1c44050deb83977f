# A mass expiry failed bookings, and the expiries of a rush fell behind

Found by models, in the benchmarks of 0.4.0 and in a run on 45 machines.

**Symptom.** At 70% of the capacity, a mass expiry failed bookings. In a rush of abandoned holds on shared hosts, the median hold returned over 5 s late.

**Cause.** The limit on expiries started above the spare rate. It then followed the slowest machine of the cluster, and stayed at its minimum.

**Fix.** It starts low, follows the median proposer, and keeps up with a continuing rush. [The pacing of expiries](../../expiry-pacing.md) has the figures.

**Cost.** Without CPU time for both, a rush's new requests are refused sooner.

**What remains.** A mass expiry takes only spare CPU time, so its units can return seconds late. In the simulator, 800 of 4,000 have returned after 3 s at 90% of the capacity, and over 3,000 on an idle cluster.
No further fix was tried: a higher rate of expiries is what failed the bookings.

**Test.** `start_of_a_mass_expiry_at_seven_tenths_of_the_capacity_fails_no_booking`, `expiries_keep_up_with_a_rush_of_abandoned_holds_on_slow_machines`.

## Record

- Class: C
- State: Partly fixed after 0.4.0
- Test: `start_of_a_mass_expiry_at_seven_tenths_of_the_capacity_fails_no_booking`, `mass_expiry_returns_its_units_promptly_at_nine_tenths_of_the_capacity` (expected to fail)
