//! One range whose policy receives Poisson arrivals, and whose decisions open epochs after a delay.

use std::collections::HashMap;

use epochkv_consensus::*;
use epochkv_control::*;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;

pub const TICK_S: f64 = 0.1;

/// The time from a decision to the successor epoch, during the last part of which requests stall.
const STALL_S: f64 = 0.4;
const APPROVAL_S: f64 = 0.5;

/// A write counts as conflicting within this time after another origin's write to its key.
const CONFLICT_WINDOW_S: f64 = 0.2;

pub const DELMORA_REGIONS: [&str; 5] =
    ["virginia", "frankfurt", "singapore", "sao-paulo", "sydney"];

pub fn make_delmora_round_trips() -> RoundTrips {
    make_round_trips(&[&[86, 236, 113, 198], &[178, 203, 282], &[338, 90], &[309]])
}

/// Row `i` has the round trips from member `i` to the later members.
pub fn make_round_trips(rows_ms: &[&[u32]]) -> RoundTrips {
    let mut round_trips = RoundTrips::default();
    for (a, row) in rows_ms.iter().enumerate() {
        for (b, &round_trip_ms) in (a + 1..).zip(*row) {
            set_round_trip(&mut round_trips, a, b, round_trip_ms);
        }
    }
    round_trips
}

pub fn set_round_trip(round_trips: &mut RoundTrips, a: usize, b: usize, round_trip_ms: u32) {
    (round_trips[a][b], round_trips[b][a]) = (round_trip_ms * 1_000, round_trip_ms * 1_000);
}

/// Requests to one range.
#[derive(Clone, Default)]
pub struct Traffic {
    pub origin_weights: Vec<f64>,
    pub reads_per_s: f64,
    /// Keys with a rate of their own.
    pub key_rates: Vec<(u64, f64)>,
    /// The rate of writes that are uniform over `cold_key_count` other keys.
    pub cold_writes_per_s: f64,
    pub cold_key_count: u64,
}

impl Traffic {
    /// Returns 50 writes/s and 130 reads/s without hot keys.
    pub fn new(origin_weights: &[f64]) -> Self {
        Self {
            origin_weights: origin_weights.into(),
            reads_per_s: 130.0,
            key_rates: Vec::new(),
            cold_writes_per_s: 50.0,
            cold_key_count: 20_000,
        }
    }
}

pub struct Switch {
    pub time_s: f64,
    pub decision: Decision,
}

pub struct Range {
    pub settings: PolicySettings,
    pub epoch: Epoch,
    pub round_trips: RoundTrips,
    pub policy: RangePolicy,
    pub has_lease_reads: bool,
    pub backlog_age_s: f64,
    /// The time that the configuration log needs to approve an improvement.
    pub approval_s: f64,
    pub now_s: f64,
    pub switches: Vec<Switch>,
    pub write_count: u64,
    /// The writes that conflicted under dependency order or arrived during a switch.
    pub slow_write_count: u64,
    opening_time_s: Option<f64>,
    sources: Vec<Source>,
    read_counts: [u32; MAX_MEMBERS],
    last_writes: HashMap<u64, (f64, MemberIndex)>,
    rng: StdRng,
}

/// The sampler of one [`Traffic`]. Choice 0 is a read, 1 a cold write, and the others are `key_rates`.
struct Source {
    traffic: Traffic,
    origins: WeightedIndex<f64>,
    choices: WeightedIndex<f64>,
}

impl Range {
    pub fn new(
        member_count: u32,
        round_trips: RoundTrips,
        protocol: ProtocolKind,
        seed: u64,
    ) -> Self {
        let members = (0..member_count)
            .map(|id| Member { node: NodeId(id), boot: Some(BootId(1)) })
            .collect();
        let epoch = Epoch::create_initial(RangeId(1), members, protocol);
        let mut policy = RangePolicy::new(0);
        policy.record_epoch(0, &epoch);
        Self {
            settings: PolicySettings::default(),
            epoch,
            round_trips,
            policy,
            has_lease_reads: true,
            backlog_age_s: 0.0,
            approval_s: APPROVAL_S,
            now_s: 0.0,
            switches: Vec::new(),
            write_count: 0,
            slow_write_count: 0,
            opening_time_s: None,
            sources: Vec::new(),
            read_counts: [0; MAX_MEMBERS],
            last_writes: HashMap::new(),
            rng: StdRng::seed_from_u64(seed),
        }
    }

    pub fn set_traffic(&mut self, traffic: impl IntoIterator<Item = Traffic>) {
        let make_source = |traffic: Traffic| {
            let key_rates = traffic.key_rates.iter().map(|(_, rate)| *rate);
            let choices = WeightedIndex::new(
                [traffic.reads_per_s, traffic.cold_writes_per_s].into_iter().chain(key_rates),
            )
            .ok()?;
            Some(Source {
                origins: WeightedIndex::new(&traffic.origin_weights).unwrap(),
                choices,
                traffic,
            })
        };
        self.sources = traffic.into_iter().filter_map(make_source).collect();
    }

    /// Runs `traffic`, and returns each switch's protocol and its time from the start of this call.
    pub fn run_traffic(&mut self, traffic: &Traffic, duration_s: f64) -> Vec<(ProtocolKind, f64)> {
        let (start_s, old_count) = (self.now_s, self.switches.len());
        self.set_traffic([traffic.clone()]);
        (0..(duration_s / TICK_S).round() as u32).for_each(|_| self.run_tick());
        self.switches[old_count..]
            .iter()
            .map(|switch| (switch.decision.protocol, switch.time_s - start_s))
            .collect()
    }

    pub fn run_tick(&mut self) {
        for (time_s, origin, key) in self.generate_writes() {
            self.record_write(time_s, origin, key);
        }
        self.now_s += TICK_S;
        let tick = (self.now_s / TICK_S).round() as usize;
        // The members report their reads in turn, each twice a second.
        let reporter = tick % MAX_MEMBERS;
        self.policy.record_reads(
            self.get_now_us(),
            reporter as MemberIndex,
            std::mem::take(&mut self.read_counts[reporter]),
        );
        match self.opening_time_s {
            Some(time_s) if self.now_s + 1e-6 >= time_s => self.open_epoch(),
            Some(_) => {}
            None => self.evaluate_policy(),
        }
    }

    pub fn get_now_us(&self) -> u64 {
        (self.now_s * 1e6).round() as u64
    }

    fn generate_writes(&mut self) -> Vec<(f64, MemberIndex, u64)> {
        let mut writes = Vec::new();
        for Source { traffic, origins, choices } in &self.sources {
            let mut offset_s = 0.0;
            while {
                offset_s -= (1.0 - self.rng.random::<f64>()).ln() / choices.total_weight();
                offset_s < TICK_S
            } {
                let origin = origins.sample(&mut self.rng);
                let key = match choices.sample(&mut self.rng) {
                    0 => {
                        self.read_counts[origin] += 1;
                        continue;
                    }
                    1 => u64::MAX - self.rng.random_range(0..traffic.cold_key_count),
                    choice => traffic.key_rates[choice - 2].0,
                };
                writes.push((self.now_s + offset_s, origin as MemberIndex, key));
            }
        }
        writes.sort_by(|a, b| a.0.total_cmp(&b.0));
        writes
    }

    fn record_write(&mut self, time_s: f64, origin: MemberIndex, key: u64) {
        self.policy.record_write(
            (time_s * 1e6) as u64,
            origin,
            xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes()),
        );
        let previous = self.last_writes.insert(key, (time_s, origin));
        let is_conflict = previous
            .is_some_and(|(last_s, other)| other != origin && time_s - last_s < CONFLICT_WINDOW_S);
        let is_stalled = self.opening_time_s.is_some_and(|opening_s| time_s > opening_s - STALL_S);
        self.write_count += 1;
        self.slow_write_count +=
            u64::from(is_stalled || is_conflict && self.epoch.protocol == ProtocolKind::Dependency);
    }

    fn evaluate_policy(&mut self) {
        let observation = Observation {
            now_us: self.get_now_us(),
            wall_ms: self.get_now_us() / 1_000,
            epoch: &self.epoch,
            regions: &DELMORA_REGIONS[..self.epoch.members.len()],
            round_trips: &self.round_trips,
            has_lease_reads: self.has_lease_reads,
            backlog_count: 10,
            backlog_age_us: (self.backlog_age_s * 1e6) as u64,
        };
        if let Some(decision) = self.policy.evaluate(&self.settings, &observation) {
            self.opening_time_s =
                Some(self.now_s + STALL_S + if decision.is_escape { 0.0 } else { self.approval_s });
            self.switches.push(Switch { time_s: self.now_s, decision });
        }
    }

    fn open_epoch(&mut self) {
        let decision = &self.switches.last().unwrap().decision;
        self.epoch.protocol = decision.protocol;
        self.epoch.cause = if decision.is_escape { Cause::Escape } else { Cause::Improvement };
        self.opening_time_s = None;
        self.policy.record_epoch(self.get_now_us(), &self.epoch);
    }
}
