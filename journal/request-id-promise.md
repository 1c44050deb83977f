# What the end of a request ID's lifetime promises

## Problem

The manual promised that an ID never executes after its lifetime. Several clock heuristics later, seven simulator tests still showed that it does.

## Why no system can keep that promise

**Clocks.** Take a run with right clocks in which a write executes within its lifetime, as a useful store must allow. Move every event later by more than the lifetime, and set the clocks back by as much.
Every node has the same inputs, so the write executes, now late. With a minority of wrong clocks the same holds once the other nodes are stopped or outvoted:
readings of 0, 0 and +12 s come from one fast clock or from two slow ones. Waiting there is possible, but stalls live IDs for a single wrong clock.

**Transit.** Right clocks do not help. The last vote of a write can become durable any time after its node has checked the clock, because a process can pause in between. A closing has the same problem.
In one run, the leader and two members that are now silent accepted the write in time, and it was acknowledged. In another, only the leader has it. The three reports are equal, so the closing
must carry the write in both. Dropping it would lose an acknowledged write, and waiting for the silent members would let a minority stall the range.

## Choice

An ID executes at most once, and never after it was answered as expired or cancelled; only `resolve` stops a write in flight. That needs no clock: both answers are replicated state.

We read every source of `IdExpired`. Execution stores a record or finds a lasting interval. A full node's answer follows a linearizable read, and uses its clock only if a record exists.
No node answers from its clock alone. One path broke the promise: `request-id remove --include-cancelled` deleted the record of a short-lived expired ID without a trace, and 0.3.0 then executes
that ID under slow clocks. Those records now stay. A fingerprint would have changed the replicated removal, and an adopted interval would have made fast clocks do lasting harm.
Nodes still accept that removal from the command line of 0.3.0.

The history checker needed a read between the expired answer and the execution. It now also compares the versions of the two answers. The old expected failures wrote to a key that the simulator's
history omits, so the checker never saw them; `regressions::id_lifetime` uses a checked key. With a temporary mutant that stores no record for an expired answer, two of its eight tests fail by the new rule.

## One slightly slow clock beside stopped nodes

| A node leaves an ID to another replica, or waits, if it has expired | Outcome |
|---|---|
| By its own clock | The slow node executes it. Not built. |
| By the time that a majority has not passed | One fast clock stalls short-lived IDs, which an existing test forbids. Not built. |
| By the last uncontradicted time | It needs history, which a restart or drift defeats. Not built. |
| **By the upper median of the running clocks** | Chosen. With two running nodes, a clock that is under 15 s fast makes IDs wait in their last seconds. |

## Details cut from the operator's manual

This is the text from before the rewrite for release 0.4.0, without its links.

### Remove permanent request IDs

A request ID that is no UUIDv7, such as a booking reference, is remembered permanently, even after
its key is deleted. `epochkv cluster status` shows the count and size of these IDs (`permanent_id_count` and `permanent_id_bytes`
with `--json`). To remove those that no client will send again, run this with the admin token:

    epochkv request-id remove --prefix voyage/ --older-than 30days --dry-run
    epochkv request-id remove --prefix voyage/ --older-than 30days

`--prefix` selects the keys that were written, and `--all` every key. `--dry-run` prints the cutoff and the count and size of the
selected IDs, and removes nothing. The cutoff is fixed when the command starts, from the earliest of your clock and the cluster's, so a
delayed or repeated step never removes a later ID. With `--older-than 0s` the cutoff is the next whole second.

| Option | Also selects |
|---|---|
| `--any-age`, instead of `--older-than` | Every permanent ID that exists when its range is counted, also one that wrong clocks have dated in the future. Stop the writers first. Later IDs then count as used at that future time. |
| `--include-cancelled` | The permanent IDs that were answered as cancelled or expired. By default they stay, because a removed cancellation is answered as expired. |

A removal keeps a fingerprint of each permanent ID, so that the ID never executes again. That takes 8 bytes per ID, and the key's size plus about 15 bytes per key and block.
Fingerprints count in `data_bytes` and `permanent_id_bytes`. On a key with n fingerprints, a new ID is mistaken for a removed one with a probability of n / 2^64.

Nodes refuse the removals of command lines before release 0.3.0. The command works at the data limit. Each range examines 200,000 IDs per switch, at most once per second.
If you interrupt the command, or it exits with 4, it may have removed some IDs; run it again.

| Removed ID | A client's retry of its write | `resolve` |
|---|---|---|
| Permanent | Is answered as expired. | The same |
| Permanent, removed below cluster version 4 or with `--drop-fingerprints` of release 0.3.0 | Is refused, because the key is fenced. | Answers *expired*, also for any other permanent ID that has no record on a key with the prefix, because it may have been removed. |
| With a lifetime of over an hour | Is answered as expired, like every such ID without a record that is no younger than a removed one. | The same |

These answers last, and backups keep them. A range keeps those that need no fingerprint
for 64 prefixes, and above that joins neighbors, so that they apply to the keys in between too.

A removal under cluster version 2 left no trace. So after an upgrade from version 2, a range that may have had one gives those answers on all its keys. That includes
a range that has purged tombstones or repaired its horizon, which looks the same. Until the range has recorded this, it refuses the affected IDs as unavailable. For IDs with a lifetime
of over an hour that can last until the clocks have settled, if the range was idle or down; the log says so.

If the cluster has run release 0.2.0 or 0.3.0 since such a removal, a purge or a later removal may have erased every sign of it. Check the clocks, and repeat the removal once with the same prefix and `--repeat-version-2`.
Those answers then apply to every ID from before the cutoff, even if the command selects nothing.

A backup of release 0.2.0 or earlier may lack removals. After its restore, every key is fenced, so take a new backup after an upgrade.
Nodes refuse the `restore` of those releases, which would let removed IDs execute again. If one has restored such a backup before the upgrade, repeat the removal with `--repeat-version-2`.

The restore of a salvage of version 2 directories, or of a backup from before the trace, waits until the target has completed the trace, which takes about a second.
If the target was down for over two minutes or its clocks have jumped, the restore continues after 60 s with a note, and the long-lived IDs stay refused until the clocks have settled.

IDs with a lifetime show only in `data_bytes`, and stay if they expire within the next hour. The results of IDs with a lifetime of up to an hour always
stay, so the libraries' own retries are safe.

The age of an ID with a lifetime counts from its embedded time, and that of a permanent ID from its first use or its restore. A minority of
wrong clocks never makes a permanent ID look older, and neither does a jump of all clocks that has not
settled. Each node stores the forward jumps of its time and its downtimes, and the command
does not count them as age. So IDs from before one look younger by its length, until it is older than
`--older-than`. Clocks that are ahead make IDs look younger by their error. An ID that release 0.1.0 stored may count from the previous
write to its range.

Only the nodes whose clocks were behind know of their correction. So an `--older-than` above 0 s that selects any ID is refused while a node is down, and
if a node was added, emptied, removed or declared lost, or the cluster rose to version 4, after the cutoff. If you know that no node's clock was behind since the cutoff, pass `--trust-past-clocks`.

### Reopen fenced keys

A permanent request ID without a record may be new, or a retry whose record is gone. Where records may be gone, the key is *fenced*: a write with an unknown permanent ID
is refused as invalid, with a message that names this command. An earlier write with that ID may have been applied. Reads, IDs with a lifetime and retries of recorded IDs work as usual.

| Cause | Fenced keys |
|---|---|
| The restore of a salvage that may lack request records | The damaged and the missing intervals |
| The restore of a backup by release 0.2.0 or earlier, or of its nodes | All |
| A removal that kept no fingerprints, by an earlier release | Its prefix; under cluster version 2, the whole range |

First make sure that no client still retries a write from before the loss, because **such a retry applies again after the reopening**. For an ID in doubt, run `resolve`:
it answers *expired*, and the ID then never executes. Then, with the admin token and at cluster version 5:

    epochkv request-id reopen --all --dry-run    # lists the fenced keys, also on nodes of release 0.3.0
    epochkv request-id reopen --prefix voyage/

`cluster status` warns of `fenced-keys`. Below version 5 an upgraded node refuses such a write as unavailable, so the libraries send it to a node of 0.3.0, which accepts it as before.
To limit their failures to about a second, start this before you upgrade the last node:

    until epochkv request-id reopen --all; do sleep 0.2; done

A reopening is permanent, and backups keep it. `resolve` still answers *expired* for an unknown permanent ID on those keys. If the command is interrupted, run it again.
