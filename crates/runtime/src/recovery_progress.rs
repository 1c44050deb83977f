//! Logs the progress of a long recovery.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use epochkv_storage::OsFileSystem;

const REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// Runs `recover`, and logs meanwhile how much of `data` it has read.
pub fn report_progress<T>(data: &OsFileSystem, recover: impl FnOnce() -> T) -> T {
    let (start, (sender, receiver)) = (Instant::now(), mpsc::channel::<()>());
    let log_progress = move || {
        while receiver.recv_timeout(REPORT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let (elapsed_s, read_mib) = (start.elapsed().as_secs(), data.get_read_bytes() >> 20);
            tracing::info!(elapsed_s, read_mib, "reading the data directory");
        }
    };
    std::thread::scope(|scope| {
        // At the system's limit of threads, the recovery runs without reports.
        let _ =
            std::thread::Builder::new().name("progress".into()).spawn_scoped(scope, log_progress);
        let _sender = sender;
        recover()
    })
}
