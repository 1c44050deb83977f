//! The parameters of one run.
//!
//! Each seed enables only a random subset of the faults and operations (swarm testing: Groce et al., ISSTA 2012), because
//! a run with all of them spends its time without a quorum and never reaches deep states.

use epochkv_consensus::PinnedProtocol;
use epochkv_node::{ClusterVersion, ReadMode, Settings};

use crate::boot_history::draw_earlier_boot_counts;
use crate::faults::FaultKind;
use crate::random::Random;
use crate::workload::OperationKind;
use crate::{Action, CpuCosts, TransactionKind};

pub(crate) const REGION_COUNT: usize = 5;

/// The one-way delays of `topologies/delmora.toml`, in milliseconds.
const DELMORA_DELAYS_MS: [[u64; REGION_COUNT]; REGION_COUNT] = [
    [0, 43, 118, 56, 99],
    [43, 0, 89, 101, 141],
    [118, 89, 0, 169, 45],
    [56, 101, 169, 0, 154],
    [99, 141, 45, 154, 0],
];

/// Everything about a run that is decided before it starts. A test may change the fields of a drawn scenario.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The seed of all decisions during the run.
    pub seed: u64,
    /// The replicas per range.
    pub replica_count: u8,
    /// The region of each machine. Machine `index` runs node `index + 1`.
    pub machine_regions: Vec<usize>,
    /// The count of machines in the initial cluster. The others can be added.
    pub initial_node_count: usize,
    /// By machine index, how often the node has started before it joins the cluster. The default is 0.
    pub earlier_boot_counts: Vec<usize>,
    /// Whether the nodes of a region share one host, and so one clock.
    pub shares_hosts: bool,
    /// The one-way delay between regions.
    pub delays_us: [[u64; REGION_COUNT]; REGION_COUNT],
    /// The largest random addition to a frame's delay.
    pub jitter_us: u64,
    /// The probability of a long delay, per frame.
    pub spike_probability: f64,
    /// The longest duration of a healthy disk's sync.
    pub max_sync_us: u64,
    /// The longest duration of a background job.
    pub max_job_us: u64,
    /// Whether clients follow some results by a read through a random node.
    pub has_follow_up_reads: bool,
    /// The most execution tasks of one flush.
    pub max_task_count: usize,
    /// The CPU time of inputs.
    pub cpu_costs: CpuCosts,
    /// The largest error of a monotonic clock's rate.
    pub max_drift_ppm: u64,
    /// The largest initial error of a wall clock.
    pub max_skew_ms: u64,
    /// Every node's settings.
    pub settings: Settings,
    /// The protocol that is pinned before the load starts.
    pub initial_protocol: Option<PinnedProtocol>,
    /// The count of split keys before the load starts.
    pub initial_split_count: usize,
    /// The count of keys.
    pub key_count: usize,
    /// The largest value.
    pub max_value_size: u64,
    /// The operations, each as often as its weight.
    pub operations: Vec<OperationKind>,
    /// The mean time between two operations outside a burst.
    pub operation_interval_us: u64,
    /// The probability that a request ID expires within the run.
    pub expiring_id_probability: f64,
    /// The probability that a write starts a batch.
    pub batch_probability: f64,
    /// The count of clients that watch keys.
    pub watcher_count: usize,
    /// The transactions, each as often as its weight. Without any, the run also lacks their keys and their final checks.
    pub transactions: Vec<TransactionKind>,
    /// The probability that a new operation is one of `transactions`.
    pub transaction_probability: f64,
    /// Whether operations without a common key must be in real-time order too, unless a range switches under load.
    pub is_strictly_serializable: bool,
    /// The faults and operator commands, each as often as its weight.
    pub faults: Vec<FaultKind>,
    /// The mean time between two faults.
    pub fault_interval_us: u64,
    /// The longest duration of one fault.
    pub max_fault_us: u64,
    /// The duration of the phase with load and faults.
    pub duration_us: u64,
    /// Whether the initial nodes support only the previous cluster version, and are upgraded during that phase.
    pub is_upgrade: bool,
    /// The version of their initial replicated state. One below 4 stands for migrated data directories.
    pub genesis_version: ClusterVersion,
    /// The time in that phase before which no node is upgraded.
    pub upgrade_start_us: u64,
    /// Fixed actions, each with its time from the start of that phase.
    pub script: Vec<(u64, Action)>,
}

impl Scenario {
    /// Draws the scenario of `seed`.
    pub fn from_seed(seed: u64) -> Self {
        Self::draw_basic(seed).draw_memory_pressure().draw_clock_faults().draw_cpu_costs()
    }

    /// Draws a scenario without memory pressure, cluster-wide clock faults and CPU costs.
    pub(crate) fn draw_basic(seed: u64) -> Self {
        let random = &mut Random::new(!seed);
        let replica_count = random.choose_item(&[5, 5, 5, 5, 5, 5, 5, 5, 5, 3, 3, 1]);
        let initial_node_count = random.choose_item(&[5, 5, 5, 5, 5, 6, 7, 10]);
        let machine_count = (initial_node_count + random.draw_index(0..3)).min(10);
        let region_count = random.choose_item(&[5, 5, 5, 5, 3, 1]);
        // With the default width every drawn cluster would be a full mesh.
        let overlay_width = [1, 1, 2, Settings::default().overlay_width][(seed % 4) as usize];
        let mut settings = Settings { overlay_width, ..draw_settings(random) };
        // A draw of its own would change the scenario of every seed.
        settings.compress_peer_traffic = settings.max_log_bytes % 4 == 1;
        let fault_probability = random.choose_item(&[0.1, 0.2, 0.4]);
        let duration_us = random.draw_uniform(8_000_000..=24_000_000);
        Self {
            seed,
            replica_count,
            machine_regions: (0..machine_count).map(|index| index % region_count).collect(),
            initial_node_count,
            earlier_boot_counts: draw_earlier_boot_counts(seed, machine_count),
            shares_hosts: region_count == REGION_COUNT && random.draw_bool(0.3),
            delays_us: draw_delays(random),
            jitter_us: random.choose_item(&[0, 200, 3_000, 30_000]),
            spike_probability: random.choose_item(&[0.0, 0.0, 0.002, 0.02]),
            max_sync_us: random.choose_item(&[500, 4_000, 30_000]),
            max_job_us: random.choose_item(&[2_000, 100_000, 1_500_000]),
            has_follow_up_reads: true,
            max_task_count: if seed % 3 == 2 { 3 } else { 0 },
            cpu_costs: CpuCosts::default(),
            max_drift_ppm: if settings.reads == ReadMode::Quorum { 200_000 } else { 2_000 },
            max_skew_ms: random.choose_item(&[0, 5, 100, 900]),
            settings,
            initial_protocol: random.draw_bool(0.85).then(|| draw_protocol(random, region_count)),
            initial_split_count: random.choose_item(&[0, 0, 0, 1, 3]),
            key_count: random.choose_item(&[1, 2, 3, 6, 12]),
            max_value_size: random
                .choose_item(&[8, 8, 8, 8, 8, 100, 100, 100, 2_000, 2_000, 50_000]),
            operations: [
                &OperationKind::ESSENTIAL[..],
                &[OperationKind::FirstPut],
                &draw_subset(random, &OperationKind::ALL, 0.6)[..],
            ]
            .concat(),
            operation_interval_us: duration_us / random.draw_log_uniform(40..=400),
            expiring_id_probability: random.choose_item(&[0.0, 0.0, 0.2, 0.9]),
            batch_probability: 0.0,
            watcher_count: 0,
            transactions: Vec::new(),
            transaction_probability: 0.0,
            is_strictly_serializable: false,
            faults: draw_subset(random, &FaultKind::list_all(), fault_probability),
            fault_interval_us: random.draw_log_uniform(250_000..=3_000_000),
            max_fault_us: random.choose_item(&[1_500_000, 4_000_000, 8_000_000]),
            duration_us,
            is_upgrade: random.draw_bool(0.15),
            genesis_version: [ClusterVersion::V3, ClusterVersion::V4][(seed / 4 % 2) as usize],
            upgrade_start_us: 0,
            script: Vec::new(),
        }
    }

    /// Returns a scenario in which `script` is the only disturbance: five nodes that are 10 ms apart, with lease
    /// reads and otherwise default settings, one key and a light load.
    pub fn from_script(protocol: PinnedProtocol, script: Vec<(u64, Action)>) -> Self {
        Self {
            seed: 0,
            replica_count: 5,
            machine_regions: (0..REGION_COUNT).collect(),
            initial_node_count: REGION_COUNT,
            earlier_boot_counts: Vec::new(),
            shares_hosts: false,
            delays_us: [[10_000; REGION_COUNT]; REGION_COUNT],
            jitter_us: 0,
            spike_probability: 0.0,
            max_sync_us: 500,
            max_job_us: 2_000,
            has_follow_up_reads: true,
            max_task_count: 0,
            cpu_costs: CpuCosts::default(),
            max_drift_ppm: 0,
            max_skew_ms: 0,
            settings: Settings { reads: ReadMode::Lease, ..Settings::default() },
            initial_protocol: Some(protocol),
            initial_split_count: 0,
            key_count: 1,
            max_value_size: 8,
            operations: OperationKind::ESSENTIAL.into(),
            operation_interval_us: 200_000,
            batch_probability: 0.0,
            watcher_count: 0,
            transactions: Vec::new(),
            transaction_probability: 0.0,
            is_strictly_serializable: false,
            expiring_id_probability: 0.0,
            faults: Vec::new(),
            fault_interval_us: 1_000_000,
            max_fault_us: 1_500_000,
            duration_us: script.iter().map(|&(time_us, _)| time_us).max().unwrap_or(0) + 1_000_000,
            is_upgrade: false,
            genesis_version: ClusterVersion::V4,
            upgrade_start_us: 0,
            script,
        }
    }
}

impl Scenario {
    /// Gives the scenario the delays of `topologies/delmora.toml`, and `node_count` nodes in each region.
    pub fn with_delmora_regions(self, node_count: usize) -> Self {
        let mut delays_us = convert_delmora_delays();
        (0..REGION_COUNT).for_each(|region| delays_us[region][region] = 250);
        let initial_node_count = node_count * REGION_COUNT;
        let machine_regions = (0..initial_node_count).map(|index| index % REGION_COUNT).collect();
        Self { delays_us, initial_node_count, machine_regions, ..self }
    }
}

fn convert_delmora_delays() -> [[u64; REGION_COUNT]; REGION_COUNT] {
    DELMORA_DELAYS_MS.map(|row| row.map(|delay_ms| delay_ms * 1000))
}

/// Returns the name of the region at `index`.
pub(crate) fn format_region(index: usize) -> String {
    format!("region-{index}")
}

pub(crate) fn draw_protocol(random: &mut Random, region_count: usize) -> PinnedProtocol {
    match random.draw_index(0..7) {
        0..3 => PinnedProtocol::Dependency,
        3..5 => PinnedProtocol::Timestamp,
        _ => PinnedProtocol::MultiPaxos {
            leader_region: random
                .draw_bool(0.8)
                .then(|| format_region(random.draw_index(0..region_count))),
        },
    }
}

/// Includes each item with `probability`, one to three times.
pub(crate) fn draw_subset<T: Copy>(random: &mut Random, items: &[T], probability: f64) -> Vec<T> {
    let repeat_item = |&item| {
        let weight = if random.draw_bool(probability) { random.draw_index(1..4) } else { 0 };
        std::iter::repeat_n(item, weight)
    };
    items.iter().flat_map(repeat_item).collect()
}

fn draw_delays(random: &mut Random) -> [[u64; REGION_COUNT]; REGION_COUNT] {
    let mut delays_us = match random.draw_index(0..4) {
        0 => convert_delmora_delays(),
        1 => [[random.draw_log_uniform(500..=50_000); REGION_COUNT]; REGION_COUNT],
        // Asymmetric, and without the triangle inequality.
        _ => std::array::from_fn(|_| {
            std::array::from_fn(|_| random.draw_log_uniform(1_000..=160_000))
        }),
    };
    (0..REGION_COUNT).for_each(|region| delays_us[region][region] = 250);
    delays_us
}

/// Lowers each limit, in some runs, far enough that a short run reaches it.
fn draw_settings(random: &mut Random) -> Settings {
    let reads = random.choose_item(&[ReadMode::Lease, ReadMode::Lease, ReadMode::Quorum]);
    let mut settings = Settings { reads, ..Settings::default() };
    settings.policy.allows_timestamp_order = random.draw_bool(0.5);
    if random.draw_bool(0.3) {
        (settings.compaction_interval_ms, settings.max_tombstone_percent) =
            (random.draw_log_uniform(2_000..=5_000), 0);
    }
    let mut draw_limit = |probability, range, default| {
        if random.draw_bool(probability) { random.draw_log_uniform(range) } else { default }
    };
    Settings {
        replacement_timeout_ms: draw_limit(0.3, 2_000..=8_000, settings.replacement_timeout_ms),
        horizon_interval_ms: draw_limit(0.6, 200..=2_000, settings.horizon_interval_ms),
        verification_interval_ms: draw_limit(
            0.1,
            8_000..=20_000,
            settings.verification_interval_ms,
        ),
        max_pending_requests: draw_limit(0.1, 8..=40, settings.max_pending_requests as u64)
            as usize,
        max_range_backlog: draw_limit(0.1, 8..=60, settings.max_range_backlog as u64) as usize,
        max_link_buffer_bytes: draw_limit(
            0.4,
            16_000..=100_000,
            settings.max_link_buffer_bytes as u64,
        ) as usize,
        max_range_bytes: draw_limit(0.15, 2_000..=30_000, settings.max_range_bytes),
        max_log_bytes: draw_limit(0.6, 4_000..=100_000, settings.max_log_bytes),
        transfer_bytes_per_s: draw_limit(0.2, 100_000..=1_000_000, settings.transfer_bytes_per_s),
        ..settings
    }
}
