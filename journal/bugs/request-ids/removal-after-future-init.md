# A removal missed old IDs after `cluster init` under fast clocks

A remainder of row FC9. Found by an independent test of the operator's tools, by a model.

**Symptom.** After an initialization a year ahead, `request-id remove --older-than 5s` selected no ID that was written 12 s earlier.

**Cause.** The first horizon is the time of the initialization, and it never falls. A record's stamp is at least the horizon, because deltas select records by it, and a removal took the stamp for the first use.

**Fix.** At cluster version 4 a command has a new payload tag. If its horizon is over a minute ahead of its time, a removable record keeps that time too. A removal then takes the later of that first use
and the stamp less the horizon's lead over the expiry time (`compute_age_stamp_s`). The lead counts only while the horizon is ahead of the removal's time, so the correction of slow clocks ends it.

| Rejected option | Reason |
|---|---|
| Measure the age against the horizon alone | The horizon of an idle range is old, and catches up after the next write. That write's ID would look old. |
| Use the first use alone | Clocks that have stepped back look the same to a range, and their IDs would look old after the correction. |
| Start the horizon at 0 | Every delta would carry every permanent ID, and existing clusters stay as they are. |

**Limit.** Records from below cluster version 4 have no first use. They look younger by the clocks' error, like the IDs that were used while the clocks were ahead, and `--any-age` removes them.

**Tests.** `removal_by_age_selects_ids_of_a_cluster_that_was_initialized_a_year_ahead` in `crates/epochkv/tests/request_ids/removal.rs`, and
`age_counts_from_the_first_use_and_from_the_horizon_whichever_is_later` in `crates/kv/tests/id_removal.rs`.

**Cost.** 4 bytes per permanent or long-lived ID, only in a range whose horizon is ahead.

The expected failure for a record without a first use is `removal_selects_an_id_without_a_first_use_while_the_horizon_is_a_year_ahead`.

## Record

- Class: C
- State: Partly fixed at 0.3.0
- Test: `removal_by_age_selects_ids_of_a_cluster_that_was_initialized_a_year_ahead`
- Cost of the fix: 4 bytes per permanent or long-lived ID, only in a range whose horizon is ahead
- ID in the customer's list: FC9
