//! Turns a replica into the parts of a snapshot, and those into a replica.

use epochkv_consensus::{EpochLog, RangeId, Record};
use epochkv_control::{ConfigDecoder, Extension};
use epochkv_kv::Store;

use super::{DurableState, Range};
use crate::format::{
    DeltaBase, ReplicaHeader, ReplicaHeaderExtension, RestartHistory, SnapshotPart, SnapshotParts,
};
use crate::state_machine::{Contents, StateMachine};

const PART_TARGET_BYTES: usize = 128 << 10;

/// For whom a snapshot is made.
#[derive(Clone, Copy, Debug)]
pub(crate) enum SnapshotTarget {
    /// This replica's own disk. With `since_s`, its file holds every command with a lower horizon.
    Disk { since_s: Option<u32> },
    /// Another node, which gets no vote or promise. It holds every command with a horizon below `since_s`.
    Follower { since_s: Option<u32> },
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum SnapshotError {
    #[error("the snapshot has no header, or its delta has no base")]
    Incomplete,
    #[error("the delta applies to {expected:?}, and the replica has {actual:?}")]
    WrongBase { expected: DeltaBase, actual: Option<DeltaBase> },
    #[error(transparent)]
    Store(#[from] epochkv_kv::DecodeError),
    #[error(transparent)]
    Encoding(#[from] postcard::Error),
}

impl Range {
    /// Notes that the snapshot file has the present state, or is about to get it.
    pub fn record_file_state(&mut self) {
        self.data.file_horizon_floor_s = Some(self.replica.get_log().get_header().horizon_floor_s);
    }

    pub fn export_snapshot(&self, target: SnapshotTarget) -> SnapshotParts {
        let (log, durable) = (self.replica.get_log(), &self.data.durable);
        let mut header = ReplicaHeader {
            log: log.get_header().clone(),
            trust: self.replica.get_trust(),
            horizon_s: durable.state.horizon_s,
            unrecorded: durable.unrecorded.clone(),
            is_copy: durable.is_copy,
            named_boots: durable.named_boots.clone(),
            is_delta: false,
            extension: Extension(ReplicaHeaderExtension {}),
        };
        let (records, since_s): (Vec<_>, _) = match target {
            SnapshotTarget::Disk { since_s } => (log.iter_records().collect(), since_s),
            SnapshotTarget::Follower { since_s } => {
                (header.log.promised, header.log.accepted) = (None, None);
                (header.is_copy, header.is_delta) = (true, since_s.is_some());
                (log.iter_records().filter_map(|record| record.to_copy()).collect(), since_s)
            }
        };
        let state: Box<dyn Iterator<Item = Vec<u8>> + Send> = match durable.state.contents.clone() {
            Contents::Keys(store) => Box::new(store.into_chunks(since_s)),
            Contents::Configuration(state) => {
                Box::new(state.into_encoded_parts().flat_map(|part| {
                    part.chunks(PART_TARGET_BYTES).map(<[u8]>::to_vec).collect::<Vec<_>>()
                }))
            }
        };
        let extension = Some(header.extension.clone()).filter(|extension| !extension.is_empty());
        // An epoch that names this boot is in every history that continues the snapshot, so an empty list can start there.
        let is_named = self.get_role().find_named_index().is_some();
        let restarts =
            durable.restarts.clone().filter(|restarts| !is_named || !restarts.is_empty());
        let parts = std::iter::once(SnapshotPart::Header(Box::new(header)))
            .chain(extension.map(SnapshotPart::HeaderExtension))
            .chain(restarts.map(SnapshotPart::Restarts))
            .chain(group_entries(records));
        Box::new(parts.chain(state.map(|chunk| SnapshotPart::State(chunk.into()))))
    }
}

fn group_entries(records: Vec<Record>) -> impl Iterator<Item = SnapshotPart> {
    let mut records = records.into_iter();
    std::iter::from_fn(move || {
        let (mut group, mut size) = (Vec::new(), 0);
        while size < PART_TARGET_BYTES {
            let Some(record) = records.next() else { break };
            if let Record::Append(_, entry) = &record {
                size += entry.instance.proposal.payload.len() + 64;
            }
            group.push(record);
        }
        (!group.is_empty()).then_some(SnapshotPart::Entries(group))
    })
}

/// A replica that is being assembled from its parts.
#[derive(Debug)]
pub(crate) struct SnapshotBuilder {
    pub header: ReplicaHeader,
    pub log: EpochLog,
    /// `None` for a full image.
    pub base: Option<DeltaBase>,
    restarts: Option<RestartHistory>,
    store: Store,
    configuration: Option<Box<ConfigDecoder>>,
}

impl SnapshotBuilder {
    /// Starts from the first part. `base` is the replica to which a delta applies.
    pub fn new(header: ReplicaHeader, base: Option<&Range>) -> Result<Self, SnapshotError> {
        let store = match header.is_delta {
            true => base
                .and_then(|range| range.data.durable.state.find_store())
                .ok_or(SnapshotError::Incomplete)?
                .clone(),
            false => Store::new(0),
        };
        Ok(Self {
            log: EpochLog::from_header(header.log.clone()),
            base: base.filter(|_| header.is_delta).map(|range| DeltaBase {
                epoch_number: range.data.epoch_number,
                executed: range.replica.get_log().get_executed(),
            }),
            header,
            restarts: None,
            store,
            configuration: None,
        })
    }

    pub fn add_part(&mut self, part: SnapshotPart) -> Result<(), SnapshotError> {
        match part {
            SnapshotPart::Header(_) => return Err(SnapshotError::Incomplete),
            SnapshotPart::HeaderExtension(extension) => self.header.extension = extension,
            SnapshotPart::DeltaBase(expected) if self.base != Some(expected) => {
                return Err(SnapshotError::WrongBase { expected, actual: self.base });
            }
            SnapshotPart::DeltaBase(_) => {}
            SnapshotPart::Restarts(restarts) => self.restarts = Some(restarts),
            SnapshotPart::Entries(records) => {
                for record in records {
                    self.log.apply(record);
                }
            }
            SnapshotPart::State(chunk) if self.is_configuration() => {
                self.configuration.get_or_insert_default().add_chunk(&chunk)?
            }
            SnapshotPart::State(chunk) => self.store.load_chunk(&chunk)?,
        }
        Ok(())
    }

    pub fn get_store_mut(&mut self) -> &mut Store {
        &mut self.store
    }

    pub fn finish(self) -> Result<(EpochLog, DurableState), SnapshotError> {
        let contents = match self.is_configuration() {
            true => {
                Contents::Configuration(Box::new(self.configuration.unwrap_or_default().finish()?))
            }
            false => Contents::Keys(self.store),
        };
        let state = StateMachine { contents, horizon_s: self.header.horizon_s };
        Ok((
            self.log,
            DurableState {
                state: state.into(),
                unrecorded: self.header.unrecorded,
                is_copy: self.header.is_copy,
                named_boots: self.header.named_boots,
                restarts: self.restarts,
            },
        ))
    }

    fn is_configuration(&self) -> bool {
        self.header.log.epoch.range == RangeId::CONFIGURATION
    }
}
