# A write without an ID failed after a step of a starting node's clock

Found by an independent test of the core, by a model.

**Symptom.** A node started with a wrong clock, took a plain `SET` before it had heard the other clocks, and was corrected before the answer. The client got the final `IDEXPIRED` or `ERR` instead of `TRYAGAIN`.
With a clock beyond 2106 it got `ERR` without any step.

**Cause.** The node recognized an ID from its own clock by that clock's offset at the answer, which the step had changed. It also required an expiry, which no ID beyond 2106 has, and an attempt at another node.

**Fix.** A request keeps the wall time of its arrival. The comparison also covers IDs beyond 2106, and a refusal of the ID's time by the local replica.

**Test.** `generated_id_is_refused_as_unavailable_after_a_step_of_the_own_clock` in the simulator's regressions, which fails without the fix. The tester's script passes.

**Cost.** 8 bytes per pending request.

## Record

- Class: A
- State: Fixed
- Test: `generated_id_is_refused_as_unavailable_after_a_step_of_the_own_clock`
- Cost of the fix: 8 bytes per pending request
