//! Limits the memory that the writes in flight at this node can take on every replica.
//!
//! A replica executes whatever was proposed, so this is also how far it can pass its `max_data_bytes`.

use epochkv_kv::{
    Batch, Command, Condition, LifetimeOperation, MAX_BATCH_RESULT_BYTES, MAX_VALUE_SIZE,
    Operation, Part, Reservation, Store,
};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::SMALL_PAYLOAD_BYTES;
use crate::Settings;

/// An upper bound of what a request record takes beside its key, its ID and a previous value.
const RECORD_OVERHEAD_BYTES: usize = 48;

/// What one write holds of a [`WriteBudget`].
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WriteCharge {
    /// 0 for a small write.
    large_bytes: u32,
    /// Whether only the previous value makes the write large. It then does not wait for its turn in the runtime's queue.
    is_unqueued: bool,
    /// A hash of the key, if the budget counts the writes to it.
    tracked_key: Option<u32>,
}

#[derive(Debug, Default)]
pub(crate) struct WriteBudget {
    large_bytes: usize,
    /// The part of `large_bytes` in charges with [`WriteCharge::is_unqueued`].
    unqueued_bytes: usize,
    /// The count of charges with each [`WriteCharge::tracked_key`].
    tracked_keys: FxHashMap<u32, u32>,
    /// The payloads that the logs of this node's replicas retain.
    log_bytes: usize,
}

fn hash_key(key: &[u8]) -> u32 {
    xxh3_64(key) as u32
}

/// A put that applies replaces a large value, so only one record keeps it. Puts whose condition fails each keep it, and it
/// may come from another node's write that this replica has not seen yet.
fn is_conditional_swap(operation: &Operation) -> bool {
    match (operation, operation.find_lifetime_operation().map(LifetimeOperation::get_unrestricted))
    {
        (Operation::Put { condition, returns_previous: true, .. }, _)
        | (_, Some(LifetimeOperation::Put { condition, returns_previous: true, .. })) => {
            *condition != Condition::Always
        }
        // It replaces no value.
        (_, Some(LifetimeOperation::SetExpiry { returns_previous, .. })) => *returns_previous,
        _ => false,
    }
}

impl WriteCharge {
    fn with_stored_values(size: usize, stored_size: usize, tracked_key: Option<u32>) -> Self {
        Self {
            is_unqueued: size <= SMALL_PAYLOAD_BYTES,
            ..Self::new(size + stored_size, tracked_key)
        }
    }

    fn new(size: usize, tracked_key: Option<u32>) -> Self {
        let large_bytes = if size > SMALL_PAYLOAD_BYTES { size as u32 } else { 0 };
        Self { large_bytes, is_unqueued: false, tracked_key }
    }

    fn get_unqueued_bytes(self) -> usize {
        if self.is_unqueued { self.large_bytes as usize } else { 0 }
    }

    pub fn get_large_bytes(self) -> u32 {
        self.large_bytes
    }

    /// Returns the charge of a write that stores no more than its own `size`.
    pub fn from_size(size: usize) -> Self {
        Self::new(size, None)
    }
}

impl WriteBudget {
    /// Returns the size of the large writes that may leave the runtime's queue.
    pub fn get_room_bytes(&self, settings: &Settings) -> usize {
        let window_bytes = settings.get_write_window_bytes();
        let used_bytes = self.large_bytes - self.unqueued_bytes.min(window_bytes);
        window_bytes.saturating_sub(used_bytes)
    }

    /// Returns whether a write of `size` may wait for the majority of its range. Such writes stay until their timeout,
    /// so large ones must leave half of the window to the other ranges.
    pub fn has_room_without_majority(&self, size: usize, settings: &Settings) -> bool {
        size <= SMALL_PAYLOAD_BYTES
            || self.large_bytes + size <= settings.get_write_window_bytes() / 2
    }

    pub fn set_log_bytes(&mut self, log_bytes: usize) {
        self.log_bytes = log_bytes;
    }

    /// Returns the charge of `command`, with the `reservation` for what its request record would keep.
    /// With `tracks_keys`, [`Self::frees_memory`] sees the write for as long as it is charged.
    pub fn compute_charge(
        &self,
        command: &Command,
        reservation: Reservation,
        tracks_keys: bool,
    ) -> WriteCharge {
        let is_swap = is_conditional_swap(&command.operation);
        let is_tracked = is_swap || (tracks_keys && !command.operation.returns_value());
        let tracked_key = is_tracked.then(|| hash_key(&command.key));
        let stored_size =
            reservation.get_bytes().max(self.get_contended_size(tracked_key.filter(|_| is_swap)));
        WriteCharge::with_stored_values(command.get_size(), stored_size, tracked_key)
    }

    /// Like [`Self::compute_charge`], for a batch.
    pub fn compute_batch_charge(&self, batch: &Batch, reservation: Reservation) -> WriteCharge {
        let operations = batch.steps.iter().map(|step| &step.operation);
        let tracked_key = operations.clone().any(is_conditional_swap).then(|| hash_key(&batch.key));
        let earlier_operations = operations.take(batch.steps.len() - 1);
        let value_size = earlier_operations
            .map(Operation::get_size)
            .fold(self.get_contended_size(tracked_key), usize::max);
        let stored_size = MAX_BATCH_RESULT_BYTES.min(batch.count_stored_values() * value_size);
        let stored_size = stored_size.max(reservation.get_bytes());
        WriteCharge::with_stored_values(batch.get_size(), stored_size, tracked_key)
    }

    /// Like [`Self::compute_charge`], for a part. Its result has the key's value and each value that it puts at most once.
    pub fn compute_part_charge(part: &Part, reservation: Reservation) -> WriteCharge {
        let stores_values = !part.is_read_part()
            && part.operations.iter().any(|item| item.operation.returns_value());
        let own_size = if stores_values { part.get_size() } else { 0 };
        WriteCharge::with_stored_values(part.get_size(), reservation.get_bytes() + own_size, None)
    }

    /// Returns the size of the value that a conditional swap on `tracked_key` may find, because of another in flight.
    fn get_contended_size(&self, tracked_key: Option<u32>) -> usize {
        let is_contended = tracked_key.is_some_and(|key| self.tracked_keys.contains_key(&key));
        if is_contended { MAX_VALUE_SIZE } else { 0 }
    }

    /// Returns whether `command` is a delete that frees more than it stores, also if each of `member_count` nodes admits
    /// one for the same key.
    pub fn frees_memory(&self, command: &Command, store: &Store, member_count: usize) -> bool {
        let Operation::Delete { condition } = &command.operation else { return false };
        let state = store.get(&command.key);
        let Some(value) = state.value else { return false };
        let holds = match condition {
            Condition::Always | Condition::Present => true,
            Condition::Absent => false,
            Condition::ValueEquals(expected) => *expected == value,
            Condition::VersionEquals(version) => *version == state.version,
        };
        let record_size = command.key.len() + command.request_id.len() + RECORD_OVERHEAD_BYTES;
        holds
            && value.len() >= member_count * record_size
            && !self.tracked_keys.contains_key(&hash_key(&command.key))
    }

    /// Returns whether a write with `charge` may start in a range whose log retains `range_log_bytes`.
    ///
    /// A log retains a write until the slowest member has executed it, and the link to that member retains it too.
    pub fn has_room(
        &self,
        charge: WriteCharge,
        range_log_bytes: usize,
        settings: &Settings,
    ) -> bool {
        // Unqueued writes would take any room before the queued ones, so a quarter of a window is reserved.
        let has_window_room = |window_bytes: usize| {
            self.large_bytes < 2 * window_bytes
                && (!charge.is_unqueued
                    || self.unqueued_bytes < 2 * window_bytes - window_bytes / 4)
        };
        self.has_log_room(charge, range_log_bytes, settings)
            && (charge.large_bytes == 0 || has_window_room(settings.get_write_window_bytes()))
    }

    /// Like [`Self::has_room`], for a part. The window of its origin has admitted it already.
    pub fn has_log_room(
        &self,
        charge: WriteCharge,
        range_log_bytes: usize,
        settings: &Settings,
    ) -> bool {
        let budget_count = if charge.large_bytes == 0 { 2 } else { 1 };
        range_log_bytes + self.log_bytes < budget_count * settings.get_buffer_budget_bytes()
    }

    pub fn add_charge(&mut self, charge: WriteCharge) {
        self.large_bytes += charge.large_bytes as usize;
        self.unqueued_bytes += charge.get_unqueued_bytes();
        if let Some(key) = charge.tracked_key {
            *self.tracked_keys.entry(key).or_default() += 1;
        }
    }

    pub fn remove_charge(&mut self, charge: WriteCharge) {
        self.large_bytes -= charge.large_bytes as usize;
        self.unqueued_bytes -= charge.get_unqueued_bytes();
        if let Some(key) = charge.tracked_key
            && let Some(count @ 2..) = self.tracked_keys.remove(&key)
        {
            self.tracked_keys.insert(key, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_command(operation: Operation) -> Command {
        Command { key: "key".into(), request_id: "id".into(), operation }
    }

    fn create_put(value_size: usize, condition: Condition, returns_previous: bool) -> Command {
        create_command(Operation::Put {
            value: vec![0; value_size].into(),
            condition,
            returns_previous,
        })
    }

    fn create_store(value_size: usize) -> Store {
        let (mut store, mut payload) = (Store::new(0), Vec::new());
        epochkv_kv::encode_command(&create_put(value_size, Condition::Always, false), &mut payload);
        store
            .apply_command(
                &payload,
                epochkv_kv::CommandTime::new(0, None),
                &mut epochkv_kv::DiscardingSink,
            )
            .unwrap();
        store
    }

    /// Admits `command` until the budget refuses it, at most 1,000 times.
    fn count_admitted(command: &Command, store: &Store) -> usize {
        let (settings, mut budget) = (Settings::default(), WriteBudget::default());
        let admit = |_: &usize| {
            let request = crate::Request::Write(command.clone());
            let reservation = crate::memory::estimate_reservation(&request, || Some(store));
            let charge = budget.compute_charge(command, reservation, false);
            let has_room = budget.has_room(charge, 0, &settings);
            budget.add_charge(charge);
            has_room
        };
        (0..1_000).take_while(admit).count()
    }

    #[test]
    fn small_put_is_charged_for_the_previous_value_that_it_can_store() {
        let (small, large) = (create_store(10), create_store(MAX_VALUE_SIZE));
        assert_eq!(count_admitted(&create_put(1, Condition::Always, false), &large), 1_000);
        assert_eq!(count_admitted(&create_put(1, Condition::Always, true), &small), 1_000);
        assert_eq!(count_admitted(&create_put(1, Condition::Always, true), &large), 56);
        assert_eq!(count_admitted(&create_put(1, Condition::Absent, true), &small), 57);
    }

    #[test]
    fn only_the_first_effective_delete_of_a_large_value_frees_memory() {
        let delete = |condition| create_command(Operation::Delete { condition });
        let (mut budget, store) = (WriteBudget::default(), create_store(1_000));
        let command = delete(Condition::Always);
        assert!(!budget.frees_memory(&command, &create_store(10), 5));
        assert!(!budget.frees_memory(&delete(Condition::VersionEquals(7)), &store, 5));
        let charge = budget.compute_charge(&command, Reservation::EMPTY, true);
        budget.add_charge(charge);
        assert!(!budget.frees_memory(&command, &store, 5));
        budget.remove_charge(charge);
        assert!(budget.frees_memory(&command, &store, 5));
    }

    #[test]
    fn contending_conditional_puts_leave_room_for_a_large_write() {
        let lock = create_put(1, Condition::Absent, true);
        for max_data_bytes in [0, Settings::default().max_data_bytes] {
            let settings = Settings { max_data_bytes, ..Settings::default() };
            let mut budget = WriteBudget::default();
            for _ in 0..1_000 {
                let charge = budget.compute_charge(&lock, Reservation::EMPTY, false);
                if budget.has_room(charge, 0, &settings) {
                    budget.add_charge(charge);
                }
            }
            assert!(budget.get_room_bytes(&settings) > 0, "max_data_bytes {max_data_bytes}");
            assert!(budget.has_room(WriteCharge::from_size(2_000), 0, &settings));
        }
    }
}
