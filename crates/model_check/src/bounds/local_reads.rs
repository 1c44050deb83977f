//! Bounds in which one member of timestamp order reads locally.
//!
//! They have no clocks: a date is a release, and a grant never ends. The simulator checks the conversions between the two.

use epochkv_consensus::{DiskTrust, MemberIndex, MemberSet, Message, Timestamp};

use super::streams::build_bound;
use super::{Bound, FINAL_TIMESTAMP, Method, READER, Script, build_writes, select_ordered_route};
use crate::MEMBER_COUNT;
use crate::choice::select_switch_route;
use crate::member::Input;
use crate::scenario::Route;

/// The coordinator, which also writes.
const SEALER: MemberIndex = 0;
/// The member that has the fault of a bound. The reader's majority needs its grant, and so does the others' majority.
const GRANTOR: MemberIndex = 2;

impl Bound {
    /// Starts the search after the reader's request for grants has reached `grantors`.
    fn with_grants(mut self, grantors: &[MemberIndex]) -> Self {
        let members = 0..MEMBER_COUNT as MemberIndex;
        let setup = &mut self.scenario.setup;
        setup.extend(members.map(|member| (member, Input::GrantLocalReads, MemberSet::default())));
        setup.push((
            READER,
            Input::RequestGrants,
            grantors.iter().copied().chain([READER]).collect(),
        ));
        self.without_symmetry()
    }
}

pub(super) fn list_bounds() -> Vec<Bound> {
    let build_ordering = |name, write_count, released| {
        let promises = vec![
            (SEALER, Input::DatePromise(FINAL_TIMESTAMP)),
            (READER, Input::DatePromise(FINAL_TIMESTAMP)),
            (READER, Input::ReleasePromise(Timestamp(released))),
            (READER, Input::Read),
        ];
        let scripts = [build_writes(&vec![SEALER; write_count]), promises];
        build_bound(name, Method::Ordering, 2, &scripts, select_ordered_route)
            .with_grants(&[GRANTOR, 3])
    };
    let build_choice = |name, script: Script, grantors| {
        build_bound(name, Method::Choice, 0, &[script], select_grant_route).with_grants(grantors)
    };
    let build_seal = |name, input: Option<Input>, grantors| {
        let fault = input.map(|input| (GRANTOR, input));
        build_choice(
            name,
            [(SEALER, Input::StartSwitch)].into_iter().chain(fault).collect(),
            grantors,
        )
    };
    // With this script the request can also follow the grantor's seal.
    let late_request = vec![(SEALER, Input::StartSwitch), (READER, Input::RequestGrants)];
    vec![
        build_ordering("local-read-dated", 1, 0),
        build_ordering("local-read-released", 1, 1),
        build_ordering("local-read-2", 2, 1),
        build_seal("local-read-seal", None, &[GRANTOR, 3]),
        build_seal("local-read-restart", Some(Input::Restart(DiskTrust::Trusted)), &[GRANTOR, 3]),
        build_seal("local-read-copy", Some(Input::InstallCopy), &[GRANTOR, 3]),
        build_choice("local-read-late-request", late_request.clone(), &[3]),
        build_choice("local-read-slow-opening", late_request, &[3]).with_slow_opening(GRANTOR, 2),
        build_choice("local-read-cutover", vec![(SEALER, Input::StartCutover(0))], &[GRANTOR, 3]),
    ]
}

/// The network of a switch, and ordered links between the reader and the grantor.
fn select_grant_route(receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::GrantRequest if [GRANTOR, 3].contains(&receiver) => Route::Ordered,
        Input::Echo | Input::Message(Message::Cutover(_)) => Route::Ordered,
        Input::Message(Message::Opened | Message::Sealed)
            if [READER, GRANTOR].contains(&receiver) =>
        {
            Route::Ordered
        }
        _ => select_switch_route(receiver, input),
    }
}
