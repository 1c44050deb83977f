# A long history of restarts hid a foreign boot

**Row.** FA33, and its part of FD4. An independent test of the trust levels, by a model, found it.

**Symptom.** Two nodes that had restarted 18 times started without their volumes, were rebuilt and voted. The range split, and the
operator mounted the volumes again. The two nodes were then only unverified in the parts, so they closed an epoch with two stale
members and dropped an acknowledged write. When its last holder returned, four nodes panicked or the replicas diverged.

**Cause.** A boot that was missing from the directory's list counted as foreign only with a proof that the list had not dropped it: at
most 16 entries, or the boot that the local replica of the same range ID had seen named. After a split or a move there is no such replica.
The remaining case, "possibly dropped", was treated as the harmless one.

**Fix.** A replica is unusable in every later epoch that names an unknown boot. So that an intact directory rarely meets one, the list
keeps the boots that a replica's epoch or accepted closing names, however old they are. A peer's notice of a split's part now also withdraws
the trust in the marker, as the notice of a later epoch of the same range did.

**Rejected.** A flag "the list was never cut" only moves the bug to the 1,025th restart, and the lists of earlier releases have no such flag.

**Tests.**

| Test | Without the fix |
|---|---|
| `remounted_nodes_with_many_boots_are_unusable_in_the_parts_of_a_split`, a script with 20 and 1,030 earlier boots | Fails |
| Random seeds: a third of the nodes start with 20 earlier boots, and the monitor knows which boots ran on each directory | The mutant `unknown-boot-counts-as-dropped` failed at seed 242. |
| `a_crash_loop_drops_only_the_boots_that_no_replica_refers_to` | |

**Cost.** A node that restarts over 1,024 times during one unfinished switch, whose closing it has not accepted, is unusable in that range
until it is rebuilt. It was unverified. For a directory that release 1 left in that state, the count is 16.

## Record

- Class: A
- State: Fixed
- Test: `remounted_nodes_with_many_boots_are_unusable_in_the_parts_of_a_split`
- Cost of the fix: A node that restarts over 1,024 times during one unfinished switch, whose closing it has not accepted, is unusable in that range until it is rebuilt
- ID in the customer's list: FA33, FD4
