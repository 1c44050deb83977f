# The policy's switches overload a cluster that served its load before them

An independent test under stress, by a model, suspected it among [the causes of a sustained overload](sustained-overload.md). A simulator script shows it.

**Symptom.** Five nodes serve 200 operations/s on 20 ranges under their initial leader. The policy switches all of them for a shorter round trip. Half a minute later, 835 of 2,000 requests take over 1.5 s, and 4 fail.
With that leader pinned, the slowest takes 586 ms.

**Cause.** The policy compares round trips, and no CPU time. Its switches slow down only once the nodes are overloaded, and no rule undoes them.

**Limit.** The simulator charges CPU time by a frame's bytes, which makes leaderless order the more expensive. On processes at 25,000 operations/s it was the cheaper, with 2.3 cores against 2.7, and
[no run](../tests/control-of-switches-was-overloaded.md) separated this bug from a plain overload.

**No fix was tried.** A switch can also end an overload, and an earlier limit on switches prolonged one.

**Tests.** `crates/simulator/tests/regressions/spare_cpu_time.rs`.

## Record

- Class: B
- State: Open
- Test: `load_near_the_capacity_is_served_after_the_switches_of_the_policy`, an expected failure
