# Deadlines were late after a pause, and `GT` and `LT` replied the opposite

Found by an independent test of the known leads, by a model. After a pause of 3 s, keys of 2 s lasted over 5 s. After a suspension, the replies were wrong in the other direction.

**Cause.** A duration started after the longest recent round trip, and one sample spanned the outage. A resumed machine evaluated the conditions with its old time.

**Fix.** A duration starts by the own clock, within the intervals of a majority. The conditions wait for readings from after their arrival. [Another fix](condition-compares-early-deadline.md) covers a key that a resumed machine has just written. [The design](../../one-clock-for-deadlines.md) has the options.

**Cost.** One more round trip for `GT` and `LT`.

## Record

- Class: A
- State: Fixed
- Test: `duration_after_a_pause_or_a_partition_of_its_origin_ends_on_time`, `conditions_on_a_duration_compare_the_true_times`
- Cost of the fix: One more round trip for `GT` and `LT`.
