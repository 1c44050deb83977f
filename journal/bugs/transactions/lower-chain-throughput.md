# Conditional transactions on two hot keys may have lost 10 to 20% of their rate

Found by an independent test of the limit per key, by a model.

**Symptom.** Through one of ten nodes, 90 closed loops had 2,585 to 3,452 results in 10 s, and 4,254 before that limit. At 470 per second, 706 to 1,001 were refused instead of 0 to 487.

**Cause.** Not established. Only the older build had link-time optimization, and a chain's rate is the inverse of the time of one exchange. The simulator gives 96 results per second with the limit and 94 without, and refuses none at 90% of the capacity.
By calculation, the votes of the closed loops waited 110 ms in the best runs, at which the limit still grows. Above the capacity, the limit does refuse sooner than a queue that grows.

**Next step.** Compare builds with equal options, with and without the limit, on a quiet machine.

## Record

- Class: C
- State: Open
- Test: None; the simulator does not show it
