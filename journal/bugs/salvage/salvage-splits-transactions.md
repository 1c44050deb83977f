# A salvage of disk snapshots restores partial transactions

**Found by** an independent test of backups, by a model.

**Symptom.** Ten nodes were copied 0.7 s apart under bookings. `salvage` and `restore` exited with 0, and 801 bookings had taken 1,046 seats.

**Cause.** Each range was judged alone, and the queues were resolved as if all ranges had stopped together.

**Fix.** Each range keeps a checksum of its applied parts, and the checksums of whole transactions cancel. Otherwise every key is incomplete, and `restore` refuses the backup.
With `--accept-data-loss` it restores the parts, because [no whole state can be computed](../../one-history.md#why-a-salvage-cannot-repair-them).

**Cost.** One hash of 24 bytes per drained part. Directories from below cluster version 6 that have had transactions on several ranges need `--latest-directories` for status 0.

## Record

- Class: A
- State: Fixed
- Test: `cli::histories::salvage_of_directories_from_different_moments_is_incomplete`, `salvage_finds_each_partial_transaction_of_stores_from_different_moments`
