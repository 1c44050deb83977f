# One size for the store's pages

## Problem

Overwrites that kept the data size constant took a node to 2.1 to 2.4 times its data. A page was built without free space, so its first longer value moved it to a
larger size class of the allocator. The old class's 64 KiB slabs stayed resident for the few pages that nobody had written.

## Options

`cargo bench -p epochkv-kv --bench store`: 6.7 million records, with LTO, the variants side by side on a loaded machine. Memory repeats to 1%, times to about 10%.

| Resident MB (data with request records) | After the load (1,160) | After 4 million overwrites (1,191) | After 8 million skewed, growing ones (1,718) |
|---|---|---|---|
| Before | 1,418 | 1,803 | 3,304 |
| Pages that fill and keep their size class | 1,371 | 1,484 | 2,699 |
| One size, with entries that move between pages (kept) | 1,412 | 1,448 | 1,994 |

Keeping the class only helps while values do not grow. Relocation of pages from sparse slabs was not built: mimalloc has no stable query for that, and a census by address needs a
background task in the node.

A page has 4 KiB and no garbage: a value that changes its size moves the start of the heap. When a page overflows or falls below two thirds, it and three neighbours are packed evenly.
Content that cannot fill two thirds of a page, such as a small table or one entry of 2.1 to 2.7 KiB, gets its exact size, as does an entry above 4 KiB. So large values still depend on the
allocator's classes, as in any store.

| ns per operation | Before | After |
|---|---|---|
| get | 445 | 444 |
| add; on 2,000 keys | 785; 697 | 840; 794 |
| put; growing | 1,254; 2,033 | 1,194; 2,129 |
| Load in order; shuffled within 32 keys; at random | 992; 1,011; 1,259 | 1,297; 2,203; 1,690 |

A page of counters now has about 170 heads to compare, against 72. Inserts pay for the packing.

## What failed

Without a rule for ascending keys, the hot page was packed with its neighbours every third insert. The first such rule also fired when a key only lacked the page's prefix, which gave each
ascending key a page of its own, and 2.3 GB. The test of the page sizes has that load.
