# Writes ran past their timeout

An independent test of the clients, by a model, found it (FC8). With four paused endpoints, a Python write and `epochkv put` took 15 to 17 s
of a 10 s timeout.

**Cause.** The calls for the cluster's ID, directory and time each had a whole timeout.

**Fix.** An admin call and its pinning share one deadline. The command line's `get` and writes subtract the time to connect
(`Client::execute_after`), and a Python write shares its deadline with the reading of the time. A request after a slow connect has less
time.

**Tests.** `elapsed_time_counts_toward_the_timeout` and `test_reading_of_the_time_counts_toward_the_timeout`.

## Record

- Class: C
- State: Fixed
- Test: `elapsed_time_counts_toward_the_timeout`
- Cost of the fix: See the entry
- ID in the customer's list: FC8
