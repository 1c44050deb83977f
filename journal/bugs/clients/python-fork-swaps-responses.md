# After `fork()`, the Python client returned another process's response

Found by an independent test of the clients, by a model.

**Symptom.** An application used a client, forked, and used it in both processes. With grpcio 1.66 to 1.78, `reserve` on a sold-out counter returned the child's `APPLIED` in 17 of 18 trials.

**Cause.** gRPC does not reset its connections in a child if a call is in flight, and the client leaves calls in the background. Both processes then used the same stream ID on one connection.

**Fix.** A client records the process of its first call. In any other process it refuses calls, and `close` leaves the connections alone.
Opening new channels in the child was rejected: gRPC's own state is inconsistent there, and children crashed with grpcio 1.86.

**Cost.** A child cannot use a client that its parent has used, even if no call was in flight.

**Test.** `test_child_may_use_only_a_client_that_its_parent_has_not_used` fails without the fix. With it, the finder's script had no wrong answer in 6 trials.

## Record

- Class: A
- State: Fixed
- Test: `test_child_may_use_only_a_client_that_its_parent_has_not_used`
- Cost of the fix: A child cannot use a client that its parent has used
