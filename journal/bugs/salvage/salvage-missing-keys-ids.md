# After a salvage, the request IDs of missing keys counted as unused

Found by an independent test of the [earlier fix](salvage-lost-request-records.md), by a model.

**Symptom.** A snapshot's header was damaged, so its keys were `missing`. In the restored cluster `resolve` cancelled an applied ID, and a retry executed.

**Cause.** Only the entry of a range file recorded a loss of request records, and missing keys have none.

**Fix.** The manifest's first entry records it for them. A restore adopts the IDs of all entries in every range.

**Test.** `ids_of_missing_keys_are_expired_after_a_salvage` fails without the fix.

**Cost.** The restore of such a backup expires unused earlier IDs of all keys, and needs cluster version 4.

## Record

- Class: A
- State: Fixed
- Test: `ids_of_missing_keys_are_expired_after_a_salvage`
- Cost of the fix: Unused earlier IDs expire
