//! Closes one epoch from all directories, and finds out whether that covers every acknowledged write of its keys.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use epochkv_consensus::{
    Closing, DiskTrust, Epoch, EpochLog, Frontier, MemberIndex, MemberSet, NodeId, Report,
    ReportEntry,
};

use super::survey::{DirectorySurvey, SurveyedReplica};

/// The replicas of one epoch, each with the index of its directory.
pub(super) type EpochReplicas<'a> = [(usize, &'a SurveyedReplica)];

/// How to reach the end of an epoch from the state in one directory.
#[derive(Debug)]
pub(super) struct ClosedEpoch {
    pub directory_index: usize,
    /// That directory's log, with the instances of the others.
    pub log: EpochLog,
    pub closing: Closing,
    /// Why the result may lack acknowledged writes.
    pub defect: Option<String>,
    /// Why an older copy among the directories could hide an acknowledged write.
    pub unconfirmed_reason: Option<String>,
}

/// Closes the epoch of `replicas`, which are all of its replicas in `surveys`. With `are_latest`, no directory is an
/// older copy.
pub(super) fn close_epoch(
    replicas: &EpochReplicas,
    surveys: &[DirectorySurvey],
    are_latest: bool,
) -> ClosedEpoch {
    let logs: Vec<_> = replicas.iter().map(|(_, replica)| &replica.log).collect();
    let merge_logs = |replica: &SurveyedReplica| {
        let mut log = replica.log.clone();
        log.append_missing_instances(&logs);
        log
    };
    let close_with_quorum = || {
        let closing = select_closing(replicas, surveys, are_latest)?;
        if !logs.iter().all(|log| closing.contains_commits(log)) {
            return Err("the intact directories lack a write that another one has committed".into());
        }
        let usable = replicas.iter().filter(|(_, replica)| replica.trust != DiskTrust::Unusable);
        let (directory_index, log) = usable
            .map(|&(index, replica)| (index, merge_logs(replica)))
            .find(|(_, log)| log.holds_closing(&closing))
            .ok_or("no intact directory has the state of the latest epoch")?;
        let defect = closing.successors.iter().find_map(|epoch| {
            let reports = collect_reports(epoch, &[], surveys);
            let with_dropped_frame = list_members_with_dropped_frame(epoch, surveys);
            check_quorum(epoch, reports.keys().copied().collect())
                .and_then(|()| check_log_ends(epoch, &reports, with_dropped_frame, surveys))
                .err()
        });
        let epoch = log.get_epoch();
        let is_outdated = surveys.iter().any(|survey| {
            survey.commits.is_beyond_closing(epoch, &closing)
                || survey.has_epoch_beyond(epoch, &closing)
        });
        let defect = defect.or_else(|| {
            is_outdated.then(|| format!(
                "the intact directories lack a commit or a closing of range {} that another one has logged, so one of them is an older copy",
                epoch.range
            ))
        });
        let successors = closing.successors.iter().map(|successor| (successor, &[][..]));
        let unconfirmed_reason = (successors.chain([(epoch, replicas)]).filter(|_| !are_latest))
            .find_map(|(epoch, replicas)| describe_absent_members(epoch, replicas, surveys));
        Ok::<_, String>(ClosedEpoch { directory_index, log, closing, defect, unconfirmed_reason })
    };
    close_with_quorum().unwrap_or_else(|defect| {
        let (directory_index, log) = replicas
            .iter()
            .map(|&(index, replica)| (index, merge_logs(replica), replica.trust))
            .max_by_key(|(index, log, trust)| {
                let progress = [log.get_end(), log.get_executed()].map(count_instances);
                (progress, Reverse((*trust, *index)))
            })
            .map(|(index, log, _)| (index, log))
            .expect("an epoch is known from a replica");
        let closing = Closing::from_all_instances(&log, &logs);
        ClosedEpoch {
            directory_index,
            log,
            closing,
            defect: Some(defect),
            unconfirmed_reason: None,
        }
    })
}

pub(super) fn count_instances(end: Frontier) -> u64 {
    Frontier::default().count_until(end)
}

fn select_closing(
    replicas: &EpochReplicas,
    surveys: &[DirectorySurvey],
    are_latest: bool,
) -> Result<Closing, String> {
    let epoch = replicas[0].1.log.get_epoch();
    let reports = collect_reports(epoch, replicas, surveys);
    check_quorum(epoch, reports.keys().copied().collect())?;
    let with_dropped_frame = list_members_with_dropped_frame(epoch, surveys);
    check_log_ends(epoch, &reports, with_dropped_frame, surveys)?;
    let has_older_copy = has_origin_without_proposal(&reports, with_dropped_frame);
    let reports = Vec::from_iter(reports);
    let find_closing = |are_latest: bool| {
        let is_trusted = are_latest && !has_older_copy;
        let may_lack_records =
            if is_trusted { with_dropped_frame } else { epoch.get_all_members() };
        Closing::from_stopped_members(epoch, &reports, may_lack_records)
    };
    find_closing(are_latest).ok_or_else(|| {
        let cause = "the directories do not show which of two conflicting writes committed";
        match find_closing(true) {
            Some(_) => format!("{cause}; pass --latest-directories if none is an older copy"),
            None => cause.into(),
        }
    })
}

/// Returns whether one of `reports` has a proposal that its origin lacks, although that is not in `with_dropped_frame`. In
/// dependency order an origin syncs a proposal before it sends it, so its directory is then an older copy.
fn has_origin_without_proposal(
    reports: &BTreeMap<MemberIndex, Report>,
    with_dropped_frame: MemberSet,
) -> bool {
    reports.values().flat_map(|report| &report.entries).any(|ReportEntry { id, .. }| {
        !with_dropped_frame.contains(id.lane)
            && reports.get(&id.lane).is_some_and(|origin| !origin.end.covers(*id))
    })
}

fn list_members_with_dropped_frame(epoch: &Epoch, surveys: &[DirectorySurvey]) -> MemberSet {
    (surveys.iter().filter(|survey| survey.may_lack_frame(epoch)))
        .filter_map(|survey| epoch.find_member(survey.find_node()?))
        .collect()
}

/// Returns the usable report of each member of `epoch`. A member that has not reached the epoch reports an empty log.
fn collect_reports(
    epoch: &Epoch,
    replicas: &EpochReplicas,
    surveys: &[DirectorySurvey],
) -> BTreeMap<MemberIndex, Report> {
    let empty_log = EpochLog::new(epoch.clone(), 0);
    let earlier = surveys
        .iter()
        .filter_map(|survey| Some((survey, &empty_log, survey.find_trust_before(epoch)?)));
    let mut held: Vec<_> = replicas
        .iter()
        .map(|&(index, replica)| (&surveys[index], &replica.log, replica.trust))
        .collect();
    // Of several copies of one node's directory, the last one counts.
    held.sort_by_key(|(_, log, _)| (count_instances(log.get_end()), log.get_header().promised));
    let usable = earlier.chain(held).filter(|&(.., trust)| trust != DiskTrust::Unusable);
    usable
        .filter_map(|(survey, log, trust)| {
            Some((epoch.find_member(survey.find_node()?)?, Report::from_log(log, trust)))
        })
        .collect()
}

/// Checks that the `reports` still intersect every majority if the invalid last frames were damaged and not torn. If all
/// members report, no further directory could tell, but a single member's frame has no second copy.
fn check_log_ends(
    epoch: &Epoch,
    reports: &BTreeMap<MemberIndex, Report>,
    with_dropped_frame: MemberSet,
    surveys: &[DirectorySurvey],
) -> Result<(), String> {
    if let [member] = &epoch.members[..]
        && surveys.iter().any(|survey| {
            survey.find_node() == Some(member.node) && survey.may_lack_synced_frame(epoch)
        })
    {
        return Err(format!(
            "the log of node {}, the only member of range {}, may have lost its end; it is complete if a power loss has torn its last frame, or if it is from below cluster version 4 and its end was never damaged",
            member.node, epoch.range
        ));
    }
    let complete_count =
        reports.keys().filter(|&&member| !with_dropped_frame.contains(member)).count();
    let is_bare_majority = reports.len() == epoch.get_quorum_size();
    if (!is_bare_majority && complete_count >= epoch.get_quorum_size())
        || reports.len() == epoch.members.len()
    {
        return Ok(());
    }
    let mut nodes = surveys
        .iter()
        .filter(|survey| survey.may_lack_frame(epoch))
        .filter_map(DirectorySurvey::find_node);
    let is_reporter = |&node: &NodeId| {
        epoch.find_member(node).is_some_and(|member| reports.contains_key(&member))
    };
    match nodes.find(is_reporter) {
        Some(node) => Err(format!(
            "the log of node {node} may have lost its end, so epoch {} of range {} needs the directory of one more member",
            epoch.number, epoch.range
        )),
        None => Ok(()),
    }
}

/// Checks that the `reporters` of `epoch` intersect every majority. The error names the other members.
fn check_quorum(epoch: &Epoch, reporters: Vec<MemberIndex>) -> Result<(), String> {
    let Some(needed_count @ 1..) = epoch.get_quorum_size().checked_sub(reporters.len()) else {
        return Ok(());
    };
    Err(format!(
        "epoch {} of range {} needs the intact directories of {needed_count} more of the nodes {}",
        epoch.number,
        epoch.range,
        format_absent_nodes(epoch, &reporters)
    ))
}

/// Names the members of `epoch` without a usable report, if there are any. One of them may hold the only copy of a write
/// that a reporter had acknowledged before its directory returned to an older copy.
fn describe_absent_members(
    epoch: &Epoch,
    replicas: &EpochReplicas,
    surveys: &[DirectorySurvey],
) -> Option<String> {
    let reporters = Vec::from_iter(collect_reports(epoch, replicas, surveys).into_keys());
    (reporters.len() < epoch.members.len()).then(|| {
        format!(
            "an older copy of a directory could hide writes to range {}; add the intact directories of the nodes {}, or pass --latest-directories if none is an older copy",
            epoch.range,
            format_absent_nodes(epoch, &reporters)
        )
    })
}

fn format_absent_nodes(epoch: &Epoch, reporters: &[MemberIndex]) -> String {
    let absent = epoch.get_all_members().iter().filter(|member| !reporters.contains(member));
    Vec::from_iter(absent.map(|member| epoch.get_member(member).node.to_string())).join(", ")
}
