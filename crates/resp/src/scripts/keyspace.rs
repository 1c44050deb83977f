//! The copy of a script's keys, on which `redis.call` executes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochkv_kv::{
    Condition, DeadlineTime, Expiry, LifetimeOperation, MAX_REQUEST_ID_SIZE, MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_KEY_BYTES, MAX_TRANSACTION_RESULT_BYTES, MAX_VALUE_SIZE, Operation,
    OperationResult, ReadResult, TransactionOperation, WriteResult, WriteStatus,
};

use super::command::Access;
use crate::arguments::{CommandError, quote_argument};
use crate::catalog::{Handler, Specification};
use crate::handshake::SessionCommand;
use crate::reply::Reply;
use crate::several_keys::TransactionCommand;
use crate::writes::find_status_error;

/// The largest total size of the written values. The rest of a transaction is for its receipt, its keys and its request ID.
pub const MAX_WRITTEN_SIZE: usize = MAX_TRANSACTION_BYTES
    - MAX_VALUE_SIZE
    - 4 * MAX_TRANSACTION_KEY_BYTES
    - 32 * MAX_REQUEST_ID_SIZE;

#[derive(Clone, Debug)]
struct Entry {
    key: Bytes,
    read_version: u64,
    was_present: bool,
    state: ReadResult,
    /// How the commit gives the key the deadline of `state`. A duration starts at the commit, so a lock never ends early.
    expiry: Expiry,
}

#[derive(Clone, Debug, Default)]
pub struct Keyspace {
    /// Ascending by key.
    entries: Vec<Entry>,
    /// The time of all commands, so that no key expires during a script.
    time: DeadlineTime,
    /// Set by a command that needs the bounds of `time`, if it has none. The copies for a rollback share it.
    lacks_time: Arc<AtomicBool>,
}

impl Entry {
    fn new(key: Bytes, state: ReadResult) -> Self {
        let (read_version, was_present) = (state.version, state.value.is_some());
        Self { key, read_version, was_present, state, expiry: Expiry::Keep }
    }

    fn is_changed(&self) -> bool {
        self.state.version != self.read_version && (self.was_present || self.state.value.is_some())
    }

    fn apply_operation(&mut self, mut operation: Operation, time: &DeadlineTime) -> WriteResult {
        let new_expiry = operation.find_timed_expiry_mut().map(|expiry| {
            time.find_bounds().into_iter().for_each(|now| expiry.assign_time(now));
            *expiry
        });
        operation.apply_clock_steps(&time.steps);
        let result = operation.apply_to_state(&mut self.state);
        self.expiry = match (self.state.lifetime.find_deadline(), new_expiry) {
            (None, _) => Expiry::Never,
            (Some(_), Some(expiry)) if result.status == WriteStatus::Applied => expiry,
            (Some(_), _) => self.expiry,
        };
        result
    }

    /// Returns the operation that fails unless the key has `read_version`, and stores `state`.
    fn create_commit_operation(&self) -> Operation {
        let condition = Condition::VersionEquals(self.read_version);
        match (self.state.value.clone(), self.expiry) {
            _ if !self.is_changed() => Operation::Check { condition },
            (None, _) => Operation::Delete { condition },
            (Some(value), expiry) => {
                LifetimeOperation::Put { value, condition, returns_previous: false, expiry }.into()
            }
        }
    }
}

impl Keyspace {
    /// Returns the copy of the ascending `keys`, which have `states`.
    pub fn new(keys: &[Bytes], states: impl IntoIterator<Item = ReadResult>) -> Self {
        let entries = keys.iter().zip(states).map(|(key, state)| Entry::new(key.clone(), state));
        Self { entries: entries.collect(), ..Self::default() }
    }

    /// Sets the time of the next run.
    pub fn set_time(&mut self, time: Option<DeadlineTime>) {
        (self.time, self.lacks_time) = (time.unwrap_or_default(), Arc::default());
    }

    /// Returns whether the run has needed a time that the node lacked. Its results are then invalid.
    pub fn lacks_time(&self) -> bool {
        self.lacks_time.load(Ordering::Relaxed)
    }

    fn require_time(&self) -> Result<(), CommandError> {
        self.time.find_bounds().map(drop).ok_or_else(|| {
            self.lacks_time.store(true, Ordering::Relaxed);
            CommandError::Invalid("the node lacks the time of a majority of the clocks".into())
        })
    }

    /// Takes a later read of the key at `index`, which has found `state`.
    pub fn replace_state(&mut self, index: usize, state: ReadResult) {
        self.entries[index] = Entry::new(self.entries[index].key.clone(), state);
    }

    /// Returns whether the commit changes a key.
    pub fn has_changes(&self) -> bool {
        self.entries.iter().any(Entry::is_changed)
    }

    /// Returns whether a command has written a key. That includes an absent key that was created and deleted again.
    pub fn has_writes(&self) -> bool {
        self.entries.iter().any(|entry| entry.state.version != entry.read_version)
    }

    /// Returns whether the deadline of a key has passed, by less than `max_delay`.
    pub fn has_overdue_key(&self, max_delay: Duration) -> bool {
        let deadlines =
            self.entries.iter().filter_map(|entry| entry.state.lifetime.find_deadline());
        let mut delays_ms = deadlines.filter_map(|deadline| {
            self.time.start_ms.checked_sub(deadline.apply_steps(&self.time.steps).unix_ms)
        });
        delays_ms.any(|delay_ms| Duration::from_millis(delay_ms) < max_delay)
    }

    /// Returns the version that each key has after the commit.
    pub fn list_versions(&self) -> Vec<u64> {
        self.entries
            .iter()
            .map(|entry| entry.read_version + u64::from(entry.is_changed()))
            .collect()
    }

    /// Returns the size of the values.
    pub fn get_size(&self) -> usize {
        self.entries.iter().filter_map(|entry| entry.state.value.as_ref()).map(Bytes::len).sum()
    }

    /// Returns the size of the values that the commit stores.
    pub fn get_written_size(&self) -> usize {
        let changed_entries = self.entries.iter().filter(|entry| entry.is_changed());
        changed_entries.filter_map(|entry| entry.state.value.as_ref()).map(Bytes::len).sum()
    }

    /// Iterates over each key, with its read version and the operation that checks that and stores its change.
    pub fn iter_commit_operations(&self) -> impl Iterator<Item = (&Bytes, u64, Operation)> {
        self.entries
            .iter()
            .map(|entry| (&entry.key, entry.read_version, entry.create_commit_operation()))
    }

    /// Executes `command`, a name and its arguments, and returns the reply that Redis gives. An error means that Redis
    /// would do something else, so the script must end without effect.
    pub fn execute_command(
        &mut self,
        command: &[Bytes],
        access: Access,
    ) -> Result<Reply, CommandError> {
        let specification = match Specification::match_command(command) {
            Err(CommandError::ArgumentCount(_)) => {
                let message = "ERR Wrong number of args calling Redis command from script";
                return Ok(Reply::from_error(message));
            }
            result => result?,
        };
        if specification.handler.is_write() && access < Access::Write {
            let message = "ERR Write commands are not allowed from read-only scripts.";
            return Ok(Reply::from_error(message));
        }
        let parsed = TransactionCommand::parse_key_command(specification, &command[1..]);
        match (parsed, specification.handler, &command[1..]) {
            (Some(Ok(command)), ..) => self.apply_command(command, access),
            (Some(Err(error)), ..) if error.is_incompatibility() => Err(error),
            (Some(Err(error)), ..) => Ok(Reply::from_error(error)),
            (_, Handler::Session(SessionCommand::Time), _) => {
                self.require_time().map(|()| Reply::from_time(self.time.start_ms))
            }
            (_, Handler::Session(SessionCommand::Ping), []) => Ok(Reply::Status("PONG")),
            (_, Handler::Session(SessionCommand::Ping | SessionCommand::Echo), [text]) => {
                Ok(Reply::Bulk(text.clone()))
            }
            _ => Err(CommandError::Unsupported(
                format!("{} inside a script", specification.name.to_ascii_uppercase()),
                "a script can only read and write its declared keys",
            )),
        }
    }

    fn apply_command(
        &mut self,
        TransactionCommand { operations, format }: TransactionCommand,
        access: Access,
    ) -> Result<Reply, CommandError> {
        let indexes = (operations.iter())
            .map(|item| self.validate_operation(item, access))
            .collect::<Result<Vec<_>, _>>()?;
        let earlier_entries = operations[0].is_required.then(|| self.entries.clone());
        let (mut results, mut result_size) = (Vec::new(), 0);
        for (mut item, index) in operations.into_iter().zip(indexes) {
            let deadline = self.entries[index].state.lifetime.find_deadline();
            let reads_deadline = deadline.is_some()
                && item.operation.find_lifetime_operation().is_some_and(LifetimeOperation::is_read);
            // `GETDEL` sets the Unix time 0, which has passed on every clock.
            let expiry = item.operation.find_timed_expiry_mut();
            if reads_deadline || expiry.is_some_and(|expiry| *expiry != Expiry::from_unix_ms(0)) {
                self.require_time()?;
            }
            if (reads_deadline || item.operation.compares_duration())
                && deadline.is_some_and(|deadline| self.time.find_remaining_ms(deadline).is_none())
            {
                let message =
                    "the key's remaining time is unknown until a step of the clocks has settled";
                return Err(CommandError::Invalid(message.into()));
            }
            let result = self.entries[index].apply_operation(item.operation, &self.time);
            if item.is_required && result.status != WriteStatus::Applied {
                self.entries = earlier_entries.expect("a command requires all operations or none");
                return Ok(find_status_error(result.status).unwrap_or(Reply::Integer(0)));
            }
            result_size += result.previous_value.as_ref().map_or(0, Bytes::len);
            require_size("result_size", result_size, MAX_TRANSACTION_RESULT_BYTES)?;
            results.push(OperationResult::Exact(result));
        }
        Ok(format.format_reply(&results, Some(&self.time)))
    }

    /// Returns the index of the entry on which `item` operates, if a script with `access` may execute it.
    fn validate_operation(
        &self,
        item: &TransactionOperation,
        access: Access,
    ) -> Result<usize, CommandError> {
        if matches!(item.operation, Operation::Add { .. }) && access < Access::UpdateCounters {
            return Err(CommandError::CounterWithoutId("EVAL".into()));
        }
        (item.operation.validate_arguments())
            .map_err(|error| CommandError::Invalid(error.to_string()))?;
        self.entries.binary_search_by(|entry| entry.key.cmp(&item.key)).map_err(|_| {
            let key = quote_argument(&item.key);
            CommandError::Invalid(format!("the script uses the key {key}, which is not in KEYS"))
        })
    }
}

/// Fails if `size`, which the error calls `name`, exceeds `max_size`.
pub fn require_size(name: &str, size: usize, max_size: usize) -> Result<(), CommandError> {
    match size <= max_size {
        true => Ok(()),
        false => Err(CommandError::Invalid(format!("{name} {size} exceeds max_{name} {max_size}"))),
    }
}

#[cfg(test)]
mod tests {
    use epochkv_kv::{ClockStep, Deadline, Lifetime};

    use super::*;

    /// Executes `command` on the key `lock`, whose duration lasts from 1,000 s to 1,300 s.
    fn execute_at(time: Option<DeadlineTime>, command: &'static str) -> (Keyspace, Option<Reply>) {
        let lifetime = Lifetime::Expiring(Deadline { unix_ms: 1_300_000, ttl_ms: 300_000 });
        let state = ReadResult { value: Some("owner".into()), version: 1, lifetime };
        let mut keyspace = Keyspace::new(&["lock".into()], [state]);
        keyspace.set_time(time);
        let command = Vec::from_iter(command.split(' ').map(Bytes::from));
        let reply = keyspace.execute_command(&command, Access::Write).ok();
        (keyspace, reply)
    }

    #[test]
    fn only_commands_that_use_the_time_need_that_of_a_majority() {
        let unconfirmed = DeadlineTime { start_ms: 1_600_000, passed_ms: None, steps: Vec::new() };
        for time in [None, Some(unconfirmed)] {
            for command in ["EXPIREAT lock 1400", "SET lock 1 PX 5", "PTTL lock", "TIME"] {
                let (keyspace, reply) = execute_at(time.clone(), command);
                assert!(
                    keyspace.lacks_time() && !keyspace.has_writes() && reply.is_none(),
                    "{command}"
                );
            }
            for command in ["GET lock", "SET lock 1 KEEPTTL", "DEL lock", "GETDEL lock"] {
                let (keyspace, reply) = execute_at(time.clone(), command);
                assert!(!keyspace.lacks_time() && reply.is_some(), "{command}");
            }
        }
    }

    #[test]
    fn uncertain_step_ends_only_scripts_that_use_a_remaining_time() {
        let step = ClockStep {
            first_start_ms: 0,
            last_start_ms: 1_005_000,
            length_ms: 600_000,
            is_uncertain: true,
        };
        let time =
            DeadlineTime { start_ms: 1_610_000, passed_ms: Some(1_610_000), steps: vec![step] };
        for (command, is_refused) in [
            ("TTL lock", true),
            ("EXPIRE lock 2 LT", true),
            ("EXPIRE lock 2", false),
            ("GET lock", false),
        ] {
            let (keyspace, reply) = execute_at(Some(time.clone()), command);
            assert_eq!((reply.is_none(), keyspace.lacks_time()), (is_refused, false), "{command}");
        }
    }

    #[test]
    fn commands_compare_a_deadline_without_an_unsettled_step() {
        let steps = vec![ClockStep {
            last_start_ms: 1_005_000,
            length_ms: 600_000,
            ..ClockStep::default()
        }];
        let time = DeadlineTime { start_ms: 1_610_000, passed_ms: Some(1_610_000), steps };
        for (command, expected) in
            [("TTL lock", 290), ("EXPIRE lock 2 GT", 0), ("EXPIRE lock 2 LT", 1)]
        {
            let (_, reply) = execute_at(Some(time.clone()), command);
            assert!(
                matches!(reply, Some(Reply::Integer(actual)) if actual == expected),
                "{command}"
            );
        }
    }
}
