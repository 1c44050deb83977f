# A key refused transactions while its leader alone could not hear another range

Found by an independent test of transactions, by a model.

**Symptom.** With the links from one range into the leader of another cut, one acknowledged transaction made its key refuse 27 of 27 later ones.

**Cause.** The votes and the inquiries between the leader and the other range were dropped, and only the leader settles.

**Fix.** Both take a relay, and a replica that suspects all members of a range still asks them. See [Detours](../../transaction-routing.md).

**Cost.** None beyond that of the relays.

**Test.** `key_serves_while_one_replica_cannot_hear_the_other_range`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `key_serves_while_one_replica_cannot_hear_the_other_range`
