# A rebuilding node led its ranges again, and requests timed out

Found by an intermittent failure of `wiped_node_with_20_000_ranges_is_rebuilt_while_the_others_answer_every_request`: 2 of 7,312 requests failed, and the rebuilt node had become slow.

**Reproduction.** `scripts/benchmark-many-ranges` with 20,000 ranges, with the wiped node stopped for 300 of every 400 ms, 15 times, from 3 to 7 s after its start.
In five of six runs the slowest write took 3.5 to 4 s, and three of them had 2 to 4 failed requests. In the sixth it took 2.3 s.

**Cause.** The node had copied a range's epoch by the time of that range's recovery, so the successor named its new boot. The policy kept the protocol, and with it the leader.
That node opened each successor only after thousands of other copies and closings. Its peers waited for it through the opening's grace period, which its processing delay had lengthened.

A first guess was that the limit on unfinished switches postponed the urgent ones. A temporary log of waiting requests showed no postponed visit.

**Fix.** A recovery of a key range takes its leader from the members that both epochs name with the same boot, if they are a majority and the pin permits one of them.
In three such runs no request then failed, and the slowest took 1 to 2 s. One further run of each build did not finish within 300 s, at the same time and at a load average of 200; that was not examined.

**Cost.** After a quick restart the leader returns only when the policy finds that worthwhile, as after a longer outage. A pinned leader returns at once, and can still delay its range.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `recovery_names_a_restarted_leader_but_takes_another_leader` in `crates/simulator/tests/regressions/rebuilds.rs`
