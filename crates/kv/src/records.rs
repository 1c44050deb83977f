//! The stored forms of a key's state and of a request's result.
//!
//! Both start with a stamp: the horizon of the command that wrote them, in Unix seconds.

use bytes::Bytes;

use crate::codec::{Reader, Writer, select_flag};
use crate::queue::StoredResult;
use crate::transaction::EncodedAttempt;
use crate::{Lifetime, ReadResult, WriteResult, WriteStatus};

/// The flags of a key record.
const VALUE_FLAG: u8 = 0x01;
/// Since cluster version 5.
const TIMESTAMP_FLAG: u8 = 0x02;
/// Since cluster version 5.
const LIFETIME_FLAG: u8 = 0x04;

/// The longest postcard encoding of a [`Lifetime`].
const MAX_LIFETIME_SIZE: usize = 21;

const STATUS_MASK: u8 = 0x0f;
/// Since cluster version 5: the status code is in the next byte.
const EXTENDED_STATUS: u8 = 15;
const WAS_PRESENT_FLAG: u8 = 0x10;
const COUNTER_FLAG: u8 = 0x20;
const PREVIOUS_VALUE_FLAG: u8 = 0x40;
/// Since cluster version 4.
const FIRST_USE_FLAG: u8 = 0x80;

/// The statuses by their stored code.
const STATUSES: [WriteStatus; 14] = [
    WriteStatus::Applied,
    WriteStatus::ConditionFailed,
    WriteStatus::NotFound,
    WriteStatus::OutOfBounds,
    WriteStatus::NotAnInteger,
    WriteStatus::Overflow,
    WriteStatus::Cancelled,
    WriteStatus::IdExpired,
    WriteStatus::IdMismatch,
    WriteStatus::KeyIsHold,
    WriteStatus::HoldMismatch,
    WriteStatus::HoldConfirmed,
    WriteStatus::HoldReleased,
    WriteStatus::HoldExpired,
];

/// Parses a counter as Redis does: no `+`, whitespace, leading zero or `-0`.
pub fn parse_counter(text: &[u8]) -> Option<i64> {
    let (sign, digits) = match text {
        [b'0'] => return Some(0),
        [b'1'..=b'9', ..] => (1, text),
        [b'-', b'1'..=b'9', ..] => (-1, &text[1..]),
        _ => return None,
    };
    digits.iter().try_fold(0_i64, |value, byte| {
        let digit = byte.is_ascii_digit().then(|| i64::from(byte - b'0'))?;
        value.checked_mul(10)?.checked_add(sign * digit)
    })
}

/// Returns the stamp of an encoded key record or request record.
pub(crate) fn get_stamp_s(record: &[u8]) -> u32 {
    Reader(record).read_u32().expect("a stored record starts with a stamp")
}

/// Returns whether `record`, read as a key record, has no value. Any bytes are accepted.
#[inline]
pub(crate) fn is_tombstone(record: &[u8]) -> bool {
    // A stamp, the longest version, the flags, a timestamp and a lifetime.
    const MAX_TOMBSTONE_SIZE: usize = 4 + 10 + 1 + size_of::<EncodedAttempt>() + MAX_LIFETIME_SIZE;
    record.len() <= MAX_TOMBSTONE_SIZE
        && KeyRecord::decode(record).is_some_and(|record| record.value.is_none())
}

/// The state of a key. Without a value it is a tombstone, which keeps the version.
///
/// ```text
/// stamp | version | flags, unless 0 | timestamp, if flagged | lifetime (postcard), if flagged | value, if flagged
/// ```
#[derive(Clone, Copy)]
pub(crate) struct KeyRecord<'a> {
    pub stamp_s: u32,
    pub version: u64,
    pub value: Option<&'a [u8]>,
    /// The highest attempt that the key has admitted or fenced.
    pub timestamp: Option<&'a EncodedAttempt>,
    pub lifetime: Lifetime,
}

impl<'a> From<&'a ReadResult> for KeyRecord<'a> {
    fn from(state: &'a ReadResult) -> Self {
        Self { lifetime: state.lifetime, ..Self::new(0, state.version, state.value.as_deref()) }
    }
}

impl From<KeyRecord<'_>> for ReadResult {
    fn from(KeyRecord { value, version, lifetime, .. }: KeyRecord) -> Self {
        Self { value: value.map(Bytes::copy_from_slice), version, lifetime }
    }
}

impl<'a> KeyRecord<'a> {
    /// Returns the value that clients get. That of a hold lacks the legs, which name keys that their token may not cover.
    #[inline]
    pub fn get_visible_value(&self) -> Option<&'a [u8]> {
        self.value.map(
            |value| if self.lifetime.is_hold() { crate::Hold::strip_legs(value) } else { value },
        )
    }

    pub fn new(stamp_s: u32, version: u64, value: Option<&'a [u8]>) -> Self {
        Self { stamp_s, version, value, timestamp: None, lifetime: Lifetime::Unlimited }
    }

    pub fn write(&self, output: &mut impl Writer) {
        output.write_slice(&self.stamp_s.to_le_bytes());
        output.write_varint(self.version);
        let flags = select_flag(self.value.is_some(), VALUE_FLAG)
            | select_flag(self.timestamp.is_some(), TIMESTAMP_FLAG)
            | select_flag(!self.lifetime.is_unlimited(), LIFETIME_FLAG);
        if flags != 0 {
            output.write_byte(flags);
        }
        if let Some(timestamp) = self.timestamp {
            output.write_slice(timestamp);
        }
        if !self.lifetime.is_unlimited() {
            let mut buffer = [0; MAX_LIFETIME_SIZE];
            let bytes = postcard::to_slice(&self.lifetime, &mut buffer);
            output.write_slice(bytes.expect("a lifetime fits in MAX_LIFETIME_SIZE"));
        }
        if let Some(value) = self.value {
            output.write_slice(value);
        }
    }

    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let mut reader = Reader(bytes);
        let stamp_s = reader.read_u32()?;
        let version = reader.read_varint()?;
        match reader.0 {
            [VALUE_FLAG, value @ ..] => Some(Self::new(stamp_s, version, Some(value))),
            [] => Some(Self::new(stamp_s, version, None)),
            _ => Self::new(stamp_s, version, None).read_flagged_fields(reader),
        }
    }

    /// Reads the flags and what follows them.
    fn read_flagged_fields(mut self, mut reader: Reader<'a>) -> Option<Self> {
        const KNOWN_FLAGS: u8 = VALUE_FLAG | TIMESTAMP_FLAG | LIFETIME_FLAG;
        let flags = reader.read_byte().filter(|&flags| flags != 0 && flags & !KNOWN_FLAGS == 0)?;
        if flags & TIMESTAMP_FLAG != 0 {
            let (timestamp, rest) = reader.0.split_first_chunk()?;
            (self.timestamp, reader.0) = (Some(timestamp), rest);
        }
        if flags & LIFETIME_FLAG != 0 {
            (self.lifetime, reader.0) = postcard::take_from_bytes(reader.0).ok()?;
        }
        self.value = (flags & VALUE_FLAG != 0).then(|| reader.read_rest());
        (reader.0.is_empty() && self.lifetime.is_valid(self.value.is_some())).then_some(self)
    }

    /// Decodes a record from a store's table, which holds only valid ones.
    #[inline]
    pub fn decode_stored(bytes: &'a [u8]) -> Self {
        Self::decode(bytes).expect("a stored key record is valid")
    }

    /// Overwrites the stamp and the timestamp of the stored record in `bytes`, which has a timestamp.
    #[inline]
    pub fn overwrite_timestamp(bytes: &mut [u8], stamp_s: u32, timestamp: &EncodedAttempt) {
        let mut reader = Reader(bytes);
        let flags = reader.read_u32().and(reader.read_varint()).and(reader.read_byte());
        assert!(
            flags.is_some_and(|flags| flags & TIMESTAMP_FLAG != 0),
            "flags {flags:?} lack a timestamp"
        );
        let offset = bytes.len() - reader.0.len();
        (&mut bytes[offset..]).write_slice(timestamp);
        (&mut bytes[..]).write_slice(&stamp_s.to_le_bytes());
    }
}

impl WriteResult {
    /// Returns the form that [`RequestRecord::write`] takes.
    #[inline]
    pub(crate) fn borrow_value(&self) -> (&Self, Option<&[u8]>) {
        (self, self.previous_value.as_deref())
    }
}

/// The result of a request, and the hash of its operation.
pub(crate) struct RequestRecord<'a> {
    pub fingerprint: u64,
    pub status: WriteStatus,
    /// The Unix second of the request, if its horizon was far ahead of that.
    pub first_use_s: Option<u32>,
    version: u64,
    was_present: bool,
    counter: Option<i64>,
    previous_value: Option<&'a [u8]>,
}

impl<'a> RequestRecord<'a> {
    /// `previous_value` replaces that of `result`.
    pub fn write(
        stamp_s: u32,
        first_use_s: Option<u32>,
        fingerprint: u64,
        (result, previous_value): (&WriteResult, Option<&[u8]>),
        output: &mut impl Writer,
    ) {
        let code = STATUSES.iter().position(|&status| status == result.status);
        let code = code.expect("STATUSES lists every status") as u8;
        let tag = code.min(EXTENDED_STATUS)
            | select_flag(result.was_present, WAS_PRESENT_FLAG)
            | select_flag(result.counter.is_some(), COUNTER_FLAG)
            | select_flag(first_use_s.is_some(), FIRST_USE_FLAG)
            | select_flag(previous_value.is_some(), PREVIOUS_VALUE_FLAG);
        output.write_slice(&stamp_s.to_le_bytes());
        output.write_slice(&fingerprint.to_le_bytes());
        output.write_byte(tag);
        if code >= EXTENDED_STATUS {
            output.write_byte(code);
        }
        output.write_varint(result.version);
        if let Some(counter) = result.counter {
            output.write_signed(counter);
        }
        if let Some(first_use_s) = first_use_s {
            output.write_slice(&first_use_s.to_le_bytes());
        }
        if let Some(value) = previous_value {
            output.write_slice(value);
        }
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let mut reader = Reader(bytes);
        let _stamp_s = reader.read_u32()?;
        let fingerprint = u64::from_le_bytes(reader.read_array()?);
        let tag = reader.read_byte()?;
        let code = match tag & STATUS_MASK {
            EXTENDED_STATUS => reader.read_byte().filter(|&code| code >= EXTENDED_STATUS)?,
            code => code,
        };
        Some(Self {
            fingerprint,
            status: *STATUSES.get(usize::from(code))?,
            version: reader.read_varint()?,
            was_present: tag & WAS_PRESENT_FLAG != 0,
            counter: reader.read_signed_if(tag & COUNTER_FLAG != 0)?,
            first_use_s: if tag & FIRST_USE_FLAG == 0 { None } else { Some(reader.read_u32()?) },
            previous_value: (tag & PREVIOUS_VALUE_FLAG != 0).then_some(reader.0),
        })
    }

    /// Decodes a record from a store's table, which holds only valid ones.
    pub fn decode_stored(bytes: &'a [u8]) -> Self {
        Self::decode(bytes).expect("a stored request record is valid")
    }

    pub fn get_value_size(&self) -> usize {
        self.previous_value.map_or(0, <[u8]>::len)
    }

    /// Returns the content, with the previous value that `convert_value` makes of its bytes.
    pub fn to_stored_result(&self, convert_value: impl FnOnce(&[u8]) -> Bytes) -> StoredResult {
        StoredResult { fingerprint: self.fingerprint, result: self.create_result(convert_value) }
    }

    pub fn to_result(&self) -> WriteResult {
        self.create_result(Bytes::copy_from_slice)
    }

    fn create_result(&self, convert_value: impl FnOnce(&[u8]) -> Bytes) -> WriteResult {
        WriteResult {
            status: self.status,
            version: self.version,
            was_present: self.was_present,
            counter: self.counter,
            previous_value: self.previous_value.map(convert_value),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn counter_is_the_canonical_text_of_an_integer(
            text in "[-+ ]?([0-9a]{0,21}|922337203685477580[6-9])",
        ) {
            let expected = text.parse().ok().filter(|value: &i64| value.to_string() == text);
            prop_assert_eq!(parse_counter(text.as_bytes()), expected);
        }
    }
}
