//! The values above [`MAX_COPIED_VALUE_SIZE`], apart from their key records.
//!
//! A timestamp, a deadline or a version rewrites a key's record, while views, queue events and snapshots still share its
//! value. No limit counts what they keep, so such a change must not copy a large value. The record has an empty value instead.

use bytes::Bytes;

use super::MAX_COPIED_VALUE_SIZE;
use crate::packed_map::{Entry, KeyBuffer, PackedMap, Page};
use crate::records::KeyRecord;

/// Each value has a page of its own.
#[derive(Clone, Default)]
pub(super) struct LargeValues(PackedMap);

/// Returns the value of `record` if that belongs in [`LargeValues`].
pub(super) fn find_large_value(record: KeyRecord<'_>) -> Option<&[u8]> {
    record.value.filter(|value| value.len() > MAX_COPIED_VALUE_SIZE)
}

impl LargeValues {
    pub fn get_map(&self) -> &PackedMap {
        &self.0
    }

    /// Returns the record that the key table's `entry` stands for, and the page of its value if that is large.
    #[inline]
    pub fn decode_record<'a>(&'a self, entry: Entry<'a>) -> (KeyRecord<'a>, Option<&'a Page>) {
        let record = KeyRecord::decode_stored(entry.value);
        match record.value.filter(|value| value.is_empty()).and_then(|_| self.find_value(entry)) {
            Some((value, page)) => (KeyRecord { value: Some(value), ..record }, Some(page)),
            None => (record, None),
        }
    }

    #[cold]
    fn find_value(&self, entry: Entry) -> Option<(&[u8], &Page)> {
        self.0.get_value(self.0.find_position(&entry.copy_key()))
    }

    /// Stores or removes the value of `key`. An equal value keeps its page.
    #[cold]
    pub fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) {
        let position = self.0.find_position(key);
        match value {
            _ if value == self.0.get_value(position).map(|(old, _)| old) => {}
            Some(value) => self.0.put(position, key, value),
            None => {
                let end = KeyBuffer::from_iter(key.iter().copied().chain([0]));
                self.0.remove_interval(key, &end);
            }
        }
    }

    /// Takes the value of the whole record `entry` if it is large, and returns what the key table stores.
    pub fn detach_value<'a>(&mut self, entry: Entry<'a>) -> Entry<'a> {
        let Some(value) = find_large_value(KeyRecord::decode_stored(entry.value)) else {
            return entry;
        };
        self.set_value(&entry.copy_key(), Some(value));
        Entry { value: &entry.value[..entry.value.len() - value.len()], ..entry }
    }

    /// Each of the ascending `split_keys` starts a part after the first.
    pub fn split_at_keys(&self, split_keys: &[Bytes]) -> impl Iterator<Item = Self> + use<> {
        let maps = self.0.partition_entries(split_keys.len() + 1, |entry| {
            let key = entry.copy_key();
            Some(split_keys.partition_point(|split_key| split_key[..] <= key[..]))
        });
        maps.into_iter().map(Self)
    }
}
