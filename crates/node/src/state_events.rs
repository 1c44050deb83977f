//! What the state machines emit beside the outcomes of commands.
//!
//! Voters, execution tasks, closings and followers all report here, so a consumer misses no executed change. A replica
//! that loads a snapshot or replays its own log at a start reports nothing for that. The only consumer is an event counter.

use epochkv_kv::{ApplySink, KeyChange, QueueEvent};

#[derive(Debug, Default)]
pub(crate) struct StateEvents {
    change_count: u64,
    queue_event_count: u64,
}

impl StateEvents {
    /// Adds the events of a task.
    pub fn append_events(&mut self, later: Self) {
        self.change_count += later.change_count;
        self.queue_event_count += later.queue_event_count;
    }

    /// Iterates over the event counters that are not 0, by name.
    pub fn iter_counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        [("key_change", self.change_count), ("queue_event", self.queue_event_count)]
            .into_iter()
            .filter(|&(_, count)| count > 0)
    }
}

impl ApplySink for StateEvents {
    fn push_change(&mut self, _: KeyChange) {
        self.change_count += 1;
    }

    fn push_queue_event(&mut self, _: &[u8], _: QueueEvent) {
        self.queue_event_count += 1;
    }
}
