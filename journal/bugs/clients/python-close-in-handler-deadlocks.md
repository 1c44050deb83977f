# Python's `close()` in a signal handler deadlocked during the first call

Found by an independent test of the fix, by a model. **Fixed.**

**Symptom.** A client had `cluster_id`, and a SIGTERM handler called `close()` in the first milliseconds of its first call. 12 of 14 processes hung.

**Cause.** Since [channels are created on first use](python-unused-client-after-fork.md), the calling thread holds the endpoint's lock while gRPC initializes. The handler ran on that thread and waited for the lock, which was not reentrant. `_replace_channel` had the same defect.

**Fix.** The lock is an `RLock`. Both functions check `_is_closed` again after they store the new channel, and close it.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_close_during_channel_creation_closes_the_new_channel`.

## Record

- Class: C
- State: Fixed
- Test: `test_close_during_channel_creation_closes_the_new_channel`
- Cost of the fix: None
