# A retry of a failed hold names another failure once its ID has expired

Found by seed 70002063 of the simulator's family `transaction-upgrade`, and traced by a model. It has not been shown on real processes.

**Symptom.** Four attempts to create a hold get `KeyIsHold`. About 2 s after the end of the ID's lifetime, a retry gets `NotAnInteger` on leg 1, instead of the original result or `IdExpired`.
All answers say that the creation failed. Resolves then get `IdExpired` on the hold's key and on leg 1, and the original record on leg 0. The run has an upgrade and a reverted backward step of two clocks.

**Cause**, from the code and not confirmed. The keys of one ID do not treat it as expired at the same moment, and in `decide_verdict` one record outweighs `IdExpired` on the other keys. The operation on the hold's key is then unreported,
so `convert_transaction_result` names the first failure that remains. Probably leg 1 had failed in the original attempt too; the trace does not show that.

**Not tried.** An abort with an unreported operation before its first failure could be answered as `IdExpired`. It was found after the last change of the code for 0.5.0.

## Record

- Class: A
- State: Open
- Test: the expected failure `retry_of_a_failed_hold_with_an_expired_id_names_no_other_failure`, which replays that seed
