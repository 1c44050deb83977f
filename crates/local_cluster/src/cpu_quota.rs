//! Limits a node's CPU time without privileges, by stopping and continuing its process.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::process::Signal;

use crate::error::{Error, Result};
use crate::process::Process;

/// The default period of a control group's CPU quota.
const PERIOD: Duration = Duration::from_millis(100);

/// Lets a process run for only a share of each period, until it is dropped.
#[derive(Debug)]
pub struct CpuQuota {
    stop_sender: mpsc::Sender<()>,
    thread: Option<JoinHandle<Result<()>>>,
}

impl CpuQuota {
    pub(crate) fn new(process: Process, cpu_percent: f64) -> Result<Self> {
        if !(cpu_percent > 0.0 && cpu_percent < 100.0) {
            return Err(Error::Invalid(format!(
                "cpu_percent {cpu_percent} is not between 0 and 100"
            )));
        }
        let running_time = PERIOD.mul_f64(cpu_percent / 100.0);
        let (stop_sender, stop_receiver) = mpsc::channel();
        let run_periods = move || {
            while stop_receiver.recv_timeout(running_time) == Err(RecvTimeoutError::Timeout) {
                process.send_signal(Signal::STOP)?;
                std::thread::sleep(PERIOD - running_time);
                process.send_signal(Signal::CONT)?;
            }
            Ok(())
        };
        Ok(Self { stop_sender, thread: Some(std::thread::spawn(run_periods)) })
    }

    /// Ends the limit, and returns the error if a signal has failed.
    pub fn end_quota(&mut self) -> Result<()> {
        // The thread has already ended if a signal has failed.
        let _ = self.stop_sender.send(());
        self.thread
            .take()
            .map_or(Ok(()), |thread| thread.join().expect("the thread does not panic"))
    }
}

impl Drop for CpuQuota {
    fn drop(&mut self) {
        let _ = self.end_quota();
    }
}
