//! The bounded log of recorded epochs.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochkv_consensus::{ClosingSummary, Epoch, RangeId};
use serde::{Deserialize, Serialize};

use crate::HistoryEntry;
use crate::encoded_parts::{encode_map, encode_whole, take_value};

/// The largest count of retained epochs of one range, so that one busy range cannot displace all others.
const MAX_EPOCHS_PER_RANGE: usize = 512;

/// The largest count of retained epochs of all ranges.
const MAX_EPOCH_COUNT: usize = 30_000;

/// The latest epochs of all ranges, in the order of their recording.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct History {
    entries: BTreeMap<u64, Entry>,
    /// The key in `entries` of each (range, epoch number).
    sequence_numbers: BTreeMap<(RangeId, u64), u64>,
    next_sequence_number: u64,
    /// The latest opening time of a discarded epoch.
    discarded_until_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Entry {
    epoch: Arc<Epoch>,
    predecessor_closing: Option<ClosingSummary>,
}

/// The part of [`History::into_encoded_parts`] that comes next.
#[derive(Clone, Copy, Debug)]
pub(super) enum HistorySection {
    Head,
    Entries { remaining_count: usize },
    SequenceNumbers { remaining_count: usize },
}

impl History {
    /// Yields the encoding in parts that each take bounded time.
    pub fn into_encoded_parts(self) -> impl Iterator<Item = Vec<u8>> {
        encode_map(self.entries.into_iter())
            .chain(encode_map(self.sequence_numbers.into_iter()))
            .chain(encode_whole((self.next_sequence_number, self.discarded_until_ms)))
    }

    /// Decodes one value of `section`, and returns the section of the next one, or `None` after the last.
    pub fn decode_value(
        &mut self,
        section: HistorySection,
        input: &mut &[u8],
    ) -> postcard::Result<Option<HistorySection>> {
        use HistorySection::{Entries, Head, SequenceNumbers};
        Ok(Some(match section {
            Head => Entries { remaining_count: take_value(input)? },
            Entries { remaining_count: 0 } => {
                SequenceNumbers { remaining_count: take_value(input)? }
            }
            Entries { remaining_count } => {
                self.entries.extend([take_value::<(u64, Entry)>(input)?]);
                Entries { remaining_count: remaining_count - 1 }
            }
            SequenceNumbers { remaining_count: 0 } => {
                (self.next_sequence_number, self.discarded_until_ms) = take_value(input)?;
                return Ok(None);
            }
            SequenceNumbers { remaining_count } => {
                self.sequence_numbers.extend([take_value::<((RangeId, u64), u64)>(input)?]);
                SequenceNumbers { remaining_count: remaining_count - 1 }
            }
        }))
    }

    /// Returns whether `epoch` was certainly never inserted.
    pub fn is_missing(&self, epoch: &Epoch) -> bool {
        Some(epoch.opened_at_ms) > self.discarded_until_ms
            && !self.sequence_numbers.contains_key(&(epoch.range, epoch.number.0))
    }

    /// Appends `epoch`, and discards the oldest epochs above the limits.
    pub fn insert_epoch(&mut self, epoch: Arc<Epoch>, predecessor_closing: Option<ClosingSummary>) {
        let range = epoch.range;
        self.sequence_numbers.insert((range, epoch.number.0), self.next_sequence_number);
        self.entries.insert(self.next_sequence_number, Entry { epoch, predecessor_closing });
        self.next_sequence_number += 1;
        let surplus = self
            .sequence_numbers
            .range((range, 0)..=(range, u64::MAX))
            .nth_back(MAX_EPOCHS_PER_RANGE);
        let oldest = self.entries.keys().next().filter(|_| self.entries.len() > MAX_EPOCH_COUNT);
        let discarded = surplus.map(|(_, sequence_number)| sequence_number).or(oldest).copied();
        if let Some(Entry { epoch, .. }) = discarded.and_then(|number| self.entries.remove(&number))
        {
            self.sequence_numbers.remove(&(epoch.range, epoch.number.0));
            self.discarded_until_ms = self.discarded_until_ms.max(Some(epoch.opened_at_ms));
        }
    }

    /// Returns the retained epochs that hold `key`, oldest first.
    pub fn get_chain(&self, key: &[u8]) -> Vec<HistoryEntry> {
        let mut entries: Vec<&Entry> = (self.entries.values())
            .filter(|entry| {
                entry.epoch.range != RangeId::CONFIGURATION && entry.epoch.interval.contains(key)
            })
            .collect();
        entries.sort_by_key(|entry| entry.epoch.number);
        self.attach_closings(entries.into_iter())
    }

    /// Returns the `max_count` most recently recorded epochs, oldest first.
    pub fn get_latest_epochs(&self, max_count: usize) -> Vec<HistoryEntry> {
        self.attach_closings(
            self.entries.values().skip(self.entries.len().saturating_sub(max_count)),
        )
    }

    fn attach_closings<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Vec<HistoryEntry> {
        let closings = self.entries.values().filter_map(|entry| entry.predecessor_closing.as_ref());
        let closings: rustc_hash::FxHashMap<_, _> =
            closings.map(|closing| ((closing.range, closing.number), closing)).collect();
        entries
            .map(|Entry { epoch, .. }| HistoryEntry {
                epoch: Epoch::clone(epoch),
                closing: closings.get(&(epoch.range, epoch.number)).copied().cloned(),
            })
            .collect()
    }
}
