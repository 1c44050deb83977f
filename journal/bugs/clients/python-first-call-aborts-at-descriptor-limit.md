# A Python process aborts if its first call has under four free file descriptors

Found by an independent test of the fix, by a model. **Open.**

**Symptom.** A process creates its client at start-up, and makes its first call near `RLIMIT_NOFILE`. With 1 to 3 free descriptors it gets SIGABRT inside gRPC; with 0 the call raises `OSError`. Nothing has been sent.

**Cause.** gRPC aborts if its initialization cannot create its descriptors. Since [channels are created on first use](python-unused-client-after-fork.md), that happens in the first call instead of the constructor.

**Fix.** None. A call at start-up, after any `fork()`, avoids it.

**Failed attempts.** None was implemented. Initialization in the constructor would restore the hang after `fork()`, and a check for free descriptors races with other threads. According to the test's report, an earlier import of `grpc._channel` makes the case with 0 abort too.

**Cost.** None.

**Test.** `test_first_call_with_one_free_descriptor_does_not_abort`, an expected failure. It is not strict, because it passed in 1 of 30 runs, for a reason that was not traced.

## Record

- Class: C
- State: Open at 0.3.0
- Test: `test_first_call_with_one_free_descriptor_does_not_abort`
