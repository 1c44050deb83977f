# A sold-out result was true in a Python condition

A review of the bookings, by a model, found it. `if client.reserve(...)` took a sold-out leg for a success, as did `transact` and
`create_hold`.

**Cause.** The result classes had no `__bool__`.

**Fix.** It returns `is_applied`. The exceptions that `execute_batch` returns stay true, because `concurrent.futures` tests an exception's
truth and would swallow a false one.

**Test.** `test_result_is_true_only_if_it_has_applied`.

## Record

- Class: C
- State: Fixed
- Test: `test_result_is_true_only_if_it_has_applied`
- Cost of the fix: A program that tests a result's truth to distinguish it from `None` must use `is not None`
