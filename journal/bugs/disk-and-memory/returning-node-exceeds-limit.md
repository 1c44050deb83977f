# A node that returns far behind exceeds its data limit

Open. Part of FB30, from the customer's list of faults.

**Symptom.** A node with a `max_data_bytes` of 2 MB is down while its peers, which have a higher limit, take 8 MB. After its return it stores all 8 MB. If it keeps running, writes are refused at 2.9 MB.

**Cause.** A stopped node cannot refuse a write, and a member catches up with its own ranges whatever its limit.

**Why it stays.** Writes that the peers have acknowledged without the node can exceed its limit, and a voter must hold its whole range in memory.

| Case | Behaviour | The alternative |
|---|---|---|
| The peers have a majority | The node takes one range beyond its limit, becomes full and copies no further one. That is within the bound, which has 2 × `max_range_bytes` for it. | A node that refused that range would never become full, so its replicas would not move. |
| The range has no majority without it | It copies up to 98% of its memory. | A refusal leaves the range without reads and writes while the machine has free memory. A move to another node needs that majority too. |
| The same, for the [parent of a split](../consensus/parent-beside-its-parts.md) | It holds the parent beside the copied parts. | Without the parent, the loss of the only closer would stall the other parts. |

A vote without the data would count for a write that only one other node can execute, and would need a new role in all protocols. No bound below the machine's memory holds in the second case without
one of these losses, so the range's majority has priority. The script shows the first case: its 8 MB exceed `max_data_bytes`, and not the bound.

A second reading of `has_image_memory` and `should_stop_following` confirmed the first two rows, and found no way to keep both the bound and the range's majority. It made no new run.

**Test.** `tests/known_issues/core/returning_node_exceeds_data_limit.py` is the expected failure.

## Record

- Class: B
- State: Open at 0.3.0
- Test: `core/returning_node_exceeds_data_limit.py`
- ID in the customer's list: FB30
