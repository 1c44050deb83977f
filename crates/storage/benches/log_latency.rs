//! The latency and CPU time of the log's sync when many nodes share a disk.
//!
//! Usage: `cargo bench -p epochkv-storage -- [NODE_COUNT] [SNAPSHOT_MIB_PER_S] [SECONDS]`.
//! Each node syncs 300 batches of 5 to 30 KB a second, and writes 10 MiB snapshots at the given
//! rate. The first half of the run grows the log; the second half reuses its segments.

use std::error::Error;
use std::thread;
use std::time::{Duration, Instant};

use epochkv_storage::{Log, OsFileSystem, Snapshots};
use hdrhistogram::Histogram;
use rustix::time::{ClockId, clock_gettime};

const SYNCS_PER_S: u32 = 300;
const SNAPSHOT_MIB: usize = 10;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

struct Phase {
    latency_us: Histogram<u64>,
    cpu_time: Duration,
}

fn get_thread_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ThreadCPUTime).try_into()?)
}

fn run_log(disk: OsFileSystem, seed: u64, duration: Duration) -> Result<Vec<Phase>> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (mut log, _) = Log::open(disk)?;
    let batch: Vec<u8> = (0..30_000).map(|_| rng.u8(..)).collect();
    let (mut position, mut phases) = (0, Vec::new());
    for is_reusing in [false, true] {
        let mut phase = Phase { latency_us: Histogram::new(3)?, cpu_time: Duration::ZERO };
        let end = Instant::now() + duration / 2;
        while Instant::now() < end {
            let (start, start_cpu_time) = (Instant::now(), get_thread_cpu_time()?);
            position += 1;
            log.append(position, &batch[..rng.usize(5000..batch.len())])?;
            log.sync()?;
            if is_reusing {
                log.truncate_before(position);
            }
            phase.latency_us.record(start.elapsed().as_micros() as u64)?;
            phase.cpu_time += get_thread_cpu_time()? - start_cpu_time;
            let period = (Duration::from_secs(1) / SYNCS_PER_S).mul_f64(0.5 + rng.f64());
            thread::sleep(period.saturating_sub(start.elapsed()));
        }
        phases.push(phase);
    }
    Ok(phases)
}

fn run_snapshots(disk: OsFileSystem, seed: u64, mib_per_s: u32, duration: Duration) -> Result<()> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut snapshots = Snapshots::new(disk);
    let chunk: Vec<u8> = (0..128 << 10).map(|_| rng.u8(..)).collect();
    let period = Duration::from_secs(SNAPSHOT_MIB as u64) / mib_per_s;
    let start = Instant::now();
    let mut due_time = period.mul_f64(rng.f64());
    while due_time.max(start.elapsed()) < duration {
        thread::sleep(due_time.saturating_sub(start.elapsed()));
        snapshots.write(
            Default::default(),
            [(0, std::iter::repeat_n(chunk.clone(), SNAPSHOT_MIB * 8))],
        )?;
        due_time += period;
    }
    Ok(())
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1).filter(|argument| argument != "--bench");
    let mut parse_argument = |default| arguments.next().map_or(Ok(default), |text| text.parse());
    let (node_count, mib_per_s) = (parse_argument(45u32)?, parse_argument(0)?);
    let duration = Duration::from_secs(parse_argument(10)?.into());
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let (mut logs, mut snapshot_writers) = (Vec::new(), Vec::new());
    for node in 0..u64::from(node_count) {
        let disk = OsFileSystem::open(directory.path().join(node.to_string()))?;
        if mib_per_s > 0 {
            let disk = disk.clone();
            snapshot_writers
                .push(thread::spawn(move || run_snapshots(disk, node, mib_per_s, duration)));
        }
        logs.push(thread::spawn(move || run_log(disk, node, duration)));
    }
    let nodes = logs.into_iter().map(|log| log.join().expect("a log thread panicked"));
    let nodes = nodes.collect::<Result<Vec<_>>>()?;
    for writer in snapshot_writers {
        writer.join().expect("a snapshot thread panicked")?;
    }
    for (index, name) in ["growing", "reusing"].into_iter().enumerate() {
        let latency_us: Histogram<u64> = nodes
            .iter()
            .map(|node| &node[index].latency_us)
            .fold(Histogram::new(3)?, |sum, histogram| sum + histogram);
        let cpu_time: Duration = nodes.iter().map(|node| node[index].cpu_time).sum();
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|q| latency_us.value_at_quantile(q));
        println!(
            "{name}: {:.0} syncs/s, CPU {} µs/sync, p50 {p50} p99 {p99} p99.9 {p999} max {max} µs",
            latency_us.len() as f64 / (duration / 2).as_secs_f64(),
            cpu_time.as_micros() / u128::from(latency_us.len()),
        );
    }
    Ok(())
}
