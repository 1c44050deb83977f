//! The options of a run.

use std::time::SystemTime;

use epochkv_api::Pin;
use tokio_util::sync::CancellationToken;

/// How to run a workload.
#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// The count of ranges to split the keys into; `None` for 20 per node.
    pub range_count: Option<u64>,
    /// Whether to use the keys and ranges of an earlier run.
    pub skips_load: bool,
    /// The pin of all ranges during the phases.
    pub pin: Option<Pin>,
    /// The count of workers per region; `None` derives it from each region's peak rate.
    pub workers_per_region: Option<usize>,
    /// The least time between two batches of a worker; `None` for 400 µs. With 2 ms the generator takes a third less CPU
    /// time. That is not the default because it adds about 1 ms to each latency. Use it where the generator competes with
    /// the nodes for cores. See `journal/cost-of-a-cycle.md`.
    pub batch_interval: Option<std::time::Duration>,
    /// This process's part of the traffic.
    pub share: GeneratorShare,
    /// When the first phase starts; `None` for right after the load.
    pub start_time: Option<SystemTime>,
    /// Ends the run with an error, after undoing its faults and removing its pin.
    pub cancellation: CancellationToken,
}

/// The part of the keys to load and of the traffic that one of several generator processes takes.
#[derive(Clone, Debug)]
pub struct GeneratorShare {
    /// The regions whose clients it plays; empty for all.
    pub regions: Vec<String>,
    /// Its index among the generators of these regions.
    pub index: usize,
    /// The count of generators of these regions.
    pub count: usize,
}

impl Default for GeneratorShare {
    fn default() -> Self {
        Self { regions: Vec::new(), index: 0, count: 1 }
    }
}

impl GeneratorShare {
    pub(crate) fn includes_region(&self, region: &String) -> bool {
        self.regions.is_empty() || self.regions.contains(region)
    }

    /// Returns whether this is the only generator, so that its history is complete.
    pub(crate) fn is_whole(&self, regions: &[String]) -> bool {
        self.count == 1 && regions.iter().all(|region| self.includes_region(region))
    }

    /// Returns whether this is the generator that pins, injects faults and compares the replicas.
    pub(crate) fn is_coordinator(&self, regions: &[String]) -> bool {
        self.index == 0 && self.includes_region(&regions[0])
    }
}
