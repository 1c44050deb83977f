//! The one cluster that a client talks to.
//!
//! Every call carries the pinned ID and name, and the nodes of other clusters refuse it. Unless the options
//! have both, the endpoints decide them before the first call: the first one to answer may have
//! been emptied and initialized again, and would report every key as absent.
//!
//! A copy of a cluster's data directories has the original's ID and lists its addresses. Only `cluster_name` differs.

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

/// A `cluster_id` and a `cluster_name`. The name is empty if the nodes run a release that does not report it.
type ClusterKey = (u64, String);

/// The pinned cluster, which never changes once it is set. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct ClusterIdentity {
    configured_id: Option<u64>,
    configured_name: Option<Arc<str>>,
    pinned_key: Arc<OnceLock<ClusterKey>>,
}

impl ClusterIdentity {
    pub(crate) fn new(options: &ClientOptions) -> Self {
        let key = options.cluster_id.zip(options.cluster_name.clone());
        Self {
            configured_id: options.cluster_id,
            configured_name: options.cluster_name.as_deref().map(Arc::from),
            pinned_key: Arc::new(key.map(OnceLock::from).unwrap_or_default()),
        }
    }

    pub(crate) fn is_pinned(&self) -> bool {
        self.pinned_key.get().is_some()
    }

    pub(crate) fn get_cluster_id(&self) -> Option<u64> {
        self.configured_id.or_else(|| Some(self.pinned_key.get()?.0))
    }

    pub(crate) fn get_cluster_name(&self) -> Option<&str> {
        self.configured_name.as_deref().or_else(|| Some(&self.pinned_key.get()?.1))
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
        while !self.is_pinned() && !endpoints.is_empty() {
            match ask_endpoints(endpoints, max_wait, deadline).await {
                Ok(None) => break,
                Ok(Some((key, index))) => {
                    let is_pinned = *self.pinned_key.get_or_init(|| key.clone()) == key;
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

    /// Ensures that a cluster is pinned if `node`, one of `endpoints`, is initialized. Only empty nodes may have voted so far,
    /// and the addresses that `node` lists may belong to another cluster. The endpoints vote again, and if that pins
    /// no cluster either, `node` decides.
    pub(crate) async fn pin_if_initialized(
        &self,
        node: &NodeClient,
        endpoints: &[NodeClient],
        options: &ClientOptions,
        deadline: Instant,
    ) -> Result<(), Error> {
        if self.is_pinned() {
            return Ok(());
        }
        let answer = node.get_directory_delta(u64::MAX).await?;
        if let Some(cluster_id) = answer.cluster_id {
            self.pin_cluster(endpoints, options, deadline).await?;
            self.pinned_key.get_or_init(|| (cluster_id, answer.cluster_name));
        }
        Ok(())
    }
}

/// Returns the cluster of a majority of `endpoints`, and the lowest index of those that named it. Without a majority, all
/// that answer within `max_wait` of the first must agree. If the majority reports no name, other endpoints with its ID
/// can report one within that time, if they agree.
async fn ask_endpoints(
    endpoints: &[NodeClient],
    max_wait: Duration,
    mut deadline: Instant,
) -> Result<Option<(ClusterKey, usize)>, Error> {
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
    let mut clusters = BTreeMap::new();
    let mut outcome = Err(Refusal::new(RefusalReason::Unavailable, "no endpoint answered").into());
    while let Ok(Some((answer, index))) = timeout_at(deadline, answers.next()).await {
        if !answer.as_ref().is_err_and(Error::is_retryable) {
            deadline = deadline.min(Instant::now() + max_wait);
        }
        match answer.map(|answer| Some((answer.cluster_id?, answer.cluster_name))) {
            Ok(Some(key)) => {
                record_vote(&mut clusters, key, index);
                let majority = clusters.iter().find(|(_, indexes)| indexes.len() >= vote_count);
                if let Some((key, indexes)) = majority {
                    let (id, mut name) = key.clone();
                    // The name of a partly upgraded cluster must not depend on the order of the answers.
                    let mut late_names = BTreeSet::new();
                    while name.is_empty()
                        && let Ok(Some((answer, _))) = timeout_at(deadline, answers.next()).await
                    {
                        let answer = answer.ok().filter(|answer| answer.cluster_id == Some(id));
                        late_names.extend(answer.map(|answer| answer.cluster_name));
                    }
                    late_names.remove("");
                    if late_names.len() == 1 {
                        name = late_names.pop_first().expect("late_names has one name");
                    }
                    return Ok(indexes.first().map(|&index| ((id, name), index)));
                }
            }
            answer if answer.is_ok() || outcome.as_ref().is_err_and(Error::is_retryable) => {
                outcome = answer.map(|_| None);
            }
            _ => {}
        }
    }
    if clusters.len() > 1 {
        let names = clusters.iter().map(|((id, name), indexes)| {
            let addresses =
                Vec::from_iter(indexes.iter().map(|&index| endpoints[index].get_address()));
            let suffix =
                if name.is_empty() { String::new() } else { format!(" (cluster_name {name:?})") };
            format!("{id} at {}{suffix}", addresses.join(", "))
        });
        let cluster_ids = BTreeSet::from_iter(clusters.keys().map(|key| key.0));
        let remedy = if cluster_ids.len() == clusters.len() {
            "correct them, or set the cluster ID"
        } else {
            "a node with the same ID and another cluster_name is a copy or is misconfigured, so list \
             only the endpoints with the intended cluster_name, or correct that node's cluster_name \
             and restart it"
        };
        return Err(Error::from(Refusal::invalid(format!(
            "the endpoints belong to different clusters: {}; {remedy}",
            names.collect::<Vec<_>>().join("; ")
        ))));
    }
    clusters
        .pop_first()
        .map_or(outcome, |(key, indexes)| Ok(indexes.first().map(|&index| (key, index))))
}

/// Adds the endpoint `index` to the cluster `key`. An empty name matches any, so a cluster of mixed releases is one entry.
fn record_vote(
    clusters: &mut BTreeMap<ClusterKey, BTreeSet<usize>>,
    (id, name): ClusterKey,
    index: usize,
) {
    let mut indexes = clusters.remove(&(id, String::new())).unwrap_or_default();
    indexes.insert(index);
    let named_key = clusters.keys().find(|key| name.is_empty() && key.0 == id).cloned();
    clusters.entry(named_key.unwrap_or((id, name))).or_default().extend(indexes);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vote_without_a_name_counts_for_one_cluster_with_its_id() {
        let mut clusters = BTreeMap::new();
        let votes = [(7, ""), (7, "a"), (7, "b"), (7, ""), (8, ""), (8, "")];
        for (index, (id, name)) in votes.into_iter().enumerate() {
            record_vote(&mut clusters, (id, name.into()), index);
        }
        let expected = BTreeMap::from([
            ((7, "a".into()), [0, 1, 3].into()),
            ((7, "b".into()), [2].into()),
            ((8, String::new()), [4, 5].into()),
        ]);
        assert_eq!(clusters, expected);
    }
}
