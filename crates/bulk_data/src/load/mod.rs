//! What import and restore share: splitting ranges ahead of the data, and writing it at the rate
//! that the cluster sustains.

mod outcome;
mod pre_split;
mod writer;

use std::time::Duration;

use epochkv_client::{AdminClient, Client, ClientOptions};

pub(crate) use self::pre_split::{KeySample, split_ranges};
pub(crate) use self::writer::{LoadClients, LoadObserver, write_commands};
use crate::Result;

/// The least timeout of a bulk request. It is below the 60 s for which a request ID is remembered.
const MIN_TIMEOUT: Duration = Duration::from_secs(30);

/// Connects a data client for deep queues, on which a slow answer does not mean a dead node.
pub(crate) async fn connect_bulk_client(admin: &AdminClient) -> Result<Client> {
    connect_client(admin, get_bulk_timeout(admin)).await
}

fn get_bulk_timeout(admin: &AdminClient) -> Duration {
    admin.get_options().timeout.max(MIN_TIMEOUT)
}

async fn connect_client(admin: &AdminClient, timeout: Duration) -> Result<Client> {
    // The options have the cluster's name only after this call.
    let cluster_id = Some(admin.get_cluster_id().await?);
    let options = admin.get_options();
    let options = ClientOptions {
        cluster_id,
        timeout,
        hedge_delay: Duration::from_secs(3),
        sheds_load: false,
        linger: Duration::from_millis(4),
        ..options.clone()
    };
    Ok(Client::connect(options).await?)
}
