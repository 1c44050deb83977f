//! Bounds in which a member opens the epoch ahead of its disk, so that echoes and promises overtake its held messages.
//!
//! Each message is a frame of its own, and the link may fail after any of them.

use epochkv_consensus::{MemberIndex, MemberSet, Message, ProtocolKind, Timestamp};

use super::{
    Bound, FINAL_TIMESTAMP, LEADER, MULTI_PAXOS, Method, READER, add_read, build_writes,
    select_ordered_route,
};
use crate::choice::select_switch_route;
use crate::member::Input;
use crate::scenario::Route;

/// The member that starts a ballot while the leader holds a lease.
const SEALER: MemberIndex = 1;

impl Bound {
    /// Lets `member` open the epoch before its first sync. See [`Bound::with_slow_disk`].
    pub(super) fn with_slow_opening(mut self, member: MemberIndex, sync_count: usize) -> Self {
        self.scenario.slow_openers.insert(member);
        self.with_slow_disk(member, sync_count)
    }
}

pub(super) fn list_bounds() -> Vec<Bound> {
    let build_ordering = |name, protocol, scripts| {
        Bound::new(name, Method::Ordering, protocol, scripts, select_ordered_route)
    };
    let build_lease = |name, switch| {
        let scripts = vec![(LEADER, Input::RequestLease), switch];
        Bound::new(name, Method::Choice, MULTI_PAXOS, scripts, select_lease_route)
    };
    let seals = [LEADER, 2, 3].map(|member| (member, Input::StartSwitch)).to_vec();
    let proposers = MemberSet::from_iter([0, 1]);
    // Member 0 promises 4 ahead of its opening, so its write gets 5 at the first sync.
    let timestamp_scripts = [
        build_writes(&[1, 0]),
        vec![(0, Input::AdvanceClock(Timestamp(4))), (0, Input::Sync)],
        proposers.iter().map(|member| (member, Input::AdvanceClock(FINAL_TIMESTAMP))).collect(),
    ]
    .concat();
    vec![
        build_lease("lease-slow-opening", (SEALER, Input::StartSwitch)).with_slow_opening(2, 2),
        build_lease("lease-slow-voter", (SEALER, Input::StartSwitch)).with_slow_disk(2, 2),
        build_lease("lease-slow-sealer", (SEALER, Input::StartSwitch)).with_slow_opening(SEALER, 3),
        build_lease("lease-slow-cutover", (LEADER, Input::StartCutover(0))).with_slow_opening(2, 2),
        build_ordering("opening-sealed-read", MULTI_PAXOS, add_read(seals, READER))
            .with_slow_opening(2, 1)
            .with_slow_opening(3, 1),
        build_ordering(
            "opening-multi-paxos-read",
            MULTI_PAXOS,
            add_read(build_writes(&[LEADER]), READER),
        )
        .with_slow_opening(LEADER, 2)
        .with_slow_opening(2, 2),
        build_ordering(
            "opening-dependency-read",
            ProtocolKind::Dependency,
            add_read(build_writes(&[0]), READER),
        )
        .with_slow_opening(2, 2),
        build_ordering(
            "opening-timestamp-2",
            ProtocolKind::Timestamp { proposers },
            timestamp_scripts,
        )
        .with_slow_opening(0, 1),
    ]
}

/// The network of a switch, and ordered links between the leader and each member.
fn select_lease_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::LeaseRequest | Input::Echo | Input::Message(Message::Cutover(_)) => Route::Ordered,
        Input::Message(Message::Opened | Message::Sealed) if receiver == LEADER => Route::Ordered,
        _ => select_switch_route(receiver, input),
    }
}
