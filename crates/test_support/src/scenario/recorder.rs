//! The history of a test's calls.

use std::sync::Mutex;
use std::time::Instant;

use bytes::Bytes;
use epochkv_client::{Client, Command, Error, ReadResult, WriteResult};
use epochkv_history_checker::{CheckOptions, Event, History, Outcome, check_history};

/// Records the calls of any number of clients, on one clock.
pub struct Recorder {
    start: Instant,
    history: Mutex<History>,
}

impl Default for Recorder {
    fn default() -> Self {
        Self::new()
    }
}

impl Recorder {
    /// Creates an empty history.
    pub fn new() -> Self {
        Self { start: Instant::now(), history: Mutex::new(History::new()) }
    }

    /// Returns the time on the history's clock.
    pub fn get_time_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    /// Records an attempt of `command` that ends now.
    pub fn record_write(&self, command: &Command, outcome: Outcome, invoked_us: u64) {
        let event = Event::from_command(command, outcome, invoked_us, self.get_time_us());
        self.history.lock().unwrap().record(&command.key, &event);
    }

    /// Records an attempt of `command` that ends now with `result`.
    pub fn record_result(
        &self,
        command: &Command,
        result: &Result<WriteResult, Error>,
        invoked_us: u64,
    ) {
        let outcome = match result {
            Ok(result) => result.into(),
            Err(Error::Refused(_)) => Outcome::Refused,
            Err(_) => Outcome::Unknown,
        };
        self.record_write(command, outcome, invoked_us);
    }

    /// Records a read of `key` that ends now.
    pub fn record_read(&self, key: &[u8], result: &ReadResult, invoked_us: u64) {
        let event = Event::from_get(result.into(), invoked_us, self.get_time_us());
        self.history.lock().unwrap().record(key, &event);
    }

    /// Executes and records `command`.
    pub async fn write(&self, client: &Client, command: &Command) -> Result<WriteResult, Error> {
        let invoked_us = self.get_time_us();
        let write = client.write(command.key.clone(), command.operation.clone());
        let result = write.with_request_id(command.request_id.clone()).await;
        self.record_result(command, &result, invoked_us);
        result
    }

    /// Executes and records a read of `key`.
    pub async fn read(&self, client: &Client, key: &Bytes) -> Result<ReadResult, Error> {
        let invoked_us = self.get_time_us();
        client.get(key.clone()).await.inspect(|result| self.record_read(key, result, invoked_us))
    }

    /// Returns the count of recorded calls.
    pub fn get_event_count(&self) -> u64 {
        self.history.lock().unwrap().get_event_count()
    }

    /// Asserts that the history is linearizable, and that each request ID took effect at most once.
    pub fn check_history(&self) {
        let report = check_history(&self.history.lock().unwrap(), &CheckOptions::default());
        assert!(report.is_ok(), "{report}");
        println!("{report}");
    }
}
