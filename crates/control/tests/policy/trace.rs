//! Replays a file of `workloads/` on a sample of the ranges of a 900-range cluster.

use std::collections::BTreeMap;

use epochkv_consensus::ProtocolKind;
use epochkv_control::PolicySettings;
use serde::Deserialize;

use super::range::*;

/// Each of the two keysets has this many ranges and at most this many keys.
const RANGES_PER_KEYSET: u64 = 450;
const MAX_KEY_COUNT: u64 = 6_000_000;

/// The count of ranges per keyset that are replayed.
const SAMPLED_RANGE_COUNT: u64 = 50;

/// The count of top ranks that keep their own rate. The other keys are treated as uniform.
const DISTINCT_RANK_COUNT: u64 = 20_000;

#[derive(Deserialize)]
struct Workload {
    phase: Vec<Phase>,
}

#[derive(Deserialize)]
struct Phase {
    name: String,
    duration_s: f64,
    stream: Vec<Stream>,
    #[serde(default)]
    fault: Vec<DelayFault>,
}

#[derive(Deserialize)]
struct Stream {
    keyset: String,
    rate: f64,
    regions: BTreeMap<String, f64>,
    keys: Keys,
    zipf: f64,
    mix: BTreeMap<String, f64>,
}

#[derive(Deserialize)]
struct Keys {
    count: u64,
}

#[derive(Deserialize)]
struct DelayFault {
    region: String,
    peer_region: String,
    rtt_ms: [u32; 2],
    period_s: f64,
}

/// What the sampled ranges did in one phase.
#[derive(Default)]
pub struct PhaseResult {
    /// The protocol of each range at the end.
    pub protocols: Vec<ProtocolKind>,
    /// The times of all decisions from the start of the phase, ascending.
    pub switch_times_s: Vec<f64>,
    pub escape_count: usize,
    pub slow_write_percent: f64,
}

impl PhaseResult {
    pub fn count_ranges(&self, protocol: ProtocolKind) -> usize {
        self.protocols.iter().filter(|&&other| other == protocol).count()
    }
}

/// Returns each phase's result by its name.
pub fn replay_workload(
    name: &str,
    rate_scale: f64,
    settings: &PolicySettings,
) -> BTreeMap<String, PhaseResult> {
    let path = format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let workload: Workload = toml::from_str(&std::fs::read_to_string(path).unwrap()).unwrap();
    let mut ranges = Vec::new();
    for keyset in ["capacity", "bookings"] {
        for index in 0..SAMPLED_RANGE_COUNT {
            let mut range = Range::new(
                5,
                make_delmora_round_trips(),
                ProtocolKind::MultiPaxos { leader: 0 },
                ranges.len() as u64,
            );
            range.settings = settings.clone();
            ranges.push((keyset, index, range));
        }
    }
    let mut report = format!(
        "{name}, rate scale {rate_scale}, timestamp order {}, anticipation {}, damping {}\n",
        settings.allows_timestamp_order, settings.anticipates_conflicts, settings.has_damping
    );
    let results = workload.phase.iter().map(|phase| {
        let result = replay_phase(phase, rate_scale, &mut ranges);
        report += &describe_result(&phase.name, &result);
        (phase.name.clone(), result)
    });
    let results = results.collect();
    println!("{report}");
    results
}

fn replay_phase(phase: &Phase, rate_scale: f64, ranges: &mut [(&str, u64, Range)]) -> PhaseResult {
    let (mut result, mut write_count, mut slow_write_count) = (PhaseResult::default(), 0, 0);
    let traffic: Vec<_> = phase
        .stream
        .iter()
        .map(|stream| (&stream.keyset, divide_stream(stream, rate_scale)))
        .collect();
    for (keyset, index, range) in ranges {
        range.set_traffic(
            traffic
                .iter()
                .filter(|(other, _)| other == keyset)
                .map(|(_, parts)| parts[*index as usize].clone()),
        );
        let start_s = range.now_s;
        while range.now_s + TICK_S / 2.0 < start_s + phase.duration_s {
            for fault in &phase.fault {
                let half_period = (2.0 * (range.now_s - start_s) / fault.period_s) as usize;
                let (a, b) =
                    (get_region_index(&fault.region), get_region_index(&fault.peer_region));
                set_round_trip(&mut range.round_trips, a, b, fault.rtt_ms[half_period % 2]);
            }
            range.run_tick();
        }
        let switches = range.switches.iter().filter(|switch| switch.time_s > start_s);
        result.escape_count += switches.clone().filter(|switch| switch.decision.is_escape).count();
        result.switch_times_s.extend(switches.map(|switch| switch.time_s - start_s));
        result.protocols.push(range.epoch.protocol);
        write_count += std::mem::take(&mut range.write_count);
        slow_write_count += std::mem::take(&mut range.slow_write_count);
    }
    result.switch_times_s.sort_by(f64::total_cmp);
    result.slow_write_percent = 100.0 * slow_write_count as f64 / write_count as f64;
    result
}

/// Returns the traffic of `stream` to each range of its keyset.
fn divide_stream(stream: &Stream, rate_scale: f64) -> Vec<Traffic> {
    let (rate, key_count) = (stream.rate * rate_scale, stream.keys.count);
    let read_share = stream.mix.get("get").copied().unwrap_or(0.0);
    let weights: Vec<f64> = (1..=key_count.min(DISTINCT_RANK_COUNT))
        .map(|rank| (rank as f64).powf(-stream.zipf))
        .collect();
    let integrate = |rank: u64| (rank as f64 + 0.5).powf(1.0 - stream.zipf) / (1.0 - stream.zipf);
    let cold_weight = integrate(key_count) - integrate(weights.len() as u64);
    let rate_per_weight = rate / (weights.iter().sum::<f64>() + cold_weight);
    let cold_rate = cold_weight * rate_per_weight / RANGES_PER_KEYSET as f64;
    let cold_traffic = Traffic {
        origin_weights: DELMORA_REGIONS.map(|region| stream.regions[region]).into(),
        reads_per_s: cold_rate * read_share,
        key_rates: Vec::new(),
        cold_writes_per_s: cold_rate * (1.0 - read_share),
        cold_key_count: MAX_KEY_COUNT / RANGES_PER_KEYSET,
    };
    let mut parts = vec![cold_traffic; RANGES_PER_KEYSET as usize];
    for (rank, weight) in weights.into_iter().enumerate() {
        let key = xxhash_rust::xxh3::xxh3_64_with_seed(&rank.to_le_bytes(), key_count);
        let part = &mut parts[(key % RANGES_PER_KEYSET) as usize];
        part.reads_per_s += weight * rate_per_weight * read_share;
        part.key_rates.push((key, weight * rate_per_weight * (1.0 - read_share)));
    }
    parts
}

fn describe_result(phase: &str, result: &PhaseResult) -> String {
    let mut counts = BTreeMap::<String, usize>::new();
    result
        .protocols
        .iter()
        .for_each(|protocol| *counts.entry(format!("{protocol:?}")).or_default() += 1);
    let times = &result.switch_times_s;
    format!(
        "  {phase:20} switches {:4} (escapes {:2}), median at {:4.1} s, last at {:5.1} s, slow writes {:.2}%, {counts:?}\n",
        times.len(),
        result.escape_count,
        times.get(times.len() / 2).unwrap_or(&0.0),
        times.last().unwrap_or(&0.0),
        result.slow_write_percent
    )
}

fn get_region_index(region: &str) -> usize {
    DELMORA_REGIONS.iter().position(|other| *other == region).unwrap()
}
