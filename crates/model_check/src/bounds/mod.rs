//! The bounds that are exhausted.

mod cutover;
mod exact_timestamps;
mod local_reads;
mod openings;
mod rollbacks;
mod streams;

use epochkv_consensus::{
    DiskTrust, MemberIndex, MemberSet, Message, ProtocolKind, SwitchMessage, Timestamp,
};

use crate::choice::{check_choice, select_switch_route};
use crate::host::Command;
use crate::member::{Input, READ_KEY_HASH};
use crate::ordering::check_ordering;
use crate::scenario::{Route, Scenario};
use crate::staged::{Reports, check_staged, select_staged_route};
use crate::{MEMBER_COUNT, Statistics, Violation};

const LEADER: MemberIndex = 0;
const MULTI_PAXOS: ProtocolKind = ProtocolKind::MultiPaxos { leader: LEADER };
/// The member that reads in the bounds where one does.
const READER: MemberIndex = 1;
/// The member that has proposed a write before a switch.
const ORIGIN: MemberIndex = 2;
/// A timestamp above that of every write.
const FINAL_TIMESTAMP: Timestamp = Timestamp(9);

type Script = Vec<(MemberIndex, Input)>;

#[derive(Clone, Copy)]
enum Method {
    Ordering,
    Staged(Reports),
    Choice,
}

/// One finite scenario and the search that exhausts it.
pub struct Bound {
    /// The name on the command line.
    pub name: &'static str,
    method: Method,
    scenario: Scenario,
}

impl Bound {
    /// Covers every order of the scenario's events.
    ///
    /// # Panics
    ///
    /// If an assertion of the consensus code fails.
    pub fn check(&self) -> Result<Statistics, Violation> {
        match self.method {
            Method::Ordering => check_ordering(&self.scenario),
            Method::Staged(reports) => check_staged(&self.scenario, reports),
            Method::Choice => check_choice(&self.scenario),
        }
    }

    fn new(
        name: &'static str,
        method: Method,
        protocol: ProtocolKind,
        scripts: Script,
        select_route: fn(MemberIndex, &Input) -> Route,
    ) -> Self {
        let mut interchangeable: MemberSet = (0..MEMBER_COUNT as MemberIndex).collect();
        scripts.iter().for_each(|&(member, _)| interchangeable.remove(member));
        interchangeable = interchangeable.subtract(match protocol {
            ProtocolKind::MultiPaxos { leader } => MemberSet::from_member(leader),
            ProtocolKind::Timestamp { proposers } => proposers,
            ProtocolKind::Dependency => MemberSet::default(),
        });
        let (lost_members, setup, slow_openers) = Default::default();
        let scenario = Scenario {
            protocol,
            lost_members,
            scripts,
            setup,
            slow_openers,
            interchangeable,
            select_route,
        };
        Self { name, method, scenario }
    }

    /// Starts the search after [`ORIGIN`] has proposed, in `protocol`, a write that reaches only `holders`.
    fn with_write(mut self, protocol: ProtocolKind, holders: MemberSet) -> Self {
        let scenario = &mut self.scenario;
        scenario.protocol = protocol;
        scenario.setup.push((ORIGIN, build_write(0), holders));
        scenario.interchangeable = scenario.interchangeable.intersect(holders);
        scenario.interchangeable.remove(ORIGIN);
        self
    }

    /// Makes [`ORIGIN`] the leader, with a lease from the two members after it.
    fn with_lease(mut self) -> Self {
        let scenario = &mut self.scenario;
        scenario.protocol = ProtocolKind::MultiPaxos { leader: ORIGIN };
        scenario.interchangeable.remove(ORIGIN);
        scenario.setup.push((ORIGIN, Input::RequestLease, (ORIGIN..ORIGIN + 3).collect()));
        self
    }

    /// Declares the last two members of a Multi-Paxos epoch lost.
    fn with_lost_members(mut self) -> Self {
        let scenario = &mut self.scenario;
        scenario.protocol = MULTI_PAXOS;
        scenario.lost_members = MemberSet::from_iter([3, 4]);
        scenario.select_route = select_partitioned_switch_route;
        self.without_symmetry()
    }

    /// Makes no members interchangeable, for a network that treats them differently.
    fn without_symmetry(mut self) -> Self {
        self.scenario.interchangeable = MemberSet::default();
        self
    }

    /// Lets `member` run ahead of its disk, which syncs `sync_count` times at any moments after its other inputs.
    fn with_slow_disk(mut self, member: MemberIndex, sync_count: usize) -> Self {
        let scenario = &mut self.scenario;
        scenario.setup.push((member, Input::SlowDisk, MemberSet::default()));
        scenario.scripts.extend(std::iter::repeat_n((member, Input::Sync), sync_count));
        scenario.interchangeable.remove(member);
        self
    }
}

/// Returns every bound.
pub fn list_bounds() -> Vec<Bound> {
    let groups = [
        list_dependency_bounds(),
        list_timestamp_bounds(),
        list_multi_paxos_bounds(),
        list_choice_bounds(),
        cutover::list_bounds(),
        exact_timestamps::list_bounds(),
        local_reads::list_bounds(),
        openings::list_bounds(),
        rollbacks::list_bounds(),
        streams::list_bounds(),
    ];
    groups.into_iter().flatten().collect()
}

fn list_dependency_bounds() -> Vec<Bound> {
    let build_ordering = |name, scripts, select_route| {
        Bound::new(name, Method::Ordering, ProtocolKind::Dependency, scripts, select_route)
    };
    let build_staged = |name, origins: &[MemberIndex], reports, select_route| {
        let (method, scripts) = (Method::Staged(reports), build_writes(origins));
        Bound::new(name, method, ProtocolKind::Dependency, scripts, select_route)
    };
    vec![
        build_ordering("dependency-2", build_writes(&[0, 1]), select_dependency_route),
        build_ordering(
            "dependency-1-collection",
            build_writes(&[0]),
            select_dependency_collection_route,
        ),
        build_ordering(
            "dependency-1-read",
            add_read(build_writes(&[0]), READER),
            select_ordered_route,
        ),
        build_ordering(
            "dependency-1-slow-origin-read",
            add_read(build_writes(&[0]), READER),
            select_ordered_route,
        )
        .with_slow_disk(0, 2),
        build_ordering(
            "dependency-1-slow-voter-read",
            add_read(build_writes(&[0]), READER),
            select_ordered_route,
        )
        .with_slow_disk(2, 1),
        build_staged("dependency-2-unverified", &[0, 1], Reports::Unverified, select_staged_route),
        build_staged(
            "dependency-3-unopened",
            &[0, 1, 2],
            Reports::AllVoters,
            select_unopened_route,
        ),
        build_staged(
            "dependency-3-unverified",
            &[2, 1, 0],
            Reports::Unverified,
            select_staged_route,
        ),
        build_staged(
            "dependency-3-same-origin",
            &[0, 0, 1],
            Reports::Unverified,
            select_narrow_staged_route,
        ),
    ]
}

fn list_timestamp_bounds() -> Vec<Bound> {
    let build_bound = |name, proposer_count, mut scripts: Script, select_route| {
        let proposers: MemberSet = (0..proposer_count).collect();
        scripts
            .extend(proposers.iter().map(|member| (member, Input::AdvanceClock(FINAL_TIMESTAMP))));
        Bound::new(
            name,
            Method::Ordering,
            ProtocolKind::Timestamp { proposers },
            scripts,
            select_route,
        )
    };
    // Member 0 stamps 2 and the others 1, so timestamp order differs from lane order and has a tie.
    let skew_clock = |writes| [vec![(0, Input::AdvanceClock(Timestamp(1)))], writes].concat();
    vec![
        build_bound("timestamp-2", 2, skew_clock(build_writes(&[0, 1])), select_ordered_route),
        build_bound(
            "timestamp-3",
            3,
            skew_clock(build_writes(&[0, 1, 2])),
            select_immediate_vote_route,
        ),
        build_bound(
            "timestamp-2-slow-proposer",
            2,
            skew_clock(build_writes(&[0, 1])),
            select_ordered_route,
        )
        .with_slow_disk(1, 1),
        build_bound(
            "timestamp-1-slow-read",
            1,
            add_read(build_writes(&[0]), READER),
            select_ordered_route,
        )
        .with_slow_disk(0, 1)
        .with_slow_disk(2, 1),
        build_bound("timestamp-2-collection", 2, build_writes(&[0, 1]), select_collection_route),
        build_bound(
            "timestamp-2-read",
            1,
            add_read(build_writes(&[0, 0]), READER),
            select_ordered_route,
        ),
        build_bound(
            "timestamp-1-read",
            1,
            add_read(build_writes(&[0]), READER),
            select_ordered_route,
        ),
        build_bound(
            "timestamp-1-proposer-read",
            2,
            [
                build_writes(&[0]),
                vec![(READER, Input::AdvanceClock(Timestamp(1))), (READER, Input::Read)],
            ]
            .concat(),
            select_ordered_route,
        ),
    ]
}

fn list_multi_paxos_bounds() -> Vec<Bound> {
    let build_bound = |name, scripts, select_route| {
        Bound::new(name, Method::Ordering, MULTI_PAXOS, scripts, select_route)
    };
    let seals = [LEADER, 2, 3].map(|member| (member, Input::StartSwitch)).to_vec();
    vec![
        build_bound("multi-paxos-3", build_writes(&[LEADER, 1, LEADER]), select_ordered_route),
        build_bound(
            "multi-paxos-2-collection",
            build_writes(&[LEADER; 2]),
            select_collection_route,
        ),
        build_bound(
            "multi-paxos-2-read",
            add_read(build_writes(&[LEADER; 2]), READER),
            select_ordered_route,
        ),
        build_bound(
            "multi-paxos-1-leader-read",
            add_read(build_writes(&[1]), LEADER),
            select_ordered_route,
        ),
        build_bound(
            "multi-paxos-sealed-read",
            add_read(seals.clone(), READER),
            select_ordered_route,
        ),
        build_bound("multi-paxos-slow-sealed-read", add_read(seals, READER), select_ordered_route)
            .with_slow_disk(2, 1)
            .with_slow_disk(3, 1),
        build_bound("multi-paxos-2-slow-leader", build_writes(&[LEADER; 2]), select_ordered_route)
            .with_slow_disk(LEADER, 1),
        build_bound(
            "multi-paxos-1-slow-read",
            add_read(build_writes(&[LEADER]), READER),
            select_ordered_route,
        )
        .with_slow_disk(LEADER, 1)
        .with_slow_disk(2, 1),
    ]
}

fn list_choice_bounds() -> Vec<Bound> {
    let build_bound = |name, sealers: &[MemberIndex], faults: &[(MemberIndex, Input)]| {
        let seals = sealers.iter().map(|&member| (member, Input::StartSwitch));
        let scripts = seals.chain(faults.iter().cloned()).collect();
        Bound::new(name, Method::Choice, ProtocolKind::Dependency, scripts, select_switch_route)
    };
    let rollback = [(2, Input::TakeBackup), (2, Input::RestoreBackup)];
    let restart = Input::Restart(DiskTrust::Trusted);
    let (origin, majority) = (MemberSet::from_member(ORIGIN), MemberSet::from_iter([ORIGIN, 3, 4]));
    let multi_paxos = ProtocolKind::MultiPaxos { leader: ORIGIN };
    vec![
        build_bound("choice-1-single-holder", &[0], &[]).with_write(multi_paxos, origin),
        build_bound("choice-1-dependency", &[0], &rollback)
            .with_write(ProtocolKind::Dependency, majority),
        build_bound("choice-1-multi-paxos", &[0], &rollback).with_write(multi_paxos, majority),
        build_bound("choice-1-timestamp", &[0], &rollback)
            .with_write(ProtocolKind::Timestamp { proposers: origin }, majority),
        build_bound(
            "choice-1-shared-lane",
            &[0],
            &[(3, Input::ShareLane(ORIGIN)), (3, Input::AnticipateSeal(0))],
        )
        .with_write(ProtocolKind::Dependency, majority),
        build_bound("choice-2-fetch", &[0, ORIGIN], &[])
            .with_write(ProtocolKind::Dependency, majority),
        build_bound("choice-2", &[0, 1], &[]),
        build_bound("choice-2-anticipated", &[0, 1], &[(2, Input::AnticipateSeal(0))]),
        build_bound("choice-2-lease", &[0, 1], &[]).with_lease(),
        build_bound("choice-2-restart", &[0, 1], &[(2, restart.clone())]),
        build_bound("choice-2-rollback", &[0, 1], &rollback),
        build_bound("choice-2-lost-members", &[0, 3], &rollback).with_lost_members(),
        build_bound("choice-2-empty-disk", &[0, 1], &[(2, Input::Restart(DiskTrust::Unusable))]),
        build_bound("choice-sealer-restart", &[0], &[(0, restart), (0, Input::StartSwitch)]),
    ]
}

fn build_write(request_number: u64) -> Input {
    Input::Write(Command { key_hash: READ_KEY_HASH, request_number })
}

/// Returns one write on the same key for each of `origins`.
fn build_writes(origins: &[MemberIndex]) -> Script {
    origins.iter().copied().zip((0..).map(build_write)).collect()
}

fn add_read(mut scripts: Script, reader: MemberIndex) -> Script {
    scripts.push((reader, Input::Read));
    scripts
}

/// The ballots of member 3 reach members 2 to 4, and those of member 0 all but member 3.
fn select_partitioned_switch_route(receiver: MemberIndex, input: &Input) -> Route {
    let Input::Message(Message::Switch(
        SwitchMessage::Seal(ballot) | SwitchMessage::Close { ballot, .. },
    )) = input
    else {
        return select_switch_route(receiver, input);
    };
    match (ballot.member, receiver) {
        (3, 0 | 1) | (0, 3) => Route::Dropped,
        _ => select_switch_route(receiver, input),
    }
}

/// Ordered links that carry everything but a switch.
fn select_collection_route(_receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::Message(Message::Switch(_)) => Route::Dropped,
        Input::StreamVote(_) => Route::Unordered,
        _ => Route::Ordered,
    }
}

/// Ordered links without progress messages, so nothing is collected.
fn select_ordered_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::Message(Message::Progress { .. }) => Route::Dropped,
        _ => select_collection_route(receiver, input),
    }
}

/// Without reads, dependency order uses the votes on a lane only at its origin.
fn select_dependency_collection_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::Message(Message::Acknowledge(id)) if id.lane != receiver => Route::Dropped,
        _ => select_collection_route(receiver, input),
    }
}

fn select_dependency_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::Message(Message::Progress { .. }) => Route::Dropped,
        _ => select_dependency_collection_route(receiver, input),
    }
}

/// Members 3 and 4 have not opened the epoch.
fn select_unopened_route(receiver: MemberIndex, input: &Input) -> Route {
    if receiver >= 3 { Route::Dropped } else { select_staged_route(receiver, input) }
}

/// Members 3 and 4 vote, but receive no `Accept` or `Commit`.
fn select_narrow_staged_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::Message(Message::Dependency(_)) if receiver >= 3 => Route::Dropped,
        _ => select_staged_route(receiver, input),
    }
}

/// Votes arrive at once, so every member executes as early as the proposals and promises that it holds permit.
fn select_immediate_vote_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::Message(Message::Acknowledge(_)) => Route::Immediate,
        _ => select_ordered_route(receiver, input),
    }
}
