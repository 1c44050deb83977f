# Local reads

73% of the peak's requests are reads, and each took a majority round trip. The design (dated promises, with grants for the closing) came with a model; [the internals page](../docs/internals/local-reads.md) has the rules as built.

| Alternative, from the design's model | Why not |
|---|---|
| Delay promises without dates, assuming only clock rates | Writes take 314 to 372 ms |
| Roster leases | 236 to 338 ms of network time |
| Known minimum delays | Operators cannot guarantee them across route changes |
| `adjtimex` as the bound | Its `maxerror` grows by 32 ms per poll, and systemd-timesyncd resets it |

## Where the code leaves the design

| Design | Built | Why |
|---|---|---|
| A grant's age on both hosts' monotonic clocks | From `earliest` at the send to the later `latest` | A history of the second clock's readings has a granularity of 20 to 100 ms, and the grant has 30 ms of slack. The intervals are needed anyway. |
| Every timestamp epoch waits 900 ms after a start | Only after a boot with the setting, by a flag in the metadata | Default clusters must not change, and a restart can turn the setting off. |
| Local and quorum reads are two kinds | One read, which the first confirmation ends | A lost bound or second clock then needs no restart of reads. |
| A deadline at the next awaited date | None | Promises arrive from every peer each 4 ms, which causes a flush anyway. Not measured. |
| The policy prices local reads | It has one candidate without a pin | See below. |
| A library for chrony | 40 lines of its command protocol | `chrony-candm` has the GPL, and a container may lack `chronyc`. |

## What failed

- **Pricing among proposer sets.** On a network without delay the promise delay of 15 ms exceeds every round trip, and the range ran with four of five proposers, where nothing reads locally.
  The simulator's families passed, because they check answers and not locality. The test with chronyd found it. The price of one candidate is that no escape drops a slow proposer.
- **A second clock in another region stayed** until it fell silent, as for leases. One that is farther than the majority makes no read faster, so it now yields to a nearer one.
- **Strict serializability.** The design expected a loss only after an early vote. Read-only transactions have no vote at all, so a plain write overtakes them too.
  A get would have to wait for every part on its key up to the highest timestamp that can have executed in *any* range. That is about 125 ms old, and Sydney has all commands only after 154 ms. So the guide states the loss.

## Verification

- The model check's first local-read bounds were vacuous: three mutants survived. Its search fixes a read's requirement only at a step with an output, and a local read sends nothing.
  Once it did, the correct code failed, because the requirement included what the reader itself could have executed from its inbox. A local reader is now exempt from its own set.
- No schedule gave a stale read when a restarted node forgot its grants: the recoveries took over 400 ms, and a reader's promises last at most 250. The model check has no time and catches it. The simulator's test measures the wait instead.
- The design's `grant_from_one_host` gave no stale read alone, probably because a node that wakes dates a new promise with its old clock, and then waits for that. One value serves the timestamp and the grants, so the two mutants are one.
- `use_current_grant_duration` survived the seeds in its first form, and is no longer in the catalog. A grant mostly rises from 0, when the promise is fully released anyway. The unit test `each_frame_has_its_own_grant` has the rule.

## Speed

[The guide](details/programmers-manual.md#measurements) has the figures. They are from 10 nodes on a shared machine with a load average near 100, and from a build before the two fixes above. 45 nodes and a quiet machine were not measured.

The read p50 (3.5 ms against 2) and the CPU time (5.3 cores against 2.4) miss their targets. A read needs three passes: its arrival, the second clock's answer, and that answer's arrival.

| Passes per cycle | Read p50, p99 in ms | Cores |
|---|---|---|
| 8, as built | 3.6, 12.9; 3.4, 12.4; 3.5, 10.1 | 5.3, 5.3, 5.3 |
| 3, on a later commit and not alternated | 5.3, 10.2; 5.4, 9.7 | 4.9, 5.4 |

The guess that the passes cause the CPU time was therefore wrong, or at least incomplete. One node's profile with 3 passes was flat: no function of the node had 1%, and the node ran its separate core and transport threads, with 8,000 wake-ups a second.
Not tried: probes and answers on the frontend's and the transport's threads, which the design proposed; promises every 12 ms instead of 4, which the delay's margin may cover; polls of only the due ranges in a pass, which now visits every range that the cycle has scheduled.
