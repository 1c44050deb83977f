# Trusting state that is rebuilt from damaged files

## The problem

In 1 of 1.3 million seeds (51712582 at `9e211bb`) two replicas diverged. A log lost its checkpoint record, and a snapshot was an older copy.
Only the checkpoint record could have rejected that file. The first record of its range in the retained log was a delta, which applies to
anything. Later catch-ups were deltas too, so the replica voted without the keys that had been written in between.

## Options

| Option | Verdict |
|---|---|
| Treat the truncated batches as a gap whenever the log is damaged | Sound, but any flipped bit would then cost each range with an old file its whole log, which can be the last copy of a write. |
| The same, only if the damage precedes the frame that made the latest truncation durable | Chosen. Frames already carry the oldest needed segment, so it works on every format. |
| A record that names the base file whenever a range becomes dirty | Not built. Existing logs lack it, so the rule above is needed anyway, and it then adds nothing. |
| A logged delta names the epoch and the executed prefix of its base | Chosen, from cluster version 3. It does not depend on the reasoning about positions. |
| Compare digests with a peer before voting | Not built. Two replicas have equal digests only at a common point of the log, which needs a switch, and a mismatch needs a copy anyway. |
| Replace every replica that a start finds unusable by a full image | Chosen: the quarantine. It follows from the durable trust level, so it needs no record. It asks for a delta since time 0, which donors of every release serve. |

The review of the first rule found a second way to mix files. A snapshot from another continuation of the log was accepted if the log knew its
writer's boot at all. The boot must now be the one that wrote the batch at the file's position.

The quarantine costs a full copy after a rollback or a damaged log, where a delta had sufficed. It also needed an answer for a new stall: a
quarantined replica that is the only holder of its epoch gives it to nobody, so it answers the seals of earlier epochs as unusable.

## A split that one node has executed

That node could lose a part, and then never answered for the parent. With a second damaged member and three unverified ones, the parent had no quorum.

| Option | Verdict |
|---|---|
| Count the parent as lost with its parts (`d68c846`) | It covered only damage to the parent's own file. After three nested splits and a crash in a checkpoint, it also counted a loss on an intact disk (seed 52620185). Removed. |
| Answer as unusable for any removed range | Unsafe. Two such answers from intact members let three others close the epoch again, although one of those may be rolled back. A node cannot tell which parent a lost part had. |
| Keep the closing with the removed range until the parts are recorded | Chosen. A chosen closing is safe to send at any time. It follows the file's only chunk, where earlier releases ignore it, so a split during an upgrade has it too. |

## Seed families

The families script the order of the steps, and draw everything else. Both were measured at `5d08d4e` on separate 8-core machines, with the
executable of `.ci/suites/mutants`:

| `EPOCHKV_MUTANT` | `--family` | Failed seeds | First |
|---|---|---|---|
| `outdated-snapshot-is-trusted-in-a-damaged-log`, which removes the gap, the delta's base and the quarantine | `damage-catch-up` | 113 of 8,282 | 69 |
| `split-is-forgotten-with-its-parent` | `damage-split` | 347 of 2,000 | 18 |

## Fresh seeds

Five runs of 111,000 to 262,000 seeds preceded the million of `docs/testing.md`. Each found something, mostly in code of the same release.

| Seed and commit | Cause | Change |
|---|---|---|
| 70403234 at `05b3cc3` | A damaged log kept images and lost all metadata. The node ran at cluster version 1, and panicked at a heartbeat. | Replicas raise the version too. |
| `streams` 93401268 at `8537f30` | A follower was ahead of both donors of a bare majority, so it never counted as a holder. | A donor that cannot serve says that it has caught up. |
| 102000422 at `8537f30` | Answers to a restarted node could pass only through a failed relay. | They use the node's own link. |
| 72803420 at `05b3cc3`, 82800923 at `8537f30` | A repair of version 1 gave up IDs until the time of a wrong clock, and nodes generated IDs before it. | That time is an expired interval, and those spread over the overlay. IDs from a client's own clock stay expired until then. |
| 81901929 at `8537f30` | A watcher dialed a peer that a later heartbeat of the same cycle had dropped. | It sends nothing. No script covers this. |
| 60703129, 61002549 at `5d08d4e`, 72201286 at `05b3cc3`, 100402122 at `8537f30` | False alarms: slow jobs after the faults, expired records in a size, and periodic switches of many ranges | Jobs end within 100 ms after the faults, an installation removes expired records, and one periodic switch may be unrecorded. |

The stall of `damage-split` seed 113307439 at `4520e40` is open. `CatchUp::list_donors` lists only the members and the known holder of the latest epoch,
also when it asks for an earlier one. After a move, the peer that holds the earlier epoch is none of those. Adding the members of the held epoch, ranked
last, makes that seed pass. The change has no script and no other run yet, so it is not in this release.

Two of the scripts for these first passed without their fix, and were corrected. A script proves nothing until it has failed.

## Wrong guesses

- Seeds 2037635 and 2061778 were listed with the split stall. Like 54411546 they have none: about 300 open writes of 8 kB drained at 5 per second through
  a window of 32 kB, and shared one deadline. They are now retried in groups of 64.
- Two nodes with `max_pending_requests` of 14 refused each other's forwarded reads for a minute. That looked like an artifact of retries in lockstep, but with
  jitter 4 of 111,000 seeds still did it. Forwarded requests now have room of their own.
