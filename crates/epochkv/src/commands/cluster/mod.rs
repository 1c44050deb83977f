//! `cluster`: inspects the cluster and changes its membership.

mod confirm_disks;
mod executed_changes;
mod health;
mod membership;
mod status;

use std::time::Duration;

use anyhow::Result;
use epochkv_client::{AdminClient, VerificationFailure};
use serde_json::json;

use super::range::EpochPrinter;
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{format_count, print_json, print_line};
use crate::progress::WaitArguments;

/// The largest count of problems that the text output lists. JSON lists all.
const MAX_LISTED_COUNT: usize = 20;

/// A subcommand of `cluster`.
#[derive(Debug, clap::Subcommand)]
pub enum ClusterCommand {
    /// Print the nodes and the ranges' health; the exit status is 1 unless the cluster is healthy
    ///
    /// It prints each problem with the nodes that cause it, and what to do. Warnings leave the exit status 0.
    Status(status::StatusArguments),
    /// Print the latest epochs of all ranges, oldest first
    Events {
        /// The largest count of epochs
        #[arg(long, default_value_t = 50, value_name = "COUNT")]
        limit: u32,
    },
    /// Hash every replica at one point of its range's history, and compare the hashes
    ///
    /// The exit status is 0 only if all hashes are present and equal.
    Verify {
        /// Report a replica as missing after this time without progress
        #[arg(long, default_value = "20s", value_name = "DURATION")]
        #[arg(value_parser = humantime::parse_duration)]
        stall_timeout: Duration,
    },
    /// Make a new cluster of the running, empty nodes that --endpoints names
    ///
    /// The exit status is 3 if a node is unreachable, is in a cluster or has the files of one, has a seed that is no
    /// endpoint, or has a configured `cluster_id`. It is 4 if only some nodes may have stored the new cluster.
    Init(membership::InitArguments),
    /// Add running, empty nodes, and wait until they have their share of the replicas
    ///
    /// It also makes draining nodes active again. Like `drain` and `remove`, it waits up to --timeout for a node at a
    /// given address to start, and refuses a process whose ID belongs to another address. After the first change, any
    /// failure has status 4 and names the changes; run the command again.
    Add(membership::ChangeArguments),
    /// Move all replicas off nodes; `cluster add` undoes this
    ///
    /// It refuses if fewer active nodes than the replica count would remain.
    Drain(membership::ChangeArguments),
    /// Drain nodes, and retire their IDs
    ///
    /// It refuses if fewer active nodes than the replica count would remain.
    Remove(membership::ChangeArguments),
    /// Check that every range keeps a voting majority without these nodes
    ///
    /// The members of that majority must all reach each other. Nodes that are shutting down count as stopped, and the
    /// target of a running move counts as a member. The command reserves nothing, so two operators must not act on its
    /// answer at the same time.
    CanStop(status::CanStopArguments),
    /// Permanently fence the ID of a node whose disk is gone, and rebuild its replicas
    ///
    /// Without --force it refuses a node that votes or holds a trusted or unverified replica. It also refuses a silent
    /// node if, after --timeout, a peer still reaches it or none of its peers answers.
    DeclareLost(membership::DeclareLostArguments),
    /// End a stall after reboots, by stating whether a data directory was restored from an older copy
    ///
    /// Without an option it changes nothing, lists the nodes in question, and exits with status 3 if there are any. A
    /// statement about them needs the ID of that listing. While no node is listed, --restored is refused. The status is
    /// 1 if a listed node stays unconfirmed, and 4 if a call fails after a possible effect.
    ConfirmDisks(confirm_disks::ConfirmDisksArguments),
}

/// Runs one subcommand of `cluster`.
pub async fn run_cluster_command(
    command: ClusterCommand,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    // No check of `--region`: `init` and `status --wait` can start before any node answers.
    let (admin, is_json) = (&connection.create_admin()?, connection.json);
    match command {
        ClusterCommand::Status(arguments) => status::run_status(arguments, admin, connection).await,
        ClusterCommand::Events { limit } => {
            let entries = admin.list_events(limit).await?;
            EpochPrinter::load(admin, is_json).await?.print_history(&entries)?;
            Ok(ExitStatus::Success)
        }
        ClusterCommand::Verify { stall_timeout } => {
            run_verify(WaitArguments { stall_timeout }, admin, is_json).await
        }
        ClusterCommand::Init(arguments) => membership::run_init(arguments, admin, is_json).await,
        ClusterCommand::Add(arguments) => membership::run_add(arguments, admin, is_json).await,
        ClusterCommand::Drain(arguments) => membership::run_drain(arguments, admin, is_json).await,
        ClusterCommand::Remove(arguments) => {
            membership::run_remove(arguments, admin, is_json).await
        }
        ClusterCommand::CanStop(arguments) => status::run_can_stop(arguments, admin, is_json).await,
        ClusterCommand::ConfirmDisks(arguments) => {
            confirm_disks::run_confirm_disks(arguments, admin, connection).await
        }
        ClusterCommand::DeclareLost(arguments) => {
            membership::run_declare_lost(arguments, admin, is_json).await
        }
    }
}

async fn run_verify(wait: WaitArguments, admin: &AdminClient, is_json: bool) -> Result<ExitStatus> {
    let verification =
        wait.run_with_progress("hashing", async |wait| admin.verify_replicas(wait).await).await?;
    let failures: Vec<_> =
        verification.failures.iter().map(VerificationFailure::to_string).collect();
    let ranges = format_count(verification.range_count, "range");
    if is_json {
        print_json(&json!({
            "ok": verification.is_passed(),
            "range_count": verification.range_count,
            "replica_count": verification.replica_count,
            "failures": failures,
        }))?;
    } else if verification.is_passed() {
        let replica_count = verification.replica_count;
        print_line(format!("OK: all {replica_count} replicas of {ranges} are present and equal"))?;
    } else {
        print_line(format!("FAILED: {} of {ranges}", failures.len()))?;
        print_problems(&failures)?;
    }
    Ok(ExitStatus::from_check(verification.is_passed()))
}

fn print_problems(problems: &[String]) -> std::io::Result<()> {
    for problem in problems.iter().take(MAX_LISTED_COUNT) {
        print_line(format!("  {problem}"))?;
    }
    match problems.len().saturating_sub(MAX_LISTED_COUNT) {
        0 => Ok(()),
        omitted_count => print_line(format!("  and {omitted_count} more; --json lists all")),
    }
}
