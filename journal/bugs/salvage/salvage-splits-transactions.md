# A salvage of disk snapshots restores partial transactions

**Found by** an independent test of backups, by a model.

**Symptom.** Ten nodes were copied 0.7 s apart under bookings. `salvage` and `restore` exited with 0, and 801 bookings had taken 1,046 seats.

**Cause.** Each range was judged alone, and the queues were resolved as if all ranges had stopped together.

**Fix.** Each range keeps a checksum of its applied parts, and the checksums of whole transactions cancel. Otherwise every key is incomplete, and `restore` refuses the backup.
With `--roll-back-partial-transactions`, the salvage [rolls back](../../salvage-rollback.md) the partial transactions from the logs, verifies the result with the checksum, and lists the reverted keys. Every salvage also finds an applied part that fails without a voided attempt.

**Remaining.** By default the backup has the partial transactions, and `--accept-data-loss` restores them. A rollback by default was tried, and [discarded too many writes](salvage-rollback-discards-intact-ranges.md).
After a checkpoint between the copies, or with missing or damaged ranges, [no whole state can be computed](../../one-history.md#why-a-salvage-cannot-always-repair-them) at all.
The expected failures are `default_salvage_of_different_moments_has_whole_transactions` and `rollback_finds_a_whole_state_after_a_checkpoint`.

**Cost.** One hash of 24 bytes per drained part. Directories from below cluster version 6 that have had transactions on several ranges need `--latest-directories` for status 0.
A rollback doubles the time of the salvage, takes up to 1 GiB, and discards the later writes of the reverted keys.

## Record

- Class: A
- State: Partly fixed
- Test: `cli::histories::salvage_of_directories_from_different_moments_is_incomplete`, `salvage_finds_each_partial_transaction_of_stores_from_different_moments`, `cli::histories::salvage_of_directories_from_different_moments_reverts_a_partial_transaction`, `transactions::rollbacks`
