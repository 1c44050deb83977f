# An expired ID with a long lifetime was refused on every retry

Found by an independent test of the core, by a model.

**Symptom.** A restore under clocks that were 300 s ahead left a future cutoff. For earlier IDs that expire 60 or 61 s after it, every `put` and `resolve` was refused as unavailable on a healthy cluster, instead of being answered as expired.

**Cause.** A node compared the ID's expiry with the interval's end plus 60 s, which assumes a lifetime of 60 s. An older ID with a longer lifetime still counted as generated from the constant announced time.

**Fix.** `has_avoided_time` compares the ID's embedded time with the interval's end.

**Failed attempts.** [The earlier fix](expired-id-refused-on-every-retry.md), which added that comparison.

**Cost.** None measured.

**Test.** `id_from_before_the_announced_end_of_an_interval_is_expired_with_any_lifetime`, which fails without the fix.

## Record

- Class: B
- State: Fixed
- Test: `id_from_before_the_announced_end_of_an_interval_is_expired_with_any_lifetime`
- Cost of the fix: None measured
