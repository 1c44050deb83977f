//! Runs the scans of one stream no faster than its client reads their pages.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use epochkv_kv::Scan;
use epochkv_node::{Refusal, Response};
use epochkv_runtime::{ClientMemory, NodeHandle};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::requests::scan_ranges;

/// The size that is expected of a page before the stream has had any.
const INITIAL_PAGE_ESTIMATE: usize = 1 << 20;
const MIN_PAGE_ESTIMATE: usize = 4 << 10;
/// A scan that has waited for this time is refused, because its client has probably given up.
const MAX_WAIT: Duration = Duration::from_secs(4);

/// Dropping the queue stops its scans.
pub struct ScanQueue {
    node: NodeHandle,
    memory: ClientMemory,
    waiting: VecDeque<(u64, Scan, Instant)>,
    running: FuturesUnordered<BoxFuture<'static, (u64, Response)>>,
    /// A decaying maximum of the recent pages' sizes.
    page_estimate: usize,
}

impl ScanQueue {
    pub fn new(node: NodeHandle, memory: ClientMemory) -> Self {
        let (waiting, running) = Default::default();
        Self { node, memory, waiting, running, page_estimate: INITIAL_PAGE_ESTIMATE }
    }

    pub fn push_scan(&mut self, tag: u64, scan: Scan) {
        self.waiting.push_back((tag, scan, Instant::now()));
    }

    /// Starts the scans whose pages are expected to fit. One always runs unless the stream has unsent responses.
    pub fn start_scans(&mut self, has_unsent_responses: bool) {
        while !self.waiting.is_empty()
            && (self.has_room() || (self.running.is_empty() && !has_unsent_responses))
            && let Some((tag, scan, arrived_at)) = self.waiting.pop_front()
        {
            let (node, memory) = (self.node.clone(), self.memory.clone());
            let run_scan = async move {
                match arrived_at.elapsed() < MAX_WAIT {
                    true => (tag, scan_ranges(&node, &memory, scan).await),
                    false => (tag, Response::Refused(Refusal::Overloaded)),
                }
            };
            self.running.push(run_scan.boxed());
        }
        if self.waiting.is_empty() {
            self.waiting.shrink_to(16);
        }
    }

    fn has_room(&self) -> bool {
        let expected_bytes = (self.running.len() + 1) * self.page_estimate;
        expected_bytes <= self.memory.get_room_bytes()
            && expected_bytes + self.memory.get_transfer_bytes()
                <= self.memory.get_budget_bytes() / 16
    }

    /// Waits for a running scan, and returns `None` if there is none. Cancelling the future loses no response.
    pub async fn receive_response(&mut self) -> Option<(u64, Response)> {
        let (tag, response) = self.running.next().await?;
        if let Response::Scan(_) = response {
            let decayed = self.page_estimate - self.page_estimate / 4;
            self.page_estimate = response.get_size().max(decayed).max(MIN_PAGE_ESTIMATE);
        }
        Some((tag, response))
    }
}
