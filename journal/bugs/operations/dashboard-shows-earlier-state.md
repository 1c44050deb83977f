# The dashboard showed an earlier or a partial state in four cases

An independent test of the operator's reports and procedures, by a model, found it.

| Symptom | Cause | Fix |
|---|---|---|
| A move or a restart hid the reason for a range's protocol. | The details had only the opening of the latest epoch. | `/api/range` also reads the range's history, and returns the latest switch that chose the protocol. |
| The lookup of a blocked key said "healthy". | A range's health depended only on its voters. | A replica reports its count of stalled keys, and such a range is shown as stalled on that many keys. The page does not say whether the key in question is among them. |
| A stalled range's details said "healthy" while text in them was selected. | A selection pauses their updates. | A change of the health ends the selection. |
| The page of a paused node looked current for 11 s. | Only the request's timeout marked it as stale. | An answer that is 2 s later than one refresh interval marks it, and the request continues. A shorter timeout would never load the page of a large, slow cluster. |

## Record

- Class: C
- State: Fixed
- Test: `range_with_a_waiting_key_is_shown_as_stalled_although_all_members_vote`, and the last three tests of `dashboard.test.js`
- Cost of the fix: One query of the configuration log per lookup, per epoch of the range in the details, and per refresh while a selected range has no cell
