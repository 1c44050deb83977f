//! The replicas whose files were damaged. The node may have voted in any of their epochs that names an earlier boot.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, DiskTrust, RangeId};

use super::Range;
use super::table::RangeTable;
use crate::context::NodeContext;
use crate::format::LogRecord;

/// For each range whose replica was lost, the boot that found the loss.
#[derive(Debug, Default)]
pub(super) struct LostReplicas {
    boots: BTreeMap<RangeId, BootId>,
}

impl LostReplicas {
    /// Makes a new replica unusable if its epoch may lack votes that were lost with an earlier replica.
    ///
    /// The first copy is not enough: the node voted in epoch 5 and lost it, copies epoch 4 from a stale peer, and
    /// executes its closing. It then holds an empty log of epoch 5, which names a boot that is still trusted.
    pub fn restrict_trust(&self, range: &mut Range, context: &NodeContext) {
        if self.may_lack_votes(range, context) {
            range.replica.lower_trust(DiskTrust::Unusable);
        }
    }

    fn may_lack_votes(&self, range: &Range, context: &NodeContext) -> bool {
        let Some(&loss_boot) = self.boots.get(&range.data.id) else { return false };
        let find_index =
            |boot| context.get_metadata().boots.iter().position(|&(other, _)| other == boot);
        let named_boot = range.data.durable.named_boots.get(&context.get_own_id());
        // A `loss_boot` that has left the list precedes every boot in it.
        named_boot
            .and_then(|&boot| find_index(boot))
            .is_none_or(|index| Some(index) < find_index(loss_boot))
    }
}

impl RangeTable {
    /// Iterates over the ranges whose replica was lost, and may have held votes that the present one lacks.
    pub fn iter_lost_ranges(&self) -> impl Iterator<Item = RangeId> {
        self.lost_replicas.boots.keys().copied()
    }

    /// Iterates over the boots that found those losses.
    pub fn iter_loss_boots(&self) -> impl Iterator<Item = BootId> {
        self.lost_replicas.boots.values().copied()
    }

    /// Takes the `boots` of a record that is being replayed, and restricts the replicas that are not `is_covered` by a
    /// file.
    pub fn replay_losses(
        &mut self,
        boots: Vec<(RangeId, BootId)>,
        is_covered: impl Fn(RangeId) -> bool,
        context: &NodeContext,
    ) {
        let lost = LostReplicas { boots: boots.into_iter().collect() };
        // The record that first listed a range may be truncated, while the installation of its next replica is not.
        for &id in lost.boots.keys().filter(|&&id| !is_covered(id)) {
            if let Some(range) = self.find_mut(id) {
                lost.restrict_trust(range, context);
            }
        }
        self.lost_replicas = lost;
    }

    /// Logs that the running boot has discarded the replicas of `discarded`.
    pub fn log_losses(&mut self, discarded: Vec<RangeId>, context: &mut NodeContext) {
        let boots = &mut self.lost_replicas.boots;
        boots.extend(discarded.iter().map(|&id| (id, context.get_boot())));
        let boots = boots.iter().map(|(&id, &boot)| (id, boot)).collect();
        context.log.append_record(&LogRecord::LostReplicas { discarded, boots });
    }

    /// Forgets the lost ranges that have named a later boot, and logs the others so that they outlast a truncation.
    pub fn log_losses_for_checkpoint(&mut self, context: &mut NodeContext) {
        let lost = &self.lost_replicas;
        if lost.boots.is_empty() {
            return;
        }
        let mut boots = lost.boots.clone();
        boots
            .retain(|&id, _| self.find(id).is_none_or(|range| lost.may_lack_votes(range, context)));
        self.lost_replicas.boots = boots;
        self.log_losses(Vec::new(), context);
    }
}
