//! Runs simulator seeds in parallel, or traces one.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::{Parser, ValueEnum};
use epochkv_simulator::{Counters, Failure, FailureKind, Family, Scenario, run_scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates epochkv clusters under faults. Exits with status 1 if a seed fails.
#[derive(Debug, Parser)]
struct Arguments {
    /// The seeds to run, from START (inclusive) to END (exclusive).
    #[arg(long, value_name = "START..END", value_parser = parse_seeds, default_value = "0..1000")]
    seeds: Range<u64>,
    /// Runs only this seed, and prints its scenario and the whole failure.
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// The distribution from which each seed draws its scenario.
    #[arg(long, value_enum, default_value_t)]
    family: Family,
    /// Prints the name of each family, and runs nothing.
    #[arg(long, exclusive = true)]
    list_families: bool,
    /// Prints every fault, request, response and change of a replica.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// The thread count [default: the core count].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Starts no further seed after this many have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: u64,
    /// Starts no further seed after this many seconds.
    #[arg(long, value_name = "SECONDS")]
    time_limit: Option<u64>,
    /// Counts only wrong behavior as a failure, and no stall.
    #[arg(long)]
    safety_only: bool,
    /// Prints the sum of each counter over all seeds, and a fingerprint of all frames and log records.
    #[arg(long)]
    counters: bool,
}

#[derive(Debug, Default)]
struct Totals {
    seed_count: u64,
    failure_count: u64,
    counters: Counters,
    fingerprint: u64,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let bounds =
        text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    bounds
        .filter(|seeds| !seeds.is_empty())
        .ok_or_else(|| format!("{text:?} is not START..END with START below END"))
}

/// Runs seeds from `next_seed` until `end_seed`, the failure limit or the time limit is reached.
fn run_seeds(arguments: &Arguments, next_seed: &AtomicU64, end_seed: u64, totals: &Mutex<Totals>) {
    let started_at = Instant::now();
    while arguments.time_limit.is_none_or(|limit_s| started_at.elapsed().as_secs() < limit_s) {
        let seed = next_seed.fetch_add(1, Ordering::Relaxed);
        if seed >= end_seed {
            return;
        }
        let report = run_scenario(Scenario::from_family(arguments.family, seed), arguments.trace);
        let mut totals = totals.lock().expect("no thread panics while it holds the lock");
        totals.seed_count += 1;
        totals.fingerprint ^= report.fingerprint;
        totals.counters.add_all(&report.counters.0);
        let is_counted =
            |failure: &Failure| !arguments.safety_only || failure.kind != FailureKind::Liveness;
        if let Some(failure) = report.failure.filter(is_counted) {
            totals.failure_count += 1;
            let line_count = if arguments.seed.is_some() { usize::MAX } else { 2 };
            println!(
                "seed {seed} failed: {}",
                failure.to_string().lines().take(line_count).collect::<Vec<_>>().join("\n")
            );
        }
        if totals.failure_count >= arguments.max_failures {
            return;
        }
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if arguments.list_families {
        let values = Family::value_variants().iter().filter_map(Family::to_possible_value);
        values.for_each(|value| println!("{}", value.get_name()));
        return ExitCode::SUCCESS;
    }
    let seeds = arguments.seed.map_or(arguments.seeds.clone(), |seed| seed..seed.saturating_add(1));
    match arguments.seed {
        Some(seed) => println!("{:?}", Scenario::from_family(arguments.family, seed)),
        // A failure's message has the panic's text, and `--seed` shows its location.
        None => std::panic::set_hook(Box::new(|_| {})),
    }
    let thread_count = arguments
        .threads
        .or(std::thread::available_parallelism().ok())
        .map_or(1, NonZeroUsize::get);
    let (started_at, next_seed, totals) =
        (Instant::now(), AtomicU64::new(seeds.start), Mutex::default());
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| run_seeds(&arguments, &next_seed, seeds.end, &totals));
        }
    });
    let Totals { seed_count, failure_count, counters, fingerprint } =
        totals.into_inner().expect("every thread has ended without a panic");
    if arguments.counters {
        counters.0.iter().for_each(|(name, count)| println!("{count:>14}  {name}"));
        println!("fingerprint {fingerprint:016x}");
    }
    println!(
        "{failure_count} of {seed_count} seeds failed, in {:.1} s on {thread_count} threads",
        started_at.elapsed().as_secs_f64()
    );
    ExitCode::from(u8::from(failure_count > 0))
}
