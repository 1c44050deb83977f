# Bookings sustained an overload after its end

Found by the runs on 45 machines and on 990 nodes, by a model.

**Symptom.** Beyond the capacity, the answered bookings took seconds and some ended as unknown. Requests failed for up to two minutes after the load, while thousands of ranges switched.

**Cause.** Starved nodes stopped voting and returned. Late votes caused inquiries and fences. Transactions on several proposers moved between the queues, and windows without results never closed.
Clients repeat the unknown outcomes, which continues the load. [The feedbacks](../../overload-feedbacks.md) has the evidence.

**Fix.** A node keeps voting for some seconds after most peers were overloaded. Inquiries back off. A transaction waits for one window, and a lasting delay closes a window without results.

**Cost.** After an overload, a slow node leaves up to 7 s later. Under overload a lost vote or part blocks its other keys for up to 2 s before the first inquiry, instead of 250 ms.

**What remains.** Nodes that mostly wait for a shared CPU still stop voting, and bookings there still fail 20 s after the load. The first seconds of a rush on several proposers take seconds.
Its backlog also outlasts it: in the simulator, 31 of the 250 bookings of the next second are refused.
A majority that returns without spare CPU time [still fails requests](sustained-overload.md); that was not attempted.

## Record

- Class: B
- State: Partly fixed after 0.4.0
- Test: `stalling_node_keeps_voting_between_the_long_cycles_of_its_overloaded_peers`, `votes_that_an_overload_delays_cause_no_inquiries`, `transaction_waits_once_at_its_fullest_window_unless_another_is_overdrawn`, `lasting_delay_without_results_is_overload_and_lowers_the_limit`, `rush_of_twelve_keys_on_several_proposers_is_answered_or_refused_promptly` (expected to fail), `failures_end_with_a_rush_of_twelve_keys` (expected to fail), `writes_succeed_two_seconds_after_a_majority_returns_without_spare_cpu_time` (expected to fail)
