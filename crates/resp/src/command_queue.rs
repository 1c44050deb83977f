//! The commands of one connection from their arrival until their replies are encoded, with their deadlines and their memory.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::BytesMut;
use epochkv_kv::DeadlineTime;
use epochkv_runtime::CONNECTION_ALLOWANCE;

use super::reply::{Reply, Version};
use super::resend_guard::FailureTextBudget;
use super::task::Task;

/// The size that is reserved for an unanswered read before the connection has read any value.
const INITIAL_VALUE_ESTIMATE: usize = 256 << 10;
/// The least size that is reserved for an unanswered read.
pub const MIN_VALUE_ESTIMATE: usize = 8 << 10;
/// The size that is charged for the reply of each unanswered command. It covers an error, which cannot be refused.
pub const PRECHARGED_REPLY_SIZE: usize = 256;
/// The most unused capacity of [`CommandQueue::entries`], which [`CommandQueue::get_size`] does not count.
const MAX_SPARE_ENTRY_COUNT: usize = 32_768;

#[derive(Debug)]
enum State {
    Unanswered(Task),
    Answered(Reply),
}

#[derive(Debug)]
struct Entry {
    /// The version when the command arrived; a later `HELLO` does not change its reply.
    version: Version,
    state: State,
}

/// The commands by their sequence numbers, which count from 0 in the order of arrival.
#[derive(Debug, Default)]
pub struct CommandQueue {
    entries: VecDeque<Entry>,
    /// The sequence number of `entries[0]`.
    first_sequence: u64,
    /// All commands before this sequence number are answered, and the one with it is not.
    answered_end: u64,
    /// Each deadline, with the end of the sequence numbers that have it. The ends ascend, and all exceed `answered_end`.
    /// A deadline takes effect only once the earlier commands are answered.
    deadlines: VecDeque<(Instant, u64)>,
    /// The memory that `entries` holds.
    size: usize,
    unanswered_count: usize,
    /// The count of unanswered commands whose response can carry a value.
    expected_value_count: usize,
    /// A decaying maximum of the recent replies' sizes.
    value_estimate: Option<usize>,
    /// The time from which replies count the remaining time of a key.
    pub time: Option<DeadlineTime>,
    /// `None` if every failure keeps its text.
    pub text_budget: Option<FailureTextBudget>,
}

impl State {
    fn get_size(&self) -> usize {
        size_of::<Entry>()
            + match self {
                Self::Unanswered(task) => task.get_size(),
                Self::Answered(reply) => reply.get_size(),
            }
    }
}

impl CommandQueue {
    /// Appends a command that already has its reply.
    pub fn push_reply(&mut self, reply: Reply, version: Version) {
        self.push_entry(Entry { version, state: State::Answered(reply) });
        self.advance_answered_end();
    }

    /// Appends a command that needs the node, and returns its sequence number.
    pub fn push_task(&mut self, task: Task, version: Version, deadline: Instant) -> u64 {
        let sequence = self.get_end_sequence();
        self.deadlines.pop_back_if(|(last_deadline, _)| *last_deadline == deadline);
        self.deadlines.push_back((deadline, sequence + 1));
        self.unanswered_count += 1;
        self.expected_value_count += usize::from(task.returns_value());
        self.push_entry(Entry { version, state: State::Unanswered(task) });
        sequence
    }

    /// Moves each later deadline to `latest_deadline`.
    pub fn limit_deadlines(&mut self, latest_deadline: Instant) {
        for (deadline, _) in &mut self.deadlines {
            *deadline = latest_deadline.min(*deadline);
        }
    }

    /// Returns the sequence number of the next command.
    pub fn get_end_sequence(&self) -> u64 {
        self.first_sequence + self.entries.len() as u64
    }

    /// Returns the sequence number and the deadline of the oldest unanswered command.
    pub fn find_oldest_task(&self) -> Option<(u64, Instant)> {
        self.deadlines.front().map(|&(deadline, _)| (self.answered_end, deadline))
    }

    /// Returns the sequence number before which all unanswered commands have reached their deadline at `now`.
    pub fn get_expired_end(&self, now: Instant) -> u64 {
        let expired = self.deadlines.iter().take_while(|(deadline, _)| *deadline <= now);
        expired.last().map_or(0, |&(_, end_sequence)| end_sequence)
    }

    /// Returns the command with `sequence`, unless it is answered.
    pub fn find_task(&self, sequence: u64) -> Option<&Task> {
        match &self.entries.get(sequence.checked_sub(self.first_sequence)? as usize)?.state {
            State::Unanswered(task) => Some(task),
            State::Answered(_) => None,
        }
    }

    /// Returns the unanswered command with `sequence`.
    pub fn get_task(&self, sequence: u64) -> &Task {
        self.find_task(sequence).unwrap_or_else(|| panic!("command {sequence} is already answered"))
    }

    /// Answers the command with `sequence`, and returns whether it has failed.
    ///
    /// A reply above [`PRECHARGED_REPLY_SIZE`] that would take the queue above `max_size` is replaced by an error.
    pub fn set_reply(&mut self, sequence: u64, mut reply: Reply, max_size: usize) -> bool {
        let (task, size) = (self.get_task(sequence), reply.get_size());
        let (returns_value, is_error) = (task.returns_value(), matches!(reply, Reply::Error(_)));
        if !is_error && size > PRECHARGED_REPLY_SIZE && self.size + size > max_size {
            // A write has had its effect, so it must not be reported as refused.
            let code = if task.is_write() { "UNKNOWN" } else { "UNAVAILABLE" };
            reply = Reply::from_error(format_args!(
                "{code} a reply of {size} bytes was discarded: clients have too many unread replies"
            ));
        }
        if returns_value {
            let decayed = self.value_estimate.map_or(0, |estimate| estimate - estimate / 16);
            self.value_estimate = Some(size.max(decayed).max(MIN_VALUE_ESTIMATE));
            self.expected_value_count -= 1;
        }
        self.unanswered_count -= 1;
        let is_failure = reply.is_failure();
        let state = &mut self.entries[(sequence - self.first_sequence) as usize].state;
        self.size -= state.get_size();
        *state = State::Answered(reply);
        self.size += state.get_size();
        self.advance_answered_end();
        is_failure
    }

    /// Encodes the leading replies until `output` has `max_output_size` bytes.
    pub fn encode_replies(&mut self, output: &mut BytesMut, max_output_size: usize) {
        while output.len() < max_output_size
            && let Some(Entry { version, state }) = self.entries.front_mut()
            && let size = state.get_size()
            && let State::Answered(reply) = state
        {
            if let Some(budget) = &mut self.text_budget {
                budget.shorten_failure(reply);
            }
            reply.encode(*version, output);
            self.size -= size;
            self.entries.pop_front();
            self.first_sequence += 1;
        }
        if self.entries.capacity() - self.entries.len() > MAX_SPARE_ENTRY_COUNT {
            self.entries.shrink_to(self.entries.len() + MAX_SPARE_ENTRY_COUNT / 2);
        }
        if self.entries.is_empty() {
            self.entries.shrink_to(CONNECTION_ALLOWANCE / size_of::<Entry>());
            self.deadlines.shrink_to(CONNECTION_ALLOWANCE / size_of::<Entry>());
        }
    }

    /// Returns the count of commands whose replies have not been encoded.
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_unanswered_count(&self) -> usize {
        self.unanswered_count
    }

    /// Returns the memory that the commands and replies hold.
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Returns the expected size of the values that have been requested and have not arrived.
    pub fn get_reserved_size(&self) -> usize {
        self.expected_value_count * self.value_estimate.unwrap_or(INITIAL_VALUE_ESTIMATE)
    }

    fn push_entry(&mut self, entry: Entry) {
        self.size += entry.state.get_size();
        if self.entries.len() == self.entries.capacity() {
            self.entries.reserve_exact(self.entries.len().min(MAX_SPARE_ENTRY_COUNT / 2));
        }
        self.entries.push_back(entry);
    }

    fn advance_answered_end(&mut self) {
        while self.answered_end < self.get_end_sequence()
            && self.find_task(self.answered_end).is_none()
        {
            self.answered_end += 1;
        }
        while self.deadlines.pop_front_if(|(_, end)| *end <= self.answered_end).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unused_capacity_stays_bounded_while_replies_accumulate_and_leave() {
        let mut commands = CommandQueue::default();
        let assert_capacity = |commands: &CommandQueue| {
            let spare_count = commands.entries.capacity() - commands.entries.len();
            assert!(spare_count <= MAX_SPARE_ENTRY_COUNT, "spare_count {spare_count}");
        };
        for _ in 0..5 * MAX_SPARE_ENTRY_COUNT {
            commands.push_reply(Reply::OK, Version::Resp2);
            assert_capacity(&commands);
        }
        while commands.get_count() > 0 {
            commands.encode_replies(&mut BytesMut::new(), 1_000);
            assert_capacity(&commands);
        }
    }
}
