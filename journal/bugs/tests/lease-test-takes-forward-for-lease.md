# A test took a forwarded read for a lease read

Found by a model, which repeated the tests on a busy machine.

**Symptom.** `containers_on_one_kernel_confirm_no_lease_read` failed once with "read 0 has relied on a lease". It did not recur in 1,000 runs of its first read.

**Cause.** The test infers a lease from a latency below the leader's majority round trip. Its topology gave node 2 no delay to any node. After a stall, node 1 is no named member
and forwards the read, and node 2 then has a majority at once. A pause of node 1 gave that failure in 20 of 20 runs, with leases off. The first failure left no history, so this cause is inferred for it.

**Fix.** Node 2 is as far from the others as node 1. With the same pause, 0 of 20 runs fail.

**Cost.** None.

**Test.** The tests in `faults/second_clock.rs`. `simulated_hosts_confirm_lease_reads` shows that a lease read still counts as local.

## Record

- Class: D
- State: Fixed
- Test: `containers_on_one_kernel_confirm_no_lease_read`
- Cost of the fix: None
