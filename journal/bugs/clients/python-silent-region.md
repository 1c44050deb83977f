# A new Python client never passed a silent region

Found by an independent test of the clients, by a model.

**Symptom.** With five or more silent endpoints at the start of the list, as when the nearest region loses power, every new client's first request was refused after 10 s.

**Cause.** A call spent `attempt_timeout_s` on each endpoint in turn.

**Fix.** After an attempt that took over half of `attempt_timeout_s`, the client checks the health of the following endpoints, four times as many in each round, and continues with the first to answer.

**Regression.** Another independent test, by a model, cut two near nodes off from a majority 300 ms away. An isolated node holds a request, but answers the health check at once, so the search
alternated between the two, and reads failed. The search now takes the first endpoint that serves and that the call has not tried; any other answer counts only when the search ends. Each caller also
started its own checks, so 50 callers had 1,045 threads. An endpoint now has at most one running check, which all searches share. The tests are in `clients/python/tests/test_endpoint_search.py`.

**Rejected.** A search with a read would find no endpoint while that key's range is unavailable. Starting at the first endpoint that named the cluster helps neither a client with `cluster_id` nor one that is already open.

**Test.** `test_new_client_passes_a_region_of_silent_endpoints` in `clients/python/tests/test_connections.py`.

**Cost.** A health check before such a failover. A new client's first request still takes about 3 s. If no untried endpoint serves and one is silent, a search takes the whole `attempt_timeout_s`.

## Record

- Class: B
- State: Fixed
- Test: `test_new_client_passes_a_region_of_silent_endpoints`
- Cost of the fix: A health check before such a failover
