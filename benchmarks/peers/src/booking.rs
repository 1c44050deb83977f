//! The keys, and the random bookings.
use rand::{Rng, rngs::ThreadRng};

pub const KEY_COUNT: usize = 2000;
pub const RECORD_BYTES: usize = 200;
/// A booking's ID has its Unix time in milliseconds above this many bits.
pub const SEQUENCE_BITS: u32 = 20;
const ZIPF_EXPONENT: f64 = 0.99;

#[derive(Clone)]
pub struct Booking {
    pub id: i64,
    /// Distinct key indexes in ascending order. Index 0 is the hottest key.
    pub legs: Vec<i32>,
    pub amount: i64,
    pub has_record: bool,
}

/// Every hundredth counter sells out at once, which exercises the refusal and rollback paths.
pub fn get_initial_value(key_index: usize) -> i64 {
    if key_index % 100 == 99 { 3 } else { 1_000_000_000 }
}

pub fn format_key(key_index: usize) -> String {
    format!("capacity/{:06}", key_index * 797 % KEY_COUNT)
}

pub fn format_record_key(booking_id: i64) -> String {
    format!("booking/{booking_id}")
}

pub fn get_unix_ms() -> i64 {
    std::time::UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_millis() as i64
}

pub struct BookingGenerator {
    cumulative_weights: Vec<f64>,
    max_leg_count: usize,
    has_record: bool,
    sequence: i64,
    random: ThreadRng,
}

impl BookingGenerator {
    pub fn new(max_leg_count: usize, has_record: bool) -> Self {
        let add_weight = |sum: &mut f64, rank: usize| {
            *sum += (rank as f64).powf(-ZIPF_EXPONENT);
            Some(*sum)
        };
        let cumulative_weights = (1..=KEY_COUNT).scan(0.0, add_weight).collect();
        Self { cumulative_weights, max_leg_count, has_record, sequence: 0, random: rand::rng() }
    }

    pub fn create_booking(&mut self, unix_ms: i64) -> Booking {
        let leg_count = self.random.random_range(1..=self.max_leg_count);
        let mut legs = Vec::with_capacity(leg_count);
        while legs.len() < leg_count {
            let weight = self.random.random::<f64>() * self.cumulative_weights[KEY_COUNT - 1];
            let key_index = self.cumulative_weights.partition_point(|sum| *sum < weight) as i32;
            if !legs.contains(&key_index) {
                legs.push(key_index);
            }
        }
        legs.sort_unstable();
        self.sequence += 1;
        // Like a UUIDv7: ordered by millisecond, and unordered within it.
        let id = (unix_ms << SEQUENCE_BITS) | (self.sequence * 648_055 % (1 << SEQUENCE_BITS));
        Booking { id, legs, amount: self.random.random_range(1..=4), has_record: self.has_record }
    }
}
