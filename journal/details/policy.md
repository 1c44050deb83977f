# Protocol policy

Each range chooses its own protocol. One replica, the coordinator, predicts the latency of every option from the
range's measurements and asks for a switch when that pays. A wrong decision costs latency, never a wrong answer.
The code is in `crates/control/src/policy/`, and nothing in it is specific to one topology.

| Traffic | Usual choice | Why |
|---|---|---|
| Mostly from one region, with `reads = "lease"` | `multi-paxos` with the leader there | The leader [reads locally](protocol.md#reads) if its region has a second host: Singapore's read p99 at night is 6 to 25 ms, against its majority round trip of 178 |
| The same with quorum reads | On the five-region topology, a leaderless protocol | A leader's own region pays a majority round trip either way, and the other regions' writes take up to 355 ms through it instead of at most 233 |
| From all regions | `leaderless-timestamp` | Each region pays about its own majority round trip, and a burst of conflicts needs no switch |
| The same with few writes, a distant or slow member, or `anticipates_conflicts = false` | `leaderless` (dependency order) | A write waits for a majority only, not for every member |
| From all regions, to hot keys | `leaderless-timestamp` if allowed, otherwise the most central leader | Conflicts need no second round |
| Any, with `reads = "bounded-clock"` | Always `leaderless-timestamp` with every member proposing | Only that reads locally in every region |

`epochkv range history KEY` shows the reason for each switch:

    lower latency at 29 writes/s and 20 reads/s; predicted leaderless-timestamp 183 ms, was multi-paxos in virginia 214 ms;
    conflicts 2.3%, most writes from singapore 26%, most reads from sydney 26%

## Measurements

| Input | Estimate |
|---|---|
| Origins of writes and reads | Moving shares with 2.5 s of memory, or 25 requests if that is longer. While these differ from the counts of the last 5 minutes only by sampling noise (a G-test), those counts are used. Otherwise they start again. |
| Conflict share | Writes that arrive within about one majority round trip of another region's write to the same key. Every replica counts them under every protocol, in a 1 KiB table. The memory is 8 s or 200 writes, and is discarded when the expected conflicts stop. |
| Round trips | The current medians and one sample every 3.1 s of the last 43 s. The samples are not averaged, so a protocol pays for a link that is sometimes slow. |

## Cost

The cost of a protocol is the average of four predicted latencies: the mean and the mean of the slowest tenth, of writes
and of reads. Writes and reads weigh the same unless one kind is below 10% of the requests.

| Protocol | Write | Read | With a conflict |
|---|---|---|---|
| Multi-Paxos | To the leader, then until a majority's votes reach the origin | 0 at the leader with a lease, otherwise the majority round trip | A read waits for the write |
| Dependency order | Majority round trip | Majority round trip | One to three more rounds |
| Timestamp order | The majority round trip or the longest one-way delay from a proposer, plus 2 ms. A non-proposer submits through the nearest proposer. | The same, without the submission | Until the origin has a majority's votes for every proposer's commands |

The options are every leader, dependency order, and timestamp order with all proposers or with one fewer than now.

Timestamp order pays `timestamp_surcharge_percent`, because it stalls when any proposer fails. With all members as proposers it also gets
a credit of up to 11%, because it needs no escape. The credit grows with the write rate outside the busiest region, up to 4 writes/s.

## Escapes

An escape seals the epoch at once, without the configuration log or any damping.

| From | Condition | To |
|---|---|---|
| Dependency order | The conflicts exceed 3% of the writes by a count of 4, and another protocol is cheaper at that share. Checked every 100 ms. | The cheapest other protocol |
| Dependency order | A command is unexecuted for 4 times the longest round trip, and at least 1.2 s, at every check for 300 ms | The cheapest other protocol |
| Timestamp order | A slow proposer makes the mean latency 1.5 times that of another option at two checks, 1 s apart | Fewer proposers, or a leader |

## Improvements

An improvement, a pin, a split and a move are [cutovers](protocol.md#cutover), which stall a range for about one write's latency. An
escape does not wait for its congested proposers, and stalls the range for up to twice that.

Once per second the coordinator compares all options. It requests a switch through the configuration log when:

1. The gain above `min_gain_percent`, summed over time, has reached the cost of a switch. That takes at least three
   comparisons, and longer below 4 requests/s. A range with fewer than about 0.3 requests/s does not switch. The new protocol must
   also be cheaper at the present round trips, so a delay that has ended causes no switch.
2. The dwell time since the policy's last switch has passed: `min_dwell_ms` if the demand has changed since, and 43 s if
   only the delays have. A change is one of over 20 points in the requests' origins, the busiest region's share of the writes or
   the weight of writes, or of over 5 points in the conflict share, or one that by itself lets another option save 30% of the cost. The latter may have started about 10 s before that switch. The dwell time doubles, up to 16 times, whenever the range
   returns to its previous protocol within 2 minutes. Improvements that follow each other at the same demand raise the 43 s to 3 minutes,
   and then to 12. Each 15 minutes without a switch undo one step, and a switch at another demand undoes both.

The configuration log [limits the rate](placement.md#planned-changes) of its approvals.

## Pins

A pin restricts the options until it expires. Under a `multi-paxos` pin without a region the policy still chooses the
leader, and under a `leaderless-timestamp` pin the proposers. A range escapes from a `leaderless` pin like any other, and
returns when conflicts are below 1%. With `--strict` there is no escape, and a key that several regions keep writing [executes in rounds](protocol.md#ordering), which raises its latency to about 1 s between five continents. Some of its writes time out if a bare majority also has slow disks, which is a known issue. If the pinned region has no live replica, another
region leads until it returns.

## Splitting by load

A range that takes more than `split_writes_per_s` for about 3 s is split once into parts of half that rate (larger if that
would fill more than 16), from a sample of up to 8,192 writes. Two more cuts separate the hot keys from their cold
neighbours, and [placement](placement.md) spreads the parts. There is no split when one key takes more than half of the
writes, or when the keys are written in sequence, as in a bulk load. Reads do not cause splits.

## Settings

These are the `policy` table of the node's settings; see configuration.

| Name | Default | Meaning |
|---|---|---|
| `allows_timestamp_order` | `true` | Whether the policy may choose timestamp order without a pin |
| `anticipates_conflicts` | `true` | Whether timestamp order gets its credit. With `false` a failure delays fewer requests, and the first second of a rush is slow; see the figures. |
| `has_damping` | `true` | `false` switches on every predicted gain, for measurements only |
| `switch_cost_ms` | 900 | A switch counts as one extra majority round trip on every request for this long |
| `min_gain_percent` | 1.5 | Gains below this share of the cost, or below 1 ms, are ignored |
| `timestamp_surcharge_percent` | 4 | Added to the cost of timestamp order, which stalls when any proposer fails |
| `escape_conflict_percent` | 3 | The conflict share that dependency order may keep |
| `min_dwell_ms` | 5000 | The shortest time between two switches by the policy, escapes excepted |
| `split_writes_per_s` | 5000 | The write rate above which a range splits; 0 turns that off |

## Behaviour on traces

These figures come from the policy alone, not from a running cluster. The test replays the files of `workloads/` as
Poisson arrivals on 100 of 900 ranges, with the `delmora` topology and `reads = "lease"`. A *slow* write is one that
conflicts under dependency order or arrives during a 400 ms switch.

    cargo test -p epochkv-control --test integration policy:: -- --nocapture

| Phase | Ranges that switch | Decision after, median / last | Slow writes |
|---|---|---|---|
| `delmora-day`: night begins | 100, to a leader in Singapore | 3.1 s / 4.1 s | |
| day begins | 100, to timestamp order | 5.1 s / 5.1 s | |
| steady day, and the opening | 0 | | 0% |
| second night begins | 100, to a leader in São Paulo | 9.1 s / 11.1 s | |
| the same at a quarter of the rate | 100 | 8.1 s / 12.1 s | |
| `conflict-30`: conflicts | 0 | | 0% |
| `delay-swings`: 10 minutes | 0 | | 0% |
| the same with `has_damping = false` | 8,954 switches | | 6.02% |
| With `anticipates_conflicts = false`: steady day, in dependency order | 0 | | 0.21% |
| opening | 49 of the 50 with counters, to timestamp order | 0.4 s / 60 s | 0.32% |
| `conflict-30`: conflicts | 49, to timestamp order | 2.2 s / 38 s | 0.40% |
| after the conflicts | 49, to dependency order | 42 s / 51 s | 0.25% |

The late escapes are ranges whose conflict share is near 3%. A key with 500 writes/s causes an escape at the next check,
after 0.1 s. A slow proposer is left after 1.1 s. After a lasting improvement of the delays, the best leader returns in 40 s
and timestamp order in 45 s.
