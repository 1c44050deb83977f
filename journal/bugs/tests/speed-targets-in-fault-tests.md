# A fault test of transactions had a speed target

Found by a run of CI beside other builds.

**Symptom.** `transactions_and_holds_pass_the_check_under_faults` failed in 7 of 12 runs on four shared CPUs. Its history passed the check.

**Cause.** It asserted on the report's counts of rejected and duplicated requests, which have only the answers within 5 s. The workload offers 850 transactions/s on 100 keys.
With 0.24 cores for five nodes, 20 of 589 bookings had such an answer. Release 0.4.0 fails in the same way with 0.13 cores, and both pass with one CPU.

**Fix.** The test keeps its workload, faults, check and count of transactions, and requires that one was applied. `report_counts_rejected_transactions_and_duplicated_holds_under_faults` has the three assertions on the report, unchanged.
It has the same faults, and 55 transactions/s whose rejections and duplicates do not depend on throughput. With three to five clusters per CPU, four and five runs of them passed.

Taking those counts from the history failed in four of four such runs: a duplicate is not retried, and few bookings execute.

**Limit.** In two of three runs with 0.15 cores, the backlog of retries outlasted the generator's 120 s, which fails the check of the holds.

## Record

- Class: D
- State: Fixed
- Test: `report_counts_rejected_transactions_and_duplicated_holds_under_faults`
