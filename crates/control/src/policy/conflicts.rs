//! Detects conflicts from the arrival of writes alone, so the estimate is the same under every protocol.

use epochkv_consensus::MemberIndex;

/// The count of remembered writes. At rates that overwrite them within a round trip, the hottest keys are still seen.
const SLOT_COUNT: usize = 256;

/// Times are stored in units of `1 << TICK_SHIFT` microseconds.
const TICK_SHIFT: u32 = 10;

/// The conflict window as a multiple of the mean majority round trip. Fitted to a simulation of dependency order.
const WINDOW_PER_ROUND_TRIP: f32 = 1.15;

/// The round trip that a replica assumes until it has been the coordinator.
const INITIAL_ROUND_TRIP_MS: f32 = 150.0;

/// The count of conflicts above the tolerated share at which an escape is due.
const ESCAPE_EXCESS_COUNT: f32 = 4.0;

/// The latest write of the keys that hash to one slot.
#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    /// 13 bits of the key's hash, then 3 bits that hold the origin plus 1. 0 for an empty slot.
    tag: u16,
    time_ticks: u16,
}

/// Finds writes that closely follow another origin's write to the same key, and tests for a rise in their share.
#[derive(Clone, Debug)]
pub(super) struct ConflictDetector {
    /// Allocated at the first write.
    slots: Option<Box<[Slot; SLOT_COUNT]>>,
    weight_loss_per_tick: f32,
    tolerated_share: f32,
    run: ConflictRun,
}

/// The writes since the conflict count was last within the tolerated share (a CUSUM test).
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ConflictRun {
    pub write_count: f32,
    pub conflict_count: f32,
    excess_count: f32,
}

fn mix_hash(key_hash: u64) -> u64 {
    key_hash.wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

impl ConflictDetector {
    /// Returns a detector that has seen no write.
    pub fn new(tolerated_percent: f32) -> Self {
        let mut detector = Self {
            slots: None,
            weight_loss_per_tick: 0.0,
            tolerated_share: 0.0,
            run: ConflictRun::default(),
        };
        detector.set_parameters(INITIAL_ROUND_TRIP_MS, tolerated_percent);
        detector
    }

    /// Sets the mean majority round trip, and the share of conflicts that causes no escape.
    pub fn set_parameters(&mut self, round_trip_ms: f32, tolerated_percent: f32) {
        let window_ticks =
            WINDOW_PER_ROUND_TRIP * round_trip_ms * 1_000.0 / (1 << TICK_SHIFT) as f32;
        self.weight_loss_per_tick = 1.0 / (2.0 * window_ticks).max(1.0);
        self.tolerated_share = tolerated_percent / 100.0;
    }

    /// Starts to load the slot of `key_hash` into the cache.
    pub fn prefetch_slot(&self, key_hash: u64) {
        if let Some(slots) = &self.slots {
            epochkv_types::prefetch::prefetch_whole(&slots[(mix_hash(key_hash) >> 56) as usize]);
        }
    }

    /// Returns how much the write counts as a conflict: 1 directly after another origin's write to the key, falling
    /// to 0 at twice the window. That has the mean of a sharp window and less variance.
    pub fn record_write(&mut self, now_us: u64, origin: MemberIndex, key_hash: u64) -> f32 {
        let hash = mix_hash(key_hash);
        let slots = self.slots.get_or_insert_with(|| Box::new([Slot::default(); SLOT_COUNT]));
        let new = Slot {
            tag: ((hash >> 40) as u16 & !7) | u16::from(origin + 1),
            time_ticks: (now_us >> TICK_SHIFT) as u16,
        };
        let old = std::mem::replace(&mut slots[(hash >> 56) as usize], new);
        let is_other_origin_of_key = old.tag != 0 && (1..8).contains(&(old.tag ^ new.tag));
        let weight = if is_other_origin_of_key {
            (1.0 - f32::from(new.time_ticks.wrapping_sub(old.time_ticks))
                * self.weight_loss_per_tick)
                .max(0.0)
        } else {
            0.0
        };
        self.extend_run(weight);
        weight
    }

    /// Returns the current run if its conflicts call for an escape.
    pub fn find_significant_run(&self) -> Option<ConflictRun> {
        (self.run.excess_count >= ESCAPE_EXCESS_COUNT).then_some(self.run)
    }

    /// Starts a new run.
    pub fn reset_run(&mut self) {
        self.run = ConflictRun::default();
    }

    fn extend_run(&mut self, weight: f32) {
        let excess_count = self.run.excess_count + weight - self.tolerated_share;
        self.run = if excess_count > 0.0 {
            ConflictRun {
                write_count: self.run.write_count + 1.0,
                conflict_count: self.run.conflict_count + weight,
                // The bound lets the run end soon after the conflicts do.
                excess_count: excess_count.min(1.5 * ESCAPE_EXCESS_COUNT),
            }
        } else {
            ConflictRun::default()
        };
    }
}
