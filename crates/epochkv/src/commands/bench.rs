//! `epochkv bench`: runs a workload and checks every answer.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use epochkv_api::Pin;
use epochkv_bench::{
    CheckStatus, ClusterTarget, EtcdTarget, GeneratorShare, Progress, Run, RunOptions, Scaling,
    Target, Workload, WorkloadError, format_count, run_workload,
};
use epochkv_bulk_data::ProgressReporter;
use epochkv_local_cluster::{ClusterController, Topology};

use super::range::pin::Protocol;
use crate::connection::{ConnectionOptions, check_region};
use crate::exit_status::ExitStatus;
use crate::progress::Progress as ProgressBar;
use crate::signals::cancel_on_signal;

/// One in this many seconds of a phase gets a progress line.
const PROGRESS_INTERVAL_S: usize = 5;
/// etcd's unary calls cost the generator about ten times as much as batched ones.
const ETCD_WORKERS_PER_REGION: usize = 2;

/// The arguments of `epochkv bench`.
#[derive(Debug, clap::Args)]
pub struct BenchArguments {
    /// A workload file, or a built-in workload: delmora-day, opening-contiguous, opening-imperfect, conflict-30, delay-swings,
    /// failures-at-peak, opening-multi-leg, overload or demo
    workload: PathBuf,
    /// Multiply the rates
    #[arg(long, default_value_t = 1.0, value_name = "F")]
    rate_scale: f64,
    /// Multiply the times
    #[arg(long, default_value_t = 1.0, value_name = "F")]
    time_scale: f64,
    /// Cap each keyset, and take indexes modulo the cap
    #[arg(long, value_name = "N")]
    max_keys: Option<u64>,
    /// Split the keys into this many ranges [default: 20 per node]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    ranges: Option<u64>,
    /// Replace the workload's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write every operation, for `epochkv check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Run only these phases, separated by commas
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    phases: Vec<String>,
    /// Use the keys and ranges that an earlier run left
    #[arg(long, conflicts_with_all = ["ranges", "etcd"])]
    skip_load: bool,
    /// Pin all ranges to this protocol during the phases, and unpin them afterwards
    #[arg(long, value_name = "PROTOCOL", conflicts_with = "etcd")]
    pin: Option<Protocol>,
    /// With --pin multi-paxos: the leader's region
    #[arg(long, value_name = "REGION", requires = "pin")]
    leader: Option<String>,
    /// With --pin: let only a failed member override the pin
    #[arg(long, requires = "pin")]
    strict: bool,
    /// The generator's workers per region [default: one per 75,000 operations/s]
    #[arg(long, value_name = "N")]
    workers_per_region: Option<usize>,
    /// The least time between two batches of a worker. A longer one saves CPU time, and counts as latency [default: 400]
    // At 2,000 the generator takes about a third less CPU time. It is off by default, because the reported latencies
    // include the wait. Set it when the generator is short of CPU time. See `journal/cost-of-a-cycle.md`.
    #[arg(long, value_name = "MICROSECONDS", value_parser = clap::value_parser!(u64).range(..=100_000))]
    batch_interval_us: Option<u64>,
    #[command(flatten)]
    generators: GeneratorArguments,
    #[command(flatten)]
    etcd_arguments: EtcdArguments,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Several generators")]
struct GeneratorArguments {
    /// Play only the clients of these regions, separated by commas
    #[arg(long, value_delimiter = ',', value_name = "REGION", requires_all = ["start_at", "history"])]
    generator_regions: Vec<String>,
    /// This generator's index among those of its regions, from 0
    #[arg(long, value_name = "I", requires = "generator_count")]
    generator_index: Option<usize>,
    /// The count of generators of these regions
    #[arg(long, value_name = "N", requires_all = ["generator_index", "start_at", "history"])]
    generator_count: Option<usize>,
    /// Start the first phase at this Unix time in seconds, after the load
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u32>,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Comparison with etcd")]
struct EtcdArguments {
    /// Run against a temporary etcd cluster, with one member per region and its data in the current directory
    #[arg(long)]
    etcd: bool,
    /// The etcd executable
    #[arg(long, default_value = "etcd", value_name = "FILE", requires = "etcd")]
    etcd_binary: PathBuf,
    /// The delays between etcd's members: delmora, none or a file
    #[arg(long, default_value = "delmora", requires = "etcd")]
    topology: String,
}

/// Runs the workload, prints its report, and writes the requested files.
pub async fn run_bench(
    arguments: BenchArguments,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let workload =
        arguments.load_workload().map_err(|error| ExitStatus::Usage.into_error(error))?;
    let options = arguments.create_run_options()?;
    // An unusable path must not be found only after a long run.
    let report_file = arguments.report.as_deref().map(create_output_file).transpose()?;
    let history_file = arguments.history.as_deref().map(create_output_file).transpose()?;
    let printer = ProgressPrinter::new(&workload);
    let target = cancel_on_signal(arguments.connect_target(connection)).await?;
    let cancellation = options.cancellation.clone();
    let observer = |progress| printer.print_progress(progress);
    let mut run = Box::pin(run_workload(workload, target, options, &observer));
    let Run { report, history } = match cancel_on_signal(async { Ok((&mut run).await) }).await {
        Ok(outcome) => outcome?,
        Err(signal) => {
            let _ = writeln!(
                io::stderr(),
                "{signal}: removing the run's pin and faults; a second signal skips that"
            );
            cancellation.cancel();
            cancel_on_signal(run).await?
        }
    };

    let json = serde_json::to_string_pretty(&report)?;
    if let Some(mut file) = report_file {
        writeln!(file, "{json}").context("cannot write the report")?;
    }
    if let Some(file) = history_file {
        history.write_to(BufWriter::new(file)).context("cannot write the history")?;
    }
    writeln!(io::stdout(), "{}", if connection.json { json } else { format!("\n{report}") })?;
    Ok(if report.check == CheckStatus::Failed { ExitStatus::Failure } else { ExitStatus::Success })
}

fn create_output_file(path: &Path) -> Result<File> {
    File::create(path).map_err(|error| {
        ExitStatus::Usage.into_error(format!("cannot create {}: {error}", path.display()))
    })
}

impl BenchArguments {
    fn load_workload(&self) -> Result<Workload, WorkloadError> {
        let scaling = Scaling {
            rate_scale: self.rate_scale,
            time_scale: self.time_scale,
            max_keys: self.max_keys,
        };
        let mut workload = Workload::load(&self.workload)?.scale(scaling)?;
        workload.seed = self.seed.unwrap_or(workload.seed);
        if self.phases.is_empty() { Ok(workload) } else { workload.select_phases(&self.phases) }
    }

    fn create_run_options(&self) -> Result<RunOptions> {
        let protocol =
            self.pin.map(|protocol| protocol.into_pinned(self.leader.clone())).transpose()?;
        let generators = &self.generators;
        Ok(RunOptions {
            range_count: self.ranges,
            skips_load: self.skip_load,
            pin: protocol.map(|protocol| Pin {
                protocol,
                is_strict: self.strict,
                expires_at_ms: None,
            }),
            workers_per_region: self
                .workers_per_region
                .or(self.etcd_arguments.etcd.then_some(ETCD_WORKERS_PER_REGION)),
            batch_interval: self.batch_interval_us.map(std::time::Duration::from_micros),
            share: GeneratorShare {
                regions: generators.generator_regions.clone(),
                index: generators.generator_index.unwrap_or(0),
                count: generators.generator_count.unwrap_or(1),
            },
            start_time: generators
                .start_at
                .map(|unix_s| SystemTime::UNIX_EPOCH + Duration::from_secs(unix_s.into())),
            ..RunOptions::default()
        })
    }

    async fn connect_target(&self, connection: &ConnectionOptions) -> Result<Arc<dyn Target>> {
        let EtcdArguments { etcd, etcd_binary, topology } = &self.etcd_arguments;
        if *etcd {
            let topology =
                Topology::load(topology).map_err(|error| ExitStatus::Usage.into_error(error))?;
            return Ok(Arc::new(EtcdTarget::start(etcd_binary, Path::new("."), &topology).await?));
        }
        check_region(&connection.connect_admin().await?, self.leader.as_deref()).await?;
        let cluster_path = connection.endpoints.is_empty().then(|| connection.get_cluster_path());
        let controller = cluster_path.and_then(|path| ClusterController::open(&path).ok());
        Ok(Arc::new(ClusterTarget::connect(connection.get_client_options()?, controller).await?))
    }
}

/// Prints a run's progress to standard error.
struct ProgressPrinter {
    phase_names: Vec<String>,
    start: Instant,
    /// The bar of the load or the final reads, while they run.
    bar: Mutex<Option<ProgressBar>>,
}

impl ProgressPrinter {
    fn new(workload: &Workload) -> Self {
        let phase_names =
            workload.phases.iter().map(|phase| phase.name.escape_debug().to_string()).collect();
        Self { phase_names, start: Instant::now(), bar: Mutex::default() }
    }

    fn print_progress(&self, progress: Progress) {
        let mut bar = self.bar.lock().expect("no holder of the lock panics");
        let line = match progress {
            Progress::Started(stage) => {
                *bar = None;
                stage.to_string()
            }
            Progress::Advanced { done_count, total_count } => {
                let bar = bar.get_or_insert_with(ProgressBar::start);
                return bar.report_progress("          keys", done_count, total_count);
            }
            Progress::Second(progress) if progress.second.is_multiple_of(PROGRESS_INTERVAL_S) => {
                format!(
                    "  {} second {}: {} operations, {} failed; write p50 {:.0} ms, p99 {:.0} ms; read p99 {:.0} ms",
                    self.phase_names[progress.phase_index],
                    progress.second,
                    format_count(progress.total.get_count()),
                    format_count(progress.total.get_failed_count()),
                    progress.total.write.p50_ms,
                    progress.total.write.p99_ms,
                    progress.total.read.p99_ms,
                )
            }
            Progress::Second(_) => return,
        };
        let _ = writeln!(io::stderr(), "{:5.0} s {line}", self.start.elapsed().as_secs_f64());
    }
}
