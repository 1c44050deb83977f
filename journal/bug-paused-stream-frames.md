# A paused stream lost its connection, or held uncharged memory

FB24 and a part of FB23. Found by an independent stress test, by a model.

**Symptom.** An `Execute` stream of 80,000 small batches whose client read late got `GOAWAY`. Five paused streams took a node to 1 GiB, and were charged 40 MiB.

**Cause.** A paused stream left its frames in h2. Each keeps a whole read buffer there, and h2 closes a connection with about 18,000 small unread frames.

**Fix.** A paused stream copies its frames into buffers of 16 KiB, and returns their flow-control credit only when it reads them. So the window, which is
charged, bounds the copies. hyper returns the credit of each frame that it yields, so a copy on top of it would only have postponed the failure by one
window. The frontend therefore serves its connections with h2 directly.

**Not changed.** A reflection stream whose client does not read still leaves its frames in h2.

**Test.** `paused_stream_of_small_frames_keeps_its_connection` in `grpc`. No test in CI measures the memory.

**Cost.** One more copy of the input that arrives during a pause.
