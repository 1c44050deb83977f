# Holds and tokens with prefixes

## Problem

A hold's key can be inside a token's prefixes while its counters are not. Such a token could confirm or extend the hold, and read the counters' keys in its value
([the bug](bugs/security/narrow-token-changes-wider-hold.md)).

## Confirming and extending

| Option | Outcome |
|---|---|
| Refuse the creation if any token covers the key and not the legs | Rejected. A later token is unknown, and one reader's token would break an application. |
| Read the hold first, as a release does | Rejected. It doubles the latency of a confirmation, and a hold that is created between the read and the write escapes. |
| Send a transaction with a further check | Rejected. Its fingerprint differs, so a retry across the upgrade or with another token would get `id_mismatch`. |
| **`OnCoveredHold`: the command carries the token's keys, outside its fingerprint** | Chosen. The replicas decide at its log position. It is an executed failure, `hold_mismatch`, and no refusal. |

## Reading

| Option | Outcome |
|---|---|
| The frontend removes a value that decodes as a hold | Rejected. Scans, watches and a transaction's results do not mark holds, and a user's value can decode as one. |
| Every client gets an empty value | Built first. The history checker then cannot tell which hold a read has seen: 12 tests failed, and making them pass would have weakened it. |
| **Every client gets the value without its legs** | Chosen. The manual already called it opaque, and the checker decodes the same ID as before. The ID grants nothing any more. |

A transaction's results are stored in request records, so existing logs must still give the whole value. Each payload of version 6 has a reservation, and that selects the new rule.
Gets, scans and watches store nothing, so an upgraded node applies it at once. Backups, exports with a snapshot and `hold show` have the legs; the first two need a token without prefixes.
