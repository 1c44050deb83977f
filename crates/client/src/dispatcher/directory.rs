//! Keeps the client's copy of the directory current.

use std::{sync::Arc, time::Duration};

use epochkv_api::{Directory, DirectoryDelta, NodeEntry, NodeState};
use tokio::sync::mpsc;

use super::Event;
use crate::{AdminClient, Error, proto::decode_json, transport::Connector};

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// Iterates over the nodes that can take requests.
pub(super) fn iter_live_nodes(directory: &Directory) -> impl Iterator<Item = &NodeEntry> {
    let is_gone = |state| matches!(state, NodeState::Removed | NodeState::Lost);
    directory.iter_nodes().filter(move |entry| !is_gone(entry.state))
}

/// Polls for changes until the dispatcher ends. After a failure it also asks the advertised
/// addresses, so that the client outlives the user's endpoints.
pub(super) async fn refresh_directory(
    mut admin: AdminClient,
    connector: Connector,
    mut directory: Directory,
    events: mpsc::Sender<Event>,
) {
    while !events.is_closed() {
        tokio::time::sleep(REFRESH_INTERVAL).await;
        match fetch_delta(&admin, directory.get_version()).await {
            Ok(delta) if delta.get_version() > directory.get_version() => {
                directory.apply_delta(delta.clone());
                let _ = events.send(Event::Directory(delta)).await;
            }
            Ok(_) => {}
            Err(_) => admin = create_fallback_client(connector.clone(), &directory),
        }
    }
}

async fn fetch_delta(admin: &AdminClient, since_version: u64) -> Result<DirectoryDelta, Error> {
    Ok(decode_json(&admin.get_directory_delta(since_version).await?.delta)?)
}

/// Returns a client of every known address, starting at a random one.
fn create_fallback_client(mut connector: Connector, directory: &Directory) -> AdminClient {
    let endpoints = &mut Arc::make_mut(&mut connector.options).endpoints;
    endpoints.extend(iter_live_nodes(directory).map(|entry| entry.info.grpc_address.clone()));
    let first_index = rand::random_range(0..endpoints.len());
    endpoints.rotate_left(first_index);
    AdminClient::from_connector(connector)
}
