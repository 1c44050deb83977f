# A node that restarted after a clock step accepted a contradicted bound

An independent test of reads and watches, by a model, found it.

**Symptom.** After a step of 13 ms and a restart, nodes used a bound of 7.5 to 9.8 ms. 42 of 468 gets were stale.

**Cause.** The newest measurement was compared with the whole bound, which includes chronyd's outstanding correction. But chronyd measures after that correction, so the two add up. A contradiction also ended with the next measurement.

**Fix.** The measurement is compared with the root dispersion plus half the root delay. A contradiction counts as a step, so the node waits until chronyd has dropped all earlier measurements.

**Cost.** Quorum reads for up to 64 of chrony's polls after a contradicting measurement.

## Record

- Class: A
- State: Fixed
- Test: `measurement_within_the_outstanding_correction_counts_as_a_step`
