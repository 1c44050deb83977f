# Review of full nodes and capacity-aware placement

By a model that wrote none of the reviewed code. The verdicts are model-labelled. The review changed no code.
It ran 2dd993b7 and d6902461 on loopback without added delay, on four CPUs of a machine with a load average above 70.

## Finds

The status of each is that of d6902461.

| Find | Seen | Cause |
|---|---|---|
| **Serious.** A full member that no epoch names keeps storing growth | Node 1 of 5 has `max_data_bytes` = 2 MB, and a client writes a new 20 kB key every 50 ms to 10 ranges. After 40 s it holds 14.2 and 12.8 MB in two runs, and still grows linearly. 0.3.0 stops at 2.03 MB. | `record_range_size` compares the range with the copy's current size. A follower that keeps up is always equal, so it stays a learner. That also bypasses `exceeds_memory_bound`. A full disk has a margin, so it is not affected. |
| **Serious.** `MGET` times out with one dead node of ten | Node 6 is killed. Through node 1, the other node of its region, an `MGET` waits 3.9 s and gets `UNAVAILABLE` every 5.1 s, until the run ends. `GET` and `MSET` succeed. Seen in 1 of 8 runs with one client. Under the load below, 4 of 7 runs had waits of 2 to 4 s. It needs no full node. | Not confirmed. In `is_sender`, each member ranks itself by its own estimates of the round trips, so with equal distances none may report to a region without a member. Real distances would make that rarer. |
| A full member that is left out reports `no-majority` while its ranges serve | The log has that error for 2 to 45 s, in 3 runs. `EpochkvRangeStalled` is critical after 30 s; Prometheus was not run. | Not examined. |
| `cluster status` advises to bring back a full node that runs | `reduced-redundancy` says "waiting for node 1", with the advice for a dead node. | |
| A node that starts with a full disk gives up its replicas at once | It held none 30 s later, with the default timeout of 300 s. placement.md says that a briefly full disk moves nothing. | `LimitFilter` has no earlier limit in its first window. |

Until the first is fixed, "it stores no further growth" in protocol.md and the bound in memory.md are false.

## Runs

| Run | Result |
|---|---|
| `full-disk-blocks-writes.py` | Not reproduced: all 2,220 writes succeeded. |
| `region-repair-fills-node.py` | Not reproduced: the fullest node reached 85%, and all 5,840 writes succeeded. |
| 18 checked runs on 3 to 10 nodes, with about 225,000 acknowledged writes and 45,572 deletes | No lost write, partial transaction or restored key. |

In the checked runs, each key or group of three keys had one writer with increasing versions, who read it after each `SET` or `MSET` through a random node.
A read had to return the last acknowledged version or one with an unknown result. The check failed in each run for a deliberately wrong expectation.
A disk became full by shrinking a private tmpfs below `min_free_disk_bytes`. In one run, an error of the harness ended the writers at the restart of all nodes; its final reads ran.

One or two members became full. Others were then killed, paused or emptied, ranges were split, and the full members recovered.
With one or two full members of five, writes were refused for about 2 s. While the majority needed a full member, writes were refused, and reads and deletes succeeded.
Evacuations ended, and the replicas returned once. A repair whose only target is full is refused every 10 s and moves no data.

## Changed tests

| Test | Verdict |
|---|---|
| `nearly_full_disks_refuse_growth_only_if_a_majority_needs_them` | As strict. The old assertions run with three full members. |
| `replicas_of_a_failed_node_fill_its_neighbor_only_up_to_the_limit` | Stricter: a lower upper bound, and further writes. |
| `full_disk_images.rs` | As strict. A second full node restores the precondition, and the assertions are unchanged. |
| `slow_or_full_member_is_not_ready_until_it_votes_again` | As strict. The disk fills 1 s earlier, for the delay of 1.5 s, and the return is now checked. |
| `full_nodes_block_the_writes_of_only_the_ranges_whose_majority_needs_them` | As strict. |
| Dashboard "full disk" | Right for the new rule, but **no test now shows ", and refuses writes"**, in the dashboard or the CLI. |
| Two removed `should_panic` | Stricter. |
| Confirmation of disks for a lost target (8eaf2361) | **Looser**, after a failing seed. The reason holds, because members ignore a lost node. But any lost machine satisfies the condition, whether or not it is the move's target. That was already so for a stopped one. |
| Final retries in groups of 64 (ac36f423) | **Looser**, after a failing seed: 60 s per group instead of in all, and never more than 64 concurrent retries. A timeout without progress over all retries would keep the concurrency. |
| Early expiry deducts the drift of 5 s | **Looser**, after a failing seed: by 20 ms at 0.2% drift, and by 2 s at 20%. |
| `check_result_form` accepts `Status` above 8 values | **Looser than the rule**, which depends on the real size. It would accept omitted small values. |
| `key_with_a_queue_refuses_a_restore...` | As strict. |
| `check_request_records`, `check_single_history` and the salvage checks | Stricter for transactions. The exemptions concern transactions and mismatched IDs only. Salvage computes its exempt keys with the product's `resolve_queues`, so too large a set would pass. |
| `requests_see_a_booking_that_is_still_queued` | Stricter than the removed test: exact values under three protocols. |

## Not tried

- A real control group's limit, a node that stays slow, a stalled copy, lease reads, an upgrade with a full node, and a growth from 45 to 50 nodes.
- The diffs of `history_checker`, `simulator/src/votes.rs`, `kv/tests/transactions/replica.rs` and the mutants were not read.
- No Rust test was run.

## After the review

The lead fixed both serious finds, each with a simulator test that fails without its fix. At `81577435` the full member stopped at 2.03 MB, and eight runs of the `MGET` script had no slow request.
That script had failed in only one of eight runs, so the simulator test is the stronger evidence.
