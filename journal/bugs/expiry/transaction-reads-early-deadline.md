# `PTTL` in the transaction that set the deadline was too low by a suspension

Found by an independent test of the fixes, by a model.

**Symptom.** Right after a suspension of 8 s, `MULTI`, `SET PX 20000`, `PTTL`, `EXEC` returned about 11,200. The next `PTTL` returned about 19,100.

**Cause.** [The origin corrects the stored deadline](condition-compares-early-deadline.md), but the transaction's result keeps the early one.

**Fix.** A request that reads a lifetime after it has set a deadline waits for readings from after its arrival, like `GT` and `LT`. The same commands then returned 19,842 and 19,690, in one run.
Rewriting the withheld response would cost no time, but a retry would get the early deadline from the request record.

## Record

- Class: A
- State: Fixed for cluster version 6
- Test: `transaction_reads_the_true_end_of_its_duration_after_a_suspension`
- Cost of the fix: Such a request, as a rate limiter's `INCR`, `PEXPIRE` and `PTTL`, waits for one round trip to the other clocks. That was not timed.
