//! Labels the data directory and its replicas, from the marker and from what peers have seen.

use epochkv_consensus::{BootId, Label, NodeId};
use epochkv_storage::{FileSystem, MarkedPosition, Marker, StorageError};

use super::Metadata;
use crate::Node;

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

/// Compares the replayed log of `node` with the marker, and applies the resulting label.
pub(super) fn label_boot<F: FileSystem>(
    node: &mut Node,
    marker: (F, &str, &str),
) -> Result<LogMarker<F>, StorageError> {
    let (mut marker, marked_position) = Marker::open(marker.0, marker.1, marker.2)?;
    node.recovered_position = node.shared.log.get_last_position();
    let log_id = node.shared.metadata.log_id;
    let (label, event) = match marked_position {
        _ if node.recovered_position == 0 => (Label::Unusable, "boot_empty"),
        Some(marked) if marked.log_id != log_id || marked.position > node.recovered_position => {
            (Label::Unusable, "boot_rolled_back")
        }
        // A crash leaves at most one batch beyond the marker. A longer log is another copy of the data directory.
        Some(marked) if node.recovered_position <= marked.position + 1 => {
            marker.write(MarkedPosition { log_id, position: node.recovered_position })?;
            (Label::Trusted, "boot_trusted")
        }
        _ => (Label::Unverified, "boot_unverified"),
    };
    tracing::info!(?label, log_position = node.recovered_position, "recovered");
    node.shared.count_event(event);
    // The log may now repeat positions of a copy from before a rollback, so the marker must not match that copy.
    let log_id = if label == Label::Trusted { log_id } else { node.shared.boot.0 };
    node.shared.metadata.log_id = log_id;
    node.shared.log.skip_to(marked_position.map_or(0, |marked| marked.position));
    // The labels are in the first batch, so they are durable before the marker says that the log is current.
    node.lower_labels(label);
    Ok(LogMarker { marker, log_id })
}

impl Metadata {
    /// Returns the label for an epoch that names `named_boot` or follows one that does, if that is one of the latest
    /// boots. Nothing that the node lost before that boot started can concern the epoch.
    pub fn find_label(&self, named_boot: BootId) -> Option<Label> {
        self.boots.iter().find(|&&(boot, _)| boot == named_boot).map(|&(_, label)| label)
    }

    /// Applies the `label` of the running `boot` to the node and to its earlier boots.
    pub fn lower_labels(&mut self, boot: BootId, label: Label) {
        self.label = self.label.max(label);
        self.boots.retain(|&(other, _)| other != boot);
        self.boots.drain(..self.boots.len().saturating_sub(MAX_BOOT_COUNT));
        self.boots.iter_mut().for_each(|(_, worst)| *worst = label.max(*worst));
        self.boots.push((boot, Label::Trusted));
    }

    /// Turns every unverified label into an unusable one.
    pub fn reject_unverified_boots(&mut self) {
        let labels = self.boots.iter_mut().map(|(_, label)| label).chain([&mut self.label]);
        labels
            .filter(|label| **label == Label::Unverified)
            .for_each(|label| *label = Label::Unusable);
    }
}

impl Node {
    /// Applies `label` to the node, and to every replica whose epoch does not name the running boot.
    pub(crate) fn lower_labels(&mut self, label: Label) {
        self.shared.metadata.lower_labels(self.shared.boot, label);
        self.shared.log_metadata();
        for range in self.ranges.iter_mut().filter(|range| range.data.named_index.is_none()) {
            range.lower_label(label, &mut self.shared);
        }
    }

    /// Marks what is unverified as unusable if `sender` saw an earlier `boot` of this node at a later `log_position`.
    ///
    /// A peer that was cut off can report a rollback that is long repaired. The marker vouches for a trusted replica
    /// since the boot that its epoch names, so that one keeps its label.
    pub(crate) fn detect_rollback(&mut self, sender: NodeId, boot: BootId, log_position: u64) {
        // Otherwise a late report of the same loss would reject the rebuilt log after a reboot.
        self.shared.log.raise_min_position(log_position);
        if boot == self.shared.boot || !(1..log_position).contains(&self.recovered_position) {
            return;
        }
        tracing::error!(
            peer = sender.0,
            log_position,
            self.recovered_position,
            "the data directory was rolled back"
        );
        self.shared.count_event("rollback_detected_by_peer");
        self.shared.metadata.reject_unverified_boots();
        self.shared.log_metadata();
        for range in
            self.ranges.iter_mut().filter(|range| range.replica.get_label() == Label::Unverified)
        {
            range.lower_label(Label::Unusable, &mut self.shared);
        }
    }
}
