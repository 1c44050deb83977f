//! Holds one connection's requests while the node does not admit them.
//!
//! It is for clients that neither limit their rate nor retry a refusal. A Redis pipeline arrives at once, so it exceeds
//! any limit of the queue, and one refused command fails all of it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use epochkv_node::Request;
use tokio_util::sync::CancellationToken;

use super::{NodeHandle, ResponseSink};

/// The time after which waiting requests are refused. It is far below the lifetime of a request ID.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(4);
/// The time without any admission after which they are refused earlier.
pub(super) const MAX_STALL: Duration = Duration::from_millis(800);

/// The requests of one connection that wait for admission.
pub struct Submitter {
    node: NodeHandle,
    sink: ResponseSink,
    waiting: VecDeque<(u64, Request)>,
    waiting_since: Instant,
    /// The time of the last admission, or `waiting_since` if that is later.
    stalled_since: Instant,
    shutdown: CancellationToken,
}

impl Submitter {
    /// The time between calls of [`Self::submit_requests`] while requests wait.
    pub const RETRY_INTERVAL: Duration = Duration::from_millis(10);

    /// Creates a submitter whose responses go to `sink`. After `shutdown` no request waits, so that each has a response
    /// before the node exits.
    pub fn new(node: NodeHandle, sink: ResponseSink, shutdown: CancellationToken) -> Self {
        let now = Instant::now();
        Self {
            node,
            sink,
            waiting: VecDeque::new(),
            waiting_since: now,
            stalled_since: now,
            shutdown,
        }
    }

    /// Submits the waiting requests, then those of `take_requests` if none is left. Returns whether any wait.
    pub fn submit_requests(
        &mut self,
        now: Instant,
        take_requests: impl FnOnce() -> Vec<(u64, Request)>,
    ) -> bool {
        self.submit_waiting(now);
        if self.waiting.is_empty() {
            self.waiting = take_requests().into();
            (self.waiting_since, self.stalled_since) = (now, now);
            self.submit_waiting(now);
        }
        !self.waiting.is_empty()
    }

    /// Removes the waiting requests whose tags are below `end_tag`, and returns those tags. They get no response.
    pub fn withdraw_requests(&mut self, end_tag: u64) -> Vec<u64> {
        let tags = self.waiting.iter().map(|&(tag, _)| tag).filter(|&tag| tag < end_tag).collect();
        self.waiting.retain(|&(tag, _)| tag >= end_tag);
        tags
    }

    fn submit_waiting(&mut self, now: Instant) {
        if self.waiting.is_empty() {
            return;
        }
        let waiting_count = self.waiting.len();
        self.node.submit_admitted(&mut self.waiting, &self.sink);
        if self.waiting.len() < waiting_count {
            self.stalled_since = now;
        }
        let deadline = (self.waiting_since + MAX_WAIT).min(self.stalled_since + MAX_STALL);
        if now >= deadline || self.shutdown.is_cancelled() {
            self.node.submit(self.waiting.drain(..), &self.sink);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochkv_node::{Intake, Refusal, Response};

    use super::super::handle::Inputs;
    use super::*;
    use crate::ResponseReceiver;

    const REQUEST_COUNT: u64 = 20_000;

    fn create_node() -> NodeHandle {
        let poll = mio::Poll::new().unwrap();
        let waker = mio::Waker::new(poll.registry(), mio::Token(0)).unwrap();
        NodeHandle::new(Arc::new(waker), None, 0)
    }

    fn create_requests(count: u64) -> Vec<(u64, Request)> {
        (0..count).map(|tag| (tag, Request::Get("key".into()))).collect()
    }

    /// Offers a pipeline to a node whose queue holds 1,000, and checks that some wait and none is refused.
    fn submit_to_slow_node(now: Instant) -> (Submitter, ResponseReceiver) {
        let node = create_node();
        node.take_inputs(
            &mut Inputs::default(),
            Intake { max_queue_length: 1_000, ..Intake::default() },
        );
        let (sink, mut receiver) =
            NodeHandle::create_response_channel(&node.get_memory_budget().create_account());
        let mut submitter = Submitter::new(node, sink, CancellationToken::new());
        assert!(submitter.submit_requests(now, || create_requests(REQUEST_COUNT)));
        assert_eq!(receiver.take_available(), []);
        (submitter, receiver)
    }

    #[test]
    fn pipeline_above_the_queue_limit_reaches_the_node_whole_and_in_order() {
        let now = Instant::now();
        let (mut submitter, mut receiver) = submit_to_slow_node(now);
        let mut inputs = Inputs::default();
        while submitter.node.take_inputs(&mut inputs, Intake::default()) > 0 {}
        assert!(!submitter.submit_requests(now, Vec::new));
        while submitter.node.take_inputs(&mut inputs, Intake::default()) > 0 {}
        assert!(inputs.requests.iter().map(|(_, caller)| caller.tag).eq(0..REQUEST_COUNT));
        assert_eq!(receiver.take_available(), []);
    }

    #[test]
    fn requests_are_refused_after_the_longest_wait() {
        let now = Instant::now();
        let (mut submitter, mut receiver) = submit_to_slow_node(now);
        assert!(!submitter.submit_requests(now + MAX_WAIT, Vec::new));
        let expected = (REQUEST_COUNT - 1, Response::Refused(Refusal::Saturated));
        assert_eq!(receiver.take_available().last(), Some(&expected));
    }

    #[test]
    fn requests_wait_beyond_the_stall_limit_only_while_others_are_admitted() {
        let node = create_node();
        let (sink, mut receiver) =
            NodeHandle::create_response_channel(&node.get_memory_budget().create_account());
        let mut submitter = Submitter::new(node, sink, CancellationToken::new());
        let start = Instant::now();
        // The node's queue fills, and admits nothing until the core thread takes from it.
        assert!(submitter.submit_requests(start, || create_requests(100_000)));
        submitter.node.take_inputs(&mut Inputs::default(), Intake::default());
        assert!(submitter.submit_requests(start + MAX_STALL, Vec::new));
        assert!(submitter.submit_requests(start + MAX_STALL * 3 / 2, Vec::new));
        assert_eq!(receiver.take_available(), []);
        assert!(!submitter.submit_requests(start + MAX_STALL * 2, Vec::new));
        assert!(!receiver.take_available().is_empty());
    }

    #[test]
    fn no_request_waits_after_the_shutdown() {
        let now = Instant::now();
        let (mut submitter, mut receiver) = submit_to_slow_node(now);
        submitter.shutdown.cancel();
        assert!(!submitter.submit_requests(now, Vec::new));
        assert!(!receiver.take_available().is_empty());
    }
}
