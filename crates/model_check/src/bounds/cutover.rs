//! The bounds in which member 0, the coordinator, starts a cutover.

use epochkv_consensus::{
    CutoverMessage, DiskTrust, MemberIndex, MemberSet, Message, ProtocolKind, SwitchMessage,
};

use super::{
    Bound, FINAL_TIMESTAMP, LEADER, MULTI_PAXOS, Method, ORIGIN, READER, Script, add_read,
    build_write, build_writes, select_dependency_collection_route, select_dependency_route,
    select_ordered_route,
};
use crate::choice::select_switch_route;
use crate::member::Input;
use crate::scenario::Route;

const COORDINATOR: MemberIndex = 0;
const START: (MemberIndex, Input) = (COORDINATOR, Input::StartCutover(0));

pub(super) fn list_bounds() -> Vec<Bound> {
    [list_choice_bounds(), list_read_bounds()].into_iter().flatten().collect()
}

fn list_choice_bounds() -> Vec<Bound> {
    let build_bound = |name, protocol, scripts: &[Script], select_route| {
        Bound::new(name, Method::Choice, protocol, scripts.concat(), select_route)
    };
    let timestamp = ProtocolKind::Timestamp { proposers: MemberSet::from_iter([0, READER]) };
    let later_start = vec![
        (COORDINATOR, Input::StartCutover(FINAL_TIMESTAMP.0 / 2)),
        (READER, Input::AdvanceClock(FINAL_TIMESTAMP)),
    ];
    let takeover = vec![START, (READER, Input::StartSwitch)];
    let faults = |inputs: &[Input]| inputs.iter().map(|input| (ORIGIN, input.clone())).collect();
    vec![
        build_bound(
            "cutover-dependency-2",
            ProtocolKind::Dependency,
            &[build_writes(&[0, 1]), vec![START]],
            select_four_voter_route,
        )
        .without_symmetry(),
        build_bound(
            "cutover-dependency-1-collection",
            ProtocolKind::Dependency,
            &[build_writes(&[1]), vec![START]],
            |receiver, input| select_route(receiver, input, select_dependency_collection_route),
        ),
        build_bound(
            "cutover-timestamp-2",
            timestamp,
            &[build_writes(&[COORDINATOR]), later_start, vec![(READER, build_write(1))]],
            |receiver, input| select_route(receiver, input, select_ordered_route),
        ),
        build_bound(
            "cutover-multi-paxos-2",
            MULTI_PAXOS,
            &[build_writes(&[LEADER, 1]), vec![START]],
            |receiver, input| select_route(receiver, input, select_ordered_route),
        ),
        build_bound(
            "cutover-takeover",
            timestamp,
            &[build_writes(&[COORDINATOR]), takeover.clone()],
            select_voteless_route,
        ),
        build_bound(
            "cutover-takeover-rollback",
            MULTI_PAXOS,
            &[takeover.clone(), faults(&[Input::TakeBackup, Input::RestoreBackup])],
            select_voteless_route,
        ),
        build_bound(
            "cutover-takeover-empty-disk",
            MULTI_PAXOS,
            &[takeover, faults(&[Input::Restart(DiskTrust::Unusable)])],
            select_voteless_route,
        ),
    ]
}

fn list_read_bounds() -> Vec<Bound> {
    let timestamp = ProtocolKind::Timestamp { proposers: MemberSet::from_iter([0, READER]) };
    let scripts = add_read(vec![START, (ORIGIN, Input::StartSwitch)], READER);
    let slow_scripts = add_read([build_writes(&[LEADER]), vec![START]].concat(), READER);
    vec![
        Bound::new(
            "cutover-closing-read",
            Method::Ordering,
            timestamp,
            scripts,
            select_learner_route,
        ),
        Bound::new(
            "cutover-slow-read",
            Method::Ordering,
            MULTI_PAXOS,
            slow_scripts,
            select_ordered_route,
        )
        .with_slow_disk(2, 2),
    ]
}

/// The network of a switch, with `select_voting_route` for the messages of the voters.
fn select_route(
    receiver: MemberIndex,
    input: &Input,
    select_voting_route: fn(MemberIndex, &Input) -> Route,
) -> Route {
    match input {
        Input::Message(Message::Switch(_)) => select_switch_route(receiver, input),
        _ => select_voting_route(receiver, input),
    }
}

/// Members 3 and 4 end their lanes, but accept nothing. Member 3 votes on the second write alone.
fn select_four_voter_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::Message(Message::Cutover(CutoverMessage::Plan(_))) => Route::Ordered,
        Input::Message(Message::Switch(_)) => select_switch_route(receiver, input),
        Input::Message(Message::Propose { instance, .. })
            if receiver == 3 && instance.proposal.origin == 1 =>
        {
            Route::Ordered
        }
        Input::Message(Message::Sealed) => Route::Dropped,
        _ if receiver >= 3 => Route::Dropped,
        _ => select_dependency_route(receiver, input),
    }
}

/// Nothing executes before the closing.
fn select_voteless_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::Message(Message::Acknowledge(_) | Message::Sealed) => Route::Dropped,
        _ => select_route(receiver, input, select_ordered_route),
    }
}

/// The reader gets no echo, so only a closing can answer it, and it alone learns what is chosen.
fn select_learner_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        // The search notes the arrival of a read only if that sends something.
        Input::Ping => Route::Withheld,
        Input::Message(Message::Sealed) => Route::Dropped,
        Input::Message(Message::Switch(SwitchMessage::Accepted { .. })) if receiver != READER => {
            Route::Dropped
        }
        Input::Message(Message::Switch(message)) => match message {
            SwitchMessage::Close { ballot, .. } if ballot.is_cutover() => Route::Dropped,
            // The reader keeps voting while the others close the epoch.
            SwitchMessage::Seal(_) if receiver == READER => Route::Dropped,
            _ => Route::Ordered,
        },
        _ => select_ordered_route(receiver, input),
    }
}
