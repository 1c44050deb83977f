# A write that a peer had applied could be reported as refused

Found by reading, in an independent test of the fixes, by a model. It was not reproduced on running nodes.

**Cause.** A node turns *expired* into a refusal if its own wrong time gave the write its generated ID, and no other attempt is open. It counts a forwarded write as one attempt. But the peer can make
several: one that applies and whose outcome is lost, and a later one that finds the ID expired. A client that resends a refused write without an ID would apply it twice.

**Fix.** A node with more than one open attempt answers its peer with "unknown" instead of *expired*.

**Test.** `caller_gets_an_unknown_outcome_if_only_a_later_attempt_found_the_id_expired` in `crates/node/src/requests/generated_ids.rs`. It covers the rule, not the whole schedule.

**Cost.** An expired ID that is forwarded during a switch can take one more retry.
