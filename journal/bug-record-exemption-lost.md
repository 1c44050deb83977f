# A restart or a rebuild ended the exemption of version 1 request records

FB8. An independent test of the operator's tools, by a model, found it.

**Symptom.** After an upgrade from version 1 with many request records, every put was refused as `FULL` once a node had restarted at cluster version 2, or had been rebuilt.

**Cause.** The exemption was granted only by the start that raised the directory to version 2, and stored only from version 3 on. An emptied node never got one.

**Fix.** The exemption is stored at version 2 too. A donor that has one sends `PeerMessage::ExemptRecords` (version 4) to a member that requests a replica which it lacks.
That member exempts all of its records until its catch-ups have ended. From then on the exemption shrinks and ends as on any other node.

**Tests.** `request_records_of_an_import_stop_no_write_after_a_restart_at_version_2` and `request_records_of_an_import_stop_no_write_after_a_rebuild`
(`crates/epochkv/tests/upgrade/stored_data.rs`). Both fail without the fix.

**Cost.** Commit `9e211bb` cannot read a directory that this release has raised from version 1 and that has an exemption. A rebuilt node also exempts the records that were
written since the upgrade. A node that is rebuilt before all nodes are upgraded gets no exemption.
