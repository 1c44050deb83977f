# The Python client failed once the main thread had returned

An independent test of the clients, by a model, found it (FB28). The first call and every scan of several pages raised `RuntimeError`.

**Cause.** `ThreadPoolExecutor` refuses work from the end of the main thread.

**Fix.** `start_task` uses a plain thread, or the caller's if the interpreter refuses one. It costs a thread start per page.

**Test.** `test_client_works_after_the_main_thread_has_returned`.

## Record

- Class: B
- State: Fixed
- Test: `test_client_works_after_the_main_thread_has_returned`
- Cost of the fix: See the entry
- ID in the customer's list: FB28
