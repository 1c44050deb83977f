//! Splits, pins and verifications that wait for their range's current change or for the rate limit.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use bytes::Bytes;
use epochkv_consensus::{Epoch, KeyInterval, Pin, PinnedProtocol, RangeId};
use epochkv_kv::MAX_KEY_SIZE;
use serde::{Deserialize, Serialize};

use super::{ConfigState, Rejection};
use crate::{Change, NodeState, PlannedChange};

/// The largest count of ranges, with those of queued splits.
pub(super) const MAX_RANGE_COUNT: usize = 200_000;

/// The largest count of parts of one split. More parts take two levels, with moves in between, so that no node
/// holds all parts at once.
const MAX_PART_COUNT: usize = 1_024;

/// The count of parts into which each part of the first level is split again.
const SECOND_LEVEL_PART_COUNT: usize = 128;

/// The key count from which a split is wide.
const MIN_WIDE_SPLIT_KEY_COUNT: usize = SECOND_LEVEL_PART_COUNT / 2;

/// The largest count of pins with different intervals that one range keeps waiting.
const MAX_QUEUED_PINS: usize = 64;

/// The waiting changes of one range. They are planned in the order of the fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct QueuedChanges {
    split_keys: BTreeSet<Bytes>,
    split_reason: String,
    /// Oldest first. Each keeps its interval, because it applies only to the parts that overlap it.
    pins: Vec<(KeyInterval, Option<Pin>)>,
    pub needs_verification: bool,
}

impl QueuedChanges {
    /// Returns whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.split_keys.is_empty() && self.pins.is_empty() && !self.needs_verification
    }

    /// Returns whether the queued split has so many parts that the range should move to its target first.
    pub fn has_wide_split(&self) -> bool {
        self.split_keys.len() >= MIN_WIDE_SPLIT_KEY_COUNT
    }

    /// Returns the changes that apply to the part with `interval`.
    pub fn restrict_to(&self, interval: &KeyInterval) -> Self {
        let following_keys =
            self.split_keys.range::<Bytes, _>((Excluded(&interval.start), Unbounded));
        Self {
            split_keys: following_keys
                .take_while(|key| interval.ends_after(key))
                .cloned()
                .collect(),
            split_reason: self.split_reason.clone(),
            pins: self.pins.iter().filter(|(keys, _)| keys.overlaps(interval)).cloned().collect(),
            needs_verification: self.needs_verification,
        }
    }

    /// Puts back a change that was planned for a range which had already been split.
    pub fn restore_change(&mut self, planned: PlannedChange) {
        match planned.change {
            Change::Split { keys, .. } => {
                self.split_keys.extend(keys);
                self.split_reason = planned.reason;
            }
            Change::Pin(pin) => self.pins.insert(0, (KeyInterval::default(), pin)),
            Change::Verify => self.needs_verification = true,
            Change::Protocol { .. } | Change::Move { .. } => {}
        }
    }

    /// Removes and returns the next change that would alter `epoch`, with its reason.
    pub fn take_change(&mut self, epoch: &Epoch, first_range: RangeId) -> Option<(Change, String)> {
        if !self.split_keys.is_empty() {
            let keys = self.take_split_keys();
            return Some((Change::Split { keys, first_range }, self.split_reason.clone()));
        }
        if let Some((_, pin)) =
            std::mem::take(&mut self.pins).pop().filter(|(_, pin)| *pin != epoch.pin)
        {
            let reason = describe_pin(pin.as_ref());
            return Some((Change::Pin(pin), reason));
        }
        std::mem::take(&mut self.needs_verification)
            .then(|| (Change::Verify, "verification of the replicas".into()))
    }

    fn take_split_keys(&mut self) -> Vec<Bytes> {
        let step = if self.split_keys.len() < MAX_PART_COUNT {
            1
        } else {
            SECOND_LEVEL_PART_COUNT.max(self.split_keys.len() / (MAX_PART_COUNT - 1) + 1)
        };
        let keys: Vec<Bytes> =
            self.split_keys.iter().skip(step - 1).step_by(step).cloned().collect();
        for key in &keys {
            self.split_keys.remove(key);
        }
        keys
    }
}

impl ConfigState {
    /// Returns the count of wide splits that are queued or running.
    pub(super) fn count_wide_splits(&self) -> usize {
        let is_wide = |planned: &&PlannedChange| match &planned.change {
            Change::Split { keys, .. } => keys.len() >= MIN_WIDE_SPLIT_KEY_COUNT,
            _ => false,
        };
        self.queued.values().filter(|queued| queued.has_wide_split()).count()
            + self.planned.values().filter(is_wide).count()
    }

    pub(super) fn queue_split(&mut self, keys: &[Bytes], reason: &str) -> Result<(), Rejection> {
        if let Some(key) = keys.iter().find(|key| !(1..=MAX_KEY_SIZE).contains(&key.len())) {
            return Err(Rejection::InvalidKeySize(key.len()));
        }
        let new_keys: Vec<(RangeId, &Bytes)> = (keys.iter())
            .filter_map(|key| Some((self.directory.find_route(key)?.range, key)))
            .filter(|(range, key)| self.epochs[range].interval.start != **key)
            .collect();
        let queued_count: usize = self.queued.values().map(|queued| queued.split_keys.len()).sum();
        let range_count = self.epochs.len() - 1 + queued_count + new_keys.len();
        if range_count > MAX_RANGE_COUNT {
            return Err(Rejection::TooManyRanges(range_count));
        }
        for (range, key) in new_keys {
            let queued = self.queued.entry(range).or_default();
            queued.split_keys.insert(key.clone());
            reason.clone_into(&mut queued.split_reason);
        }
        Ok(())
    }

    pub(super) fn queue_pin(
        &mut self,
        interval: &KeyInterval,
        pin: Option<&Pin>,
    ) -> Result<(), Rejection> {
        if let Some(Pin {
            protocol: PinnedProtocol::MultiPaxos { leader_region: Some(region) },
            ..
        }) = pin
            && !self
                .directory
                .iter_nodes()
                .any(|node| node.state == NodeState::Active && node.info.region == *region)
        {
            return Err(Rejection::UnknownRegion(region.clone()));
        }
        for route in self.directory.iter_overlapping_routes(interval) {
            let pins = &mut self.queued.entry(route.range).or_default().pins;
            pins.retain(|(keys, _)| keys != interval);
            pins.drain(..(pins.len() + 1).saturating_sub(MAX_QUEUED_PINS));
            pins.push((interval.clone(), pin.cloned()));
        }
        Ok(())
    }

    pub(super) fn queue_verification(&mut self) {
        for &range in self.epochs.keys() {
            self.queued.entry(range).or_default().needs_verification = true;
        }
    }
}

fn describe_pin(pin: Option<&Pin>) -> String {
    let Some(pin) = pin else { return "pin removed".into() };
    let name = pin.protocol.get_name();
    let protocol = match pin.protocol.find_leader_region() {
        Some(region) => format!("{name} with the leader in {region}"),
        None => name.into(),
    };
    format!("pinned to {protocol}{}", if pin.is_strict { " (strict)" } else { "" })
}
