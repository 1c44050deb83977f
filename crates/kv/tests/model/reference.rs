//! A plain implementation of the data model that never deletes a request record.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_kv::{
    Command, Condition, Operation, ReadResult, ScanEntry, StoreStats, WriteResult, WriteStatus,
    get_request_expiry_s,
};

#[derive(Default)]
pub struct Reference {
    /// Each key's state and stamp.
    keys: BTreeMap<Bytes, (ReadResult, u32)>,
    requests: BTreeMap<(Bytes, Bytes), (Operation, WriteResult)>,
    version_floor: u64,
    purged_before_s: u32,
}

fn describe_state(status: WriteStatus, state: &ReadResult) -> WriteResult {
    let was_present = state.value.is_some();
    WriteResult { status, version: state.version, was_present, counter: None, previous_value: None }
}

fn is_satisfied(condition: &Condition, state: &ReadResult) -> bool {
    match condition {
        Condition::Always => true,
        Condition::Absent => state.value.is_none(),
        Condition::Present => state.value.is_some(),
        Condition::ValueEquals(value) => state.value.as_ref() == Some(value),
        Condition::VersionEquals(version) => state.version == *version,
    }
}

fn parse_canonical_integer(text: &[u8]) -> Option<i64> {
    let number: i64 = str::from_utf8(text).ok()?.parse().ok()?;
    (number.to_string().as_bytes() == text).then_some(number)
}

/// Returns the new value, or the status of a failure.
fn evaluate_operation(
    operation: &Operation,
    state: &ReadResult,
    result: &mut WriteResult,
) -> Result<Option<Bytes>, WriteStatus> {
    match operation {
        Operation::Put { value, condition, returns_previous } => {
            result.previous_value = state.value.clone().filter(|_| *returns_previous);
            is_satisfied(condition, state)
                .then(|| Some(value.clone()))
                .ok_or(WriteStatus::ConditionFailed)
        }
        Operation::Delete { condition } if !is_satisfied(condition, state) => {
            Err(WriteStatus::ConditionFailed)
        }
        Operation::Delete { .. } | Operation::Add { if_present: true, .. }
            if state.value.is_none() =>
        {
            Err(WriteStatus::NotFound)
        }
        Operation::Delete { .. } => Ok(None),
        Operation::Add { delta, min, max, .. } => {
            let text = state.value.as_deref().unwrap_or(b"0");
            let current = parse_canonical_integer(text).ok_or(WriteStatus::NotAnInteger)?;
            let sum = i128::from(current) + i128::from(*delta);
            let bounds = min.map_or(i128::MIN, i128::from)..=max.map_or(i128::MAX, i128::from);
            if !bounds.contains(&sum) {
                result.counter = Some(current);
                return Err(WriteStatus::OutOfBounds);
            }
            result.counter = Some(sum.try_into().map_err(|_| WriteStatus::Overflow)?);
            Ok(Some(sum.to_string().into()))
        }
        Operation::Resolve => Err(WriteStatus::Cancelled),
        Operation::Restore(_)
        | Operation::RemoveRequestIds { .. }
        | Operation::Removal(_)
        | Operation::Get
        | Operation::Check { .. }
        | Operation::Lifetime(_)
        | Operation::Guard => {
            unreachable!("the generator makes only client operations")
        }
    }
}

impl Reference {
    pub fn get(&self, key: &[u8]) -> ReadResult {
        let absent = ReadResult::new(None, self.version_floor);
        self.keys.get(key).map_or(absent, |(state, _)| state.clone())
    }

    pub fn apply(&mut self, command: &Command, horizon_s: u32) -> WriteResult {
        let state = self.get(&command.key);
        let request = (command.key.clone(), command.request_id.clone());
        if get_request_expiry_s(&command.request_id).is_some_and(|expiry_s| expiry_s < horizon_s) {
            let result = describe_state(WriteStatus::IdExpired, &state);
            self.requests.entry(request).or_insert((command.operation.clone(), result.clone()));
            return result;
        }
        if let Some((operation, result)) = self.requests.get(&request) {
            return match result.status {
                WriteStatus::IdExpired => describe_state(WriteStatus::IdExpired, &state),
                WriteStatus::Cancelled => result.clone(),
                _ if [operation, &Operation::Resolve].contains(&&command.operation) => {
                    result.clone()
                }
                _ => describe_state(WriteStatus::IdMismatch, &state),
            };
        }
        let mut result = describe_state(WriteStatus::Applied, &state);
        match evaluate_operation(&command.operation, &state, &mut result) {
            Ok(value) => {
                result.version += 1;
                let state = ReadResult::new(value, result.version);
                self.keys.insert(command.key.clone(), (state, horizon_s.max(self.purged_before_s)));
            }
            Err(status) => result.status = status,
        }
        self.requests.insert(request, (command.operation.clone(), result.clone()));
        result
    }

    pub fn purge_tombstones(&mut self, before_s: u32) {
        self.purged_before_s = self.purged_before_s.max(before_s);
        let purged = self
            .keys
            .extract_if(.., |_, (state, stamp_s)| state.value.is_none() && *stamp_s < before_s);
        let versions = purged.map(|(_, (state, _))| state.version);
        self.version_floor = versions.fold(self.version_floor, u64::max);
    }

    pub fn list_entries(&self) -> Vec<ScanEntry> {
        let entries = self.keys.iter().filter_map(|(key, (state, _))| {
            Some(ScanEntry {
                key: key.clone(),
                value: state.value.clone()?,
                version: state.version,
            })
        });
        entries.collect()
    }

    /// Returns the statistics of the key records.
    pub fn compute_stats(&self) -> StoreStats {
        let mut stats = StoreStats::default();
        for (key, (state, _)) in &self.keys {
            match &state.value {
                Some(value) => {
                    stats.key_count += 1;
                    stats.data_bytes += (key.len() + value.len()) as u64;
                }
                None => stats.tombstone_bytes += key.len() as u64 + 16,
            }
        }
        stats
    }
}
