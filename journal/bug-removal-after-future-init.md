# A removal misses old IDs after `cluster init` under fast clocks

Open; a remainder of row FC9. Found by an independent test of the operator's tools, by a model.

**Symptom.** After an initialization a year ahead, `request-id remove --older-than 5s` selects no ID that was written 12 s earlier. `--any-age` removes them.

**Cause.** The first horizon is the time of the initialization, and it never falls. A record's stamp is at least the horizon, because deltas select records by it, and a removal takes the stamp for the first use.

| Option, none built | Verdict |
|---|---|
| Measure the age against the horizon | The horizon of an idle range is old, and catches up after the next write. That write's ID would look old, and could execute twice. |
| Start the horizon at 0 | Every delta would carry every permanent ID, and existing clusters stay as they are. |
| A second stamp in each permanent record | Sound for new records. It changes the record's encoding in stores and backups. |

The expected failure is `tests/known_issues/tools/removal_after_future_init.py`.
