//! What the server needs to know about the thread that starts the node: whether the process may exit, and whether a state
//! directory blocks that thread.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use crate::ServerError;

/// The longest wait of a start for one access to the state directories. The start then fails, because without them it could
/// miss a rollback.
const STATE_DIRECTORY_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout is a count of these intervals, so that a pause of the process counts as one.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Connects [`crate::start_runtime`] with the task that waits for it.
#[derive(Clone, Default)]
pub struct StartupMonitor(Arc<Mutex<StartupState>>);

#[derive(Default)]
struct StartupState {
    is_cancelled: bool,
    needs_stop_record: bool,
    /// For how long the running access to the state directories has been observed.
    access_duration: Option<Duration>,
}

impl StartupMonitor {
    /// Returns whether the process can exit at once. If not, the start erases the stop record of a `durable_marker`, and
    /// only a runtime that has started writes a new one.
    pub fn try_cancel_start(&self) -> bool {
        let mut state = self.lock_state();
        state.is_cancelled = !state.needs_stop_record;
        state.is_cancelled
    }

    /// Returns when one access to the state directories has exceeded its timeout.
    pub async fn wait_for_stall(&self) -> ServerError {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if let Some(duration) = &mut self.lock_state().access_duration {
                *duration += CHECK_INTERVAL;
                if *duration > STATE_DIRECTORY_TIMEOUT {
                    return ServerError::StalledStateDirectory { timeout: STATE_DIRECTORY_TIMEOUT };
                }
            }
        }
    }

    /// Call it before the erasure of a stop record. It does not return if the start is cancelled.
    pub(crate) fn prevent_cancellation(&self) {
        let mut state = self.lock_state();
        state.needs_stop_record = !state.is_cancelled;
        if state.is_cancelled {
            drop(state);
            loop {
                std::thread::park();
            }
        }
    }

    /// Starts or ends the timeout of an access to the state directories.
    pub(crate) fn set_access(&self, is_running: bool) {
        self.lock_state().access_duration = is_running.then_some(Duration::ZERO);
    }

    /// Runs an `access` to the state directories under the timeout.
    pub(crate) fn run_access<T>(&self, access: impl FnOnce() -> T) -> T {
        self.set_access(true);
        let result = access();
        self.set_access(false);
        result
    }

    fn lock_state(&self) -> MutexGuard<'_, StartupState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
