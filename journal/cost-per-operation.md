# The cost per operation, from execution downwards

## Problem

An applied write cost 5.7 µs, 2.2 µs of it in the store, and a read 2 µs. Plain hash tables had saved up to 70% of the store's time in
a prototype. In `perf` over ten nodes at the opening's load, the store had 8% of all samples, the allocator 7%, the page faults of the
growing heap 6 to 7%, the execution's own code 2%, and the policy's statistics and the request table 1% each. Half of the store's samples
were in its prefetching: about 25 cache lines per lookup, and two lookups per write.

All figures are from a 32-core machine under a load average of 50 to 130. They separate large effects only.

## The store

`cargo bench -p epochkv-kv --bench store`, with 2 million puts. The four variants ran at the same time, three times. A cell has the median
batch of each run, in ns per operation.

| Variant | Get | Add | Add on 2,000 keys | Put |
|---|---|---|---|---|
| Before | 323, 300, 453 | 968, 856, 1575 | 1479, 880, 1211 | 2063, 1377, 1609 |
| A buffer of request records (kept) | 380, 325, 295 | 1163, 665, 638 | 1159, 625, 647 | 995, 1023, 1290 |
| That, and new pages | 548, 378, 487 | 725, 670, 947 | 746, 659, 732 | 1073, 1046, 1275 |
| That, and new inner nodes (`06ff304`, since reverted) | 479, 612, 395 | 765, 943, 681 | 717, 926, 636 | 1230, 1422, 1142 |

**The buffer** takes 31 to 47% off a write, by the medians. Request IDs arrive in nearly ascending order, so the latest 144 records wait in a sorted array,
and 96 at a time become a page that is built once. The buffer covers an interval of IDs in which the tree has none, so a lookup reads
only one of the two. IDs outside it take the old path. A hash table was not built: the digest, the chunks and expiry all use the order, and the
buffer already reduces a request record to about four cache lines. Keys stay in the tree, because scans and splits need it.

**Fewer cache lines per key lookup failed.** The new pages were prefetched in two steps and only as far as needed, were compacted in place, and
knew their size, and the groups had 32 operations instead of 16. The new inner nodes read one group of 8 heads instead of all 64. On paper a lookup
fell from 25 lines to 17. Gets became half as slow again, and puts gained nothing. The guess that the count of lines limits the lookup was wrong.
The variants have more dependent steps, and the inner nodes three allocations instead of one, but which of the changes costs the time was not isolated.

The first comparisons used the mean, which varied fivefold between runs, and a load whose request records never expired. A fifth of its
time was the kernel's zeroing of new pages, at about 3 ns per byte on this virtual machine. So the heap's growth costs a request record
about 0.2 µs during the first minute of a higher write rate, whatever the data structure.

## A whole node

Two ten-node clusters ran at the same time, once per pair, with
`scripts/benchmark delmora-day --rate-scale 0.222 --max-keys 600000 --phases opening --time-scale 0.13 --pin leaderless-timestamp`.
The table has shares of the samples in 10 s. The machine was overloaded: the write p99 was 0.6 s or more, and 199,000 requests of the
second row failed. So the totals, 99,000 to 111,000 samples, show no change's gain.

| Build | Store | Execution | Requests | Allocator | `memcpy`, `memcmp` | Encoding |
|---|---|---|---|---|---|---|
| Before | 9.0% | 2.2% | 0.8% | 8.3% | 7.2% | 2.2% |
| One copyset per node, and the buffer | 8.5% | 2.1% | 1.0% | 7.6% | 5.9% | 2.5% |
| The same with cycles of 6 ms | 8.8% | 2.5% | 1.2% | 8.1% | 7.0% | 2.1% |
| That, the changes below, and the reverted pages and nodes | 9.8% | 1.9% | 0.9% | 7.6% | 6.2% | 2.8% |

The buffer's gain in the benchmark hardly shows here. These changes were not measured apart:

- **One execution path.** The node's thread and its tasks had separate code to prefetch, execute and answer. Both now call `run_batch`, and
  `StateMachine::apply` emits changes and the outcome to a sink. A get copies its key, so no reference count is shared between threads.
- **A flat array of range boundaries** replaces the search of a tree with about 18 calls of `memcmp` per request.
- **Encoding** appends single bytes without `postcard::to_io`, and a small write is encoded in a reused buffer. What the encoding gained in
  `memcpy` it seems to have spent in its own code.

## The command line

Huge pages at the start of the process were suspected, after one trace showed 70 ms in two faults. Without them, 150 alternating gets took
27.8 ms instead of 28.9 at the median on the loaded machine, and 24.9 ms with `d8188ae`. So they stay. `cluster.json` now names the cluster,
which saves four connections and the round trip that `--cluster-id` saves. The gap was not measured again.
