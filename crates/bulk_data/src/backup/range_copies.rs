//! Reads a confirmed copy of every key, through whichever replicas serve.
//!
//! The unit of work is a key interval, not a range, so splits and moves leave no gap: an interval
//! that fails is divided by newer routes and tried again. Routes only say whom to ask. The node
//! confirms its copy with a majority, and the copy's own interval says which keys it covers.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use epochkv_api::{KeyInterval, NodeId, NodeInfo, Route};
use epochkv_client::{AdminClient, BackupStream, NodeClient, Refusal, RefusalReason};
use epochkv_kv::SelectionQuery;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};

use crate::{Error, ProgressReporter, Result};

const MAX_CONCURRENT_COPY_COUNT: usize = 64;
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
    let (mut unfinished, mut finished) = (intervals, Vec::new());
    let directory = admin.get_directory().await?;
    let nodes = directory.iter_nodes().map(|entry| &entry.info);
    let mut sources = Sources::new(admin, nodes, directory.iter_routes());
    let mut stalled_since = None;
    loop {
        let parts: Vec<_> =
            unfinished.drain(..).flat_map(|keys| sources.divide_interval(keys)).collect();
        let total_count = (finished.len() + parts.len()) as u64;
        let copy_interval = async |keys: KeyInterval| {
            (
                async { read_copy(sources.open_copy(&keys, selection).await?, &keys).await }.await,
                keys,
            )
        };
        let mut outcomes =
            stream::iter(parts).map(copy_interval).buffer_unordered(MAX_CONCURRENT_COPY_COUNT);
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
        if stalled_since.get_or_insert_with(Instant::now).elapsed() > admin.get_options().timeout {
            return Err(error.into());
        }
        tokio::time::sleep(RETRY_DELAY).await;
        // The endpoint may be cut off, and a split or a move may be in no directory yet, because
        // the configuration log has no majority. The replicas themselves know their epochs.
        let survey = admin.survey_cluster().await?;
        let nodes = survey.nodes.iter().flat_map(|node| &node.status).map(|status| &status.info);
        sources = Sources::new(admin, nodes, survey.iter_key_routes());
    }
    finished.sort_by(|(first, _), (second, _)| first.cmp(second));
    Ok(finished.into_iter().map(|(_, result)| result).collect())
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
        selection: Option<&SelectionQuery>,
    ) -> Result<BackupStream> {
        let selection = selection.map(|whole| whole.replace_keys(keys.clone()));
        let mut last_error = create_routing_error();
        let Some(route) = self.routes[..self.count_routes_up_to(&keys.start)].last() else {
            return Err(last_error.into());
        };
        let mut members: Vec<_> = route.nodes.iter().filter_map(|id| self.nodes.get(id)).collect();
        members.sort_by_key(|member| (member.is_suspected.load(Relaxed), member.is_remote));
        members.reverse();
        let (mut attempts, deadline) = (FuturesUnordered::new(), Instant::now() + self.timeout);
        loop {
            let member = members.pop();
            attempts.extend(
                member.map(|member| member.client.open_copy(route.range, selection.as_ref())),
            );
            match tokio::time::timeout(self.hedge_delay, attempts.next()).await {
                Ok(Some(Ok(copy))) if covers_interval(&copy.epoch.interval, keys) => {
                    return Ok(copy);
                }
                Ok(Some(Ok(_))) => return Err(create_routing_error().into()),
                // Another region would only be slower.
                Ok(Some(Err(error)))
                    if error.get_refusal_reason() == Some(RefusalReason::Overloaded)
                        && Instant::now() < deadline =>
                {
                    tokio::time::sleep(OVERLOAD_DELAY).await;
                    members.extend(member);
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
