# Key batches, and one execution interface

## Batches

A Redis pipeline on one key took a round trip per command, so libraries timed out and resent it. A batch is one log entry with up to 4,096 steps and 4 MiB.

A read between writes stores its result, or a duplicate would see later writes. 512 reads of a 1 MiB value would store 512 MiB.

| Option | Result |
|---|---|
| The proposer limits the reads by the value's size | Its store lags, and a step can enlarge the value. |
| A batch that stops early stores a record of that | One more kind of record |
| **It stops after 1 MiB of returned values, and after any result that is not the original one** | A duplicate finds the same results or an expired ID, so it stops no later. |

The same rule lets one resolve of the first step cancel a batch. `Guard` is a first step that stores no record when it passes. Steps with permanent IDs have a time of
their own, because that must not be behind, and the time of expiring IDs must not be ahead.

## The interface

`Store::apply_command` returns the outcome, and gives changes and queue events to a sink without default methods. In the node that sink is `StateEvents`, which only counts so far.
A replay at a start and a loaded snapshot report nothing.

With a closing that discards its changes, `regressions::key_changes` counts 1,976 of 2,000. Its follower test is weak: with a follower that discards the
records of its stream, it counts 2,003 in place of 2,007, and passes. It needs counts per node.

`cargo bench -p epochkv-kv`, without LTO, on a shared machine, in alternating runs; ns per operation. "After" includes the transaction store.

| | 95d4efa8 | After |
|---|---|---|
| get | 464, 560, 460 | 562, 463, 467 |
| add | 919, 956, 907 | 929, 919, 910 |
| add on 2,000 keys | 1,278, 884, 869 | 888, 884, 870 |
| put | 1,587, 1,423, 1,417 | 1,359, 1,361, 1,369 |

Cachegrind counts 239.9 and 244.5 billion instructions for the whole benchmark, 1.9% more. The two builds inline differently, and the difference was not traced.
