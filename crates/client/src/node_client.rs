//! Calls to one node.

use std::sync::{Arc, Mutex, MutexGuard};

use epochkv_api::{
    BootId, CommandTicket, ConfigAnswer, ConfigQuery, Directory, Epoch, Genesis, NodeId,
    NodeStatus, OperatorCommand, RangeId, ReplicaStatus,
};
use epochkv_kv::{
    BackupItem, ExpiredIdSet, RemovedIdSet, SelectionQuery, SelectionStats, SnapshotQuery,
};
use tokio::{sync::OnceCell, time::Duration};
use tonic::{Status, Streaming};

use crate::request_clock::LocalTime;
use crate::{
    ClientOptions, Error, FaultRules, ProcessUsage, RecentLatency, Refusal,
    cluster_identity::AnyCluster,
    proto::{self, Document, Empty, admin_client::AdminClient as Stub, decode_json},
    transport::{Connection, Connector, MAX_RESPONSE_SIZE},
};

/// A longer document is parsed on another thread, so that it delays no other task.
const MAX_INLINE_JSON_BYTES: usize = 2 << 20;
const TIMEOUT_PER_REPLICA: Duration = Duration::from_micros(250);

/// The admin service of one node. It connects on first use, and makes one attempt per call, which
/// fails after [`ClientOptions::timeout`]. Clones share the connection.
#[derive(Clone)]
pub struct NodeClient {
    address: Arc<str>,
    connector: Connector,
    connection: Arc<Mutex<Arc<OnceCell<Connection>>>>,
}

impl NodeClient {
    /// Creates a client for the node at `address`. It ignores the endpoints of `options`.
    pub fn new(address: &str, options: ClientOptions) -> Result<Self, Error> {
        Ok(Self::from_connector(address, Connector::new(options)?))
    }

    pub(crate) fn from_connector(address: &str, connector: Connector) -> Self {
        Self { address: address.into(), connector, connection: Arc::default() }
    }

    fn lock_connection(&self) -> MutexGuard<'_, Arc<OnceCell<Connection>>> {
        self.connection.lock().expect("no holder of the lock panics")
    }

    /// Makes the next call open a new connection. The running calls keep theirs.
    pub(crate) fn release_connection(&self) {
        *self.lock_connection() = Arc::default();
    }

    /// Releases the connection if the node may be isolated, empty or in another cluster, because a load balancer chooses
    /// another node only for a new connection.
    pub(crate) fn release_failed_connection(&self, error: &Error) {
        use crate::RefusalReason::{Unavailable, Uninitialized};
        if matches!(error.get_refusal_reason(), None | Some(Unavailable | Uninitialized)) {
            self.release_connection();
        }
    }

    /// Returns the node's `host:port`.
    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Returns the node's status. An empty node of any release answers, and one of another cluster is refused.
    pub async fn get_status(&self) -> Result<NodeStatus, Error> {
        let mut request = tonic::Request::new(Empty {});
        request.extensions_mut().insert(AnyCluster);
        let json = self.read(|mut stub| async move { stub.get_node_status(request).await });
        let status = json.await?.parse_value()?;
        self.connector.get_identity().check_answer(status.cluster_id)?;
        Ok(status)
    }

    /// Returns the status of each of the node's replicas.
    pub async fn get_replica_statuses(&self) -> Result<Vec<ReplicaStatus>, Error> {
        let json = self.read(|mut stub| async move { stub.get_replica_statuses(Empty {}).await });
        let document = json.await?;
        if document.text.len() <= MAX_INLINE_JSON_BYTES {
            return Ok(document.parse_value()?);
        }
        let task = tokio::task::spawn_blocking(move || document.parse_value());
        Ok(task.await.expect("the decoding does not panic")?)
    }

    /// Returns the status of the node and of its replicas. The node must answer within `timeout`, and has longer to
    /// list many replicas.
    pub async fn get_statuses(
        &self,
        timeout: Duration,
    ) -> Result<(NodeStatus, Vec<ReplicaStatus>), Error> {
        let status = self.wait_for_status(timeout, self.get_status()).await?;
        let timeout = timeout.saturating_add(TIMEOUT_PER_REPLICA * status.replica_count);
        let mut client = self.clone();
        Arc::make_mut(&mut client.connector.options).timeout = timeout;
        Ok((status, self.wait_for_status(timeout, client.get_replica_statuses()).await?))
    }

    /// Awaits `call` for `timeout`. In its second half, a call that needs no disk tells a stalled node from a stopped one.
    async fn wait_for_status<T>(
        &self,
        timeout: Duration,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut is_running = false;
        let probe = async {
            tokio::time::sleep(timeout / 2).await;
            is_running = self.get_process_usage().await.is_ok();
            std::future::pending().await
        };
        tokio::select! {
            biased;
            // It is first, because `call` may have a timeout of the same length, whose error names no cause.
            () = tokio::time::sleep(timeout) => {}
            result = call => return result,
            () = probe => {}
        }
        Err(Error::from(match is_running {
            true => Refusal::from_stall(),
            false => Refusal::new(
                crate::RefusalReason::Unavailable,
                format!("no answer within {timeout:?}"),
            ),
        }))
    }

    /// Returns the latency of the requests that the node answered in the last few seconds.
    pub async fn get_recent_latency(&self) -> Result<RecentLatency, Error> {
        let json = self.read(|mut stub| async move { stub.get_recent_latency(Empty {}).await });
        Ok(json.await?.parse_value()?)
    }

    /// Returns the CPU time and the resident memory of the node's process.
    pub async fn get_process_usage(&self) -> Result<ProcessUsage, Error> {
        self.read(|mut stub| async move { stub.get_process_usage(Empty {}).await }).await
    }

    /// Returns the node's copy of the node list and the routes. It needs no majority.
    pub async fn get_directory(&self) -> Result<Directory, Error> {
        let mut directory = Directory::default();
        directory.apply_delta(decode_json(&self.get_directory_delta(0).await?.delta)?);
        Ok(directory)
    }

    pub(crate) async fn get_directory_delta(
        &self,
        since_version: u64,
    ) -> Result<proto::GetDirectoryResponse, Error> {
        let (request, sent_at) =
            (proto::GetDirectoryRequest { since_version }, LocalTime::read_clocks());
        let answer = self.read(|mut stub| async move { stub.get_directory(request).await }).await?;
        self.connector.clock.record_reading(&answer, sent_at);
        Ok(answer)
    }

    /// Reads the configuration through this node.
    pub async fn query(&self, query: &ConfigQuery) -> Result<ConfigAnswer, Error> {
        let request = Document::from_value(query);
        let json = self.read(|mut stub| async move { stub.query(request).await });
        Ok(json.await?.parse_value()?)
    }

    /// Changes the configuration through this node. A rejected command is refused as invalid.
    pub async fn configure(&self, command: &OperatorCommand) -> Result<(), Error> {
        self.attempt_command(command, rand::random()).await
    }

    /// Makes one attempt of the command `id`; see [`CommandTicket`].
    pub(crate) async fn attempt_command(
        &self,
        command: &OperatorCommand,
        id: u64,
    ) -> Result<(), Error> {
        let mut request = tonic::Request::new(Document::from_value(command));
        // A verification undoes nothing, so it need not outdate the tickets of other commands.
        if *command != OperatorCommand::Verify
            && let ConfigAnswer::Summary(summary) = self.query(&ConfigQuery::Summary).await?
        {
            let ticket =
                proto::encode_json(&CommandTicket { id, entry_count: summary.entry_count });
            let ticket = ticket.parse().expect("a ticket's JSON is printable ASCII");
            request.metadata_mut().insert(proto::TICKET_METADATA_KEY, ticket);
        }
        self.call(|mut stub| async move { stub.configure(request).await }).await.map(drop)
    }

    /// Makes the node part of a new cluster. Every node needs the same `genesis`.
    pub async fn initialize(&self, genesis: &Genesis) -> Result<(), Error> {
        let request = Document::from_value(genesis);
        self.call(|mut stub| async move { stub.initialize(request).await }).await.map(drop)
    }

    /// Makes this node fence `node` permanently. It needs no majority.
    pub async fn declare_lost(&self, node: NodeId) -> Result<(), Error> {
        let request = proto::DeclareLostRequest { node_id: node.0 };
        self.call(|mut stub| async move { stub.declare_lost(request).await }).await.map(drop)
    }

    /// Tells the node whether the unverified data directory of its `boot` was restored from an older copy.
    pub async fn confirm_disk(&self, boot: BootId, is_restored: bool) -> Result<(), Error> {
        self.send_confirmation(proto::ConfirmDiskRequest {
            boot: boot.0,
            is_restored,
            ..Default::default()
        })
        .await
    }

    /// Like [`Self::confirm_disk`] for a directory that was not restored. It is trusted even if its log ended in an
    /// invalid frame, which loses acknowledged writes if that frame had been synced.
    pub async fn confirm_disk_with_dropped_frame(&self, boot: BootId) -> Result<(), Error> {
        self.send_confirmation(proto::ConfirmDiskRequest {
            boot: boot.0,
            is_restored: false,
            accepts_dropped_frame: true,
            is_original_emptied: false,
        })
        .await
    }

    /// Like [`Self::confirm_disk`] for a directory that was not restored, and that has run on another machine. If the
    /// original starts there, acknowledged writes can be lost. `accepts_dropped_frame` has the effect of
    /// [`Self::confirm_disk_with_dropped_frame`].
    pub async fn confirm_moved_disk(
        &self,
        boot: BootId,
        accepts_dropped_frame: bool,
    ) -> Result<(), Error> {
        self.send_confirmation(proto::ConfirmDiskRequest {
            boot: boot.0,
            is_restored: false,
            accepts_dropped_frame,
            is_original_emptied: true,
        })
        .await
    }

    async fn send_confirmation(&self, request: proto::ConfirmDiskRequest) -> Result<(), Error> {
        self.call(|mut stub| async move { stub.confirm_disk(request).await }).await.map(drop)
    }

    /// Replaces the injected faults of the node's incoming links.
    pub async fn set_fault_rules(&self, rules: FaultRules) -> Result<(), Error> {
        self.call(|mut stub| async move { stub.set_fault_rules(rules).await }).await.map(drop)
    }

    /// Returns the injected faults of the node's incoming links.
    pub async fn get_fault_rules(&self) -> Result<FaultRules, Error> {
        self.read(|mut stub| async move { stub.get_fault_rules(Empty {}).await }).await
    }

    /// Starts a copy of `range` that holds every write acknowledged before this call. It is refused
    /// as unavailable unless a majority confirms the node's own replica.
    pub async fn open_backup(&self, range: RangeId) -> Result<BackupStream, Error> {
        self.open_copy(range, &CopyQuery::Items).await
    }

    /// Requests or releases a pause of draining for a snapshot, and returns the time until it starts.
    pub async fn set_drain_pause(
        &self,
        snapshot_id: u64,
        is_paused: bool,
    ) -> Result<Duration, Error> {
        let request = proto::SetDrainPauseRequest { snapshot_id, is_paused, is_extension: false };
        let response = self.call(|mut stub| async move { stub.set_drain_pause(request).await });
        Ok(Duration::from_micros(response.await?.start_delay_us))
    }

    /// Restarts the timeout of the snapshot's running pause of draining. It has no effect without the role `admin`.
    pub async fn extend_drain_pause(&self, snapshot_id: u64) -> Result<(), Error> {
        let request =
            proto::SetDrainPauseRequest { snapshot_id, is_paused: true, is_extension: true };
        self.call(|mut stub| async move { stub.set_drain_pause(request).await }).await.map(drop)
    }

    /// Like [`Self::open_backup`], with what `query` selects.
    pub async fn open_copy(
        &self,
        range: RangeId,
        query: &CopyQuery,
    ) -> Result<BackupStream, Error> {
        let mut request = proto::BackupRequest {
            range_id: range.0,
            keeps_id_sets: true,
            knows_queues: true,
            knows_version_6: true,
            joins_queue_chunks: true,
            ..Default::default()
        };
        match query {
            CopyQuery::Items => {}
            CopyQuery::Statistics(query) => request.id_selection = proto::encode_json(query),
            CopyQuery::Snapshot(query) => request.snapshot_query = proto::encode_json(query),
        }
        let mut chunks = self.read(|mut stub| async move { stub.backup(request).await }).await?;
        let timeout = self.connector.options.timeout;
        let header = receive_chunk(&mut chunks, timeout).await?;
        if !header.is_confirmed {
            let message = format!(
                "{} runs a release whose copies can lack acknowledged writes; upgrade it, or use \
                 that release's executable",
                self.address
            );
            return Err(Refusal::new(crate::RefusalReason::Unavailable, message).into());
        }
        let (mut queues, mut has_more_queues) = (Vec::from(header.queues), header.has_more_queues);
        while has_more_queues {
            let chunk = receive_chunk(&mut chunks, timeout).await?;
            queues.extend_from_slice(&chunk.queues);
            has_more_queues = chunk.has_more_queues;
        }
        Ok(BackupStream {
            epoch: decode_json(&header.epoch)?,
            version_floor: header.version_floor,
            restored_version_floor: header.restored_version_floor,
            removed_ids: proto::decode_optional_json(&header.removed_ids)?.unwrap_or_default(),
            reopened_keys: proto::decode_optional_json(&header.reopened_keys)?.unwrap_or_default(),
            expired_ids: proto::decode_optional_json(&header.expired_ids)?,
            selection_stats: proto::decode_optional_json(&header.selection_stats)?,
            has_queues: header.has_queues,
            is_delta: header.is_delta,
            queues,
            chunks,
            timeout,
        })
    }

    /// Makes a call that has no effect, so that every failure is a refusal.
    async fn read<T, F>(&self, call: impl FnOnce(Stub<Connection>) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<tonic::Response<T>, Status>>,
    {
        Ok(self.call(call).await.map_err(Error::into_refusal)?)
    }

    async fn call<T, F>(&self, call: impl FnOnce(Stub<Connection>) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<tonic::Response<T>, Status>>,
    {
        let timeout = self.connector.options.timeout;
        let attempt = async {
            let connect = || self.connector.connect(&self.address);
            let cell = self.lock_connection().clone();
            let connection = cell.get_or_try_init(connect).await?.clone();
            let stub = Stub::new(connection).max_decoding_message_size(MAX_RESPONSE_SIZE);
            Ok(call(stub).await?.into_inner())
        };
        tokio::time::timeout(timeout, attempt).await.unwrap_or_else(|_| {
            Err(Error::unknown(format!("{} did not answer within {timeout:?}", self.address)))
        })
    }
}

/// What the copy of a range holds.
#[derive(Clone, Debug)]
pub enum CopyQuery {
    /// All records, without the writes that are still in queues.
    Items,
    /// No items, and only the statistics of these request records.
    Statistics(SelectionQuery),
    /// One read of a snapshot.
    Snapshot(SnapshotQuery),
}

/// A consistent copy of one range.
pub struct BackupStream {
    /// The range's epoch at the time of the copy.
    pub epoch: Epoch,
    /// The version of the range's absent keys.
    pub version_floor: u64,
    /// The version that the latest finished restore has given to absent keys, or 0.
    pub restored_version_floor: u64,
    /// The request IDs whose records an operator may have removed.
    pub removed_ids: RemovedIdSet,
    /// The keys that accept new permanent request IDs despite `removed_ids`.
    pub reopened_keys: epochkv_api::KeySet,
    /// The request IDs whose records expiry may have deleted, if the node knows them.
    pub expired_ids: Option<ExpiredIdSet>,
    /// What the range holds of the selection of [`NodeClient::open_copy`].
    pub selection_stats: Option<SelectionStats>,
    /// Whether the range has queues, whose writes the items lack.
    pub has_queues: bool,
    /// Whether the items are only the changes that a [`CopyQuery::Snapshot`] has asked for.
    pub is_delta: bool,
    queues: Vec<u8>,
    chunks: Streaming<proto::BackupChunk>,
    timeout: Duration,
}

impl BackupStream {
    /// Returns the next items, or `None` once the copy is complete.
    pub async fn receive_items(&mut self) -> Result<Option<Vec<BackupItem>>, Error> {
        let Some(encoded) = self.receive_encoded_items().await? else { return Ok(None) };
        let items = BackupItem::decode_items(&encoded);
        Ok(Some(items.map_err(|error| Refusal::invalid(error.to_string()))?))
    }

    /// Like [`Self::receive_items`], without decoding them.
    pub async fn receive_encoded_items(&mut self) -> Result<Option<bytes::Bytes>, Error> {
        let chunk = receive_chunk(&mut self.chunks, self.timeout).await?;
        Ok((!chunk.is_last).then_some(chunk.items))
    }

    /// Returns the `QueueSummary` or `QueueCopy` of a [`CopyQuery::Snapshot`]. A node of an earlier release has no queues.
    pub fn decode_queues<T: Default + serde::de::DeserializeOwned>(&self) -> Result<T, Error> {
        if self.queues.is_empty() {
            return Ok(T::default());
        }
        let queues = postcard::from_bytes(&self.queues);
        Ok(queues
            .map_err(|error| Refusal::invalid(format!("the queues are malformed: {error}")))?)
    }
}

async fn receive_chunk(
    chunks: &mut Streaming<proto::BackupChunk>,
    timeout: Duration,
) -> Result<proto::BackupChunk, Refusal> {
    match tokio::time::timeout(timeout, chunks.message()).await {
        Ok(Ok(Some(chunk))) => Ok(chunk),
        Ok(Ok(None)) => Err(Error::unknown("the backup stream ended before its last chunk")),
        Ok(Err(status)) => Err(status.into()),
        Err(_) => Err(Error::unknown(format!("no backup chunk arrived within {timeout:?}"))),
    }
    .map_err(Error::into_refusal)
}
