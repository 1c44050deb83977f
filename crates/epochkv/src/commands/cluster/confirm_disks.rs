//! `cluster confirm-disks`: ends the stalls that only the possibility of a restored disk causes.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use epochkv_api::{DiskTrust, Health, Member, NodeId, NodeStatus, Problem, RangeId, ReplicaStatus};
use epochkv_client::{AdminClient, Error, RangeReport, Survey, find_unverified_disks};
use serde_json::json;

use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{format_count, note_output_error, print_diagnostic, print_outcome};

const EARLIER_RESTORE_NOTE: &str = "A restore does not count if the node has since been rebuilt and has voted in \
     all its ranges, as it has if `cluster status` was healthy afterwards.";
const RESTORED_NODE_NOTE: &str = "While a restored node runs and is not rejected, start no other member: together they \
     can lose acknowledged writes.";

/// The arguments of `cluster confirm-disks`.
#[derive(Debug, clap::Args)]
pub struct ConfirmDisksArguments {
    /// State that none of the listed nodes' data directories was restored from an older copy since that node last
    /// voted in all its ranges
    #[arg(long, conflicts_with = "restored")]
    none_restored: bool,
    /// State that these nodes' data directories, and no others, were restored from an older copy since then. Their
    /// rejection is final
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    restored: Vec<u32>,
    /// The ID of the list of nodes that the statement is about, which the command prints without an option
    #[arg(long, value_name = "ID")]
    listing: Option<String>,
    /// Also confirm the nodes whose log ended in an invalid frame. If a disk has damaged that frame after its sync,
    /// this can lose acknowledged writes
    #[arg(long)]
    accept_dropped_frames: bool,
    /// State that no other machine keeps an original of a listed node's data directory. Without this, a node whose
    /// directory has run on another machine stays unverified
    #[arg(long)]
    originals_emptied: bool,
    /// Reject the --restored nodes even if a range then lacks a majority of usable disks among its answering members.
    /// Nodes that could serve outdated data without a confirmation, such as trusted ones, are rejected without this option.
    /// Unless enough other members return with their data, only a salvage or a backup recovers that range
    #[arg(long, requires = "restored")]
    accept_lost_majority: bool,
}

pub(super) async fn run_confirm_disks(
    arguments: ConfirmDisksArguments,
    admin: &AdminClient,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let survey = admin.survey_cluster().await?;
    let restored: BTreeSet<_> = arguments.restored.into_iter().map(NodeId).collect();
    let stall = find_unverified_disks(survey.assess_ranges().1.iter());
    let mut listed = stall.as_ref().map_or_else(Vec::new, |stall| list_statuses(stall, &survey));
    if let Some(stall) = &stall {
        let has_statement = arguments.none_restored || !restored.is_empty();
        if !has_statement || arguments.listing != Some(format_listing_id(&listed)) {
            let reason = match arguments.listing {
                _ if !has_statement => "",
                None => "--listing is required; ",
                Some(_) => "the nodes or their boots differ from those of --listing; ",
            };
            let question = format_question(&listed, connection);
            let message = format!("{reason}{}. Nothing was changed.\n{question}", stall.message);
            return Err(ExitStatus::Refused.into_error(message));
        }
    } else if restored.is_empty() {
        let document = json!({"confirmed": [], "restored": []});
        print_outcome(connection.json, document, "no range waits for a disk to be confirmed")?;
        return Ok(ExitStatus::Success);
    } else {
        // A node in `restored` may have been rebuilt since an earlier listing, and a rejection is irreversible.
        return Err(ExitStatus::Refused.into_error(format!(
            "--restored needs a current --listing, and there is none: no range waits for a disk to \
             be confirmed. Nothing was changed; see `cluster status`. {}",
            format_emptying_advice(&restored, &survey)
        )));
    }
    let restored_statuses = restored.iter().map(|&node| get_restored_status(node, &survey));
    let restored_statuses = restored_statuses.collect::<Result<Vec<_>>>()?;
    // The refusal protects only against a wrong statement, so it must never cost a write if the statement is true.
    if !arguments.accept_lost_majority && !can_count_unconfirmed(&restored_statuses, &survey) {
        check_remaining_majorities(&restored_statuses, &survey)?;
    }
    listed.retain(|node| !restored.contains(&node.info.id));
    let (moved, listed): (Vec<_>, Vec<_>) = listed
        .into_iter()
        .partition(|node| has_moved_directory(node) && !arguments.originals_emptied);

    // A confirmed node could otherwise form a majority with a restored one that is still trusted.
    let accepts_dropped_frames = arguments.accept_dropped_frames;
    let mut sender = StatementSender { admin, accepts_dropped_frames, has_effect: false };
    sender.send_statements(&restored_statuses, true).await?;
    if !restored.is_empty() {
        check_rejection(&restored, &survey, admin).await?;
    }
    sender.send_statements(&listed, false).await?;

    let (with_dropped_frame, confirmed): (Vec<_>, Vec<_>) =
        listed.into_iter().partition(|node| has_dropped_frame(node) && !accepts_dropped_frames);
    let unconfirmed = [with_dropped_frame, moved.clone()].concat();
    let text = format!(
        "confirmed {} and rejected {}; `cluster status` shows when the ranges serve",
        format_count(confirmed.len(), "disk"),
        restored.len(),
    );
    let list_ids = |nodes: &[&NodeStatus]| Vec::from_iter(nodes.iter().map(|node| node.info.id));
    let document = json!({
        "confirmed": list_ids(&confirmed),
        "restored": restored,
        "unconfirmed": list_ids(&unconfirmed),
    });
    note_output_error(print_outcome(connection.json, document, text));
    if !accepts_dropped_frames {
        format_dropped_frames(&unconfirmed).for_each(print_diagnostic);
    }
    format_moved_directories(&moved).for_each(print_diagnostic);
    Ok(ExitStatus::from_check(unconfirmed.is_empty()))
}

/// Returns the statuses of the nodes that `stall` lists.
pub(super) fn list_statuses<'a>(stall: &Problem, survey: &'a Survey) -> Vec<&'a NodeStatus> {
    let statuses = survey.nodes.iter().filter_map(|node| node.status.as_ref().ok());
    statuses.filter(|node| stall.nodes.contains(&node.info.id)).collect()
}

fn has_moved_directory(node: &NodeStatus) -> bool {
    node.counters.contains_key("directory_moved") && !node.counters.contains_key("original_emptied")
}

/// Returns a line for each of `nodes` that a statement confirms only with `--originals-emptied`.
fn format_moved_directories(nodes: &[&NodeStatus]) -> impl Iterator<Item = String> {
    nodes.iter().filter(|node| has_moved_directory(node)).map(|node| {
        format!(
            "The data directory of node {} has run on another machine. Empty the original there, if there \
             is one, or power that machine off. The node stays unverified without --originals-emptied.",
            node.info.id
        )
    })
}

fn has_dropped_frame(node: &NodeStatus) -> bool {
    node.counters.contains_key("log_frame_dropped")
}

/// Returns a line for each of `nodes` that a statement confirms only with `--accept-dropped-frames`.
fn format_dropped_frames(nodes: &[&NodeStatus]) -> impl Iterator<Item = String> {
    nodes.iter().filter(|node| has_dropped_frame(node)).map(|node| {
        format!(
            "The log of node {} may lack acknowledged writes: it ended in a torn or damaged frame, or it was \
             migrated from below cluster version 4 after a reboot. The latter is harmless unless a disk fault or an \
             interrupted copy has destroyed its end. The node stays unverified without --accept-dropped-frames.",
            node.info.id
        )
    })
}

/// Emptying is as final as a rejection, so it is advised only for nodes that a rejection could affect.
fn format_emptying_advice(restored: &BTreeSet<NodeId>, survey: &Survey) -> String {
    let may_be_outdated = |node: &&NodeId| match get_restored_status(**node, survey) {
        Ok(status) => {
            survey.iter_replicas(**node).any(|replica| is_rejected(**node, replica, &[status]))
        }
        Err(_) => true,
    };
    let format_step = |node| format!(" Stop node {node}, and empty its data directory.");
    match String::from_iter(restored.iter().filter(may_be_outdated).map(format_step)) {
        steps if steps.is_empty() => {
            "These nodes have no replica from before their start that could count, so leave them running.".into()
        }
        steps => format!("{RESTORED_NODE_NOTE} {EARLIER_RESTORE_NOTE} If the restore was later:{steps}"),
    }
}

/// Returns the status of a `node` that `--restored` names. It must run, or it could start later and count as intact.
fn get_restored_status(node: NodeId, survey: &Survey) -> Result<&NodeStatus> {
    let Some(report) = survey.nodes.iter().find(|report| report.entry.info.id == node) else {
        return Err(ExitStatus::Usage.into_error(format!("node {node} is not in the cluster")));
    };
    report.status.as_ref().map_err(|error| {
        ExitStatus::Refused.into_error(format!(
            "node {node} cannot be rejected, because it does not answer ({error}). Nothing was \
             changed. Empty its data directory, omit it from --restored, and repeat the command. \
             {RESTORED_NODE_NOTE}"
        ))
    })
}

/// Returns whether the rejection of the `restored` nodes makes this `replica` of `node` unusable.
fn is_rejected(node: NodeId, replica: &ReplicaStatus, restored: &[&NodeStatus]) -> bool {
    // A replica whose epoch names the running boot stays usable.
    replica.trust != DiskTrust::Unusable
        && restored.iter().any(|status| {
            status.info.id == node
                && !replica.epoch.members.contains(&Member { node, boot: Some(status.boot) })
        })
}

/// Returns whether the `restored` nodes can close an epoch without its acknowledged writes once other members start.
///
/// A trusted replica can, in any majority. Unverified replicas can if they are a majority, and all members answer.
fn can_count_unconfirmed(restored: &[&NodeStatus], survey: &Survey) -> bool {
    let mut rejected_counts = BTreeMap::<RangeId, usize>::new();
    restored.iter().map(|status| status.info.id).any(|node| {
        survey.iter_replicas(node).filter(|r| is_rejected(node, r, restored)).any(|replica| {
            let rejected_count = rejected_counts.entry(replica.epoch.range).or_default();
            *rejected_count += 1;
            replica.trust == DiskTrust::Trusted
                || *rejected_count >= replica.epoch.get_quorum_size()
        })
    })
}

/// Refuses a rejection of the `restored` nodes that takes a replica from a range, and leaves it no usable majority.
fn check_remaining_majorities(restored: &[&NodeStatus], survey: &Survey) -> Result<()> {
    let loses_majority = |range: &&RangeReport| {
        let usable = range.replicas.iter().filter(|(_, r)| r.trust != DiskTrust::Unusable);
        let (rejected, remaining): (Vec<_>, Vec<_>) =
            usable.partition(|&(&node, replica)| is_rejected(node, replica, restored));
        // After an interrupted move or split, a former replica can be the only copy.
        let rejects_former_replica = survey.former_replicas.iter().any(|(&(id, node), replica)| {
            (id == RangeId::CONFIGURATION) == (range.route.range == RangeId::CONFIGURATION)
                && replica.epoch.interval.overlaps(&range.route.interval)
                && is_rejected(node, replica, restored)
        });
        remaining.len() < range.get_quorum_size()
            && (!rejected.is_empty() || rejects_former_replica)
    };
    match survey.ranges.iter().filter(loses_majority).count() {
        0 => Ok(()),
        count => Err(ExitStatus::Refused.into_error(format!(
            "the rejection is final, and would leave {} without a majority of usable disks among the answering \
             members. Nothing was changed. {EARLIER_RESTORE_NOTE} If the restore was later, add \
             --accept-lost-majority, and then start the missing members",
            format_count(count, "range")
        ))),
    }
}

/// Sends the operator's statement to nodes, and reports no refusal after one of them has applied it.
struct StatementSender<'a> {
    admin: &'a AdminClient,
    accepts_dropped_frames: bool,
    has_effect: bool,
}

impl StatementSender<'_> {
    async fn send_statements(&mut self, nodes: &[&NodeStatus], is_restored: bool) -> Result<()> {
        for status @ NodeStatus { info, boot, .. } in nodes {
            let node = self.admin.get_node(&info.grpc_address);
            let outcome = match self.accepts_dropped_frames && !is_restored {
                // `run_confirm_disks` passes a moved directory only with `--originals-emptied`.
                accepts_dropped_frame if has_moved_directory(status) && !is_restored => {
                    node.confirm_moved_disk(*boot, accepts_dropped_frame).await
                }
                true => node.confirm_disk_with_dropped_frame(*boot).await,
                false => node.confirm_disk(*boot, is_restored).await,
            };
            if let Err(error) = outcome {
                let (status, progress) = match error {
                    Error::Refused(_) if !self.has_effect => (ExitStatus::Refused, "no node has"),
                    _ => (ExitStatus::Unknown, "some nodes may have"),
                };
                return Err(status.into_error(format!(
                    "the call to node {} failed ({error}), and {progress} applied the statement; \
                     run `cluster confirm-disks` again",
                    info.id
                )));
            }
            self.has_effect = true;
        }
        Ok(())
    }
}

/// Fails if one of the `restored` nodes still counts in an epoch that was stalled in the `earlier` survey.
async fn check_rejection(
    restored: &BTreeSet<NodeId>,
    earlier: &Survey,
    admin: &AdminClient,
) -> Result<()> {
    let ranges = earlier.ranges.iter().zip(earlier.assess_ranges().1);
    let stalled_epochs: BTreeMap<_, _> = ranges
        .filter(|(_, range)| range.health == Health::Stalled)
        .filter_map(|(report, _)| Some((report.route.range, report.get_latest_epoch()?.number)))
        .collect();
    let create_error = |cause: String| {
        ExitStatus::Unknown.into_error(format!(
            "the rejection could not be checked ({cause}), and no disk was confirmed; repeat the command"
        ))
    };
    let survey = admin.survey_cluster().await.map_err(|error| create_error(error.to_string()))?;
    for &node in restored {
        get_restored_status(node, &survey)
            .map_err(|_| create_error(format!("node {node} does not answer")))?;
        for replica in survey.ranges.iter().filter_map(|range| range.replicas.get(&node)) {
            let (range, number) = (replica.epoch.range, replica.epoch.number);
            if replica.trust != DiskTrust::Unusable && stalled_epochs.get(&range) >= Some(&number) {
                bail!(
                    "node {node} still counts in range {range}, so no disk was confirmed. Its \
                     running process has voted there, or is of an earlier release. If that process \
                     started after the restore and is of this release, omit the node from \
                     --restored. Otherwise restart it with this release, and repeat the command"
                );
            }
        }
    }
    Ok(())
}

/// Returns an ID of the running processes of `statuses`. Boot IDs are random, and a new data directory needs a new boot.
fn format_listing_id(statuses: &[&NodeStatus]) -> String {
    format!("{:016x}", statuses.iter().fold(0, |id, status| id ^ status.boot.0))
}

/// Returns what the operator must find out, and the command for each answer.
pub(super) fn format_question(statuses: &[&NodeStatus], connection: &ConnectionOptions) -> String {
    let suspects = statuses.iter().filter(|node| node.counters.contains_key("marker_distrusted"));
    let suspects = suspects.map(|node| {
        format!(
            "\nNode {} has run on other data than its directory holds. That follows a restore from an \
             older copy, but can also follow a rebuild from an empty directory, which alone is no \
             reason for --restored.",
            node.info.id
        )
    });
    let conditions = format_dropped_frames(statuses).chain(format_moved_directories(statuses));
    let conditions = conditions.map(|line| format!("\n{line}"));
    let mut command = format!(
        "epochkv cluster confirm-disks{} --listing {}",
        connection.format_arguments(),
        format_listing_id(statuses)
    );
    if statuses.iter().any(|node| has_moved_directory(node)) {
        command.push_str(" --originals-emptied");
    }
    let mut question = format!(
        "Find out whether the data directory of one of these nodes, or of another running member, was \
         restored from a backup or a disk snapshot. {EARLIER_RESTORE_NOTE} A wrong answer can lose \
         acknowledged writes. {RESTORED_NODE_NOTE} Otherwise, starting the missing nodes with their \
         data also ends the stall. If a node runs on a copy of its directory or a clone of its \
         machine, empty the original first: its start can lose them too.{}\n  \
         None was:   {command} --none-restored\n  \
         Node N was: {command} --restored N",
        suspects.chain(conditions).collect::<String>()
    );
    if statuses.iter().any(|node| has_dropped_frame(node)) {
        question += &format!(
            "\n  None was, and you accept the loss of a dropped frame: {command} --none-restored \
             --accept-dropped-frames"
        );
    }
    question
}
