# A node that substituted for a dead one gave up no replica when it filled

Found by an independent test of membership changes, by a model.

**Symptom.** Node 1 died, and nodes 4 and 5 of its region took its replicas. The data grew until node 4 was at 104%. It kept all 12 ranges and voted in none, beside a node with gigabytes free.

**Cause.** A quota comes from all replicas of a node, and was compared with its assigned ranges. A substitute is in no copyset of the ranges that it holds for an unreachable node.

**Fix.** From cluster version 6, a node's count is that of its replicas after all moves. Above its quota it first gives up the substituted ranges, whose assignment changes from the unreachable node to one with room.
Balancing assigns no range to an unreachable node, because that would undo this, and runs again when the node returns.

**Rejected by reasoning.** Letting `find_substitute` drop a node above its quota: it decides per range, so all substituted ranges would leave at once, and return once the node had room.

**Tests.** `full_substitute_gives_up_its_excess` and `only_substitute_with_a_full_disk_gives_up_all_replicas_to_a_new_region` (`crates/control/tests/state/capacity.rs`). On real processes node 4 now ends at 82%, with 9 ranges.

**Cost.** The reassigned ranges return to the dead node by balancing, so it may get others than it had.

## Record

- Class: B
- State: Fixed
- Test: `full_substitute_gives_up_its_excess`
