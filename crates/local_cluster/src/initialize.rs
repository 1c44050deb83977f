//! Turns running, empty nodes into a cluster. The nodes need not be local.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use epochkv_api::Genesis;
use epochkv_client::{AdminClient, Error as ClientError, NodeClient, Refusal, RefusalReason};
use epochkv_node::{check_first_installation, check_genesis_seeds, describe_orphaned_data};
use futures::{StreamExt, stream};

use crate::error::{Error, Result};
use crate::state::POLL_INTERVAL;

/// The largest count of nodes that are called at the same time.
pub const MAX_CONCURRENT_CALLS: usize = 64;

const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

/// The events of a sealer that waits for `cluster confirm-disks`.
const CONFIRMATION_COUNTERS: [&str; 2] = ["closing_awaits_confirmation", "closing_undecidable"];

/// The replica counts of a range, highest first.
const REPLICA_COUNTS: [u8; 3] = [5, 3, 1];

/// Makes a new cluster of the endpoints of `admin`, and returns once each has stored the genesis.
///
/// `replica_count` is 1, 3 or 5, or `None` for the highest that the node count allows.
/// Each call is retried for the client's timeout. It fails if a node already belongs to a cluster,
/// has belonged to one with the same data directory, has a configured `cluster_id`, or has a seed that is no endpoint.
pub async fn initialize_cluster(admin: &AdminClient, replica_count: Option<u8>) -> Result<Genesis> {
    initialize_cluster_with(admin, replica_count, false).await
}

/// Like [`initialize_cluster`]. If `is_forced`, it accepts empty nodes that have belonged to a cluster.
pub async fn initialize_cluster_with(
    admin: &AdminClient,
    replica_count: Option<u8>,
    is_forced: bool,
) -> Result<Genesis> {
    let timeout = admin.get_options().timeout;
    let replica_count = choose_replica_count(replica_count, admin.get_endpoints().len())?;
    let statuses = call_each(admin, timeout, |node| async move { node.get_status().await }).await;
    let mut statuses = statuses.map_err(|error| Error::Refused(error.to_string()))?;
    statuses.sort_by_key(|status| status.info.id);
    if let Some(pair) = statuses.windows(2).find(|pair| pair[0].info.id == pair[1].info.id) {
        return Err(Error::Invalid(format!("two endpoints have node ID {}", pair[0].info.id)));
    }
    if let Some(status) = statuses.iter().find(|status| status.cluster_id.is_some()) {
        let node = status.info.id;
        return Err(Error::Refused(format!("node {node} already belongs to a cluster")));
    }
    if let Some(status) = statuses.iter().find(|status| status.has_orphaned_data) {
        return Err(Error::Refused(describe_orphaned_data(status.info.id)));
    }
    let min_version = epochkv_api::ClusterVersion::OLDEST_RUNNING;
    if let Some(status) = statuses.iter().find(|status| status.supported_version < min_version)
        && statuses.iter().any(|status| status.supported_version > min_version)
    {
        return Err(Error::Refused(format!(
            "node {} supports cluster version {}, and other nodes need at least {min_version}; upgrade it",
            status.info.id, status.supported_version
        )));
    }
    let cluster_version = statuses.iter().map(|status| status.supported_version).min();
    let genesis = Genesis {
        // Below 2^53, so that JSON readers with floating-point numbers keep it exact.
        cluster_id: rand::random_range(1..1 << 53),
        nodes: statuses.iter().map(|status| (status.info.clone(), status.boot)).collect(),
        replica_count,
        created_at_ms: epochkv_client::get_unix_ms(),
        cluster_version: cluster_version.unwrap_or_default(),
    };
    // Each node checks this too, but the others would then already have accepted the genesis.
    for status in &statuses {
        check_first_installation(status.info.id, status.configured_cluster_id)
            .map_err(Error::Refused)?;
        check_genesis_seeds(&genesis, status.info.id, &status.seeds).map_err(Error::Refused)?;
    }
    let previous = statuses.iter().find_map(|s| Some((s.info.id, s.previous_cluster_id?)));
    if let Some((node, cluster_id)) = previous.filter(|_| !is_forced) {
        return Err(Error::Refused(format!(
            "node {node} belonged to cluster {cluster_id}, and its data directory is now empty. Check that its volume \
             is mounted. To start a new cluster without that data, use --force"
        )));
    }
    if let Some(cluster_id) = admin.get_options().cluster_id {
        return Err(Error::Refused(format!(
            "the command may use only cluster {cluster_id}, and a new cluster gets a new ID; unset \
             EPOCHKV_CLUSTER_ID, omit --cluster-id, and name the nodes with --endpoints"
        )));
    }
    send_genesis(admin, &genesis).await?;
    Ok(genesis)
}

/// Gives `genesis` to every endpoint. A failure is a refusal only if every attempt was refused.
async fn send_genesis(admin: &AdminClient, genesis: &Genesis) -> Result<()> {
    let may_have_effect = &AtomicBool::new(false);
    let initialize_node = |node: NodeClient| async move {
        let outcome = node.initialize(genesis).await;
        may_have_effect.fetch_or(!matches!(outcome, Err(ClientError::Refused(_))), Relaxed);
        outcome
    };
    match call_each(admin, admin.get_options().timeout, initialize_node).await {
        Ok(_) => Ok(()),
        Err(error) if may_have_effect.load(Relaxed) => {
            Err(Error::InitializationUnconfirmed(error.into()))
        }
        Err(error) => Err(Error::Refused(error.to_string())),
    }
}

/// Waits until every endpoint of `admin` votes in all of its ranges.
pub async fn wait_until_ready(admin: &AdminClient, timeout: Duration) -> Result<()> {
    let check_readiness = |node: NodeClient| async move {
        if node.get_status().await?.is_ready {
            return Ok(());
        }
        let message = format!("the node is not ready after {timeout:?}");
        Err(Refusal::new(RefusalReason::Unavailable, message).into())
    };
    call_each(admin, timeout, check_readiness).await.map(drop)
}

/// Waits until an endpoint of `admin` has a range that only an operator can make ready, and returns that reason.
pub(crate) async fn wait_for_unconfirmed_disk(admin: &AdminClient) -> Error {
    loop {
        for node in admin.get_endpoints() {
            if let Ok(status) = node.get_status().await
                && !status.is_ready
                && CONFIRMATION_COUNTERS.iter().any(|&name| status.counters.contains_key(name))
            {
                let node = status.info.id;
                let reason =
                    format!("a range of node {node} waits for `epochkv cluster confirm-disks`");
                return Error::Precondition(reason);
            }
        }
        tokio::time::sleep(MAX_RETRY_DELAY).await;
    }
}

fn choose_replica_count(requested: Option<u8>, node_count: usize) -> Result<u8> {
    let mut possible = REPLICA_COUNTS.into_iter().filter(|&count| usize::from(count) <= node_count);
    possible.find(|&count| requested.is_none_or(|requested| requested == count)).ok_or_else(|| {
        let count = requested.unwrap_or(1);
        Error::Invalid(format!(
            "replica count {count} must be 1, 3 or 5, and at most the node count {node_count}"
        ))
    })
}

/// Calls every endpoint until the call succeeds, and returns the results in any order.
/// A failure cancels no other call, whose outcome would then be unknown.
async fn call_each<T, F>(
    admin: &AdminClient,
    timeout: Duration,
    call: impl Fn(NodeClient) -> F,
) -> Result<Vec<T>>
where
    F: Future<Output = Result<T, ClientError>>,
{
    let deadline = Instant::now() + timeout;
    let calls: Vec<_> =
        admin.get_endpoints().iter().map(|node| retry_call(node, deadline, &call)).collect();
    let outcomes: Vec<_> =
        stream::iter(calls).buffer_unordered(MAX_CONCURRENT_CALLS).collect().await;
    outcomes.into_iter().collect()
}

/// Repeats `call` until it succeeds, cannot succeed, or `deadline` has passed.
pub async fn retry_call<T, F>(
    node: &NodeClient,
    deadline: Instant,
    call: impl Fn(NodeClient) -> F,
) -> Result<T>
where
    F: Future<Output = Result<T, ClientError>>,
{
    let mut delay = POLL_INTERVAL;
    loop {
        match call(node.clone()).await {
            Ok(result) => return Ok(result),
            Err(cause) if !cause.is_retryable() || Instant::now() >= deadline => {
                return Err(Error::Node { address: node.get_address().to_owned(), cause });
            }
            Err(_) => tokio::time::sleep(delay).await,
        }
        delay = (delay * 2).min(MAX_RETRY_DELAY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_count_follows_the_node_count() {
        let counts = [1, 2, 3, 4, 5, 45].map(|count| choose_replica_count(None, count).unwrap());
        assert_eq!(counts, [1, 1, 3, 3, 5, 5]);
        assert_eq!(choose_replica_count(Some(3), 10).unwrap(), 3);
        assert!(choose_replica_count(Some(4), 10).is_err());
        assert!(choose_replica_count(Some(5), 4).is_err());
        assert!(choose_replica_count(None, 0).is_err());
    }
}
