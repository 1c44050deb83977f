//! Reports the progress of long operations on standard error.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use epochkv_bulk_data::ProgressReporter;
use epochkv_client::WaitOptions;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::print_diagnostic;

/// The time between two lines when standard error is not a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// A progress bar on a terminal, and otherwise an occasional line. Dropping it clears the bar.
pub struct Progress {
    bar: ProgressBar,
    logged_at: Mutex<Instant>,
}

impl Progress {
    /// Starts an empty bar.
    pub fn start() -> Self {
        let template = "{msg} {wide_bar} {human_pos}/{human_len} [{elapsed}]";
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        let bar = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
        bar.enable_steady_tick(Duration::from_millis(250));
        Self { bar, logged_at: Mutex::new(Instant::now()) }
    }

    /// Shows that `done_count` of `total_count` units are finished.
    fn set_position(&self, done_count: u64, total_count: u64) {
        self.bar.set_length(total_count);
        self.bar.set_position(done_count);
        let mut logged_at = self.logged_at.lock().expect("no holder of the lock panics");
        if self.bar.is_hidden() && logged_at.elapsed() >= LOG_INTERVAL {
            *logged_at = Instant::now();
            print_diagnostic(format!("{}: {done_count}/{total_count}", self.bar.message()));
        }
    }

    /// Shows `remaining_count` against the highest count so far.
    fn set_remaining(&self, remaining_count: u64) {
        let total_count = self.bar.length().unwrap_or(0).max(remaining_count);
        self.set_position(total_count - remaining_count, total_count);
    }
}

impl ProgressReporter for Progress {
    fn report_progress(&self, activity: &'static str, done_count: u64, total_count: u64) {
        self.bar.set_message(activity);
        self.set_position(done_count, total_count);
    }

    fn report_notice(&self, message: &str) {
        self.bar.suspend(|| print_diagnostic(format!("note: {message}")));
    }
}

/// The option of the commands that wait for ranges to switch.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct WaitArguments {
    /// Stop waiting after this time without progress; the change itself continues
    #[arg(long, default_value = "60s", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    pub stall_timeout: Duration,
}

impl WaitArguments {
    /// Runs `wait`, and shows the count of finished ranges meanwhile.
    pub async fn run_with_progress<T>(
        self,
        activity: &str,
        wait: impl AsyncFnOnce(WaitOptions<'_>) -> T,
    ) -> T {
        let progress = Progress::start();
        progress.bar.set_message(format!("{activity} (ranges)"));
        let on_progress = |remaining_count| progress.set_remaining(remaining_count);
        wait(WaitOptions { stall_timeout: self.stall_timeout, on_progress: &on_progress }).await
    }
}
