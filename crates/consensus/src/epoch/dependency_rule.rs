//! The closing rule of dependency order.
//!
//! With a fast quorum and a seal quorum of 3 each, an instance that a single reporter has voted on may already be
//! acknowledged, while carrying every reported instance can leave two conflicting ones unordered. The rule carries
//! exactly those that the reports cannot rule out as committed. It is the validation of EPaxos* recovery, applied to
//! frozen reports, and so a pure function. The steps are numbered as in `docs/internals/protocol.md`.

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

impl Evidence {
    /// Returns whether `member` is the origin, or has agreed. A decision replaces the votes, so none of them counts then.
    fn is_supported_by(&self, member: MemberIndex) -> bool {
        self.entry.id.lane == member || (self.decided.is_none() && self.agreed.contains(member))
    }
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
    /// The named members without a usable report. An unnamed member never votes.
    absent: MemberSet,
    /// For each named member that is absent or unverified, the instances that it is known to have proposed or agreed to.
    agreements: Vec<(MemberIndex, OrderIndex)>,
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
        presumed_intact: MemberSet,
        count_event: &mut dyn FnMut(&'static str),
    ) -> Option<Vec<Carried<'a>>> {
        assert!(
            self.trusted.len() < self.quorum_size,
            "a trusted majority leaves two carried instances unordered"
        );
        count_event("closing_ambiguous");
        let instances = unordered.iter().map(|&(evidence, _)| evidence);
        let instances = instances.filter(|evidence| self.may_have_intact_voter(evidence));
        let (mut carried, unordered) = self.judge_instances(instances, count_event);
        self.trusted.0 |= presumed_intact.0;
        let (presumed_carried, unordered) =
            self.judge_instances(unordered.iter().map(|&(evidence, _)| evidence), &mut |_| {});
        if !unordered.is_empty() {
            count_event("closing_undecidable");
            return None;
        }
        carried.extend(presumed_carried);
        Some(carried)
    }

    /// Returns false if a commit of the undecided instance implies that the disk of each of its voters was rolled back.
    /// Those are a majority, whose loss is outside the fault model.
    fn may_have_intact_voter(&self, evidence: &Evidence) -> bool {
        let origin = MemberSet::from_member(evidence.entry.id.lane);
        !evidence.agreed.subtract(origin).is_empty()
            || !self.list_possible_voters(evidence).intersect(self.absent).is_empty()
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
        if self.list_possible_voters(evidence).len() < self.quorum_size {
            return ("closing_step_3_too_few_votes", None);
        }
        // Had a majority agreed, one of them would have voted on the decided instance too, and ordered the two.
        if !self.decided.find_unordered_lanes(entry, entry.initial).is_empty() {
            return ("closing_step_4_unordered", None);
        }
        ("closing_step_5_possibly_committed", Some(entry.initial))
    }

    /// Returns the members that may have agreed to the instance. An unverified one may have lost its vote, like an absent one.
    fn list_possible_voters(&self, evidence: &Evidence) -> MemberSet {
        let entry = &evidence.entry;
        // No member agrees to two unordered instances, because it knows one of them when the other arrives.
        let unknown = (self.agreements.iter())
            .filter(|(_, agreed)| agreed.find_unordered_lanes(entry, entry.initial).is_empty());
        let voters = unknown.map(|&(member, _)| member).chain(evidence.agreed.iter());
        voters.chain([entry.id.lane]).collect::<MemberSet>().subtract(evidence.disagreed)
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

/// Returns the carried instances above `base` with their dependencies, sorted, or `None` if the reports cannot tell
/// which of two unordered ones has committed, even if the reporters in `presumed_intact` count as trusted.
pub(super) fn select_carried(
    epoch: &Epoch,
    reports: &[(MemberIndex, Report)],
    presumed_intact: MemberSet,
    base: Frontier,
    count_event: &mut dyn FnMut(&'static str),
) -> Option<Vec<(InstanceId, Frontier)>> {
    let instances = collect_evidence(reports, base);
    let reporters: MemberSet = reports.iter().map(|&(member, _)| member).collect();
    let trusted = reports.iter().filter(|(_, report)| report.trust == DiskTrust::Trusted);
    let trusted: MemberSet = trusted.map(|&(member, _)| member).collect();
    let index_agreements = |member| {
        let agreed = instances.iter().filter(|evidence| evidence.is_supported_by(member));
        (member, OrderIndex::new(agreed.map(|evidence| (&evidence.entry, evidence.entry.initial))))
    };
    let named = epoch.get_named_members();
    let rule = Rule {
        quorum_size: epoch.get_quorum_size(),
        trusted,
        absent: named.subtract(reporters),
        agreements: named.subtract(trusted).iter().map(index_agreements).collect(),
        decided: OrderIndex::new(
            instances.iter().filter_map(|evidence| Some((&evidence.entry, evidence.decided?))),
        ),
    };
    let (mut carried, unordered) = rule.judge_instances(instances.iter(), count_event);
    if !unordered.is_empty() {
        carried.extend(rule.resolve_ambiguity(&unordered, presumed_intact, count_event)?);
        carried.sort_unstable_by_key(|(evidence, _)| evidence.entry.id);
    }
    Some(
        carried
            .into_iter()
            .map(|(evidence, dependencies)| (evidence.entry.id, dependencies))
            .collect(),
    )
}
