# The history checker panicked on a release that failed with an overflow

Found by the simulator's fresh seeds 70000564, 70000940 and 70002118 of `holds`. The bug is in the checker.

**Symptom.** An index was out of bounds in `with_hold_result`, so the transactions of these histories were unchecked.

**Cause.** The event of a release has no steps for its legs, because its request does not name them. Since [a release can fail on a leg](../transactions/release-drops-units-at-overflow.md), its result can have a leg's index.

**Fix.** The step on the hold gets the result `LegOverflow`. `expand_holds` takes that leg from the hold's creation, and adds a successful add of 0 and the failed return. So the search requires that the hold exists and that this counter overflows.
Such a release does not end the hold. Any other status of a leg, and an index beyond the legs, are violations.

**Not modeled.** The checker can reject a correct history if only a resolve reports the abort, or if several creations share the hold's key and ID. Neither case was run.

## Record

- Class: D
- State: Fixed
- Test: `failed_leg_of_a_release_is_converted_only_for_an_overflow`, `a_release_aborts_on_a_leg_only_if_its_counter_overflows`
- Cost of the fix: None
