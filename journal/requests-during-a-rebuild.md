# Requests during a rebuild

## Problem

With 200,000 ranges, up to 5 of 19,000 requests failed while a node was wiped and rebuilt (`scripts/benchmark-many-ranges`). Three runs on
separate 8-core machines had no failure, but a p99 of 0.8 to 2 s, and slowest requests of 3 to 4 s, which is the timeout.

## Cause

The guess was an overloaded new node. A temporary log of each range with a request older than 900 ms showed processing delays of mostly under 20 ms, and
replicas that were sealed for a ballot that nobody had started.

After a confirmed failure, each survivor reports unasked to the member of rank 0. It then treated the switch as running, and waited 1.2 s plus
its rank's delay. But the sealer starts the ballot only when its round of visits reaches the range, up to a minute later. After 1.2 s the request was
forwarded to another replica, which did the same.

## Options

| Option | Result |
|---|---|
| The report makes the range urgent at the sealer | The other nodes' rounds report on every range, so the sealer's budget would be void. Rejected without a run. |
| A member waits only for its rank's delay since the failure, until a message of the switch arrives | Chosen. It is the rule for an unconfirmed failure. |

## What remains

A member withholds its acceptance for 600 ms while the failed leader's new process runs, because grants are per link and not per boot.

## Result

Each run had a separate 8-core machine. The second set also has other changes of that half hour.

| Build | Failed in the rebuild | p99 | Slowest request |
|---|---|---|---|
| Before, three runs | 0 | 0.8, 1 and 2 s | 3, 3 and 4 s |
| Before, with the temporary log, two runs | 0 | 646 and 750 ms | 3 s |
| After, three runs | 0 | 350, 725 and 760 ms | 2 s |

No run reproduced a failure, so the evidence is the margin to the timeout of 4 s. One more run with the temporary log took 120 s for the split
instead of 55, and was stopped before its rebuild ended; that was not investigated.
