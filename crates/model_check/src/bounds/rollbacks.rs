//! Switches in which all but one of the members that hold a write or a closing lose it.

use epochkv_consensus::{DiskTrust, MemberIndex, MemberSet, ProtocolKind};

use super::{Bound, Method, ORIGIN, Script, select_partitioned_switch_route};
use crate::choice::select_switch_route;
use crate::member::Input;

/// The members that hold the executed write.
const HOLDERS: [MemberIndex; 3] = [ORIGIN, 3, 4];

pub(super) fn list_bounds() -> Vec<Bound> {
    let protocols = [
        ProtocolKind::Dependency,
        ProtocolKind::MultiPaxos { leader: ORIGIN },
        ProtocolKind::Timestamp { proposers: MemberSet::from_member(ORIGIN) },
    ];
    let build_bounds = |names: [&'static str; 3], faults: Script| {
        let bounds = names.into_iter().zip(protocols);
        bounds.map(move |(name, protocol)| build_bound(name, protocol, faults.clone()))
    };
    let (restore, erase) = (Input::RestoreBackup, Input::Restart(DiskTrust::Unusable));
    let two_rollbacks = build_bounds(
        ["rollbacks-dependency", "rollbacks-multi-paxos", "rollbacks-timestamp"],
        vec![(ORIGIN, restore.clone()), (3, restore.clone())],
    );
    let emptied_holders = build_bounds(
        ["emptied-holders-dependency", "emptied-holders-multi-paxos", "emptied-holders-timestamp"],
        vec![(ORIGIN, restore), (3, erase.clone()), (4, erase)],
    );
    two_rollbacks.chain(emptied_holders).chain([build_choice_bound()]).collect()
}

/// Returns a bound with one sealer, in which the [`HOLDERS`] have backups from before the write, and `faults` at any moment.
fn build_bound(name: &'static str, protocol: ProtocolKind, mut faults: Script) -> Bound {
    faults.push((0, Input::StartSwitch));
    Bound::new(name, Method::Choice, protocol, faults, select_switch_route)
        .with_initial_backups(&HOLDERS)
        .with_write(protocol, MemberSet::from_iter(HOLDERS))
}

/// Returns a bound in which two acceptors of one sealer's closing can forget it, and the other sealer misses the third.
fn build_choice_bound() -> Bound {
    let (seal, restore) = (Input::StartSwitch, Input::RestoreBackup);
    let scripts = vec![(0, seal.clone()), (3, seal), (2, restore.clone()), (4, restore)];
    let (protocol, select_route) = (ProtocolKind::Dependency, select_partitioned_switch_route);
    Bound::new("rollbacks-choice-2", Method::Choice, protocol, scripts, select_route)
        .with_initial_backups(&[2, 4])
}

impl Bound {
    /// Copies the disks of `members` before the later inputs of the setup.
    fn with_initial_backups(mut self, members: &[MemberIndex]) -> Self {
        let backups =
            members.iter().map(|&member| (member, Input::TakeBackup, MemberSet::default()));
        self.scenario.setup.extend(backups);
        self.without_symmetry()
    }
}
