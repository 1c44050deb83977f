# After an unrecorded move, a node removed the last copy of acknowledged writes

FA6. An independent test that damaged each file once, by a model, found it.

**Symptom.** A range had moved to a node while the configuration log was down, and its snapshot there was then damaged. Five seconds after its start the node removed the
set-aside file and the remnant, and `salvage` lost the writes since the move.

**Cause.** The node checked only that it voted in the ranges that the directory assigned to it. The directory still named the previous holder.

**Fix.** A start reads the range, the epoch and the keys of each remnant. The files stay until, for all keys of every remnant, the node votes or the directory has a route from a later epoch, and until no
quarantined or unusable member replica is left. A remnant whose epoch is unknown, or that cannot be read, is superseded only by a vote. So is a key range's snapshot that gave no remnant, because its header is damaged: `salvage` reads nothing of it,
but its chunks may be the last copy. A model's review found that an older `<id>.salvaged` counted as the remnant of such a snapshot, so a start now reads the header of each set-aside snapshot.

**Tests.** `remnant_stays_until_the_directory_has_a_later_route`, `earlier_remnant_does_not_stand_for_a_snapshot_with_a_damaged_header` and `snapshot_with_a_damaged_header_stays_until_the_node_votes_in_its_range`
(`crates/node/tests/last_copies.rs`), which fail without the fix.

**Cost.** The files stay until an operator removes them if a remnant's or a snapshot's epoch is unknown and its range has left the node or was split, and until the range's next move or split if the remnant
is that of an abandoned move's target.

## Record

- Class: A
- State: Fixed
- Test: `remnant_stays_until_the_directory_has_a_later_route`
- Cost of the fix: See the entry
- ID in the customer's list: FA6
