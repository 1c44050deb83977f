# A restart or a rebuild ended the exemption of version 1 request records

FB8. An independent test of the operator's tools, by a model, found it.

**Symptom.** After an upgrade from version 1 with many request records, every put was refused as `FULL` once a node had restarted at cluster version 2, or had been rebuilt.

**Cause.** The exemption was granted only by the start that raised the directory to version 2, and stored only from version 3 on. An emptied node never got one.

**Fix.** The exemption is stored at version 2 too. A donor that has one sends `PeerMessage::ExemptRecords` (version 4) to a member that requests a replica which it lacks.
Below version 4 the donor remembers the member, and sends the message at the rise.
That member exempts all of its records until its catch-ups have ended. From then on the exemption shrinks and ends as on any other node.

**Tests.** `request_records_of_an_import_stop_no_write_after_a_restart_at_version_2`, `request_records_of_an_import_stop_no_write_after_a_rebuild` and
`request_records_of_an_import_stop_no_write_after_a_rebuild_at_version_2` (`crates/epochkv/tests/upgrade/stored_data.rs`). Each fails without the fix.

**Cost.** Commit `9e211bb` cannot read a directory that this release has raised from version 1 and that has an exemption. A rebuilt node also exempts the records that were
written since the upgrade.

**Remaining case.** A node that is rebuilt below version 4 is full until the rise, because no earlier message can tell it that its records are exempt. It stays full if
each of its donors restarts in between. Emptying it once more ends that.

The expected failure for the remaining case is `node_that_is_rebuilt_at_version_2_is_not_full_before_the_rise`.

**Rejected for the remaining case.** Neither of these was implemented. A donor that sends `ExemptRecords` to all its peers at the rise would cover the restarts, but a peer that is
full of later records would exempt those, and exceed its memory bound. A rebuilt node that exempts its records unasked below version 4 has the same flaw in every cluster of version 2 or 3.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `request_records_of_an_import_stop_no_write_after_a_restart_at_version_2`
- Cost of the fix: Commit `9e211bb` cannot read a directory that this release has raised from version 1 and that has an exemption
- ID in the customer's list: FB8
