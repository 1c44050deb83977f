# A sudden rise below the capacity failed bookings

Found by the measurements of transactions beyond capacity, by a model.

**Symptom.** In the simulator, a step from 10 to 90% of the capacity failed 17 to 35% of the bookings of 5 s. Changes of one byte per frame decided whether such tests passed.

**Cause.** Parts that arrived during a long cycle of their proposer were late. Each was sent again at once with twice its lead of a few milliseconds, so it was late in the next
cycle too, and each cycle was longer than the last. From about 150 ms on, the proposer's monitor reported it as silent. The recovery's backlog then left in one burst, and
[counted as overload](stall-counts-as-transaction-overload.md).

**Fix.** The next lead also covers the lateness, all attempts are paced, and a late part slows the window's growth. See [transactions after a stall](../../transaction-stalls.md).

**Cost.** A late transaction waits longer by its lateness. An idle origin starts 512 parts in the first round trip, or 128 per proposer, instead of 1,024.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `sudden_rise_to_nine_tenths_of_the_capacity_is_not_refused`
