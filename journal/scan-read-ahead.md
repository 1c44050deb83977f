# Scans that read ahead

## Problem

A scan paid one round trip per range, per 1,000 entries in Python, and per 10,000 tombstones.

The figures are three runs each, on a machine that other jobs shared. "Before" is the release build of d8188ae, and "after" a debug
build. The first two rows use `epochkv dev --nodes 5` with its default delays, from Sydney.

| Case | Before | After |
|---|---|---|
| `scan --prefix e/ --limit 1` after `range split $(seq -f 'e/%03g' 0 99)`, with one key in the last range | 20.1 s in all runs | 0.62 to 0.66 s |
| Python `client.scan("r/")` over 50,000 imported values of 100 bytes | 10.9, 11.0 and 5.5 s | 1.27 to 1.29 s |
| `scan --limit 1` on one node without delay, after 10 million `SET` and `DEL` pairs, with `max_tombstone_percent=100000` | 1.38 to 1.40 s across 4.4 million tombstones | 0.05 to 0.06 s across 3.5 million |

The last row's scans ended early, at a key whose `DEL` the overloaded node had refused. The first row shows the skipping of empty
ranges, and the second mainly the larger later pages. The third combines skipped tombstones with skipped ranges, because tombstones now split a range. The concurrent parts were tested and not timed.

## Options

| Option | Verdict |
|---|---|
| The node reads many ranges with their values at once | A request has no byte limit, and adding one changes a released format. 128 ranges could return 256 MiB for one page. |
| The node reads up to four keys of each of 128 ranges, without values | Chosen for empty ranges, and for sparse ones in Redis. It is below 3 MiB, and helps every client. |
| The client keeps one page in flight in each of 16 ranges | Chosen for values. Each page is an ordinary request, which the node admits and accounts. Python learns the boundaries from `ListRangeStarts`, because the whole directory can have 200,000 routes. |
| Read ahead from the first page | `scan --limit 1` would cost 16 pages. It starts when the caller asks for more than the first. |
| Raise the tombstones that one page may read | It lengthens the core thread's cycle in proportion. |
| Count the tombstones in each page of the map | Chosen. The count fits into the header's unused byte, and a page with only tombstones is one step instead of up to 96. A write decodes a record for it only if that has at most 14 bytes. |

## Left alone

Pages of one range stay sequential, because the next start is in the previous answer: 1 MiB per round trip. A scan without values
could supply cuts inside a range, at the cost of reading every key twice.
