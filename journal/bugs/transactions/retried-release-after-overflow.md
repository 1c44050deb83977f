# A retry of a release that failed with an overflow is answered as expired

Found by seed 70000940 of the simulator's family `holds`, and traced by a model.

**Symptom.** A release with the permanent ID `id-165` gets `Overflow` at 6.03 s. The hold is confirmed at 6.15 s. At 6.96 s a retry gets `IdExpired` instead of the original result, although nobody has removed the ID.
The retry has no effect.

**Cause**, from the code. A release takes its legs from a read of the hold. Once the hold has ended, the retry is a transaction on the hold's key alone. That key's record says that the transaction aborted, but the failure is in
the record of a counter. `convert_transaction_result` in `node/src/expiry/holds.rs` answers an abort without a failure as `IdExpired`. Before [a release could fail on a leg](release-drops-units-at-overflow.md), only removed records led there.

**Not tried.** A release whose operation on the hold has succeeded can only have aborted by an overflow, so the node could answer `Overflow` without a leg's index. It was found after the last change of the code for 0.5.0.

## Record

- Class: C
- State: Open
- Test: `retried_release_gets_overflow_after_the_hold_has_ended`, an expected failure. `cargo run --profile simulation -p epochkv-simulator -- --family holds --seed 70000940 --trace` shows it in responses 573 and 744.
