# 300 nodes with Redis clients and transactions

## Problem

`scripts/check-overload-recovery` checked only that requests succeed again. Its load wrote each key's name as its value, so it could not see a lost write, and it had no transactions.

## The check

Each write now has a unique value, and each of 4,000 registers is checked with the audit's zone test. Three tenths of the registers are two keys in distant ranges, which `MULTI` and `EXEC` write and `MGET` reads, so a
partial transaction shows as a value that nobody wrote. All registers are read at the end, and the replicas are compared. A copy of the generator that misdirected one `SET` in a thousand was reported.

## Runs

300 TLS nodes and 1,500 ranges, on 32 cores that other work shared, at load averages of 300 to 700. Virginia's 60 nodes are killed for 15 s. For the overload all nodes are then confined to two CPUs, and Virginia restarts again.

| Run | Requests/s | Data | Result |
|---|---|---|---|
| 1 | 2,000 | One disk | Invalid, and stopped after six minutes. The generator fell over a minute behind, and a late generator never read its replies. It now skips late requests, and counts them. The cluster was healthy 6 s after the restart and 15 s after the overload. |
| 2 | 1,000 | tmpfs | No violation in 249,000 operations. Healthy 3 s after the restart and 5 s after the overload. The script failed, because the generator, on two shared CPUs, skipped 400 requests in the checked interval. |
| 3, at `6ed9513c` | 1,000 | tmpfs | Passed, with no violation in 249,000 operations, and all 7,505 replicas equal. Healthy after 3 s and 12 s. The generator had all CPUs, and no garbage collection. |

In run 3 the kill and the restart failed 58 requests that were sent. During the overload 44 to 78% failed, and none from 10 s after it. In both valid runs the generator skipped over 2,000 requests just after
the restart, probably while it opened 480 TLS connections. No fault of the store was found. A run on a real disk with a working generator is missing.
