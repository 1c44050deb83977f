# `AsyncClient` timed out its own large writes

A lead from an independent test of the clients, by a model.

**Symptom.** 12,000 concurrent `put`s of 50 kB went to three healthy nodes with wide-area delays. In three runs, 4,648, 2,670 and none ended as unknown.

**Cause.** The client limited its running requests by count only. It started 600 MB at once, and the time in its own send queue counted towards `timeout_s`.

**Fix.** Further requests also wait while the running ones have 32 MiB, which is what `Client.execute_batch` allows. All 12,000 then succeeded in each of three runs, in 9.6 to 10.3 s instead of 9.1 to 15.4.

## Record

- Class: C
- State: Fixed
- Test: `test_async_client_limits_the_size_of_its_running_requests`
- Cost of the fix: 100,000 small reads took 5.0 to 5.6 s of the client's CPU time instead of 4.4 to 5.1, on a busy machine. 32 MiB of writes to a stalled range delay the client's other requests, as 16,384 requests do.
