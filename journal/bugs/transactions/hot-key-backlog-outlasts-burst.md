# A burst made two hot keys unavailable long after its end

Found by an independent test of the limits, by a model.

**Symptom.** After 10 s of 2,000 transactions per second that put two keys, a read of one failed for 37 s on the idle cluster.

**Cause.** Each put waited for every earlier outcome, nothing bounded the queue, and the origin replaced queued parts as lost, which added to the same queue.

**Fix.** Unconditional puts vote early, a key with an overdue outcome admits no dependent part, and only an unanswered inquiry replaces an attempt. [Bounded waits](../../bounded-waits.md) has the design. The same script now shows 0.3 s.

**Cost.** Dependent transactions beyond a key's capacity are refused. A lost report about a confirmed part takes up to 1.3 s to recover.

**Test.** `backlog_of_conditional_puts_ends_with_its_burst_and_the_excess_is_refused_definitely`, `unconditional_puts_on_two_hot_keys_wait_for_no_outcome`, `queued_parts_cause_no_further_attempt`, `unconditional_write_votes_early_unless_the_key_may_be_a_hold`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `backlog_of_conditional_puts_ends_with_its_burst_and_the_excess_is_refused_definitely`
