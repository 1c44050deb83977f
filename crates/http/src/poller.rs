//! Collects the state of the whole cluster for the dashboard.
//!
//! A node polls only while someone has the page open, and all viewers share one result. It calls
//! the other nodes with a viewer's token, so it needs no credential of its own.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use epochkv_client::{AdminClient, ClientOptions, NodeClient, RefusalReason, TlsOptions};
use epochkv_consensus::{Epoch, NodeId, RangeId};
use epochkv_control::{ConfigAnswer, ConfigQuery, HistoryEntry, NodeEntry, NodeState, Route};
use epochkv_frontend::FrontendContext;
use epochkv_node::Response;
use epochkv_platform::security::PEER_SERVER_NAME;
use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::access::BearerToken;
use super::known_ranges::{KnownRange, merge_ranges};
use super::report::NodeReport;
use super::view::{ClusterView, RangeView};
use super::{HttpError, read_node};

/// The time that a node, or the configuration log, has to answer.
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// The most nodes that one refresh calls. A larger cluster is polled in rotation.
const MAX_POLLED_NODE_COUNT: usize = 64;
/// The count of the latest switches on the timeline.
const SWITCH_COUNT: u32 = 500;
/// Each range lengthens the refresh interval, because the configuration log lists them all.
const REFRESH_INTERVAL_PER_RANGE: Duration = Duration::from_micros(250);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// Serves the dashboard's data from a cache.
pub struct ClusterPoller {
    context: FrontendContext,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    state: ClusterState,
    /// The serialized view, and the time at which it expires.
    view: Option<(Bytes, Instant)>,
    /// The client for other nodes, and the count of reloads before it read the authority and took a viewer's token.
    admin: Option<(AdminClient, u64)>,
}

/// The latest answers. Those of the configuration log are kept while it is unavailable.
#[derive(Default)]
pub struct ClusterState {
    pub nodes: BTreeMap<NodeId, PolledNode>,
    /// In key order.
    pub ranges: Vec<KnownRange>,
    pub configuration_route: Option<Route>,
    /// Oldest first.
    pub switches: Vec<HistoryEntry>,
    pub switch_count: Option<u64>,
    /// Why `switches` are not current, and `ranges` come from the nodes' own replicas and routes.
    pub configuration_error: Option<String>,
}

/// A node of the cluster, with its latest answer.
pub struct PolledNode {
    pub entry: NodeEntry,
    /// `None` until the node is polled, and while it refuses the viewer's token.
    pub report: Option<Result<NodeReport, String>>,
    /// The `host:port` of its dashboard, kept while it does not answer.
    pub http_address: Option<String>,
    polled_at: Option<Instant>,
    /// Kept open only in a cluster that is polled whole.
    client: Option<NodeClient>,
}

impl ClusterPoller {
    /// Returns a poller that has not polled yet.
    pub fn new(context: FrontendContext) -> Self {
        Self { context, cache: Mutex::default() }
    }

    /// Returns the [`ClusterView`] as JSON. It polls the cluster if the cached view has expired.
    pub async fn get_view_json(&self, token: BearerToken) -> Result<Bytes, HttpError> {
        self.refresh_cache(&mut *self.cache.lock().await, token).await
    }

    /// Returns what `select` finds in the current state.
    pub async fn select_from_state<T>(
        &self,
        select: impl FnOnce(&ClusterState) -> T,
        token: BearerToken,
    ) -> Result<T, HttpError> {
        let cache = &mut *self.cache.lock().await;
        self.refresh_cache(cache, token).await?;
        Ok(select(&cache.state))
    }

    /// Adds to `range` the switch that chose its protocol, if the configuration log answers.
    pub async fn add_protocol_switch(&self, range: &mut RangeView) {
        if self.cache.lock().await.state.configuration_error.is_some() {
            return;
        }
        let query = self.context.node.query_configuration(range.create_history_query());
        if let Ok(Response::Query(answer)) = timeout(POLL_TIMEOUT, query).await
            && let ConfigAnswer::Epochs(chain) = *answer
        {
            range.set_protocol_switch(&chain);
        }
    }

    async fn refresh_cache(
        &self,
        cache: &mut Cache,
        token: BearerToken,
    ) -> Result<Bytes, HttpError> {
        if let Some((json, expires_at)) = &cache.view
            && Instant::now() < *expires_at
        {
            return Ok(json.clone());
        }
        let admin = self.get_admin_client(cache, token).map_err(create_internal_error)?;
        let state = &mut cache.state;
        let copy_directory = |node: &epochkv_node::Node| node.get_directory().without_key_routes();
        let directory = read_node(&self.context, copy_directory).await?;
        state.set_nodes(directory.iter_nodes().cloned().collect());
        state.configuration_route = directory.get_configuration_route().cloned();
        let (answers, epochs) = tokio::join!(self.query_configuration(), state.poll_nodes(&admin));
        state.set_configuration(answers);
        // A token that is being revoked is still valid on some nodes. The next viewer may have its successor.
        if state.nodes.values().any(|node| node.polled_at.is_some() && node.report.is_none()) {
            cache.admin = None;
        }
        if state.configuration_error.is_some() {
            let delta = timeout(POLL_TIMEOUT, self.context.node.get_directory_delta(0))
                .await
                .unwrap_or_default();
            let routes = delta.iter_routes().filter(|route| route.range != RangeId::CONFIGURATION);
            let reported = epochs.into_iter().flatten().map(KnownRange::from_epoch);
            let known = std::mem::take(&mut state.ranges);
            let routes = routes.cloned().map(KnownRange::from_route);
            state.ranges = merge_ranges(routes.chain(known).chain(reported));
        }

        let interval =
            MIN_REFRESH_INTERVAL + REFRESH_INTERVAL_PER_RANGE * state.ranges.len() as u32;
        let view = ClusterView::new(state, self.context.info.id, interval);
        let json = Bytes::from(serde_json::to_vec(&view).map_err(create_internal_error)?);
        cache.view = Some((json.clone(), Instant::now() + interval));
        Ok(json)
    }

    /// Returns the cached client until the credentials are reloaded, and else one that sends `token`.
    fn get_admin_client(
        &self,
        cache: &mut Cache,
        token: BearerToken,
    ) -> Result<AdminClient, epochkv_client::Error> {
        let reload_count = self.context.reloads.get_reload_count();
        if let Some((admin, cached_count)) = &cache.admin
            && *cached_count == reload_count
        {
            return Ok(admin.clone());
        }
        let admin = AdminClient::new(ClientOptions {
            cluster_name: Some(self.context.cluster_name.to_string()),
            token: token.0.map(Into::into),
            tls: self.context.tls.as_ref().map(|tls| TlsOptions {
                ca_file: tls.get_ca_file().to_owned(),
                server_name: Some(PEER_SERVER_NAME.to_owned()),
            }),
            ..ClientOptions::default()
        })?;
        cache.state.nodes.values_mut().for_each(|node| node.client = None);
        cache.admin = Some((admin.clone(), reload_count));
        Ok(admin)
    }

    async fn query_configuration(&self) -> Result<Vec<Response>, String> {
        let queries =
            [ConfigQuery::Summary, ConfigQuery::Ranges, ConfigQuery::Events(SWITCH_COUNT)];
        let responses = join_all(queries.map(|query| self.context.node.query_configuration(query)));
        let count_routes = |node: &epochkv_node::Node| node.get_directory().get_route_count();
        let route_count =
            read_node(&self.context, count_routes).await.map_err(|(_, error)| error)?;
        let duration = POLL_TIMEOUT + REFRESH_INTERVAL_PER_RANGE * route_count as u32;
        timeout(duration, responses).await.map_err(|_| format!("no answer within {duration:.0?}"))
    }
}

impl ClusterState {
    fn set_nodes(&mut self, entries: Vec<NodeEntry>) {
        let mut previous_nodes = std::mem::take(&mut self.nodes);
        for entry in entries.into_iter().filter(|entry| entry.state != NodeState::Removed) {
            let id = entry.info.id;
            let unchanged = previous_nodes.remove(&id).filter(|node| node.entry == entry);
            let node = PolledNode {
                entry,
                report: None,
                http_address: None,
                polled_at: None,
                client: None,
            };
            self.nodes.insert(id, unchanged.unwrap_or(node));
        }
    }

    /// Returns the epochs of each polled node's replicas.
    async fn poll_nodes(&mut self, admin: &AdminClient) -> Vec<Vec<Epoch>> {
        let mut nodes: Vec<_> =
            self.nodes.values_mut().filter(|node| node.entry.state != NodeState::Lost).collect();
        let keeps_connections = nodes.len() <= MAX_POLLED_NODE_COUNT;
        nodes.sort_by_key(|node| node.polled_at);
        let polls = nodes.into_iter().take(MAX_POLLED_NODE_COUNT).map(async |node| {
            let address = &node.entry.info.grpc_address;
            let client = node.client.take().unwrap_or_else(|| admin.get_node(address));
            let answer = NodeReport::fetch(&client, POLL_TIMEOUT).await;
            node.client = (keeps_connections && answer.is_ok()).then_some(client);
            node.polled_at = Some(Instant::now());
            let (report, epochs) = match answer {
                Ok((report, epochs)) => {
                    let host_and_port = address.rsplit_once(':').zip(report.status.http_port);
                    node.http_address =
                        host_and_port.map(|((host, _), port)| format!("{host}:{port}"));
                    (Some(Ok(report)), epochs)
                }
                Err(error)
                    if matches!(
                        error.get_refusal_reason(),
                        Some(RefusalReason::Unauthenticated | RefusalReason::PermissionDenied)
                    ) =>
                {
                    (None, Vec::new())
                }
                Err(error) => (Some(Err(error.to_string())), Vec::new()),
            };
            node.report = report;
            epochs
        });
        join_all(polls.collect::<Vec<_>>()).await
    }

    fn set_configuration(&mut self, responses: Result<Vec<Response>, String>) {
        self.configuration_error = responses.as_ref().err().cloned();
        for response in responses.unwrap_or_default() {
            match response {
                Response::Query(answer) => match *answer {
                    ConfigAnswer::Summary(summary) => {
                        self.switch_count = Some(summary.switch_count)
                    }
                    ConfigAnswer::Ranges(ranges) => {
                        self.ranges = ranges.into_iter().map(KnownRange::from_epoch).collect()
                    }
                    ConfigAnswer::Epochs(switches) => self.switches = switches,
                    ConfigAnswer::RangesWithMoves(_) | ConfigAnswer::RangesWithTargets(..) => {}
                },
                Response::Refused(refusal) => self.configuration_error = Some(refusal.to_string()),
                _ => self.configuration_error = Some("no answer".to_owned()),
            }
        }
    }
}

pub fn create_internal_error(error: impl ToString) -> HttpError {
    (StatusCode::INTERNAL_SERVER_ERROR, error.to_string())
}
