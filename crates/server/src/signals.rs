//! The signals of a node's process.

use epochkv_runtime::ServerError;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::oneshot;

/// What an operator asks of the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SignalRequest {
    /// SIGHUP.
    Reload,
    /// SIGTERM or SIGINT.
    Stop,
}

/// The handlers of SIGHUP, SIGTERM and SIGINT. Without a handler each ends the process, or is ignored in process 1.
pub struct Signals {
    hangup: Signal,
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    /// Installs the handlers. Call it before any step that can block.
    pub fn install() -> Result<Self, ServerError> {
        let install_handler = |kind| {
            signal(kind).map_err(|cause| ServerError::System { action: "handle signals", cause })
        };
        Ok(Self {
            hangup: install_handler(SignalKind::hangup())?,
            terminate: install_handler(SignalKind::terminate())?,
            interrupt: install_handler(SignalKind::interrupt())?,
        })
    }

    /// Runs a blocking step of the start-up on another thread. Returns `None` at SIGTERM or SIGINT, and the caller
    /// must then exit the process, which for the disk is a crash. A SIGHUP stays pending until the node runs.
    pub async fn run_startup_step<T: Send + 'static>(
        &mut self,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> Result<Option<T>, ServerError> {
        let result = spawn_startup_step(step)?;
        self.wait_during_startup(result).await.transpose()
    }

    /// Returns the output of `future`, or `None` at SIGTERM or SIGINT.
    pub(crate) async fn wait_during_startup<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            output = future => return Some(output),
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
        tracing::info!("stopping during the start-up");
        None
    }

    pub(crate) async fn receive_request(&mut self) -> SignalRequest {
        tokio::select! {
            _ = self.hangup.recv() => SignalRequest::Reload,
            _ = self.terminate.recv() => SignalRequest::Stop,
            _ = self.interrupt.recv() => SignalRequest::Stop,
        }
    }
}

/// Starts a blocking `step` on another thread, and returns its result.
pub(crate) fn spawn_startup_step<T: Send + 'static>(
    step: impl FnOnce() -> T + Send + 'static,
) -> Result<impl Future<Output = Result<T, ServerError>>, ServerError> {
    let ((sender, receiver), runtime) = (oneshot::channel(), tokio::runtime::Handle::current());
    let thread = std::thread::Builder::new().name("startup".to_owned()).stack_size(8 << 20);
    let run_step = move || {
        let _runtime = runtime.enter();
        let _ = sender.send(step());
    };
    thread
        .spawn(run_step)
        .map_err(|cause| ServerError::System { action: "start a thread", cause })?;
    Ok(async { receiver.await.map_err(|_| ServerError::ThreadPanicked("startup")) })
}
