//! The closing rule of dependency order, for reporters that may have lost their last synced frame.

use epochkv_consensus::DiskTrust::{DroppedFrame, Unverified};
use epochkv_consensus::*;

/// Returns the lanes that the closing carries. Each member has a trust level, and may have agreed to one lane's command.
fn list_carried_lanes(members: [(DiskTrust, Option<MemberIndex>); 5]) -> Vec<MemberIndex> {
    let named = (1..=5).map(|node| Member { node: NodeId(node), boot: Some(BootId(1)) });
    let epoch = Epoch::create_initial(RangeId(1), named.collect(), ProtocolKind::Dependency);
    let create_report = |(trust, lane): (DiskTrust, Option<MemberIndex>)| {
        let mut report = Report::from_log(&EpochLog::new(epoch.clone(), 0), trust);
        if let Some(lane) = lane {
            let (id, initial) = (InstanceId { lane, index: 1 }, Frontier::default());
            report.entries.push(ReportEntry { id, key_hash: 7, initial, status: Status::Agreed });
            report.end[lane] = 1;
        }
        report
    };
    let reports = Vec::from_iter((0..).zip(members.map(create_report)));
    let closing = Closing::from_reports(&epoch, &reports, true, &mut |_| {}).unwrap();
    closing.carried.unwrap().iter().map(|(id, _)| id.lane).collect()
}

#[test]
fn command_is_carried_if_its_commit_and_one_vote_may_be_lost() {
    let (voter, other) = ((Unverified, Some(0)), (Unverified, None));
    let list_lanes = |origin_trust, trust| {
        list_carried_lanes([(origin_trust, Some(0)), (trust, None), voter, other, other])
    };
    assert_eq!(list_lanes(DroppedFrame, DroppedFrame), [0]);
    assert_eq!(list_lanes(DroppedFrame, Unverified), [0]);
    assert_eq!(list_lanes(Unverified, DroppedFrame), [0]);
    assert_eq!(list_lanes(Unverified, Unverified), []);
}

fn list_lanes_of_conflict() -> Vec<MemberIndex> {
    let (first, second) = ((Unverified, Some(0)), (Unverified, Some(1)));
    list_carried_lanes([(DroppedFrame, Some(0)), second, first, second, (DroppedFrame, None)])
}

#[test]
fn torn_frames_beside_conflicting_commands_need_no_operator() {
    assert!(list_lanes_of_conflict().len() <= 1);
}

/// Expected to fail: the reports are the same if either command has committed with member 4, or neither.
#[test]
#[should_panic(expected = "the closing drops a command that may have committed")]
fn conflicting_command_survives_two_damaged_frames() {
    assert_eq!(
        list_lanes_of_conflict(),
        [0],
        "the closing drops a command that may have committed"
    );
}
