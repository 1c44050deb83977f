//! The closing rule of dependency order, for reporters that may have lost their last records.

use epochkv_consensus::DiskTrust::{Trusted, Unverified};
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
    let closing = Closing::from_reports(&epoch, &reports, &mut |_| {}).unwrap();
    closing.carried.unwrap().iter().map(|(id, _)| id.lane).collect()
}

#[test]
fn command_is_carried_if_its_commit_and_one_vote_may_be_lost() {
    let (voter, other) = ((Unverified, Some(0)), (Unverified, None));
    assert_eq!(list_carried_lanes([voter, other, voter, other, other]), [0]);
    assert_eq!(list_carried_lanes([(Trusted, Some(0)), other, voter, other, other]), []);
    let trusted = (Trusted, None);
    assert_eq!(list_carried_lanes([voter, trusted, voter, trusted, trusted]), []);
}

/// Either origin may have committed with member 4.
const CONFLICT: Members = [
    (Unverified, Some(0)),
    (Unverified, Some(1)),
    (Unverified, Some(0)),
    (Unverified, Some(1)),
    (Unverified, None),
];

#[test]
fn conflicting_commands_beside_a_member_without_a_vote_have_no_closing() {
    let (epoch, reports) = create_reports(CONFLICT);
    assert_eq!(Closing::from_reports(&epoch, &reports, &mut |_| {}), None);
}

/// `confirm-disks` without `--accept-dropped-frames` makes only the other members trusted.
#[test]
fn conflicting_command_survives_two_damaged_frames() {
    let mut members = CONFLICT;
    members[1..4].iter_mut().for_each(|(trust, _)| *trust = Trusted);
    assert_eq!(list_carried_lanes(members), [0]);
}

#[test]
fn member_that_agreed_to_one_command_has_lost_no_vote_for_the_other() {
    let mut members = CONFLICT;
    members[4].1 = Some(1);
    assert_eq!(list_carried_lanes(members), [1]);
}

#[test]
fn command_that_only_its_origin_holds_yields_to_a_conflicting_one() {
    let mut members = CONFLICT;
    members[3].1 = None;
    assert_eq!(list_carried_lanes(members), [0]);
}

/// Release 0.3.0 sends both forms.
#[test]
fn both_forms_of_an_unverified_report_may_lack_a_commit() {
    for trust in [Unverified, DiskTrust::UnverifiedAnswer] {
        let (voter, other) = ((trust, Some(0)), (trust, None));
        assert_eq!(list_carried_lanes([voter, voter, other, other, other]), [0], "{trust:?}");
    }
}

#[test]
fn recorded_trust_levels_do_not_hide_the_dropped_frames_of_stopped_members() {
    let (epoch, reports) = create_reports(CONFLICT.map(|(_, lane)| (Trusted, lane)));
    let closing = Closing::from_stopped_members(&epoch, &reports, MemberSet::from_iter([0, 4]));
    let lanes = closing.unwrap().carried.unwrap().into_iter().map(|(id, _)| id.lane);
    assert_eq!(Vec::from_iter(lanes), [0]);
}
