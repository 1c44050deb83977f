//! Reads a confirmed copy of every key, through whichever replicas serve.
//!
//! The unit of work is a key interval, not a range, so splits and moves leave no gap: an interval
//! that fails is divided by newer routes and tried again. Routes only say whom to ask. The node
//! confirms its copy with a majority, and the copy's own interval says which keys it covers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use epochkv_api::{KeyInterval, NodeId, NodeInfo, Route};
use epochkv_client::{AdminClient, BackupStream, CopyQuery, NodeClient, Refusal, RefusalReason};
use epochkv_kv::{SelectionQuery, SnapshotQuery};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use tokio::sync::{Notify, Semaphore};

use crate::{Error, NoProgress, ProgressReporter, Result};

const MAX_CONCURRENT_COPY_COUNT: usize = 64;
/// A node's limit of concurrent HTTP/2 streams.
const MAX_CALLS_PER_CONNECTION: usize = 1024;
/// More calls would only wait for each other, until they are hedged or time out.
const MAX_OPENING_COPY_COUNT: usize = 4 * MAX_CALLS_PER_CONNECTION;
const OVERLOAD_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Calls `read_copy` for intervals that together cover every key once, and returns its results in
/// key order. The stream may also hold keys outside the interval. It fails after the client's
/// timeout without progress.
pub(super) async fn read_range_copies<T>(
    admin: &AdminClient,
    progress: &dyn ProgressReporter,
    read_copy: impl AsyncFn(BackupStream, &KeyInterval) -> Result<T>,
) -> Result<Vec<T>> {
    read_interval_copies(admin, vec![KeyInterval::default()], None, progress, read_copy).await
}

/// Like [`read_range_copies`], for the keys of the disjoint `intervals`. With a `selection`, each copy has only the
/// statistics of its selected records within the interval.
pub(super) async fn read_interval_copies<T>(
    admin: &AdminClient,
    intervals: Vec<KeyInterval>,
    selection: Option<&SelectionQuery>,
    progress: &dyn ProgressReporter,
    read_copy: impl AsyncFn(BackupStream, &KeyInterval) -> Result<T>,
) -> Result<Vec<T>> {
    let create_query = |keys: &KeyInterval| {
        selection.map_or(CopyQuery::Items, |whole| {
            CopyQuery::Statistics(whole.replace_keys(keys.clone()))
        })
    };
    let mut reader = RangeReader::new(admin).await?;
    reader.read_copies((intervals, CopyPace::Bounded), create_query, progress, read_copy).await
}

/// Returns [`BackupStream::restored_version_floor`] of the range of `key`. It needs the role `read` for all keys.
pub(crate) async fn fetch_restored_version_floor(admin: &AdminClient, key: &[u8]) -> Result<u64> {
    let create_query = |keys: &KeyInterval| {
        CopyQuery::Snapshot(SnapshotQuery { keys: keys.clone(), records: None })
    };
    let intervals = (vec![KeyInterval::from_key(key)], CopyPace::Bounded);
    let read_floor =
        async |stream: BackupStream, _: &KeyInterval| Ok(stream.restored_version_floor);
    let mut reader = RangeReader::new(admin).await?;
    Ok(reader.read_copies(intervals, create_query, &NoProgress, read_floor).await?[0])
}

/// How many copies are open at a time.
#[derive(Clone, Copy)]
pub(super) enum CopyPace<'a> {
    /// A few. An overloaded member is asked again, because another region would only be slower.
    Bounded,
    /// All, from any member that has room. The argument is notified once they are open.
    AllAtOnce(Option<&'a Notify>),
}

/// Reads copies, and keeps its connections, routes and suspicions between calls.
pub(super) struct RangeReader<'a> {
    admin: &'a AdminClient,
    sources: Sources,
    opened_count: Arc<AtomicU64>,
}

impl<'a> RangeReader<'a> {
    pub async fn new(admin: &'a AdminClient) -> Result<Self> {
        let directory = admin.get_directory().await?;
        let nodes = directory.iter_nodes().map(|entry| &entry.info);
        let sources = Sources::new(admin, nodes, directory.iter_routes());
        Ok(Self { admin, sources, opened_count: Arc::default() })
    }

    /// Returns a client for each node, which does not share the connection of the copies.
    pub fn connect_nodes(&self) -> Result<Vec<NodeClient>> {
        let admin = AdminClient::new(self.admin.get_options().clone())?;
        let addresses = self.sources.nodes.values().map(|source| source.client.get_address());
        Ok(addresses.map(|address| admin.get_node(address)).collect())
    }

    /// Returns the count of the copies that have opened, which later calls raise.
    pub fn get_opened_count(&self) -> Arc<AtomicU64> {
        self.opened_count.clone()
    }

    /// Replaces the routes and nodes. The endpoint may be cut off, and a split or a move may be in no directory yet,
    /// because the configuration log has no majority. The replicas themselves know their epochs.
    pub async fn refresh_sources(&mut self) -> Result<()> {
        let survey = self.admin.survey_cluster().await?;
        let nodes = survey.nodes.iter().flat_map(|node| &node.status).map(|status| &status.info);
        self.sources = Sources::new(self.admin, nodes, survey.iter_key_routes());
        Ok(())
    }

    /// Like [`read_interval_copies`]. Each interval that `create_query` and `read_copy` get is within one of `intervals`.
    pub async fn read_copies<T>(
        &mut self,
        (intervals, pace): (Vec<KeyInterval>, CopyPace<'_>),
        create_query: impl Fn(&KeyInterval) -> CopyQuery,
        progress: &dyn ProgressReporter,
        read_copy: impl AsyncFn(BackupStream, &KeyInterval) -> Result<T>,
    ) -> Result<Vec<T>> {
        let (mut unfinished, mut finished) = (intervals, Vec::new());
        let mut stalled_since = None;
        loop {
            let sources = &self.sources;
            let parts: Vec<_> =
                unfinished.drain(..).flat_map(|keys| sources.divide_interval(keys)).collect();
            let total_count = (finished.len() + parts.len()) as u64;
            let opening_permits = Semaphore::new(MAX_OPENING_COPY_COUNT);
            let unopened_count = AtomicUsize::new(parts.len());
            let copy_interval = async |keys: KeyInterval| {
                let outcome = async {
                    let permit = opening_permits.acquire().await;
                    let stream = sources.open_copy(&keys, &create_query(&keys), pace).await?;
                    drop(permit);
                    self.opened_count.fetch_add(1, Relaxed);
                    if let (1, CopyPace::AllAtOnce(Some(opened))) =
                        (unopened_count.fetch_sub(1, Relaxed), pace)
                    {
                        opened.notify_one();
                    }
                    read_copy(stream, &keys).await
                };
                (outcome.await, keys)
            };
            let max_count = match pace {
                CopyPace::Bounded => MAX_CONCURRENT_COPY_COUNT,
                CopyPace::AllAtOnce(_) => usize::MAX,
            };
            let mut outcomes = stream::iter(parts).map(copy_interval).buffer_unordered(max_count);
            let mut last_error = None;
            while let Some((outcome, keys)) = outcomes.next().await {
                match outcome {
                    Ok(result) => {
                        finished.push((keys.start, result));
                        stalled_since = None;
                    }
                    Err(Error::Client(error)) if error.is_retryable() => {
                        unfinished.push(keys);
                        last_error = Some(error);
                    }
                    Err(error) => return Err(error),
                }
                progress.report_progress("copying ranges", finished.len() as u64, total_count);
            }
            drop(outcomes);
            let Some(error) = last_error else { break };
            let timeout = self.admin.get_options().timeout;
            if stalled_since.get_or_insert_with(Instant::now).elapsed() > timeout {
                return Err(error.into());
            }
            tokio::time::sleep(RETRY_DELAY).await;
            self.refresh_sources().await?;
        }
        finished.sort_by(|(first, _), (second, _)| first.cmp(second));
        Ok(finished.into_iter().map(|(_, result)| result).collect())
    }
}

/// The routes of one round, and the nodes that they lead to.
struct Sources {
    /// By their lowest key.
    routes: Vec<Route>,
    nodes: BTreeMap<NodeId, Source>,
    hedge_delay: Duration,
    timeout: Duration,
}

struct Source {
    client: NodeClient,
    is_remote: bool,
    /// Whether an attempt of this round was slow or has failed.
    is_suspected: AtomicBool,
    /// It has no permit left while a further call would wait for the connection.
    call_permits: Semaphore,
}

impl Source {
    async fn open_copy(
        &self,
        route: &Route,
        query: &CopyQuery,
    ) -> Result<BackupStream, epochkv_client::Error> {
        let _permit = self.call_permits.try_acquire();
        self.client.open_copy(route.range, query).await
    }
}

impl Sources {
    fn new<'a>(
        admin: &AdminClient,
        nodes: impl Iterator<Item = &'a NodeInfo>,
        routes: impl Iterator<Item = &'a Route>,
    ) -> Self {
        let options = admin.get_options();
        let create_source = |info: &NodeInfo| {
            let source = Source {
                client: admin.get_node(&info.grpc_address),
                is_remote: Some(&info.region) != options.region.as_ref(),
                is_suspected: AtomicBool::new(false),
                call_permits: Semaphore::new(MAX_CALLS_PER_CONNECTION),
            };
            (info.id, source)
        };
        // Of two routes that start at one key, the later one is a part of the earlier one.
        let mut routes: Vec<_> = routes.cloned().collect();
        routes
            .sort_by(|a, b| a.interval.start.cmp(&b.interval.start).then(b.number.cmp(&a.number)));
        routes.dedup_by(|later, earlier| later.interval.start == earlier.interval.start);
        Self {
            routes,
            nodes: nodes.map(create_source).collect(),
            hedge_delay: options.hedge_delay,
            timeout: options.timeout,
        }
    }

    /// Returns the count of routes that start at or before `key`.
    fn count_routes_up_to(&self, key: &[u8]) -> usize {
        self.routes.partition_point(|route| route.interval.start <= key)
    }

    fn divide_interval(&self, keys: KeyInterval) -> Vec<KeyInterval> {
        let later_routes = self.routes[self.count_routes_up_to(&keys.start)..].iter();
        let starts = later_routes.map(|route| &route.interval.start);
        crate::export::cut_interval(&keys, starts.take_while(|start| keys.contains(start)))
    }

    /// Asks the members of the range that holds `keys`, those of the client's region first. A silent
    /// member's call stays open while the next one starts.
    async fn open_copy(
        &self,
        keys: &KeyInterval,
        query: &CopyQuery,
        pace: CopyPace<'_>,
    ) -> Result<BackupStream> {
        let mut last_error = create_routing_error();
        let Some(route) = self.routes[..self.count_routes_up_to(&keys.start)].last() else {
            return Err(last_error.into());
        };
        let mut members: Vec<_> = route.nodes.iter().filter_map(|id| self.nodes.get(id)).collect();
        members.sort_by_key(|member| {
            let is_busy = member.call_permits.available_permits() == 0;
            (member.is_suspected.load(Relaxed), is_busy, member.is_remote)
        });
        members.reverse();
        let (mut attempts, deadline) = (FuturesUnordered::new(), Instant::now() + self.timeout);
        loop {
            let member = members.pop();
            attempts.extend(member.map(|member| member.open_copy(route, query)));
            match tokio::time::timeout(self.hedge_delay, attempts.next()).await {
                Ok(Some(Ok(copy))) if covers_interval(&copy.epoch.interval, keys) => {
                    return Ok(copy);
                }
                Ok(Some(Ok(_))) => return Err(create_routing_error().into()),
                Ok(Some(Err(error)))
                    if error.get_refusal_reason() == Some(RefusalReason::Overloaded)
                        && Instant::now() < deadline =>
                {
                    tokio::time::sleep(OVERLOAD_DELAY).await;
                    let index = if matches!(pace, CopyPace::Bounded) { members.len() } else { 0 };
                    members.splice(index..index, member);
                    continue;
                }
                Ok(Some(Err(error))) if !error.is_retryable() => return Err(error.into()),
                Ok(Some(Err(error))) => last_error = error,
                Ok(None) => return Err(last_error.into()),
                Err(_) => {}
            }
            member.inspect(|member| member.is_suspected.store(true, Relaxed));
        }
    }
}

fn covers_interval(outer: &KeyInterval, inner: &KeyInterval) -> bool {
    let is_end_covered = |outer_end| inner.end.as_ref().is_some_and(|end| end <= outer_end);
    outer.start <= inner.start && outer.end.as_ref().is_none_or(is_end_covered)
}

fn create_routing_error() -> epochkv_client::Error {
    Refusal::new(RefusalReason::Unavailable, "no known range holds the interval").into()
}
