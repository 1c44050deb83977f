# Auditing the log thread, the datagrams and the node's threads

## Problem

The simulator runs neither the sockets nor the threads. The [audit](../docs/internals/testing.md#the-audit) does, but it had no packet loss, no slow disk and no value
above a few bytes, and its load seldom starts an executor thread. It could therefore pass without running most of the new code. A model that
wrote none of the store's code extended it, and read that code.

## Decisions

- **A run proves its own coverage.** It fails unless the nodes have counted sent, rebuilt and retransmitted datagrams and a fallback to TCP. With an
  odd seed, `runtime.thread_toggle_ms` raises the executor tasks from about 200 to over 70,000. Even seeds keep the default policy.
- **A backup is a read.** Its restored keys and request records join the history with the times of the `backup` command, so the checker needs no new rule.
- **A large value has a short form** from which its bytes are derived. The history stays small, and a changed byte gives a value that nobody wrote.
- **The nodes' logs are checked.** The schedule restarts every node, which could have hidden a failed assertion.

## What went wrong

The first extension passed on two executables with known bugs. They were built from `f93252b` with `apply_mutants`, and run with `EPOCHKV_MUTANT=NAME`.

| Mutant | Schedule | Result |
|---|---|---|
| `lease-outlives-its-grants` | Random isolations and pauses, seed 11 | Missed |
| | An isolated leader, with keys of their own, seed 14 | Missed: the leader suspects its peers and stops serving before its successor writes. |
| | The leader is isolated, paused and resumed, seed 14 | 75 violations |
| `backup-copies-a-replica-that-is-cut-off` | Backups at random times, seed 12, two rounds | Missed |
| | A backup from the isolated region, seed 12 | 3,956 violations, and none without the backups' records |
| `own-vote-counts-before-sync` | With the crash during slow syncs, seed 16 | Nodes stop at the closing rule's assertion. The seed passes without the mutant. |

Two later failures were the audit's own:

- Seeds 31 and 32 at `2a516d4` failed the new check of the logs, because a lost majority had become an `ERROR` line. Their histories had no violation.
  Lines with a `problem` field are now exempt.
- The repeated slow disks doubled a node's hold, and one wait for health took 81 of its 90 s. The limit stays. The schedule now restarts a node that has been
  slow twice, so only the first hold of a process must end by itself.

## Runs

Each is `.ci/suites/audit --seed N` or its Python module, on a release build without link-time optimization. The 32 cores were shared, at a load average of
20 to 65, so no time is a measurement. The schedule was complete from seed 27 on. *Small limits* is
`--set max_log_bytes=8000000 --set max_pending_requests=300 --set max_range_bytes=2000000`, which causes refusals, truncations and splits.

| Commit | Seeds | Attempts | Violations |
|---|---|---|---|
| `bf0a10c` | 1; 2 and 5 with `--rounds 2`; 4 with small limits | 854,680 | 0 |
| `f93252b` | 16 | 237,991 | 0 |
| `c39636d` | 22 and 27; 21 with `--rounds 2`; 23 with `--topology none --set reads=quorum`; 25 with small limits | 1,996,878 | 0 |
| `2a516d4` | 1, 31 and 33; 32 and 34 with `--set failure_timeout_ms=400 --set policy.anticipates_conflicts=false` | 1,817,337 | 0 |
| `319fbaf` | 41; 42 with small limits | 691,335 | 0 |
| `f0dbd80` | 51 and 52; 53 with small limits | 1,007,487 | 0 |
| `4dba5f7` | 61 and 62; 63 with small limits | 1,118,488 | 0 |
| `1f587c7` | 71 and 72; 73 with small limits | 1,063,234 | 0 |

The last three runs also sent 5,840,739 source datagrams, of which 13,338 were rebuilt. They started 1,495 cutovers, and checked 24 backups and 600,000 imported records.

No run exposed the divergence that `08e144f` fixes, although every earlier commit in the table has it. It needs a follower's stream to end inside a strongly
connected component, and the reading did not cover that code.

## What the reading covered

It covered the transport, the log thread, the node's threads, and the changes to leases, cutovers and admission up to `4dba5f7`. It found no wrong answer and no lost write.

| Hazard | Why it is harmless |
|---|---|
| A replayed or reordered datagram | Its bytes have an offset, each frame has a checksum, and each direction of a connection has its own key and nonce counter. |
| A closed connection's frames arrive behind its successor's | The link's boot, generation and sequence number reject them or reset the link. |
| A process is killed between a write and its sync | The next start syncs what it recovered before it uses it. |
| A single replica reads a closing that it has not synced | Its answers wait until the opening is synced. |
| The transport thread holds a heartbeat | The clock is read afterwards, which only lengthens the grant. |
| An epoch ends while a task executes its commands | A flush finishes the tasks before it restarts requests. |
| A write for the next leader meets another ballot's successor | The leader checks the sender's boot, and the request ID covers the second submission. |
| An overload refusal follows an attempt | It is answered as unknown. |

The audit speaks no TLS, so the datagrams' authentication was only read. It does not check that the frontends have moved connections between threads.

## Streams, relays and removals

A second model that wrote none of the store's code extended the audit for release 0.2.0, and read the changes since `9e211bb`.

- The old schedule ran timestamp order only by chance and mostly in single ranges, always in a full mesh, and removed no request ID. Twelve ranges are
  now pinned to timestamp order, odd seeds use the overlay's grid, and a removal runs about every 20 s. A run fails unless it counts each of them.
- The removals select only IDs with a lifetime. A permanent ID may execute again after its removal, so a delayed attempt would be a false alarm.
  Permanent IDs are written after each removal, where a late step must not reach them.

| Mutant, built from `7685292` | Seed | Result |
|---|---|---|
| `removed-long-lived-id-executes-again` | 121 | 80 violations |
| `relay-hides-an-open-attempt` | 123 | 2 violations: a refused write had executed. |
| `stream-commits-below-a-majority` | 122 | Missed in 343,869 attempts. Only the simulator's check of the votes covered the quorum; the audit [now catches it](bugs/tests/audit-misses-a-small-quorum.md). |

The runs used release builds without link-time optimization, on 32 shared cores at a load average of 20 to 120.

| Commit | Seeds | Attempts | Violations |
|---|---|---|---|
| `b1bb533` | 111 and 112; 113 with `--nodes 20`; 114 with small limits | 2,041,871 | 0 |
| `a0f59a6`, partly with inactive mutants compiled in | 131 and 132; 133 with `--topology none` | 1,292,984 | 0 |
| `5a85765` | 141 and 142; 143 with `--nodes 20` | 1,597,342 | 0 |

The reading found one wrong answer. A restored key is checked against the version floor when it is submitted. During a cutover it also went ahead to the
next leader, which did not check the floor that the closing had raised, so a late duplicate brought back a deleted key. The first script passed without
the fix, because it ended before the ten minutes for which a tombstone stays.

A busy node sends its frames after a pass, without a full poll. The simulator does that only at the end of a sync. A scratch build that did it after half
of the passes had no failure in 2,600 seeds of four families.

### Tests whose limits changed since `9e211bb`

| Test | Change | Verdict |
|---|---|---|
| The three fault tests that had been loosened | 900 ms, a timeout of 1 s, and no restart of slow nodes | Restored exactly. The last needed a shorter relapse window in the store. |
| Interrupted splits | The cut window grew from 70 to 200 ms. | Stricter: it includes the old one. |
| Four bare seeds | Scripts with counters | Stricter |
| The refusal of the previous release | It searched the log for a text that an earlier step had written. | It could not fail, and is corrected. |
| The simulator's suite | It required an event of cluster version 1. | It could not pass, and is corrected. |
| Forwarded large reads; a flipped bit in a frame | They require results, and an error. | Stricter |
| A refused import | Any record instead of the first | As strict, since the order of batches is unspecified |
| Salvage of leaderless tails | `failure_timeout_ms=60000` | As strict: it only keeps the epoch open for the setup. |
| A move under load | No random follow-up reads | As strict, with the new test of forwarded reads |
| The client's routing and retry budget; 4 peers instead of 8; 2 lost replicas instead of 3 | They follow changed behavior. | As strict |
| The simulator's final retries | Groups of 64, each with the whole timeout, and jitter; faster jobs after the faults | Weaker on time only. Its checks before the restarts are stricter. |
| The simulator's wait for recorded epochs | It permits one unrecorded compaction or verification. | Weaker: it would miss such an epoch that is never recorded. |
| The simulator's check of new IDs | It excuses a delayed repair of a version 1 horizon. | Weaker, for IDs from a program's own clock |
| Datagrams | The return from a fallback has 5 s instead of 3, the warm-up and the overhead test twice the time. Two tests no longer require an idle TCP. | Weaker on time and bytes, because a trial uses both carriers. The delay limit is stricter: 440 ms instead of 750. |
