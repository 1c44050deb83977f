# A retry of a removed permanent ID executed again

FA24 and FA31. Found by an independent test of the manual's admitted limits, by a model. The same script showed that an ID which was answered as expired executed after a second
removal; [that has its own fix](../request-ids/final-answers-that-did-not-last.md).

**Symptom.** `add seats 1 --request-id booking-1`, `request-id remove --all --older-than 0s` and the same `add` left the counter at 2.

**Cause.** A removal kept nothing per ID. Take two executions: the first write has the ID `booking-1` in one, and `booking-2` in the other. A permanent ID has no time or order, so
such a store is equal in both after the removal. `booking-1` then arrives. It is a retry in the first and a new write in the second, and gets the same answer.

**Fix.** At cluster version 4 the command sends `RemovalStep::ReplaceWithFingerprints`, which keeps 64 bits of each permanent ID in a third map of the store (`store/fingerprint_table.rs`).
A write or a `resolve` with such an ID is answered as expired. The blocks belong to a key, so a split divides them, and snapshots, deltas, digests, backups and salvage carry them like records.
The fingerprints are exact, so the removal needs no key interval for permanent IDs: `resolve` cancels an unused ID again, and a join of over 64 intervals no longer concerns them.

The released manual tells operators to remove only IDs "that no client will send again", so no documented use needs the second execution. It also promises that a removal frees a full node.
So `--drop-fingerprints` makes the earlier removal, and deletes the selected fingerprints too.

| Rejected option | Reason |
|---|---|
| Refuse every permanent ID without a record under a removed prefix | The prefix would take no permanent ID ever again. |
| Shrink each record to a minimal one | It would keep its key, its stamp and the map's overhead, which is over half of a typical record. |
| One set of hashes of key and ID per range | A split could not divide it, so each part would need all of it. |
| A Bloom filter | It fills, and then refuses new IDs. |

**Limit.** An ID that was removed below cluster version 4 left nothing, so by the argument above its retry cannot be recognized. The same holds after `--drop-fingerprints`.

**Tests.** `retry_of_a_removed_permanent_id_never_executes_also_after_a_restart_or_a_restore` in `crates/epochkv/tests/request_ids/removal.rs`, and the last four tests of
`crates/kv/tests/id_removal.rs`. The simulator's odd seeds keep fingerprints, and allow no second execution; the mutant is `removed-permanent-id-executes-again`.

**Cost.** 8 bytes per removed ID, and the key plus about 15 bytes per key and block, stay in memory. So a removal frees little where each key has one short ID. A write with a new permanent
ID takes one more lookup in a range with fingerprints. A removed ID cannot be used again on its key.

The expected failure for a removal without fingerprints is `retry_of_a_permanent_id_does_not_execute_after_a_removal_without_fingerprints` in `crates/kv/tests/id_removal.rs`.

**The remaining limit has ended** with [a refusal](../../restore-refuses-what-it-cannot-know.md).

## Record

- Class: A
- State: Fixed
- State at 0.3.0: Partly fixed. [Row 17](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `retry_of_a_removed_permanent_id_never_executes_also_after_a_restart_or_a_restore`
- Cost of the fix: 8 bytes per removed ID, and the key plus about 15 bytes per key and block, stay in memory
- ID in the customer's list: FA24, FA31
