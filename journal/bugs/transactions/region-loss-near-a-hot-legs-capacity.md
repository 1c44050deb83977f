# The loss of a region under peak bookings fails requests in every region

Found by an independent test on separate machines, by a model.

## How it showed

45 nodes with 60 million keys ran the multi-leg opening, and Virginia's nine machines lost power for 15 s. In two of two runs, all regions failed requests: 341,444 writes and 1,439,567 reads over 44 s, and 48,542 and 337,309 over 15 s.
Every check passed. Nothing failed with single keys alone, without Sydney, or without one node. Release 0.4.0 was not tried.

## Cause

It is traced only in part. The samples and logs of the second run show two waves:

| Seconds after the loss | What happens |
|---|---|
| 1 to 6 | Requests in the nodes rise from 106,000 to 390,000. Up to 11,713 keys count as stalled. Many wait for one leg, whose range is on nodes 1, 10, 19, 28 and 37. |
| 4 to 6 | The backlog of that copyset is normal again, at about 4,000 commands per node, but its nodes hold three to six times their normal count of requests. |
| 7 to 13 | Its backlog rises to 27,000 commands on a node. Its nodes refuse 21 to 36% of their requests as overloaded, and other nodes follow within 3 s. Most failures are here. |

- The second wave ends before Virginia's nodes serve again, so their return does not cause it. In the first run the failures lasted through that return.
- Reads of the hot legs failed about as often as other reads: 1.5% against 1.3%, and 5.5% against 5.9 and 6.9% in the first run. So the refusals are those of whole nodes, not of a key. That fits the window of requests, which follows the peers' processing delay.
- The copyset's machines used about 2.2 of their 4 cores. No sample has the time per thread, so a saturated core thread is a guess.

The simulator has ten nodes, and one leg in every booking, which also gets one read per booking. A run ends 13 s after the fault. These are its failed requests, with one value per seed:

| `queue_event_us` | Bookings/s | No fault | Without Virginia | Without Sydney | Inquiries, in the same order |
|---|---|---|---|---|---|
| 60 | 1,000 | 0 | 0 | Not run | 0; 5,269 |
| 60 | 2,000 | 0 | 0, slow for 9 s | Not run | 0; 26,403 |
| 60 | 2,400 | 0 | 2,701 | 1,433 | 2; 18,718; 28,446 |
| 240 | 600 | 0 | 22 | 0 | 164; 20,058; 8,287 |
| 480 | 310 | 0 | 91, 61 | 94 | 4,010; 18,310; 8,294 |
| 480 | 330 | 0, 0 | 344, 971 | 304 | 5,170; 16,567; 25,028 |

At 3,000 bookings/s and a cost of 60, the cluster refuses bookings without a fault. At 310 and 330 the loss of Virginia gives two waves here too, and the second starts 8 to 11 s after it. The second wave's failures count as `transaction_shed`.
So a load that fits leaves too little CPU time for the recovery's backlog. Late votes then cause inquiries, which probably take more of that time. No run had them turned off.

Unlike the machines, the simulator also fails without Sydney. Nothing shows that it has the refusals of single-key requests, so the two may share only their first steps.

**A wrong guess:** that votes without Virginia always take longer than the inquiry delay of 250 ms. At a light load, all 1,197 inquiries came in the first 6 s.

## Attempt

No fix was tried.

## Record

- Class: B
- State: Open
- Test: `hot_leg_near_its_capacity_fails_no_request_after_the_loss_of_the_central_region`, an expected failure
