# A resolve gave a token the values of keys outside its prefixes

Found by an independent test of the guards, by a model.

**Symptom.** A script under `ONCE` wrote `orders/17`, and returned the value of `payroll/alice`. A token for `orders/` resolved the ID on its own key, through Redis or gRPC, and got the script's reply in `previous_value`.

**Cause.** The reply is in the request record of the script's first key. A resolve checks only that key, and returned the record unchanged.

**Fix.** `WriteResult::into_resolution` keeps only the key's own write or check, also of records from earlier releases. Both frontends use it. A retry still gets the reply, and needs the right to all keys.

## Record

- Class: A
- State: Fixed
- Test: `resolve_returns_no_value_of_another_key`
- Cost of the fix: None
