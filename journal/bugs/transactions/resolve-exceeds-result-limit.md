# The resolve of a transaction ignored the limit on result values

Found by an independent test of transactions, by a model.

**Symptom.** A transaction read one key of 1 MiB 20 times. Its resolve had 20 MiB, which the Python client cannot receive, so it never learned the outcome.

**Cause.** The record has a repeated value once, and the frontends expanded it after the node had applied its budgets.

**Fix.** `TransactionResult::from_resolved_part` omits the values above 8 MiB, as the transaction's own answer does. `RESOLVE` returns null for them.

**Cost.** None.

**Test.** `resolved_transaction_omits_values_above_the_result_limit`, and `resolve_omits_values_above_the_result_limit` for `RESOLVE`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `resolved_transaction_omits_values_above_the_result_limit`
