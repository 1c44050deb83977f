# A review of the fixes for disks, backups and upgrades

A model that wrote none of these fixes read them, ran their tests against the executable of `d8188ae`, and tried variants on real
processes. Unless a row says otherwise, a variant passes if the cluster becomes healthy, an export has every acknowledged key, and
`cluster verify` succeeds. The variants were one-off scripts. Those that failed are now tests.

## What the review found

| Finding | Fix | Test |
|---|---|---|
| Two of three logs are damaged, and the third node has missed writes. Both damaged replicas copied the stale one: `salvage` gave 4,100 keys before the start and 50 after it. | A replica takes no image of its epoch that lacks a command which it has executed. | `stale_peer_does_not_replace_the_only_copies_of_acknowledged_writes` |
| After that start, `salvage` reported no damage. Its report also had `\n` in place of line ends. | An unusable replica is `incomplete`. | The same, and `salvage_combines_directories_and_takes_the_newest_state_of_each_range` |
| A node whose only segment has a damaged header says that it is not initialized. `cluster init` succeeded, reads answered "not found", and the node removed the segment that it had set aside. | `cluster init` refuses a node with such files. | `init_is_refused_on_a_node_whose_log_is_unreadable` |
| A node with snapshots but no log forgot its cluster and version. It joined a later cluster at the same addresses, and its higher epoch stalled that cluster's intact range. | Snapshot headers record both. | `node_that_has_lost_its_log_keeps_its_cluster_and_version` |
| `cluster confirm-disks` on a node of `d8188ae` reported an unknown outcome and asked for a repetition. | It names the node, and changes nothing. | `disk_confirmation_names_a_node_of_the_previous_release` |
| With [the log on its own thread](pipelined-sync.md), a coordinator reported its epoch before the closing was synced. With one replica, a power loss of a move's target then lost the range. | A node's own commands wait for the sync. | `epoch_is_recorded_only_after_its_closing_is_synced` |

For the first, writing a salvaged file before each replacement was rejected: a crash between the log record and the file would need the same
decision again in the replay. Requiring the image to hold every *logged* command was rejected too, since a node's last proposals may have
reached no peer, and it would never catch up. So a command that was logged but not executed can still be replaced.

The last was found by reading. It did not occur in 900 schedules of three nodes, probably because the target also held the configuration log,
whose own sync hides it. It occurred in 5 of 240 schedules of four nodes.

## The tests at `d8188ae`

| Fault | Result with that executable |
|---|---|
| A start before the volumes are mounted | Every range is stalled afterwards. The three tests of foreign, unmounted and stale markers in `faults/markers.rs` fail. |
| One flipped bit in a different range on each of three nodes | All three say that they are not initialized. `flipped_bits_cost_only_their_ranges` fails, and `outdated_snapshots_cost_only_their_ranges` fails with a panic at the start. |
| Data and marker reverted together | The range serves without 50 acknowledged keys, and their two holders panic on their return. Both tests of a reverted node read the old value. |
| Containers on one kernel | `containers_on_one_kernel_confirm_no_lease_read` fails. |
| `cluster init` on one emptied node | It succeeds, and an acknowledged key is "not found". |
| `"Ever Given" at berth 4` | It is stored without its quotes. |
| Ambiguous reports after reboots | Both tests in `faults/confirm_disks.rs` reach the stall, and that release has no command to end it. |

The backup tests were not repeated; [their entry](backup-reads.md) has their result. No command of `d8188ae` is undecodable to it, so the
divergence of mixed versions has unit tests only.

## Variants that passed

| Kind | Variants |
|---|---|
| Markers | Three starts without volumes, one of them followed by a reboot, with 1 and 3 replicas. The same on a random majority of five, under load. Two nodes with each other's volumes, which exit and change nothing. A volume of another cluster. 40 crashes and reboots in a row, which exceed the list of boots. |
| Rollbacks | A volume that returns after its node was rebuilt without it, and a machine that is reverted with its marker, while the write's other holders are down: the range stalls until they return. With 3 and 5 replicas, after 20 further restarts, and to an image from before the upgrade. Five copies taken file by file from a running node, restored after a split. |
| Damage | A different range on each of three nodes, with 12 kills during the repair. Two nodes and the configuration log in a mixed cluster, with a split. The whole log of each node in turn. With one replica: the configuration's snapshot, the first frame, and all segments, each followed by `salvage`. |
| Random sequences | 271 faults in ten runs under load, on 3 to 6 nodes, two runs in a mixed cluster. Each is a flipped bit, a removed or shortened file, a start without the volume, a rollback, a revert or a wipe. It happens during a split, a protocol change or a move, and up to three kills follow during the repair. |
| Backups, each restored and compared | During splits, drains and kills. With the configuration log lost on two of three nodes, through each endpoint, and then with one node down. With an emptied and cut off endpoint. With two paused nodes, and through one of them just after it resumed. |
| Upgrades | The manual's steps, with a backup by each executable after each node. 16 rounds of killing up to four of five nodes and starting them with a random release, with splits and pins. Then kills during the rise. `salvage` of a cluster that `d8188ae` had labelled unusable, before and after a start with the new release. |
| Stalls | Three replicas that reboot in dependency order with one down, resolved by `cluster confirm-disks`. |
| Imports | 16 files with stray, unclosed or backslash-escaped quotes, further fields, CR line ends and a repeated key. |

The rewritten regressions `move_is_dropped_when_its_learner_is_lost_during_the_seal` and `followers_of_each_other_stop_copying`, and the script
`closing_fetch_repeated`, each fail when their fix is disabled.

## Left alone

- The new `backup` refuses a range whose replicas all run `d8188ae`. That release gives no sign of a stale copy, so accepting it would keep the
  fault. The manual's steps use the old executable first, and each executable restored the other's backup into its own release.
- `cluster init` succeeds if *all* nodes have started without their volumes, and on an emptied node that is its own only seed. Neither can be told
  from a new cluster. No file of the first cluster changes, and it serves again once its volumes are mounted.
- `salvage` reads nothing from a segment whose header is damaged. The file is kept.
- A snapshot of `d8188ae` names no cluster, so a node that loses its log before it has written one itself can still join another cluster of the same name.
