//! The closing rule of dependency order, for reporters that may have lost their last synced frame.

use epochkv_consensus::DiskTrust::{DroppedFrame, Trusted, Unverified};
use epochkv_consensus::*;

/// Each member has a trust level, and may have agreed to one lane's command.
type Members = [(DiskTrust, Option<MemberIndex>); 5];

fn create_reports(members: Members) -> (Epoch, Vec<(MemberIndex, Report)>) {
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
    (epoch, reports)
}

fn list_carried_lanes(members: Members) -> Vec<MemberIndex> {
    let (epoch, reports) = create_reports(members);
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

/// Either origin may have committed with member 4.
const CONFLICT: Members = [
    (DroppedFrame, Some(0)),
    (Unverified, Some(1)),
    (Unverified, Some(0)),
    (Unverified, Some(1)),
    (DroppedFrame, None),
];

#[test]
fn conflicting_commands_beside_dropped_frames_have_no_closing() {
    let (epoch, reports) = create_reports(CONFLICT);
    assert_eq!(Closing::from_reports(&epoch, &reports, true, &mut |_| {}), None);
}

/// `confirm-disks` without `--accept-dropped-frames` makes only the other members trusted.
#[test]
fn conflicting_command_survives_two_damaged_frames() {
    let confirm_disk = |(trust, lane)| (if trust == Unverified { Trusted } else { trust }, lane);
    assert_eq!(list_carried_lanes(CONFLICT.map(confirm_disk)), [0]);
}

#[test]
fn recorded_trust_levels_do_not_hide_the_dropped_frames_of_stopped_members() {
    let (epoch, reports) = create_reports(CONFLICT.map(|(_, lane)| (Trusted, lane)));
    let closing = Closing::from_stopped_members(&epoch, &reports, MemberSet::from_iter([0, 4]));
    let lanes = closing.unwrap().carried.unwrap().into_iter().map(|(id, _)| id.lane);
    assert_eq!(Vec::from_iter(lanes), [0]);
}
