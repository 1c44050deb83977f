# A return without spare CPU time

The known issue says that requests can fail for over 30 s when a node or a majority returns under full load. Ten nodes ran on two CPUs, with 60 ranges, 100,000 keys per keyset and the mix of `workloads/overload.toml`.
Their capacity is about 170,000 operations/s. Regions were killed for 12 s. Each row is one run on a busy machine, and every history was linearizable.

| Returns | Operations/s | Build | Failures after the start of the processes |
|---|---|---|---|
| One region | 135,000 | `a205de2e` | Under 1% |
| One region | 155,000 | `a205de2e` | Under 1% |
| Three regions | 145,000 | `a205de2e` | For 10 s; 12% of the requests of 35 s |
| Three regions | 145,000 | With [the new request queue](request-queue.md) | For 9 s; 13% |

A first run was discarded, because the restarted nodes had inherited the generator's CPUs.

Nothing was changed. The stall ends by itself, whereas [one client that fills a node](client-shares.md) excluded the others until an operator acted. These nodes hold little data, so their recovery and
catch-up are short; the runs do not refute the 30 s.
