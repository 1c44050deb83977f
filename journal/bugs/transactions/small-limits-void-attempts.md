# Small limits of admission admit fewer keys in transactions than in single writes

Found by the simulator's seeds, and reduced to scripts by a model.

**Symptom.** Fifteen simulated nodes get groups of five puts, one per range, as single writes or as transactions.

| Limit | Offered keys/s | Written by single writes | By transactions |
|---|---|---|---|
| `max_range_backlog` 8 | 150 | 150 | 110 |
| `max_pending_bytes` 32,000, with values of 8,000 bytes | 1,000 | 40 | 13 |

On five nodes, where each origin is its own proposer, transactions of such large values pass faster than single writes: 38 and 15 keys/s.

**Cause.** Each proposer admits its part by itself. One refused part voids the attempt, whose other parts still take their room. The origin's windows follow the processing delay, and not these limits.

**One transaction alone.** In seed 70003855 of `transactions`, a transaction of about 32 kB that returns four previous values meets `max_pending_bytes` 32,104 and `max_link_buffer_bytes` 16,009. Twelve retries in a row end as unknown on an otherwise idle cluster.
Reports with values are discarded throughout (`report_discarded`), and attempts are replaced. Probably the transaction's own parts fill the links, so that its reports never have room. That is a guess, and it would be another cause than the above.

**Not tried.** A window could shrink at each refusal as overloaded. That also changes the behavior with the default limits, which do not show this bug.

## Record

- Class: C
- State: Open
- Test: `small_max_range_backlog_admits_as_many_keys_in_transactions` (expected to fail), `small_max_pending_bytes_admits_as_many_large_values_in_transactions` (expected to fail)
