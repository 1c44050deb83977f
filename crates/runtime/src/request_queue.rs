//! The requests that wait for the core thread, with one queue per connection.
//!
//! The connections take turns, and each has an equal share of the queue's length. So a connection that sends more than
//! the node can serve delays and loses only its own requests, and of those first its reads.

use epochkv_client::ReadShedder;
use epochkv_node::{FairQueue, Intake, Request};

use super::responses::Caller;

#[derive(Default)]
pub struct RequestQueue {
    /// By client ID.
    queues: FairQueue<u32, (Request, Caller)>,
    read_shedder: ReadShedder,
}

impl RequestQueue {
    pub fn get_length(&self) -> usize {
        self.queues.get_length()
    }

    /// Returns whether `request` of the connection `client_id` may join the queue. Otherwise it is
    /// [`epochkv_node::Refusal::Saturated`].
    pub fn admit_request(&mut self, request: &Request, client_id: u32, intake: Intake) -> bool {
        if self.get_length() < intake.max_read_queue_length.min(intake.max_queue_length) {
            return true;
        }
        // A connection below its share sees the length that the queue would have if all were like it.
        let uniform_length =
            self.queues.get_client_length(client_id) * self.queues.get_client_count();
        let length = self.get_length().min(uniform_length);
        if !intake.admits_to_queue(request, length) {
            return false;
        }
        if request.has_effect() || request.has_priority() {
            self.read_shedder.record_write();
            return true;
        }
        length < intake.max_read_queue_length || self.read_shedder.admit_read()
    }

    pub fn push_request(&mut self, request: Request, caller: Caller) {
        self.queues.push_back(caller.sink.get_client_id(), (request, caller));
    }

    /// Moves up to `count` requests to `requests`. Abandoned reads end here.
    pub fn take_requests(&mut self, requests: &mut Vec<(Request, Caller)>, count: usize) {
        self.queues.pop_items(count, |(request, caller)| {
            if request.has_effect() || !caller.sink.is_abandoned() {
                requests.push((request, caller));
            }
        });
    }

    /// Removes each connection's first requests while `is_expired` holds, and passes their callers to `refuse`.
    pub fn remove_oldest(
        &mut self,
        is_expired: impl Fn(&Caller) -> bool,
        mut refuse: impl FnMut(Caller),
    ) {
        self.queues
            .remove_oldest(|_, (_, caller)| is_expired(caller), |(_, caller)| refuse(caller));
    }
}
