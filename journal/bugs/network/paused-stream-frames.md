# A paused stream lost its connection, or held uncharged memory

FB24 and a part of FB23. Found by an independent stress test, by a model.

**Symptom.** An `Execute` stream of 80,000 small batches whose client read late got `GOAWAY`. Five paused streams took a node to 1 GiB, and were charged 40 MiB.

**Cause.** A paused stream left its frames in h2. Each keeps a whole read buffer there, and h2 closes a connection with about 18,000 small unread frames.

**Fix.** A paused stream copies its frames into buffers of 16 KiB, and returns their flow-control credit only when it reads them. So the window, which is
charged, bounds the copies. hyper returns the credit of each frame that it yields, so a copy on top of it would only have postponed the failure by one
window. The frontend therefore serves its connections with h2 directly.

The test then still failed 3 of 24 runs: the connection read 1 MiB, which is 47,000 such frames, before it let the call copy them. Yielding after 64 KiB left 2% of the runs, and so
did copying before each yield of the call. The connection woke itself directly, and so ran up to 31 times before a call that the core thread had woken. It now yields
behind every ready task.

A later independent test of the clients, by a model, lost the connection in two more ways, each after a pause of the node:

- With unary calls beside the stream. The socket returned `Pending` once, and the task polled it again after each call that it accepted, without a yield. The socket now stays
  pending until the scheduler has woken it. The test is `repeated_polls_read_nothing_until_other_tasks_have_run`.
- With 21 calls whose deadlines had passed. h2 permits 20 cancelled calls that wait for their acceptance. The limit is now 8,192, more than fit into the input between two
  yields. The test is `calls_that_are_cancelled_before_their_acceptance_leave_the_connection_open`.

**Not changed.** A reflection stream whose client does not read still leaves its frames in h2.

**Test.** `paused_stream_of_small_frames_keeps_its_connection` in `grpc`. No test in CI measures the memory.

**Cost.** One more copy of the input that arrives during a pause, and a yield per 64 KiB of input.

## Record

- Class: B
- State: Fixed
- Test: `repeated_polls_read_nothing_until_other_tasks_have_run`
- Cost of the fix: One more copy of the input that arrives during a pause, and a yield per 64 KiB of input
- ID in the customer's list: FB23, FB24
