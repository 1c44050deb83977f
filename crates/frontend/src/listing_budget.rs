//! Bounds the memory of the lists that have an entry per range, while a node builds them.
//!
//! Every client fetches the directory when it connects, and a request of a few bytes builds megabytes.

use std::sync::Arc;

use epochkv_runtime::NodeHandle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The total of the entries of the lists in progress. A longer list is built alone.
const MAX_ENTRY_COUNT: usize = 32_768;

/// Makes the callers of one kind of list take turns. Each kind has its own, so that a query that waits for the
/// configuration log delays no status.
#[derive(Clone)]
pub struct ListingBudget(Arc<Semaphore>);

impl Default for ListingBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_ENTRY_COUNT)))
    }
}

impl ListingBudget {
    /// Waits until there is room for a list of every range that `node` knows.
    pub async fn reserve_listing(&self, node: &NodeHandle) -> OwnedSemaphorePermit {
        let route_count =
            node.read_without_sync(|node| node.get_directory().get_route_count()).await;
        let permit = self.0.clone().acquire_many_owned(route_count.min(MAX_ENTRY_COUNT) as u32);
        permit.await.expect("the semaphore is never closed")
    }
}
