# A node without any pending request refused requests as overloaded

Found by `excess_writes_are_refused_without_effect_and_with_few_retries` in CI.

**Symptom.** After a burst had ended, the test's last write was refused as overloaded, in 9 of 800 runs. Each time the node held no request, and the refusals lasted 5 to 23 ms.

**Cause.** Admission limits the slots from the oldest unanswered request on to 8 times `max_pending_requests`. Only a tick freed the slots of answered requests, so that was also a limit on the requests per tick.
It takes a small `max_pending_requests`, such as the test's 100.

**Fix.** A node frees those slots before each admission. The test is unchanged, and passed 2,000 of 2,000 runs.

**Cost.** One check of the first slot per request.

**Test.** `answered_requests_do_not_count_as_load`, a script that fails without the fix.

## Record

- Class: C
- State: Fixed
- Test: `answered_requests_do_not_count_as_load`
- Cost of the fix: One check per request
