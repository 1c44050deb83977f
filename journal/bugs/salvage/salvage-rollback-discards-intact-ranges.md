# After a lost majority, a salvage discards acknowledged writes of intact ranges

**Found by** an independent test of salvage, by a model. It is a regression of commit 44cb95fd, which no release has.

**Symptom.** A range lost two of three disks, and its survivor lacked one transaction. The transaction's other key, in an intact range, then got 1,000 acknowledged additions. The salvage had 1 there instead of 1,002.

**Cause.** The [rollback of partial transactions](../../salvage-rollback.md) was the default, and a lagging survivor looks like a copy from an earlier moment. It reverted every key that shared a transaction with the missing ones.

**Fix.** By default every key keeps its latest state, and the report names `--roll-back-partial-transactions`. With that switch, the report states the number of reverted keys.

**Cost.** By default [partial transactions remain](salvage-splits-transactions.md), with status 1.

## Record

- Class: A
- State: Fixed
- Test: `cli::histories::salvage_keeps_the_writes_of_intact_ranges_after_a_partial_transaction`
