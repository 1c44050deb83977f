//! Samples the servers while the phases run.

use std::time::{Duration, Instant};

use epochkv_client::ProcessUsage;
use futures::future::join_all;
use tokio::time::{sleep_until, timeout};

use crate::{ClusterSample, Target, Workload};

/// A node that does not answer within this time is left out of one sample.
const USAGE_TIMEOUT: Duration = Duration::from_millis(900);
/// Large clusters are sampled less than once a second, to stay below this rate of calls.
const MAX_USAGE_CALLS_PER_S: f64 = 200.0;

/// What the servers did during one phase.
#[derive(Clone, Debug, Default)]
pub(crate) struct ServerSamples {
    pub(crate) cpu_time_us: u64,
    pub(crate) inter_region_bytes: u64,
    pub(crate) max_resident_bytes: u64,
    /// `None` if the configuration log did not answer.
    pub(crate) at_start: Option<ClusterSample>,
    pub(crate) at_end: Option<ClusterSample>,
}

/// Returns the samples of each phase, after the last one.
pub(crate) async fn monitor_servers(
    target: &dyn Target,
    workload: &Workload,
    start: Instant,
) -> Vec<ServerSamples> {
    let boundaries_s =
        workload.iter_timed_phases().map(|entry| entry.0).chain([workload.get_duration_s()]);
    let cluster_samples = join_all(boundaries_s.map(|time_s| async move {
        sleep_until_offset(start, time_s).await;
        target.sample_cluster().await.ok()
    }));
    let (cluster_samples, mut phases) =
        tokio::join!(cluster_samples, sample_processes(target, workload, start));
    for (phase, boundaries) in phases.iter_mut().zip(cluster_samples.windows(2)) {
        (phase.at_start, phase.at_end) = (boundaries[0].clone(), boundaries[1].clone());
    }
    phases
}

pub(crate) async fn sleep_until_offset(start: Instant, offset_s: f64) {
    sleep_until((start + Duration::from_secs_f64(offset_s)).into()).await;
}

/// Samples often, because a killed process takes its CPU time and its memory with it.
async fn sample_processes(
    target: &dyn Target,
    workload: &Workload,
    start: Instant,
) -> Vec<ServerSamples> {
    let mut previous_usages = vec![None; target.get_node_regions().len()];
    let interval_s = (previous_usages.len() as f64 / MAX_USAGE_CALLS_PER_S).max(1.0);
    sleep_until_offset(start, 0.0).await;
    add_usage(target, &mut previous_usages, &mut ServerSamples::default()).await;
    let mut phases = Vec::new();
    for (start_s, phase) in workload.iter_timed_phases() {
        let mut samples = ServerSamples::default();
        for sample_number in 1..=(phase.duration_s / interval_s).ceil() as u32 {
            sleep_until_offset(
                start,
                start_s + phase.duration_s.min(f64::from(sample_number) * interval_s),
            )
            .await;
            add_usage(target, &mut previous_usages, &mut samples).await;
        }
        phases.push(samples);
    }
    phases
}

/// Adds each node's CPU time and received bytes since its entry in `previous_usages`, and updates the entry.
async fn add_usage(
    target: &dyn Target,
    previous_usages: &mut [Option<ProcessUsage>],
    samples: &mut ServerSamples,
) {
    let usages = join_all(
        (0..previous_usages.len())
            .map(|node| timeout(USAGE_TIMEOUT, target.get_process_usage(node))),
    );
    for (usage, previous) in usages.await.into_iter().zip(previous_usages) {
        let Ok(Ok(usage)) = usage else { continue };
        if let Some(previous) = previous.replace(usage) {
            // A lower total is that of a restarted process.
            let get_increase = |total: u64, previous| total.checked_sub(previous).unwrap_or(total);
            samples.cpu_time_us += get_increase(usage.cpu_time_us, previous.cpu_time_us);
            samples.inter_region_bytes +=
                get_increase(usage.inter_region_bytes, previous.inter_region_bytes);
        }
        samples.max_resident_bytes = samples.max_resident_bytes.max(usage.resident_bytes);
    }
}
