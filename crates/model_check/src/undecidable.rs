//! Pairs of executions that acknowledge different commands and leave the same reports, so that no closing suits both.

use epochkv_consensus::{
    BootId, Closing, DiskTrust, Epoch, MemberIndex, MemberSet, NodeId, ProtocolKind, RangeId,
    Report,
};

use crate::MEMBER_COUNT;
use crate::host::Command;
use crate::member::{Input, Member};

/// The origins of two writes of one key. The member after each origin votes on its write.
const ORIGINS: [MemberIndex; 2] = [0, 2];
/// The member that gives one of the writes its third vote.
const THIRD_VOTER: MemberIndex = 4;

fn create_epoch() -> Epoch {
    let nodes = (0..MEMBER_COUNT as u32).map(NodeId);
    let members = nodes.map(|node| epochkv_consensus::Member { node, boot: Some(BootId(0)) });
    Epoch::create_initial(RangeId(1), members.collect(), ProtocolKind::Dependency)
}

/// Gives `receiver` the inputs that `sender` has addressed to it in `outbox`, and returns what it sends.
fn deliver_inputs(
    members: &mut [Member],
    (sender, receiver): (MemberIndex, MemberIndex),
    outbox: &[(MemberSet, Input)],
) -> Vec<(MemberSet, Input)> {
    let inputs = outbox.iter().filter(|(receivers, _)| receivers.contains(receiver));
    let member = &mut members[usize::from(receiver)];
    inputs.flat_map(|(_, input)| member.handle_input(sender, input.clone())).collect()
}

/// Returns the reports of `reporter_count` unverified members, after the write of `committing_origin`, if any, has executed
/// there. That origin has then lost its commit, and [`THIRD_VOTER`] its vote.
fn run_execution(
    committing_origin: Option<MemberIndex>,
    reporter_count: usize,
) -> Vec<(MemberIndex, Report)> {
    let epoch = create_epoch();
    let open_voter = |index| Member::open_voter(&epoch, index, MemberSet::default());
    let mut members: Vec<_> = (0..MEMBER_COUNT as MemberIndex).map(open_voter).collect();
    for origin in ORIGINS {
        let command = Command { key_hash: 0, request_number: u64::from(origin) };
        let proposal = members[usize::from(origin)].handle_input(origin, Input::Write(command));
        let vote = deliver_inputs(&mut members, (origin, origin + 1), &proposal);
        deliver_inputs(&mut members, (origin + 1, origin), &vote);
        if committing_origin == Some(origin) {
            let mut branch = members.clone();
            let vote = deliver_inputs(&mut branch, (origin, THIRD_VOTER), &proposal);
            deliver_inputs(&mut branch, (THIRD_VOTER, origin), &vote);
            assert_eq!(branch[usize::from(origin)].host.observation.executed, [command]);
            for index in [origin, THIRD_VOTER].map(usize::from) {
                branch[index].host.observation = members[index].host.observation.clone();
            }
            members = branch;
        }
    }
    let logs = members.iter().map(|member| member.host.observation.get_synced_log());
    (0..)
        .zip(logs.take(reporter_count).map(|log| Report::from_log(log, DiskTrust::Unverified)))
        .collect()
}

/// Requires the same reports whether either write has executed first or neither has, and no closing from them.
fn assert_closing_is_undecidable(reporter_count: usize) {
    let reports = run_execution(None, reporter_count);
    for origin in ORIGINS {
        assert_eq!(run_execution(Some(origin), reporter_count), reports);
    }
    assert_eq!(Closing::from_reports(&create_epoch(), &reports, &mut |_| {}), None);
}

/// One origin is rolled back, and the third voter is down or emptied.
#[test]
fn four_unverified_reports_do_not_show_which_write_has_executed() {
    assert_closing_is_undecidable(4);
}

/// One origin and the third voter are rolled back, or have damaged last frames.
#[test]
fn five_unverified_reports_do_not_show_which_write_has_executed() {
    assert_closing_is_undecidable(5);
}
