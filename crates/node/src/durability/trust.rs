//! Labels the data directory and its replicas, from the marker, from the boots that epochs name, and from what peers
//! have seen.
//!
//! A replica becomes unusable only on proof that it lacks something that this node wrote for it. Evidence that an
//! intact directory can meet too, such as a trace of another directory of this node, makes it unverified at most.
//!
//! A log's *lineage* starts when a boot finds its directory empty or rolled back, and each lineage has its own marker.
//! Such a boot votes only in epochs that name it and in their successors. So an earlier directory that returns has lost
//! nothing before those epochs, and recognizes them by a boot that it does not know.

use epochkv_consensus::{BootId, Epoch, Label, NodeId, RangeId};
use epochkv_storage::{FileSystem, MarkedPosition, Marker, StorageError};

use super::Metadata;
use crate::Node;
use crate::range::{Range, RangeTable};
use crate::shared::Shared;

/// The count of earlier boots whose labels are kept.
const MAX_BOOT_COUNT: usize = 16;

/// The marker of the running log.
pub(super) struct LogMarker<F: FileSystem> {
    marker: Marker<F>,
    log_id: u64,
}

impl<F: FileSystem> LogMarker<F> {
    /// Records that the log is synced up to `position`.
    pub fn write_position(&mut self, position: u64) -> Result<(), StorageError> {
        self.marker.write(MarkedPosition { log_id: self.log_id, position })
    }
}

/// Returns the part of `log_id` that all copies and continuations of one log share.
fn get_lineage(log_id: u64) -> u32 {
    log_id as u32
}

fn format_marker_name(node: NodeId, log_id: u64) -> String {
    format!("node-{node}-log-{:08x}", get_lineage(log_id))
}

/// Judges the `recovered` end of a log by the `marked` one of its lineage. Returns the label and the event to count.
fn judge_log(recovered: MarkedPosition, marked: Option<MarkedPosition>) -> (Label, &'static str) {
    match marked {
        _ if recovered.position == 0 => (Label::Unusable, "boot_empty"),
        Some(marked) if marked.position > recovered.position => {
            (Label::Unusable, "boot_rolled_back")
        }
        // A crash leaves at most one batch beyond the marker. A longer log has run without this marker, or is another copy.
        Some(marked)
            if marked.log_id == recovered.log_id && recovered.position <= marked.position + 1 =>
        {
            (Label::Trusted, "boot_trusted")
        }
        _ => (Label::Unverified, "boot_unverified"),
    }
}

/// Compares the replayed log of `node` with its marker in `directory`, and applies the resulting label.
///
/// Release 1 kept the marker of every log under `previous_name`, which other nodes may have written too.
pub(super) fn label_boot<F: FileSystem>(
    node: &mut Node,
    (directory, previous_name, kernel_boot_id): (F, &str, &str),
    is_log_damaged: bool,
) -> Result<LogMarker<F>, StorageError> {
    let (own_id, boot) = (node.shared.get_own_id(), node.shared.boot);
    let recovered = MarkedPosition {
        log_id: node.shared.metadata.log_id,
        position: node.shared.log.get_last_position(),
    };
    let read_marker = |name: &str| {
        Marker::read(&directory, name, kernel_boot_id)
            .filter(|marked| get_lineage(marked.log_id) == get_lineage(recovered.log_id))
    };
    let previous = read_marker(previous_name);
    let current = read_marker(&format_marker_name(own_id, recovered.log_id));
    let marked = previous.into_iter().chain(current).max_by_key(|marked| marked.position);
    let (label, event) = match is_log_damaged {
        // The lost batches may have created replicas and held votes of any range.
        true => (Label::Unusable, "damaged_log_found"),
        false => judge_log(recovered, marked),
    };
    let marked_position = marked.map(|marked| marked.position);
    tracing::info!(?label, log_position = recovered.position, marked_position, "recovered");
    node.shared.count_event(event);

    let log_id = match label {
        Label::Trusted => recovered.log_id,
        // The log may now repeat positions of a copy from before a rollback, so the marker must not match that copy.
        Label::Unverified => boot.0 << 32 | u64::from(get_lineage(recovered.log_id)),
        // The earlier marker stays, for the directory that should have been mounted.
        Label::Unusable => boot.0,
    };
    let marker = Marker::create(&directory, &format_marker_name(own_id, log_id), kernel_boot_id)?;
    let mut marker = LogMarker { marker, log_id };
    if label == Label::Trusted {
        marker.write_position(recovered.position)?;
    }
    if previous.is_some() && label != Label::Unusable {
        directory.remove_file(previous_name)?;
    }
    (node.recovered_position, node.shared.metadata.log_id) = (recovered.position, log_id);
    // The labels are in the first batch, so they are durable before the marker says that the log is current.
    Labeler::new(&mut node.ranges, &mut node.shared).lower_labels(label);
    Ok(marker)
}

impl Metadata {
    /// Returns the label for an epoch that names `named_boot` or follows one that does, if that is one of the latest
    /// boots. Nothing that the node lost before that boot started can concern the epoch.
    fn find_label(&self, named_boot: BootId) -> Option<Label> {
        self.boots.iter().find(|&&(boot, _)| boot == named_boot).map(|&(_, label)| label)
    }

    /// Applies the `label` of the running `boot` to the node and to its earlier boots.
    fn lower_labels(&mut self, boot: BootId, label: Label) {
        self.label = self.label.max(label);
        self.boots.retain(|&(other, _)| other != boot);
        self.boots.drain(..self.boots.len().saturating_sub(MAX_BOOT_COUNT));
        self.boots.iter_mut().for_each(|(_, worst)| *worst = label.max(*worst));
        self.boots.push((boot, Label::Trusted));
    }

    /// Returns whether `boot`, which started after `earlier_boot`, certainly did not run on this directory. One that
    /// is merely missing from the list may have been dropped from it.
    fn is_foreign_boot(&self, boot: BootId, earlier_boot: Option<BootId>) -> bool {
        let is_complete = self.boots.len() <= MAX_BOOT_COUNT
            || earlier_boot.is_some_and(|earlier| self.find_label(earlier).is_some());
        is_complete && self.find_label(boot).is_none()
    }
}

/// Changes the labels of a node and of its replicas together.
pub(crate) struct Labeler<'a> {
    ranges: &'a mut RangeTable,
    shared: &'a mut Shared,
}

impl<'a> Labeler<'a> {
    pub fn new(ranges: &'a mut RangeTable, shared: &'a mut Shared) -> Self {
        Self { ranges, shared }
    }

    /// Applies `label` to the node, and to every replica whose epoch does not name the running boot.
    pub fn lower_labels(&mut self, label: Label) {
        self.shared.metadata.lower_labels(self.shared.boot, label);
        self.shared.log_metadata();
        for range in self.ranges.iter_mut().filter(|range| range.data.named_index.is_none()) {
            range.lower_label(label, self.shared);
        }
    }

    /// Stops trusting the marker, after a sign that it may have been rolled back together with the directory.
    pub fn distrust_marker(&mut self) {
        // The labels of the boots never worsen along the list, whose last one is the running boot.
        if let [.., (_, Label::Trusted), _] = self.shared.metadata.boots[..] {
            tracing::warn!("this node has run on other data than its data directory holds");
            self.shared.count_event("marker_distrusted");
            self.lower_labels(Label::Unverified);
        }
    }

    /// Returns the latest boot of this node that the local replica of `id` has seen named.
    fn find_named_boot(&self, id: RangeId) -> Option<BootId> {
        self.ranges.find(id)?.data.durable.named_boots.get(&self.shared.get_own_id()).copied()
    }

    /// Returns the label for a later epoch of range `id` than the local one. `named_boot` is the latest boot of this
    /// node that it or a predecessor names, as far as the caller knows.
    pub fn derive_label(&mut self, id: RangeId, named_boot: Option<BootId>) -> Label {
        let metadata = &self.shared.metadata;
        let label = self.ranges.find(id).map_or(metadata.label, |range| range.replica.get_label());
        let (Some(named_boot), held_boot) = (named_boot, self.find_named_boot(id)) else {
            return label;
        };
        match metadata.find_label(named_boot) {
            Some(label) => label,
            None if label == Label::Unusable || held_boot == Some(named_boot) => label,
            // That boot may have given a write its third vote, and this replica would report that it lacks the write.
            None if metadata.is_foreign_boot(named_boot, held_boot) => {
                self.shared.count_event("rollback_detected_by_epoch");
                self.distrust_marker();
                Label::Unusable
            }
            None => label.max(Label::Unverified),
        }
    }

    /// Checks the boot that a peer's later `epoch` names. A foreign one may have accepted the closing of the local
    /// epoch, so this replica must not help a bare majority to choose another closing.
    pub fn check_named_boot(&mut self, epoch: &Epoch) {
        let own_member = epoch.find_member(self.shared.get_own_id());
        let named_boot = own_member.and_then(|index| epoch.get_member(index).boot);
        let is_usable = |range: &Range| range.replica.get_label() != Label::Unusable;
        if let Some(named_boot) = named_boot
            && self.ranges.find(epoch.range).is_some_and(is_usable)
            && self.shared.metadata.is_foreign_boot(named_boot, self.find_named_boot(epoch.range))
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
        log_position: u64,
        recovered_position: u64,
    ) {
        if boot == self.shared.boot || !(1..log_position).contains(&recovered_position) {
            return;
        }
        match self.shared.metadata.find_label(boot) {
            // The boot may have continued this log, or run on a directory that was emptied long ago.
            None => self.distrust_marker(),
            Some(Label::Unusable) => {}
            Some(_) => {
                let peer = sender.0;
                tracing::error!(
                    peer,
                    log_position,
                    recovered_position,
                    "the data directory was rolled back"
                );
                self.shared.count_event("rollback_detected_by_peer");
                self.reject_boots_until(boot);
            }
        }
    }

    /// Labels everything unusable that no boot after `last_boot` vouches for, since the directory lacks that boot's end.
    fn reject_boots_until(&mut self, last_boot: BootId) {
        let (own_id, metadata) = (self.shared.get_own_id(), &mut self.shared.metadata);
        let boots = metadata.boots.iter_mut().rev().skip_while(|(boot, _)| *boot != last_boot);
        boots.for_each(|(_, label)| *label = Label::Unusable);
        metadata.label = Label::Unusable;
        self.shared.log_metadata();
        for range in self.ranges.iter_mut() {
            let named_boot = range.data.durable.named_boots.get(&own_id);
            let label = named_boot.and_then(|&boot| self.shared.metadata.find_label(boot));
            range.lower_label(label.unwrap_or(Label::Unusable), self.shared);
        }
    }
}

impl Node {
    /// Takes an operator's word on the directory that `boot` found: it `is_restored` from an older copy, or it is not.
    /// The unverified replicas become unusable or trusted.
    ///
    /// Trust is not logged, so a restart may withdraw it.
    pub fn confirm_directory(&mut self, boot: BootId, is_restored: bool) -> Result<(), String> {
        if boot != self.shared.boot {
            let (own_id, own_boot) = (self.shared.get_own_id(), self.shared.boot);
            return Err(format!("node {own_id} has restarted: it has boot {own_boot}, not {boot}"));
        }
        let mut replica_count = 0;
        for range in
            self.ranges.iter_mut().filter(|range| range.replica.get_label() == Label::Unverified)
        {
            replica_count += 1;
            match is_restored {
                true => range.lower_label(Label::Unusable, &mut self.shared),
                false => range.replica.confirm_label(),
            }
        }
        if is_restored {
            let metadata = &mut self.shared.metadata;
            let labels = metadata.boots.iter_mut().map(|(_, label)| label);
            let labels = labels.chain([&mut metadata.label]);
            labels
                .filter(|label| **label == Label::Unverified)
                .for_each(|label| *label = Label::Unusable);
            self.shared.log_metadata();
        }
        tracing::warn!(is_restored, replica_count, "an operator has confirmed the data directory");
        self.wake_ranges();
        Ok(())
    }
}
