# Pages of the manual contradicted each other

FC12. An independent test, by a model, found it.

## Symptom and fix

Each behavior was described on several pages, and later changes had corrected only one of them. The pages, the `.proto` comments, `--help` and the alerts now agree.
No behavior changed, so the new tests also pass without this fix.

| Subject | The pages said | The product, and the pages now | Test |
|---|---|---|---|
| Deletes at a full node | They work; or they work within a reserve | A full disk refuses no delete. Above `max_data_bytes`, deletes of small values are refused once request records have exhausted the reserve. | `nearly_full_disk_refuses_growth_but_not_reads_or_deletes`, `full_node_bounds_the_records_of_deletes_and_still_accepts_one_that_frees_memory` |
| A scan page | Up to 256 KiB; or at most 1 MiB | A range's part ends with the entry that reaches 1 MiB. A page continues into the next range only below 256 KiB. | New: `page_ends_at_1_mib_within_a_range_and_from_256_kib_at_its_end` |
| Calls after SIGTERM | No new call is accepted; or health checks answer | Data requests are refused as `SHUTTING_DOWN`. Health checks and status calls are answered on new connections. | New: `handover_refuses_data_requests_and_answers_status_calls`; `health_checks_answer_new_connections_during_the_handover` |
| A slow node | It stays ready; or only a node that votes is ready, and a slow one does not vote | Only a node that votes is ready. A full node votes. | New: `slow_member_is_not_ready_until_it_votes_again_and_a_full_one_stays_ready` |
| `declare-lost` | It never refuses; or it refuses a running node | Without `--force` it refuses a node that votes, holds a trusted replica or may still run. "Never" was the configuration log's rule. | `membership_guards.rs`, `cluster.rs` in the `cli` tests |
| `remove` | It refuses a node with replicas; or it drains the node | It drains first, and refuses as a drain does. Only the configuration log refuses to retire a node with replicas. | `change_of_several_nodes_is_refused_only_without_an_effect`, `drained_node_gives_up_only_its_own_replicas_and_can_then_be_removed` |
| A reloaded token | An open connection can keep its role; or the reload applies to it | It applies to the next request, on gRPC streams and Redis connections too. | `missing_wrong_and_revoked_credentials_are_refused`, `hello_authenticates_and_reload_revokes` |

An earlier commit had removed the remains of a merge in `clients.md`.

## Stricter wordings that were not adopted

- "Deletes always work" excludes the memory bound. A delete leaves a request record, which for a small or absent value is larger than what it frees, and
  at-most-once execution needs that record. The refusal has no effect, and ends when records expire or are removed.
- No page can have at most 256 KiB, or at most 1 MiB, because one entry can exceed both. The bound of 2.3 MiB follows from the two thresholds and the largest entry.
- "No new call after SIGTERM" excludes the health checks from which a load balancer learns of the shutdown, and the status that `cluster can-stop` reads.

## Cost

None.

## Record

- Class: C
- State: Fixed
- Test: `nearly_full_disk_refuses_growth_but_not_reads_or_deletes`
- Cost of the fix: None
- ID in the customer's list: FC12
