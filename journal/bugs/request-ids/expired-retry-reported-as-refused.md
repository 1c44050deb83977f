# A write that a peer had applied could be reported as refused

Found by reading, in an independent test of the fixes, by a model. It was not reproduced on running nodes.

**Cause.** A node turns *expired* into a refusal if its own wrong time gave the write its generated ID, and no other attempt is open. It counts a forwarded write as one attempt. But the peer can make
several: one that applies and whose outcome is lost, and a later one that finds the ID expired. A client that resends a refused write without an ID would apply it twice.

**Fix.** A node with more than one open attempt answers its peer with "unknown" instead of *expired*.

**Second case.** Another independent test, by a model, found by reading that a full replica answers from a read, which is no open attempt. After one lost attempt that read could find the ID expired with a count of
one, and the caller got *expired* or a refusal. Now any open attempt makes the answer unknown once the write has had such a read. Clients get the same answer as peers for an ID with a lifetime.

**Test.** `caller_gets_an_unknown_outcome_if_only_a_later_attempt_found_the_id_expired` in `crates/node/src/requests/generated_ids.rs`. It covers the rule, not the whole schedule.

**Cost.** An expired ID that is forwarded during a switch can take one more retry.

## Record

- Class: A
- State: Fixed
- Test: `caller_gets_an_unknown_outcome_if_only_a_later_attempt_found_the_id_expired`
- Cost of the fix: An expired ID that is forwarded during a switch can take one more retry
