//! Values, and what the generator remembers about each key.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::derive_seed;
use crate::{Keyset, KeysetKind, OperationKind, Workload};

/// The count of a record's first bytes that determine the others.
const HEAD_SIZE: usize = 5;
const HEAD_BITS: u32 = 8 * HEAD_SIZE as u32;
/// The entry of a key that the region has not seen since the load.
const UNSEEN: u64 = 0;
/// The entry of a key that the region saw absent.
const ABSENT: u64 = 1;

/// A record in 8 bytes: its size plus 1, and its first bytes. The other bytes are pseudo-random from those.
///
/// So a region's last seen value of 40 million keys fits in memory, and values are still incompressible.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RecordSeed(u64);

impl RecordSeed {
    /// Returns a record of `keyset` that `random` selects.
    pub(super) fn create(keyset: &Keyset, random: u64) -> Self {
        let [min, max] = keyset.value_bytes.unwrap_or_default();
        let size = min + (random >> HEAD_BITS) as usize % (max - min + 1);
        Self::from_head(size, &random.to_le_bytes())
    }

    pub(super) fn from_value(value: &[u8]) -> Self {
        Self::from_head(value.len(), value)
    }

    fn from_head(size: usize, bytes: &[u8]) -> Self {
        let (mut head, head_size) = ([0; 8], size.min(HEAD_SIZE));
        head[..head_size].copy_from_slice(&bytes[..head_size]);
        Self((size as u64 + 1) << HEAD_BITS | u64::from_le_bytes(head))
    }

    pub(super) fn expand(self) -> Bytes {
        let mut value = vec![0; (self.0 >> HEAD_BITS) as usize - 1];
        SmallRng::seed_from_u64(self.0).fill_bytes(&mut value);
        let head_size = value.len().min(HEAD_SIZE);
        value[..head_size].copy_from_slice(&self.0.to_le_bytes()[..head_size]);
        value.into()
    }
}

/// The state of one keyset.
pub(super) struct KeyStates {
    keyset: Keyset,
    seed: u64,
    /// One bit per key that a phase has written.
    written: Vec<AtomicU64>,
    /// For each region and key, the last value seen. Empty unless a stream uses `cas`.
    last_seen: Vec<AtomicU64>,
}

impl KeyStates {
    pub(super) fn new(workload: &Workload, keyset_index: usize, region_count: usize) -> Self {
        let keyset = workload.keysets[keyset_index].clone();
        let mut streams = workload.phases.iter().flat_map(|phase| &phase.streams);
        let uses_cas = streams.any(|stream| {
            stream.keyset == keyset.name && stream.mix.contains_key(&OperationKind::Cas)
        });
        let create_table = |size| (0..size).map(|_| AtomicU64::new(0)).collect();
        Self {
            seed: derive_seed([workload.seed, keyset_index as u64]),
            written: create_table(keyset.count.div_ceil(64)),
            last_seen: create_table(if uses_cas { keyset.count * region_count as u64 } else { 0 }),
            keyset,
        }
    }

    pub(super) fn get_initial_value(&self, index: u64) -> Bytes {
        match self.keyset.kind {
            KeysetKind::Counter => self.keyset.initial.to_string().into(),
            KeysetKind::Record => {
                RecordSeed::create(&self.keyset, derive_seed([self.seed, index])).expand()
            }
        }
    }

    pub(super) fn mark_written(&self, index: u64) {
        if !self.is_written(index) {
            self.written[index as usize / 64].fetch_or(1 << (index % 64), Ordering::Relaxed);
        }
    }

    pub(super) fn is_written(&self, index: u64) -> bool {
        self.written[index as usize / 64].load(Ordering::Relaxed) & 1 << (index % 64) != 0
    }

    /// Returns the last value that the region saw; `None` if the key was absent.
    pub(super) fn get_last_seen(&self, region_index: usize, index: u64) -> Option<Bytes> {
        match self
            .find_entry(region_index, index)
            .map_or(UNSEEN, |entry| entry.load(Ordering::Relaxed))
        {
            UNSEEN => Some(self.get_initial_value(index)),
            ABSENT => None,
            token => Some(RecordSeed(token).expand()),
        }
    }

    pub(super) fn set_last_seen(&self, region_index: usize, index: u64, value: Option<&[u8]>) {
        if let Some(entry) = self.find_entry(region_index, index) {
            entry.store(
                value.map_or(ABSENT, |value| RecordSeed::from_value(value).0),
                Ordering::Relaxed,
            );
        }
    }

    fn find_entry(&self, region_index: usize, index: u64) -> Option<&AtomicU64> {
        self.last_seen.get(region_index * self.keyset.count as usize + index as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_region_recalls_the_exact_value_that_it_saw() {
        let mut workload = Workload::load("demo".as_ref()).unwrap();
        let keyset_index = workload.find_keyset_index("bookings").unwrap();
        workload.keysets[keyset_index].value_bytes = Some([0, 20]);
        let states = KeyStates::new(&workload, keyset_index, 2);
        let mut sizes = std::collections::BTreeSet::new();
        for random in 0..1000 {
            let value = RecordSeed::create(&states.keyset, derive_seed([random])).expand();
            states.set_last_seen(1, 7, Some(&value));
            sizes.insert(value.len());
            assert_eq!(states.get_last_seen(1, 7), Some(value));
        }
        assert!(sizes.into_iter().eq(0..=20));
        states.set_last_seen(1, 7, None);
        assert_eq!(states.get_last_seen(1, 7), None);
        assert_eq!(states.get_last_seen(0, 7), Some(states.get_initial_value(7)));
    }
}
