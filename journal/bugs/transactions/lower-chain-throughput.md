# Conditional transactions on two hot keys may have lost 10 to 20% of their rate

Found by an independent test of the limit per key, by a model.

**Symptom.** Through one of ten nodes, 90 closed loops had 2,585 to 3,452 results in 10 s, and 4,254 before that limit. At 470 per second, 706 to 1,001 were refused instead of 0 to 487.

**Cause.** Not established. Only the older build had link-time optimization, and a chain's rate is the inverse of the time of one exchange. The simulator gives 96 results per second with the limit and 94 without, and refuses none at 90% of the capacity.
By calculation, the votes of the closed loops waited 110 ms in the best runs, at which the limit still grows. Above the capacity, the limit does refuse sooner than a queue that grows.

**Attempt.** A higher target for the limit, which [includes a round trip](../../chain-detection.md#which-delay), changed nothing. Results of 10 s on shared CPUs, where only 0.4.0 had link-time optimization:

| Build | 90 closed loops | 300 closed loops |
|---|---|---|
| 0.4.0 | 4,043 | 4,451 |
| A target of 150 ms, two runs | 3,174; 3,349 | 3,041; 3,316 |
| A target of 150 ms and a round trip, two runs | 2,978; 3,275 | 2,885; 3,155 |

With that target, the whole latency of the 90 loops (270 to 285 ms) is below it, so the limit does not hold them. The rate is the same with 300 loops. So one step of the chain probably takes longer: 3.2 instead of 2.3 ms.

**Next step.** Compare builds with equal options on a quiet machine, and trace one exchange of votes.

## Record

- Class: C
- State: Open
- Test: `conditional_puts_at_nine_tenths_of_the_capacity_of_their_keys_are_not_refused` passes, because the simulator does not show the bug. No test shows it: a timed one could not resolve 10% on a shared machine.
