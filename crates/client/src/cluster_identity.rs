//! The one cluster that a client talks to.
//!
//! Every call carries the pinned ID, and the nodes of other clusters refuse it. Unless the options
//! name the ID, the endpoints decide it before the first call: the first one to answer may have
//! been emptied and initialized again, and would report every key as absent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::sync::Semaphore;
use tokio::time::{Duration, Instant, sleep, timeout, timeout_at};

use crate::{ClientOptions, Error, NodeClient, Refusal, RefusalReason};

/// The count of endpoints whose agreement suffices, however many there are.
const MAX_VOTE_COUNT: usize = 5;
/// The further endpoints are asked when a call ends, or when these calls are slow.
const MAX_CONCURRENT_CALL_COUNT: usize = 2 * MAX_VOTE_COUNT - 1;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The extension of a call that carries no cluster ID, because its answer names the node's cluster.
#[derive(Clone, Copy)]
pub(crate) struct AnyCluster;

/// The pinned cluster ID, which never changes once it is set. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct ClusterIdentity(Arc<OnceLock<u64>>);

impl ClusterIdentity {
    pub(crate) fn new(cluster_id: Option<u64>) -> Self {
        Self(Arc::new(cluster_id.map(OnceLock::from).unwrap_or_default()))
    }

    pub(crate) fn get_cluster_id(&self) -> Option<u64> {
        self.0.get().copied()
    }

    /// Refuses the answer of a node that is in another cluster than the pinned one.
    pub(crate) fn check_answer(&self, cluster_id: Option<u64>) -> Result<(), Refusal> {
        match cluster_id.zip(self.get_cluster_id()) {
            Some((actual, expected)) if actual != expected => {
                let message = format!("the node's cluster_id is {actual}, not {expected}");
                Err(Refusal::new(RefusalReason::Uninitialized, message))
            }
            _ => Ok(()),
        }
    }

    /// Pins the cluster of `endpoints`, unless one is pinned or none of them is initialized yet. If that took as long as a
    /// hedge, it returns the index of the first endpoint that named the cluster, because the earlier ones are silent.
    pub(crate) async fn pin_cluster(
        &self,
        endpoints: &[NodeClient],
        options: &ClientOptions,
        deadline: Instant,
    ) -> Result<Option<usize>, Refusal> {
        let started_at = Instant::now();
        let max_wait = options.hedge_delay.min(options.timeout / 4);
        while self.get_cluster_id().is_none() && !endpoints.is_empty() {
            match ask_endpoints(endpoints, max_wait, deadline).await {
                Ok(None) => break,
                Ok(Some((cluster_id, index))) => {
                    let is_pinned = *self.0.get_or_init(|| cluster_id) == cluster_id;
                    return Ok((is_pinned && started_at.elapsed() >= max_wait).then_some(index));
                }
                Err(error) if error.is_retryable() && Instant::now() + RETRY_DELAY < deadline => {
                    sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error.into_refusal()),
            }
        }
        Ok(None)
    }
}

/// Returns the cluster of a majority of `endpoints`, and the lowest index of those that named it. Without a majority, all
/// that answer within `max_wait` of the first must agree.
async fn ask_endpoints(
    endpoints: &[NodeClient],
    max_wait: Duration,
    mut deadline: Instant,
) -> Result<Option<(u64, usize)>, Error> {
    let permits = &Semaphore::new(MAX_CONCURRENT_CALL_COUNT);
    let ask_endpoint = |index: usize| async move {
        let _permit = timeout(max_wait, permits.acquire()).await;
        let endpoint = &endpoints[index];
        let answer = endpoint.get_directory_delta(u64::MAX).await;
        match &answer {
            Ok(answer) if answer.cluster_id.is_none() => endpoint.release_connection(),
            Ok(_) => {}
            Err(error) => endpoint.release_failed_connection(error),
        }
        (answer, index)
    };
    let mut answers: FuturesUnordered<_> = (0..endpoints.len()).map(ask_endpoint).collect();
    let vote_count = MAX_VOTE_COUNT.min(endpoints.len() / 2 + 1);
    let mut clusters = BTreeMap::<u64, BTreeSet<usize>>::new();
    let mut outcome = Err(Refusal::new(RefusalReason::Unavailable, "no endpoint answered").into());
    while let Ok(Some((answer, index))) = timeout_at(deadline, answers.next()).await {
        if !answer.as_ref().is_err_and(Error::is_retryable) {
            deadline = deadline.min(Instant::now() + max_wait);
        }
        match answer.map(|answer| answer.cluster_id) {
            Ok(Some(cluster_id)) => {
                let indexes = clusters.entry(cluster_id).or_default();
                indexes.insert(index);
                if indexes.len() >= vote_count {
                    return Ok(indexes.first().map(|&index| (cluster_id, index)));
                }
            }
            answer if answer.is_ok() || outcome.as_ref().is_err_and(Error::is_retryable) => {
                outcome = answer.map(|_| None);
            }
            _ => {}
        }
    }
    if clusters.len() > 1 {
        let names = clusters.iter().map(|(id, indexes)| {
            let addresses =
                Vec::from_iter(indexes.iter().map(|&index| endpoints[index].get_address()));
            format!("{id} at {}", addresses.join(", "))
        });
        return Err(Error::from(Refusal::invalid(format!(
            "the endpoints belong to different clusters: {}; correct them, or set the cluster ID",
            names.collect::<Vec<_>>().join("; ")
        ))));
    }
    clusters
        .pop_first()
        .map_or(outcome, |(id, indexes)| Ok(indexes.first().map(|&index| (id, index))))
}
