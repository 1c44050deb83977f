//! A watch that resumes by itself, through any node.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use epochkv_api::WatchTarget;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};
use tonic::Streaming;

use crate::proto::key_value_client::KeyValueClient;
use crate::proto::{WatchEvent, WatchRequest, WatchResponse, watch_request::Target};
use crate::transport::{Connection, Connector, MAX_RESPONSE_SIZE, call_with_failover};
use crate::{Client, ClientOptions, Error, Refusal, RefusalReason};

/// The most watches on one connection. A node serves 1,024 calls on each.
const MAX_WATCHES_PER_CONNECTION: u32 = 1_000;
/// What one watch receives ahead of its caller. The connection's window has room for all, so none blocks another.
const STREAM_WINDOW_SIZE: u32 = 2 << 20;
/// Three of a node's heartbeat intervals.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// The shortest time between two calls of one watch.
const RESUME_INTERVAL: Duration = Duration::from_millis(200);

type SharedConnection = Arc<OnceCell<Connection>>;

/// The connections of a client's watches. Each closes with its last watch.
pub(crate) struct WatchConnections {
    connector: Connector,
    by_address: Mutex<BTreeMap<String, Vec<Weak<OnceCell<Connection>>>>>,
}

impl WatchConnections {
    pub(crate) fn new(connector: Connector) -> Self {
        Self { connector, by_address: Mutex::default() }
    }

    fn select_connection(&self, address: &str) -> SharedConnection {
        let mut by_address = self.by_address.lock().expect("no holder of the lock panics");
        let connections = by_address.entry(address.to_owned()).or_default();
        connections.retain(|connection| connection.strong_count() > 0);
        let has_room =
            |connection: &&Weak<_>| connection.strong_count() < MAX_WATCHES_PER_CONNECTION as usize;
        connections.iter().filter(has_room).find_map(Weak::upgrade).unwrap_or_else(|| {
            let connection = SharedConnection::default();
            connections.push(Arc::downgrade(&connection));
            connection
        })
    }

    /// Keeps further watches from `connection`, because a load balancer chooses another node only for a new one.
    fn retire_connection(&self, address: &str, connection: &SharedConnection) {
        let mut by_address = self.by_address.lock().expect("no holder of the lock panics");
        if let Some(connections) = by_address.get_mut(address) {
            connections.retain(|other| other.as_ptr() != Arc::as_ptr(connection));
        }
    }

    /// Starts a call at `address`, and waits for its first response. Sets `is_admitted` if the node is of this cluster.
    async fn start_call(
        &self,
        address: &str,
        request: WatchRequest,
        is_admitted: &AtomicBool,
    ) -> Result<(Call, WatchResponse), Error> {
        let connection = self.select_connection(address);
        let start = async {
            let windows = (STREAM_WINDOW_SIZE, STREAM_WINDOW_SIZE * MAX_WATCHES_PER_CONNECTION);
            let channel = connection
                .get_or_try_init(|| self.connector.connect_with_windows(address, windows));
            let mut stub = KeyValueClient::new(channel.await?.clone())
                .max_decoding_message_size(MAX_RESPONSE_SIZE);
            let responses = stub.watch(request).await.map_err(convert_start_error)?.into_inner();
            is_admitted.store(true, Ordering::Relaxed);
            let mut call =
                Call { address: address.to_owned(), connection: connection.clone(), responses };
            let response = call.receive_response().await?;
            Ok((call, response))
        };
        start.await.inspect_err(|_| self.retire_connection(address, &connection))
    }
}

/// A node of release 0.3.0 refuses the call without a message.
fn convert_start_error(status: tonic::Status) -> Error {
    match status.code() {
        tonic::Code::Unimplemented => {
            Refusal::invalid("the node's release has no watches; upgrade all nodes").into()
        }
        _ => status.into(),
    }
}

struct Call {
    address: String,
    connection: SharedConnection,
    responses: Streaming<WatchResponse>,
}

impl Call {
    async fn receive_response(&mut self) -> Result<WatchResponse, Error> {
        let response = timeout(SILENCE_TIMEOUT, self.responses.message()).await;
        let response = response
            .map_err(|_| Error::unknown(format!("no response within {SILENCE_TIMEOUT:?}")))?;
        response?.ok_or_else(|| Error::unknown("the node has ended the watch"))
    }
}

/// The changes since the previous update of a [`Watch`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WatchUpdate {
    /// The new states, each key's in version order. A resumed watch can repeat a key's last one.
    pub events: Vec<WatchEvent>,
    /// Resumes the watch after these events. The first update of a watch without a cursor has no events.
    pub cursor: String,
    /// Whether the events so far have every state that the keys had at the start of the watch, or a later one.
    pub is_caught_up: bool,
}

/// The changes of a key or a prefix. See [`Client::watch`].
pub struct Watch {
    client: Client,
    request: WatchRequest,
    call: Option<Call>,
    failed_address: Option<String>,
    next_call_at: Instant,
    has_update: bool,
    is_caught_up: bool,
}

impl Client {
    /// Watches `target` from `cursor`, or else starting with the present keys. Nothing is sent before the first
    /// [`Watch::receive_update`].
    pub fn watch(&self, target: WatchTarget, cursor: Option<String>) -> Watch {
        let target = match target {
            WatchTarget::Key(key) => Target::Key(key),
            WatchTarget::Prefix(prefix) => Target::Prefix(prefix),
        };
        Watch {
            client: self.clone(),
            request: WatchRequest { target: Some(target), cursor: cursor.unwrap_or_default() },
            call: None,
            failed_address: None,
            next_call_at: Instant::now(),
            has_update: false,
            is_caught_up: false,
        }
    }
}

impl Watch {
    /// Waits for the next update. A working watch has one at least every 5 s. Dropping the future loses nothing.
    ///
    /// The first update fails after [`ClientOptions::timeout`]. Later ones resume through other nodes for as long as it
    /// takes, and fail only if the cursor has expired, the token is refused, or the nodes belong to another cluster.
    pub async fn receive_update(&mut self) -> Result<WatchUpdate, Error> {
        loop {
            match self.receive_response().await {
                Ok(WatchResponse { events, cursor, is_caught_up }) => {
                    self.request.cursor.clone_from(&cursor);
                    (self.has_update, self.is_caught_up) =
                        (true, self.is_caught_up || is_caught_up);
                    return Ok(WatchUpdate { events, cursor, is_caught_up: self.is_caught_up });
                }
                Err(error) if self.has_update && error.is_retryable() && !is_foreign(&error) => {}
                Err(error) => return Err(error.into_refusal().into()),
            }
        }
    }

    async fn receive_response(&mut self) -> Result<WatchResponse, Error> {
        let connections = self.client.get_watch_connections();
        if let Some(call) = &mut self.call {
            let result = call.receive_response().await;
            if result.is_err() {
                connections.retire_connection(&call.address, &call.connection);
                self.failed_address = self.call.take().map(|call| call.address);
            }
            return result;
        }
        sleep(self.next_call_at.saturating_duration_since(Instant::now())).await;
        self.next_call_at = Instant::now() + RESUME_INTERVAL;
        let mut endpoints = self.client.list_watch_addresses().await?;
        endpoints.sort_by_key(|address| Some(address) == self.failed_address.as_ref());
        let options =
            ClientOptions { endpoints, ..ClientOptions::clone(&connections.connector.options) };
        let (foreign_error, is_admitted) = (Mutex::new(None), AtomicBool::new(false));
        let start_call = async |index: usize| {
            let result = connections
                .start_call(&options.endpoints[index], self.request.clone(), &is_admitted)
                .await;
            result.inspect_err(|error| {
                if is_foreign(error) {
                    *foreign_error.lock().expect("no holder of the lock panics") =
                        Some(error.clone());
                }
            })
        };
        let result =
            call_with_failover(&options, 0, Instant::now() + options.timeout, &start_call).await;
        let foreign_error = foreign_error.into_inner().expect("no holder of the lock panics");
        // One emptied node says nothing about a cluster whose other nodes answer.
        let is_admitted = is_admitted.into_inner();
        let (_, (call, response)) = result.map_err(|error| {
            if is_admitted && is_foreign(&error) {
                return Refusal::new(RefusalReason::Unavailable, "no node serves the watch").into();
            }
            foreign_error.filter(|_| error.is_retryable() && !is_admitted).unwrap_or(error)
        })?;
        self.call = Some(call);
        Ok(response)
    }
}

/// Returns whether the node is empty or in another cluster, as after a restore at the same addresses.
fn is_foreign(error: &Error) -> bool {
    matches!(error, Error::Refused(Refusal { reason: RefusalReason::Uninitialized, .. }))
}
