# A token with prefixes could confirm a hold on other counters, and read their keys

Found by a review, by a model. An independent test of earlier leads, by a model, wrote the reproduction.

**Symptom.** It confirmed or extended a wider token's hold, and every kind of read returned the legs in the hold's value. The manual stated that as an exception.

**Cause.** Only the requests that read the hold first checked its legs.

**Fix.** From cluster version 6 the confirmation or extension carries the token's keys, and no answer has a hold's legs; see [the design](../../holds-and-prefixes.md).

**Cost.** The token's prefixes, twice, in each such command. No further round trip. Not timed.

## Record

- Class: A
- State: Fixed
- Test: `hold_with_a_counter_outside_the_prefixes_cannot_be_confirmed_or_extended`, `no_read_shows_the_counters_of_a_hold`
