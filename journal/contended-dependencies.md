# A contended key in dependency order

## Problem

Under a strict `leaderless` pin, a majority with two disks of 300 ms per sync failed 735 of 779 writes to one key. Every command
committed, and none executed. A slow path takes the union of a majority's conflicts, which includes commands that were proposed
later. Those take the slow path too, so the strongly connected component never closes. Without a strict pin the range escapes first.

## Options

| Option | Assessment |
|---|---|
| Ignore the dependencies on later commands when executing | It changes the execution order, and with it the closing rule's proof. Not built. |
| One command per origin and key at a time | It ends the chain, and limits an origin to one write per round trip even on a key that nobody else writes. Not built. |
| **Hold an origin's writes while its first unexecuted one on the key is committed** | Built in `296ee75`, and removed again. That happens only under contention. Every origin stops within one commit, so the component closes, and the held writes leave together. No safety rule changes. |

That commit's test failed 513 of its 750 writes without the hold, and none with it. But the fault tests of a large switch from dependency order
then failed on a busy machine: their origins held most writes, so the sealer's log reached 15,000 and 31,000 commands instead of the required 40,000.
No answer was wrong. [A narrower hold](bugs/consensus/contended-key-times-out.md) has since fixed the fault, with those tests unchanged.

At the opening's full rate, the strict pin failed 1,270,855 requests in 60 s.
