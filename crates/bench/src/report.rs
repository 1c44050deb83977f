//! The report of a run, which `--report` writes as JSON.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::Serialize;

use crate::latency::{PhaseSamples, Series, StreamSamples};
use crate::monitor::ServerSamples;
use crate::{ClusterSample, FaultAction, Latency, Phase};

/// The verdict on a run's answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum CheckStatus {
    /// The history is linearizable, the final reads succeeded, and the replicas are equal.
    Ok,
    /// One of these does not hold, or is undecided.
    Failed,
    /// Several generators ran, so `epochkv check` must check their histories together.
    Deferred,
    /// The store lacks the versions that the checker needs.
    Skipped,
}

/// The results of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The workload's name.
    pub workload: String,
    /// The workload's seed.
    pub seed: u64,
    /// The store's name.
    pub target: String,
    /// The count of nodes.
    pub node_count: usize,
    /// The count of keys.
    pub key_count: u64,
    /// The duration of the load; `None` if it was skipped.
    pub load_s: Option<f64>,
    /// The verdict.
    pub check: CheckStatus,
    /// What was checked, and what failed.
    pub check_details: Vec<String>,
    /// The phases, in order.
    pub phases: Vec<PhaseReport>,
}

/// The latency of the writes and of the reads of some requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ReadWrite {
    /// The writes.
    pub write: Latency,
    /// The reads.
    pub read: Latency,
}

/// The results of one phase. A request belongs to the phase of its scheduled arrival.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseReport {
    /// The phase's name.
    pub name: String,
    /// The scaled duration.
    pub duration_s: f64,
    /// The count of switches; `None` if the configuration log did not answer at the start or the end.
    pub switches: Option<u64>,
    /// The count of entries of the configuration log; `None` as for `switches`.
    pub config_log_entries: Option<u64>,
    /// The count of ranges by protocol at the end.
    pub protocols: BTreeMap<String, u64>,
    /// The user and system CPU time of all node processes over the duration.
    pub server_cpu_cores: f64,
    /// The bytes between the nodes of different regions, with packet headers at an MTU of 1,500, over the count of
    /// writes in this report. `None` if there is no write or the store reports no such bytes.
    pub inter_region_bytes_per_write: Option<f64>,
    /// The highest resident memory of a node.
    pub max_node_rss_mib: f64,
    /// All requests.
    #[serde(flatten)]
    pub latency: ReadWrite,
    /// The count of rejected bookings and failed conditions.
    pub rejected: u64,
    /// The highest write latency in the regions whose nodes no fault of the phase kills, pauses, wipes or isolates.
    pub longest_write_stall_ms: f64,
    /// The load generator's own delay.
    pub generator: GeneratorReport,
    /// The requests of each region.
    pub regions: BTreeMap<String, ReadWrite>,
    /// The requests of each stream.
    pub streams: Vec<StreamReport>,
    /// The requests of each second.
    pub seconds: Vec<SecondReport>,
}

/// The time from a request's scheduled arrival to its submission. It is part of the request's latency.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct GeneratorReport {
    /// The median.
    pub lag_p50_ms: f64,
    /// The 99th percentile.
    pub lag_p99_ms: f64,
    /// The highest sample.
    pub lag_max_ms: f64,
}

/// The results of one stream.
#[derive(Clone, Debug, Serialize)]
pub struct StreamReport {
    /// The keyset's name, or `transaction` or `hold`.
    pub keyset: String,
    /// All requests.
    #[serde(flatten)]
    pub latency: ReadWrite,
    /// The count of rejected bookings and failed conditions.
    pub rejected: u64,
    /// For a stream of holds: the time from the deadline until a read has found an abandoned hold absent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expiry: Option<Latency>,
    /// The count of answered writes that were sent twice.
    pub duplicated: u64,
    /// The requests of each region.
    pub regions: BTreeMap<String, ReadWrite>,
}

/// The requests that were scheduled in one second.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SecondReport {
    /// The count of requests.
    pub count: u64,
    /// The count of failed requests.
    pub failed: u64,
    /// The writes' median.
    pub write_p50_ms: f64,
    /// The writes' 99th percentile.
    pub write_p99_ms: f64,
    /// The reads' 99th percentile.
    pub read_p99_ms: f64,
}

impl Report {
    /// Returns whether the check passed.
    pub fn is_ok(&self) -> bool {
        self.check == CheckStatus::Ok
    }

    /// Returns the count of requests without a result after 5 s.
    pub fn get_failed_count(&self) -> u64 {
        self.phases.iter().map(|phase| phase.latency.get_failed_count()).sum()
    }
}

impl ReadWrite {
    /// Returns the count of writes and reads.
    pub fn get_count(&self) -> u64 {
        self.write.count + self.read.count
    }

    /// Returns the count of failed writes and reads.
    pub fn get_failed_count(&self) -> u64 {
        self.write.failed + self.read.failed
    }

    fn from_streams<'a>(streams: impl Iterator<Item = &'a StreamSamples>) -> Self {
        let (writes, reads): (Vec<_>, Vec<_>) =
            streams.map(|stream| (&stream.write, &stream.read)).unzip();
        let (write, read) =
            rayon::join(|| Latency::from_series(&writes), || Latency::from_series(&reads));
        Self { write, read }
    }
}

/// The samples of one second, copied from any number of streams.
#[derive(Clone, Default)]
pub(crate) struct SecondSamples {
    writes_us: Vec<u32>,
    reads_us: Vec<u32>,
}

impl SecondSamples {
    pub(crate) fn add_phase(&mut self, phase: &PhaseSamples, second: usize) {
        for stream in &phase.streams {
            self.writes_us.extend_from_slice(stream.write.get_second(second));
            self.reads_us.extend_from_slice(stream.read.get_second(second));
        }
    }

    pub(crate) fn summarize(mut self) -> ReadWrite {
        ReadWrite {
            write: Latency::from_samples(&mut self.writes_us),
            read: Latency::from_samples(&mut self.reads_us),
        }
    }
}

/// One phase's samples of each worker, with the worker's region.
type WorkerSamples<'a> = [(&'a str, &'a PhaseSamples)];

impl PhaseReport {
    pub(crate) fn new(phase: &Phase, workers: &WorkerSamples, servers: ServerSamples) -> Self {
        let get_increase = |get_counter: fn(&ClusterSample) -> u64| {
            Some(
                get_counter(servers.at_end.as_ref()?)
                    .saturating_sub(get_counter(servers.at_start.as_ref()?)),
            )
        };
        let regions = summarize_regions(workers, |samples| &samples.streams);
        let streams: Vec<_> = (0..phase.streams.len())
            .into_par_iter()
            .map(|index| StreamReport::new(phase, index, workers))
            .collect();
        let is_faulted = |region: &str| {
            phase.faults.iter().any(|fault| {
                fault.region.as_deref() == Some(region)
                    && !matches!(fault.action, FaultAction::Delay | FaultAction::Loss)
            })
        };
        let stalls_ms =
            regions.iter().filter(|entry| !is_faulted(entry.0)).map(|entry| entry.1.write.max_ms);
        let lags: Vec<&Series> = workers.iter().map(|worker| &worker.1.lag).collect();
        let lag = Latency::from_series(&lags);
        let second_count = phase.duration_s.ceil() as usize;
        let latency = ReadWrite::from_streams(workers.iter().flat_map(|worker| &worker.1.streams));
        Self {
            name: phase.name.clone(),
            duration_s: phase.duration_s,
            switches: get_increase(|sample| sample.switch_count),
            config_log_entries: get_increase(|sample| sample.entry_count),
            server_cpu_cores: servers.cpu_time_us as f64 / 1e6 / phase.duration_s,
            inter_region_bytes_per_write: (servers.inter_region_bytes > 0
                && latency.write.count > 0)
                .then(|| servers.inter_region_bytes as f64 / latency.write.count as f64),
            max_node_rss_mib: servers.max_resident_bytes as f64 / f64::from(1 << 20),
            protocols: servers.at_end.map(|sample| sample.protocols).unwrap_or_default(),
            latency,
            rejected: streams.iter().map(|stream| stream.rejected).sum(),
            longest_write_stall_ms: stalls_ms.fold(0.0, f64::max),
            generator: GeneratorReport {
                lag_p50_ms: lag.p50_ms,
                lag_p99_ms: lag.p99_ms,
                lag_max_ms: lag.max_ms,
            },
            seconds: (0..second_count)
                .into_par_iter()
                .map(|second| SecondReport::new(second, workers))
                .collect(),
            regions,
            streams,
        }
    }
}

impl StreamReport {
    fn new(phase: &Phase, stream_index: usize, workers: &WorkerSamples) -> Self {
        let iter_samples = || workers.iter().map(|worker| &worker.1.streams[stream_index]);
        let stream = &phase.streams[stream_index];
        let expiries = Vec::from_iter(iter_samples().map(|samples| &samples.expiry));
        Self {
            keyset: match (&stream.transaction, stream.hold) {
                (None, _) => stream.keyset.clone(),
                (Some(_), None) => "transaction".into(),
                (Some(_), Some(_)) => "hold".into(),
            },
            expiry: stream.hold.map(|_| Latency::from_series(&expiries)),
            latency: ReadWrite::from_streams(iter_samples()),
            rejected: iter_samples().map(|samples| samples.rejected_count).sum(),
            duplicated: iter_samples().map(|samples| samples.duplicate_count).sum(),
            regions: summarize_regions(workers, |samples| {
                &samples.streams[stream_index..=stream_index]
            }),
        }
    }
}

impl SecondReport {
    fn new(second: usize, workers: &WorkerSamples) -> Self {
        let mut samples = SecondSamples::default();
        workers.iter().for_each(|worker| samples.add_phase(worker.1, second));
        let latency = samples.summarize();
        Self {
            count: latency.get_count(),
            failed: latency.get_failed_count(),
            write_p50_ms: latency.write.p50_ms,
            write_p99_ms: latency.write.p99_ms,
            read_p99_ms: latency.read.p99_ms,
        }
    }
}

fn summarize_regions(
    workers: &WorkerSamples,
    select_streams: impl Fn(&PhaseSamples) -> &[StreamSamples],
) -> BTreeMap<String, ReadWrite> {
    let mut regions = BTreeMap::<_, Vec<_>>::new();
    for (region, samples) in workers {
        regions.entry(*region).or_default().extend(select_streams(samples));
    }
    regions
        .into_par_iter()
        .map(|(region, streams)| (region.to_owned(), ReadWrite::from_streams(streams.into_iter())))
        .collect()
}
