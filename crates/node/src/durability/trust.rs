//! Sets the trust level of the data directory and of its replicas, from the marker, from the boots that epochs name, and
//! from what peers have seen.
//!
//! A replica becomes unusable if it lacks something that this node wrote for it, or if its epoch names a boot that the
//! log does not know. Other traces of another directory of this node make it unverified at most.
//!
//! A log's *lineage* starts when a boot finds its directory empty, rolled back or, after a reboot, without a usable replica.
//! Each lineage has its own marker. Such a boot votes only in epochs that name it and in their successors. So an earlier
//! directory that returns has lost nothing before those epochs, and recognizes them by a boot that it does not know.

use std::collections::BTreeSet;

use epochkv_consensus::{BootId, DiskTrust, Epoch, LogPosition, NodeId, RangeId};
use epochkv_storage::{FileSystem, MarkedPosition, Marker, StorageError};
use xxhash_rust::xxh3::xxh3_64;

use super::position_files::{PositionFiles, PositionRecorder};
use super::recovery::RecoveryStep;
use super::replay::RecoveredNode;
use crate::NodeConfig;
use crate::context::NodeContext;
use crate::format::Metadata;
use crate::range::{Range, RangeTable};

/// The count of earlier boots whose trust levels are kept, besides those that a replica refers to. In a crash loop, a
/// switch can take many boots to finish. A dropped boot cannot be distinguished from one of another directory.
pub(super) const MAX_BOOT_COUNT: usize = 1_024;
/// The count of earlier boots whose last log positions are kept for the comparison with a peer's late report.
pub(super) const MAX_END_POSITION_COUNT: usize = 64;

/// The marker of the running log.
pub(super) struct LogMarker<F: FileSystem> {
    marker: Marker<F>,
    directory: F,
    /// The content of the last write, or the recovered position before the first one.
    marked: MarkedPosition,
}

impl<F: FileSystem> LogMarker<F> {
    /// Records that the log is synced up to `position`.
    pub fn write_position(&mut self, position: LogPosition) -> Result<(), StorageError> {
        self.marked.position = position.0;
        self.marker.write(self.marked)
    }

    /// Makes the last written position count after a reboot.
    pub fn write_stop_record(self) -> Result<(), StorageError> {
        self.marker.write_stop_record(self.marked)?;
        self.directory.sync_directory()
    }
}

/// Returns the part of `log_id` that all copies and continuations of one log share.
fn get_lineage(log_id: u64) -> u32 {
    log_id as u32
}

fn format_marker_name(node: NodeId, log_id: u64) -> String {
    format!("node-{node}-log-{:08x}", get_lineage(log_id))
}

/// Returns 16 bits each of the hashes of the cluster's name, the peer address, and the `previous_name` of the marker, which
/// depends on the path of the data directory.
fn compute_writer_hashes(config: &NodeConfig, previous_name: &str) -> u64 {
    let parts = [&config.cluster_name, &config.info.peer_address, previous_name];
    parts.iter().fold(0, |hashes, part| hashes << 16 | xxh3_64(part.as_bytes()) >> 48)
}

/// Returns whether a node of a copy of the cluster wrote `marked`, which then says nothing about the `recovered` log.
///
/// A new path or a new address alone is no such sign, because a restored directory can have either.
pub(super) fn is_marker_of_copy(marked: MarkedPosition, recovered: MarkedPosition) -> bool {
    let difference = marked.writer_hashes ^ recovered.writer_hashes;
    let [has_other_name, has_other_address, has_other_path] =
        [32, 16, 0].map(|shift| (difference >> shift) as u16 != 0);
    marked.writer_hashes != 0 && (has_other_name || has_other_address && has_other_path)
}

/// Returns whether the `recovered` log has batches that the `marked` one lacks, although it may be shorter. The marked
/// one has then continued an older copy.
fn has_diverged(marked: MarkedPosition, recovered: MarkedPosition) -> bool {
    marked.log_id != recovered.log_id && (1..recovered.position).contains(&marked.fork_position)
}

/// Judges the `recovered` end of a log by the `marked` one of its lineage. Returns the trust level and the event to count.
fn judge_log(
    recovered: MarkedPosition,
    marked: Option<MarkedPosition>,
) -> (DiskTrust, &'static str) {
    match marked {
        _ if recovered.position == 0 => (DiskTrust::Unusable, "boot_empty"),
        Some(marked)
            if marked.position > recovered.position && !has_diverged(marked, recovered) =>
        {
            (DiskTrust::Unusable, "boot_rolled_back")
        }
        // A crash leaves at most one batch beyond the marker. A longer log has run without this marker, or is another copy.
        Some(marked)
            if marked.log_id == recovered.log_id && recovered.position <= marked.position + 1 =>
        {
            (DiskTrust::Trusted, "boot_trusted")
        }
        _ => (DiskTrust::Unverified, "boot_unverified"),
    }
}

/// The end of a log, and the marker of its lineage.
pub(super) struct MarkerComparison {
    recovered: MarkedPosition,
    marked: Option<MarkedPosition>,
    /// The file `previous_name` has a marker of this lineage.
    has_previous_file: bool,
}

impl MarkerComparison {
    /// Reads the marker in `directory` for the log that has `log_id` and ends at `last_position`.
    pub fn read<F: FileSystem>(
        config: &NodeConfig,
        (directory, previous_name, kernel_boot_id): (&F, &str, &str),
        log_id: u64,
        last_position: LogPosition,
    ) -> Self {
        let recovered = MarkedPosition {
            log_id,
            position: last_position.0,
            fork_position: 0,
            writer_hashes: compute_writer_hashes(config, previous_name),
        };
        let read_marker = |name: &str| {
            Marker::read(directory, name, kernel_boot_id)
                .filter(|marked| get_lineage(marked.log_id) == get_lineage(recovered.log_id))
                .filter(|&marked| !is_marker_of_copy(marked, recovered))
        };
        let previous = read_marker(previous_name);
        let current = read_marker(&format_marker_name(config.info.id, recovered.log_id));
        let marked = previous.into_iter().chain(current).max_by_key(|marked| marked.position);
        Self { recovered, marked, has_previous_file: previous.is_some() }
    }

    /// Returns whether the marker shows that no output of the node depends on a batch after the log's end.
    pub fn is_log_complete(&self) -> bool {
        judge_log(self.recovered, self.marked).0 == DiskTrust::Trusted
    }
}

/// Compares the replayed log of `node` with its marker in `directory`, and applies the resulting trust level.
///
/// Release 1 kept the marker of every log under `previous_name`, which other nodes may have written too.
pub(super) fn assess_boot<F: FileSystem>(
    node: &mut RecoveredNode,
    (directory, previous_name, kernel_boot_id): (F, &str, &str),
    is_log_damaged: bool,
    may_lack_last_frame: bool,
    position_files: PositionFiles<F>,
    observe_step: impl Fn(RecoveryStep),
) -> Result<(LogMarker<F>, PositionRecorder<F>), StorageError> {
    let (own_id, boot) = (node.context.get_own_id(), node.context.get_boot());
    let MarkerComparison { recovered, marked, has_previous_file } = MarkerComparison::read(
        node.context.get_config(),
        (&directory, previous_name, kernel_boot_id),
        node.context.get_metadata().log_id,
        node.context.log.get_last_position(),
    );
    observe_step(RecoveryStep::ReadPositionFiles);
    let (trust, event) = match is_log_damaged {
        // The lost batches may have created replicas and held votes of any range.
        true => (DiskTrust::Unusable, "damaged_log_found"),
        false if position_files.detect_rollback(recovered) => {
            (DiskTrust::Unusable, "boot_rolled_back")
        }
        false => judge_log(recovered, marked),
    };
    observe_step(RecoveryStep::UpdateMarker);
    let marked_position = marked.map(|marked| marked.position);
    tracing::info!(trust = ?trust, log_position = recovered.position, marked_position, "recovered");
    node.context.count_event(event);

    // A peer or an operator has proved a rollback. The new marker lacks the position at which this log left the right one.
    let is_rejected = marked.is_none()
        && node.ranges.iter().map(|range| range.replica.get_trust()).min()
            == Some(DiskTrust::Unusable);
    let log_id = match trust {
        DiskTrust::Unverified if is_rejected => boot.0,
        DiskTrust::Trusted => recovered.log_id,
        // The log may now repeat positions of a copy from before a rollback, so the marker must not match that copy.
        DiskTrust::Unverified | DiskTrust::UnverifiedAnswer => {
            boot.0 << 32 | u64::from(get_lineage(recovered.log_id))
        }
        // The earlier marker stays, for the directory that should have been mounted.
        DiskTrust::Unusable => boot.0,
    };
    let mut marker =
        Marker::create(&directory, &format_marker_name(own_id, log_id), kernel_boot_id)?;
    marker.erase_foreign_records()?;
    let continued = marked.filter(|_| trust == DiskTrust::Trusted);
    let fork_position = continued.map_or(recovered.position, |marked| marked.fork_position);
    let marked = MarkedPosition { log_id, fork_position, ..recovered };
    let mut marker = LogMarker { marker, directory: directory.clone(), marked };
    if trust == DiskTrust::Trusted {
        marker.write_position(LogPosition(recovered.position))?;
    }
    if has_previous_file && trust != DiskTrust::Unusable {
        directory.remove_file(previous_name)?;
    }
    node.recovered_position = LogPosition(recovered.position);
    // A matching marker shows that nothing that rests on the frame has left the node.
    let may_lack_frame = may_lack_last_frame && trust == DiskTrust::Unverified;
    if may_lack_frame {
        tracing::warn!(
            log_position = recovered.position,
            "the log ended in an invalid frame, which was torn by a power loss or damaged after its sync; or it is from \
             below cluster version 4, and only a marker could show that it is complete"
        );
    }
    // The trust levels are in the first batch, so they are durable before the marker says that the log is current.
    TrustAssessor::new(&mut node.ranges, &mut node.context).lower_trust(trust, |metadata| {
        metadata.log_id = log_id;
        metadata.record_log_end(LogPosition(recovered.position));
        if may_lack_frame {
            metadata.extension.log_ends.dropped_frame_boot = Some(boot);
        }
    });
    if node.ranges.iter().any(|range| {
        node.context.get_metadata().predates_dropped_frame(&range.data.durable.named_boots)
    }) {
        node.context.count_event("log_frame_dropped");
    }
    Ok((
        marker,
        PositionRecorder::new(position_files, log_id, recovered, trust == DiskTrust::Unusable),
    ))
}

impl Metadata {
    /// Returns the trust level for an epoch that names `named_boot` or follows one that does, if that is one of the latest
    /// boots. Nothing that the node lost before that boot started can concern the epoch.
    pub(super) fn find_trust(&self, named_boot: BootId) -> Option<DiskTrust> {
        self.boots.iter().rfind(|&&(boot, _)| boot == named_boot).map(|&(_, trust)| trust)
    }

    /// Applies the `trust` of the running `boot` to the node and to its earlier boots, and drops the oldest of those
    /// unless they are among the `referenced_boots`.
    fn lower_trust(&mut self, boot: BootId, trust: DiskTrust, referenced_boots: &BTreeSet<BootId>) {
        self.trust = self.trust.max(trust);
        self.boots.retain(|&(other, _)| other != boot);
        let latest_boots = self.boots.split_off(self.boots.len().saturating_sub(MAX_BOOT_COUNT));
        self.boots.retain(|(other, _)| referenced_boots.contains(other));
        self.boots.extend(latest_boots);
        self.boots.iter_mut().for_each(|(_, worst)| *worst = trust.max(*worst));
        self.boots.push((boot, DiskTrust::Trusted));
    }

    /// Notes that the latest boot has ended at `position`. Call it before the running boot joins the list.
    pub(super) fn record_log_end(&mut self, position: LogPosition) {
        let positions = &mut self.extension.log_ends.positions;
        positions.extend(self.boots.last().map(|&(boot, _)| (boot, position)));
        positions.drain(..positions.len().saturating_sub(MAX_END_POSITION_COUNT));
    }

    /// Returns a log position that `boot` cannot have passed unless the directory was rolled back, if one is recorded.
    fn find_log_end(&self, boot: BootId) -> Option<LogPosition> {
        let positions = &self.extension.log_ends.positions;
        // The first entry follows an older boot. An unknown one may have continued the log of any of them.
        let entry = positions.iter().find(|&&(other, _)| other == boot).or(positions.first());
        entry.map(|&(_, position)| position)
    }

    /// Trusts the node and each boot that is unverified, unless it may have written a dropped frame.
    fn confirm_boots(&mut self) {
        let skipped_count = self.count_boots_before_dropped_frame();
        let node_trust = skipped_count.is_none().then_some(&mut self.trust);
        let boots = self.boots[skipped_count.unwrap_or(0)..].iter_mut();
        boots
            .map(|(_, trust)| trust)
            .chain(node_trust)
            .filter(|trust| **trust == DiskTrust::Unverified)
            .for_each(|trust| *trust = DiskTrust::Trusted);
    }
}

/// Returns the boot of `node` that `epoch` names.
pub(super) fn find_member_boot(epoch: &Epoch, node: NodeId) -> Option<BootId> {
    epoch.get_member(epoch.find_member(node)?).boot
}

/// Changes the trust levels of a node and of its replicas together.
pub(crate) struct TrustAssessor<'a> {
    ranges: &'a mut RangeTable,
    context: &'a mut NodeContext,
}

impl<'a> TrustAssessor<'a> {
    pub fn new(ranges: &'a mut RangeTable, context: &'a mut NodeContext) -> Self {
        Self { ranges, context }
    }

    /// Applies `trust` to the metadata after `update`, and to every replica whose epoch does not name the running boot.
    fn lower_trust(&mut self, trust: DiskTrust, update: impl FnOnce(&mut Metadata)) {
        let (boot, referenced_boots) = (self.context.get_boot(), self.list_referenced_boots());
        self.context.update_metadata(|metadata| {
            update(metadata);
            metadata.lower_trust(boot, trust, &referenced_boots);
        });
        for range in
            self.ranges.iter_mut().filter(|range| range.get_role().find_named_index().is_none())
        {
            range.lower_trust(trust, self.context);
        }
    }

    /// Returns the boots of this node that a replica's epoch or accepted closing names, or that found a loss.
    fn list_referenced_boots(&self) -> BTreeSet<BootId> {
        let own_id = self.context.get_own_id();
        let mut boots: BTreeSet<_> = self.ranges.iter_loss_boots().collect();
        boots.extend(self.context.get_metadata().extension.log_ends.dropped_frame_boot);
        for range in self.ranges.iter() {
            boots.extend(range.data.durable.named_boots.get(&own_id));
            if let Some((_, closing)) = &range.replica.get_log().get_header().accepted {
                boots.extend(find_member_boot(&closing.successors[0], own_id));
            }
        }
        boots
    }

    /// Stops trusting the marker, after a sign that it may have been rolled back together with the directory.
    pub fn distrust_marker(&mut self) {
        // The trust levels of the boots never worsen along the list, whose last one is the running boot.
        if let [.., (_, DiskTrust::Trusted), _] = self.context.get_metadata().boots[..] {
            tracing::warn!(
                "this node has run on other data than its data directory holds, either before the directory was emptied or \
                 replaced, or because it was restored from an older copy"
            );
            self.context.count_event("marker_distrusted");
            self.lower_trust(DiskTrust::Unverified, |_| {});
        }
    }

    /// Returns the latest boot of this node that the local replica of `id` has seen named.
    fn find_named_boot(&self, id: RangeId) -> Option<BootId> {
        self.ranges.find(id)?.data.durable.named_boots.get(&self.context.get_own_id()).copied()
    }

    /// Returns the trust level for a later epoch of range `id` than the local one. `named_boot` is the latest boot of this
    /// node that it or a predecessor names, as far as the caller knows.
    pub fn derive_trust(&mut self, id: RangeId, named_boot: Option<BootId>) -> DiskTrust {
        let metadata = self.context.get_metadata();
        let trust = self.ranges.find(id).map_or(metadata.trust, |range| range.replica.get_trust());
        let (Some(named_boot), held_boot) = (named_boot, self.find_named_boot(id)) else {
            return trust;
        };
        let named_trust = metadata.find_trust(named_boot);
        if named_trust.is_none() && held_boot.is_none() {
            self.context.count_event("unknown_boot_named");
        }
        match named_trust {
            Some(trust) => trust,
            None if trust == DiskTrust::Unusable || held_boot == Some(named_boot) => trust,
            // That boot may have given a write its third vote, and this replica would report that it lacks the write.
            None => {
                self.context.count_event("rollback_detected_by_epoch");
                self.distrust_marker();
                DiskTrust::Unusable
            }
        }
    }

    /// Returns the local replica of an epoch before `epoch`: that of its range, or of the range that it was split from.
    fn find_predecessor(&self, epoch: &Epoch) -> Option<&Range> {
        let parent = (self.ranges.find_id_by_key(&epoch.interval.start))
            .filter(|_| epoch.range != RangeId::CONFIGURATION);
        let range = self.ranges.find(epoch.range).or_else(|| self.ranges.find(parent?))?;
        (range.data.epoch_number < epoch.number).then_some(range)
    }

    /// Checks the boot that a peer's later `epoch` names. A foreign one may have accepted the closing of the local
    /// epoch, so this replica must not help a bare majority to choose another closing.
    pub fn check_named_boot(&mut self, epoch: &Epoch) {
        if let Some(named_boot) = find_member_boot(epoch, self.context.get_own_id())
            && let Some(range) = self.find_predecessor(epoch)
            && range.replica.get_trust() != DiskTrust::Unusable
            && self.find_named_boot(range.data.id) != Some(named_boot)
            && self.context.get_metadata().find_trust(named_boot).is_none()
        {
            self.distrust_marker();
        }
    }

    /// Handles the report of `sender` that an earlier `boot` of this node reached `log_position`. The running boot found
    /// a log that ends at `recovered_position`.
    pub fn detect_rollback(
        &mut self,
        sender: NodeId,
        boot: BootId,
        log_position: LogPosition,
        recovered_position: LogPosition,
    ) {
        // The boots after `boot` may have taken the log past `log_position` again.
        let recovered_position =
            self.context.get_metadata().find_log_end(boot).unwrap_or(recovered_position);
        if boot == self.context.get_boot()
            || !(LogPosition(1)..log_position).contains(&recovered_position)
        {
            return;
        }
        match self.context.get_metadata().find_trust(boot) {
            // The boot may have continued this log, or run on a directory that was emptied long ago.
            None => self.distrust_marker(),
            Some(DiskTrust::Unusable) => {}
            Some(_) => {
                let peer = sender.0;
                tracing::error!(
                    peer,
                    log_position = log_position.0,
                    recovered_position = recovered_position.0,
                    "the data directory was rolled back"
                );
                self.context.count_event("rollback_detected_by_peer");
                self.reject_boots_until(boot);
            }
        }
    }

    /// Applies an operator's statement. If the directory `is_restored` from an older copy, only the replicas that have
    /// named the running boot stay usable. Otherwise the unverified ones become trusted, unless they may lack a
    /// dropped frame.
    pub fn confirm_directory(&mut self, is_restored: bool) {
        let mut replica_count = 0;
        for range in self
            .ranges
            .iter_mut()
            .filter(|range| range.replica.get_trust() == DiskTrust::Unverified)
        {
            replica_count += 1;
            match is_restored {
                true => range.lower_trust(DiskTrust::Unusable, self.context),
                false
                    if self
                        .context
                        .get_metadata()
                        .predates_dropped_frame(&range.data.durable.named_boots) =>
                {
                    self.context.count_event("log_frame_dropped")
                }
                false => range.replica.confirm_trust(),
            }
        }
        if !is_restored {
            // A replica takes the trust level of its later epochs from these.
            self.context.update_metadata(Metadata::confirm_boots);
        } else if let [.., (previous_boot, _), _] = self.context.get_metadata().boots[..] {
            // The marker may have been restored too.
            self.reject_boots_until(previous_boot);
        }
        tracing::warn!(is_restored, replica_count, "an operator has confirmed the data directory");
    }

    /// Makes everything unusable that no boot after `last_boot` vouches for, since the directory lacks that boot's end.
    fn reject_boots_until(&mut self, last_boot: BootId) {
        let own_id = self.context.get_own_id();
        self.context.update_metadata(|metadata| {
            let boots = metadata.boots.iter_mut().rev().skip_while(|(boot, _)| *boot != last_boot);
            boots.for_each(|(_, trust)| *trust = DiskTrust::Unusable);
            metadata.trust = DiskTrust::Unusable;
        });
        for range in self.ranges.iter_mut() {
            let named_boot = range.data.durable.named_boots.get(&own_id);
            let trust = named_boot.and_then(|&boot| self.context.get_metadata().find_trust(boot));
            range.lower_trust(trust.unwrap_or(DiskTrust::Unusable), self.context);
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn create_metadata() -> Metadata {
        Metadata {
            format_version: Default::default(),
            node: NodeId(1),
            log_id: 0,
            cluster_id: None,
            trust: DiskTrust::Trusted,
            boots: Vec::new(),
            lost_nodes: Default::default(),
            directory: Default::default(),
            extension: Default::default(),
        }
    }

    #[test]
    fn a_crash_loop_drops_only_the_boots_that_no_replica_refers_to() {
        let (mut metadata, referenced_boots) = (create_metadata(), BTreeSet::from([BootId(2)]));
        for boot in 1..=2_000 {
            let trust = if boot == 3 { DiskTrust::Unverified } else { DiskTrust::Trusted };
            metadata.lower_trust(BootId(boot), trust, &referenced_boots);
        }
        assert_eq!(metadata.find_trust(BootId(2)), Some(DiskTrust::Unverified));
        assert_eq!(metadata.find_trust(BootId(3)), None);
        assert_eq!(metadata.boots.len(), MAX_BOOT_COUNT + 2);
    }
}
