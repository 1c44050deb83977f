//! Checks dependency order with more commands than [`crate::ordering`] can exhaust.
//!
//! Without collection, a vote depends only on the order in which the voter saw the proposals, and a lane's decisions only
//! on the votes on it. So any run can be reordered into stages, with the same reports and commits:
//!
//! 1. All proposals and their deliveries, in every order. The votes are withheld.
//! 2. For each lane alone, every order of its votes, `Accept` and `Commit` messages ([`lanes`]).
//! 3. For each quorum, the closing from every combination of the lanes' outcomes.

mod lanes;

use epochkv_consensus::{
    Closing, DependencyMessage, DiskTrust, Effects, Epoch, Frontier, Instance, MemberIndex,
    MemberSet, Message, Order, Proposal, Report, ReportEntry, Status,
};
use itertools::{Itertools, iproduct};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use self::lanes::{Evidence, Lanes, Quorum};
use crate::closings::Closings;
use crate::host::ModelHost;
use crate::interner::Id;
use crate::member::{Input, Member};
use crate::scenario::{Route, Scenario};
use crate::search::{State, visit_states};
use crate::sites::Sites;
use crate::{MEMBER_COUNT, QUORUM_SIZE, Statistics, Violation, ensure};

/// Only the members below this index may write.
const MAX_ORIGIN_COUNT: MemberIndex = 3;
/// The member that executes the commits of stage 3.
const EXECUTOR: MemberIndex = 4;

/// The count of combinations that share one cache of executed closings.
const CHUNK_SIZE: usize = 1 << 16;

/// The reports that a staged search closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reports {
    /// Three or more with any usable trust levels. One of four, or two of five, are from rolled-back disks.
    Unverified,
    /// Like [`Self::Unverified`], from members 0, 1 and 2 with two rolled-back disks. The other two must never have voted.
    AllVoters,
}

/// One quorum's evidence about all lanes.
struct Combination {
    quorum: Quorum,
    evidence: [Option<Id>; MAX_ORIGIN_COUNT as usize],
}

/// The results of stages 1 and 2.
struct Outcomes {
    epoch: Epoch,
    lanes: Lanes,
    /// For each quorum, the lanes' sets of evidence that occur together.
    combined_sets: Vec<FxHashSet<Vec<Id>>>,
    /// From the origins' lane logs to the set of the executor's observations.
    executions: FxHashMap<Vec<Id>, Id>,
}

/// The network of stages 1 and 2. Only an origin uses the votes on its lane.
pub fn select_staged_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::Message(Message::Acknowledge(id)) if id.lane == receiver => Route::Withheld,
        Input::Message(Message::Dependency(DependencyMessage::Disagree { .. })) => Route::Withheld,
        Input::Message(Message::Propose { .. } | Message::Dependency(_)) => Route::Ordered,
        _ => Route::Dropped,
    }
}

/// Exhausts `scenario`, whose scripts hold only writes.
pub fn check_staged(scenario: &Scenario, reports: Reports) -> Result<Statistics, Violation> {
    let origins = scenario.scripts.iter().map(|&(member, _)| member).collect::<MemberSet>();
    assert!(
        origins.iter().all(|origin| origin < MAX_ORIGIN_COUNT),
        "origins {origins:?} exceed MAX_ORIGIN_COUNT {MAX_ORIGIN_COUNT}"
    );
    let mut sites = Sites::new(scenario.select_route);
    let (epoch, lanes) = (scenario.build_epoch(), Lanes::new(reports));
    let (combined_sets, executions) =
        (vec![Default::default(); lanes.quorums.len()], Default::default());
    let mut outcomes = Outcomes { epoch, lanes, combined_sets, executions };
    let initial = State::from_scenario(scenario, &mut sites);
    let vote_state_count = visit_states(initial, &mut sites, |state, sites| {
        outcomes.add_votes(state, origins, sites)
    })?;

    let quorums = outcomes.lanes.quorums.par_iter().zip(&outcomes.combined_sets).with_max_len(1);
    let counts = quorums.map(|(&quorum, sets)| outcomes.check_quorum(quorum, sets, &sites));
    let counts: Vec<_> = counts.collect::<Result<_, _>>()?;
    let combination_count: usize = counts.iter().map(|&(count, _)| count).sum();
    Ok(Statistics {
        state_count: vote_state_count + outcomes.lanes.state_count + combination_count,
        replica_state_count: sites.members.len(),
        closing_count: counts.iter().map(|&(_, count)| count).sum(),
    })
}

impl Outcomes {
    /// Runs stage 2 from a state of stage 1.
    fn add_votes(
        &mut self,
        state: &State,
        origins: MemberSet,
        sites: &mut Sites,
    ) -> Result<(), Violation> {
        let lanes = origins.iter().map(|lane| self.lanes.explore_lane(state, lane, sites));
        let lanes: Vec<_> = lanes.try_collect()?;
        for (index, combined) in self.combined_sets.iter_mut().enumerate() {
            combined.insert(lanes.iter().map(|sets| sets[index]).collect());
        }
        let list_origin_logs = |set: Id| {
            let evidence =
                self.lanes.evidence_sets[set].iter().map(|&id| self.lanes.get_evidence(id));
            evidence.map(|evidence| evidence.origin_log).sorted().dedup().collect_vec()
        };
        for logs in lanes.iter().map(|sets| list_origin_logs(sets[0])).multi_cartesian_product() {
            self.executions.entry(logs).or_insert_with_key(|logs| {
                execute_commits(&self.epoch, &self.lanes.join_logs(logs.iter().copied()), sites)
            });
        }
        Ok(())
    }

    /// Runs stage 3 for `quorum`, and returns the counts of combinations and of closings.
    fn check_quorum(
        &self,
        quorum: Quorum,
        combined_sets: &FxHashSet<Vec<Id>>,
        sites: &Sites,
    ) -> Result<(usize, usize), Violation> {
        let mut combinations = FxHashSet::default();
        for sets in combined_sets {
            let [first, second, third] = std::array::from_fn(|lane| match sets.get(lane) {
                Some(&set) => self.lanes.evidence_sets[set].iter().copied().map(Some).collect(),
                None => vec![None],
            });
            let product = iproduct!(&first, &second, &third);
            combinations.extend(product.map(|(&first, &second, &third)| [first, second, third]));
        }
        let combinations = combinations.into_iter().collect_vec();
        let check_chunk = |chunk: &[_]| {
            let mut closings = Closings::default();
            let check_one = |&evidence| {
                self.check_combination(&Combination { quorum, evidence }, &mut closings, sites)
            };
            chunk.iter().map(check_one).sum::<Result<usize, _>>()
        };
        let closing_count =
            combinations.par_chunks(CHUNK_SIZE).map(check_chunk).sum::<Result<_, _>>()?;
        Ok((combinations.len(), closing_count))
    }

    /// Runs stage 3, and returns the count of closings.
    fn check_combination(
        &self,
        combination: &Combination,
        closings: &mut Closings,
        sites: &Sites,
    ) -> Result<usize, Violation> {
        let origin_logs = self.list_origin_logs(combination);
        let executions = self.executions[&origin_logs];
        let entries = self.lanes.join_logs(origin_logs);
        let mut reports = self.build_reports(combination);
        let (host, mut closing_count) = (&mut ModelHost::new(self.epoch.clone(), 0), 0);
        for unverified in self.list_unverified_sets(combination.quorum) {
            for (member, report) in &mut reports {
                let is_unverified = unverified.contains(*member);
                report.trust =
                    if is_unverified { DiskTrust::Unverified } else { DiskTrust::Trusted };
            }
            let Some(closing) =
                Closing::from_reports(&self.epoch, &reports, &mut |name| host.count_event(name))
            else {
                let trusted_count = reports.len() - unverified.len();
                ensure!(trusted_count < QUORUM_SIZE, "no closing follows from {reports:?}");
                continue;
            };
            closing_count += 1;
            check_commits(&closing, &entries, &reports)?;
            let closing = closings.intern_closing(closing, []);
            closings.check_executions(closing, &[executions], sites)?;
        }
        Ok(closing_count)
    }

    fn iter_evidence(&self, combination: &Combination) -> impl Iterator<Item = &Evidence> {
        combination.evidence.into_iter().flatten().map(|id| self.lanes.get_evidence(id))
    }

    fn list_origin_logs(&self, combination: &Combination) -> Vec<Id> {
        self.iter_evidence(combination).map(|evidence| evidence.origin_log).collect()
    }

    fn build_reports(&self, combination: &Combination) -> Vec<(MemberIndex, Report)> {
        let build_report = |(index, member): (usize, MemberIndex)| {
            let logs =
                self.iter_evidence(combination).map(|evidence| evidence.reported_logs[index]);
            let entries = self.lanes.join_logs(logs);
            let (collected, mut end) = <(Frontier, Frontier)>::default();
            entries.iter().for_each(|entry| end[entry.id.lane] = entry.id.index);
            (member, Report { trust: DiskTrust::Trusted, collected, end, entries, accepted: None })
        };
        combination.quorum.reporters.iter().enumerate().map(build_report).collect()
    }

    fn list_unverified_sets(&self, quorum: Quorum) -> Vec<MemberSet> {
        // The quorums with a further rollback include those in which it lost nothing.
        if !quorum.has_max_rollbacks {
            return vec![quorum.rolled_back];
        }
        let sets = quorum.reporters.iter().powerset().map(MemberSet::from_iter);
        sets.filter(|set| set.contains_all(quorum.rolled_back)).collect()
    }
}

/// Requires `closing` to carry each committed instance among `entries` with its committed dependencies.
fn check_commits(
    closing: &Closing,
    entries: &[ReportEntry],
    reports: &[(MemberIndex, Report)],
) -> Result<(), Violation> {
    for entry in entries {
        if let Status::Committed(dependencies) = entry.status {
            ensure!(
                closing.carried.iter().flatten().contains(&(entry.id, dependencies)),
                "a committed command is dropped or changed: {entry:?} by {closing:?} from {reports:?}"
            );
        }
    }
    Ok(())
}

/// Returns the set of observations of a voter that holds `entries` and receives any of their commits, in any order.
fn execute_commits(epoch: &Epoch, entries: &[ReportEntry], sites: &mut Sites) -> Id {
    let mut executor = Member::open_voter(epoch, EXECUTOR, MemberSet::default());
    let mut commits = Vec::new();
    for (request_number, &ReportEntry { id, key_hash, initial, status }) in (0..).zip(entries) {
        let proposal =
            Proposal { key_hash, origin: id.lane, request_number, payload: Default::default() };
        let instance = Instance { proposal, horizon_s: 0, order: Order::Dependencies(initial) };
        let index = id.index;
        executor.handle_input(id.lane, Input::Message(Message::Propose { index, instance }));
        if let Status::Committed(dependencies) = status {
            let commit = DependencyMessage::Commit { index, dependencies: Some(dependencies) };
            commits.push((id.lane, Input::Message(Message::Dependency(commit))));
        }
    }
    let mut observations = Vec::new();
    for order in (0..=commits.len()).flat_map(|count| commits.iter().permutations(count)) {
        let mut executor = executor.clone();
        for (sender, commit) in order {
            executor.handle_input(*sender, commit.clone());
        }
        observations.push(sites.observations.intern_value(executor.host.observation));
    }
    sites.observation_sets.intern_set(observations)
}

/// Returns each set of reporters with each subset that `reports` may roll back.
fn list_quorums(reports: Reports) -> Vec<Quorum> {
    let sets = (0..MEMBER_COUNT as MemberIndex).powerset().filter(|set| set.len() >= QUORUM_SIZE);
    let list_variants = |members: Vec<MemberIndex>| {
        let reporters = members.iter().copied().collect();
        let max_count = match reports {
            Reports::Unverified => members.len() - QUORUM_SIZE,
            Reports::AllVoters => MEMBER_COUNT - QUORUM_SIZE,
        };
        let rollbacks = members.into_iter().powerset().map(MemberSet::from_iter);
        rollbacks.filter(move |set| set.len() <= max_count).map(move |rolled_back| Quorum {
            reporters,
            rolled_back,
            has_max_rollbacks: rolled_back.len() == max_count,
        })
    };
    let sets = sets.filter(|members| reports == Reports::Unverified || members == &[0, 1, 2]);
    sets.flat_map(list_variants).collect()
}
