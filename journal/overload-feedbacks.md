# What sustains an overload of bookings

## Problem

[990 nodes collapsed](where-the-time-goes.md#bookings-through-relays) under bookings, with 50,485 switches, and served nothing until two minutes after the load.
On 45 machines, bookings beyond the capacity took seconds, ended as unknown, and failed for seconds afterwards.

## Method

*Processes* are 60 to 150 nodes of `epochkv dev` on four or five CPUs, with five ranges per node and the generator on one or two other CPUs. They get 2,000 to 3,000 bookings/s on hot legs and
30,000 to 60,000 single-key operations/s for 20 to 25 s, and then a tenth or a twentieth of that. Compilers shared those CPUs, at a load average of 70 to 350. **So these runs show causes, and measure no gain.** Every history passed its check.

The *simulator* ran the scenarios of `transaction_overload.rs` with other seeds. Its *wide* scenario has 15 nodes, ten ranges and 1,800 bookings/s of twelve keys, of which it answers about 600.

## The feedbacks

| Feedback | Evidence | Change |
|---|---|---|
| Starved nodes stop voting, and return | With 150 nodes, 27 did. That made 1,383 of the 1,424 switches that were no setup or verification. The policy made none, and suspicion at most 41. One exit and return per node would give about 50,000 on 990 nodes. | A node stays while the decaying maximum of its peers' median delay is above 60 ms. |
| Late votes cause inquiries, each inquiry a sync, and a missing part a fence | 60 nodes sent 13,000 inquiries/s, for 3,000 bookings/s | The delays of inquiries grow with the backoff's factor. The same run then had about 400/s. |
| A long cycle of a proposer makes its echo overdue | The origin repeated all of its about 230 attempts, and moved its queue to a new window without a wait limit. Each seed above 1,500 ms had that. | An overdue echo of a busy proposer has no effect on transactions. |
| A transaction needs room in all of its windows at once | With twelve keys on 15 processes, transactions were queued 40 to 400 times per started attempt. A queue counts each move as service, and forgets its limit when it is empty. | It waits for the fullest window, and may overdraw the others by half. |
| A window without results neither closes nor counts as overloaded | Transactions waited 3.5 s, and then timed out as unknown | A delay above the target for 2 s is overload, and lowers the limit. The minimum falls with the square of the delay. |
| Clients repeat the unknown outcomes | The generator does so for 120 s, which is the collapse's two minutes | None. The changes above make fewer outcomes unknown. |

## Three times the capacity

The slowest booking of each seed, from the fourth second of the rush. The test's limit is 1,500 ms. Each row below the second differs from that by one change.

| Build | Seeds | Median in ms | Worst | Mean results/s |
|---|---|---|---|---|
| Before | 12 | 1,270 | 2,037 | 2,257 |
| An overdue echo is ignored; the inquiries back off | 12 | 1,152 | 1,347 | 2,260 |
| The echo still diverts new parts, but replaces no attempt | 6 | 1,150 | 2,072 | |
| A target delay of 32 ms | 12 | 976 | 1,107 | 2,201 |
| The window grows by the recent delay's headroom | 18 | 1,069 | 1,269 | 2,221 |
| It grows by the cube of the headroom | 18 | 1,076 | 1,721 | 2,232 |
| Half of the increase | 12 | 1,062 | 1,382 | 2,236 |
| The parts before their stamps count more | 12 | 1,094 | 1,387 | 2,248 |
| A slower pace with less credit | 12 | 1,094 | 1,402 | 2,217 |
| A retry's lead is not doubled | 12 | 1,195 | 1,518 | 2,158 |
| That, and the lead falls gradually | 12 | 1,188 | 1,566 | 2,216 |
| The lead remembers past processing delays | 12 | 1,142 | 1,813 | 2,245 |
| **Kept:** the changes above, and a void attempt is not repeated while younger transactions are refused | 24 | 1,013 | 1,210 | 2,255 |

My wrong guess was that the swings of the lead cause the long cycles. The lower target and the slower growth were not kept, because shared machines have such delays below the capacity.

In the wide scenario, one of three seeds ended 875 bookings as unknown and still took 3 s in the third second after the rush. With the changes of the windows, none of six had an unknown outcome, and all took at most 305 ms by then.
The first three seconds of the rush still take up to 3.7 s.

## Processes

100 nodes on four CPUs, with one node killed for 8 s. The new build lacks the refusal of void attempts. The runs are in their order.

| Build | Failed writes in the overload | In each 5 s after it, of about 4,000 | Failed reads in the last 5 s | Switches for a slow node |
|---|---|---|---|---|
| New | 63% | 645, 439, 238, 22 | 0 | 74 |
| Before | 49% | 2,177, 1,205, 1,328, 1,113 | 634 | 273 |
| New | 19% | 798, 551, 397, 323 | 2 | 300 |
| Before | 57% | 1,036, 873, 1,017, 939 | 20 | 224 |

## What remains

- **Starved nodes still stop voting.** A node that shares its CPU waits mostly between its cycles, which the processing delay omits. So the peers' median probably stays below 60 ms, while the highest is 250 ms.
  Heartbeats should report that wait. The upper quartile in place of the median needs no new field, but could keep a really slow node whose bursts delay its peers; it was not tried.
- Bookings on starved processes still fail 20 s after the load. A run with twelve keys had too little CPU time for its base load, so the overdraft is not confirmed on processes.
- The inquiries' budget does not shrink under overload, and refusals cost the origin CPU time that closes its windows.
- A returning majority without spare CPU time, and the large switch's 2%, were not changed. In the simulator's cut at 30% of the capacity, the range serves nothing for 3 s, of which the cut is 1.4 s. The backlog then needs 1.5 s, and the timeout is 4 s.

## An independent measurement

A model that had not written the change timed `5e88b57b` (*before*) and the code with it (*new*) alternately, on a dedicated machine with 32 cores, with thin LTO. The new build also had the fixes
for returning members, placement and backups. Times are in ms, and *withheld* is the CPU seconds that the host withheld in a run of about 110 s. Every history passed its check.

The main job on 45 nodes, with `scripts/benchmark workloads/opening-multi-leg.toml --time-scale 0.2 --workers-per-region 1 --max-keys 300000`. No request failed.

| Build | Withheld | Bookings' p50 | p99 | Worst second | Write p99 | Read p99 | Cores | Bytes per write |
|---|---|---|---|---|---|---|---|---|
| Before | 1.2 | 255 | 456 | 715 | 417 | 402 | 17.6 | 1,208 |
| New | 11.5 | 258 | 326 | 361 | 299 | 287 | 17.8 | 1,205 |
| Before | 14.6 | 257 | 332 | 406 | 309 | 300 | 17.3 | 1,206 |
| New | 7.8 | 255 | 307 | 315 | 288 | 277 | 17.2 | 1,208 |
| Before | 15.1 | 256 | 317 | 348 | 295 | 285 | 17.1 | 1,206 |
| New | 17.1 | 256 | 308 | 324 | 291 | 279 | 16.4 | 1,206 |

A node with a CPU quota of 13 to 21% failed none of 167,430 bookings in each run of either build. On a saturated machine both builds fail over a third of them.

The streams of `workloads/separate-machines/booking-limits.toml`, in phases of 5 to 10 s. The rate after each overload is 22,500/s.

| | Before | New | Before | New | Before | New |
|---|---|---|---|---|---|---|
| Withheld | 4.4 | 46.3 | 28.9 | 8.3 | 0.7 | 49.0 |
| 36,000/s, none failed: p99 | 320 | 288 | 298 | 288 | 289 | 304 |
| Cores | 16.5 | 15.9 | 15.2 | 14.6 | 15.1 | 15.6 |
| A node pauses for 3 s, none failed: p99 | 816 | 1,338 | 653 | 648 | 678 | 690 |
| Worst second | 1,033 | 1,523 | 921 | 896 | 977 | 897 |
| 22,500/s, none failed: p99 | 279 | 274 | 271 | 266 | 265 | 273 |
| Cores | 13.2 | 13.3 | 13.1 | 12.2 | 11.6 | 13.0 |
| 90,000/s: failed of 718,597 | 184,050 | 90,405 | 116,947 | 86,069 | 11,171 | 97,339 |
| p50 | 1,630 | 946 | 1,092 | 925 | 664 | 1,019 |
| Cores | 24.7 | 24.0 | 24.0 | 24.4 | 24.5 | 23.7 |
| After it: failed of 180,237 | 11,279 | 531 | 1,187 | 2,776 | 446 | 979 |
| Last second with a failure | 8 of 8 | 1 | 2 | 2 | 1 | 2 |
| Twelve keys: failed of 179,620 | 82,818 | 43,582 | 50,297 | 48,363 | 31,950 | 53,591 |
| p50 | 3,570 | 1,275 | 1,627 | 1,412 | 1,540 | 1,439 |
| Cores | 25.3 | 24.3 | 24.3 | 24.7 | 25.6 | 23.5 |
| After it: failed of 225,053 | 18,927 | 824 | 2,579 | 742 | 3,019 | 1,626 |
| p99 | inf | 1,190 | inf | 1,248 | inf | 1,577 |
| Last second with a failure | 6 | 2 | 3 | 1 | 8 | 2 |
| Switches in and after the overloads | 200 | 0 | 0 | 0 | 100 | 0 |
| Cut-off majority: failed of 44,950 | 0 | 0 | 0 | 0 | 0 | 0 |

The only clear gain is the recovery after twelve keys. On a saturated machine the new build recovered worse in four of seven noisy pairs, and once failed 97% of the bookings for 15 s; that was not traced.
