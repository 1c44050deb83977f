# A majority confirms a duration

[The review of bookings](review-of-bookings.md#the-early-deadline) left a wrong answer. A node whose machine was suspended with both clocks sets early deadlines for about a second.
Each replica measured the duration, but ignored an excess under 500 ms, and one replica without a measurement could expire the key alone.

## Options

All but the last were judged by reasoning.

| Option | Why not |
|---|---|
| The origin probes another machine before it sets a deadline | 86 to 115 ms more for every such write where a region has one node. It fails if both machines are suspended. |
| It probes a majority | Complete, but holds and locks take two round trips. |
| The origin checks after the write's own round trip, and logs a correction | A retry through another node is acknowledged without the check. The correction changes the version. |
| A late replica logs a correction | One partitioned replica would extend everyone's keys, and a late cluster would get more writes. |
| The append time is stored with the key | A replica that was suspended too stores an early time, so the expiry still needs a majority. It is replica-local state in chunks and digests. |
| Each node announces its first running measurement | A suspension of an hour would stop all expiries of those nodes for an hour. |
| **The expiring member asks for each key, and waits for a majority's measurements** | Chosen |

The query leaves 300 ms before the deadline, so it adds nothing to the expiry's delay. The 500 ms became 50 ms, and now delay the expiry instead of being ignored.
The rule that a replica which catches up takes no measurement is gone, and so is the known issue that one late replica delays a key by up to 5 s.

Two races showed up while writing it. An expiry in flight applied to any earlier deadline, so also to a newer, early one; it now needs the exact deadline. An early extension left the deadline
unchanged, so an expiry in flight still applied; it now moves the deadline by 1 ms.

## What remains

**[The review](review-of-storage-and-durations.md) rejected the argument below:** the replicas had the evidence and could have stored it, and a rolling restart was enough to lose it. It added a logged correction.
The case is a known issue again, and not in the fault model. Speed work had begun on the strength of my argument.

A majority without measurements has the memory and the files of one whose measurements ended in time. The remaining minority looks like replicas that got the write late.
The suspended origin could know better, but it need not be a replica, or alive. That case is now in the fault model. The suspended node itself usually catches up by a copy, so it counts as one of the minority:
my first test restarted two further nodes, and failed.
[The review](review-of-storage-and-durations.md#durations-four-finds) rejected that argument, and added a logged correction.

## Measurements in the log and in copies

The correction left a window of about 3 s, and ignored an excess of up to 500 ms. In both, a majority's restart or copy lost the evidence. All options but the last were judged by reasoning.

| Option | Why not |
|---|---|
| The origin checks its clock beside the write, and corrects before it answers | A retry through another node cannot know whether that check has run. |
| A logged command confirms all deadlines of a range up to a version | It conflicts with every command in dependency order, every 2 s. |
| Measurements are part of the range's snapshot file | A file that is not rewritten would keep an uncompared one for good. |
| After a restart, every uncompared duration starts again | Complete and simple, but a crash of all nodes extends the last 2 s of holds by the downtime. `idle_cluster_expires_keys_and_holds_after_a_restart_of_all_nodes` forbids that. |
| Log the Unix time of the append, and copy it | The suspended node's wrong time can reach a majority through its copies. |
| **Log both. The node answers with its own time, and copies get the restarted duration.** | Chosen |

A comparison now also waits until a majority's clocks were read after the append, which the links' echoes prove. Before, a resumed node that was cut off compared with its old time.
Measurements are ordered by key instead of by hash, so that a copy can select its range. The bound is therefore in bytes, 64 MiB, which is about 160,000 short keys instead of 262,144.

The expected failure now passes. The replay, the checkpoint's records and the copy's item each have a mutant, which a script catches. 900 seeds each of `holds` and `default` passed.
My first test of the checkpoint failed only because I had removed the copy's item in the same run. Alone, its mutant survived, and the test was rewritten.
The measurements also hid three older mutants (`deadline-uses-the-own-clock`, `deadline-trusts-outdated-readings`, `one-member-confirms-a-duration`), which have new scripts.
`limit_keeps_the_measurement_of_an_early_deadline` uses the new bound, with the same assertions. The cost is one log record of about 40 bytes per deadline, and up to ten syncs per second while deadlines are written. It was not measured by itself.

[The review](review-of-logged-durations-catch-up-and-prefixes.md) found and fixed one more early expiry with three replicas. It also noted that a correction by a suspended node lost the measurement, whose ID has the old deadline.
A lookup now includes the key's earlier deadlines, as it did for extensions. That has a unit test only.

[One clock for deadlines](one-clock-for-deadlines.md) has closed the following cases. **What remained** in 0.4.0: At the memory bound the smallest excess is dropped, and with only uncompared measurements a new one is not taken. A restored backup has only the logged deadline.
One summary of the dropped measurements would close the first, but would delay every key by the largest dropped excess until the latest dropped deadline, and copies would spread that. Buckets by start time would not; they were not built.

## Changed tests

- `delayed_expiry_leaves_an_extended_hold` delays the links to one node by 500 ms and stalls its disk. When that node is the leader, every replica gets the extension late, and the hold now ends at 17,225 ms, against a limit of 17,000.
  The old code met the limit only by ignoring 500 ms, which was the bug. **The limit for that one case is now 17,500.** The other three cases and the lower limit are unchanged.
- `extension_outlasts_a_delayed_expiry_and_never_shortens` expects 1,901 instead of 1,900, and has a further step.
- The simulator's check for early expiry no longer deducts 5 s of drift, which undoes a loosening. Seeds 0 to 900 of `holds` pass.
