# Model check

`crates/model_check` runs five production `Replica` values from `crates/consensus` under a test host, and covers every order of
the events in a small scenario, a *bound*. It checks safety only.

| Command | Runs |
|---|---|
| `cargo test -p epochkv-model-check` | The bounds that take about a second. |
| `.ci/suites/model-check [BOUND...]` | Every bound, or the named ones. |
| `.ci/suites/model-check-mutants` | 43 bugs in a temporary copy of the code, each of which must violate a bound. |

All 78 bounds together take about 16 minutes of CPU time, with the build, on a busy 32-core machine. A violation prints the invariant
and the steps that lead to it; in the staged bounds, the reports or the orders.

## Invariants

| Invariant | How it is checked |
|---|---|
| No executed command is dropped | Every closing contains what any replica has executed. The staged bounds require every committed command, with its committed dependencies. |
| One order | Each replica executes each closing on its own log, and all end in the same order. So every execution is a prefix of the closing's order. |
| Real-time order | It follows: a command that executed before another was proposed is in a prefix without it. |
| Reads | An answer includes what any replica had executed when the read arrived. A read that arrives after a majority has sealed gets none. |
| One chosen closing | A learner gets each ballot's answers with each proposal, and never learns two values. |
| Leases | No closing is chosen while the leader would answer a new read from its lease. Here every echo grants a lease that never ends. |
| One value per ballot | All members that compute the closing of a cutover compute the same one. |
| A chosen closing is held | Three logs hold all of it, or two if the bound empties or rolls back a disk. |
| Assertions | No assertion of the consensus code fails. |

## Bounds

All five members are named, and all writes are on one key. Any message may stay undelivered. *States* are global states after the
reductions below. *Closings* are those compared with the executions.

| Bound | Scenario | States | Closings |
|---|---|--:|--:|
| `dependency-2` | Two origins; every order of messages on ordered links. | 2,378,420 | 433,346 |
| `dependency-1-collection` | One write, with progress messages and collection. | 130 | 429 |
| `dependency-1-read` | One write, and a read at another member. | 4,306 | 870 |
| `dependency-2-unverified` | Staged. Two origins. Three to five reports with any usable trust levels; up to one rollback among four, and two among five. | 105,974 | 644,458 |
| `dependency-3-unverified` | Staged. Three origins, one write each. Reports as in `dependency-2-unverified`. | 27,778,157 | 196,542,772 |
| `dependency-3-same-origin` | Staged. Two writes of one origin and one of another, with the same reports. Members 3 and 4 get no `Accept` or `Commit`. | 3,426,227 | 22,346,465 |
| `dependency-3-unopened` | Staged. Three origins report, up to two from rolled-back disks. The other two members never open the epoch. | 59,964 | 66,855 |
| `timestamp-2` | Two proposers with skewed clocks, one write each. | 3,899 | 1,002 |
| `timestamp-3` | Three proposers, one write each, two with equal timestamps. Votes arrive at once. | 30,042 | 9,755 |
| `timestamp-2-collection` | Two proposers, equal timestamps, with collection. | 1,334,051 | 7,066 |
| `timestamp-1-read` | One write, and a read at a member that is no proposer. | 2,408 | 160 |
| `timestamp-2-read` | The same with two writes of the one proposer. | 56,358 | 1,206 |
| `timestamp-1-proposer-read` | One write, and a read at the second proposer. | 7,045 | 160 |
| `multi-paxos-3` | Three writes, one of them through a follower. | 731 | 1,972 |
| `multi-paxos-2-collection` | Two writes, with collection. | 1,109,925 | 4,539 |
| `multi-paxos-2-read` | Two writes, and a read at a follower. | 34,382 | 1,739 |
| `multi-paxos-1-leader-read` | One write through a follower, and a read at the leader. | 342 | 167 |
| `multi-paxos-sealed-read` | Three members seal while a fourth reads. | 274 | 74 |
| `multi-paxos-2-slow-leader` | Two writes, which the leader sends before its sync. It reports only what it has synced. | 180 | 682 |
| `multi-paxos-1-slow-read` | One write and a read at a follower. The leader and a voter sync at any moment, or never. | 9,130 | 377 |
| `multi-paxos-slow-sealed-read` | As `multi-paxos-sealed-read`. Two of the sealed members sync at any moment. | 274 | 74 |
| `timestamp-2-slow-proposer` | As `timestamp-2`. One proposer sends its write and its promise before its sync. | 4,614 | 2,014 |
| `timestamp-1-slow-read` | As `timestamp-1-read`. The proposer and a voter sync at any moment. | 11,946 | 377 |
| `dependency-1-slow-origin-read`, `dependency-1-slow-voter-read` | As `dependency-1-read`. The origin, or a voter, echoes ahead of its sync. | 4,306; 6,239 | 870; 893 |
| `choice-1-single-holder` | One sealer, and a write that only the leader holds. | 2,285 | 56 |
| `choice-1-dependency` | One sealer that lacks an executed write. The write's origin restarts from a backup of any moment of the switch. | 9,741 | 79 |
| `choice-1-multi-paxos` | The same in Multi-Paxos. | 9,741 | 79 |
| `choice-1-timestamp` | The same in timestamp order. | 9,741 | 79 |
| `choice-1-shared-lane` | One sealer. Another member sends it the origin's write and its report unasked. | 45,105 | 54 |
| `choice-2` | Two competing sealers, one ballot each. | 562,425 | 1,944 |
| `choice-2-fetch` | The same, with an executed write that two members must fetch. | 15,150,938 | 2,599 |
| `choice-2-anticipated` | Two sealers. A third member reports to one of them before its `Seal`. | 1,836,056 | 2,296 |
| `choice-2-lease` | Two sealers, and a leader with a lease from two members. No closing is chosen until the leader seals. | 39,922 | 176 |
| `choice-2-restart` | Two sealers. A third member restarts from its records at any moment. | 2,005,793 | 2,196 |
| `choice-2-rollback` | Two sealers. A third member restarts, unverified, from a backup of any moment. | 5,691,109 | 8,514 |
| `choice-2-lost-members` | As `choice-2-rollback`. One sealer and another member are declared lost, and each sealer reaches only a part of the members. | 3,201 | 220 |
| `choice-2-empty-disk` | Two sealers. A third member restarts with an empty disk. | 3,279,805 | 2,629 |
| `choice-sealer-restart` | A sealer restarts at any moment, and seals again. | 143,907 | 759 |
| `rollbacks-dependency`, `rollbacks-multi-paxos`, `rollbacks-timestamp` | One sealer that lacks an executed write. Two of its three holders restart, at any moment, from backups without it. | 28,690 each | 121 each |
| `emptied-holders-dependency`, `emptied-holders-multi-paxos`, `emptied-holders-timestamp` | The same, but one holder is rolled back and the other two are emptied. | 55,359 each | 231 each |
| `rollbacks-choice-2` | Two sealers that each reach a part of the members. Two members forget their promises and acceptances. | 4,444 | 184 |
| `cutover-dependency-2` | A cutover at any moment, with two origins. Three members accept, and a fourth votes on one write. | 153,217 | 134 |
| `cutover-dependency-1-collection` | A cutover with one write and collection. | 562,575 | 634 |
| `cutover-timestamp-2` | Two proposers. One write may arrive after its lane has ended. | 11,076 | 144 |
| `cutover-multi-paxos-2` | Two writes, one of them through a follower. | 106,173 | 2,319 |
| `cutover-takeover` | A sealer competes with the cutover of two proposers and one write. | 2,017,143 | 2,327 |
| `cutover-takeover-rollback`, `cutover-takeover-empty-disk` | A sealer competes with a leader's cutover. A third member restarts from a backup, or with an empty disk. | 147,497; 71,377 | 1,269; 535 |
| `cutover-closing-read` | A sealer competes with a cutover, and only a closing can answer a proposer's read. | 62,381 | 2,476 |
| `cutover-slow-read` | A write and a read during a leader's cutover. A voter's seal notice waits for its sync. | 5,664,500 | 5,389 |
| `lease-slow-opening`, `lease-slow-sealer` | A leader collects grants while a sealer closes the epoch. A third member, or the sealer, opens and seals ahead of its disk. | 60,275; 21,472 | 82; 42 |
| `lease-slow-voter` | The same, with a third member that has synced its opening and nothing after it. | 60,568 | 82 |
| `lease-slow-cutover` | As `lease-slow-opening`, with the leader's cutover in place of the sealer. | 157 | 15 |
| `opening-sealed-read` | As `multi-paxos-sealed-read`. Two of the sealed members have not synced their openings. | 274 | 74 |
| `opening-multi-paxos-read`, `opening-dependency-read` | One write and a read. A voter, and in Multi-Paxos the leader too, opens ahead of its disk. | 6,965; 14,308 | 239; 917 |
| `opening-timestamp-2` | Two proposers. The promise of one overtakes its opening notice. | 9,399 | 2,618 |
| `stream-2` | All five members propose in timestamp order, and vote per stream. Two of them write. | 657 | 795 |
| `stream-2-reset` | Two writes of one proposer, whose link to a voter is reset at any moment. | 99 | 356 |
| `stream-1-slow-read` | One write, and a read at another member. The writer and a voter sync at any moment. | 14,439 | 377 |
| `stream-1-slow-opening`, `stream-1-collection` | One write, with a voter that opens ahead of its disk, or with collection. | 31; 308,621 | 128; 519 |
| `stream-seal`, `stream-cutover` | A sealer or a cutover closes the epoch during a write. The writer counts the votes of members that have sealed since. | 224,164; 8,042 | 1,053; 60 |
| `stream-seal-restart`, `stream-seal-rollback` | As `stream-seal`. A voter restarts from its records, or from a backup. | 661,233; 1,692,504 | 1,344; 5,044 |
| `exact-equal`, `exact-read` | Two writes of one lane have one timestamp, which another lane's write or a read shares. | 3,843; 26,074 | 3,308; 1,008 |
| `exact-ahead`, `exact-promised` | A chosen timestamp is ahead of the clock, below the lane's last, or already promised. | 198; 51 | 356; 92 |
| `exact-stream-seal`, `exact-stream-cutover` | The epoch closes during two writes with one timestamp. | 5,833,173; 7,381 | 6,708; 68 |
| `local-read-dated`, `local-read-released`, `local-read-2` | A member reads locally beside one or two writes, before or after it releases a dated promise. | 635; 1,049; 12,148 | 274; 274; 1,242 |
| `local-read-seal`, `local-read-restart`, `local-read-copy`, `local-read-cutover` | The epoch closes while that member holds grants. A grantor restarts, or a copy replaces its replica. | 732; 2,566; 3,915; 1,000 | 12; 12; 12; 16 |
| `local-read-late-request`, `local-read-slow-opening` | The request for a grant can follow the grantor's seal, whose notice may wait for a sync. | 6,632; 15,884 | 14; 22 |

A vote on a stream arrives in any order with the other messages. The test host counts those per instance; the simulator checks the node's offsets.

Each message is a frame of its own, so a link can fail inside a group of messages that one sync has released. Echoes and promises
overtake the messages that wait for a sync. In the choice bounds, messages also arrive in any order, which covers lost ones.

The unit tests in `clean_stops.rs` search an abstract model of the evidence that makes a rebooted member trusted. It runs no production code.

## Reductions

- **Silent steps.** A step that sends nothing is postponed until a step that sends something needs it. The invariants cover
  every combination of the postponed steps. The search finds out which steps are silent, and which commute, by running the code.
- **Seals.** A sealed member looks like one that takes no further step. So the ordering bounds have no seal step, and compute the
  closing from the logs of every set of three or more members in every state.
- **Symmetry.** Members without a role send their first message in the order of their indexes. Writes start in the listed
  order, so each bound covers one assignment of lanes, which break ties in the execution order.
- **Unused messages.** Without reads, dependency order uses the votes on a lane only at its origin. The others are dropped.
- **Stages.** Without collection, a vote depends only on the order in which the voter saw the proposals, and a lane's decisions
  only on the votes on it. The staged bounds exhaust the proposals, then each lane alone, and then close every combination. One
  replica executes the commits in every order. `dependency-2` does not rely on this argument.
- **Merged decisions.** In the staged bounds, outcomes that differ only in which reporters hold an accepted or committed
  instance count as one, as step 1 of the [closing rule](protocol.md#closing-rule) permits. `dependency-2` does not rely on that.
- **Learners.** Learning changes no promise or acceptance. The choice bounds give every `Accepted` to a fresh learner instead of
  the members, and drop `Chosen` and `Reject`.

States of one replica are compared by a 128-bit hash, and global states exactly.

## Not covered

The simulator covers these by random search: the expiry of leases, unnamed members, several keys, several inputs in one poll, a crash
between a record of the switch and its sync, more than one progress message per member, successor epochs, catch-up, and everything in
`crates/node`.
