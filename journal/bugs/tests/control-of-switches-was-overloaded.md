# The control of the script for the policy's switches was overloaded itself

Found by a run of `.ci/extended` beside other builds, in which the control of `stress/switches_sustain_overload.py` failed.

**Symptom.** With every range pinned, 39% of the first 10 s failed, in which only two ranges switched, and 53% of the last.

**Cause.** The script had a fixed rate of 70,000 operations/s, and took over 45% of failures for its bug. So it measured whether four CPUs carry that rate. The nodes got 3.0 cores in that run.
These runs had 2.2 to 2.9 cores, on a machine with a load average of 70 to 100. Each cell is one run, and has the failed share of its last 10 s.

| Operations/s | The policy | Pinned to timestamp order | Pinned to one leader region |
|---|---|---|---|
| 25,000 | 0 | 0 | 0 |
| 38,000 | 55% | 32% | 51% |
| 70,000 | 67% | 66% | Not run |

At none of these rates did a pin serve a load that the policy failed.

**Fix.** A simulator script replaces it, in which the CPU time is exact. Its control serves the same load without a failure, which the former one never had to. [The bug that it shows](../overload/policy-ignores-cpu-time.md) has the figures.

**Cost.** No test on processes covers the policy under overload.

## Record

- Class: D
- State: Fixed
- Test: `load_near_the_capacity_is_served_under_a_pinned_leader`
