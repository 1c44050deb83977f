# The baseline, and measurements against it

The baseline is `d159a88`. All runs use a machine like that of [docs/performance.md](details/performance.md),
45 nodes and the full rate. Times are in ms, as the median and range of three alternating runs. No request failed, and
every check passed, except where stated.

| Run | Commit | Day write p99 | Opening write p99 | Opening read p99 | Worst second | Opening cores |
|---|---|---|---|---|---|---|
| Short | `d159a88` | 275 (271-286) | 346 (331-372) | 350 (335-355) | 654 (652-658) | 19.4 (19.4-20.0) |
| Short | `0978cec` | 233 (233-236) | 253 (250-253) | 262 (260-266) | 617 (614-626) | 19.3 (19.2-19.5) |
| Full length | `d159a88` | 334 (330-817) | 472 (334-488) | 440 (326-455) | 762 (653-3,016) | 19.7 (19.2-20.1) |
| Full length | `b3b9dc2` | 312 (230-416) | 282 (266-317) | 292 (273-333) | 614 (609-633) | 19.6 (19.1-19.8) |
| 6,000,000 keys | `d159a88` | 418 (414-1,084) | 344 (343-382) | 336 (336-366) | 665 (651-2,555) | 19.1 (18.3-19.2) |
| 6,000,000 keys | `2b705ef` | 233 (225-257) | 233 (233-235) | 227 (226-230) | 240 (237-250) | 15.5 (15.1-15.7) |
| The same, three hours later | `d159a88` | 1,014 (327-1,520) | 401 (373-651) | 369 (360-617) | 2,211 (670-3,495) | 19.6 (18.3-20.4) |
| The same, three hours later | `f951e91` | 390 (341-563) | 250 (244-256) | 247 (242-254) | 354 (311-420) | 15.1 (14.8-15.8) |
| The same, a later day | `d159a88` | 961, 1,087 | 363; 4,118 with 38,326 failed; a timeout | | | 18.7 |
| The same, a later day | `5be930e` | 314 (246-448) | 281 (233-365) | 279 (227-364) | 461 (241-503) | 14.2 (14.2-14.5) |

Those hosts gave the machine priority, and their disks were slow at times. The current figures, at `8f9086d`, are from a host without priority: it
had fewer slow seconds, and both commits used more cores. With priority, `c457b0e` had met the targets of the day's p99 (224) and of the opening (232)
in a whole day, with night reads of 5.2 and 5.05 ms, and `f951e91` had 233 and 250 in two contiguous openings.

    scripts/benchmark delmora-day --phases day-warmup,day,opening --time-scale 0.25 --max-keys 2000000   # short
    scripts/benchmark delmora-day --phases day,opening --max-keys 4000000                                # full length

The baseline moves the hot ranges to a leader in Virginia, where a good second has a p99 of 285. The later commits move them
to timestamp order, at 233. `2b705ef` is [there before the opening](policy-cost-model.md#anticipating-conflicts), and has
[longer cycles](cycle-pacing.md#long-cycles-and-answers-between-syncs).

The baseline's first whole day ran at a tenth of the rate with 2,000,000 keys, on a machine with a load average near 97:
day write p99 297, opening write p99 346 on 9.9 cores, check passed.

## Single changes

| Change | Runs | Result in the opening, 24 s |
|---|---|---|
| Sending a proposal before its own sync (`84c4439` against `c6c5ec9`, which has other changes too) | 2 each | No gain: write p50 197 and 200 on both sides. Cores rose from 19.6 and 18.9 to 20.1 and 19.9. `17b4f64` removed it. |
| `flush_interval_us` 1,500 against 6,000 (`06c55e4`) | 1 each | Write p50 207 against 205; 17.4 against 15.8 cores. A shorter interval gains nothing at peak. |

## What failed

- Between `c6c5ec9` and `b3b9dc2` the generator's lag p99 rose from 5 to 34 ms or more. Two client commits were suspected, and the priority
  of answers over arrivals was removed without effect. The cause was beside that line: `d599851` yielded after each batch of 400 µs of arrivals, and
  a turn of the client's tasks takes longer at peak. `2743352` submits the whole backlog, and the lag p99 is 2 to 4 ms.
- The load of 12,000,000 keys takes 31 s, against the baseline's 18 s. That fits the window limit of `c903eb2`, which protects slow machines; it was not isolated.
- `import` of 6,000,000 counters once measured 13.4 to 15.5 s, and was taken for a regression. A profile showed a third of the check pass in
  first-touch page faults, on a virtual machine that returns free memory to its host. On one that does not, it took 11.4 to 11.9 s, and
  10.9 to 11.6 s with a parallel sort of the key hashes. About 2 s are the check pass and 3 s the placement of the ranges.
- One whole day on `06c55e4` gave no report: the check had run for 90 s when the time limit ended it. The host withheld
  2,388 CPU seconds in that run. With memory touched beforehand and a quieter host, the repeat finished.
- On that contended host, twice the peak rate failed a million requests, and three times failed 35 of 40 million. The generator's own
  lag p99 was 1.2 s and over 5 s, so those runs do not measure the store's goodput.
- etcd failed 6% of 90 hot bookings/s, and 90% of the day's requests at 37,500 operations/s.
