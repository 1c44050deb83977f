//! Streams a consistent copy of one range.

use std::sync::Arc;
use std::time::Duration;

use epochkv_client::proto::{BackupChunk, encode_json};
use epochkv_client::{Refusal, RefusalReason, get_unix_ms};
use epochkv_consensus::{ProtocolKind, RangeId};
use epochkv_kv::{SelectionQuery, Store};
use epochkv_node::{CopyRequest, RangeCopy, Request, Response};
use epochkv_runtime::NodeHandle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

const CHUNK_SIZE: usize = 128 << 10;
const MAX_COPY_BYTES: u64 = 512 << 20;
/// The time after which a client that does not read loses its copy, which holds memory.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
/// How far expiry may be ahead of this node's clock without a jump of the clocks.
const MAX_EXPIRY_LEAD_S: u64 = 30;

pub type ChunkStream = ReceiverStream<Result<BackupChunk, Status>>;

/// Bounds the total size of the copies that are being sent. Each keeps the pages that later writes replace.
pub struct CopyBudget {
    /// One permit per KiB.
    permits: Arc<Semaphore>,
    permit_count: u64,
}

impl CopyBudget {
    pub fn new(max_data_bytes: u64) -> Self {
        let permit_count = ((max_data_bytes / 4).min(MAX_COPY_BYTES) >> 10).max(1);
        Self { permits: Arc::new(Semaphore::new(permit_count as usize)), permit_count }
    }

    /// A store that is larger than the budget takes all of it.
    fn reserve_store(&self, store: &Store) -> Result<OwnedSemaphorePermit, Refusal> {
        let stats = store.get_stats();
        let size = stats.data_bytes + stats.tombstone_bytes + CHUNK_SIZE as u64;
        let count = (size >> 10).min(self.permit_count) as u32;
        self.permits.clone().try_acquire_many_owned(count).map_err(|_| {
            Refusal::new(RefusalReason::Overloaded, "the node is sending too many other copies")
        })
    }
}

/// Copies `range` with every write that was acknowledged before this call. With a `selection` only its statistics are sent.
pub async fn start_backup(
    node: &NodeHandle,
    budget: &CopyBudget,
    range: RangeId,
    selection: Option<SelectionQuery>,
    keeps_id_sets: bool,
) -> Result<ChunkStream, Refusal> {
    let mut copy = request_copy(node, CopyRequest { range, is_point: false }).await?;
    let permit = budget.reserve_store(&copy.store)?;
    // Without a leader a point can cost a switch, so it is requested only after the reservation, which can fail.
    if selection.is_none() && !matches!(copy.epoch.protocol, ProtocolKind::MultiPaxos { .. }) {
        copy = request_copy(node, CopyRequest { range, is_point: true }).await?;
    }
    if selection.is_none() && !keeps_id_sets && needs_id_sets(&copy) {
        return Err(Refusal::invalid(format!(
            "range {range} has removed or expired request IDs that this client's backup would lack; use the executable of the nodes' release"
        )));
    }
    let (sender, receiver) = mpsc::channel(1);
    if let Some(query) = selection {
        tokio::task::spawn_blocking(move || {
            let _permit = permit;
            let selection_stats =
                encode_json(&copy.store.measure_selection(&query.selection, query.exemptions));
            let header = create_header(&copy);
            _ = sender.try_send(Ok(BackupChunk { selection_stats, is_last: true, ..header }));
        });
        return Ok(ReceiverStream::new(receiver));
    }
    tokio::spawn(async move {
        let _permit = permit;
        for chunk in iter_chunks(&copy) {
            if sender.send_timeout(Ok(chunk), SEND_TIMEOUT).await.is_err() {
                return;
            }
            // The other clients share this thread.
            tokio::task::yield_now().await;
        }
    });
    Ok(ReceiverStream::new(receiver))
}

async fn request_copy(node: &NodeHandle, request: CopyRequest) -> Result<RangeCopy, Refusal> {
    let range = request.range;
    match node.execute(Request::Copy(request)).await {
        Response::Copy(copy) => Ok(*copy),
        Response::Refused(refusal) if refusal != epochkv_node::Refusal::Unavailable => {
            Err(refusal.into())
        }
        _ => {
            let message =
                format!("the node has no replica of range {range} that a majority confirms");
            Err(Refusal::new(RefusalReason::Unavailable, message))
        }
    }
}

/// Returns whether an ID that has executed could execute again after a restore of only the items of `copy`.
fn needs_id_sets(RangeCopy { store, horizon_s, .. }: &RangeCopy) -> bool {
    let limit_s = u32::try_from(get_unix_ms() / 1000 + MAX_EXPIRY_LEAD_S).unwrap_or(u32::MAX);
    !store.get_removed_ids().is_empty()
        || store.find_expired_ids(*horizon_s).is_some_and(|ids| ids.has_expiry_from(limit_s))
}

fn create_header(RangeCopy { epoch, store, horizon_s }: &RangeCopy) -> BackupChunk {
    let removed_ids = Some(store.export_removed_ids(&epoch.interval)).filter(|ids| !ids.is_empty());
    BackupChunk {
        epoch: encode_json(epoch),
        version_floor: store.get_version_floor(),
        is_confirmed: true,
        removed_ids: removed_ids.as_ref().map(encode_json).unwrap_or_default(),
        reopened_keys: encode_json(&store.export_reopened_keys(&epoch.interval)),
        expired_ids: store
            .find_expired_ids(*horizon_s)
            .as_ref()
            .map(encode_json)
            .unwrap_or_default(),
        ..Default::default()
    }
}

fn iter_chunks(copy: &RangeCopy) -> impl Iterator<Item = BackupChunk> {
    let header = create_header(copy);
    let mut items = copy.store.iter_backup_items();
    let item_chunks = std::iter::from_fn(move || {
        let mut encoded = Vec::new();
        while encoded.len() < CHUNK_SIZE
            && let Some(item) = items.next()
        {
            item.encode_item(&mut encoded);
        }
        (!encoded.is_empty()).then(|| BackupChunk { items: encoded.into(), ..Default::default() })
    });
    let trailer = BackupChunk { is_last: true, ..Default::default() };
    std::iter::once(header).chain(item_chunks).chain([trailer])
}
