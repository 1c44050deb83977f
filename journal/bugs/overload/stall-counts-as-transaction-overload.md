# Origins took a short stall for overload

Found by the large switch with transactions, and traced by an independent test at scale, by a model.

**Symptom.** A majority was cut off for 1.4 s under 3,000 bookings per second. 8 to 38% of the bookings of 15 s failed, and no single write did.

**Cause.** The backlog of the stall counted as lasting overload, so the first long cycle of the recovery cut the permitted wait to 100 ms and refused all of it. That one report
then closed the window for ten ticks, and the stall's latency slowed the pace. The Rust client meanwhile hedged each waiting transaction up to three times.

**Fix.** Only results change a window. The permitted wait shrinks only while the backlog is served at the capacity. The client hedges transactions as far as its hedges win.
[Transactions after a stall](../../transaction-stalls.md) has the measurements.

**A second cause.** The simulator, with the large switch's faults at 70% of the capacity, refused 10, 54 and 378 of 19,608 bookings in three of twelve seeds. They had arrived 6 to 7 s after the cut, and had waited for about a second.
The backlog first drains at over twice the offered rate, because its settlements follow later, and the permitted wait followed it down. The settlements then made the wait rise again, which counted as a new overload.
The permitted wait now follows the backlog only down to 750 ms more than the outage, less a tenth of the time since. None of the twelve seeds refuses a booking, and overloads without an outage run as before.

Five processes ran that workload at 2,200 bookings/s, alternately, on six CPUs of a saturated machine. Every check passed. Failed of 32,994:

| | After | Before | After | Before | After | Before |
|---|---|---|---|---|---|---|
| All bookings | 1,922 | 7,984 | 118 | 43 | 114 | 1,207 |
| Requests from 5 s after the cut on, with reads | 398 | 2,195 | 0 | 0 | 0 | 879 |

So the bookings that arrive during the outage still fail there: their median latency is 3 s or more, and the generator's limit is 5 s.

**Cost.** An overload that starts within ten times the length of an outage begins with a wait that is longer by up to that length. A transaction can wait for 3.5 s before its refusal, instead of 2 s. Overload takes about a second longer to reach its short wait.

**What remains.** If the nodes that are left after the fault have no spare capacity, the backlog does not drain, and is refused some seconds later. The large switch with
transactions so failed 1.7 to 2.5% on six shared CPUs, before the second fix. Its range also serves almost nothing for 2 to 3.5 s in the simulator, of which the cut is 1.4 s, so the first bookings come near the timeout.
The original simulator scenario, at 30% of the capacity with the default timeout and a cost per KiB, still left 1 to 1,331 of 4,202 bookings without a result, with eight of sixteen seeds.
Almost none of those is a refusal: they time out after 4 s, or are still open a second after the load, when the run ends.
[The stall and its backlog outlast the timeout](../../overload-feedbacks.md#what-remains).

## Record

- Class: B
- State: Partly fixed after 0.4.0
- Test: `bookings_at_seven_tenths_of_the_capacity_wait_for_a_majority_that_is_cut_off_briefly`, `backlog_of_a_large_switch_is_not_refused_as_overload`, `transactions_are_hedged_only_as_far_as_their_hedges_win`, `bookings_wait_for_a_majority_that_is_cut_off_briefly` (expected to fail)
