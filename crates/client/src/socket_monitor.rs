//! Detects a dead connection by the absence of any input.
//!
//! The keep-alive of hyper accepts only the answer to its ping. On a slow link that ping waits behind an upload.

use std::sync::{Arc, Mutex, MutexGuard};

use tokio::io::AsyncRead;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::io::InspectReader;

use crate::transport::{KEEPALIVE_INTERVAL, KEEPALIVE_TIMEOUT};

/// [`KEEPALIVE_TIMEOUT`] passes in this many steps. Each is shorter than [`KEEPALIVE_INTERVAL`], so input during a step does
/// not delay the next timeout. A pause of the client's own process uses up only one.
const TIMEOUT_STEP_COUNT: u32 = 5;

/// The time of the latest read from a socket. Clones share it.
#[derive(Clone)]
pub(crate) struct SocketMonitor(Arc<Mutex<Instant>>);

impl SocketMonitor {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    /// Returns a wrapper of `socket` that records the time of each read.
    pub(crate) fn wrap_socket<S: AsyncRead>(
        self,
        socket: S,
    ) -> InspectReader<S, impl FnMut(&[u8])> {
        InspectReader::new(socket, move |_| *self.lock_read_time() = Instant::now())
    }

    pub(crate) fn get_read_time(&self) -> Instant {
        *self.lock_read_time()
    }

    /// Returns the error message once the node has sent nothing in the time for a ping and its answer.
    pub(crate) async fn wait_for_timeout(&self) -> String {
        'silence: loop {
            let read_at = *self.lock_read_time();
            sleep_until(read_at + KEEPALIVE_INTERVAL).await;
            if *self.lock_read_time() != read_at {
                continue;
            }
            for _ in 0..TIMEOUT_STEP_COUNT {
                sleep(KEEPALIVE_TIMEOUT / TIMEOUT_STEP_COUNT).await;
                if *self.lock_read_time() != read_at {
                    continue 'silence;
                }
            }
            return format!("sent nothing for {:?}", KEEPALIVE_INTERVAL + KEEPALIVE_TIMEOUT);
        }
    }

    fn lock_read_time(&self) -> MutexGuard<'_, Instant> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timeout_is_7_s_after_the_latest_read() {
        for interval_ms in [100, 2_010, 3_500, 6_900] {
            let monitor = SocketMonitor::new();
            let read_socket = async {
                for _ in 0..10 {
                    sleep(Duration::from_millis(interval_ms)).await;
                    *monitor.lock_read_time() = Instant::now();
                }
            };
            let measure_silence = async {
                monitor.wait_for_timeout().await;
                monitor.lock_read_time().elapsed()
            };
            let started_at = Instant::now();
            let ((), silence) = tokio::join!(read_socket, measure_silence);
            assert_eq!(silence, Duration::from_secs(7), "interval_ms {interval_ms}");
            assert_eq!(started_at.elapsed(), Duration::from_millis(10 * interval_ms) + silence);
        }
    }
}
