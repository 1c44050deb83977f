# A burst of transactions that check one common key took several round trips

Found by an independent test of the limit per key, by a model. No release had it.

**Symptom.** 1,000 transactions that each checked one unchanged key and wrote a record took 1,000 ms instead of 208.

**Cause.** Every conditional operation started with a limit of 8 in flight on its key. But if only one vote of each transaction waits, its key already knows the others, and decides them all without an exchange.

**Fix.** The initial limit applies only to a transaction with two conditional keys that others of its origin are using. In the simulator, a burst of 300 takes under 100 ms instead of 255. The finder's script was not repeated.

**Cost.** A chain through one conditional key and one sold-out counter has no limit until a proposer refuses a part.

**Test.** `burst_that_checks_one_common_key_takes_one_round_trip`.

## Record

- Class: C
- State: Fixed after 0.4.0
- Test: `burst_that_checks_one_common_key_takes_one_round_trip`
