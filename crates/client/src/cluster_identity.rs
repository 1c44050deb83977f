//! The one cluster that a client talks to.
//!
//! Every call carries the pinned ID, and the nodes of other clusters refuse it. Unless the options
//! name the ID, the endpoints decide it before the first call: the first one to answer may have
//! been emptied and initialized again, and would report every key as absent.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use futures::{StreamExt, stream};
use tokio::time::{Duration, Instant, sleep, timeout_at};

use crate::{ClientOptions, Error, NodeClient, Refusal, RefusalReason};

/// The count of endpoints whose agreement suffices, however many there are.
const MAX_VOTE_COUNT: usize = 5;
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

    /// Pins the cluster of `endpoints`, unless one is pinned or none of them is initialized yet.
    pub(crate) async fn pin_cluster(
        &self,
        endpoints: &[NodeClient],
        options: &ClientOptions,
    ) -> Result<(), Refusal> {
        let deadline = Instant::now() + options.timeout;
        let max_wait = options.hedge_delay.min(options.timeout / 4);
        while self.get_cluster_id().is_none() && !endpoints.is_empty() {
            match ask_endpoints(endpoints, max_wait, deadline).await {
                Ok(None) => break,
                Ok(Some(cluster_id)) => drop(self.0.set(cluster_id)),
                Err(error) if error.is_retryable() && Instant::now() + RETRY_DELAY < deadline => {
                    sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error.into_refusal()),
            }
        }
        Ok(())
    }
}

/// Returns the cluster of a majority of `endpoints`. Without a majority, all that answer within
/// `max_wait` of the first must agree.
async fn ask_endpoints(
    endpoints: &[NodeClient],
    max_wait: Duration,
    mut deadline: Instant,
) -> Result<Option<u64>, Error> {
    let ask_endpoint = |endpoint: NodeClient| async move {
        (endpoint.get_directory_delta(u64::MAX).await, endpoint)
    };
    let calls: Vec<_> = endpoints.iter().cloned().map(ask_endpoint).collect();
    let mut answers = stream::iter(calls).buffer_unordered(MAX_CONCURRENT_CALL_COUNT);
    let vote_count = MAX_VOTE_COUNT.min(endpoints.len() / 2 + 1);
    let mut clusters = BTreeMap::<u64, Vec<String>>::new();
    let mut outcome = Err(Refusal::new(RefusalReason::Unavailable, "no endpoint answered").into());
    while let Ok(Some((answer, endpoint))) = timeout_at(deadline, answers.next()).await {
        if !answer.as_ref().is_err_and(Error::is_retryable) {
            deadline = deadline.min(Instant::now() + max_wait);
        }
        match answer.map(|answer| answer.cluster_id) {
            Ok(Some(cluster_id)) => {
                let addresses = clusters.entry(cluster_id).or_default();
                addresses.push(endpoint.get_address().to_owned());
                if addresses.len() >= vote_count {
                    return Ok(Some(cluster_id));
                }
            }
            answer if answer.is_ok() || outcome.as_ref().is_err_and(Error::is_retryable) => {
                outcome = answer;
            }
            _ => {}
        }
    }
    if clusters.len() > 1 {
        let names = clusters.iter().map(|(id, nodes)| format!("{id} at {}", nodes.join(", ")));
        return Err(Error::from(Refusal::invalid(format!(
            "the endpoints belong to different clusters: {}; correct them, or set the cluster ID",
            names.collect::<Vec<_>>().join("; ")
        ))));
    }
    clusters.into_keys().next().map_or(outcome, |cluster_id| Ok(Some(cluster_id)))
}
