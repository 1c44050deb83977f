# A Python client that was created before `fork()` hung or failed in the child

Found by an independent test of the libraries, by a model. **Fixed.**

**Symptom.** The parent created a client and made no call. With `GRPC_ENABLE_FORK_SUPPORT=0`, the child's first call had not returned after 20 s, with `timeout_s=2`. With `1` and grpcio 1.80.0, it raised `ValueError` for a closed channel.

**Cause.** The constructor created the channels, which initializes gRPC in the parent, while `claim_connections` counts only calls as use. What then fails inside gRPC was not traced.

**Fix.** Each endpoint creates its credentials and channel on its first call, under the lock that `close` takes. The constructor still reads `ca_file` and checks the addresses' type.

**Failed attempts.** None.

**Cost.** An endpoint's first call includes the creation of its channel. That caused [a deadlock in `close`](python-close-in-handler-deadlocks.md), which is fixed, and [an abort at the descriptor limit](python-first-call-aborts-at-descriptor-limit.md), which is open.

**Tests.** `test_child_may_use_an_unused_client_with_any_fork_support` and `test_unused_client_creates_no_grpc_object`.

## Record

- Class: B
- State: Fixed
- Test: `test_child_may_use_an_unused_client_with_any_fork_support`
- Cost of the fix: The first call creates the channel
