//! Draws one worker's part of a stream: arrival times, keys and operations.

use epochkv_client::Request;
use epochkv_kv::{Command, Condition, Operation, format_request_id};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp1, Zipf};

use super::keys::RecordSeed;
use super::session::{Duplication, KeyIndex};
use super::{Context, WorkerSlot, derive_seed};
use crate::{KeySelection, OperationKind, Stream};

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

/// The arrivals of one stream at one worker. Poisson processes add up, so workers need no coordination.
pub(super) struct Arrivals<'a> {
    context: &'a Context,
    stream: &'a Stream,
    region_index: usize,
    keyset_index: usize,
    keys: KeySelection,
    rate: f64,
    /// `None` for the uniform distribution.
    zipf: Option<Zipf<f64>>,
    shuffle: Shuffle,
    operations: Vec<OperationKind>,
    operation_weights: WeightedIndex<f64>,
    random: SmallRng,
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
        let keyset_index =
            workload.find_keyset_index(&stream.keyset).expect("the workload is validated");
        let whole_keyset =
            KeySelection { first: 0, count: workload.keysets[keyset_index].count, stride: None };
        let keys = stream.keys.unwrap_or(whole_keyset);
        let stream_seed = derive_seed([workload.seed, phase_index as u64, stream_index as u64]);
        let region_rate =
            stream.get_region_rate(&context.regions[slot.region_index], context.regions.len());
        let mut arrivals = Self {
            context,
            stream,
            region_index: slot.region_index,
            keyset_index,
            keys,
            rate: region_rate / slot.count as f64,
            zipf: Zipf::new(keys.count as f64, stream.zipf).ok().filter(|_| stream.zipf > 0.0),
            shuffle: Shuffle::new(keys.count, stream_seed),
            operations: stream.mix.keys().copied().collect(),
            operation_weights: WeightedIndex::new(stream.mix.values())
                .expect("the workload is validated"),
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

    /// Returns the next arrival's request. `request_id_random` makes its ID differ from those of earlier runs.
    pub(super) fn take_request(
        &mut self,
        unix_ms: u64,
        request_id_random: u128,
    ) -> (KeyIndex, Request, Duplication) {
        self.advance_time();
        let key_index = KeyIndex { keyset_index: self.keyset_index, index: self.draw_index() };
        let key = self.context.workload.keysets[self.keyset_index].format_key(key_index.index);
        let Some(operation) = self.draw_operation(key_index.index) else {
            return (key_index, Request::Get(key), Duplication::Never);
        };
        self.context.keys[self.keyset_index].mark_written(key_index.index);
        let is_duplicated =
            self.random.random_bool(self.stream.retry_fraction) && self.context.is_checkable;
        let duplication = match is_duplicated.then(|| self.random.random()) {
            None => Duplication::Never,
            Some(true) => Duplication::Concurrent,
            Some(false) => Duplication::AfterAnswer,
        };
        let command =
            Command { key, request_id: format_request_id(unix_ms, request_id_random), operation };
        (key_index, Request::Write(command), duplication)
    }

    fn advance_time(&mut self) {
        let interval: f64 = Exp1.sample(&mut self.random);
        self.unramped_time_s += if self.rate > 0.0 { interval / self.rate } else { f64::INFINITY };
    }

    fn draw_index(&mut self) -> u64 {
        let KeySelection { first, count, stride } = self.keys;
        let position = match self.zipf {
            Some(zipf) => {
                self.shuffle.permute((zipf.sample(&mut self.random) as u64).clamp(1, count) - 1)
            }
            None => self.random.random_range(0..count),
        };
        let index = u128::from(first) + u128::from(position) * u128::from(stride.unwrap_or(1));
        (index % u128::from(self.context.workload.keysets[self.keyset_index].count)) as u64
    }

    /// Returns `None` for a get.
    fn draw_operation(&mut self, index: u64) -> Option<Operation> {
        Some(match self.operations[self.operation_weights.sample(&mut self.random)] {
            OperationKind::Get => return None,
            OperationKind::Reserve => Operation::Add {
                delta: -self.draw_amount(),
                min: Some(0),
                max: None,
                if_present: true,
            },
            OperationKind::Release => {
                Operation::Add { delta: self.draw_amount(), min: None, max: None, if_present: true }
            }
            OperationKind::Put => self.draw_put(Condition::Always),
            OperationKind::Create => self.draw_put(Condition::Absent),
            OperationKind::Cas => {
                let last_seen =
                    self.context.keys[self.keyset_index].get_last_seen(self.region_index, index);
                self.draw_put(last_seen.map_or(Condition::Absent, Condition::ValueEquals))
            }
            OperationKind::Delete => Operation::Delete { condition: Condition::Always },
        })
    }

    fn draw_amount(&mut self) -> i64 {
        let [min, max] = self.stream.amount.unwrap_or([1, 1]);
        self.random.random_range(min..=max).into()
    }

    fn draw_put(&mut self, condition: Condition) -> Operation {
        let token = RecordSeed::create(
            &self.context.workload.keysets[self.keyset_index],
            self.random.random(),
        );
        Operation::Put { value: token.expand(), condition, returns_previous: false }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::Workload;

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
            *key_counts.entry(arrivals.take_request(0, 0).0.index).or_insert(0.0) += 1.0;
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
