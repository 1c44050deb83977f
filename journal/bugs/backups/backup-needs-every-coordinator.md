# A backup failed unless it reached every coordinator

**Found by** two independent tests, of the backups and of the manual, by models.

**Symptom.** While transactions ran, every backup and export failed after 16 rounds if the gRPC port of one healthy node was blocked. It also failed if its first endpoint was a replaced node that ran again, whose node list lacked the replacement.

**Cause.** Only a direct call paused a node's draining, and the command refreshed its node list only after a failed copy.

**Fix.** From cluster version 6, a node forwards each call to the other members of its ranges. So one reachable replica pauses a range's coordinator, whatever node list the command has.
The command also surveys the cluster after each failed round with a pause, which covers the replaced node below version 6.

| Option | Outcome |
|---|---|
| The command names the nodes that a relay must pause | Rejected: it needs a current node list, which was the second bug. |
| A pause in each range's log | Rejected: two commands per range and round, and a new format. |
| Forward only to the coordinators | Rejected: a scan of all replicas per call, which any reader could trigger, and it misses a coordinator that changes. |

The simulator still pauses nodes one by one and loses some calls, because it needs rounds that fail. So only processes test the forwarding.
A test of a whole backup passed without the fix, because without delays a round fits between two drains; the test now reads the count of drains.

**Cost.** One small message per peer and call. A lost release leaves a node that the command does not reach paused for 8 s.

**Remaining.** Below cluster version 6 the command must reach every running node.

## Record

- Class: B
- State: Fixed
- Test: `any_replica_pauses_the_coordinator_and_extends_its_pause`; `pause_at_version_5_reaches_the_coordinator_through_another_replica` is the expected failure below cluster version 6
