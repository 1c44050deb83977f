//! A copy of a key's state that needs no allocation for a counter.

use bytes::Bytes;

use crate::records::KeyRecord;
use crate::{Lifetime, ReadResult};

/// It exceeds the size of the longest counter.
const MAX_INLINE_SIZE: usize = 23;

#[derive(Clone, Debug)]
enum StateValue {
    Absent,
    Inline { size: u8, bytes: [u8; MAX_INLINE_SIZE] },
    Shared(Bytes),
}

/// The content of a [`ReadResult`].
#[derive(Clone, Debug)]
pub(crate) struct KeyState {
    value: StateValue,
    pub version: u64,
    pub lifetime: Lifetime,
}

impl KeyState {
    /// Returns the state of `record`. A change of only the deadline shares the value, which no reservation covers.
    #[inline]
    pub fn create_successor(&self, record: KeyRecord) -> Self {
        match &self.value {
            StateValue::Shared(value) if record.value == Some(value) => Self {
                value: self.value.clone(),
                version: record.version,
                lifetime: record.lifetime,
            },
            _ => record.into(),
        }
    }

    /// Returns this state with `replacement`, if its value is the allocation `original`. The two must be equal.
    pub fn replace_allocation(&self, original: &[u8], replacement: &Bytes) -> Option<Self> {
        let has_original =
            self.as_record().value.is_some_and(|value| std::ptr::eq(value, original));
        has_original.then(|| Self { value: StateValue::Shared(replacement.clone()), ..*self })
    }

    /// Returns whether `record` has this value, version and lifetime.
    #[inline]
    pub fn equals_record(&self, record: KeyRecord) -> bool {
        (self.version, self.lifetime) == (record.version, record.lifetime)
            && self.as_record().value == record.value
    }

    #[inline]
    pub fn as_record(&self) -> KeyRecord<'_> {
        let value = match &self.value {
            StateValue::Absent => None,
            StateValue::Inline { size, bytes } => Some(&bytes[..usize::from(*size)]),
            StateValue::Shared(bytes) => Some(&bytes[..]),
        };
        KeyRecord { lifetime: self.lifetime, ..KeyRecord::new(0, self.version, value) }
    }
}

impl PartialEq for KeyState {
    fn eq(&self, other: &Self) -> bool {
        self.equals_record(other.as_record())
    }
}

impl From<KeyRecord<'_>> for KeyState {
    #[inline]
    fn from(KeyRecord { value, version, lifetime, .. }: KeyRecord) -> Self {
        let value = match value {
            None => StateValue::Absent,
            Some(value) if value.len() <= MAX_INLINE_SIZE => {
                let mut bytes = [0; MAX_INLINE_SIZE];
                bytes[..value.len()].copy_from_slice(value);
                StateValue::Inline { size: value.len() as u8, bytes }
            }
            Some(value) => StateValue::Shared(Bytes::copy_from_slice(value)),
        };
        Self { value, version, lifetime }
    }
}

impl From<&ReadResult> for KeyState {
    fn from(state: &ReadResult) -> Self {
        if has_long_value(state) { state.clone().into() } else { KeyRecord::from(state).into() }
    }
}

impl From<ReadResult> for KeyState {
    fn from(state: ReadResult) -> Self {
        match (has_long_value(&state), state) {
            (true, ReadResult { value: Some(value), version, lifetime }) => {
                Self { value: StateValue::Shared(value), version, lifetime }
            }
            (_, state) => KeyRecord::from(&state).into(),
        }
    }
}

fn has_long_value(state: &ReadResult) -> bool {
    state.value.as_ref().is_some_and(|value| value.len() > MAX_INLINE_SIZE)
}

impl From<KeyState> for ReadResult {
    fn from(state: KeyState) -> Self {
        match state.value {
            StateValue::Shared(value) => {
                Self { value: Some(value), version: state.version, lifetime: state.lifetime }
            }
            StateValue::Absent | StateValue::Inline { .. } => state.as_record().into(),
        }
    }
}
