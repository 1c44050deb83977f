# The status said "refuses writes" for a full node that had no key range

A model found it.

**Symptom.** `cluster status` and the dashboard said that the cluster refuses writes while every write succeeded.

**Cause.** Both added the phrase for any `disk-full` or `data-limit` problem. A full node blocks only the ranges of which it is a member.

**Fix.** Both ask `Problem::blocks_writes` for each key range. The problem itself is still listed, and the cluster is still degraded.

**Test.** `full_node_blocks_the_writes_of_only_its_own_ranges` (`crates/api/src/health.rs`) fails without the check of the members. The dashboard's test `full disk` covers a full member.

**Cost.** None.

## Record

- Class: C
- State: Fixed
- Test: `full_node_blocks_the_writes_of_only_its_own_ranges`
- Cost of the fix: None
