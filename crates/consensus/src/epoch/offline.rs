//! Closes an epoch whose members have all stopped, from the logs on their disks.
//!
//! No member runs, so the closing needs no ballot. It follows the rules of a switch: the closing that a quorum may have
//! chosen is adopted, and otherwise the closing rule computes one from the reports.

use rustc_hash::FxHashMap;

use crate::{
    Closing, DiskTrust, Entry, Epoch, EpochLog, Frontier, InstanceId, MemberIndex, MemberSet,
    ProtocolKind, Record, Report, Status,
};

impl Closing {
    /// Returns the closing of `epoch` for the `reports` of at least a quorum, none of which is unusable, or `None` if
    /// they leave it ambiguous. It has successors only if a member had accepted it.
    ///
    /// No marker vouches for a copied directory, so every reporter counts as unverified. The operator has confirmed
    /// those outside `may_lack_records`, which decides only what is ambiguous otherwise.
    pub fn from_stopped_members(
        epoch: &Epoch,
        reports: &[(MemberIndex, Report)],
        may_lack_records: MemberSet,
    ) -> Option<Self> {
        let accepted = reports.iter().filter_map(|(_, report)| report.accepted.as_ref());
        if let Some((_, closing)) = accepted.max_by_key(|(ballot, _)| ballot) {
            return Some(Self::clone(closing));
        }
        let reporters: MemberSet = reports.iter().map(|&(member, _)| member).collect();
        let mut reports = reports.to_vec();
        reports.iter_mut().for_each(|(_, report)| report.trust = DiskTrust::Unverified);
        let presumed_intact = reporters.subtract(may_lack_records);
        Self::from_partly_intact_reports(epoch, &reports, presumed_intact, &mut |_| {})
    }

    /// Returns a closing that carries every instance of `log`, for an epoch without a quorum of reports.
    ///
    /// In dependency order an instance gets the dependencies that `log` or one of `other_logs` has as decided, and
    /// otherwise its initial ones. It may have been committed with others. An undecided instance also follows those of its
    /// key that any log has executed, so that the closing continues the history of each log.
    pub fn from_all_instances(log: &EpochLog, other_logs: &[&EpochLog]) -> Self {
        let is_executed = |id| other_logs.iter().chain([&log]).any(|log| log.is_executed(id));
        let mut executed_by_key = FxHashMap::<u64, Frontier>::default();
        for (id, entry) in log.iter_entries().filter(|&(id, _)| is_executed(id)) {
            executed_by_key.entry(entry.instance.proposal.key_hash).or_default()[id.lane] =
                id.index;
        }
        let carry_instance = |(id, entry): (InstanceId, &Entry)| {
            let copies = other_logs.iter().filter_map(|other| other.find_entry(id));
            let decided =
                copies.chain([entry]).find_map(|entry| entry.status.get_decided_dependencies());
            let executed = executed_by_key.get(&entry.instance.proposal.key_hash);
            let predecessors = executed.copied().filter(|_| !is_executed(id)).unwrap_or_default();
            (id, decided.unwrap_or(entry.instance.get_initial_dependencies().join(predecessors)))
        };
        let carried = (log.get_epoch().protocol == ProtocolKind::Dependency)
            .then(|| log.iter_entries().map(carry_instance).collect());
        Self {
            base: log.get_header().collected,
            end: log.get_end(),
            carried,
            successors: Vec::new(),
        }
    }

    /// Returns whether the closing contains every instance that `log` knows to be committed.
    pub fn contains_commits(&self, log: &EpochLog) -> bool {
        let is_committed =
            |entry: &Entry| entry.is_executed || matches!(entry.status, Status::Committed(_));
        self.end.covers_all(&log.get_header().collected)
            && log.iter_entries().all(|(id, entry)| !is_committed(entry) || self.contains(id))
    }
}

impl EpochLog {
    /// Appends copies of the instances of `other_logs`, which are logs of this epoch, that continue the lanes.
    pub fn append_missing_instances(&mut self, other_logs: &[&Self]) {
        let end =
            other_logs.iter().map(|other| other.get_end()).fold(self.get_end(), Frontier::join);
        for id in self.get_end().iter_until(end) {
            let entry = other_logs.iter().find_map(|other| other.find_entry(id));
            if let Some(entry) = entry.filter(|_| self.is_next(id)) {
                self.apply(Record::Append(id, Entry::new(entry.instance.clone(), Status::Copied)));
            }
        }
    }
}
