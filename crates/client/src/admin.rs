//! Calls to the cluster as a whole.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering},
};
use std::time::Duration;

use bytes::Bytes;
use epochkv_api::{
    ClusterSummary, ConfigAnswer, ConfigQuery, Directory, Epoch, HistoryEntry, NodeId, NodeInfo,
    OperatorCommand,
};
use futures::TryFutureExt;

use crate::{
    ClientOptions, Error, NodeClient, Refusal, proto,
    transport::{Connector, call_with_failover},
};

/// The time after which a node counts as unreachable.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_secs(3);

/// Reads and changes the configuration, through whichever endpoint answers.
#[derive(Clone)]
pub struct AdminClient {
    connector: Connector,
    endpoints: Arc<[NodeClient]>,
    /// The endpoint that answered last.
    preferred_index: Arc<AtomicUsize>,
    pinned_options: Arc<OnceLock<ClientOptions>>,
}

impl AdminClient {
    /// Creates a client, which connects on first use.
    pub fn new(options: ClientOptions) -> Result<Self, Error> {
        options.check_endpoints()?;
        Ok(Self::from_connector(Connector::new(options)?))
    }

    pub(crate) fn from_connector(connector: Connector) -> Self {
        let create = |address: &String| NodeClient::from_connector(address, connector.clone());
        let endpoints = connector.options.endpoints.iter().map(create).collect();
        Self {
            connector,
            endpoints,
            preferred_index: Arc::default(),
            pinned_options: Arc::default(),
        }
    }

    /// Returns the options of this client. They include its cluster once a call has pinned that, so a client that is
    /// created from them uses the same cluster through any endpoints.
    pub fn get_options(&self) -> &ClientOptions {
        let identity = self.connector.get_identity();
        if !identity.is_pinned() {
            return &self.connector.options;
        }
        self.pinned_options.get_or_init(|| ClientOptions {
            cluster_id: identity.get_cluster_id(),
            cluster_name: identity.get_cluster_name().map(Into::into),
            ..ClientOptions::clone(&self.connector.options)
        })
    }

    /// Returns a client for each of [`ClientOptions::endpoints`].
    pub fn get_endpoints(&self) -> &[NodeClient] {
        &self.endpoints
    }

    /// Returns a client for the node at `address`, with this client's TLS options and token.
    pub fn get_node(&self, address: &str) -> NodeClient {
        let endpoint = self.endpoints.iter().find(|endpoint| endpoint.get_address() == address);
        endpoint
            .cloned()
            .unwrap_or_else(|| NodeClient::from_connector(address, self.connector.clone()))
    }

    /// Executes `command` at most once, and never after a later command. One that the configuration log rejects is refused as invalid.
    pub async fn configure(&self, command: &OperatorCommand) -> Result<(), Error> {
        let id = rand::random();
        self.call(|node| node.attempt_command(command, id)).await
    }

    /// Answers `query`, linearizably.
    pub async fn query(&self, query: &ConfigQuery) -> Result<ConfigAnswer, Error> {
        self.read(|node| node.query(query)).await
    }

    /// Returns the node list and the configuration log's counters.
    pub async fn get_summary(&self) -> Result<ClusterSummary, Error> {
        match self.query(&ConfigQuery::Summary).await? {
            ConfigAnswer::Summary(summary) => Ok(summary),
            _ => Err(create_mismatch_error("Summary")),
        }
    }

    /// Returns the latest recorded epoch of every key range, in key order.
    pub async fn list_ranges(&self) -> Result<Vec<Epoch>, Error> {
        match self.query(&ConfigQuery::Ranges).await? {
            ConfigAnswer::Ranges(ranges) => Ok(ranges),
            _ => Err(create_mismatch_error("Ranges")),
        }
    }

    /// Returns the epoch chain of the range that holds `key`, oldest first.
    pub async fn get_history(&self, key: impl Into<Bytes>) -> Result<Vec<HistoryEntry>, Error> {
        self.query_epochs(ConfigQuery::History(key.into())).await
    }

    /// Returns at most `limit` of the latest epochs of all ranges, oldest first.
    pub async fn list_events(&self, limit: u32) -> Result<Vec<HistoryEntry>, Error> {
        self.query_epochs(ConfigQuery::Events(limit)).await
    }

    /// Returns one endpoint's copy of the node list and the routes. It needs no majority.
    ///
    /// It is refused as invalid if the list gives the endpoint's ID to another running process. The endpoint then belongs to a
    /// copy of the cluster, and a call to a listed address would reach the original.
    pub async fn get_directory(&self) -> Result<Directory, Error> {
        let answer = self.get_directory_delta(0).await?;
        let mut directory = Directory::default();
        directory.apply_delta(proto::decode_json(&answer.delta)?);
        if answer.is_address_unlisted
            && let Some(entry) = directory.get_node(NodeId(answer.node_id))
            && self.is_running_as_listed(&entry.info).await
            // The list may have recorded the endpoint's new address meanwhile, so that it has answered itself.
            && self.get_directory_delta(u64::MAX).await?.is_address_unlisted
        {
            let message = format!(
                "the endpoint is node {}, but another process with that ID runs at its listed address {}. \
                 Give a copy of a cluster another cluster_name, or stop one of the two processes",
                entry.info.id, entry.info.grpc_address
            );
            return Err(Refusal::invalid(message).into());
        }
        Ok(directory)
    }

    /// Returns whether a node of this cluster answers at the address of `info`, has its ID, and is listed there.
    async fn is_running_as_listed(&self, info: &NodeInfo) -> bool {
        let node = self.get_node(&info.grpc_address);
        let call = tokio::time::timeout(NODE_TIMEOUT, node.get_directory_delta(u64::MAX));
        call.await.ok().and_then(Result::ok).is_some_and(|answer| {
            answer.cluster_id.is_some()
                && answer.node_id == info.id.0
                && !answer.is_address_unlisted
        })
    }

    /// Is refused as invalid if no node is in `region`. It needs no majority.
    pub async fn check_region(&self, region: &str) -> Result<(), Error> {
        Ok(validate_region(region, &self.get_directory().await?)?)
    }

    /// Returns the cluster's identity. It needs no majority.
    pub async fn get_cluster_id(&self) -> Result<u64, Error> {
        let cluster_id = self.get_directory_delta(u64::MAX).await?.cluster_id;
        Ok(cluster_id.ok_or_else(|| Refusal::from(epochkv_api::Refusal::Uninitialized))?)
    }

    /// Returns the Unix time of a majority of the nodes' clocks in milliseconds, or the local time if the node that
    /// answers does not know it. It needs no majority.
    pub async fn get_cluster_time_ms(&self) -> Result<u64, Error> {
        Ok(self.get_directory_delta(u64::MAX).await?.unix_ms.unwrap_or_else(crate::get_unix_ms))
    }

    /// Like [`Self::get_cluster_time_ms`], but waits for a node that knows the time, and is refused after the timeout.
    pub async fn wait_for_cluster_time_ms(&self) -> Result<u64, Error> {
        self.read(|node| async move {
            node.get_directory_delta(u64::MAX).await?.unix_ms.ok_or_else(|| {
                let message =
                    format!("{} does not know the cluster's time yet", node.get_address());
                Refusal::new(crate::RefusalReason::Unavailable, message).into()
            })
        })
        .await
    }

    /// Returns the status of the first endpoint that answers.
    pub async fn get_endpoint_status(&self) -> Result<epochkv_api::NodeStatus, Error> {
        self.read(NodeClient::get_status).await
    }

    pub(crate) async fn get_directory_delta(
        &self,
        since_version: u64,
    ) -> Result<proto::GetDirectoryResponse, Error> {
        self.read(|node| node.get_directory_delta(since_version)).await
    }

    async fn query_epochs(&self, query: ConfigQuery) -> Result<Vec<HistoryEntry>, Error> {
        match self.query(&query).await? {
            ConfigAnswer::Epochs(entries) => Ok(entries),
            _ => Err(create_mismatch_error("Epochs")),
        }
    }

    /// Makes a call that has no effect, so that every failure is a refusal.
    async fn read<'a, T, F>(&'a self, call: impl Fn(&'a NodeClient) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        Ok(self.call(call).await.map_err(Error::into_refusal)?)
    }

    async fn call<'a, T, F>(&'a self, call: impl Fn(&'a NodeClient) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (identity, options) = (self.connector.get_identity(), self.get_options());
        let deadline = tokio::time::Instant::now() + options.timeout;
        let first_index = (identity.pin_cluster(&self.endpoints, options, deadline).await?)
            .unwrap_or_else(|| self.preferred_index.load(Ordering::Relaxed));
        let call = &call;
        let call = |index: usize| {
            let node = &self.endpoints[index];
            let attempt = async move {
                identity.pin_if_initialized(node, &self.endpoints, options, deadline).await?;
                let result = call(node).await?;
                // An empty node may have been initialized since the first check, and then the call may have had an effect.
                let outcome =
                    identity.pin_if_initialized(node, &self.endpoints, options, deadline).await;
                outcome.map(|()| result).map_err(|error| error.into_unknown(Bytes::new()))
            };
            attempt.inspect_err(move |error| node.release_failed_connection(error))
        };
        let (index, result) = call_with_failover(options, first_index, deadline, call).await?;
        self.preferred_index.store(index, Ordering::Relaxed);
        Ok(result)
    }
}

/// Checks that some node is in `region`. Before the cluster's initialization, any region passes.
pub(crate) fn validate_region(region: &str, directory: &Directory) -> Result<(), Refusal> {
    let mut regions: Vec<_> = directory.iter_nodes().map(|node| &*node.info.region).collect();
    if regions.is_empty() || regions.contains(&region) {
        return Ok(());
    }
    regions.sort_unstable();
    regions.dedup();
    Err(Refusal::invalid(format!("region {region:?} is not one of {}", regions.join(", "))))
}

fn create_mismatch_error(expected: &str) -> Error {
    Refusal::invalid(format!("the node's answer is not the expected ConfigAnswer::{expected}"))
        .into()
}
