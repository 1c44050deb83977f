//! What one connection and one call hold in unanswered requests and unsent responses.
//!
//! A response's size is not known when its request is admitted, so a limit on the request count
//! alone would let a client that stops reading hold gigabytes of values. Past the byte limit, large
//! responses are therefore discarded and replaced by an outcome that makes the client retry.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use epochkv_client::proto::{OperationResult, request::Operation};
use epochkv_client::{Refusal, RefusalReason};
use epochkv_node::{Response, SMALL_PAYLOAD_BYTES};
use epochkv_runtime::{Awaited, Charge, ClientMemory};
use parking_lot::Mutex;

/// The size of a connection's unsent responses above which large ones are discarded.
const MAX_UNSENT_BYTES: usize = 32 << 20;
/// What an open call counts for: its task, its headers and tonic's two buffers.
pub const CALL_OVERHEAD: usize = 20 << 10;

/// What one operation of a transaction, or one leg of a hold, counts for beside its keys and values.
pub const ELEMENT_OVERHEAD: usize = 512;

/// Returns what the operations or legs of a request count for.
pub fn get_element_size(operation: &Operation) -> usize {
    operation.get_element_count() * ELEMENT_OVERHEAD
}

/// A total that is the sum of its [`Reservation`]s.
#[derive(Clone, Default)]
pub struct Counter(Arc<AtomicUsize>);

impl Counter {
    pub fn get_total(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    pub fn reserve(&self, amount: usize) -> Reservation {
        let mut reservation = Reservation { counter: self.clone(), amount: 0 };
        reservation.increase(amount);
        reservation
    }
}

/// A share of a [`Counter`], which dropping returns.
pub struct Reservation {
    counter: Counter,
    amount: usize,
}

impl Reservation {
    pub fn get_amount(&self) -> usize {
        self.amount
    }

    pub fn increase(&mut self, amount: usize) {
        self.amount += amount;
        self.counter.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn decrease(&mut self, amount: usize) {
        self.amount -= amount;
        self.counter.0.fetch_sub(amount, Ordering::Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.decrease(self.amount);
    }
}

/// What the calls of one connection hold together.
#[derive(Clone)]
pub struct ConnectionBudget {
    pub memory: ClientMemory,
    /// The open `Execute` streams.
    pub streams: Counter,
    /// The streamed requests whose response has not been sent.
    pub requests: Counter,
}

impl ConnectionBudget {
    pub fn new(memory: ClientMemory) -> Self {
        Self { memory, streams: Counter::default(), requests: Counter::default() }
    }
}

/// Returns `response`, or its replacement if it does not fit, with the size to charge.
pub fn fit_response(response: Response, memory: &ClientMemory) -> (Response, usize) {
    let size = response.get_size();
    let fits = size <= SMALL_PAYLOAD_BYTES
        || (memory.get_transfer_bytes() < MAX_UNSENT_BYTES && memory.request_room(size));
    match &response {
        _ if !fits => (response.into_discarded(), 0),
        // These take the place of the request's larger charge, so they always fit.
        Response::Transaction(result) => {
            let result_size = result.operations.len() * size_of::<OperationResult>();
            (response, size + result_size)
        }
        _ => (response, size),
    }
}

/// Returns the refusal of something for which the connection has no room.
pub fn create_memory_refusal(size: usize) -> Refusal {
    let message = format!("the node's client buffers have no room for {size} bytes");
    Refusal::new(RefusalReason::Overloaded, message)
}

/// The charge of one call that tonic serves. It ends when the call, its response and its request at the node have.
#[derive(Clone)]
pub struct CallMemory {
    pub client: ClientMemory,
    charge: Arc<Mutex<Charge>>,
    base_size: usize,
}

impl CallMemory {
    /// Charges a new call, and `extra_size` beside its overhead.
    pub fn new(client: ClientMemory, extra_size: usize) -> Result<Self, Refusal> {
        let base_size = CALL_OVERHEAD + extra_size;
        if !client.request_room(base_size) {
            return Err(create_memory_refusal(base_size));
        }
        let charge = Arc::new(Mutex::new(client.create_charge(base_size, Awaited::Client)));
        Ok(Self { client, charge, base_size })
    }

    /// Returns the charge that the accept loop attached to `request`.
    pub fn from_request<T>(request: &tonic::Request<T>) -> Self {
        request.extensions().get::<Self>().expect("every call has a charge").clone()
    }

    /// Covers a request message. tonic keeps its buffer for the rest of the call.
    pub fn record_message(&self, size: usize) {
        let mut charge = self.charge.lock();
        let size = charge.get_size().max(self.base_size + size);
        charge.set_size(size);
    }

    /// Covers the decoded operations or legs of the request.
    pub fn charge_elements(&self, size: usize) -> Result<(), Refusal> {
        if size > 0 && !self.client.request_room(size) {
            return Err(create_memory_refusal(size));
        }
        self.charge.lock().increase(size);
        Ok(())
    }

    /// Notes that the request has been received whole, and waits for the node.
    pub fn record_submission(&self) {
        self.charge.lock().set_awaited(Awaited::Node);
    }

    /// Replaces the request by a response of `size` that waits for the client.
    pub fn record_response(&self, size: usize) {
        let mut charge = self.charge.lock();
        charge.set_size(self.base_size + size);
        charge.set_awaited(Awaited::Client);
    }
}

#[cfg(test)]
mod tests {
    use epochkv_kv::{ReadResult, WriteResult, WriteStatus};
    use epochkv_runtime::MemoryBudget;

    use super::*;

    #[test]
    fn full_budget_discards_only_large_responses_and_never_refuses_a_write() {
        let create_read = |size| Response::Get(ReadResult::new(Some(vec![0; size].into()), 1));
        let large_write = Response::Write(WriteResult {
            status: WriteStatus::Applied,
            version: 2,
            was_present: true,
            counter: None,
            previous_value: Some(vec![0; 2000].into()),
        });
        let memory = MemoryBudget::new(8 * MAX_UNSENT_BYTES).create_account();
        let charge = memory.create_charge(MAX_UNSENT_BYTES, Awaited::Client);
        assert_eq!(fit_response(create_read(10), &memory), (create_read(10), 10));
        assert_eq!(
            fit_response(create_read(2000), &memory).0,
            Response::Refused(epochkv_node::Refusal::Overloaded)
        );
        assert_eq!(fit_response(large_write, &memory).0, Response::Unknown);
        drop(charge);
        assert_eq!(fit_response(create_read(2000), &memory), (create_read(2000), 2000));
    }
}
