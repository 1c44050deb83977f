//! The client commands, run as processes against clusters of real processes.

mod backup;
mod backup_chains;
mod backup_failed_runs;
mod backup_faults;
mod backup_s3;
mod backup_s3_faults;
mod cluster;
mod cluster_identity;
mod data;
mod histories;
mod import_export;
mod import_rollback;
mod membership_guards;
mod problem_reports;
mod proxy;
mod range;
mod runner;
mod salvage;
mod slow_link;
mod snapshots;
mod transactions;
mod watch;
