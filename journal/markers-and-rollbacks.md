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
