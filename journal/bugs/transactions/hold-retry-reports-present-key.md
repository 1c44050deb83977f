# The retry of a sold-out hold said that its key was present

Found by an independent test of the operator's tools, by a model.

**Symptom.** After `request-id remove --prefix` of its counter, the retry got `condition_failed`, although the hold's key never existed.

**Cause.** No remaining record had the failure, and the node supplied that status.

**Fix.** It answers `id_expired`.

**Cost.** None.

## Record

- Class: A
- State: Fixed
- Test: `retry_of_a_sold_out_hold_is_expired_once_the_record_of_its_counter_is_removed`
