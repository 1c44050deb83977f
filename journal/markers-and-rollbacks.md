# What a marker may prove

**Problem.** At `d8188ae` a marker with another log ID made every replica of a node unusable, permanently. Three harmless events
produce such a marker: containers that share a marker directory and a data path, a start before the volume is mounted, and a volume
that returns to a machine on which it has run before. When one of them hit a majority, the cluster never served again. In the other
direction, a marker that was reverted together with the data kept a node trusted, and an acknowledged write was lost. Each of the first
four tests in `crates/epochkv/tests/faults/markers.rs` fails with the executable of `d8188ae`: three are not ready after 60 s, and the
fourth reads the old value.

## The marker

| Option | Verdict |
|---|---|
| Add the node ID to the name | Fixes the containers only. |
| Write no marker until the node has a usable replica | Fails in a larger cluster. Three nodes start empty, and each is rebuilt for a range that kept its majority. They then have markers, and the range that they share is lost when their volumes return. |
| Take any other log ID as a reboot | Never harms, but misses a rollback to a copy from before the last reboot. |
| Call a marker newer if the log does not list its boot | The list is bounded, and none from before an emptied disk, so an old marker looks new. |
| One marker per lineage | Chosen. |

A lineage is the low half of the log ID. It changes when a boot finds its directory empty or rolled back, and the high half changes after a
reboot. No record changed, and a marker of `d8188ae` is read by the same rule. Within a lineage positions only rise, so a higher marked
position proves a rollback, and a stale marker proves nothing. A boot with an empty directory writes another file, and leaves the
volume's marker intact.

That makes a returning volume trusted although another directory may have voted in between. It is sound only together with the next rule.

## A boot that the directory does not know

An emptied directory votes only in epochs that name one of its boots, and in their successors. A reverted machine has usually been named
since its image too. So a replica that learns of an epoch which names an unknown boot is unusable there. The list of boots is bounded:
the proof holds if the list was never cut, or still has the boot that the replica last saw named. Otherwise the replica is unverified,
because a crash loop of all nodes must not cost the data.

The first design made the whole node unusable on that proof. The larger cluster above refutes it: the shared range has lost nothing.
The node's other replicas become unverified instead, which is safe with one rollback and still lets four of them serve.

The same holds for a peer's report of a later position. For a boot that the directory knows, it is a proof, and now also overrides the
marker. For an unknown boot it may stem from an empty start, so it only withdraws trust. Positions no longer skip ahead after a rollback
or a report. That had made an empty start look longer than the volume that it stood in for.

**What got weaker.** Two cases are now unverified where they were unusable: a longer copy of the log than the marked one, and a rebooted
copy whose later boot only a peer remembers. Both count as the one undetected rollback until an epoch exposes them. Intact directories
meet the same evidence.

**What remains.** A machine that is reverted with its marker, while no running peer and no epoch remembers its later life, looks like a
restart to everyone. The simulator reverts a machine only when the other members' disks hold the evidence.

**Left alone.** Clusters that `d8188ae` has labelled unusable are not relabelled. Their replicas have since copied each other, which
removes their votes, so no label could be restored soundly. `epochkv salvage` turns such directories into a backup.

## A process that is resumed from an image

It keeps its boot ID, so no epoch exposes it, and its peers' echoes of its later life would confirm its reads at once. The same echoes are
the proof: no peer can echo a time that the process has not reached. It now exits at the first one, and its restart is judged by the
peers' reports. A guest clock that jumps forward at the resume hides this.

## The second clock

The `host` label defaults to the host name, and containers on one virtual machine have different ones.

| Option | Verdict |
|---|---|
| Default `host` to the kernel's boot ID | The node list is stale after a reboot or a move, and a configured pod name would stay unsafe. |
| Each reading names its kernel and its label | Chosen. Both must differ. It needs cluster version 2, so until then leaders use a majority round trip. |

Local clusters assert their hosts with the label prefix `simulated:`. A new configuration field would be rejected by the earlier release,
which the upgrade tests start from the same files. No test can stop a kernel's clock, so the process test shows that a read waited for
a majority, and the simulator shows the stale read.

## The stall of dependency order

Origins A and B have unordered commands x and y, with the votes {A, C} and {B, D}. All four have rebooted, and E is down or emptied.
Three runs give the same four reports: E voted for x, and A answered and was rolled back; the same for y and B; or nothing was committed.
The first needs x before y, the second y before x, and each has one rollback, which the model allows. So no rule over these reports is
sound, and the closing rule is unchanged. Fixed fast quorums do not help, since both can contain E. Answering only when a second disk
holds the commit would, at the price of a second round trip for every write.

What is missing is one fact: whether a disk was restored. The manual used to have the operator empty an intact directory, which conveys
that fact by destroying a replica, and does not help while E is merely down. `cluster confirm-disks` asks for it instead, and makes the
replicas trusted or unusable. Those are the labels that the model check already covers.

## Evidence

`cargo run --profile simulation -p epochkv-simulator -- --seeds 0..3000 --counters` passed, with 1,924 stale markers, 1,744 foreign ones and 62
reverted machines, when these faults were added.

`SEEDS=0..1500 .ci/suites/mutants NAME` catches `foreign-marker-counts` at seed 1, `stale-marker-proves-a-rollback` at seed 37 and
`second-clock-on-the-same-kernel` at seed 332. None of those seeds catches `unknown-boot-is-ignored`, because a revert rarely follows a
write on a bare majority. Its scripted schedule does: a closing drops an executed command.

## Details cut from the operator's manual

This is the text from before the rewrite for release 0.4.0, without its links.

### The marker

After each sync a node writes its log position to a small file outside the data directory. At the next start the
marker shows whether the data directory was replaced by an older copy. Unlike a position file, it counts only until the machine
reboots, so it belongs in memory, and must not be part of a disk snapshot or a backup. In a container, mount a
`tmpfs` of the host there. Any number of nodes and clusters can share the directory, because each log has its own file. A copy of
a cluster's data directories shares the files of the original, and makes its nodes count as rebooted. Give the copy another `cluster_name`, or the
original counts as rolled back when both have the same peer addresses. If either runs release 0.2.0 or earlier, give the copy its own `marker_directory`.

The copy lists a node's original addresses until that node of the copy runs and the copy's configuration log has a majority. Meanwhile the original
refuses the copy's clients by `cluster_name`. If any node or client runs release 0.2.0 or earlier, make the original unreachable
for the copy's clients, or give the copy other tokens. Otherwise their commands can execute on the original.

A marker that is missing, stale or of another log costs no data. The node is then treated as after a reboot: a range's
recovery needs three of its other replicas, or all five. If a node has started without its volume, or on an older copy,
stop it, mount the right volume and start it again. If the machine has rebooted while it had the older copy, reboot it once more before that start, or
the right volume can count as rolled back.

The file `node-ID-cluster-HASH` in the same directory holds the ID of the node's cluster; `HASH` stands for `cluster_name` and `data_directory`.
While it exists, the node with an empty data directory joins no other cluster, and `cluster init` needs `--force`. To add such a node to another
cluster of the same name, stop it and delete the file, and its copies.

### The state directory

The *state directory* has the files that survive a reboot: a copy of the cluster's ID, the position files, and `node-ID-machine-HASH-MACHINE`, whose random `MACHINE` exposes a moved data directory. That directory is `$XDG_STATE_HOME/epochkv`, which the systemd unit sets to `/var/lib/epochkv-state/epochkv`. Without the variable it is
`~/.local/state/epochkv`, and a node keeps a second copy in `/var/tmp/epochkv-UID`. It skips a home directory inside its data directory. Keep the state directory off the data volume, and out of its snapshots. A node with a
`simulated:` host and its own `marker_directory`, as under `epochkv dev`, has one only if the variable is set. A container that loses both files of the ID looks new, so set `cluster_id`, and never run `cluster init` from a boot script.

A *position file*, `node-ID-position-HASH-LOG`, holds a position that the log has reached; `HASH` stands for `cluster_name` and `marker_directory`. The node writes and syncs it
after its first sync of the log, every second, and when it stops. If a start finds a shorter log, the directory counts as rolled back, also after a reboot:
the node logs an error with the file's path, and is rebuilt from its peers. A file that is missing, stale or unwritable only detects less. A stalled state directory delays a start, and a stop by 2 seconds, or until its end if the kernel cannot interrupt the write.

To return a whole cluster to older copies of its data directories, which discards the later writes, the copies must all have been taken while **all nodes were stopped**:

1. Stop all nodes. End any import, and delete the checkpoints of interrupted imports that ran after the copies were taken.
2. On each machine, delete `node-ID-position-*` from every state directory, and `node-ID-log-*` from the `marker_directory`.
3. Restore the directories, and start the nodes.

A node that starts without step 2 marks its restored directory as unusable, so keep the copies until the cluster serves, and repeat all steps.

Copies from different moments, such as per-machine backups or snapshots of running nodes, are a rollback of every replica, which is outside the fault model. Start no node on them:
ranges can stall with `no-majority`, also after they have served, and a node with a later copy can stop with `the closing drops ..., which has executed`.
Turn them into a backup with `salvage`, and `restore` that into a new cluster.

### unverified-disks

After a reboot a node cannot prove that its disk is the latest one. A range without a majority of other members therefore needs all members with their data.

| Cause of the stall | Its sealer counts |
|---|---|
| A member is down, as when a machine does not return from a power loss of all regions | |
| A member is emptied, damaged, rolled back or declared lost | `closing_awaits_confirmation` |
| In `leaderless`, two conflicting writes had two votes each | `closing_undecidable` |
| The target of an unfinished move is down | `closing_awaits_move_target` |
| The configuration log does not answer | `recorded_epochs_requested`, repeatedly |
| The configuration log has recorded a later epoch, so several members were restored from older copies | `closing_of_recorded_epoch_refused` |

Starting the missing members with their data ends the first stall. Otherwise
`epochkv cluster status` lists the nodes in question, and so does `epochkv cluster confirm-disks`, which changes nothing without a statement. Find out whether the data directory of one of
them, or of another running member, was restored from a backup or a disk snapshot. Then run one of the printed commands, which have your connection options:

    epochkv cluster confirm-disks --listing 5f0c1e9a7b3d2468 --none-restored
    epochkv cluster confirm-disks --listing 5f0c1e9a7b3d2468 --restored 3

The ranges serve within seconds if three confirmed members remain, and a restored node is rebuilt from them. Calling a restored disk
intact can lose acknowledged writes. Repeat both steps if a node restarts before the ranges serve.

A node can also be unverified without a reboot, and the command then says that it "has run on other data than its directory holds". One cause is a restore.
Another is harmless: the node was rebuilt from an empty directory and has restarted, and a peer that last reached it before the rebuild has returned.
Such a rebuild is no restore, so it is no reason for `--restored`.

| Case | The command |
|---|---|
| The listed nodes have changed, or one has restarted | Changes nothing, and prints the new listing. |
| No range waits for a confirmation any more | Changes nothing. `--restored` is refused with status 3, and `--none-restored` has status 0. |
| A `--restored` node does not answer | Changes nothing. Start the node, or empty its data directory and omit it. |
| The running process of a `--restored` node has voted in a stalled range | Confirms no node. If the process was resumed from a memory image, restart it. If it started after the restore, omit the node. |
| A node's log ended in a torn or damaged frame | Leaves that node unverified, which also stalls a range with one replica. Start another member if you can. `--accept-dropped-frames` confirms the node, which can lose acknowledged writes if its disk has damaged the frame. |
| A node rebooted for its upgrade from below cluster version 4 | The same, because such a log cannot show that it is complete. Unless a disk fault or an interrupted copy has destroyed its end, `--accept-dropped-frames` loses nothing. |
| A node's directory has run on another machine | Leaves that node unverified. Empty the original before you run the printed command, whose `--originals-emptied` states that. |
