//! Bounds in which all five members propose in timestamp order, and so vote per stream.
//!
//! Such a vote arrives at any time or never, whatever happens to its link, and counts only as part of a majority.

use epochkv_consensus::{DiskTrust, MemberIndex, MemberSet, Message, ProtocolKind, Timestamp};

use super::{
    Bound, FINAL_TIMESTAMP, Method, READER, Script, build_writes, select_collection_route,
    select_ordered_route,
};
use crate::MEMBER_COUNT;
use crate::choice::select_switch_route;
use crate::member::Input;
use crate::scenario::Route;

const WRITER: MemberIndex = 0;
const SEALER: MemberIndex = 1;
/// The member that has the fault of a bound.
const VICTIM: MemberIndex = 2;

/// Returns a bound in which the first `active_count` members promise after their `scripts`, and the others before the search.
pub(super) fn build_bound(
    name: &'static str,
    method: Method,
    active_count: MemberIndex,
    scripts: &[Script],
    select_route: fn(MemberIndex, &Input) -> Route,
) -> Bound {
    let proposers: MemberSet = (0..MEMBER_COUNT as MemberIndex).collect();
    let promise = Input::AdvanceClock(FINAL_TIMESTAMP);
    let mut scripts = scripts.concat();
    let scripted = scripts.iter().map(|&(member, _)| member).collect();
    if let Method::Ordering = method {
        scripts.extend((0..active_count).map(|member| (member, promise.clone())));
    }
    let mut bound =
        Bound::new(name, method, ProtocolKind::Timestamp { proposers }, scripts, select_route);
    let idle: MemberSet = (active_count..MEMBER_COUNT as MemberIndex).collect();
    bound.scenario.setup.extend(idle.iter().map(|member| (member, promise.clone(), proposers)));
    bound.scenario.interchangeable = idle.subtract(scripted);
    bound
}

pub(super) fn list_bounds() -> Vec<Bound> {
    let build_ordering = |name, active_count, scripts: &[Script]| {
        build_bound(name, Method::Ordering, active_count, scripts, select_ordered_route)
    };
    let build_choice = |name, script: Script| {
        build_bound(
            name,
            Method::Choice,
            1,
            &[build_writes(&[WRITER]), script],
            select_writer_route,
        )
    };
    let write = || build_writes(&[WRITER]);
    let read = vec![(READER, Input::AdvanceClock(Timestamp(1))), (READER, Input::Read)];
    let seal = (SEALER, Input::StartSwitch);
    vec![
        build_ordering("stream-2", 2, &[build_writes(&[0, 1])]),
        build_ordering(
            "stream-2-reset",
            1,
            &[build_writes(&[WRITER; 2]), vec![(VICTIM, Input::ResetLink(WRITER))]],
        ),
        build_ordering("stream-1-slow-read", 2, &[write(), read])
            .with_slow_disk(WRITER, 1)
            .with_slow_disk(VICTIM, 1),
        build_ordering("stream-1-slow-opening", 1, &[write()]).with_slow_opening(VICTIM, 1),
        build_bound(
            "stream-1-collection",
            Method::Ordering,
            1,
            &[write()],
            select_collection_route,
        ),
        build_choice("stream-seal", vec![seal.clone()]),
        build_choice(
            "stream-seal-restart",
            vec![seal.clone(), (VICTIM, Input::Restart(DiskTrust::Trusted))],
        ),
        build_choice(
            "stream-seal-rollback",
            vec![seal, (VICTIM, Input::TakeBackup), (VICTIM, Input::RestoreBackup)],
        ),
        build_choice("stream-cutover", vec![(WRITER, Input::StartCutover(0))]),
    ]
}

/// The network of a switch, in which the writer alone counts votes, and hears of no seal until it seals itself.
pub(super) fn select_writer_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::StreamVote(_) if receiver == WRITER => Route::Unordered,
        Input::StreamProposal(..) | Input::Message(Message::Cutover(_)) => Route::Ordered,
        _ => select_switch_route(receiver, input),
    }
}
