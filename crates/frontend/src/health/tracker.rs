//! Follows problems from check to check: it hides the transient ones, and logs the start and the end of the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use epochkv_api::{Health, NodeId, Problem, ProblemKind, join_items};

/// A peer's restart, a switch or a burst of requests is over within this time.
const TRANSIENT_DURATION: Duration = Duration::from_millis(1_500);
/// The time after which a lasting problem is logged again, and that for a warning.
const REMINDER_INTERVAL: Duration = Duration::from_secs(60);
const WARNING_REMINDER_INTERVAL: Duration = Duration::from_secs(3_600);

struct Entry {
    problem: Problem,
    found_at: Instant,
    /// `None` while the problem may be transient.
    logged_at: Option<Instant>,
}

#[derive(Default)]
pub struct ProblemTracker {
    entries: BTreeMap<(ProblemKind, BTreeSet<NodeId>), Entry>,
}

impl ProblemTracker {
    /// Takes all `problems` of a check, and returns those to report.
    pub fn replace_problems(&mut self, problems: Vec<Problem>, now: Instant) -> Vec<Problem> {
        let mut previous = std::mem::take(&mut self.entries);
        for problem in problems {
            let key = (problem.kind, problem.nodes.clone());
            let old = previous.remove(&key);
            let (found_at, logged_at) =
                old.map_or((now, None), |old| (old.found_at, old.logged_at));
            self.entries.insert(key, Entry { problem, found_at, logged_at });
        }
        for ((kind, nodes), _) in previous.iter().filter(|(_, entry)| entry.logged_at.is_some()) {
            tracing::info!(problem = kind.get_name(), nodes = join_items(nodes, ","), "resolved");
        }
        self.entries.values_mut().for_each(|entry| entry.log_if_due(now));
        let reported = self.entries.values().filter(|entry| entry.logged_at.is_some());
        reported.map(|entry| entry.problem.clone()).collect()
    }

    /// Takes one `problem` of a check that could not look for the others, and returns those to report.
    pub fn add_problem(&mut self, problem: Problem, now: Instant) -> Vec<Problem> {
        let known = self.entries.values().map(|entry| entry.problem.clone());
        let others = known.filter(|known| known.kind != problem.kind);
        self.replace_problems(others.chain([problem.clone()]).collect(), now)
    }
}

impl Entry {
    fn log_if_due(&mut self, now: Instant) {
        use ProblemKind::{
            NoLocalReads, NoMajority, OneWayPartition, Overloaded, Partition, SlowLink,
            UnverifiedDisks, WrongClock,
        };
        let Problem { kind, nodes, message } = &self.problem;
        let due_at = match (self.logged_at, kind) {
            (Some(at), _) if self.problem.is_warning() => at + WARNING_REMINDER_INTERVAL,
            (Some(at), _) => at + REMINDER_INTERVAL,
            (
                None,
                NoLocalReads | NoMajority | OneWayPartition | Overloaded | Partition | SlowLink
                | UnverifiedDisks | WrongClock,
            ) => self.found_at + TRANSIENT_DURATION,
            (None, _) => now,
        };
        if now < due_at {
            return;
        }
        self.logged_at = Some(now);
        let (problem, nodes, advice) = (kind.get_name(), join_items(nodes, ","), kind.get_advice());
        match kind.get_health() {
            Health::Stalled => tracing::error!(problem, nodes, advice, "{message}"),
            _ => tracing::warn!(problem, nodes, advice, "{message}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partition_is_reported_only_once_it_has_lasted_and_a_full_disk_at_once() {
        let (mut tracker, start) = (ProblemTracker::default(), Instant::now());
        let [full, cut] = [ProblemKind::DiskFull, ProblemKind::Partition];
        let checks: [&[ProblemKind]; 6] = [&[cut, full], &[], &[cut], &[cut], &[cut], &[]];
        let reported = (0..).zip(checks).map(|(second, kinds)| {
            let problems = kinds.iter().map(|&kind| Problem::new(kind, [NodeId(1)], ""));
            let now = start + Duration::from_secs(second);
            Vec::from_iter(tracker.replace_problems(problems.collect(), now).iter().map(|p| p.kind))
        });
        assert_eq!(Vec::from_iter(reported), [&[full][..], &[], &[], &[], &[cut], &[]]);
    }
}
