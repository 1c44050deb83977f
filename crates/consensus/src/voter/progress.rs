//! The collected prefix and the horizon floor, from the members' progress messages.

use super::Votes;
use crate::{EpochLog, Frontier, Host, MAX_MEMBERS, MemberIndex, Message, Record};

/// The time between two progress messages of a range, below [`MAX_UNREPORTED_BYTES`]. It trades messages for retained entries.
const PROGRESS_INTERVAL_US: u64 = 400_000;
/// Reports are due at multiples of this, so that those of many ranges share a sync and a frame.
const PROGRESS_GRID_US: u64 = 100_000;
/// The executed payload size at which a report is sent earlier, so that retained entries do not grow with the write rate.
const MAX_UNREPORTED_BYTES: usize = 1 << 20;

/// What each member has reported, this one included.
#[derive(Clone, Debug, Default)]
pub(super) struct Progress {
    executed: [Frontier; MAX_MEMBERS],
    horizons_s: [u32; MAX_MEMBERS],
    has_new_report: bool,
    next_report_us: u64,
    /// The reads started here since the last report.
    pub read_count: u32,
    /// The payload size of the commands executed since the last report.
    pub executed_bytes: usize,
}

impl Progress {
    pub fn record_report(&mut self, member: MemberIndex, executed: Frontier, horizon_s: u32) {
        self.executed[usize::from(member)] = executed;
        self.horizons_s[usize::from(member)] = horizon_s;
        self.has_new_report = true;
    }

    /// Reports this replica's progress if that is due. Returns the time at which a postponed report is due.
    pub fn send_report(
        &mut self,
        log: &EpochLog,
        votes: &Votes,
        host: &mut dyn Host,
    ) -> Option<u64> {
        let (executed, horizon_s) = (log.get_executed(), host.get_horizon_s());
        // The horizon changes only when a command executes.
        if executed == self.executed[usize::from(votes.own_index)] && self.read_count == 0 {
            return None;
        }
        if host.get_time_us() < self.next_report_us && self.executed_bytes < MAX_UNREPORTED_BYTES {
            return Some(self.next_report_us);
        }
        self.next_report_us =
            (host.get_time_us() + PROGRESS_INTERVAL_US) / PROGRESS_GRID_US * PROGRESS_GRID_US;
        self.executed_bytes = 0;
        let read_count = std::mem::take(&mut self.read_count);
        host.observe_reads(votes.own_index, read_count);
        host.send_message(votes.peers, &Message::Progress { executed, horizon_s, read_count });
        self.record_report(votes.own_index, executed, horizon_s);
        None
    }

    /// Returns the [`Record::Collect`] that the reports since the last call permit.
    pub fn take_collection(&mut self, log: &EpochLog, votes: &Votes) -> Option<Record> {
        // A cutover's closing lists the entries above the prefix that each proposer had collected at the end of its lane.
        if !std::mem::take(&mut self.has_new_report) || votes.is_lane_ended {
            return None;
        }
        let named = votes.peers.iter().chain([votes.own_index]).map(usize::from);
        let prefix = named.clone().map(|member| self.executed[member]).reduce(Frontier::meet)?;
        // A report follows its sender's earlier proposals, so those are either executed or in the lanes.
        let unexecuted_horizons =
            log.iter_oldest_unexecuted().map(|entry| entry.instance.horizon_s);
        let header = log.get_header();
        let horizon_floor_s = named
            .map(|member| self.horizons_s[member])
            .chain(unexecuted_horizons)
            .min()?
            .max(header.horizon_floor_s);
        (prefix != header.collected || horizon_floor_s != header.horizon_floor_s)
            .then_some(Record::Collect { prefix, horizon_floor_s })
    }
}
