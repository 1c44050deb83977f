//! `cluster status` and `cluster can-stop`. Both work without the configuration log.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use anyhow::Result;
use epochkv_api::{
    ClusterSummary, ClusterVersion, Finding, Health, NodeId, NodeStatus, Problem, ProblemKind,
    RangeId,
};
use epochkv_client::{
    AdminClient, NodeReport, RangeHealth, RangeReport, describe_ranges, find_unverified_disks,
};
use indicatif::BinaryBytes;
use serde_json::{Value, json};

use super::confirm_disks::{format_question, list_statuses};
use super::health::{Assessment, convert_range};
use super::print_problems;
use crate::commands::request_id::sum_permanent_ids;
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{format_count, join_items, print_json, print_line, print_table};

const SURVEY_INTERVAL: Duration = Duration::from_millis(200);
const MIN_SUMMARY_TIMEOUT: Duration = Duration::from_secs(3);

/// The arguments of `cluster status`.
#[derive(Debug, clap::Args)]
pub struct StatusArguments {
    /// Let the exit status and --wait depend only on whether this node is ready, and votes in all its ranges
    #[arg(long, value_name = "ID")]
    node: Option<u32>,
    #[command(flatten)]
    survey: SurveyArguments,
}

/// The arguments that `cluster status` and `cluster can-stop` share.
#[derive(Debug, clap::Args)]
struct SurveyArguments {
    /// Ask again for this long while the answer is negative; the default outlasts a switch
    #[arg(long, default_value = "1500ms", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    wait: Duration,
}

/// The arguments of `cluster can-stop`.
#[derive(Debug, clap::Args)]
pub struct CanStopArguments {
    /// The IDs of the nodes that would stop together
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<u32>,
    #[command(flatten)]
    survey: SurveyArguments,
}

/// Returns the first survey that passes `is_final`, or the last one within `timeout`.
async fn survey_until(
    admin: &AdminClient,
    timeout: Duration,
    is_final: impl Fn(&Assessment) -> bool,
) -> Result<Assessment> {
    let started_at = Instant::now();
    loop {
        let outcome = admin.survey_cluster().await.map(|survey| Assessment::new(survey, None));
        let is_done = outcome.as_ref().map_or_else(|error| !error.is_retryable(), &is_final);
        if is_done || started_at.elapsed() >= timeout {
            return Ok(outcome?);
        }
        tokio::time::sleep(SURVEY_INTERVAL).await;
    }
}

/// Returns a usage error unless all `nodes` are in the node list.
fn check_listed(nodes: &[NodeId], assessment: &Assessment) -> Result<()> {
    match nodes.iter().find(|&&id| assessment.find_node(id).is_none()) {
        Some(id) => Err(ExitStatus::Usage.into_error(format!("node {id} is not in the cluster"))),
        None => Ok(()),
    }
}

pub(super) async fn run_status(
    arguments: StatusArguments,
    admin: &AdminClient,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let (started_at, wait, node) =
        (Instant::now(), arguments.survey.wait, arguments.node.map(NodeId));
    let is_healthy = |assessment: &Assessment| match node {
        Some(node) => assessment.is_voting_everywhere(node),
        None => assessment.get_health() == Health::Healthy,
    };
    let is_final = |assessment: &Assessment| {
        is_healthy(assessment) || check_listed(node.as_slice(), assessment).is_err()
    };
    let mut assessment = survey_until(admin, wait, is_final).await?;
    check_listed(node.as_slice(), &assessment)?;
    let summary_timeout = match node {
        Some(_) => MIN_SUMMARY_TIMEOUT,
        None => wait.saturating_sub(started_at.elapsed()).max(MIN_SUMMARY_TIMEOUT),
    };
    let get_summary = async {
        loop {
            match admin.get_summary().await {
                Err(error) if error.is_retryable() => tokio::time::sleep(SURVEY_INTERVAL).await,
                result => return result,
            }
        }
    };
    let summary = tokio::time::timeout(summary_timeout, get_summary).await;
    let summary = summary.ok().and_then(Result::ok);
    if summary.is_none() {
        let message = format!("the configuration log did not answer in {summary_timeout:.0?}");
        let problem = Problem::new(ProblemKind::ConfigurationUnavailable, [], message);
        assessment = Assessment::new(assessment.survey, Some(problem));
    }
    let report = StatusReport { assessment, summary };
    match connection.json {
        true => print_json(&report.convert_report())?,
        false => report.print_report(connection)?,
    }
    Ok(ExitStatus::from_check(is_healthy(&report.assessment)))
}

struct StatusReport {
    assessment: Assessment,
    summary: Option<ClusterSummary>,
}

impl StatusReport {
    fn iter_key_ranges(&self) -> impl Iterator<Item = &RangeReport> {
        self.assessment
            .survey
            .ranges
            .iter()
            .filter(|range| range.route.range != RangeId::CONFIGURATION)
    }

    fn find_cluster_id(&self) -> Option<u64> {
        let mut statuses = self.assessment.survey.nodes.iter().flat_map(|node| &node.status);
        statuses.find_map(|status| status.cluster_id)
    }

    /// Returns the highest cluster version that a node reports.
    fn find_cluster_version(&self) -> Option<ClusterVersion> {
        let statuses = self.assessment.survey.nodes.iter().flat_map(|node| &node.status);
        statuses.map(|status| status.cluster_version).max()
    }

    /// Describes the cluster version, and the nodes whose release is older than another node's.
    fn describe_versions(&self) -> Option<String> {
        let version = self.find_cluster_version()?;
        let statuses = || self.assessment.survey.nodes.iter().flat_map(|node| &node.status);
        let newest = statuses().map(|status| status.supported_version).max()?;
        let outdated = statuses().filter(|status| status.supported_version < newest);
        let outdated = join_items(outdated.map(|status| status.info.id), ", ");
        let mut text = format!("Cluster version: {version}.");
        if version < newest {
            text += &format!(" It rises to {newest} once every node runs the new release.");
        }
        if !outdated.is_empty() {
            text += &format!(" Upgrade node {outdated}.");
        }
        Some(text)
    }

    fn count_protocols(&self) -> BTreeMap<&'static str, usize> {
        let mut counts = BTreeMap::new();
        for epoch in self.iter_key_ranges().filter_map(RangeReport::get_latest_epoch) {
            *counts.entry(epoch.protocol.get_name()).or_default() += 1;
        }
        counts
    }

    fn count_keys(&self) -> u64 {
        let get_key_count =
            |range: &RangeReport| range.replicas.values().map(|r| r.key_count).max();
        self.iter_key_ranges().filter_map(get_key_count).sum()
    }

    fn convert_report(&self) -> Value {
        let (ranges, problems) = (self.assessment.iter_ranges(), &self.assessment.problems);
        let unhealthy = ranges.filter(|(_, range)| range.health != Health::Healthy);
        let messages = problems.iter().filter(|p| !p.is_warning()).map(|problem| &problem.message);
        let (permanent_id_count, permanent_id_bytes) = sum_permanent_ids(&self.assessment.survey);
        json!({
            "health": self.assessment.get_health(),
            "cluster_id": self.find_cluster_id(),
            "cluster_version": self.find_cluster_version(),
            "range_count": self.iter_key_ranges().count(),
            "key_count": self.count_keys(),
            "permanent_id_count": permanent_id_count,
            "permanent_id_bytes": permanent_id_bytes,
            "protocols": self.count_protocols(),
            "configuration_log": self.summary.as_ref().map(|summary| json!({
                "replica_count": summary.replica_count,
                "entry_count": summary.entry_count,
                "switch_count": summary.switch_count,
                "unfinished_change_count": summary.unfinished_change_count,
            })),
            "nodes": self.assessment.survey.nodes.iter().map(convert_node).collect::<Value>(),
            "unhealthy_ranges": unhealthy.map(convert_range).collect::<Value>(),
            "problems": messages.collect::<Vec<_>>(),
            "findings": problems.iter().cloned().map(Finding::from).collect::<Vec<_>>(),
        })
    }

    fn print_report(&self, connection: &ConnectionOptions) -> io::Result<()> {
        let header = ["NODE", "REGION", "ADDRESS", "STATE", "STATUS", "VOTING", "DATA", "LOG"];
        print_table(header, self.assessment.survey.nodes.iter().map(format_node_row))?;
        print_line("")?;
        let protocols = self.count_protocols();
        print_line(format!(
            "{} in {} ({})",
            format_count(self.count_keys(), "key"),
            format_count(self.iter_key_ranges().count(), "range"),
            join_items(protocols.iter().map(|(name, count)| format!("{count} {name}")), ", "),
        ))?;
        if let (count @ 1.., bytes) = sum_permanent_ids(&self.assessment.survey) {
            print_line(format!("Permanent request IDs: {count} ({}).", BinaryBytes(bytes)))?;
        }
        if let Some(summary) = &self.summary {
            print_line(format!(
                "Replicas per range: {}. Switches: {}. Unfinished changes: {}.",
                summary.replica_count, summary.switch_count, summary.unfinished_change_count
            ))?;
        }
        self.describe_versions().map(print_line).transpose()?;
        let cluster_id = self.find_cluster_id().map_or("(unknown)".into(), |id| id.to_string());
        print_line(format!("Cluster {cluster_id} is {}", self.assessment.describe_health()))?;
        self.assessment.print_problems()?;
        if let Some(stall) = find_unverified_disks(self.assessment.ranges.iter()) {
            let statuses = list_statuses(&stall, &self.assessment.survey);
            let nodes = join_items(&stall.nodes, ", ");
            let question = format_question(&statuses, connection);
            print_line("")?;
            print_line(format!("The disks of node {nodes} await a confirmation."))?;
            question.lines().try_for_each(print_line)?;
        }
        Ok(())
    }
}

fn get_state_name(node: &NodeReport) -> String {
    format!("{:?}", node.entry.state).to_lowercase()
}

fn get_status_name(node: &NodeReport) -> &'static str {
    match &node.status {
        Ok(status) if status.is_ready => "ready",
        Ok(_) => "not-ready",
        Err(_) => "unreachable",
    }
}

fn format_node_row(node: &NodeReport) -> [String; 8] {
    let format_field =
        |format: fn(&NodeStatus) -> String| node.status.as_ref().map_or("-".into(), format);
    let info = &node.entry.info;
    [
        info.id.to_string(),
        info.region.clone(),
        info.grpc_address.clone(),
        get_state_name(node),
        get_status_name(node).into(),
        format_field(|status| format!("{}/{}", status.voting_replica_count, status.replica_count)),
        format_field(|status| BinaryBytes(status.data_bytes).to_string()),
        format_field(|status| BinaryBytes(status.log_bytes).to_string()),
    ]
}

fn convert_node(node: &NodeReport) -> Value {
    let (info, status) = (&node.entry.info, node.status.as_ref().ok());
    json!({
        "id": info.id,
        "region": info.region,
        "grpc": info.grpc_address,
        "state": get_state_name(node),
        "status": get_status_name(node),
        "replica_count": status.map(|status| status.replica_count),
        "voting_replica_count": status.map(|status| status.voting_replica_count),
        "cluster_version": status.map(|status| status.cluster_version),
        "supported_version": status.map(|status| status.supported_version),
        "data_bytes": status.map(|status| status.data_bytes),
        "log_bytes": status.map(|status| status.log_bytes),
    })
}

pub(super) async fn run_can_stop(
    arguments: CanStopArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    let nodes: Vec<_> = arguments.nodes.into_iter().map(NodeId).collect();
    let is_safe = |assessment: &Assessment| list_endangered_ranges(assessment, &nodes).is_empty();
    let assessment = survey_until(admin, arguments.survey.wait, is_safe).await?;
    check_listed(&nodes, &assessment)?;
    let ranges = list_endangered_ranges(&assessment, &nodes);
    let names = join_items(&nodes, ", ");
    if is_json {
        let endangered: Value = ranges.iter().copied().map(convert_range).collect();
        print_json(&json!({"can_stop": ranges.is_empty(), "endangered_ranges": endangered}))?;
    } else if ranges.is_empty() {
        print_line(format!("yes: every range keeps a voting majority without node {names}"))?;
    } else {
        print_line(format!("no: do not stop node {names}"))?;
        let healths = ranges.iter().map(|&(range, health)| (range.route.range, health));
        let groups = describe_ranges(healths, "would have no voting majority");
        print_problems(&groups.map(|(_, message)| message).collect::<Vec<_>>())?;
    }
    Ok(ExitStatus::from_check(ranges.is_empty()))
}

/// Returns the ranges that have no voting majority without `nodes`.
///
/// That includes the stalled ranges of other members. Until a move or a split is recorded, its former members can have the
/// only copy, and a node that does not answer does not show whether it is one of them.
fn list_endangered_ranges<'a>(
    assessment: &'a Assessment,
    nodes: &[NodeId],
) -> Vec<(&'a RangeReport, &'a RangeHealth)> {
    let is_endangered = |range| !assessment.survey.has_connected_majority(range, nodes);
    assessment.iter_ranges().filter(|&(range, _)| is_endangered(range)).collect()
}
