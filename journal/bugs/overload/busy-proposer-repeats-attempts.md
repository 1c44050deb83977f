# A long cycle of a proposer repeated all of its attempts

Found by the simulator's test at three times the capacity, which exceeded its latency limit with a third of other seeds. A model traced it.

**Cause.** An echo that was overdue by 150 ms counted as the proposer's failure. The origin repeated every attempt there, and moved its queue to another proposer's window, which had no wait limit yet.
A late part's transaction also passed the queue, and was answered long after younger ones had been refused.

**Fix.** An overdue echo of a busy proposer does not affect transactions. While a queue refuses transactions, it also refuses older ones whose attempts are void. See [the measurements](../../overload-feedbacks.md#three-times-the-capacity).

**Cost.** If a busy proposer pauses, its attempts are repeated only after its suspicion or its range's recovery, and new parts go to it until then.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `three_times_the_capacity_keeps_the_goodput_and_does_not_outlast_the_burst`, `only_a_refusing_queue_refuses_an_old_transaction_whose_outcome_is_definite`
