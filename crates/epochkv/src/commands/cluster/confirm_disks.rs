//! `cluster confirm-disks`: ends the stalls that only the possibility of a restored disk causes.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use epochkv_api::{NodeId, NodeStatus, Problem};
use epochkv_client::{AdminClient, find_unverified_disks};
use serde_json::json;

use crate::exit_status::ExitStatus;
use crate::output::{format_count, print_outcome};

/// The arguments of `cluster confirm-disks`.
#[derive(Debug, clap::Args)]
pub struct ConfirmDisksArguments {
    /// State that none of the listed nodes' data directories was restored from an older copy
    #[arg(long, conflicts_with = "restored")]
    none_restored: bool,
    /// State that these nodes' data directories, and no others, were restored from an older copy
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    restored: Vec<u32>,
}

pub(super) async fn run_confirm_disks(
    arguments: ConfirmDisksArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    let survey = admin.survey_cluster().await?;
    let restored: BTreeSet<_> = arguments.restored.into_iter().map(NodeId).collect();
    let is_unknown = |&&id: &&NodeId| survey.nodes.iter().all(|node| node.entry.info.id != id);
    if let Some(node) = restored.iter().find(is_unknown) {
        return Err(ExitStatus::Usage.into_error(format!("node {node} is not in the cluster")));
    }
    let Some(stall) = find_unverified_disks(survey.assess_ranges().1.iter()) else {
        let document = json!({"confirmed": [], "restored": []});
        print_outcome(is_json, document, "no range waits for a disk to be confirmed")?;
        return Ok(ExitStatus::Success);
    };
    let statuses = survey.nodes.iter().filter_map(|node| node.status.as_ref().ok());
    let statuses: Vec<_> = statuses.filter(|node| stall.nodes.contains(&node.info.id)).collect();
    if !arguments.none_restored && restored.is_empty() {
        return Err(ExitStatus::Refused.into_error(format_question(&stall, &statuses)));
    }
    for NodeStatus { info, boot, .. } in statuses {
        let node = admin.get_node(&info.grpc_address);
        let outcome = node.confirm_disk(*boot, restored.contains(&info.id)).await;
        outcome
            .with_context(|| format!("node {} is not confirmed; repeat the command", info.id))?;
    }
    let (restored, confirmed): (Vec<&NodeId>, Vec<_>) =
        stall.nodes.iter().partition(|node| restored.contains(node));
    let text = format!(
        "confirmed {} and rejected {}; `cluster status` shows when the ranges serve",
        format_count(confirmed.len(), "disk"),
        restored.len()
    );
    print_outcome(is_json, json!({"confirmed": confirmed, "restored": restored}), text)?;
    Ok(ExitStatus::Success)
}

/// Returns what the operator must find out, and the command for each answer.
fn format_question(stall: &Problem, statuses: &[&NodeStatus]) -> String {
    let suspects = statuses.iter().filter(|node| node.counters.contains_key("marker_distrusted"));
    let suspects = suspects.map(|node| {
        format!("\nNode {} has run on other data than its directory holds.", node.info.id)
    });
    format!(
        "{}. Nothing was changed.\n\
         Starting the missing nodes with their data also ends the stall. Otherwise, find out whether \
         one of these data directories was restored from a backup or a disk snapshot. A wrong answer \
         can lose acknowledged writes.{}\n  \
         None was:   epochkv cluster confirm-disks --none-restored\n  \
         Node N was: epochkv cluster confirm-disks --restored N",
        stall.message,
        suspects.collect::<String>()
    )
}
