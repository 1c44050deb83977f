# The default read mode could answer with a stale value

FA31. Found by a review of the manual's admitted limits, by a model.

**Symptom.** With the default `reads = "lease"` and `host` labels, a read was stale if the clocks of the leader and of its second clock's node stopped together, or if
monotonic clocks differed in rate by over 25%. The simulator shows it when two hosts are frozen for 3 s while the other three nodes write.

**Cause.** A lease replaces a message from a majority by a bound on elapsed time. A leader that hears only from nodes with stopped clocks gets the same inputs whether 1 ms or
3 s have passed, so no count of further clocks below a majority excludes this. A majority is a quorum read.

**Fix.** The default is `"quorum"`. `"lease"` stays as a setting. Local clusters have the default too. The process tests of leases, the audit's odd seeds, the demo,
the benchmark scripts and the scripted schedules ask for `"lease"`.

**Mixed clusters.** Only a leader consults the setting. Every member honours its grants and answers clock probes whatever its own setting, so a leader of `2370959` keeps valid leases among
upgraded members. In one rolling upgrade of five processes with default settings, the leader was cut off with one other node after each step. The old leader answered from
its lease in three of four steps, the upgraded one did not, and neither answered after the others' write.

**Tests.** `leader_frozen_with_its_second_clock_answers_no_stale_read_by_default` in the simulator's regressions. With the old default, and without the simulator's limit of one frozen host under
leases, it fails with `RealTimeOrder`. `default_settings_confirm_no_lease_read` in `crates/epochkv/tests/faults/second_clock.rs`.

**Cost.** Reads in a Multi-Paxos leader's region take a majority round trip, as all other reads did. The policy therefore chooses Multi-Paxos less often. The measured figures are with `"lease"`.

The expected failure for `reads = "lease"` is `leader_answers_no_stale_lease_read_if_the_clock_rates_differ_by_over_a_quarter` in the simulator's regressions.

## Record

- Class: A
- State: Fixed
- Test: `leader_frozen_with_its_second_clock_answers_no_stale_read_by_default`
- Cost of the fix: Reads in a Multi-Paxos leader's region take a majority round trip, as all other reads did
- ID in the customer's list: FA31
