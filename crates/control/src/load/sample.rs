//! A bounded, uniform sample of a key sequence of unknown length.

/// A sample holds at most this many bytes per key of its capacity, plus [`MIN_BYTE_CAPACITY`].
const BYTES_PER_KEY: usize = 64;
const MIN_BYTE_CAPACITY: usize = 16 << 10;

/// Keeps about every `1 << stride_shift`-th key, in order. When full, it drops every second key and doubles the stride.
#[derive(Clone, Debug, Default)]
pub(super) struct KeySample {
    /// The concatenated keys.
    bytes: Vec<u8>,
    /// The end of each key in `bytes`.
    ends: Vec<u32>,
    capacity: usize,
    stride_shift: u32,
    skip_count: u64,
    write_count: u64,
}

/// The occurrences of one key in a sample.
#[derive(Clone, Copy, Debug)]
pub(super) struct KeyGroup<'a> {
    pub key: &'a [u8],
    pub count: usize,
    /// Whether the key occurs in the first half of the sample, and in the second.
    pub is_early: bool,
    pub is_late: bool,
}

impl KeySample {
    /// Empties the sample, and sets the largest count of keys that it keeps.
    pub fn reset(&mut self, capacity: usize) {
        let mut old = std::mem::replace(self, Self { capacity, ..Self::default() });
        if old.capacity == capacity {
            old.bytes.clear();
            old.ends.clear();
            (self.bytes, self.ends) = (old.bytes, old.ends);
        }
    }

    /// Counts a write of `key`, and keeps the key if it is its turn.
    #[inline]
    pub fn record_key<'a>(&mut self, get_key: impl FnOnce() -> &'a [u8]) {
        self.write_count += 1;
        match self.skip_count.checked_sub(1) {
            Some(skip_count) => self.skip_count = skip_count,
            None => self.keep_key(get_key()),
        }
    }

    /// Returns the capacity that [`KeySample::reset`] set.
    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    /// Returns the count of recorded writes.
    pub fn get_write_count(&self) -> u64 {
        self.write_count
    }

    /// Returns the count of writes that one sampled key stands for.
    pub fn get_writes_per_key(&self) -> f64 {
        self.write_count as f64 / self.ends.len().max(1) as f64
    }

    /// Returns the distinct keys in ascending order.
    pub fn group_keys(&self) -> Vec<KeyGroup<'_>> {
        let mut keys: Vec<(&[u8], bool)> = self
            .iter_keys()
            .enumerate()
            .map(|(index, key)| (key, 2 * index >= self.ends.len()))
            .collect();
        keys.sort_unstable();
        keys.chunk_by(|a, b| a.0 == b.0)
            .map(|group| KeyGroup {
                key: group[0].0,
                count: group.len(),
                is_early: !group[0].1,
                is_late: group[group.len() - 1].1,
            })
            .collect()
    }

    fn keep_key(&mut self, key: &[u8]) {
        if self.ends.len() >= self.capacity
            || self.bytes.len() >= MIN_BYTE_CAPACITY + self.capacity * BYTES_PER_KEY
        {
            self.drop_every_second_key();
        }
        self.bytes.extend_from_slice(key);
        self.ends.push(self.bytes.len() as u32);
        // A varying gap with the stride as its mean, so that a periodic sequence is not sampled at one phase.
        let hash = xxhash_rust::xxh3::xxh3_64(&self.write_count.to_le_bytes());
        self.skip_count = hash % ((2 << self.stride_shift) - 1);
    }

    fn drop_every_second_key(&mut self) {
        let (mut start, mut kept_size, kept_count) = (0, 0, self.ends.len() / 2);
        for pair in 0..kept_count {
            // Which key of a pair stays varies too, for the same reason as the gap.
            let bounds = [start, self.ends[2 * pair] as usize, self.ends[2 * pair + 1] as usize];
            let side = (xxhash_rust::xxh3::xxh3_64(&pair.to_le_bytes()) & 1) as usize;
            self.bytes.copy_within(bounds[side]..bounds[side + 1], kept_size);
            kept_size += bounds[side + 1] - bounds[side];
            self.ends[pair] = kept_size as u32;
            start = bounds[2];
        }
        self.bytes.truncate(kept_size);
        self.ends.truncate(kept_count);
        self.stride_shift += 1;
    }

    fn iter_keys(&self) -> impl Iterator<Item = &[u8]> {
        let starts = std::iter::once(&0).chain(&self.ends);
        starts.zip(&self.ends).map(|(&start, &end)| &self.bytes[start as usize..end as usize])
    }
}
