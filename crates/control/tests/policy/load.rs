//! Hot keys and splitting by load.

use bytes::Bytes;
use epochkv_control::{LoadSampler, PolicySettings};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;

fn make_key(index: usize) -> Bytes {
    format!("capacity/{index:010}").into()
}

/// Feeds `rate` writes per second, and returns the sampler and each non-empty answer with its time in seconds.
fn run_sampler(
    rate: u64,
    duration_s: u64,
    mut get_key_index: impl FnMut(u64) -> usize,
) -> (LoadSampler, Vec<(f64, Vec<Bytes>)>) {
    let (mut sampler, mut splits) = (LoadSampler::default(), Vec::new());
    for write_index in 0..rate * duration_s {
        let now_us = write_index * 1_000_000 / rate;
        let key = make_key(get_key_index(write_index));
        sampler.record(now_us, || &key);
        if write_index % (rate / 10).max(1) == 0 {
            splits.push((
                now_us as f64 / 1e6,
                sampler.find_split_keys(&PolicySettings::default(), now_us),
            ));
        }
    }
    splits.retain(|(_, keys)| !keys.is_empty());
    (sampler, splits)
}

fn run_weighted(
    rates: &[f64],
    duration_s: u64,
    rng: &mut StdRng,
) -> (LoadSampler, Vec<(f64, Vec<Bytes>)>) {
    let keys = WeightedIndex::new(rates).unwrap();
    run_sampler(keys.total_weight().ceil() as u64, duration_s, |_| keys.sample(rng))
}

#[test]
fn adjacent_hot_keys_are_spread_and_separated_in_one_round() {
    for seed in 0..10 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut weights: Vec<f64> = (1..=2_000).map(|rank| f64::from(rank).powf(-0.99)).collect();
        weights.shuffle(&mut rng);
        let mut rates = vec![78.0 / 13_333.0; 13_333];
        let total_weight: f64 = weights.iter().sum();
        rates[5_000..7_000]
            .iter_mut()
            .zip(weights)
            .for_each(|(rate, weight)| *rate += 45_000.0 * weight / total_weight);
        let (_, splits) = run_weighted(&rates, 8, &mut rng);
        let [(time_s, keys)] = &splits[..] else { panic!("expected one split, got {splits:?}") };
        let indexes: Vec<usize> = (0..rates.len()).collect();
        let bounds: Vec<usize> = keys
            .iter()
            .map(|key| indexes.partition_point(|&index| make_key(index) < key))
            .collect();
        println!("seed {seed}: split after {time_s} s at {bounds:?}");
        assert!(*time_s <= 3.1 && keys.len() <= 24);
        assert!(
            (4_900..=5_000).contains(&bounds[0])
                && (7_000..=7_100).contains(bounds.last().unwrap())
        );
        for part in bounds.windows(2) {
            assert_eq!(
                run_weighted(&rates[part[0]..part[1]], 4, &mut rng).1,
                [],
                "seed {seed}, part {part:?}"
            );
        }
    }
}

#[test]
fn dominant_key_is_reported_and_causes_no_split() {
    let mut rates = vec![4.0; 1_000];
    rates[500] = 16_000.0;
    let (sampler, splits) = run_weighted(&rates, 15, &mut StdRng::seed_from_u64(1));
    assert_eq!(splits, []);
    let (key, rate) = sampler.get_hot_keys(15_000_000).remove(0);
    assert!(key == make_key(500) && (12_000.0..20_000.0).contains(&rate), "{key:?} at {rate}");
    assert_eq!(sampler.get_hot_keys(18_000_000), []);
}

#[test]
fn sequential_load_causes_no_split() {
    for stream_count in [1, 8, 64] {
        let get_key_index = |write_index| {
            (write_index % stream_count * 1_000_000 + write_index / stream_count) as usize
        };
        assert_eq!(run_sampler(50_000, 5, get_key_index).1, [], "{stream_count} streams");
    }
}

#[test]
fn uniform_load_is_split_evenly_only_above_the_rate() {
    let mut rng = StdRng::seed_from_u64(1);
    assert_eq!(run_sampler(4_000, 15, |_| rng.random_range(0..1_000_000)).1, []);
    let (_, splits) = run_sampler(9_000, 5, |_| rng.random_range(0..1_000_000));
    let keys = &splits[0].1;
    assert!(
        keys.len() == 3 && (make_key(230_000)..make_key(330_000)).contains(&keys[0]),
        "{keys:?}"
    );
}

#[test]
fn periodic_sequence_is_sampled_evenly() {
    let (sampler, _) = run_sampler(4_096, 3, |write_index| write_index as usize % 2);
    let hot_keys = sampler.get_hot_keys(3_000_000);
    assert!(hot_keys.len() == 2 && hot_keys[1].1 > 1_200.0, "{hot_keys:?}");
}
