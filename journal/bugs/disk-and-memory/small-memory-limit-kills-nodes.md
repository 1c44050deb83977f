# Under a memory limit of 512 MiB, the kernel killed nodes with default settings

Found by an independent test on separate machines, by a model.

## How it showed

Five nodes had a control group of 512 MiB each, and 15 Redis connections pipelined writes and deletes of 200 bytes. The kernel killed 12, 3 and 7 nodes in three runs, and 9 with release 0.4.0.
In one run, two nodes then died in each start. No acknowledged value was lost. No run at 768, 1,024 or 2,048 MiB had a kill.

## Cause

The default `max_data_bytes` is half of the limit, but the buffer budget stays at 64 MiB or more, and `max_range_bytes` and `max_log_bytes` ignore the limit.
So the fixed terms of [the bound](../../../docs/operate/memory.md#the-bound) are 768 MiB. The check at 90% leaves 51 MiB of 512, and a start without a limit took 566 to 590 MiB for 179 MiB of data. Nobody profiled which allocation comes last.

## Fix

Below 768 MiB, `max_data_bytes` has no default. The node and `node --check` exit with an error that names the limit and the minimum. That minimum is both the sum of the fixed terms and the lowest limit that passed.

| Other option | Why not |
|---|---|
| Scale the other defaults | `max_range_bytes` splits ranges for all their replicas, so it is not local to a node. |
| Refuse every start below the minimum | It would stop small nodes with explicit settings that work, and `epochkv dev`, which sets `max_data_bytes`. |
| A minimum of 1 GiB | A machine of that size reports less, and no run at 768 MiB failed. |

The first test ran again on a machine of 8 cores, two clusters at a time, with the code before the fix, which changes no setting:

| Limit, MiB | Settings | Runs | Highest resident MiB | Kills |
|---|---|---|---|---|
| 512 | Default | 1 | 533 | 1 |
| 768 | Default | 1 | 756 | 0 |
| 512 | [The manual's example](../../../docs/operate/memory.md#minimum-memory) | 3 | 436, 410, 438 | 0 |

The example's bound is 360 MiB, so the formula was up to 78 MiB too low there. It has no term for the process itself, and the manual now says so.

## What remains

768 MiB is a measured minimum and no proof: the whole bound is 1,440 MiB there, and only 15 connections were tried. An explicit `max_data_bytes` is not compared with the memory, and neither is a limit that falls while a node runs.

## Test

`default_data_limit_needs_the_minimum_memory`, and `minimum_memory_covers_the_fixed_terms_of_the_bound` for the derivation.
A process that read its limit from a mock file refused 512 MiB with status 2, and started with 768 MiB or with the manual's example. Before the fix it started with 512 MiB.

## Cost

A node with under 768 MiB and without `max_data_bytes` no longer starts, even if its load is light. Before the upgrade, raise its limit or apply the manual's example.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `default_data_limit_needs_the_minimum_memory`
- Cost of the fix: Below 768 MiB, a node needs an explicit `max_data_bytes`
