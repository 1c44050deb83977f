//! Streams a consistent copy of one range.

use std::sync::Arc;
use std::time::Duration;

use epochkv_client::proto::{BackupChunk, BackupRequest, decode_optional_json, encode_json};
use epochkv_client::{Refusal, RefusalReason, get_unix_ms};
use epochkv_consensus::{ProtocolKind, RangeId};
use epochkv_kv::{SelectionQuery, SnapshotQuery, Store};
use epochkv_node::{ClusterVersion, CopyRequest, RangeCopy, Request, Response};
use epochkv_runtime::NodeHandle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::copy_encoder::{CHUNK_SIZE, CopyEncoder, create_header};

const MAX_COPY_BYTES: u64 = 512 << 20;
/// The most copies that are measured and encoded into memory at a time.
const MAX_BUFFERING_COUNT: usize = 2;
/// The count of chunks that are encoded before a copy has a reservation, so that a small delta takes only one scan.
const MAX_UNRESERVED_CHUNK_COUNT: usize = 8;
/// The time after which a client that does not read loses its copy, which holds memory.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
/// How far expiry may be ahead of this node's clock without a jump of the clocks.
const MAX_EXPIRY_LEAD_S: u64 = 30;

pub type ChunkStream = ReceiverStream<Result<BackupChunk, Status>>;

/// Bounds the total size of the copies that are being sent. Each keeps the pages that later writes replace.
#[derive(Clone)]
pub struct CopyBudget {
    /// One permit per KiB.
    permits: Arc<Semaphore>,
    permit_count: u64,
    buffering_permits: Arc<Semaphore>,
}

impl CopyBudget {
    pub fn new(max_bytes: u64) -> Self {
        let permit_count = (max_bytes.min(MAX_COPY_BYTES) >> 10).max(1);
        Self {
            permits: Arc::new(Semaphore::new(permit_count as usize)),
            permit_count,
            buffering_permits: Arc::new(Semaphore::new(MAX_BUFFERING_COUNT)),
        }
    }

    /// A `size` above the budget takes all of it.
    fn reserve_bytes(&self, size: u64) -> Result<OwnedSemaphorePermit, Refusal> {
        let count = (size >> 10).min(self.permit_count) as u32;
        self.permits.clone().try_acquire_many_owned(count).map_err(|_| {
            Refusal::new(RefusalReason::Overloaded, "the node is sending too many other copies")
        })
    }
}

/// Copies a range with every write that was acknowledged before this call. `authorize_requests` decides on a copy that
/// includes request IDs.
pub async fn start_backup(
    node: &NodeHandle,
    budget: &CopyBudget,
    request: BackupRequest,
    authorize_requests: impl FnOnce() -> Result<(), Refusal>,
) -> Result<ChunkStream, Refusal> {
    let range = RangeId(request.range_id);
    let selection: Option<SelectionQuery> = decode_optional_json(&request.id_selection)?;
    let query: Option<SnapshotQuery> = decode_optional_json(&request.snapshot_query)?;
    let has_requests = query
        .as_ref()
        .is_none_or(|query| query.records.is_some_and(|records| !records.omits_requests));
    if has_requests || selection.is_some() {
        authorize_requests()?;
    }
    let request_copy = async |is_point| {
        let copy = request_copy(node, CopyRequest { range, is_point }).await?;
        // The node adopts a version before it receives content of that version. Statistics are computed here.
        if node.get_cluster_version() >= ClusterVersion::V6 && selection.is_none() {
            check_client_knows_version_6(&request, has_requests, &copy)?;
        }
        // An export has no request records, and shows the stored deadlines like any read.
        let measured_ends = if has_requests { copy.measured_ends } else { Default::default() };
        Ok::<_, Refusal>(RangeCopy { measured_ends, ..copy })
    };
    if let Some(query) = &query
        && query.records.is_none_or(|records| records.since_s.is_some())
    {
        let copy = request_copy(has_requests).await?;
        check_restore_has_finished(&copy, Some(query))?;
        return send_changes(copy, query.clone(), request.joins_queue_chunks, budget.clone()).await;
    }
    let mut copy = request_copy(false).await?;
    let permit = budget.reserve_bytes(get_retained_bytes(&copy.store))?;
    if let Some(selection) = selection {
        return Ok(send_statistics(copy, selection, permit));
    }
    // Without a leader a point can cost a switch, so it is requested only after the reservation, which can fail.
    if has_requests && !matches!(copy.epoch.protocol, ProtocolKind::MultiPaxos { .. }) {
        copy = request_copy(true).await?;
    }
    check_restore_has_finished(&copy, query.as_ref())?;
    if let Some(content) = find_unsupported_content(&request, &copy) {
        return Err(Refusal::invalid(format!(
            "range {range} has {content} that this client's backup would lack; use the executable of the nodes' release"
        )));
    }
    let task = tokio::task::spawn_blocking(move || {
        (CopyEncoder::new(copy, query, request.joins_queue_chunks), permit)
    });
    let (encoder, permit) = task.await.expect("the encoding does not panic");
    Ok(send_copy(encoder, permit))
}

/// Returns the memory that a clone of `store` keeps if later writes replace all its pages.
fn get_retained_bytes(store: &Store) -> u64 {
    let stats = store.get_stats();
    stats.data_bytes + stats.tombstone_bytes + store.get_unsettled_bytes() + CHUNK_SIZE as u64
}

/// Encodes each chunk when the client has room for it. The `permit` must cover the whole store.
fn send_copy(encoder: CopyEncoder, permit: OwnedSemaphorePermit) -> ChunkStream {
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move { send_chunks(encoder.iter_chunks(), sender, permit).await });
    ReceiverStream::new(receiver)
}

/// Refuses a client of an earlier release, unless it exports a range that has never had a transaction.
///
/// Such a client skips the queue entries that it cannot decode. Its backup has no `cluster_name`, and its restore, which
/// first reads a copy with request records, does not mark the cluster as unfinished.
fn check_client_knows_version_6(
    request: &BackupRequest,
    has_requests: bool,
    copy: &RangeCopy,
) -> Result<(), Refusal> {
    if !request.knows_version_6 && (has_requests || has_had_transactions(&copy.store)) {
        return Err(Refusal::invalid(
            "at cluster version 6, a backup, export or restore by this client could be incomplete without an error; use the executable of the nodes' release, later than 0.4.0",
        ));
    }
    Ok(())
}

fn has_had_transactions(store: &Store) -> bool {
    store.get_transaction_progress().admitted_timestamp.is_some()
        || store.iter_queued_keys().next().is_some()
}

/// Refuses the `copy` of a backup, which is a `query` with request records, if it may have only a part of a restore.
fn check_restore_has_finished(
    copy: &RangeCopy,
    query: Option<&SnapshotQuery>,
) -> Result<(), Refusal> {
    let records = query.and_then(|query| query.records);
    if records.is_some_and(|records| !records.omits_requests) && copy.store.is_expiry_paused() {
        return Err(Refusal::invalid(format!(
            "a restore has not finished in range {}, so a backup could lack any key; wait for it, or restore into a new cluster if it has failed",
            copy.epoch.range
        )));
    }
    Ok(())
}

fn send_statistics(
    copy: RangeCopy,
    query: SelectionQuery,
    permit: OwnedSemaphorePermit,
) -> ChunkStream {
    let (sender, receiver) = mpsc::channel(1);
    tokio::task::spawn_blocking(move || {
        let _permit = permit;
        let selection_stats =
            encode_json(&copy.store.measure_selection(&query.selection, query.exemptions));
        let header = create_header(&copy);
        _ = sender.try_send(Ok(BackupChunk { selection_stats, is_last: true, ..header }));
    });
    ReceiverStream::new(receiver)
}

/// Sends a summary or a delta. If that is smaller than the store, it is encoded at once, and `copy` is dropped. So only the
/// changes count toward the budget, and a snapshot can open the copies of all ranges together.
async fn send_changes(
    copy: RangeCopy,
    mut query: SnapshotQuery,
    splits_queues: bool,
    budget: CopyBudget,
) -> Result<ChunkStream, Refusal> {
    if let Some(records) = &mut query.records {
        records.since_s.take_if(|since_s| !copy.store.can_export_since(*since_s));
    }
    let buffering_permit = budget.buffering_permits.clone().acquire_owned().await;
    let task = tokio::task::spawn_blocking(move || {
        let _buffering_permit = buffering_permit;
        let retained_bytes = get_retained_bytes(&copy.store);
        let encoder = CopyEncoder::new(copy, Some(query), splits_queues);
        let mut remaining_chunks = encoder.iter_chunks();
        let mut chunks = Vec::from_iter(remaining_chunks.by_ref().take(MAX_UNRESERVED_CHUNK_COUNT));
        let size = match chunks.last().is_some_and(|chunk| chunk.is_last) {
            true => chunks.iter().map(|chunk| chunk.items.len() + chunk.queues.len()).sum(),
            false => encoder.measure_size(),
        } as u64;
        let permit = budget.reserve_bytes(size.min(retained_bytes))?;
        if size > retained_bytes {
            drop(remaining_chunks);
            return Ok(send_copy(encoder, permit));
        }
        chunks.extend(remaining_chunks);
        let (sender, receiver) = mpsc::channel(1);
        tokio::spawn(send_chunks(chunks.into_iter(), sender, permit));
        Ok(ReceiverStream::new(receiver))
    });
    task.await.expect("the encoding does not panic")
}

async fn send_chunks(
    chunks: impl Iterator<Item = BackupChunk>,
    sender: mpsc::Sender<Result<BackupChunk, Status>>,
    _permit: OwnedSemaphorePermit,
) {
    for chunk in chunks {
        if sender.send_timeout(Ok(chunk), SEND_TIMEOUT).await.is_err() {
            return;
        }
        // The other clients share this thread.
        tokio::task::yield_now().await;
    }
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

/// Names what `copy` has beside its items, and what the release of the client that has sent `request` would drop.
fn find_unsupported_content(request: &BackupRequest, copy: &RangeCopy) -> Option<&'static str> {
    if !request.keeps_id_sets && needs_id_sets(copy) {
        return Some("removed or expired request IDs");
    }
    (has_had_transactions(&copy.store) && !request.knows_queues).then_some("parts of transactions")
}

/// Returns whether an ID that has executed could execute again after a restore of only the items of `copy`.
fn needs_id_sets(RangeCopy { store, horizon_s, .. }: &RangeCopy) -> bool {
    let limit_s = u32::try_from(get_unix_ms() / 1000 + MAX_EXPIRY_LEAD_S).unwrap_or(u32::MAX);
    !store.get_removed_ids().is_empty()
        || store.find_expired_ids(*horizon_s).is_some_and(|ids| ids.has_expiry_from(limit_s))
}
