# Review of the fixes for damaged files, salvage and operator commands

This review was independent of the fixes. It read them, and then tried further variants of each kind.

## Damaged and mixed files

A scratch build of the simulator replaced up to four files of a stopped node at a time: by files of older copies of its directory, of its earlier
logs, or of another node, under their own name or that of another range or segment. In 808 seeds it mixed 8,638 directories, with rollbacks, emptied
disks and verifications in between.

No history or digest was wrong. In 430 cases the node refused to start, because a segment had another node's metadata. In one seed it refused only at the
start after an interrupted recovery. Three seeds stalled in the final reads; all three had `max_pending_requests` of at most 14, and the checker then still
retried in lockstep.

## Salvage

Five real nodes took 1,250 to 2,000 writes from 20 clients, during cut links and a split, and were killed. Each salvage was restored and compared with
the acknowledged keys. That ran once per protocol, and once on directories of the previous release.

| Directories | Exit status | Keys missing |
|---|---|---|
| All five; three of them; all five and an old copy of one | 0 | None |
| One node's directory three times | 1 | 0 to 321 |
| Two and an empty one; two and one with a truncated log; two and one with another node's snapshots | 1 | None |

A removed request ID was still answered as expired after salvage and restore. The first run of this script reported no loss because it had sent no write,
and the second reported hundreds because its clients' output lines were interleaved.

## Commands that run twice, late or with a wrong clock

Nothing was found against the two steps of a removal. Other commands had the same kind of fault:

| Variant | Result |
|---|---|
| A restored key arrives again after a client has deleted it, and its tombstone was purged. | The key came back. |
| `range pin` waits at a paused node, is repeated elsewhere, and is replaced by another pin. | The late duplicate replaced the later pin. Drains had the same path. |
| `range pin --for` on a machine with a wrong clock | By the code, the pin ended at once or far too late. |
| A node that was just added gets writes with permanent IDs. | It redirected them for up to 0.8 s, until it had heard a majority's clocks. |

The last one showed that the test of a move under load had also stopped reaching the moment that it was written for, after unrelated changes to the random
draws. Three tests of an interrupted split had drifted in the same way, but their counters noticed it.
