//! Request IDs on real processes: under wrong wall clocks, at the data limit, and their removal.

mod clock_jumps;
mod cluster;
mod generated_ids;
mod outcomes;
mod removal;
mod restore_conflicts;
mod restores;
mod salvages;
mod skipped_writes;
