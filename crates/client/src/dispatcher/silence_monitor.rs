//! Finds out, long before the hedge delay, that the node of a silent stream has stopped or is isolated.
//!
//! Silence alone shows neither, because a healthy node has no result either while its ranges recover from a remote failure.
//! So an unusually long silence starts health checks on the same connection. See `journal/stall-after-a-failure.md`.

use std::{
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout},
};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};

use crate::{
    proto::CONNECTIVITY_SERVICE_NAME, socket_monitor::SocketMonitor, transport::Connection,
};

/// The shortest silence that starts a check is the hedge delay divided by this.
const MIN_SILENCES_PER_HEDGE_DELAY: u32 = 16;
/// A check times out after no input for the hedge delay divided by this, plus the time that the stream took to open.
const CHECK_TIMEOUTS_PER_HEDGE_DELAY: u32 = 8;
/// A lower hedge delay does not shorten those two, since scheduling alone delays an answer by tens of milliseconds.
const MIN_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The timeout of a check passes in this many steps. A pause of the client's own process uses up only one.
const TIMEOUT_STEP_COUNT: u32 = 4;
/// The time between two checks is the duration of the silence divided by this.
const CHECK_INTERVALS_PER_SILENCE: u32 = 6;
/// A silence that has ended raises the threshold for one to two such windows.
const WINDOW: Duration = Duration::from_secs(4);

#[derive(Default)]
struct Traffic {
    unanswered_count: usize,
    /// The time of the latest response, or of the request that followed it. `None` while no request is unanswered.
    silent_since: Option<Instant>,
    window_end: Option<Instant>,
    /// The longest silence of the current and of the previous window.
    max_silences: [Duration; 2],
}

/// Observes one stream. Clones share their state.
#[derive(Clone)]
pub(super) struct SilenceMonitor {
    traffic: Arc<Mutex<Traffic>>,
    /// Notified when `silent_since` changes.
    change: Arc<Notify>,
    hedge_delay: Duration,
}

impl SilenceMonitor {
    pub(super) fn new(hedge_delay: Duration) -> Self {
        let (traffic, change) = Default::default();
        Self { traffic, change, hedge_delay: hedge_delay.max(MIN_HEDGE_DELAY) }
    }

    pub(super) fn record_requests(&self, request_count: usize) {
        let mut traffic = self.lock_traffic();
        traffic.unanswered_count += request_count;
        if traffic.silent_since.is_none() {
            traffic.silent_since = Some(Instant::now());
            self.change.notify_one();
        }
    }

    pub(super) fn record_responses(&self, response_count: usize) {
        let (mut traffic, now) = (self.lock_traffic(), Instant::now());
        if traffic.window_end.is_none_or(|window_end| window_end <= now) {
            traffic.window_end = Some(now + WINDOW);
            traffic.max_silences = [Duration::ZERO, traffic.max_silences[0]];
        }
        // One recovery of the node's ranges must not delay the detection of the next failure by its whole duration.
        let max_sample = (2 * self.get_threshold(&traffic)).min(self.hedge_delay / 2);
        let silence = traffic.silent_since.map(|since| now - since).unwrap_or_default();
        traffic.max_silences[0] = traffic.max_silences[0].max(silence.min(max_sample));
        traffic.unanswered_count = traffic.unanswered_count.saturating_sub(response_count);
        traffic.silent_since = (traffic.unanswered_count > 0).then_some(now);
        self.change.notify_one();
    }

    /// Returns once a check fails or times out during a silence. `check_node` resolves to whether the node can serve.
    pub(super) async fn wait_for_failure<F: Future<Output = bool>>(
        &self,
        open_duration: Duration,
        socket_monitor: &SocketMonitor,
        check_node: impl Fn() -> F,
    ) {
        let check_timeout = self.hedge_delay / CHECK_TIMEOUTS_PER_HEDGE_DELAY + open_duration;
        loop {
            let since = self.wait_for_silence().await;
            while self.is_silent_since(since) && since.elapsed() < self.hedge_delay {
                let can_serve = run_check(check_node(), check_timeout, socket_monitor).await;
                if !can_serve && self.is_silent_since(since) {
                    return;
                }
                sleep(since.elapsed() / CHECK_INTERVALS_PER_SILENCE).await;
            }
            self.wait_for_end_of_silence(since).await;
        }
    }

    /// Waits until the node sends its next response, if any request is unanswered.
    pub(super) async fn wait_for_response(&self) {
        let silent_since = self.lock_traffic().silent_since;
        if let Some(since) = silent_since {
            self.wait_for_end_of_silence(since).await;
        }
    }

    /// Returns the silence that starts a check, which exceeds the recent ones by a quarter. A client with few requests
    /// waits for a whole round trip each time, which must cost no check.
    fn get_threshold(&self, traffic: &Traffic) -> Duration {
        let [current, previous] = traffic.max_silences;
        (current.max(previous) * 5 / 4).max(self.hedge_delay / MIN_SILENCES_PER_HEDGE_DELAY)
    }

    /// Waits for a silence above the threshold, and returns its start.
    async fn wait_for_silence(&self) -> Instant {
        loop {
            let (silent_since, threshold) = {
                let traffic = self.lock_traffic();
                (traffic.silent_since, self.get_threshold(&traffic))
            };
            let Some(since) = silent_since else {
                self.change.notified().await;
                continue;
            };
            sleep_until(since + threshold).await;
            if self.is_silent_since(since) {
                return since;
            }
        }
    }

    async fn wait_for_end_of_silence(&self, since: Instant) {
        while self.is_silent_since(since) {
            self.change.notified().await;
        }
    }

    fn is_silent_since(&self, since: Instant) -> bool {
        self.lock_traffic().silent_since == Some(since)
    }

    fn lock_traffic(&self) -> MutexGuard<'_, Traffic> {
        self.traffic.lock().expect("no holder of the lock panics")
    }
}

/// Returns the result of `check`, or false once the socket has had no input for `check_timeout`.
///
/// Input restarts the timeout, because the answer waits behind all that the node has sent before it.
async fn run_check(
    check: impl Future<Output = bool>,
    check_timeout: Duration,
    socket_monitor: &SocketMonitor,
) -> bool {
    let (mut check, mut silent_step_count) = (pin!(check), 0);
    while silent_step_count < TIMEOUT_STEP_COUNT {
        let read_at = socket_monitor.get_read_time();
        if let Ok(can_serve) = timeout(check_timeout / TIMEOUT_STEP_COUNT, &mut check).await {
            return can_serve;
        }
        let has_input = socket_monitor.get_read_time() != read_at;
        silent_step_count = if has_input { 0 } else { silent_step_count + 1 };
    }
    false
}

/// Returns false if the node says that it is isolated. An earlier release answers with an error, which shows that it runs.
pub(super) async fn check_connectivity(connection: Connection) -> bool {
    let request = HealthCheckRequest { service: CONNECTIVITY_SERVICE_NAME.into() };
    let response = HealthClient::new(connection).check(request).await;
    !response.is_ok_and(|response| response.get_ref().status() == ServingStatus::NotServing)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::io::AsyncReadExt;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Runs a client that waits `latency_ms` for each of 20 responses, and then gets none. `check_node` takes the time since
    /// the last request. Returns that time at the failure, and the count of checks from the third request to the last.
    async fn run_client<F: Future<Output = bool>>(
        latency_ms: u32,
        check_node: impl Fn(Option<Duration>) -> F,
    ) -> (Option<Duration>, usize) {
        let monitor = SilenceMonitor::new(Duration::from_secs(1));
        let (last_request_at, check_count) = (Cell::new(None::<Instant>), Cell::new(0));
        let get_silence = || last_request_at.get().map(|instant| instant.elapsed());
        let send_requests = async {
            for index in 0..20 {
                monitor.record_requests(1);
                sleep(latency_ms * MILLISECOND).await;
                monitor.record_responses(1);
                check_count.set(check_count.get() * usize::from(index > 1));
            }
            monitor.record_requests(1);
            last_request_at.set(Some(Instant::now()));
            sleep(Duration::from_secs(5)).await;
        };
        let socket_monitor = SocketMonitor::new();
        let failure = monitor.wait_for_failure(Duration::ZERO, &socket_monitor, || {
            check_count.set(check_count.get() + usize::from(get_silence().is_none()));
            check_node(get_silence())
        });
        tokio::select! {
            () = send_requests => (None, check_count.get()),
            () = failure => (Some(get_silence().expect("the node was healthy")), check_count.get()),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stopped_node_fails_after_the_usual_silence_and_one_timeout() {
        for (latency_ms, max_delay_ms) in [(5, 200), (220, 410)] {
            let check_node = |silence: Option<_>| async move {
                silence.is_none() || std::future::pending().await
            };
            let (delay, check_count) = run_client(latency_ms, check_node).await;
            assert!(delay.unwrap() <= max_delay_ms * MILLISECOND, "{latency_ms} ms: {delay:?}");
            assert_eq!(check_count, 0, "latency_ms {latency_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silent_node_fails_only_once_it_reports_its_isolation() {
        assert_eq!(run_client(5, |_| async { true }).await.0, None);
        let check_node = |silence| async move { silence < Some(240 * MILLISECOND) };
        let delay = run_client(5, check_node).await.0.unwrap();
        assert!((240 * MILLISECOND..=280 * MILLISECOND).contains(&delay), "{delay:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn pause_of_the_client_does_not_fail_a_check() {
        let check = async {
            tokio::time::advance(Duration::from_secs(1)).await;
            sleep(50 * MILLISECOND).await;
            true
        };
        assert!(run_check(check, 125 * MILLISECOND, &SocketMonitor::new()).await);
    }

    /// Runs `check` with a timeout of 120 ms, on a socket that reads every 100 ms for 1 s. Returns its result and duration in ms.
    async fn run_check_during_input(check: impl Future<Output = bool>) -> (bool, u128) {
        let (socket_monitor, started_at) = (SocketMonitor::new(), Instant::now());
        let mut socket = socket_monitor.clone().wrap_socket(tokio::io::repeat(0));
        tokio::spawn(async move {
            for _ in 0..10 {
                sleep(100 * MILLISECOND).await;
                socket.read_u8().await.unwrap();
            }
        });
        let can_serve = run_check(check, 120 * MILLISECOND, &socket_monitor).await;
        (can_serve, started_at.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn check_returns_an_answer_that_waits_behind_other_input() {
        for can_serve in [true, false] {
            let check = async {
                sleep(950 * MILLISECOND).await;
                can_serve
            };
            assert_eq!(run_check_during_input(check).await, (can_serve, 950));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn check_times_out_after_the_latest_input() {
        let (can_serve, duration_ms) = run_check_during_input(std::future::pending()).await;
        assert!(!can_serve && (1_120..=1_150).contains(&duration_ms), "duration_ms {duration_ms}");
    }
}
