//! Merges the states of an interval that no majority determines.
//!
//! [`Store::merge_states`] needs prefixes of one history. A log's unexecuted commands may have been dropped by the closing
//! of their epoch, and replicas hold different ones. So all sources of an epoch execute the same closing, and without a
//! known closing only the latest epoch executes any.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochkv_consensus::{Closing, EpochLog, EpochNumber, ProtocolKind, RangeId};
use epochkv_kv::Store;

use super::{DirectorySurvey, SalvagedRange};

/// What all directories hold of one epoch number of a range.
#[derive(Debug, Default)]
struct EpochEvidence {
    logs: Vec<EpochLog>,
    closing: Option<Arc<Closing>>,
}

/// The logs and the chosen closings of all directories.
#[derive(Debug, Default)]
pub(super) struct SurveyedEpochs(BTreeMap<(RangeId, EpochNumber), EpochEvidence>);

impl SurveyedEpochs {
    pub fn new(surveys: &[DirectorySurvey]) -> Self {
        let mut epochs = Self::default();
        let remnants = surveys.iter().flat_map(|survey| &survey.remnants);
        let replica_logs =
            surveys.iter().flat_map(|survey| &survey.replicas).map(|replica| &replica.log);
        for log in replica_logs.chain(remnants.clone().flat_map(|remnant| &remnant.history.logs)) {
            let epoch = log.get_epoch();
            epochs.0.entry((epoch.range, epoch.number)).or_default().logs.push(log.clone());
        }
        for (range, number, closing) in remnants.flat_map(|remnant| &remnant.history.closings) {
            epochs.add_closing(*range, *number, closing.clone());
        }
        epochs
    }

    /// Notes the `closing` of epoch `number` of `range`, unless one is known.
    pub fn add_closing(&mut self, range: RangeId, number: EpochNumber, closing: Arc<Closing>) {
        self.0.entry((range, number)).or_default().closing.get_or_insert(closing);
    }

    /// Executes the commands of the epoch of `range` that belong to the merged history. With `is_superseded`, another
    /// source has a later epoch of the keys.
    pub fn execute_tail(&self, range: &mut SalvagedRange, is_superseded: bool) {
        let Some(mut log) = range.history.logs.first().cloned() else { return };
        let epoch = log.get_epoch().clone();
        let evidence = &self.0[&(epoch.range, epoch.number)];
        let logs = Vec::from_iter(evidence.logs.iter().filter(|log| *log.get_epoch() == epoch));
        log.append_missing_instances(&logs);
        let has_single_lane = matches!(epoch.protocol, ProtocolKind::MultiPaxos { .. });
        let closing = match evidence.closing.as_deref() {
            Some(closing) if !closing.contains_commits(&log) => None,
            Some(closing) if log.holds_closing(closing) => Some(closing.clone()),
            Some(closing) => has_single_lane.then(|| Closing {
                base: log.get_header().collected,
                end: closing.end.meet(log.get_end()),
                ..closing.clone()
            }),
            None if is_superseded => None,
            // With several lanes, a command that this log lacks may precede those that it has.
            None => Some(Closing::from_all_instances(&log, &logs)).filter(|closing| {
                has_single_lane || logs.iter().all(|log| closing.contains_commits(log))
            }),
        };
        range.history.is_tentative = !has_single_lane
            && evidence.closing.is_none()
            && closing.as_ref().is_some_and(|closing| closing.end != log.get_executed());
        range.execute_closing(log, closing.as_ref());
    }
}

impl SalvagedRange {
    /// Merges `other` into this range. Both have the same single interval.
    pub(super) fn merge_range(&mut self, other: &Self) {
        let ranges = [&*self, other];
        // The latest state has every request record unless it has lost some. An unknown epoch may be the latest.
        let [own_progress, other_progress] = ranges.map(|Self { description, store, .. }| {
            let horizon_s = store.find_expired_ids(0).map_or(0, |_| description.horizon_s);
            let number = description.epoch_number;
            (number.0 == 0, number, description.command_count, horizon_s)
        });
        // A damaged snapshot can have writes beyond the readable part of its log, so the keys count too.
        let may_lack_records = (own_progress.3 == 0 && self.store.has_later_key(&other.store))
            || (other_progress.3 == 0 && other.store.has_later_key(&self.store));
        let states = ranges.map(|range| (&range.store, range.description.horizon_s));
        let are_tentative = ranges.map(|range| range.history.is_tentative);
        self.store =
            Store::merge_tentative_states(states, are_tentative, &self.description.intervals[0]);
        self.history.is_tentative = are_tentative.contains(&true);
        let own = &mut self.description;
        (_, own.epoch_number, own.command_count, own.horizon_s) = own_progress.max(other_progress);
        if may_lack_records {
            own.horizon_s = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use epochkv_kv::{Command, CommandTime, Condition, DiscardingSink, Operation, encode_command};

    use super::super::SalvageDescription;
    use super::*;

    /// Returns the state after `put_count` puts of one key, whose log shows `command_count` commands.
    fn create_range(put_count: u32, command_count: u64, horizon_s: u32) -> SalvagedRange {
        let mut store = Store::create_first(1000);
        for index in 0..put_count {
            let (value, condition) = (index.to_string().into(), Condition::Always);
            let operation = Operation::Put { value, condition, returns_previous: false };
            let request_id = format!("id-{index}").into();
            let mut payload = Vec::new();
            encode_command(&Command { key: "key".into(), request_id, operation }, &mut payload);
            let time = CommandTime::with_first_use(1000, 1000);
            store.apply_command(&payload, time, &mut DiscardingSink).unwrap();
        }
        let description = SalvageDescription {
            range: RangeId(1),
            epoch_number: EpochNumber(1),
            command_count,
            horizon_s,
            intervals: vec![Default::default()],
            defect: None,
        };
        SalvagedRange { description, store, history: Default::default() }
    }

    #[test]
    fn merge_lacks_records_if_a_state_that_lacks_some_has_a_later_key_despite_a_shorter_log() {
        for (put_count, expected_horizon_s) in [(1, 1000), (2, 1000), (3, 0)] {
            let (intact, damaged) = (create_range(2, 2, 1000), create_range(put_count, 1, 0));
            for (mut merged, other) in [(intact.clone(), &damaged), (damaged.clone(), &intact)] {
                merged.merge_range(other);
                assert_eq!(
                    merged.description.horizon_s, expected_horizon_s,
                    "put_count {put_count}"
                );
            }
        }
    }
}
