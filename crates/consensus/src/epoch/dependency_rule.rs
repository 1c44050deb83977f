//! The closing rule of dependency order.
//!
//! With a fast quorum and a seal quorum of 3 each, an instance that a single reporter has voted on may already be
//! acknowledged, while carrying every reported instance can leave two conflicting ones unordered. The rule carries
//! exactly those that the reports cannot rule out as committed. It is the validation of EPaxos* recovery, applied to
//! frozen reports, and so a pure function. The steps are numbered as in `docs/protocol.md`.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{Report, ReportEntry};
use crate::{DiskTrust, Epoch, Frontier, InstanceId, MAX_MEMBERS, MemberIndex, MemberSet, Status};

/// Everything that the reports say about one instance.
struct Evidence {
    entry: ReportEntry,
    decided: Option<Frontier>,
    agreed: MemberSet,
    disagreed: MemberSet,
}

/// A carried instance with its dependencies.
type Carried<'a> = (&'a Evidence, Frontier);

/// Finds the lanes that have an instance unordered with a given one, in logarithmic time.
struct OrderIndex {
    /// Per key and lane, by ascending index: the meet of the dependencies of that instance and all later ones.
    keys: FxHashMap<u64, [Vec<(u32, Frontier)>; MAX_MEMBERS]>,
}

impl OrderIndex {
    /// Indexes `instances`, which are sorted by ID.
    fn new<'a>(instances: impl Iterator<Item = (&'a ReportEntry, Frontier)>) -> Self {
        let mut keys: FxHashMap<u64, [Vec<_>; MAX_MEMBERS]> = FxHashMap::default();
        for (entry, dependencies) in instances {
            keys.entry(entry.key_hash).or_default()[usize::from(entry.id.lane)]
                .push((entry.id.index, dependencies));
        }
        for lane in keys.values_mut().flatten() {
            for index in (1..lane.len()).rev() {
                lane[index - 1].1 = lane[index - 1].1.meet(lane[index].1);
            }
        }
        Self { keys }
    }

    /// Returns the lanes with an instance on the key that neither covers `entry` nor is covered by `dependencies`.
    fn find_unordered_lanes(&self, entry: &ReportEntry, dependencies: Frontier) -> MemberSet {
        let lanes = (0..).zip(self.keys.get(&entry.key_hash).into_iter().flatten());
        let unordered = lanes.filter(|&(lane, instances)| {
            let first_uncovered =
                instances.partition_point(|&(index, _)| index <= dependencies[lane]);
            lane != entry.id.lane
                && instances.get(first_uncovered).is_some_and(|(_, meet)| !meet.covers(entry.id))
        });
        unordered.map(|(lane, _)| lane).collect()
    }
}

struct Rule {
    quorum_size: usize,
    trusted: MemberSet,
    unverified: MemberSet,
    /// The unverified members that may lack their last synced frame.
    with_dropped_frame: MemberSet,
    /// The named members without a usable report. An unnamed member never votes.
    absent: MemberSet,
    reported: OrderIndex,
    decided: OrderIndex,
}

impl Rule {
    /// Returns the carried instances with their dependencies: those that are ordered with all others, and the rest.
    fn judge_instances<'a>(
        &self,
        instances: impl Iterator<Item = &'a Evidence>,
        count_event: &mut dyn FnMut(&'static str),
    ) -> (Vec<Carried<'a>>, Vec<Carried<'a>>) {
        let mut carried = Vec::new();
        for evidence in instances {
            let (step, dependencies) = self.judge_instance(evidence);
            count_event(step);
            carried.extend(dependencies.map(|dependencies| (evidence, dependencies)));
        }
        let index = OrderIndex::new(
            carried.iter().map(|&(evidence, dependencies)| (&evidence.entry, dependencies)),
        );
        carried.into_iter().partition(|&(evidence, dependencies)| {
            index.find_unordered_lanes(&evidence.entry, dependencies).is_empty()
        })
    }

    /// Returns those of the `unordered` instances that stay carried, or `None` if the reports cannot tell.
    fn resolve_ambiguity<'a>(
        mut self,
        unordered: &[Carried<'a>],
        report_count: usize,
        is_complete: bool,
        count_event: &mut dyn FnMut(&'static str),
    ) -> Option<Vec<Carried<'a>>> {
        assert!(
            !self.unverified.is_empty(),
            "trusted reports leave two carried instances unordered"
        );
        count_event("closing_ambiguous");
        if !is_complete {
            return None;
        }
        if report_count > self.quorum_size {
            count_event("closing_undecidable");
            return None;
        }
        if !self.with_dropped_frame.is_empty() {
            // With the unusable and lost members, a damaged frame would be the loss of a majority.
            count_event("closing_assumes_torn_frames");
            self.with_dropped_frame = MemberSet::default();
            let (mut carried, unordered) =
                self.judge_instances(unordered.iter().map(|&(evidence, _)| evidence), count_event);
            if !unordered.is_empty() {
                carried.extend(self.resolve_ambiguity(
                    &unordered,
                    report_count,
                    true,
                    count_event,
                )?);
            }
            return Some(carried);
        }
        // If the unusable and lost members have lost their votes, the fault model leaves no rollback for a reporter. If they
        // merely never opened the epoch, a commit had the vote of every reporter, and is ordered with all other instances.
        count_event("closing_trusts_unverified");
        self.trusted = MemberSet(self.trusted.0 | std::mem::take(&mut self.unverified).0);
        let (carried, unordered) =
            self.judge_instances(unordered.iter().map(|&(evidence, _)| evidence), count_event);
        unordered.is_empty().then_some(carried)
    }

    /// Returns the name of the step that applies, and the dependencies if it carries the instance.
    fn judge_instance(&self, evidence: &Evidence) -> (&'static str, Option<Frontier>) {
        let entry = &evidence.entry;
        if evidence.decided.is_some() {
            return ("closing_step_1_decided", evidence.decided);
        }
        // Only the origin commits, and its commit is on its disk before anyone can observe it.
        if self.trusted.contains(entry.id.lane) {
            return ("closing_step_2_origin_reported", None);
        }
        if self.count_possible_votes(evidence) < self.quorum_size {
            return ("closing_step_3_too_few_votes", None);
        }
        // Had a majority agreed, one of them would have voted on the decided instance too, and ordered the two.
        if !self.decided.find_unordered_lanes(entry, entry.initial).is_empty() {
            return ("closing_step_4_unordered", None);
        }
        ("closing_step_5_possibly_committed", Some(entry.initial))
    }

    fn count_possible_votes(&self, evidence: &Evidence) -> usize {
        let entry = &evidence.entry;
        // The origin of an unordered instance knew its own one first, so it did not agree.
        let excluded = self.reported.find_unordered_lanes(entry, entry.initial);
        let mut votes = MemberSet(evidence.agreed.0 | self.absent.subtract(excluded).0);
        votes.insert(entry.id.lane);
        // A dropped frame may have held a vote, or the origin's commit.
        votes.0 |= self.with_dropped_frame.subtract(evidence.disagreed).subtract(excluded).0;
        let may_lack_commit =
            self.absent.contains(entry.id.lane) || self.with_dropped_frame.contains(entry.id.lane);
        // At most one other disk is rolled back. If it is not the origin's, the origin has proved that it did not commit.
        let may_have_forgotten =
            self.unverified.subtract(votes).subtract(evidence.disagreed).subtract(excluded);
        votes.len() + usize::from(may_lack_commit && !may_have_forgotten.is_empty())
    }
}

fn collect_evidence(reports: &[(MemberIndex, Report)], base: Frontier) -> Vec<Evidence> {
    let mut instances = BTreeMap::new();
    for (reporter, report) in reports {
        for &entry in report.entries.iter().filter(|entry| !base.covers(entry.id)) {
            let (agreed, disagreed) = Default::default();
            let evidence = instances.entry(entry.id).or_insert(Evidence {
                entry,
                decided: None,
                agreed,
                disagreed,
            });
            match entry.status {
                Status::Copied => {}
                Status::Agreed => evidence.agreed.insert(*reporter),
                Status::Disagreed => evidence.disagreed.insert(*reporter),
                // The origin decides once, so every report has the same dependencies.
                Status::Accepted(dependencies) | Status::Committed(dependencies) => {
                    evidence.decided = Some(dependencies)
                }
            }
        }
    }
    instances.into_values().collect()
}

/// Returns the carried instances above `base` with their dependencies, sorted, or `None` if more reports are needed.
///
/// `is_complete` if every member has answered or is declared lost.
pub(super) fn select_carried(
    epoch: &Epoch,
    reports: &[(MemberIndex, Report)],
    is_complete: bool,
    base: Frontier,
    count_event: &mut dyn FnMut(&'static str),
) -> Option<Vec<(InstanceId, Frontier)>> {
    let instances = collect_evidence(reports, base);
    let get_reporters = |trust| {
        reports
            .iter()
            .filter(|(_, report)| report.trust == trust)
            .map(|&(member, _)| member)
            .collect()
    };
    let [trusted, unverified, with_dropped_frame]: [MemberSet; 3] =
        [DiskTrust::Trusted, DiskTrust::Unverified, DiskTrust::DroppedFrame].map(get_reporters);
    let unverified = MemberSet(unverified.0 | with_dropped_frame.0);
    let named = epoch.get_named_members();
    let rule = Rule {
        quorum_size: epoch.get_quorum_size(),
        trusted,
        unverified: named.intersect(unverified),
        with_dropped_frame: named.intersect(with_dropped_frame),
        absent: named.subtract(trusted).subtract(unverified),
        reported: OrderIndex::new(
            instances.iter().map(|evidence| (&evidence.entry, evidence.entry.initial)),
        ),
        decided: OrderIndex::new(
            instances.iter().filter_map(|evidence| Some((&evidence.entry, evidence.decided?))),
        ),
    };
    let (mut carried, unordered) = rule.judge_instances(instances.iter(), count_event);
    if !unordered.is_empty() {
        carried.extend(rule.resolve_ambiguity(
            &unordered,
            reports.len(),
            is_complete,
            count_event,
        )?);
        carried.sort_unstable_by_key(|(evidence, _)| evidence.entry.id);
    }
    Some(
        carried
            .into_iter()
            .map(|(evidence, dependencies)| (evidence.entry.id, dependencies))
            .collect(),
    )
}
