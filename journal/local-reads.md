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
