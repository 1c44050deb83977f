//! Scripted schedules: one for each bug in `journal/simulator-findings.md`, and the hazards of lease reads.

mod abandoned_moves;
mod clock_jumps;
mod closed_epochs;
mod contention;
mod damaged_files;
mod directory;
mod disks;
mod forwarding;
mod forwarding_in_moves;
mod full_disk_images;
mod id_lifetime;
mod id_removal;
mod key_changes;
mod lease_variants;
mod leases;
mod moves;
mod overlay;
mod rebuilds;
mod request_ids;
mod restores;
mod salvage;
mod scripts;
mod slow_nodes_in_moves;
mod splits;
mod switches;
mod transfers;
