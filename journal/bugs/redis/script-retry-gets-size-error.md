# The retry of an applied script got `ERR`

Found by an independent test of the clients, by a model.

**Symptom.** A script under `ONCE` raised the size of its keys above 8 MiB, and incremented a counter. Its retry got `ERR the values exceed max_transaction_result_size`, which means "no effect".

**Cause.** A retry reads the keys before it meets its request record, and the refusal of that read became the reply.

**Fix.** Such a refusal is now committed like any other error of a script, without a version check. That commit gets the stored reply if there is one, and otherwise stores the error.
A lookup would not do: a delayed commit could apply after it, and after the `ERR`.

## Record

- Class: A
- State: Fixed
- Test: `retry_gets_the_original_reply_although_the_keys_are_too_large_to_read`
- Cost of the fix: That error takes one more round trip, and uses up the ID
