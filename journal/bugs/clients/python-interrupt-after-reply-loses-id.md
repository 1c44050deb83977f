# An interrupt after a Python write's response lost its request ID

Found by an independent test of the fix, by a model. **Fixed.**

**Symptom.** SIGINT arrived at a random time in a loop of `add`. In 12 of 1,000 interrupts the write had applied, and the `KeyboardInterrupt` had no `request_id`.

**Cause.** [The first fix](signal-loses-request-id.md) attached the ID in `Transport.call`. The decoding of the response and the exit of `share_deadline` are outside it.

**Fix.** `Client._write` attaches the ID, outside both. An exception that is raised after `_write` has returned still has none, so the manual says that a missing attribute does not prove that the write had no effect.

**Failed attempts.** None.

**Cost.** None.

**Tests.** `test_interrupt_after_the_response_reports_the_request_id`. `test_interrupt_does_not_report_a_refused_request_id` covers an interrupt during the replacement of a refused ID.

## Record

- Class: C
- State: Fixed
- Test: `test_interrupt_after_the_response_reports_the_request_id`
- Cost of the fix: None
