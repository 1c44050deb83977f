# A node with a stalled disk answered no request

FB19. Found by independent tests of the core and of review leads, by models.

**Symptom.** During a sync of 25 s, requests got no answer until its end, and then executed. gRPC health stayed `SERVING`, also after SIGTERM.

**Cause.** After 1 s of a sync the core loop waited without a timeout, and the only request timer was in the node. The health service awaited a call to that loop.

**Fix.** The wait wakes every 100 ms. It refuses the queued requests that reach `request_timeout_ms`, so they never execute. Of those that the node has
taken, reads are refused and writes are unknown, and the node's later response is dropped. Health races its call against the timeout of `/readyz` and the
shutdown. Two other waits preceded data requests: the cluster ID is now cached by the periodic health check, and a scan's list of range starts has the timeout.

The admin calls that read the node directly, such as the status, at first still waited until their client's deadline. The wait now reports a stall after 3 s, which refuses them.

**Not changed.** `Initialize`, `DeclareLost` and `ConfirmDisk` wait, because they take effect when the sync ends. The refusal of a data request has the text of any
request timeout, which names a missing majority.

**Tests.** `requests_time_out_during_a_stalled_sync`, `status_names_the_disk_during_a_stalled_sync` and `health_is_not_serving_during_a_stalled_sync` in `runtime`, and `expired_request_gets_one_response`.

**Cost.** A request that a sync delays beyond its timeout now fails.

## Record

- Class: B
- State: Fixed
- Test: `requests_time_out_during_a_stalled_sync`
- Cost of the fix: A request that a sync delays beyond its timeout now fails
- ID in the customer's list: FB19
