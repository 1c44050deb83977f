//! Keeps the client's copy of the directory current.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use epochkv_api::{Directory, DirectoryDelta, NodeEntry, NodeState};
use futures::future::select_ok;
use rand::seq::IteratorRandom;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::Event;
use crate::proto::{GetDirectoryResponse, decode_json};
use crate::{AdminClient, Error, NodeClient, transport::Connector};

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The most nodes that one search for the cluster's time asks, and the least time between two searches.
const TIME_SOURCE_COUNT: usize = 8;
const TIME_SEARCH_INTERVAL: Duration = Duration::from_secs(5);

/// Iterates over the nodes that can take requests.
pub(super) fn iter_live_nodes(directory: &Directory) -> impl Iterator<Item = &NodeEntry> {
    let is_gone = |state| matches!(state, NodeState::Removed | NodeState::Lost);
    directory.iter_nodes().filter(move |entry| !is_gone(entry.state))
}

/// Polls for changes until the dispatcher ends. After a failure it also asks the advertised
/// addresses, so that the client outlives the user's endpoints, once an endpoint's own address was among them.
pub(super) async fn refresh_directory(
    mut admin: AdminClient,
    connector: Connector,
    mut directory: Directory,
    mut is_source_listed: bool,
    events: mpsc::Sender<Event>,
) {
    let mut next_search_at = Instant::now();
    while !events.is_closed() {
        tokio::time::sleep(REFRESH_INTERVAL).await;
        let Ok((delta, answer)) = fetch_delta(&admin, directory.get_version()).await else {
            if is_source_listed {
                admin = create_fallback_client(connector.clone(), &directory);
            }
            continue;
        };
        let is_newly_listed = !is_source_listed && !answer.is_address_unlisted;
        is_source_listed |= is_newly_listed;
        if delta.get_version() > directory.get_version() {
            directory.apply_delta(delta.clone());
            let _ = events.send(Event::Directory(delta)).await;
        }
        if is_newly_listed {
            let _ = events.send(Event::EndpointListed).await;
        }
        if answer.is_time_outdated && is_source_listed && Instant::now() >= next_search_at {
            admin = find_time_source(&connector, &directory).await.unwrap_or(admin);
            next_search_at = Instant::now() + TIME_SEARCH_INTERVAL;
        }
    }
}

/// Returns the decoded changes, and the whole answer.
async fn fetch_delta(
    admin: &AdminClient,
    since_version: u64,
) -> Result<(DirectoryDelta, GetDirectoryResponse), Error> {
    let answer = admin.get_directory_delta(since_version).await?;
    Ok((decode_json(&answer.delta)?, answer))
}

/// Reads the time from some nodes and endpoints, and returns a client that prefers the first whose time is not outdated.
/// An isolated node still answers for the directory, so a client would otherwise keep its time after a correction.
pub(super) async fn find_time_source(
    connector: &Connector,
    directory: &Directory,
) -> Option<AdminClient> {
    let listed = iter_live_nodes(directory).map(|entry| &entry.info.grpc_address);
    let addresses: BTreeSet<_> = listed.chain(&connector.options.endpoints).collect();
    let addresses = addresses.into_iter().choose_multiple(&mut rand::rng(), TIME_SOURCE_COUNT);
    let calls = addresses.into_iter().map(|address| {
        Box::pin(async move {
            let node = NodeClient::from_connector(address, connector.clone());
            let answer = node.get_directory_delta(u64::MAX).await.map_err(drop)?;
            (answer.request_id_time_ms.is_some() && !answer.is_time_outdated)
                .then_some(address)
                .ok_or(())
        })
    });
    let search = tokio::time::timeout(connector.options.timeout / 4, select_ok(calls));
    let (address, _) = search.await.ok()?.ok()?;
    let mut connector = connector.clone();
    Arc::make_mut(&mut connector.options).endpoints.insert(0, address.clone());
    Some(AdminClient::from_connector(connector))
}

/// Returns a client of every known address, starting at a random one.
fn create_fallback_client(mut connector: Connector, directory: &Directory) -> AdminClient {
    let endpoints = &mut Arc::make_mut(&mut connector.options).endpoints;
    endpoints.extend(iter_live_nodes(directory).map(|entry| entry.info.grpc_address.clone()));
    let first_index = rand::random_range(0..endpoints.len());
    endpoints.rotate_left(first_index);
    AdminClient::from_connector(connector)
}
