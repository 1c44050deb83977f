# After an unrecorded move, a node removed the last copy of acknowledged writes

FA6. An independent test that damaged each file once, by a model, found it.

**Symptom.** A range had moved to a node while the configuration log was down, and its snapshot there was then damaged. Five seconds after its start the node removed the
set-aside file and the remnant, and `salvage` lost the writes since the move.

**Cause.** The node checked only that it voted in the ranges that the directory assigned to it. The directory still named the previous holder.

**Fix.** A start reads the range, the epoch and the keys of each remnant. The files stay until, for all keys of every remnant, the node votes or the directory has a route from a later epoch, and until no
quarantined or unusable member replica is left. A remnant whose epoch is unknown, or that cannot be read, is superseded only by a vote.

**Tests.** `remnant_stays_until_the_directory_has_a_later_route` (`crates/node/tests/last_copies.rs`), which fails without the fix.

**Cost.** The files stay until an operator removes them if a remnant's epoch is unknown and its range has left the node, and until the range's next move or split if the remnant
is that of an abandoned move's target.

**Limit.** A snapshot whose header is damaged gives no remnant, so its file is still removed by the directory alone. `salvage` can read nothing of it.
