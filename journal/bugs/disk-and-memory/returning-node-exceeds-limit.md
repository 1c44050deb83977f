# A node that returns far behind exceeds its data limit

Open. Part of FB30, from the customer's list of faults.

**Symptom.** A node with a `max_data_bytes` of 2 MB is down while its peers, which have a higher limit, take 8 MB. After its return it stores all 8 MB. If it keeps running, writes are refused at 2.9 MB.

**Cause.** A stopped node cannot refuse a write, and a member catches up with its own ranges whatever its limit.

**Untried.** The member could refuse the copy. Its range would then lack a replica until another node has room for it.

**Test.** `tests/known_issues/core/returning_node_exceeds_data_limit.py` is the expected failure.

## Record

- Class: B
- State: Open at 0.3.0
- Test: `core/returning_node_exceeds_data_limit.py`
- ID in the customer's list: FB30
