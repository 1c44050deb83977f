//! Stage 2: everything that can become of one lane after given votes, and what each quorum can report of it.

use std::sync::Arc;

use epochkv_consensus::{DiskTrust, EpochLog, MemberIndex, MemberSet, Report, ReportEntry, Status};
use indexmap::{IndexMap, IndexSet};
use itertools::Itertools;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Reports, list_quorums};
use crate::interner::{Id, Interner};
use crate::search::{State, visit_states};
use crate::sites::Sites;
use crate::{MEMBER_COUNT, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Quorum {
    pub reporters: MemberSet,
    /// The reporters that may report any earlier state of each lane.
    pub rolled_back: MemberSet,
    /// Whether no other quorum of these reporters has more rollbacks.
    pub has_max_rollbacks: bool,
}

/// One lane, as its origin and one quorum hold it.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Evidence {
    pub origin_log: Id,
    pub reported_logs: Vec<Id>,
}

/// Each member's log of one lane.
type Outcome = [Id; MEMBER_COUNT];

pub struct Lanes {
    pub quorums: Vec<Quorum>,
    /// The entries of one member in one lane.
    logs: Interner<Vec<ReportEntry>>,
    /// From the key of a class of evidence to its representative.
    evidence: IndexMap<Evidence, Evidence, FxBuildHasher>,
    pub evidence_sets: Interner<Vec<Id>>,
    /// From a lane's logs and withheld votes to each quorum's set of evidence.
    explored: FxHashMap<(Outcome, Vec<Id>), Arc<[Id]>>,
    /// From a set of observations and a lane to the logs.
    logs_by_set: FxHashMap<(Id, MemberIndex), Vec<Id>>,
    pub state_count: usize,
}

impl Lanes {
    pub fn new(reports: Reports) -> Self {
        let (logs, evidence, evidence_sets, explored, logs_by_set, state_count) =
            Default::default();
        let quorums = list_quorums(reports);
        Self { quorums, logs, evidence, evidence_sets, explored, logs_by_set, state_count }
    }

    pub fn get_evidence(&self, id: Id) -> &Evidence {
        &self.evidence[id as usize]
    }

    /// Returns the entries of several lanes' `logs`.
    pub fn join_logs(&self, logs: impl IntoIterator<Item = Id>) -> Vec<ReportEntry> {
        logs.into_iter().flat_map(|log| self.logs[log].iter().copied()).collect()
    }

    /// Returns each quorum's set of evidence about `lane`, after the votes of `state`.
    pub fn explore_lane(
        &mut self,
        state: &State,
        lane: MemberIndex,
        sites: &mut Sites,
    ) -> Result<Arc<[Id]>, Violation> {
        let withheld = sites.lists[state.withheld].iter().copied();
        let votes = withheld.filter(|&id| sites.envelopes[id].receiver == lane).collect_vec();
        let get_log = |member| sites.get_member(member).replica.get_log();
        let key = (state.sites.map(|site| self.intern_log(get_log(site.member), lane)), votes);
        if let Some(sets) = self.explored.get(&key) {
            return Ok(sets.clone());
        }
        let mut initial = *state;
        initial.idle_members = MemberSet::default();
        for (member, site) in (0..).zip(&mut initial.sites) {
            *site = sites.build_site(site.member, key.1.iter().copied().filter(|_| member == lane));
        }
        let outcomes = self.collect_outcomes(initial, lane, sites)?;
        let quorums = self.quorums.clone().into_iter();
        let sets = quorums.map(|quorum| self.project_outcomes(&outcomes, lane, quorum)).collect();
        Ok(self.explored.entry(key).or_insert(sets).clone())
    }

    fn collect_outcomes(
        &mut self,
        initial: State,
        lane: MemberIndex,
        sites: &mut Sites,
    ) -> Result<Vec<Vec<Id>>, Violation> {
        let mut choices = IndexSet::<_, FxBuildHasher>::default();
        self.state_count += visit_states(initial, sites, |state, sites| {
            choices.insert(state.get_observation_sets(sites));
            Ok(())
        })?;
        let choices = choices.iter().map(|sets| sets.map(|set| self.list_logs(set, lane, sites)));
        let outcomes = choices.unique().flat_map(|logs| logs.into_iter().multi_cartesian_product());
        Ok(outcomes.collect::<IndexSet<_, FxBuildHasher>>().into_iter().collect())
    }

    fn list_logs(&mut self, set: Id, lane: MemberIndex, sites: &Sites) -> Vec<Id> {
        if let Some(logs) = self.logs_by_set.get(&(set, lane)) {
            return logs.clone();
        }
        let observations = sites.observation_sets[set].iter().map(|&id| &sites.observations[id]);
        let logs = observations.map(|observation| self.intern_log(&observation.log, lane));
        let logs = logs.sorted().dedup().collect_vec();
        self.logs_by_set.insert((set, lane), logs.clone());
        logs
    }

    fn intern_log(&mut self, log: &EpochLog, lane: MemberIndex) -> Id {
        let mut entries = Report::from_log(log, DiskTrust::Trusted).entries;
        entries.retain(|entry| entry.id.lane == lane);
        self.logs.intern_value(entries)
    }

    /// Returns the set of evidence that `quorum` can have in `outcomes`. The first outcome holds only votes.
    fn project_outcomes(&mut self, outcomes: &[Vec<Id>], lane: MemberIndex, quorum: Quorum) -> Id {
        let project_outcome = |outcome: &Vec<Id>| Evidence {
            origin_log: outcome[usize::from(lane)],
            reported_logs: quorum
                .reporters
                .iter()
                .map(|member| outcome[usize::from(member)])
                .collect(),
        };
        let mut projections: IndexSet<_, FxBuildHasher> =
            outcomes.iter().map(project_outcome).collect();
        for index in quorum.reporters.iter().positions(|member| quorum.rolled_back.contains(member))
        {
            let votes = projections[0].reported_logs[index];
            let mut earlier_logs = FxHashMap::default();
            for mut evidence in projections.clone() {
                let log = evidence.reported_logs[index];
                for &earlier in
                    &*earlier_logs.entry(log).or_insert_with(|| self.list_earlier_logs(log, votes))
                {
                    evidence.reported_logs[index] = earlier;
                    projections.insert(evidence.clone());
                }
            }
        }
        let ids = projections.into_iter().map(|evidence| self.intern_evidence(evidence)).collect();
        self.evidence_sets.intern_set(ids)
    }

    /// Returns each prefix of `log`, with any of its decisions reverted to the vote in `votes`.
    fn list_earlier_logs(&mut self, log: Id, votes: Id) -> Vec<Id> {
        let versions = self.logs[log].iter().zip(&self.logs[votes]);
        let logs = versions.map(|(&entry, &vote)| [entry, vote]).multi_cartesian_product();
        let prefixes = logs.flat_map(|log| (0..=log.len()).map(move |count| log[..count].to_vec()));
        let prefixes = prefixes.unique().collect_vec();
        prefixes.into_iter().map(|prefix| self.logs.intern_value(prefix)).collect()
    }

    /// Gives one ID to evidence that differs only in which reporters hold a decision.
    fn intern_evidence(&mut self, evidence: Evidence) -> Id {
        let key = self.spread_decisions(&evidence);
        let entry = self.evidence.entry(key);
        let id = entry.index() as Id;
        entry.or_insert(evidence);
        id
    }

    /// Returns `evidence` as if every reporter had accepted each decision that one of them holds. Step 1 of the closing
    /// rule carries such an instance whatever the other reports say about it.
    fn spread_decisions(&mut self, evidence: &Evidence) -> Evidence {
        let reported = evidence.reported_logs.iter().flat_map(|&log| &self.logs[log]);
        let decided = reported.filter_map(|entry| match entry.status {
            Status::Accepted(dependencies) | Status::Committed(dependencies) => {
                Some(ReportEntry { status: Status::Accepted(dependencies), ..*entry })
            }
            _ => None,
        });
        let decided = decided.collect_vec();
        let spread_into_log = |&log: &Id| {
            let entries = decided.iter().chain(&self.logs[log]).copied();
            let entries = entries.sorted_by_key(|entry| entry.id).dedup_by(|a, b| a.id == b.id);
            self.logs.intern_value(entries.collect())
        };
        let reported_logs = evidence.reported_logs.iter().map(spread_into_log).collect();
        Evidence { origin_log: evidence.origin_log, reported_logs }
    }
}
