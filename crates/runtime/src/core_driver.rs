//! Runs the core loop on the main thread, between the frontends' tasks, or on the `core` thread.
//!
//! On the main thread one wake-up serves the clients, the cycle and the answers. The `core` thread takes the loop while
//! the node is busy, while it must wait for its log, and when the frontends keep it from running. See
//! `journal/one-wake-up.md`.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::thread::Thread;
use std::time::Duration;

use epochkv_platform::clock::get_monotonic_us;
use mio::Registry;
use parking_lot::Mutex;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::Notify;

use super::core_loop::{CoreLoop, convert_poll_error};
use crate::ServerError;

/// The delay of a step on the main thread after which the `core` thread takes the loop.
const MAX_STEP_DELAY_US: u64 = 50_000;
/// The time after which the loop stops yielding to connections that still have work.
const MAX_YIELD_US: u64 = 1_000;

thread_local! {
    /// Whether a connection's task has run on this thread since the loop last yielded.
    static HAS_CONNECTION_POLL: Cell<bool> = const { Cell::new(false) };
}

/// Notes the poll of a connection's task, which may have woken another one.
pub fn record_connection_poll() {
    HAS_CONNECTION_POLL.set(true);
}

/// What the two threads share.
pub struct CoreDriver {
    /// Empty while a thread uses the loop. So an error or a panic drops it, and the other thread cannot continue it.
    slot: Mutex<Option<Box<CoreLoop>>>,
    /// The time at which the `core` thread takes the loop, unless the main thread has run a step by then.
    takeover_at_us: AtomicU64,
    /// Tells the main thread that the `core` thread has taken or returned the loop.
    thread_change: Notify,
}

impl CoreDriver {
    pub fn new(core: CoreLoop) -> Self {
        Self {
            slot: Mutex::new(Some(Box::new(core))),
            takeover_at_us: AtomicU64::new(0),
            thread_change: Notify::new(),
        }
    }

    /// The `core` thread. It ends only when the loop fails.
    pub fn run_core_thread(&self) -> Result<(), ServerError> {
        self.postpone_takeover(0);
        loop {
            let remaining_us = self.takeover_at_us.load(Relaxed).saturating_sub(get_monotonic_us());
            if remaining_us > 0 {
                std::thread::park_timeout(Duration::from_micros(remaining_us));
                continue;
            }
            let core = self.slot.lock().take();
            if let Some(mut core) = core {
                self.thread_change.notify_one();
                core.run_while_busy()?;
                *self.slot.lock() = Some(core);
                self.thread_change.notify_one();
            }
            self.postpone_takeover(0);
        }
    }

    /// The main thread's task. `peer_poll` belongs to the poll of the peer sockets.
    pub async fn run_main_task(
        &self,
        peer_poll: Arc<Registry>,
        core_thread: Thread,
    ) -> Result<Infallible, ServerError> {
        loop {
            tokio::select! {
                biased;
                () = self.thread_change.notified() => {}
                result = self.run_until_busy(&peer_poll) => {
                    result?;
                    self.takeover_at_us.store(0, Relaxed);
                    core_thread.unpark();
                    self.thread_change.notified().await;
                }
            }
        }
    }

    async fn run_until_busy(&self, peer_poll: &Arc<Registry>) -> Result<(), ServerError> {
        // While the `core` thread has the loop, the peers' events must not wake this thread.
        self.use_core(|_| Ok(())).await?;
        let peer_poll = register_poll(peer_poll.clone()).map_err(convert_poll_error)?;
        while !self.use_core(|core| Ok(core.needs_own_thread())).await? {
            self.use_core(|core| {
                core.run_pause();
                Ok(())
            })
            .await?;
            // Unlike the other yields, this one polls the clients' sockets.
            tokio::task::yield_now().await;
            if HAS_CONNECTION_POLL.get() {
                run_connections().await;
            }
            while let Some(deadline_us) = self.use_core(CoreLoop::poll_input).await? {
                self.postpone_takeover(deadline_us);
                peer_poll.readable().await.map_err(convert_poll_error)?.clear_ready();
            }
            self.use_core(CoreLoop::run_step).await?;
            self.postpone_takeover(0);
            run_connections().await;
        }
        Ok(())
    }

    /// Runs `function` on the loop. The future never ends if the `core` thread has that.
    async fn use_core<R>(
        &self,
        function: impl FnOnce(&mut CoreLoop) -> Result<R, ServerError>,
    ) -> Result<R, ServerError> {
        let core = self.slot.lock().take();
        let Some(mut core) = core else { return pending().await };
        let result = function(&mut core)?;
        *self.slot.lock() = Some(core);
        Ok(result)
    }

    /// Notes that the main thread's next step is due now, or at `due_at_us` if that is later.
    fn postpone_takeover(&self, due_at_us: u64) {
        let due_at_us = due_at_us.max(get_monotonic_us());
        self.takeover_at_us.store(due_at_us.saturating_add(MAX_STEP_DELAY_US), Relaxed);
    }
}

/// Adds `poll` to the current runtime's own poll, until the result is dropped.
#[allow(unsafe_code)]
fn register_poll(poll: Arc<Registry>) -> std::io::Result<AsyncFd<Arc<Registry>>> {
    // SAFETY: a `Registry` owns one open descriptor for as long as it exists.
    Ok(unsafe { AsyncFd::register_with_interest(poll, Interest::READABLE) }?)
}

/// Yields, without a system call, until no connection has work. They cannot run during a pause.
async fn run_connections() {
    let end_us = get_monotonic_us() + MAX_YIELD_US;
    let mut has_yielded = false;
    poll_fn(|context| {
        let has_poll = HAS_CONNECTION_POLL.take();
        if std::mem::replace(&mut has_yielded, true) && (!has_poll || get_monotonic_us() >= end_us)
        {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
