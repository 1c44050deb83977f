//! The ends of the durations that outlast their deadlines, by a replica's measurements.
//!
//! A machine that was suspended stores early deadlines, and the replicas delay their expiry. A backup has no measurements,
//! so its records get these ends as their deadlines.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};

use super::{Hold, Lifetime, hash_hold_id};
use crate::{BackupItem, ReadResult, RestoredRecord};

/// What a measurement applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MeasuredDeadlines {
    /// The key's deadline at this Unix time.
    Key(u64),
    /// The deadlines from `deadline_ms` on of one hold, because an early extension does not store its own deadline.
    Hold {
        /// The [`hash_hold_id`] of the hold's ID.
        id_hash: u64,
        /// The Unix time of the command's deadline.
        deadline_ms: u64,
    },
}

/// The measurements that a replica had no memory for, of all keys with a deadline in one interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeasurementSummary {
    /// The first Unix time of the interval.
    pub start_ms: u64,
    /// Its length.
    pub duration_ms: u64,
    /// The longest time by which a measurement outlasts its deadline.
    pub excess_ms: u64,
}

impl MeasurementSummary {
    /// Returns a Unix time by which the summarized measurements of a key with `deadline_ms` have ended.
    pub fn get_end_ms(self, deadline_ms: u64) -> u64 {
        let last_ms = deadline_ms.min(self.start_ms.saturating_add(self.duration_ms));
        if deadline_ms < self.start_ms { 0 } else { last_ms.saturating_add(self.excess_ms) }
    }
}

/// Unix times at which durations end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeasuredEnds {
    ends_by_key: BTreeMap<Bytes, Vec<(MeasuredDeadlines, u64)>>,
    summaries: Vec<MeasurementSummary>,
}

impl MeasuredEnds {
    /// Notes that the duration of `deadlines` on `key` lasts until `end_ms`.
    pub fn insert_end(&mut self, key: Bytes, deadlines: MeasuredDeadlines, end_ms: u64) {
        self.ends_by_key.entry(key).or_default().push((deadlines, end_ms));
    }

    /// Notes that `summary` applies to all keys.
    pub fn insert_summary(&mut self, summary: MeasurementSummary) {
        if !self.summaries.contains(&summary) {
            self.summaries.push(summary);
        }
    }

    /// Adds the ends of `other`. The latest one of each duration counts.
    pub fn insert_ends(&mut self, other: &Self) {
        for (key, ends) in &other.ends_by_key {
            self.ends_by_key.entry(key.clone()).or_default().extend(ends);
        }
        other.summaries.iter().for_each(|&summary| self.insert_summary(summary));
    }

    /// Returns the ends that apply to `keys`.
    pub fn select_keys<'a>(&self, keys: impl Iterator<Item = &'a Bytes>) -> Self {
        let ends = keys.filter_map(|key| Some((key.clone(), self.ends_by_key.get(key)?.clone())));
        Self { ends_by_key: ends.collect(), summaries: self.summaries.clone() }
    }

    /// Returns `item` with a deadline that does not precede the end of its duration.
    pub fn correct_item(&self, mut item: BackupItem) -> BackupItem {
        if let RestoredRecord::KeyWithLifetime(state) = &mut item.record {
            self.correct_state(&item.key, state);
        }
        item
    }

    fn correct_state(&self, key: &Bytes, state: &mut ReadResult) {
        let hold_id = state.value.as_deref().filter(|_| state.lifetime.is_hold());
        let hold_hash = hold_id.and_then(Hold::find_encoded_id).map(hash_hold_id);
        let (Lifetime::Expiring(deadline) | Lifetime::Hold(deadline)) = &mut state.lifetime else {
            return;
        };
        let stored_ms = deadline.unix_ms;
        let ends = self.ends_by_key.get(key).into_iter().flatten();
        let ends = ends.filter(|(deadlines, _)| match *deadlines {
            MeasuredDeadlines::Key(deadline_ms) => deadline_ms == stored_ms,
            MeasuredDeadlines::Hold { id_hash, deadline_ms } => {
                Some(id_hash) == hold_hash && deadline_ms <= stored_ms
            }
        });
        let summary_ends_ms = self.summaries.iter().map(|summary| summary.get_end_ms(stored_ms));
        deadline.unix_ms =
            ends.map(|&(_, end_ms)| end_ms).chain(summary_ends_ms).fold(stored_ms, u64::max);
    }

    /// Decodes the last field of a message, which a node of release 0.4.0 omits.
    pub(crate) fn decode_if_present<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Ok(Self::deserialize(input).unwrap_or_default())
    }
}
