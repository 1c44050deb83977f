# A planned switch without phase 1

## Problem

A planned switch added 426 to 649 ms to the slowest request, and the target was 280. The split and the moves of `opening-contiguous`
raised the write p99 of its worst second to 784 to 976 ms, and the target was 500.

A request that missed the reports waited for both Paxos phases, often for a fetch too, and then started again. So did every read in flight.

## Options, from the network alone

    scripts/model_switch_delay.py topologies/delmora.toml

The stall lasts from the last moment at which a region's write enters the epoch until that region opens the successor. Virginia coordinates.

| Stall in ms | Virginia | Frankfurt | Singapore | São Paulo | Sydney |
|---|--:|--:|--:|--:|--:|
| Two phases, without any fetch | 226 | 228 | 291 | 201 | 374 |
| Cutover; each lane ends when the plan arrives | 310 | 272 | 211 | 285 | 236 |
| **Cutover; the lanes end together** | 226 | 258 | 230 | 242 | 217 |
| **Cutover of Multi-Paxos** | 113 | 201 | 250 | 201 | 262 |
| Each lane's end is chosen separately | 163 | 178 | 217 | 203 | 217 |

- **The cutover** was chosen. Its safety argument is that of Paxos: round 0 has one value, which every voter computes instead of one
  proposer. So the trust levels, rollbacks, takeovers and records needed no change, and the closing's format is that of version 1.
  The announced timestamp is what brings it under the target.
- **Choosing each lane's end separately**, as a command in that lane, would save another 41 ms in the worst region. No member then accepts
  the whole closing. A recovery would have to rebuild it from the lanes, also from unverified disks, and a closing could be chosen while
  a majority still confirms reads, which is wrong when a move replaces that majority. It does not help Multi-Paxos. Not built.
- **A tentative successor** that orders commands while the closing is being chosen is the only design that hides the stall. Votes in it must be
  durable, so the replay, snapshots, catch-up and trust levels would all need two live epochs per range, and more for a split. With
  proposals alone, and no votes, it would save about 100 ms. But a proposal carries a horizon that the closing may still raise, a
  proposer may stamp nothing before its opening is synced, and dependency order needs each proposal on its origin's disk. The model check
  covers no successor epoch. Not built, except for the part that has no state: waiting writes go to the next leader at once.

## Measurements

On one 8-core virtual machine, release builds without LTO. No request failed, and every check passed.

    DEV_ARGUMENTS="--nodes 15" scripts/benchmark-switches

Times are in ms, as the range over the normal phase and the one with a paused configuration log. Two phases had two runs, the cutover alone
one, and the final design three. That adds the reads' time of arrival and the writes to the next leader.

| Switch to | Slowest request: two phases | The cutover alone | Final | Added delay: two phases | Final |
|---|--:|--:|--:|--:|--:|
| `multi-paxos` | 660 to 709 | 499 to 501 | 407 to 468 | 453 to 518 | 230 to 270 |
| `leaderless-timestamp` | 630 to 643 | 503 | 483 to 507 | 418 to 432 | 275 to 294 |
| `leaderless` | 635 to 791 | 602 to 681 | 509 to 731 | 434 to 584 | 317 to 543 |
| No switch, in `leaderless` | 629 | | 553 to 627 | 416 | 361 to 414 |

The target is met for Multi-Paxos, and in four of six phases for timestamp order. It is missed for `leaderless`, whose conflicts exceed it without
any switch. There the delay added to the 99.9th percentile fell from 412 to 426 ms to 263 to 298 ms.

    DEV_ARGUMENTS="--nodes 10" scripts/benchmark opening-contiguous --rate-scale 0.15 --max-keys 1000000 --time-scale 0.1

In three alternating pairs, the write p99 of the worst second was 577, 623 and 603 ms before, and 438, 450 and 469 ms after. The later build also had
unrelated changes to the node. The full rate does not fit that machine.

Each step was measured with a hotter range: 15 nodes, 20,000 hot writes/s, 30,000 hot reads/s, a twentieth
of the other streams and `--max-keys 300000`. The write p99 of the worst second was 782 ms with two phases, 541 with the cutover, and 503 once the target of a
move held forwarded requests. Four later runs of that and a later build gave 594 to 851 ms. The generator then lagged by 13 to 37 ms instead of 3, which suggests a lack of CPU time.

## Wrong guesses

- **The stall is all that a request loses.** With the cutover alone, reads lost up to 293 ms. A read in flight at the seal started again with a new
  round trip. Reads now keep their time of arrival, and the closing answers those that preceded the lane's end.
- **A move costs as much as a split.** It cost about 50 ms more. A request that the old member forwarded overtook the closing, which
  waits for a sync and uses the bulk channel. The new member redirected it, and the next attempt went to another region.
- **A slow path must not commit after the lane's end.** The mutant without that check survived the model check, rightly: the accepted
  dependencies precede the end, and the commit repeats them. The check was removed.
- **Bounds that pass have checked something.** One reached no closing, because its clock never got to the timestamp. Three mutants
  survived: no script wrote after a lane's end, an undecided command needs a fourth voter to be unordered with an executed one, and the search does
  not note the arrival of a read that sends nothing. Each bound was changed until its mutant failed.
- **Three scripted schedules failed because of the new timing.** In fact a changed random draw sent the simulator's `AddNode` to the new node
  itself, which refused it. The schedules stayed as they were. The search did show a real gap: the successors are planned about
  200 ms earlier than before, so the coordinator now abandons a cutover whose learner has failed.

## Left alone

- A recovery and an escape keep both phases, because a cutover waits for every proposer. Survivors report before the `Seal` arrives instead.
- `switch_cost_ms` keeps its 900 ms. It also damps the policy, and `delay-swings` was measured with it.
- The hot keys still stall twice, for the split and for the moves.
