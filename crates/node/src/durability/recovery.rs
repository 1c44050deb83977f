//! Starts a node from its disk, and labels what it finds there.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, Label, NodeId, RangeId};
use epochkv_storage::{FileSystem, Log, Snapshots, StorageError};

use super::record::SnapshotChunk;
use super::trust::label_boot;
use super::{LogRecord, LogWriter, Metadata, SnapshotWorker, Storage};
use crate::encoding::decode_next;
use crate::range::{ImageBuilder, ImageError, ImagePart, RemovedRange};
use crate::{Node, NodeConfig, Time};

/// Why a node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The disk failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The data directory is another node's.
    #[error(
        "the data directory belongs to node {actual}, and the configuration has node_id {expected}"
    )]
    ForeignDirectory {
        /// The configured node.
        expected: NodeId,
        /// The directory's node.
        actual: NodeId,
    },
    /// The data passes its checksums, but this release cannot read it. It is left untouched.
    #[error("this release cannot read the data directory: {0}")]
    Format(String),
    /// A snapshot file is missing, or older than the log requires.
    #[error("the snapshot of range {0} is missing or outdated")]
    MissingSnapshot(RangeId),
}

impl From<postcard::Error> for OpenError {
    fn from(error: postcard::Error) -> Self {
        Self::Format(error.to_string())
    }
}

impl From<ImageError> for OpenError {
    fn from(error: ImageError) -> Self {
        Self::Format(error.to_string())
    }
}

impl OpenError {
    fn is_damage(&self) -> bool {
        matches!(self, Self::MissingSnapshot(_))
            || matches!(self, Self::Storage(error) if error.is_damage())
    }
}

/// Recovers a node from `data`. A damaged disk is erased, and the node is then rebuilt from its peers.
///
/// `marker` is a file system outside the data directory, the marker's name in it, and the kernel's boot ID.
pub fn open_node<F: FileSystem>(
    config: NodeConfig,
    boot: BootId,
    data: F,
    marker: (F, &str, &str),
    now: Time,
) -> Result<(Node, Storage<F>, SnapshotWorker<F>), OpenError> {
    let (mut node, log) = match load_node(config.clone(), boot, &data, now) {
        Err(error) if error.is_damage() => {
            tracing::error!(%error, "the data directory is damaged; the node is rebuilt from its peers");
            epochkv_storage::erase_all(&data)?;
            let (mut node, log) = load_node(config, boot, &data, now)?;
            node.shared.count_event("damaged_disk_erased");
            (node, log)
        }
        result => result?,
    };
    let marker = label_boot(&mut node, marker)?;
    node.finish_recovery();
    Ok((node, Storage { log, marker }, SnapshotWorker { snapshots: Snapshots::new(data) }))
}

fn load_node<F: FileSystem>(
    config: NodeConfig,
    boot: BootId,
    data: &F,
    now: Time,
) -> Result<(Node, Log<F>), OpenError> {
    let metadata = Metadata {
        format_version: Default::default(),
        node: config.info.id,
        log_id: boot.0,
        cluster_id: None,
        label: Label::Unusable,
        boots: Vec::new(),
        lost_nodes: Default::default(),
        directory: Default::default(),
        extension: Default::default(),
    };
    let mut replay = Replay {
        node: Node::new(config, boot, now, metadata, LogWriter::new(F::SECTOR_SIZE)),
        images: BTreeMap::new(),
    };
    let snapshots = Snapshots::new(data.clone());
    for id in snapshots.list()? {
        let (position, chunks) = snapshots.read(id)?;
        replay.load_snapshot(RangeId(id), position, chunks)?;
    }
    let (log, recovered) = Log::open(data.clone())?;
    for batch in recovered.batches {
        let (position, batch) = batch?;
        replay.node.shared.log.record_batch(position, batch.len());
        let mut input = batch.as_slice();
        while !input.is_empty() {
            replay.replay_record(position, decode_next(&mut input)?)?;
        }
    }
    // A file is written only after the log up to its position is synced.
    let last_position = replay.node.shared.log.get_last_position();
    match replay.node.checkpointer.files.iter().find(|&(_, &position)| position > last_position) {
        Some((&range, _)) => Err(OpenError::MissingSnapshot(range)),
        None => Ok((replay.node, log)),
    }
}

struct Replay {
    node: Node,
    /// The unfinished images, with the position of their first part.
    images: BTreeMap<RangeId, (ImageBuilder, u64)>,
}

impl Replay {
    fn load_snapshot(
        &mut self,
        range: RangeId,
        position: u64,
        chunks: impl Iterator<Item = Result<Vec<u8>, StorageError>>,
    ) -> Result<(), OpenError> {
        self.node.checkpointer.files.insert(range, position);
        for chunk in chunks {
            match postcard::from_bytes(&chunk?)? {
                SnapshotChunk::Image(part) => self.add_image_part(range, position, part)?,
                SnapshotChunk::RemovedRange { epoch_number } => {
                    self.node
                        .ranges
                        .removed
                        .insert(range, RemovedRange { epoch_number, dirty_since: None });
                }
            }
        }
        if let Some((image, _)) = self.images.remove(&range) {
            let label = image.header.label;
            self.node.ranges.install_image(image, label, Vec::new(), None, &self.node.shared)?;
        }
        Ok(())
    }

    fn add_image_part(
        &mut self,
        range: RangeId,
        position: u64,
        part: ImagePart,
    ) -> Result<(), ImageError> {
        match (part, self.images.get_mut(&range)) {
            (ImagePart::Header(header), _) => {
                // A delta without a base belongs to a replica that a later record removes.
                match ImageBuilder::new(*header, self.node.ranges.find(range)) {
                    Ok(image) => self.images.insert(range, (image, position)),
                    Err(_) => self.images.remove(&range),
                };
                Ok(())
            }
            (part, Some((image, _))) => image.add_part(part),
            // The first parts of an abandoned image may have been truncated.
            (_, None) => Ok(()),
        }
    }

    fn replay_record(&mut self, position: u64, record: LogRecord) -> Result<(), OpenError> {
        let Node { ranges, shared, checkpointer, .. } = &mut self.node;
        let id = match &record {
            LogRecord::Metadata(metadata) => return self.load_metadata(metadata),
            LogRecord::Checkpoint(files) => {
                let is_missing = |(range, required): &&(RangeId, u64)| {
                    checkpointer.files.get(range).is_none_or(|actual| actual < required)
                };
                return files
                    .iter()
                    .find(is_missing)
                    .map_or(Ok(()), |&(range, _)| Err(OpenError::MissingSnapshot(range)));
            }
            LogRecord::Consensus { range, .. }
            | LogRecord::Close { range, .. }
            | LogRecord::ImagePart { range, .. }
            | LogRecord::Install { range, .. }
            | LogRecord::LowerLabel { range, .. }
            | LogRecord::Remove { range, .. } => *range,
        };
        if checkpointer.files.get(&id).is_some_and(|&covered| position <= covered) {
            return Ok(());
        }
        // A replica without a file is absent here only if it was split again, and its parts have files.
        let mut range = ranges.find_mut(id);
        if let Some(range) = &mut range {
            range.data.dirty_since.get_or_insert(position);
        }
        match (record, range) {
            (LogRecord::Consensus { epoch_number, record, .. }, Some(range)) => {
                assert_eq!(
                    epoch_number, range.data.epoch_number,
                    "the log of range {id} skips an epoch"
                );
                range.replay_record(record);
            }
            (LogRecord::LowerLabel { label, .. }, Some(range)) => range.replica.lower_label(label),
            (LogRecord::Close { closing, label, .. }, Some(_)) => {
                drop(ranges.apply_closing(id, &closing, label, shared))
            }
            (LogRecord::Close { epoch_number, .. } | LogRecord::Remove { epoch_number, .. }, _) => {
                ranges.remove_replica(id, epoch_number, position);
            }
            (LogRecord::ImagePart { part, .. }, _) => self.add_image_part(id, position, part)?,
            (LogRecord::Install { label, kept, .. }, _) => {
                if let Some((image, first_position)) = self.images.remove(&id) {
                    ranges.install_image(image, label, kept, Some(first_position), shared)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn load_metadata(&mut self, metadata: &Metadata) -> Result<(), OpenError> {
        let expected = self.node.shared.get_own_id();
        let supported_version = self.node.shared.config.supported_version;
        if metadata.format_version > supported_version {
            return Err(OpenError::Format(format!(
                "it has format_version {}, above the supported version {supported_version}",
                metadata.format_version
            )));
        }
        if metadata.node != expected {
            return Err(OpenError::ForeignDirectory { expected, actual: metadata.node });
        }
        self.node.shared.metadata = metadata.clone();
        Ok(())
    }
}
