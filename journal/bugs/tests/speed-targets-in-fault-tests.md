# A fault test of transactions has a speed target

Found by a run of CI beside other builds.

**Symptom.** `transactions_and_holds_pass_the_check_under_faults` failed in 7 of 12 runs on four shared CPUs. Its history passed the check.

**Cause.** It asserted on the report's counts of rejected and duplicated requests, which have only the answers within 5 s. The workload offers 850 transactions/s on 100 keys.
With 0.24 cores for five nodes, 20 of 589 bookings had such an answer. Release 0.4.0 fails in the same way with 0.13 cores, and both pass with one CPU.

**Attempt.** The test kept its workload, faults, check and count of transactions, and required that one was applied. A second test had the three assertions on the report, unchanged.
It had the same faults, and 55 transactions/s whose rejections and duplicates do not depend on throughput. With three to five clusters per CPU, four and five runs of them passed.

An independent test judged that pair weaker, because nothing then asserted rejections, expiries or duplicates under the heavy load. So the original test is back, and needs the CPUs that `.ci/run` reserves for it.

Taking those counts from the history failed in four of four such runs: a duplicate is not retried, and few bookings execute.

**Limit.** In two of three runs with 0.15 cores, the backlog of retries outlasted the generator's 120 s, which fails the check of the holds.

## Record

- Class: D
- State: Open
- Test: `transactions_and_holds_pass_the_check_under_faults`
