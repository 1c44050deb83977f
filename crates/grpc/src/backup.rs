//! Streams a consistent copy of one range.

use std::sync::Arc;
use std::time::Duration;

use epochkv_client::proto::{BackupChunk, BackupRequest, decode_optional_json, encode_json};
use epochkv_client::{Refusal, RefusalReason, get_unix_ms};
use epochkv_consensus::{ProtocolKind, RangeId};
use epochkv_kv::{BackupItem, RecordSelection, SelectionQuery, SnapshotQuery, Store};
use epochkv_node::{ClusterVersion, CopyRequest, RangeCopy, Request, Response};
use epochkv_runtime::NodeHandle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

const CHUNK_SIZE: usize = 128 << 10;
const MAX_COPY_BYTES: u64 = 512 << 20;
/// The most copies that are encoded into memory at a time, before their size is known.
const MAX_BUFFERING_COUNT: usize = 2;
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

    fn reserve_store(&self, store: &Store) -> Result<OwnedSemaphorePermit, Refusal> {
        let stats = store.get_stats();
        let queue_bytes = store.get_unsettled_bytes();
        self.reserve_bytes(
            stats.data_bytes + stats.tombstone_bytes + queue_bytes + CHUNK_SIZE as u64,
        )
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
        return send_buffered_copy(copy, query.clone(), budget).await;
    }
    let mut copy = request_copy(false).await?;
    let permit = budget.reserve_store(&copy.store)?;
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
        (create_snapshot_header(&copy, query.as_ref()), copy, query, permit)
    });
    let (header, copy, query, permit) = task.await.expect("the encoding does not panic");
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let items = iter_items(&copy, query.as_ref());
        send_chunks(iter_chunks(header, items), sender, permit).await
    });
    Ok(ReceiverStream::new(receiver))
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

/// Encodes a summary or a delta at once, and drops `copy`. So only the changes count toward the budget, and a snapshot can
/// open the copies of all ranges together.
async fn send_buffered_copy(
    copy: RangeCopy,
    mut query: SnapshotQuery,
    budget: &CopyBudget,
) -> Result<ChunkStream, Refusal> {
    if let Some(records) = &mut query.records {
        records.since_s.take_if(|since_s| !copy.store.can_export_since(*since_s));
    }
    let buffering_permit = budget.buffering_permits.clone().acquire_owned().await;
    let task = tokio::task::spawn_blocking(move || {
        let header = create_snapshot_header(&copy, Some(&query));
        let chunks = iter_chunks(header, iter_items(&copy, Some(&query)));
        (Vec::from_iter(chunks), buffering_permit)
    });
    let (chunks, _buffering_permit) = task.await.expect("the encoding does not panic");
    let size: usize = chunks.iter().map(|chunk| chunk.items.len() + chunk.queues.len()).sum();
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(send_chunks(chunks.into_iter(), sender, budget.reserve_bytes(size as u64)?));
    Ok(ReceiverStream::new(receiver))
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

fn create_header(RangeCopy { epoch, store, horizon_s, .. }: &RangeCopy) -> BackupChunk {
    let removed_ids = Some(store.export_removed_ids(&epoch.interval)).filter(|ids| !ids.is_empty());
    BackupChunk {
        epoch: encode_json(epoch),
        version_floor: store.get_version_floor(),
        restored_version_floor: store.get_restored_version_floor(),
        is_confirmed: true,
        has_queues: store.iter_queued_keys().next().is_some(),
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

fn create_snapshot_header(copy: &RangeCopy, query: Option<&SnapshotQuery>) -> BackupChunk {
    let Some(SnapshotQuery { keys, records }) = query else { return create_header(copy) };
    let queues = match records {
        Some(_) => {
            let mut queues = copy.store.copy_queues(keys);
            let queued_keys = queues.queues.iter().map(|(key, _)| key);
            queues.measured_ends = copy.measured_ends.select_keys(queued_keys);
            postcard::to_extend(&queues, Vec::new())
        }
        None => postcard::to_extend(&copy.store.summarize_queues(keys), Vec::new()),
    };
    BackupChunk {
        queues: queues.expect("encoding to a Vec cannot fail").into(),
        is_delta: matches!(records, Some(RecordSelection { since_s: Some(_), .. })),
        ..create_header(copy)
    }
}

fn iter_items<'a>(
    RangeCopy { store, measured_ends, .. }: &'a RangeCopy,
    query: Option<&'a SnapshotQuery>,
) -> impl Iterator<Item = BackupItem> + Send + 'a {
    let items: Box<dyn Iterator<Item = BackupItem> + Send> = match query {
        Some(SnapshotQuery { keys, records: Some(records) }) => {
            store.iter_selected_items(keys, *records)
        }
        Some(SnapshotQuery { records: None, .. }) => Box::new(std::iter::empty()),
        None => Box::new(store.iter_backup_items()),
    };
    items.map(|item| measured_ends.correct_item(item))
}

fn iter_chunks(
    header: BackupChunk,
    mut items: impl Iterator<Item = BackupItem>,
) -> impl Iterator<Item = BackupChunk> {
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
