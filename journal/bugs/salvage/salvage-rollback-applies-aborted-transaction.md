# The rollback of a salvage applies a transaction that was answered as aborted, and does not name its keys

**Found by** an independent test of the answers, by a model. It was a regression of [keeping the writes after a void attempt](salvage-rollback-discards-behind-void-attempt.md), in no release.

**Symptom.** A, B and C are 1, and B's node is copied. An unrelated transaction on D becomes partial. A transfer from A to B applies, and one from A to C is answered as aborted. The other nodes are copied before their next `Settle`.
With `--roll-back-partial-transactions`, A, B and C were 0, 1 and 2. The report named only D, and said that every transaction is whole.

**Cause.** An attempt that lacks a part and an outcome is void, and the later attempts are evaluated without it, as in [the default salvage](salvage-applies-aborted-transaction.md).

**Fix.** The fix of the default salvage also covers the rollback. In a rerun of the same script the status is 1, and the report lists A, B and C as ambiguous, and D as reverted.
**The values are still 0, 1 and 2.** The directories do not show whether the first transfer was applied, and a cut at that attempt discards acknowledged writes if it was not. The manual's section on the rollback says that it can contain such a write.
A cut only at the first entry whose result depends on the attempt was suggested, and not tried.

**The property test.** After the first void attempt, it compared no status of any later request, also on unrelated keys. It now exempts only the requests that depend on such an attempt through a chain of shared keys.

## Record

- Class: A
- State: Partly fixed: the report names the keys, and the backup still has the write
- Test: `salvage_of_different_moments_reports_the_keys_of_an_aborted_transaction`, `rollback_gives_prefixes_with_whole_transactions_and_names_each_shortened_key`
