//! The protocols that an epoch's members, its pin and the settings permit.

use epochkv_consensus::{
    Epoch, MemberIndex, MemberSet, Pin, PinnedProtocol, ProtocolKind, RangeId,
};

use super::PolicySettings;

/// Returns the pin of `epoch` unless it has expired by `wall_ms`.
pub(super) fn get_active_pin(epoch: &Epoch, wall_ms: u64) -> Option<&Pin> {
    epoch.pin.as_ref().filter(|pin| pin.expires_at_ms.is_none_or(|expiry_ms| wall_ms < expiry_ms))
}

/// Lists the permitted protocols. The list is empty only if `epoch` has no named member.
pub(super) fn list_candidates(
    settings: &PolicySettings,
    epoch: &Epoch,
    regions: &[&str],
    pin: Option<&Pin>,
) -> Vec<ProtocolKind> {
    let named = epoch.get_named_members();
    if epoch.range == RangeId::CONFIGURATION {
        return list_leaders(named);
    }
    match pin.map(|pin| (&pin.protocol, pin.is_strict)) {
        Some((PinnedProtocol::MultiPaxos { leader_region }, _)) => {
            let is_pinned = |&member: &MemberIndex| {
                regions.get(usize::from(member)).copied() == leader_region.as_deref()
            };
            let pinned: MemberSet = named.iter().filter(is_pinned).collect();
            list_leaders(if pinned.is_empty() { named } else { pinned })
        }
        Some((PinnedProtocol::Dependency, _)) => vec![ProtocolKind::Dependency],
        Some((PinnedProtocol::Timestamp, true)) => {
            vec![ProtocolKind::Timestamp { proposers: named }]
        }
        Some((PinnedProtocol::Timestamp, false)) => list_proposer_sets(epoch),
        None if settings.has_local_reads => vec![ProtocolKind::Timestamp { proposers: named }],
        None => {
            let mut candidates = list_leaders(named);
            candidates.push(ProtocolKind::Dependency);
            if settings.allows_timestamp_order {
                candidates.extend(list_proposer_sets(epoch));
            }
            candidates
        }
    }
}

fn list_leaders(members: MemberSet) -> Vec<ProtocolKind> {
    members.iter().map(|leader| ProtocolKind::MultiPaxos { leader }).collect()
}

/// Lists all named members, the current proposers, and each of these two sets without one member.
fn list_proposer_sets(epoch: &Epoch) -> Vec<ProtocolKind> {
    let named = epoch.get_named_members();
    let current = match epoch.protocol {
        ProtocolKind::Timestamp { proposers } => proposers.intersect(named),
        _ => named,
    };
    let mut candidates = Vec::new();
    for base in [named, current] {
        let subsets = base.iter().map(|member| base.subtract(MemberSet::from_member(member)));
        for proposers in
            std::iter::once(base).chain(subsets).filter(|proposers| !proposers.is_empty())
        {
            if !candidates.contains(&ProtocolKind::Timestamp { proposers }) {
                candidates.push(ProtocolKind::Timestamp { proposers });
            }
        }
    }
    candidates
}
