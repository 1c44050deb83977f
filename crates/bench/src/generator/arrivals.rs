//! Draws one worker's part of a stream: arrival times, keys and operations.

use std::time::Instant;

use bytes::Bytes;
use epochkv_client::Request;
use epochkv_kv::{Command, Condition, Operation};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp1, Zipf};

use super::keys::RecordSeed;
use super::recording::is_write;
use super::session::{Duplication, KeyIndex, Measurement, Pending, Purpose};
use super::{Context, WorkerSlot, derive_seed};
use crate::{KeySelection, Keyset, OperationKind, Stream, Workload};

/// A pseudo-random permutation of `0..count` that needs no memory.
struct Shuffle {
    count: u64,
    bit_count: u32,
    round_keys: [u64; 3],
}

impl Shuffle {
    fn new(count: u64, seed: u64) -> Self {
        let bit_count = count.next_power_of_two().ilog2().max(1);
        Self { count, bit_count, round_keys: [0, 1, 2].map(|round| derive_seed([seed, round])) }
    }

    /// Each round permutes the numbers of `bit_count` bits. Repeating them until the number is below `count`
    /// permutes `0..count` (cycle walking).
    fn permute(&self, mut rank: u64) -> u64 {
        loop {
            for key in self.round_keys {
                rank = rank.wrapping_mul(key | 1).wrapping_add(key >> 30)
                    & ((1 << self.bit_count) - 1);
                rank ^= rank >> self.bit_count.div_ceil(2);
            }
            if rank < self.count {
                return rank;
            }
        }
    }
}

/// The key distribution of a stream or of a transaction entry.
pub(super) struct KeySampler<'a> {
    keyset_index: usize,
    keyset: &'a Keyset,
    keys: KeySelection,
    /// `None` for the uniform distribution.
    zipf: Option<Zipf<f64>>,
    shuffle: Shuffle,
}

impl<'a> KeySampler<'a> {
    fn new(
        workload: &'a Workload,
        name: &str,
        keys: Option<KeySelection>,
        zipf: f64,
        seed: u64,
    ) -> Self {
        let keyset_index = workload.find_keyset_index(name).expect("the workload is validated");
        let keyset = &workload.keysets[keyset_index];
        let keys = KeySelection::resolve_default(keys, keyset);
        let zipf = Zipf::new(keys.count as f64, zipf).ok().filter(|_| zipf > 0.0);
        Self { keyset_index, keyset, keys, zipf, shuffle: Shuffle::new(keys.count, seed) }
    }

    /// Draws a key. An `excluded` one gives the next of the selection, because redraws are unbounded at a high skew.
    pub(super) fn draw_key(&self, random: &mut SmallRng, excluded: &[KeyIndex]) -> KeyIndex {
        let count = self.keys.count;
        let position = match self.zipf {
            Some(zipf) => self.shuffle.permute((zipf.sample(random) as u64).clamp(1, count) - 1),
            None => random.random_range(0..count),
        };
        let mut indexes = (position..count)
            .chain(0..position)
            .map(|position| self.keys.compute_index(position, self.keyset));
        let index = indexes
            .find(|&index| excluded.iter().all(|key| key.index != index))
            .expect("the workload is validated");
        KeyIndex { keyset_index: self.keyset_index, index }
    }
}

/// The arrivals of one stream at one worker. Poisson processes add up, so workers need no coordination.
pub(super) struct Arrivals<'a> {
    pub(super) context: &'a Context,
    pub(super) stream: &'a Stream,
    region_index: usize,
    /// The stream's, or one per transaction entry.
    pub(super) samplers: Vec<KeySampler<'a>>,
    rate: f64,
    operations: Vec<OperationKind>,
    /// `None` for a stream of transactions.
    operation_weights: Option<WeightedIndex<f64>>,
    pub(super) random: SmallRng,
    /// The time of the next arrival if there were no ramp.
    unramped_time_s: f64,
}

impl<'a> Arrivals<'a> {
    pub(super) fn new(
        context: &'a Context,
        slot: &WorkerSlot,
        phase_index: usize,
        stream_index: usize,
    ) -> Self {
        let workload = &context.workload;
        let stream = &workload.phases[phase_index].streams[stream_index];
        let stream_seed = derive_seed([workload.seed, phase_index as u64, stream_index as u64]);
        let region_rate =
            stream.get_region_rate(&context.regions[slot.region_index], context.regions.len());
        let create_sampler =
            |name, keys, zipf| KeySampler::new(workload, name, keys, zipf, stream_seed);
        let samplers = match &stream.transaction {
            Some(entries) => entries
                .iter()
                .map(|entry| create_sampler(&entry.keyset, entry.keys, entry.zipf))
                .collect(),
            None => vec![create_sampler(&stream.keyset, stream.keys, stream.zipf)],
        };
        let mut arrivals = Self {
            context,
            stream,
            region_index: slot.region_index,
            samplers,
            rate: region_rate / slot.count as f64,
            operations: stream.mix.keys().copied().collect(),
            operation_weights: WeightedIndex::new(stream.mix.values()).ok(),
            random: SmallRng::seed_from_u64(derive_seed([
                stream_seed,
                slot.region_index as u64,
                slot.index as u64,
            ])),
            unramped_time_s: 0.0,
        };
        arrivals.advance_time();
        arrivals
    }

    /// Returns the time of the next arrival from the start of the phase. It is infinite at a rate of 0.
    pub(super) fn get_next_time_s(&self) -> f64 {
        // The inverse of the cumulative rate: a ramp holds as many arrivals as half its time at the full rate.
        let ramp_s = self.stream.ramp_s;
        if self.unramped_time_s < ramp_s / 2.0 {
            (2.0 * ramp_s * self.unramped_time_s).sqrt()
        } else {
            self.unramped_time_s + ramp_s / 2.0
        }
    }

    /// Returns the request of the next `arrival`, which has `request_id` if it is a write.
    pub(super) fn take_arrival(
        &mut self,
        request_id: impl FnOnce() -> Bytes,
        mut arrival: Measurement,
        now: Instant,
    ) -> Pending {
        let (key_index, (request, hold)) = match self.stream.transaction {
            Some(_) => (None, self.take_transaction(request_id(), arrival)),
            None => {
                let (key_index, request) = self.take_request(request_id);
                (Some(key_index), (request, None))
            }
        };
        if is_write(&request)
            && self.random.random_bool(self.stream.retry_fraction)
            && self.context.is_checkable
        {
            arrival.duplication = if self.random.random() {
                Duplication::Concurrent
            } else {
                Duplication::AfterAnswer
            };
        }
        Pending::new(key_index, request, Purpose::Measured(arrival), now).with_hold(hold)
    }

    fn take_request(&mut self, request_id: impl FnOnce() -> Bytes) -> (KeyIndex, Request) {
        self.advance_time();
        let key_index = self.samplers[0].draw_key(&mut self.random, &[]);
        let key = self.samplers[0].keyset.format_key(key_index.index);
        let weights = self.operation_weights.as_ref().expect("the stream has a mix");
        let kind = self.operations[weights.sample(&mut self.random)];
        let request = match self.draw_operation(kind, self.stream.amount, key_index) {
            Some(operation) => Request::Write(Command { key, request_id: request_id(), operation }),
            None => Request::Get(key),
        };
        (key_index, request)
    }

    pub(super) fn advance_time(&mut self) {
        let interval: f64 = Exp1.sample(&mut self.random);
        self.unramped_time_s += if self.rate > 0.0 { interval / self.rate } else { f64::INFINITY };
    }

    /// Returns `None` for a get, and otherwise marks the key as written.
    pub(super) fn draw_operation(
        &mut self,
        kind: OperationKind,
        amount: Option<[u32; 2]>,
        KeyIndex { keyset_index, index }: KeyIndex,
    ) -> Option<Operation> {
        let operation = match kind {
            OperationKind::Get => return None,
            OperationKind::Reserve => Operation::Add {
                delta: -self.draw_amount(amount),
                min: Some(0),
                max: None,
                if_present: true,
            },
            OperationKind::Release => Operation::Add {
                delta: self.draw_amount(amount),
                min: None,
                max: None,
                if_present: true,
            },
            OperationKind::Put => self.draw_put(keyset_index, Condition::Always),
            OperationKind::Create => self.draw_put(keyset_index, Condition::Absent),
            OperationKind::Cas => {
                let last_seen =
                    self.context.keys[keyset_index].get_last_seen(self.region_index, index);
                self.draw_put(
                    keyset_index,
                    last_seen.map_or(Condition::Absent, Condition::ValueEquals),
                )
            }
            OperationKind::Delete => Operation::Delete { condition: Condition::Always },
        };
        self.context.keys[keyset_index].mark_written(index);
        Some(operation)
    }

    fn draw_amount(&mut self, amount: Option<[u32; 2]>) -> i64 {
        let [min, max] = amount.unwrap_or([1, 1]);
        self.random.random_range(min..=max).into()
    }

    fn draw_put(&mut self, keyset_index: usize, condition: Condition) -> Operation {
        let token =
            RecordSeed::create(&self.context.workload.keysets[keyset_index], self.random.random());
        Operation::Put { value: token.expand(), condition, returns_previous: false }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_shuffle_is_a_permutation_that_depends_on_the_seed() {
        let list = |count, seed| {
            (0..count).map(|rank| Shuffle::new(count, seed).permute(rank)).collect::<Vec<_>>()
        };
        for count in [1, 2, 3, 64, 2000] {
            let mut positions = list(count, 1);
            positions.sort_unstable();
            assert!(positions.into_iter().eq(0..count));
        }
        assert_ne!(list(2000, 1), list(2000, 2));
    }

    #[test]
    fn arrivals_follow_the_rate_the_ramp_and_the_key_distribution() {
        let text = r#"
            name = "arrivals"
            keyset = [{ name = "a", prefix = "a", count = 1000, kind = "counter" }]
            [[phase]]
            name = "only"
            duration_s = 20
            [[phase.stream]]
            keyset = "a"
            rate = 16000
            ramp_s = 10
            regions = { west = 1, east = 3 }
            keys = { first = 7, count = 4, stride = 400 }
            zipf = 2
            mix = { get = 1 }"#;
        let context =
            Context::new(Workload::parse(text).unwrap(), vec!["west".into(), "east".into()], true);
        let mut arrivals =
            Arrivals::new(&context, &WorkerSlot { region_index: 0, index: 0, count: 2 }, 0, 0);
        let (mut period_counts, mut key_counts) = ([0.0; 4], BTreeMap::new());
        while arrivals.get_next_time_s() < 20.0 {
            period_counts[arrivals.get_next_time_s() as usize / 5] += 1.0;
            *key_counts.entry(arrivals.take_request(Bytes::new).0.index).or_insert(0.0) += 1.0;
        }
        let is_near = |actual: f64, expected: f64| (actual / expected - 1.0).abs() < 0.1;
        let expected_counts = [2500.0, 7500.0, 10_000.0, 10_000.0];
        assert!(
            period_counts
                .iter()
                .zip(expected_counts)
                .all(|(&actual, expected)| is_near(actual, expected))
        );
        assert!(key_counts.keys().eq(&[7, 207, 407, 807]));
        let mut counts: Vec<_> = key_counts.into_values().collect();
        counts.sort_by(f64::total_cmp);
        assert!(is_near(counts[3] / counts[2], 4.0), "{counts:?}");
    }
}
