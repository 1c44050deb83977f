//! The stages of a run, in order.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context as _, Result, anyhow, ensure};
use epochkv_history_checker::History;
use futures::future::try_join_all;

use crate::evaluation::Evaluation;
use crate::faults::compute_timeline;
use crate::generator::{
    Context, Worker, WorkerSlot, list_final_reads, load_keys, play_phases, read_keys,
};
use crate::latency::SharedSamples;
use crate::monitor::{ServerSamples, monitor_servers, sleep_until_offset};
use crate::report::SecondSamples;
use crate::targets::list_regions;
use crate::{FaultState, Progress, Report, RunOptions, SecondProgress, Stage, Target, Workload};

const DEFAULT_RANGES_PER_NODE: u64 = 20;
/// The rate above which a region gets another worker. A worker then uses at most about half a core.
const MAX_RATE_PER_WORKER: f64 = 75_000.0;
/// The time between two checks of whether the requests of one second have finished.
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time for the pacers to start, before the first phase.
const START_DELAY: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
const CANCELLED_MESSAGE: &str = "the run was cancelled";

/// What a run produced.
#[derive(Debug)]
pub struct Run {
    /// The measurements and the verdict.
    pub report: Report,
    /// Every operation of the load, the phases and the final reads.
    pub history: History,
}

/// Runs `workload` against `target`, and calls `observer` with its progress.
///
/// Wrong answers are no error: they make the report's check fail.
pub async fn run_workload(
    workload: Workload,
    target: Arc<dyn Target>,
    options: RunOptions,
    observer: &(dyn Fn(Progress) + Sync),
) -> Result<Run> {
    let regions = list_regions(&*target);
    validate_run(&workload, &*target, &options, &regions)?;
    let context = Arc::new(Context::new(workload, regions, target.is_checkable()));
    let runner = Runner { context, target, options, observer };
    let mut workers = runner.start_workers().await?;
    let load_s = if runner.options.skips_load {
        None
    } else {
        Some(runner.run_until_cancelled(runner.load(&mut workers)).await??)
    };
    let servers = runner.play_pinned(&mut workers).await?;
    let problems = if runner.context.is_checkable {
        runner.run_until_cancelled(runner.read_and_verify(&mut workers)).await?
    } else {
        Vec::new()
    };
    observer(Progress::Started(Stage::Checking));
    let Runner { context, target, options, .. } = runner;
    let cancellation = options.cancellation.clone();
    let evaluation = Evaluation { context, target, options, load_s, servers, problems };
    let run = tokio::task::spawn_blocking(move || evaluation.evaluate(workers));
    Ok(cancellation.run_until_cancelled(run).await.context(CANCELLED_MESSAGE)??)
}

fn validate_run(
    workload: &Workload,
    target: &dyn Target,
    options: &RunOptions,
    regions: &[String],
) -> Result<()> {
    let share = &options.share;
    ensure!(!regions.is_empty(), "the cluster has no nodes");
    ensure!(
        share.index < share.count,
        "generator_index {} is not below generator_count {}",
        share.index,
        share.count
    );
    ensure!(options.workers_per_region != Some(0), "workers_per_region 0 must be positive");
    for region in &share.regions {
        ensure!(
            regions.contains(region),
            "generator region {region:?} is not one of the cluster's regions {regions:?}"
        );
    }
    workload.validate()?;
    workload.validate_regions(regions)?;
    let mut streams = workload.phases.iter().flat_map(|phase| &phase.streams);
    ensure!(
        target.is_checkable() || streams.all(|stream| stream.transaction.is_none()),
        "the target {} takes no stream with transaction",
        target.get_name()
    );
    for fault in workload
        .phases
        .iter()
        .flat_map(|phase| &phase.faults)
        .filter(|_| share.is_coordinator(regions))
    {
        target
            .check_fault_support(fault.action)
            .with_context(|| format!("cannot inject the fault {:?}", fault.action))?;
    }
    Ok(())
}

struct Runner<'a> {
    context: Arc<Context>,
    target: Arc<dyn Target>,
    options: RunOptions,
    observer: &'a (dyn Fn(Progress) + Sync),
}

impl Runner<'_> {
    fn start_stage(&self, stage: Stage) {
        (self.observer)(Progress::Started(stage));
    }

    async fn run_until_cancelled<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        self.options.cancellation.run_until_cancelled(future).await.context(CANCELLED_MESSAGE)
    }

    fn is_coordinator(&self) -> bool {
        self.options.share.is_coordinator(&self.context.regions)
    }

    async fn start_workers(&self) -> Result<Vec<Worker>> {
        let (Context { workload, regions, .. }, share) = (&*self.context, &self.options.share);
        let mut slots = Vec::new();
        for (region_index, region) in
            regions.iter().enumerate().filter(|entry| share.includes_region(entry.1))
        {
            let rates = workload.phases.iter().map(|phase| {
                phase
                    .streams
                    .iter()
                    .map(|stream| stream.get_region_rate(region, regions.len()))
                    .sum::<f64>()
            });
            let needed_count =
                (rates.fold(1.0, f64::max) / share.count as f64 / MAX_RATE_PER_WORKER).ceil()
                    as usize;
            let local_count = self.options.workers_per_region.unwrap_or(needed_count);
            let indexes = share.index * local_count..(share.index + 1) * local_count;
            slots.extend(indexes.map(|index| WorkerSlot {
                region_index,
                index,
                count: share.count * local_count,
            }));
        }
        try_join_all(
            slots
                .into_iter()
                .map(|slot| Worker::start(self.context.clone(), slot, self.target.clone())),
        )
        .await
    }

    /// Splits and loads the keys, and returns the duration of the load in seconds.
    async fn load(&self, workers: &mut [Worker]) -> Result<f64> {
        let workload = &self.context.workload;
        self.start_stage(Stage::Splitting);
        let default_range_count =
            DEFAULT_RANGES_PER_NODE * self.target.get_node_regions().len() as u64;
        let split_keys =
            workload.compute_split_keys(self.options.range_count.unwrap_or(default_range_count));
        self.target.split_ranges(split_keys).await.context("cannot split the keys into ranges")?;

        self.start_stage(Stage::Loading);
        let start = Instant::now();
        let share: f64 = workers
            .iter()
            .map(|worker| 1.0 / (worker.slot.count * self.context.regions.len()) as f64)
            .sum();
        let jobs = workers
            .iter_mut()
            .map(async |worker| Ok(worker.run_job(load_keys).await?.bulk_error.take()));
        let key_count = (workload.get_key_count() as f64 * share).round() as u64;
        self.finish_bulk_jobs(jobs.collect(), key_count).await.context("cannot load the keys")?;
        Ok(start.elapsed().as_secs_f64())
    }

    /// Awaits jobs that each return their first error, and reports their progress.
    async fn finish_bulk_jobs(
        &self,
        jobs: Vec<impl Future<Output = Result<Option<String>>>>,
        total_count: u64,
    ) -> Result<()> {
        self.context.bulk_done_count.store(0, Ordering::Relaxed);
        let mut jobs = std::pin::pin!(try_join_all(jobs));
        loop {
            if let Ok(errors) = tokio::time::timeout(PROGRESS_INTERVAL, &mut jobs).await {
                return errors?
                    .into_iter()
                    .flatten()
                    .next()
                    .map_or(Ok(()), |error| Err(anyhow!(error)));
            }
            let done_count = self.context.bulk_done_count.load(Ordering::Relaxed);
            (self.observer)(Progress::Advanced { done_count, total_count });
        }
    }

    async fn play_pinned(&self, workers: &mut [Worker]) -> Result<Vec<ServerSamples>> {
        let Some(pin) = self.options.pin.clone().filter(|_| self.is_coordinator()) else {
            return self.play_workload(workers).await;
        };
        self.start_stage(Stage::Pinning);
        let servers = async {
            let pinned = self.run_until_cancelled(self.target.set_pin(Some(pin))).await?;
            pinned.context("cannot pin the ranges")?;
            self.play_workload(workers).await
        }
        .await;
        let unpinned = self.target.set_pin(None).await.context("cannot unpin the ranges");
        servers.and_then(|servers| unpinned.map(|()| servers))
    }

    async fn play_workload(&self, workers: &mut [Worker]) -> Result<Vec<ServerSamples>> {
        let start = self.run_until_cancelled(self.wait_for_start()).await??;
        self.start_stage(Stage::Running);
        let samples: Vec<_> = workers
            .iter()
            .map(|worker| (worker.slot.region_index, worker.samples.clone()))
            .collect();
        let batch_interval = self.options.batch_interval;
        let jobs = workers.iter_mut().map(|worker| {
            worker.run_job(move |session| play_phases(session, start, batch_interval))
        });
        let report_progress = async {
            for (phase_index, (start_s, phase)) in
                self.context.workload.iter_timed_phases().enumerate()
            {
                for second in 0..phase.duration_s.ceil() as usize {
                    sleep_until_offset(
                        start,
                        start_s + phase.duration_s.min(second as f64 + 1.0) + 1.0,
                    )
                    .await;
                    wait_until_finished(&samples, phase_index, second).await;
                    (self.observer)(Progress::Second(self.summarize_second(
                        &samples,
                        phase_index,
                        second,
                    )));
                }
            }
            Ok(())
        };
        let monitor =
            async { Ok(monitor_servers(&*self.target, &self.context.workload, start).await) };
        let traffic = async { tokio::try_join!(try_join_all(jobs), monitor, report_progress) };
        // A cancellation must not drop `inject_faults`, which then undoes the faults.
        let traffic = async { Ok(self.run_until_cancelled(traffic).await) };
        let (outcome, ()) = tokio::try_join!(traffic, self.inject_faults(start))?;
        let (_, servers, ()) = outcome??;
        Ok(servers)
    }

    /// Returns the start of the first phase, shortly before it.
    async fn wait_for_start(&self) -> Result<Instant> {
        let Some(start_time) = self.options.start_time else {
            return Ok(Instant::now() + START_DELAY);
        };
        self.start_stage(Stage::Waiting);
        let delay = start_time.duration_since(SystemTime::now()).map_err(|error| {
            anyhow!("the load ended {:.1?} after the start time", error.duration())
        })?;
        let start = Instant::now() + delay;
        tokio::time::sleep(delay.saturating_sub(START_DELAY)).await;
        Ok(start)
    }

    async fn inject_faults(&self, start: Instant) -> Result<()> {
        if !self.is_coordinator() {
            return Ok(());
        }
        let mut current = FaultState::default();
        for (time_s, next) in
            compute_timeline(&self.context.workload, self.target.get_node_regions())
        {
            if self.run_until_cancelled(sleep_until_offset(start, time_s)).await.is_err() {
                let undone = self.target.change_faults(&current, &FaultState::default()).await;
                return undone.context("cannot undo the faults");
            }
            self.target
                .change_faults(&current, &next)
                .await
                .with_context(|| format!("cannot change the faults at {time_s} s"))?;
            current = next;
        }
        Ok(())
    }

    fn summarize_second(
        &self,
        workers: &[(usize, SharedSamples)],
        phase_index: usize,
        second: usize,
    ) -> SecondProgress {
        let mut total = SecondSamples::default();
        let mut regions = vec![SecondSamples::default(); self.context.regions.len()];
        for (region_index, samples) in workers {
            let samples = samples.lock().expect("no thread panics with the samples");
            total.add_phase(&samples[phase_index], second);
            regions[*region_index].add_phase(&samples[phase_index], second);
        }
        let regions = self
            .context
            .regions
            .iter()
            .cloned()
            .zip(regions.into_iter().map(SecondSamples::summarize));
        SecondProgress { phase_index, second, total: total.summarize(), regions: regions.collect() }
    }

    /// Makes the final reads and compares the replicas. Returns what failed.
    async fn read_and_verify(&self, workers: &mut [Worker]) -> Vec<String> {
        self.start_stage(Stage::Reading);
        let (positions, worker_count) = (Arc::new(list_final_reads(&self.context)), workers.len());
        let jobs = workers.iter_mut().enumerate().map(|(index, worker)| {
            let positions = positions.clone();
            async move {
                let session = worker
                    .run_job(|session| read_keys(session, positions, index, worker_count))
                    .await?;
                Ok(session.bulk_error.take())
            }
        });
        let mut results = vec![
            self.finish_bulk_jobs(jobs.collect(), positions.len() as u64)
                .await
                .context("a final read failed"),
        ];
        if self.is_coordinator() {
            self.start_stage(Stage::Verifying);
            results.push(
                self.target
                    .verify_replicas()
                    .await
                    .context("the replicas are not verified as equal"),
            );
        }
        results.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")).collect()
    }
}

/// Returns once each request that was scheduled in `second` has a result, has failed or has timed out.
async fn wait_until_finished(
    workers: &[(usize, SharedSamples)],
    phase_index: usize,
    second: usize,
) {
    let has_unfinished = |(_, samples): &(usize, SharedSamples)| {
        let samples = samples.lock().expect("no thread panics with the samples");
        samples[phase_index].unfinished_counts[second] > 0
    };
    while workers.iter().any(has_unfinished) {
        tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
    }
}
