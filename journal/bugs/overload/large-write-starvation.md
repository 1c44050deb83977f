# Contending conditional puts kept large writes out

FB21. Found by an independent stress test, by a model.

**Symptom.** While 100 clients repeated `SET lock N NX GET`, every write of 2 KB to their node was refused.

**Cause.** Each such put is charged 1 MiB. It is small on the wire, so it bypassed the queue of large writes, and was admitted up to two windows. The queue
released writes only below one window.

**Fix.** The budget counts those charges separately. They may take 1.75 windows, and only their part above one window counts against the queue. The total
bound of two windows is unchanged. Queueing these puts too was rejected: it would delay every uncontended one.

Large writes to a range without a majority also held the whole window, each until its timeout. They may now take half of it, and further ones are refused at once. The test is
`large_writes_to_a_range_without_a_majority_leave_room_for_other_ranges`.

**Not changed.** The writes that arrive before the node suspects the majority can fill the window once, for one request timeout.

**Tests.** `contending_conditional_puts_leave_room_for_a_large_write`. The admitted counts in `small_put_is_charged_for_the_previous_value_that_it_can_store`
fell from 64 and 65 to 56 and 57.

**Cost.** An eighth fewer of those puts can be in flight. A large write that would have outlasted a short outage of its range can be refused.

The expected failure for writes that precede the suspicion is `large_writes_right_after_the_loss_of_a_majority_leave_room_for_other_ranges`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `large_writes_to_a_range_without_a_majority_leave_room_for_other_ranges`
- Cost of the fix: An eighth fewer of those puts can be in flight
- ID in the customer's list: FB21
