# A write that could not connect printed no JSON

Found by an independent test of the command line, by a model.

**Symptom.** With no node listening, `--json put` exited with 3 and printed nothing. A write that was refused after connecting printed its object.

**Cause.** `run_write` returned the connection's error before it printed the outcome.

**Fix.** It prints that refusal too. The `request_id` is empty unless the caller gave one.

**Unchanged.** The finder also reported that a failed read prints nothing, and that a failed `scan` leaves its array unclosed. Neither has a result, and a closed array would pass for a complete scan.

**Test.** `write_that_cannot_connect_prints_its_refusal_as_json`, which fails without the fix.

**Cost.** None.

## Record

- Class: C
- State: Fixed
- Test: `write_that_cannot_connect_prints_its_refusal_as_json`
- Cost of the fix: None
