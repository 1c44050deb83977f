# A restart extended a duration in later copies

Found by a review, by a model. A replica restarted within 2 s of a write, a majority later copied the range, and the key ended late by the outage. A late write also delayed the next writes of its key.

**Cause.** Copies got a duration that restarted with the boot, for as long as the key lasted. A lookup included all earlier deadlines of the key.

**Fix.** A replica replaces such a measurement by the majority's, 2 to 3 s after its start. A copy before that still gets the restarted duration. Only holds and `GT` include earlier deadlines. [The design](../../one-clock-for-deadlines.md) has the options.

**Cost.** One log record per replaced measurement.

## Record

- Class: B
- State: Partly fixed
- Test: `restart_extends_no_duration_in_later_copies`, `late_write_delays_no_later_write_of_its_key`, and the expected failure `restart_extends_no_duration_in_immediate_copies`
- Cost of the fix: One log record per replaced measurement.
