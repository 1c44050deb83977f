# The cursor of a new watch was already expired

An independent test of expiry and watches, by a model, found it.

**Symptom.** Over four idle ranges and four that had purged tombstones, the caught-up cursor got `CURSOR_EXPIRED` at an age of 10 ms.

**Cause.** To stay small, the first cursor gave all ranges the oldest position, that of an idle range. It preceded the purges of the others, and the gateway preferred it to larger cursors for a minute.

**Fix.** No merge moves a position back by more than 32 s.

**Cost.** Until the idle ranges have advanced their horizons, the cursors of a new watch can have one position per range.

## Record

- Class: C
- State: Fixed
- Test: `first_cursor_keeps_the_positions_of_busy_ranges_between_idle_ones`
