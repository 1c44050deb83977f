# A stopping node left commands unanswered at a command limit of 1

A [review of dropped tests](../../review-of-dropped-tests.md), by a model, found it. Release 0.3.0 refused those commands.

**Symptom.** With `max_requests_per_connection = 1`, a stopping node sent the error of one command and closed. A client would resend the later ones ahead of its repetition of the failed one.

**Cause.** A stopping connection refuses its buffered input only after a command has failed beside other commands. That counted only the admitted ones, of which this limit allows one.

**Fix.** Input that is buffered at the shutdown counts as another command. A connection that is not closing behaves as before.

## Record

- Class: C
- State: Fixed
- Test: `shutdown_refuses_the_writes_of_a_failed_key_above_the_command_limit`
- Cost of the fix: None
