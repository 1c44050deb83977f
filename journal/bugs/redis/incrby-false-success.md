# `INCRBY` reported a success that had not happened

Row FA20. Found by an independent test of the clients, by a model.

`ONCE id INCREX k BYINT n` that would overflow replies `[10, 0]`. `ONCE id INCRBY k n` is the same operation to the store, so it got the stored result, and replied
with the unchanged counter as if it were the new one. `INCREX` reports an overflow as an exceeded bound, and the reply of `INCRBY` did not look at that status.

It now replies with the overflow error. The test is `duplicate_of_an_overflowed_increx_is_no_success_of_incrby`. The fix costs nothing.

## Record

- Class: A
- State: Fixed
- Test: `duplicate_of_an_overflowed_increx_is_no_success_of_incrby`
- Cost of the fix: See the entry
- ID in the customer's list: FA20
