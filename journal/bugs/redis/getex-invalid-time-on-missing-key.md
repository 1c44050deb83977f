# `GETEX` with an invalid time failed on a missing key

Found by an independent test of the clients, by a model. `GETEX missing EX -1` gave an error, and Redis returns null.

**Cause.** The node checked the time while it parsed the command. Redis checks it only if the key exists.

**Fix.** Such a command is a read, whose reply is the error or null. A transaction or script with it is still refused as a whole, without effect.

## Record

- Class: C
- State: Fixed
- Test: `getex_with_an_invalid_time_fails_only_if_the_key_exists`
- Cost of the fix: The error takes a round trip.
