# Four messages named the wrong cause

Reviews of the bookings, the capacity and the snapshots, by models, found them.

| Symptom | Cause | Fix |
|---|---|---|
| `watch` had the exit status of an expired cursor when no node listened, so a script would discard a valid cursor. | Every refusal had status 3. | A failure to connect has status 1. |
| `cluster init` under `EPOCHKV_CLUSTER_ID` said that the node is not part of an initialized cluster. | The call carried that ID, and the empty node refused it. | The command refuses before the call, and names the variable. |
| A key that waited for another range blamed its own majority. | `Refusal::Unavailable` has no field for the cause, and its text omitted this one. | The text lists it. A new variant would need a cluster version for one sentence. `cluster status` names the key and the range. |
| The status advised bringing back a full node that ran. | `reduced-redundancy` has one advice for every cause. | It refers to the node's other problems. |

## Record

- Class: C
- State: Fixed
- Test: `failed_connection_of_a_watch_has_another_status_than_an_expired_cursor`, `init_of_nodes_that_started_without_their_volumes_needs_force`
- Cost of the fix: `watch` has exit status 1 instead of 3 if it cannot connect
