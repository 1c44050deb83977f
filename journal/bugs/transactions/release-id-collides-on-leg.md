# Two releases with one request ID collide on a shared counter

Found by an independent test of the core, by a model.

**Symptom.** The second release gets `id_mismatch`, although it names another hold. Its units stay taken until a release with another ID, or the expiry.

**Cause.** A release is a transaction, and each part stores the client's ID.

**Fix.** None. The guide says to give each release its own ID. The third design was built and discarded; the others were judged by reading the code.

| Design | Why not |
|---|---|
| Derive the whole transaction's ID from the client's ID and the hold's key, always or after a mismatch | `resolve` of the client's ID on the hold would cancel that ID and report no effect, although the release had executed. A refusal would become a wrong answer. |
| Let a leg ignore a used ID | A repeated attempt is void because its ID is used. Without that check on a leg, it would depend on the hold's vote alone, and two records on the counter would share an ID. |
| Derive the ID of each leg, and keep the client's on the hold | It takes five lines, because each part has its own ID, and both releases then succeeded. But the manual lets a resolve name any key of a transaction. One on a counter answered `cancelled`, and the release executed afterwards. `resolve_on_a_counter_reports_or_cancels_a_release` now rejects that. |
| Derive it only on the legs that have reported a mismatch, in a further attempt | A resolve stays as it is, so this one looks sound. It needs the mismatch of each part in the result, and a new operation in the disk format. |

**Cost.** None.

## Record

- Class: C
- State: Open
- Test: `two_holds_on_one_counter_are_released_with_one_request_id`, an expected failure
