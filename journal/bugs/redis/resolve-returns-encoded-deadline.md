# A resolve reported an encoded deadline as the key's value

Found by an independent test of the clients, by a model.

**Symptom.** After `MULTI`, `ONCE id INCR k`, `TTL k` and `EXEC`, every kind of resolve gave the second operation a previous value that the key never had.

**Cause.** The read of a lifetime returns its encoding in `previous_value`. Only the reply to `TTL` decoded that, and a stored result does not name its operation.

**Fix.** At cluster version 6 a transaction that writes uses `GetMarkedLifetime`, whose result has a marker, and a resolve omits the bytes. Recognizing them by their encoding was rejected: the value `\0` has the bytes of an unlimited lifetime.
For the same reason, a record from below version 6 still shows them, unless the key was absent.

**Attempt for earlier records.** No reader can fix them: `record_of_version_5_is_the_same_for_a_lifetime_and_a_value` shows two transactions with equal stored results, of which one has read a value and the other a lifetime.

| Option | Outcome |
|---|---|
| Recover the operations from the fingerprint | It is a 64-bit hash of the operations on all keys, with their values, and a resolve has none of them. |
| Omit every value that decodes as a lifetime | A record does not name its cluster version, so a get of `\0` would lose its value at version 6 too. That is a new wrong answer. |
| Mark the lifetime at version 5 | Replicas of release 0.4.0 cannot decode the operation, and would store another result. It would not change the existing records either. |

## Record

- Class: A
- State: Fixed for records of cluster version 6
- Test: `resolve_reports_no_encoded_deadline_as_a_value`; `resolve_omits_the_encoded_lifetime_in_a_record_of_version_5` is the expected failure
- Cost of the fix: Two bytes in such a record
