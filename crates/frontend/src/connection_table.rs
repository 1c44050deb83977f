//! The open connections of one client interface, and which of them a new one may replace.
//!
//! A connection is provisional until it makes a request with a valid token, or any request on a node without tokens.
//! At the limit the oldest provisional connection is closed, so those cannot exclude a working client.
//! If there is none, a connection with the admin role can take one of a few reserved slots. Below the limit, the first
//! request is refused if its client already has its share of the connections.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochkv_platform::Role;
use epochkv_runtime::NodeHandle;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;

use crate::connection_shares::{ConnectionShares, Slot};

/// The refusal of a connection above the limit.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the connection count exceeds {}max_connections {max_connections}", if *.is_client_share { "this client's share of " } else { "" })]
pub struct ConnectionLimitError {
    /// The limit that the connection exceeds.
    pub max_connections: usize,
    /// Whether the rest of the limit is free for clients with other IP addresses or roles.
    pub is_client_share: bool,
}

impl ConnectionLimitError {
    /// Returns the text of the Redis error, which starts with the words that Redis clients recognize.
    pub fn format_redis_error(self) -> String {
        format!("ERR max number of clients reached: {self}")
    }
}

/// The state of a connection above the limit, whose first request must have the admin role.
pub struct ExcessConnection {
    error: ConnectionLimitError,
    admin_slots: Arc<Semaphore>,
    slot: OnceLock<OwnedSemaphorePermit>,
}

impl ExcessConnection {
    pub(crate) fn new(error: ConnectionLimitError, admin_slots: Arc<Semaphore>) -> Self {
        Self { error, admin_slots, slot: OnceLock::new() }
    }

    fn acquire_slot(&self, role: Option<Role>) -> Result<(), ConnectionLimitError> {
        if role != Some(Role::Admin) {
            return Err(self.error);
        }
        let slot = self.admin_slots.clone().try_acquire_owned().map_err(|_| self.error)?;
        self.slot.get_or_init(|| slot);
        Ok(())
    }
}

/// The state of a connection within the limit, whose first request must be within its client's share.
pub struct RegularConnection {
    pub(crate) address: IpAddr,
    pub(crate) max_connections: usize,
    pub(crate) shares: ConnectionShares,
    pub(crate) node: NodeHandle,
    pub(crate) slot: OnceLock<Slot>,
}

impl RegularConnection {
    fn acquire_slot(&self, role: Role) -> Result<(), ConnectionLimitError> {
        let Some(slot) = self.shares.acquire_slot((self.address, role), self.max_connections)
        else {
            self.node.get_request_metrics().record_excess_connection();
            let max_connections = self.max_connections;
            return Err(ConnectionLimitError { max_connections, is_client_share: true });
        };
        self.slot.get_or_init(|| slot);
        Ok(())
    }
}

/// The kind of slot that a connection's first request needs.
pub enum SlotClaim {
    /// One of the client's share.
    Regular(RegularConnection),
    /// One that is reserved for the admin role.
    Excess(ExcessConnection),
}

/// The provisional connections' tasks, by order of arrival.
type ProvisionalTasks = Arc<Mutex<BTreeMap<u64, JoinHandle<()>>>>;

/// Counts connections, and runs each in its own task.
#[derive(Default)]
pub struct ConnectionTable {
    provisional_tasks: ProvisionalTasks,
    /// Every connection's task holds a clone.
    count_token: Arc<()>,
    next_sequence_number: u64,
}

impl ConnectionTable {
    /// Closes provisional connections until fewer than `max_count` connections are open. Returns whether that holds.
    pub async fn free_slot(&mut self, max_count: usize) -> bool {
        while Arc::strong_count(&self.count_token) > max_count {
            let Some((_, task)) = self.provisional_tasks.lock().pop_first() else { return false };
            task.abort();
            // The descriptor is free only once the task has been dropped.
            let _ = task.await;
        }
        true
    }

    /// Runs the future of `serve` in a task. It is dropped if the client is still silent after `silence_timeout`.
    pub fn spawn_connection<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        silence_timeout: Duration,
        claim: Option<SlotClaim>,
        serve: impl FnOnce(ConnectionActivity) -> F,
    ) {
        let sequence_number = self.next_sequence_number;
        self.next_sequence_number += 1;
        let activity = ConnectionActivity(Arc::new(ActivityState {
            sequence_number,
            provisional_tasks: self.provisional_tasks.clone(),
            claim,
            has_spoken: false.into(),
            is_confirmed: false.into(),
        }));
        let connection = serve(activity.clone());
        let count_token = self.count_token.clone();
        // The lock is held from before the spawn, so that the task cannot confirm itself before its insertion.
        let mut provisional_tasks = self.provisional_tasks.lock();
        let task = tokio::spawn(async move {
            let _count_token = count_token;
            let mut connection = std::pin::pin!(connection);
            if tokio::time::timeout(silence_timeout, &mut connection).await.is_err() {
                match activity.0.has_spoken.load(Ordering::Relaxed) {
                    true => connection.await,
                    false => tracing::debug!(?silence_timeout, "closed a silent connection"),
                }
            }
            activity.leave_provisional_tasks();
        });
        provisional_tasks.insert(sequence_number, task);
    }
}

struct ActivityState {
    sequence_number: u64,
    provisional_tasks: ProvisionalTasks,
    claim: Option<SlotClaim>,
    has_spoken: AtomicBool,
    is_confirmed: AtomicBool,
}

/// Where a frontend records what the client of one connection has sent.
#[derive(Clone)]
pub struct ConnectionActivity(Arc<ActivityState>);

impl ConnectionActivity {
    /// Records a complete message of the interface's protocol, which ends the silence timeout within the limit.
    pub fn record_message(&self) {
        if !matches!(self.0.claim, Some(SlotClaim::Excess(_))) {
            self.0.has_spoken.store(true, Ordering::Relaxed);
        }
    }

    /// Records a request, before it executes. `find_role` is called only while the connection is provisional.
    ///
    /// After an error the frontend must refuse the request, and close the connection.
    pub fn record_request(
        &self,
        find_role: impl FnOnce() -> Option<Role>,
    ) -> Result<(), ConnectionLimitError> {
        if self.0.is_confirmed.load(Ordering::Relaxed) {
            return Ok(());
        }
        let role = find_role();
        match (&self.0.claim, role) {
            (Some(SlotClaim::Excess(excess)), _) => excess.acquire_slot(role)?,
            (Some(SlotClaim::Regular(regular)), Some(role)) => regular.acquire_slot(role)?,
            _ => {}
        }
        self.0.has_spoken.store(true, Ordering::Relaxed);
        if role.is_some() {
            self.0.is_confirmed.store(true, Ordering::Relaxed);
            self.leave_provisional_tasks();
        }
        Ok(())
    }

    fn leave_provisional_tasks(&self) {
        self.0.provisional_tasks.lock().remove(&self.0.sequence_number);
    }
}
