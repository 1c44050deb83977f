//! Sends Poisson arrivals from all regions, and prints the report.
use crate::store::Store;
use crate::totals::{Arrival, Totals};
use crate::*;
use epochkv_client::Submission;
use rand::Rng;

/// The time from the end of the warm-up to the kill.
const KILL_DELAY_S: f64 = 2.0;
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;

fn list_children(pid: u32) -> Vec<u32> {
    let text =
        std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    text.split_whitespace().flat_map(str::parse).collect()
}

/// Returns the CPU time of the processes and their descendants.
fn read_cpu_seconds(pids: &[u32]) -> f64 {
    let read_process = |pid: &u32| -> Option<f64> {
        let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // utime, stime, cutime and cstime.
        let fields = text.rsplit_once(") ")?.1.split(' ').skip(11).take(4);
        let ticks: f64 = fields.flat_map(str::parse::<f64>).sum();
        Some(ticks / CLOCK_TICKS_PER_SECOND + read_cpu_seconds(&list_children(*pid)))
    };
    pids.iter().filter_map(read_process).sum()
}

fn kill_member(pid: u32) -> Result<()> {
    let pids = [pid].into_iter().chain(list_children(pid)).map(|pid| pid.to_string());
    std::process::Command::new("kill").arg("-KILL").args(pids).status()?;
    Ok(())
}

/// Executes any request but an epochkv booking.
///
/// A request to a primary travels to an application server beside it, and that round trip is added to the latency.
/// Delayed Poisson arrivals are Poisson too, so only runs in which the primary changes need timers.
async fn run_request(options: &Options, store: &Store, totals: &Mutex<Totals>, arrival: Arrival) {
    let is_read = options.mode == Mode::Read;
    let uses_local_member = is_read && matches!(store, Store::Epochkv(_) | Store::Etcd(_));
    let get_delay = || {
        let rtt_ms = options.rtt_ms[arrival.region][PRIMARY_INDEX.load(Relaxed)];
        Duration::from_secs_f64(if uses_local_member { 0.0 } else { rtt_ms / 2e3 })
    };
    let has_kill = options.kill_pid.is_some();
    if has_kill {
        Box::pin(sleep_until(arrival.scheduled_at + get_delay())).await;
    }
    let result = if is_read {
        Box::pin(store.read_counter(arrival.region, arrival.booking.legs[0] as usize))
            .await
            .map(|_| None)
    } else {
        store.book_legs(&arrival.booking).await.map(Some)
    };
    if has_kill {
        Box::pin(sleep(get_delay())).await;
    }
    let latency =
        arrival.scheduled_at.elapsed() + if has_kill { Duration::ZERO } else { 2 * get_delay() };
    totals.lock().unwrap().record_result(arrival, latency, result);
}

/// Returns a function that sends the given arrivals and records their results.
fn create_sender(
    options: &'static Options,
    store: &'static Store,
    totals: &'static Mutex<Totals>,
) -> Box<dyn FnMut(Vec<Arrival>)> {
    let (Store::Epochkv(store), false) = (store, options.mode == Mode::Read) else {
        return Box::new(move |arrivals| {
            for arrival in arrivals {
                tokio::spawn(run_request(options, store, totals, arrival));
            }
        });
    };
    let pending = leak_value(Mutex::new(slab::Slab::<Arrival>::new()));
    let (sink, mut completions) = epochkv_client::create_completion_channel();
    tokio::spawn(tokio::task::unconstrained(async move {
        while let Some(completion) = completions.recv().await {
            let arrival = pending.lock().unwrap().remove(completion.tag as usize);
            let result = completion.outcome.map_err(Into::into).and_then(epochkv::parse_reply);
            let latency = arrival.scheduled_at.elapsed();
            totals.lock().unwrap().record_result(arrival, latency, result.map(Some));
        }
    }));
    Box::new(move |arrivals| {
        let mut batches: [Vec<Submission>; REGION_COUNT] = Default::default();
        for arrival in arrivals {
            let (region, request) = (arrival.region, store.build_request(&arrival.booking));
            let tag = pending.lock().unwrap().insert(arrival) as u64;
            batches[region].push(Submission::new(tag, request));
        }
        for (client, batch) in store.clients.iter().zip(batches).filter(|pair| !pair.1.is_empty()) {
            client.submit(batch, &sink);
        }
    })
}

pub async fn run_load(options: &'static Options, store: &'static Store) -> Result<()> {
    let state_before = store.read_state().await?;
    let mut generator = BookingGenerator::new(
        if options.mode == Mode::Multi { 3 } else { 1 },
        options.has_record(),
    );
    let sample_cpu = || {
        [&options.server_pids[..], &options.proxy_pids, &[std::process::id()]].map(read_cpu_seconds)
    };
    let (start, start_unix_ms, end_s) =
        (Instant::now(), get_unix_ms(), options.warmup_s + options.duration_s);
    let totals = leak_value(Mutex::new(Totals::new(options, start)));
    let mut send_arrivals = create_sender(options, store, totals);
    let (mut first_sample, mut kill_pid, mut arrival_s, mut random) =
        (None, options.kill_pid, 0.0, rand::rng());
    while arrival_s < end_s && !totals.lock().unwrap().is_overloaded {
        sleep_until(start + Duration::from_secs_f64(arrival_s)).await;
        let now_s = start.elapsed().as_secs_f64();
        if first_sample.is_none() && now_s >= options.warmup_s {
            first_sample = Some((now_s, sample_cpu()));
        }
        if let Some(pid) = kill_pid.take_if(|_| now_s >= options.warmup_s + KILL_DELAY_S) {
            kill_member(pid)?;
        }
        let mut arrivals = Vec::new();
        while arrival_s <= now_s.min(end_s) {
            arrivals.push(Arrival {
                booking: generator.create_booking(start_unix_ms + (arrival_s * 1e3) as i64),
                region: random.random_range(0..REGION_COUNT),
                is_measured: arrival_s >= options.warmup_s,
                scheduled_at: start + Duration::from_secs_f64(arrival_s),
            });
            arrival_s -= (1.0 - random.random::<f64>()).ln() / options.rate;
        }
        totals.lock().unwrap().in_flight_count += arrivals.len();
        send_arrivals(arrivals);
    }
    let (first_s, first_cpu) = first_sample.context("no request arrived within duration_s")?;
    let (window_s, last_cpu) = (start.elapsed().as_secs_f64() - first_s, sample_cpu());
    let cores = [0, 1, 2]
        .map(|index| ((last_cpu[index] - first_cpu[index]) / window_s * 1e3).round() / 1e3);
    while totals.lock().unwrap().in_flight_count > 0 {
        sleep(Duration::from_millis(20)).await;
    }
    let state_after = store.read_state().await?;
    println!("{}", totals.lock().unwrap().build_report(state_before, state_after, cores));
    Ok(())
}
