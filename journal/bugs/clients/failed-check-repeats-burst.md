# A failed check repeated a whole burst at another node

Found by an intermittent failure of `excess_writes_are_refused_without_effect_and_with_few_retries`, in 2 of 16 runs on four shared CPUs. It was new since 0.4.0.

**Symptom.** A burst of 60,000 writes took over 130,000 attempts, where the retries' budget permits about 71,000.

**Cause.** A node that was busy with the burst missed its connectivity check. The Rust client then hedged every outstanding request, without any budget, and so doubled the overload.

**Fix.** Those hedges have their own budget. It starts at 10,000, and each result adds one, up to 100,000. A steady load therefore fails over whole, and a burst does not.

**Cost.** If a node really stops during a client's first burst, requests beyond the first 10,000 wait for their ordinary hedges.

## Record

- Class: C
- State: Fixed after 0.4.0
- Test: `failed_check_hedges_only_a_part_of_a_burst_without_results` in `crates/client/src/dispatcher/tests.rs`
