//! The keys of the other parts. Each part names them, so their size is quadratic, and sorted keys have common prefixes.
//!
//! ```text
//! for each key: size of the prefix that the previous key has too | size of the rest | rest
//! ```

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{Reader, Writer};
use crate::{Attempt, InlineKey, MAX_KEY_SIZE};

/// Since cluster version 6: the attempt counts in [`crate::Store::get_part_checksum`]. It takes the place of the first
/// key's prefix size, which is otherwise 0.
const CHECKSUM_FLAG: u8 = 1;

/// A sequence of keys in one allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyList(Bytes);

impl KeyList {
    /// Returns the borrowed form, unless a peer has sent a malformed one.
    pub fn find_keys(&self) -> Option<EncodedKeys<'_>> {
        EncodedKeys::from_bytes(&self.0)
    }

    /// Returns the keys.
    pub fn copy_keys(&self) -> Vec<Bytes> {
        self.find_keys().unwrap_or_default().copy_keys()
    }

    /// Returns the list of `keys`, with the flag that makes its part count in the checksum if `has_checksum`.
    pub(crate) fn from_keys<Key: AsRef<[u8]>>(
        keys: impl IntoIterator<Item = Key>,
        has_checksum: bool,
    ) -> Self {
        let (mut bytes, mut previous) = (crate::codec::Scratch::new(), None::<Key>);
        for key in keys {
            let pairs = previous.as_ref().map_or(&[][..], Key::as_ref).iter().zip(key.as_ref());
            let prefix_size = pairs.take_while(|(left, right)| left == right).count();
            bytes.write_varint(prefix_size as u64);
            bytes.write_sized(&key.as_ref()[prefix_size..]);
            previous = Some(key);
        }
        if let Some(first) = bytes.first_mut().filter(|_| has_checksum) {
            *first = CHECKSUM_FLAG;
        }
        Self(Bytes::copy_from_slice(&bytes))
    }

    pub(crate) fn get_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl<Key: AsRef<[u8]>> FromIterator<Key> for KeyList {
    fn from_iter<Keys: IntoIterator<Item = Key>>(keys: Keys) -> Self {
        Self::from_keys(keys, false)
    }
}

/// A borrowed [`KeyList`]. Most uses of a part do not need the keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EncodedKeys<'a>(pub(crate) &'a [u8]);

impl<'a> EncodedKeys<'a> {
    /// Returns `None` unless `bytes` encode keys of at most [`MAX_KEY_SIZE`].
    pub(crate) fn from_bytes(bytes: &'a [u8]) -> Option<Self> {
        let (mut reader, mut key_size) = (Reader(bytes), 0);
        if let Some(rest) = bytes.strip_prefix(&[CHECKSUM_FLAG]) {
            reader = Reader(rest);
            key_size = reader.read_sized().filter(|key| key.len() <= MAX_KEY_SIZE)?.len() as u64;
        }
        while !reader.0.is_empty() {
            let prefix_size = reader.read_varint().filter(|&size| size <= key_size)?;
            key_size = prefix_size + reader.read_sized()?.len() as u64;
            (key_size <= MAX_KEY_SIZE as u64).then_some(())?;
        }
        Some(Self(bytes))
    }

    /// Returns what the applied part of `attempt` on `key`, which has these other keys, adds to the checksum of its range.
    /// The terms of all parts add up to 0, and those of no other nonempty subset do.
    #[inline]
    pub(crate) fn compute_checksum_term(self, key: &[u8], attempt: Attempt) -> u64 {
        if !self.0.starts_with(&[CHECKSUM_FLAG]) {
            return 0;
        }
        let mut reader = Reader(self.0);
        let mut suffixes =
            std::iter::from_fn(|| reader.read_varint().and_then(|_| reader.read_sized()));
        let hash = xxh3_64(&attempt.encode()) | 1;
        // The keys ascend, and the first one is stored whole.
        match suffixes.next() {
            Some(lowest) if key < lowest => hash.wrapping_mul(1 + suffixes.count() as u64),
            _ => hash.wrapping_neg(),
        }
    }

    /// Gives each key to `visit`.
    #[inline]
    pub fn visit_keys(self, mut visit: impl FnMut(&[u8])) {
        let (mut reader, mut key) = (Reader(self.0), InlineKey::new());
        while let Some((prefix_size, rest)) = reader.read_varint().zip(reader.read_sized()) {
            key.truncate(prefix_size as usize);
            key.extend_from_slice(rest);
            visit(&key);
        }
    }

    /// Returns the keys.
    pub fn copy_keys(self) -> Vec<Bytes> {
        let mut keys = Vec::new();
        self.visit_keys(|key| keys.push(Bytes::copy_from_slice(key)));
        keys
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn keys_decode_to_themselves(keys in vec(vec(0..2u8, 0..6), 0..20)) {
            prop_assert_eq!(KeyList::from_iter(&keys).copy_keys(), keys);
        }
    }

    #[test]
    fn prefix_beyond_the_previous_key_is_malformed() {
        assert!(EncodedKeys::from_bytes(&[0, 1, b'a', 1, 0]).is_some());
        assert!(EncodedKeys::from_bytes(&[0, 1, b'a', 2, 0]).is_none());
    }
}
