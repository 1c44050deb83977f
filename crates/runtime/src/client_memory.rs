//! Bounds the memory that the connections of all interfaces hold in requests and responses.
//!
//! - Each connection has a small allowance of its own, so no other client can stop its ordinary requests.
//! - Above that it shares the node's budget, and may hold only as much as is still free.
//! - The connections of one IP address together leave a part of the budget to the other addresses.
//! - While a modest client is refused, the connections whose transfers have stalled are evicted.
//!
//! The frontends charge per batch. The core thread charges only large responses.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// The memory that a connection may always use.
pub const CONNECTION_ALLOWANCE: usize = 64 << 10;
/// What one unanswered request counts for: its slots in the queues and tables, and a small response.
pub const REQUEST_OVERHEAD: usize = epochkv_node::SMALL_PAYLOAD_BYTES;
/// A client with many connections may hold this multiple of what is still free, of the budget and of the connections.
pub const MAX_HELD_PER_FREE: usize = 7;

const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A connection has stalled if it has not transferred what it held this many checks ago, or [`CONNECTION_ALLOWANCE`] of it.
const STALL_CHECK_COUNT: u32 = 3;

#[derive(Debug)]
struct Pool {
    limit_bytes: usize,
    /// The total of all connections above their allowances.
    used_bytes: AtomicUsize,
    /// How often a client that held little was refused.
    starvation_count: AtomicUsize,
    eviction_count: AtomicUsize,
    last_client_id: AtomicU32,
    /// The part of `used_bytes` that the connections of each IP address hold.
    address_bytes: Mutex<HashMap<IpAddr, Weak<AtomicUsize>>>,
}

/// Reads a total of charges. One thread's release can overtake another's charge, and the total is then briefly negative.
fn load_total_bytes(total_bytes: &AtomicUsize) -> usize {
    total_bytes.load(Relaxed).cast_signed().max(0).cast_unsigned()
}

impl Pool {
    fn get_used_bytes(&self) -> usize {
        load_total_bytes(&self.used_bytes)
    }
}

/// The memory that all connections of a node share.
#[derive(Clone, Debug)]
pub struct MemoryBudget(Arc<Pool>);

impl MemoryBudget {
    /// Creates a budget of `limit_bytes` above the connections' allowances.
    pub fn new(limit_bytes: usize) -> Self {
        let (used_bytes, starvation_count, eviction_count, last_client_id) = Default::default();
        Self(Arc::new(Pool {
            limit_bytes,
            used_bytes,
            starvation_count,
            eviction_count,
            last_client_id,
            address_bytes: Mutex::default(),
        }))
    }

    /// Returns an account that belongs to no IP address.
    pub fn create_account(&self) -> ClientMemory {
        self.create_account_with(None)
    }

    /// Returns the account of a new connection from `address`.
    pub fn create_connection_account(&self, address: IpAddr) -> ClientMemory {
        let mut totals = self.0.address_bytes.lock();
        if totals.len() == totals.capacity() {
            totals.retain(|_, total| total.strong_count() > 0);
        }
        let total = totals.get(&address).and_then(Weak::upgrade).unwrap_or_default();
        totals.insert(address, Arc::downgrade(&total));
        self.create_account_with(Some(total))
    }

    fn create_account_with(&self, address_bytes: Option<Arc<AtomicUsize>>) -> ClientMemory {
        let (held_bytes, transfer_bytes, transferred_bytes, eviction) = Default::default();
        ClientMemory(Arc::new(Account {
            pool: self.0.clone(),
            id: self.0.last_client_id.fetch_add(1, Relaxed).wrapping_add(1),
            held_bytes,
            address_bytes,
            transfer_bytes,
            transferred_bytes,
            refusal_count: AtomicUsize::new(0),
            eviction,
        }))
    }

    /// Returns the size that [`Self::new`] set.
    pub fn get_limit_bytes(&self) -> usize {
        self.0.limit_bytes
    }

    /// Returns what the connections hold above their allowances.
    pub fn get_used_bytes(&self) -> usize {
        self.0.get_used_bytes()
    }

    /// Returns the count of connections that were closed to free memory.
    pub fn get_eviction_count(&self) -> usize {
        self.0.eviction_count.load(Relaxed)
    }
}

#[derive(Debug)]
struct Account {
    pool: Arc<Pool>,
    id: u32,
    held_bytes: AtomicUsize,
    /// The entry of the connection's address in [`Pool::address_bytes`].
    address_bytes: Option<Arc<AtomicUsize>>,
    /// The part of `held_bytes` that waits for the client, and the total that has ever left that part.
    transfer_bytes: AtomicUsize,
    transferred_bytes: AtomicUsize,
    refusal_count: AtomicUsize,
    eviction: CancellationToken,
}

impl Account {
    /// Returns how much of `free_bytes` the connection's address may take.
    fn limit_to_address_share(&self, free_bytes: usize) -> usize {
        self.address_bytes.as_deref().map_or(free_bytes, |address_bytes| {
            (MAX_HELD_PER_FREE * free_bytes).saturating_sub(load_total_bytes(address_bytes))
                / (MAX_HELD_PER_FREE + 1)
        })
    }

    /// Adds `size`, or subtracts it if it has wrapped.
    fn add_address_bytes(&self, size: usize) {
        if let Some(address_bytes) = &self.address_bytes {
            address_bytes.fetch_add(size, Relaxed);
        }
    }
}

/// One connection's account with the [`MemoryBudget`].
#[derive(Clone, Debug)]
pub struct ClientMemory(Arc<Account>);

/// Who has to act for a [`Charge`] to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// The node has to answer a request.
    Node,
    /// The client has to send the rest of a request, or to read a response.
    Client,
}

impl ClientMemory {
    /// Returns a number that distinguishes the connection from the other open ones.
    pub fn get_id(&self) -> u32 {
        self.0.id
    }

    /// Returns the size of the node's whole budget.
    pub fn get_budget_bytes(&self) -> usize {
        self.0.pool.limit_bytes
    }

    /// Returns what all connections of the node hold above their allowances.
    pub fn get_total_used_bytes(&self) -> usize {
        self.0.pool.get_used_bytes()
    }

    /// Returns the size of the charges that await the client.
    pub fn get_transfer_bytes(&self) -> usize {
        self.0.transfer_bytes.load(Relaxed)
    }

    /// Returns whether the connection uses the shared budget.
    pub fn exceeds_allowance(&self) -> bool {
        self.0.held_bytes.load(Relaxed) > CONNECTION_ALLOWANCE
    }

    /// Returns the part of the budget that is free for the connection's address. An eighth stays for the charges that
    /// cannot be refused.
    pub fn get_free_bytes(&self) -> usize {
        let limit_bytes = self.get_budget_bytes();
        let used_bytes = self.get_total_used_bytes();
        self.0.limit_to_address_share((limit_bytes - limit_bytes / 8).saturating_sub(used_bytes))
    }

    /// Returns how much more the connection may hold.
    pub fn get_room_bytes(&self) -> usize {
        let held_bytes = self.0.held_bytes.load(Relaxed);
        let shared_bytes = self.get_free_bytes().saturating_sub(held_bytes) / 2;
        shared_bytes.max(CONNECTION_ALLOWANCE.saturating_sub(held_bytes))
    }

    /// Returns whether the connection may hold `size` more. Otherwise the caller must refuse something.
    pub fn request_room(&self, size: usize) -> bool {
        let has_room = size <= self.get_room_bytes();
        if !has_room {
            self.record_refusal();
        }
        has_room
    }

    /// Notes that something was refused for lack of room.
    pub fn record_refusal(&self) {
        self.0.refusal_count.fetch_add(1, Relaxed);
        if self.0.held_bytes.load(Relaxed) <= self.get_budget_bytes() / 16 {
            self.0.pool.starvation_count.fetch_add(1, Relaxed);
        }
    }

    /// Ends once `is_stalled` has held at consecutive checks, for as long as a connection may stall, and this connection has
    /// been refused something since the previous check.
    pub async fn wait_for_stalled_stream(&self, is_stalled: impl Fn() -> bool) {
        let mut check_count = 0;
        loop {
            let refusal_count = self.0.refusal_count.load(Relaxed);
            tokio::time::sleep(STALL_CHECK_INTERVAL).await;
            check_count = if is_stalled() { check_count + 1 } else { 0 };
            if check_count >= STALL_CHECK_COUNT
                && self.0.refusal_count.load(Relaxed) != refusal_count
            {
                return;
            }
        }
    }

    /// Counts `size` as transferred in the check for a stall, without releasing a charge.
    pub fn record_progress(&self, size: usize) {
        self.0.transferred_bytes.fetch_add(size, Relaxed);
    }

    /// Charges `size`, whether or not there is room.
    pub fn create_charge(&self, size: usize, awaited: Awaited) -> Charge {
        let mut charge = Charge { client: self.clone(), size: 0, awaited };
        charge.increase(size);
        charge
    }

    /// Runs the future that serves the connection. Returns `None`, and drops that future, at an eviction.
    pub async fn run_until_evicted<F: Future>(&self, connection: F) -> Option<F::Output> {
        tokio::select! {
            biased;
            () = self.0.eviction.cancelled() => {}
            output = connection => return Some(output),
            () = self.wait_for_stall() => {}
        }
        self.0.pool.eviction_count.fetch_add(1, Relaxed);
        tracing::debug!(client = self.0.id, "closed a connection to free memory");
        None
    }

    /// Ends when the connection holds shared memory, has stalled, and another client has been refused meanwhile.
    async fn wait_for_stall(&self) {
        let Account { pool, transferred_bytes, .. } = &*self.0;
        loop {
            let target_bytes = transferred_bytes.load(Relaxed)
                + self.get_transfer_bytes().min(CONNECTION_ALLOWANCE);
            let starvation_count = pool.starvation_count.load(Relaxed);
            for check_count in 1.. {
                tokio::time::sleep(STALL_CHECK_INTERVAL).await;
                if transferred_bytes.load(Relaxed) >= target_bytes || !self.exceeds_allowance() {
                    break;
                }
                if check_count >= STALL_CHECK_COUNT
                    && pool.starvation_count.load(Relaxed) != starvation_count
                {
                    return;
                }
            }
        }
    }
}

/// A part of what a connection holds. Dropping it releases that part.
#[derive(Debug)]
pub struct Charge {
    client: ClientMemory,
    size: usize,
    awaited: Awaited,
}

/// Returns the part of `size` that the shared budget covers, if `other_bytes` are held beside it.
fn compute_shared_size(other_bytes: usize, size: usize) -> usize {
    (other_bytes + size).saturating_sub(CONNECTION_ALLOWANCE).min(size)
}

impl Charge {
    /// Returns the charged size.
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Adds `size`. If that takes the node above its budget, the connection is evicted.
    pub fn increase(&mut self, size: usize) {
        if size == 0 {
            return;
        }
        let account = &*self.client.0;
        self.size += size;
        if self.awaited == Awaited::Client {
            account.transfer_bytes.fetch_add(size, Relaxed);
        }
        let shared_size = compute_shared_size(account.held_bytes.fetch_add(size, Relaxed), size);
        if shared_size > 0 {
            account.pool.used_bytes.fetch_add(shared_size, Relaxed);
            account.add_address_bytes(shared_size);
            if account.pool.get_used_bytes() > account.pool.limit_bytes {
                account.eviction.cancel();
            }
        }
    }

    /// Adds as much of `max_size` as leaves a sixteenth of the budget free and is within the address's share,
    /// and returns that size. It never evicts.
    pub fn increase_within_budget(&mut self, max_size: usize) -> usize {
        debug_assert_eq!(self.awaited, Awaited::Node);
        let account @ Account { pool, held_bytes, .. } = &*self.client.0;
        let max_used_bytes = (pool.limit_bytes - pool.limit_bytes / 16).cast_signed();
        let max_shared_size = compute_shared_size(held_bytes.load(Relaxed), max_size);
        let mut shared_size = 0;
        // The check and the update are atomic, so that two threads cannot take the same free memory.
        let _ = pool.used_bytes.fetch_update(Relaxed, Relaxed, |used_bytes| {
            let free_bytes = (max_used_bytes - used_bytes.cast_signed()).max(0).cast_unsigned();
            shared_size = max_shared_size.min(account.limit_to_address_share(free_bytes));
            (shared_size > 0).then(|| used_bytes.wrapping_add(shared_size))
        });
        let size = max_size - max_shared_size + shared_size;
        // The core thread may have changed `held_bytes` since the load.
        let final_shared_size = compute_shared_size(held_bytes.fetch_add(size, Relaxed), size);
        if final_shared_size != shared_size {
            pool.used_bytes.fetch_add(final_shared_size.wrapping_sub(shared_size), Relaxed);
        }
        account.add_address_bytes(final_shared_size);
        self.size += size;
        size
    }

    /// Releases `size`.
    pub fn decrease(&mut self, size: usize) {
        if size == 0 {
            return;
        }
        let account = &*self.client.0;
        self.size -= size;
        if self.awaited == Awaited::Client {
            account.transfer_bytes.fetch_sub(size, Relaxed);
            account.transferred_bytes.fetch_add(size, Relaxed);
        }
        let shared_size =
            compute_shared_size(account.held_bytes.fetch_sub(size, Relaxed) - size, size);
        if shared_size > 0 {
            account.pool.used_bytes.fetch_sub(shared_size, Relaxed);
            account.add_address_bytes(shared_size.wrapping_neg());
        }
    }

    /// Increases or decreases the charge to `size`.
    pub fn set_size(&mut self, size: usize) {
        self.decrease(self.size.saturating_sub(size));
        self.increase(size - self.size);
    }

    /// Changes who has to act for the charge to end.
    pub fn set_awaited(&mut self, awaited: Awaited) {
        let size = self.size;
        self.decrease(size);
        self.awaited = awaited;
        self.increase(size);
    }

    /// Returns `buffer` as bytes that keep this charge until their last slice is dropped.
    pub fn attach_to(self, buffer: impl AsRef<[u8]> + Send + 'static) -> Bytes {
        struct ChargedBuffer<T> {
            buffer: T,
            _charge: Charge,
        }
        impl<T: AsRef<[u8]>> AsRef<[u8]> for ChargedBuffer<T> {
            fn as_ref(&self) -> &[u8] {
                self.buffer.as_ref()
            }
        }
        Bytes::from_owner(ChargedBuffer { buffer, _charge: self })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.decrease(self.size);
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    const MIB: usize = 1 << 20;

    /// Charges 1 MiB at a time for as long as there is room.
    fn fill_account(client: &ClientMemory, awaited: Awaited) -> Charge {
        let mut charge = client.create_charge(0, awaited);
        while client.get_room_bytes() >= MIB {
            charge.increase(MIB);
        }
        charge
    }

    #[test]
    fn only_memory_above_the_allowance_is_shared_until_its_last_slice_is_dropped() {
        let budget = MemoryBudget::new(MIB);
        let client = budget.create_account();
        let mut charge = client.create_charge(CONNECTION_ALLOWANCE + 100, Awaited::Node);
        charge.set_size(CONNECTION_ALLOWANCE - 10);
        let slice = client.create_charge(30, Awaited::Client).attach_to([0; 30]).slice(..1);
        assert_eq!(budget.get_used_bytes(), 20);
        drop(slice);
        assert_eq!(budget.get_used_bytes(), 0);
    }

    #[test]
    fn each_greedy_client_takes_half_of_the_rest_and_none_takes_an_allowance() {
        let budget = MemoryBudget::new(64 * MIB);
        let charges = [(); 6].map(|()| fill_account(&budget.create_account(), Awaited::Node));
        assert_eq!(charges.each_ref().map(|charge| charge.get_size() / MIB), [28, 14, 7, 3, 2, 1]);
        assert!(budget.create_account().request_room(CONNECTION_ALLOWANCE));
    }

    #[test]
    fn connections_of_one_address_leave_room_for_another_address() {
        let budget = MemoryBudget::new(256 * MIB);
        let [greedy, other] = [1, 2].map(|host| IpAddr::from([10, 0, 0, host]));
        for _ in 0..2 {
            let mut charges = [(); 100]
                .map(|()| fill_account(&budget.create_connection_account(greedy), Awaited::Node));
            assert!(budget.get_used_bytes() > 190 * MIB);
            assert!(budget.create_connection_account(other).request_room(8 * MIB));
            charges[0].increase_within_budget(256 * MIB);
            assert!(budget.create_connection_account(other).request_room(4 * MIB));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_client_is_evicted_only_once_another_is_refused() {
        let budget = MemoryBudget::new(64 * MIB);
        let [stalled, waiting] = [(); 2].map(|()| budget.create_account());
        let _charges =
            (fill_account(&stalled, Awaited::Client), fill_account(&waiting, Awaited::Node));
        let [stalled, waiting] = [stalled, waiting].map(|client| {
            tokio::spawn(async move { client.run_until_evicted(pending::<()>()).await })
        });
        tokio::time::sleep(100 * STALL_CHECK_INTERVAL).await;
        assert_eq!(budget.get_eviction_count(), 0);
        assert!(!budget.create_account().request_room(8 * MIB));
        tokio::time::sleep(100 * STALL_CHECK_INTERVAL).await;
        assert_eq!((stalled.is_finished(), waiting.is_finished()), (true, false));
    }

    #[tokio::test(start_paused = true)]
    async fn client_that_reads_a_large_backlog_is_not_evicted() {
        let budget = MemoryBudget::new(64 * MIB);
        let client = budget.create_account();
        let mut charge = client.create_charge(16 * MIB, Awaited::Client);
        let read_backlog = async {
            while charge.get_size() > 0 {
                budget.create_account().record_refusal();
                tokio::time::sleep(STALL_CHECK_INTERVAL).await;
                charge.decrease(MIB);
            }
        };
        assert_eq!(client.run_until_evicted(read_backlog).await, Some(()));
    }

    #[tokio::test]
    async fn charge_above_the_budget_evicts_its_client() {
        let client = MemoryBudget::new(MIB).create_account();
        let _charge = client.create_charge(2 * MIB, Awaited::Node);
        assert_eq!(client.run_until_evicted(pending::<()>()).await, None);
    }
}
