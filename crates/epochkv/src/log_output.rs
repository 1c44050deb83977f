//! Writes a node's log to standard error from a thread of its own, so that a reader that stops does not stop the node.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// The size of the waiting lines from which further ones are dropped.
const MAX_QUEUE_BYTES: usize = 1 << 20;
/// How long a thread waits for its own line if no other is waiting. So a line is normally written before a crash.
const LINE_TIMEOUT: Duration = Duration::from_millis(20);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// The size of `lines` and of the one that is being written.
    byte_count: usize,
    dropped_count: u64,
}

/// The log's writer. Each `write` takes one whole line.
#[derive(Default)]
pub struct LogOutput {
    queue: Mutex<Queue>,
    changed: Condvar,
}

impl LogOutput {
    pub fn start_thread() -> io::Result<Arc<Self>> {
        let output = Arc::<Self>::default();
        let writer = output.clone();
        std::thread::Builder::new()
            .name("stderr".to_owned())
            .spawn(move || writer.write_lines())?;
        Ok(output)
    }

    /// Waits until all lines are written, or for [`FLUSH_TIMEOUT`].
    pub fn flush_lines(&self) {
        self.wait_until_written(self.lock_queue(), FLUSH_TIMEOUT);
    }

    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wait_until_written(&self, queue: MutexGuard<Queue>, timeout: Duration) {
        drop(self.changed.wait_timeout_while(queue, timeout, |queue| queue.byte_count > 0));
    }

    fn write_lines(&self) {
        loop {
            let waited = self.changed.wait_while(self.lock_queue(), |queue| queue.lines.is_empty());
            let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front();
            let line = line.unwrap_or_default();
            // A log on a full disk must not end the node.
            let _ = io::stderr().write_all(&line);
            let mut queue = self.lock_queue();
            queue.byte_count -= line.len();
            self.changed.notify_all();
            if queue.byte_count == 0 && queue.dropped_count > 0 {
                let line_count = std::mem::take(&mut queue.dropped_count);
                drop(queue);
                tracing::warn!(line_count, "dropped log lines while standard error was blocked");
            }
        }
    }
}

impl Write for &LogOutput {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = self.lock_queue();
        let waiting_bytes = queue.byte_count;
        if waiting_bytes >= MAX_QUEUE_BYTES {
            queue.dropped_count += 1;
            return Ok(line.len());
        }
        queue.lines.push_back(line.to_vec());
        queue.byte_count += line.len();
        self.changed.notify_all();
        if waiting_bytes == 0 {
            self.wait_until_written(queue, LINE_TIMEOUT);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
