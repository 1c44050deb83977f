# Refusing remaining times that no clock has measured

Nearly every change of the rules for [clock steps](one-clock-for-deadlines.md) had caused another wrong answer. Each record of a step served both the timer, which needs a lower bound, and the replies, which need the exact time.
A rule that made one safe made the other wrong. A record now says which of the two it is, and a node refuses a reply that only a bound decides.

## Options

| Option | Result |
|---|---|
| Refuse whenever a step is unsettled | Not built. Every wake of a laptop with a local cluster would fail reads for ten minutes. |
| Also refuse after a gap in the readings | Not built. A partition or an overload leaves all nodes with such records, although they are exact. |
| Refuse if any uncertain step covers the key | 41 of 20,000 generated schedules failed, most by a needless refusal. |
| **Refuse if the longest step that covers the key is uncertain** | Chosen |
| Refuse `GT` and `LT` only on those keys | Not built. The origin does not know the key's deadline, and the store has no status for a refusal. |

## The exhaustive check

It runs the production clock on three nodes. An event is a step, a stop, a restart, a reboot, an isolation, a suspension or the end of one, and ten seconds follow each. The order of the answers is pseudorandom, and delays are zero.
It excludes a forward step that no majority sees, and suspensions of two machines. No timer may be early, except on a node that has just started or resumed, and then no majority may confirm it.
Each reply must be true or refused, for keys whose clocks have not returned to before their start.

| Events | Schedules | Failures | CPU time |
|---|---|---|---|
| 5, on the first version of the fixes | 27,665 | 176 | 1 s |
| 5, as in the test | 26,031 | 0 | 1 s |
| 6 | 197,858 | 0 | 6 s |
| 7 | 1,497,430 | 400 | 50 s |

The failures at seven events that were read have [a suspension that no clock shows](bugs/expiry/suspension-after-step-gives-wrong-time.md). 24 of the 400 were an early timer, and in 15 of those [a majority confirmed it](bugs/expiry/record-of-a-gap-ends-keys-early.md). None does now.
The check also found [an early confirmation](bugs/expiry/starting-member-confirms-early-expiry.md). All 31 mutants of `crates/node/clock_mutants.toml` are caught; 12 of them survived at first, and got directed tests.

17 of 45,000 fresh seeds of the generated test fail. In 11, a time is low by 1 ms. In the four others that were read, the clocks step in the second in which a lagging machine resumes, and that clock is the median for a moment.
The earlier time is then up to 1 s too high, or the nodes differ on a key from before a backward step. The first [is fixed](bugs/expiry/small-rise-shortens-a-step.md).

## What failed

- Ranking a peer's unverified answer like a gap made its low record count beside the right one, on every node.
- Holding a step back only above 15 s left a timer 10 s early: a step of 40 s during a suspension of 30 s looked like a drift.
- A limit of eight records merged the temporary ones of five steps. It is now 32, and a merged record is uncertain.
