# A burst of deadlines expired a key early

Found by an independent test of the known leads, by a model. A key that a resumed machine had created ended 370 ms early.

**Cause.** At the memory limit a measurement was dropped, or not taken.

**Fix.** It is merged into a summary of the deadlines near its own, which is logged and copied. [The design](../../one-clock-for-deadlines.md) has the options.

**Cost.** Past the limit, those other keys can end late by its excess.

## Record

- Class: A
- State: Fixed
- Test: `burst_beyond_the_limit_shortens_no_duration`
- Cost of the fix: Past the limit, those other keys can end late by its excess.
