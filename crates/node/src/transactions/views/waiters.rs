//! The requests that a replica has ordered or confirmed, and whose answers depend on queued entries.

use bytes::Bytes;
use epochkv_consensus::{RangeId, Release};
use epochkv_kv::{ReadResult, ScanPage};

use super::{ViewId, Views};
use crate::transactions::NodeParts;
use crate::{Refusal, Request, Response};

/// A request that waits until the cursor has passed an entry.
#[derive(Debug)]
pub(super) enum Waiter {
    /// The entry is its command.
    Write { request_number: u64 },
    /// It returns the state after the entry.
    Get { request_number: u64 },
    /// The scan with this index has the state after the entry.
    Scan { scan_index: usize },
}

#[derive(Debug)]
pub(super) struct WaitingScan {
    request_number: u64,
    /// From the records of the store.
    page: ScanPage,
    /// The count of the keys with queues in the page's interval.
    key_count: usize,
    /// The states of those that are known.
    states: Vec<(Bytes, ReadResult)>,
}

impl WaitingScan {
    /// Returns the memory that it takes while it waits. Keys and states share theirs with the views.
    pub fn get_size(&self) -> usize {
        let sizes = self
            .page
            .entries
            .iter()
            .map(|entry| size_of_val(entry) + entry.key.len() + entry.value.len());
        sizes.sum::<usize>() + self.key_count * size_of::<(Bytes, ReadResult)>()
    }
}

fn finish_request(request_number: u64, response: Response, parts: &mut NodeParts) {
    parts.requests.finish_request(request_number, response, Release::Immediately, parts.context);
}

impl Views {
    /// Makes `waiter` wait for the last entry of the view `id`.
    pub(super) fn add_waiter(&mut self, id: ViewId, waiter: Waiter) {
        let view = &mut self.views[id];
        let position = view.queue.get_positions().next_back().expect("the key has a queue");
        view.waiters.push_back((position, waiter));
        self.mark_changed(id);
    }

    pub(super) fn answer_waiters(&mut self, id: ViewId, parts: &mut NodeParts) {
        let cursor = self.views[id].queue.get_cursor();
        while let Some((position, waiter)) =
            self.views[id].waiters.pop_front_if(|waiter| waiter.0 < cursor)
        {
            let view = &self.views[id];
            let get_state =
                || view.queue.find_state_after(position).expect("the cursor has passed the entry");
            match waiter {
                Waiter::Write { request_number } => {
                    let outcome = view
                        .queue
                        .compute_evaluation(position)
                        .outcome
                        .expect("a passed command has an outcome");
                    let NodeParts { requests, context, .. } = parts;
                    requests.finish_command(
                        request_number,
                        outcome.into(),
                        Release::Immediately,
                        context,
                    );
                }
                Waiter::Get { request_number } => {
                    finish_request(request_number, Response::Get(get_state()), parts)
                }
                Waiter::Scan { scan_index } => self.add_scan_state(
                    view.range,
                    scan_index,
                    (view.copy_key(), get_state()),
                    parts,
                ),
            }
        }
    }

    /// Completes `page`, which the records of `range` give for the scan `request_number`, from the queues in its interval.
    pub(super) fn start_scan(
        &mut self,
        range: RangeId,
        request_number: u64,
        mut page: ScanPage,
        parts: &mut NodeParts,
    ) {
        let Some(Request::Scan(scan)) = parts.requests.find_request(request_number) else { return };
        let end = page.next_start.as_ref().or(scan.end.as_ref());
        let keys = self.ranges[&range].keys.iter_indexes().map(|id| (&self.views[id].key, id));
        let mut queued = Vec::from_iter(keys.filter(|&(key, id)| {
            key[..] >= scan.start
                && end.is_none_or(|end| key[..] < end[..])
                && !self.views[id].queue.get_positions().is_empty()
        }));
        queued.sort_unstable();
        // The page cannot have more entries, so it does not wait for more keys.
        if let Some(&(key, _)) = queued.get(scan.get_max_entry_count()) {
            queued.truncate(scan.get_max_entry_count());
            page.entries.retain(|entry| entry.key < key[..]);
            page.next_start = Some(Bytes::copy_from_slice(key));
        }
        let ids = Vec::from_iter(queued.into_iter().map(|(_, id)| id));
        let waiting =
            WaitingScan { request_number, page, key_count: ids.len(), states: Vec::new() };
        let response = if ids.is_empty() {
            Response::Scan(waiting.page)
        } else if ids.iter().any(|&id| self.views[id].schedule.is_stalled) {
            Response::Refused(Refusal::Unavailable)
        } else if self.scan_bytes > parts.context.get_settings().get_buffer_budget_bytes() {
            Response::Refused(Refusal::Overloaded)
        } else {
            self.scan_bytes += waiting.get_size();
            let scan_index = self.get_range_mut(range).scans.insert(waiting);
            return ids.into_iter().for_each(|id| self.add_waiter(id, Waiter::Scan { scan_index }));
        };
        finish_request(request_number, response, parts);
    }

    fn add_scan_state(
        &mut self,
        range: RangeId,
        scan_index: usize,
        state: (Bytes, ReadResult),
        parts: &mut NodeParts,
    ) {
        let scans = &mut self.get_range_mut(range).scans;
        scans[scan_index].states.push(state);
        if scans[scan_index].states.len() < scans[scan_index].key_count {
            return;
        }
        let waiting = scans.remove(scan_index);
        self.scan_bytes -= waiting.get_size();
        let WaitingScan { request_number, page, states, .. } = waiting;
        if let Some(Request::Scan(scan)) = parts.requests.find_request(request_number) {
            finish_request(
                request_number,
                Response::Scan(page.replace_states(scan, states)),
                parts,
            );
        }
    }
}
