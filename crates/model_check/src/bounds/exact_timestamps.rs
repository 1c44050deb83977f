//! Bounds in which callers choose timestamps: equal ones, ones ahead of the clock, and ones that must be refused.

use epochkv_consensus::{MemberIndex, MemberSet, ProtocolKind, Timestamp};

use super::streams::{self, select_writer_route};
use super::{Bound, FINAL_TIMESTAMP, Method, READER, Script, select_immediate_vote_route};
use crate::host::Command;
use crate::member::{Input, READ_KEY_HASH};

/// Returns one write per member and timestamp. `None` takes the timestamp from the member's clock.
///
/// A refused write must be the last: it sends nothing, so the search never starts the next one.
fn build_writes_at(writes: &[(MemberIndex, Option<u64>)]) -> Script {
    let build_input = |(&(member, timestamp), request_number): (&(_, Option<u64>), _)| {
        let command = Command { key_hash: READ_KEY_HASH, request_number };
        let exact = timestamp.map(|timestamp| Input::WriteAt(command, Timestamp(timestamp)));
        (member, exact.unwrap_or(Input::Write(command)))
    };
    writes.iter().zip(0..).map(build_input).collect()
}

/// Returns a bound whose two proposers promise [`FINAL_TIMESTAMP`] after their `scripts`.
fn build_ordering(name: &'static str, scripts: &[Script]) -> Bound {
    let proposers = MemberSet::from_iter([0, 1]);
    let mut scripts = scripts.concat();
    scripts.extend(proposers.iter().map(|member| (member, Input::AdvanceClock(FINAL_TIMESTAMP))));
    let protocol = ProtocolKind::Timestamp { proposers };
    Bound::new(name, Method::Ordering, protocol, scripts, select_immediate_vote_route)
}

pub(super) fn list_bounds() -> Vec<Bound> {
    let equal = build_writes_at(&[(0, Some(1)), (0, Some(1))]);
    let build_promise = |member| vec![(member, Input::AdvanceClock(Timestamp(1)))];
    let build_choice = |name, input| {
        let scripts = [equal.clone(), vec![input]];
        streams::build_bound(name, Method::Choice, 1, &scripts, select_writer_route)
    };
    vec![
        build_ordering("exact-equal", &[build_writes_at(&[(1, Some(1)), (1, Some(1)), (0, None)])]),
        build_ordering("exact-ahead", &[build_writes_at(&[(0, Some(3)), (0, None), (0, Some(2))])]),
        build_ordering(
            "exact-promised",
            &[build_promise(0), build_writes_at(&[(1, Some(1)), (0, Some(1))])],
        ),
        build_ordering(
            "exact-read",
            &[equal.clone(), build_promise(READER), vec![(READER, Input::Read)]],
        ),
        build_choice("exact-stream-seal", (1, Input::StartSwitch)),
        build_choice("exact-stream-cutover", (0, Input::StartCutover(0))),
    ]
}
