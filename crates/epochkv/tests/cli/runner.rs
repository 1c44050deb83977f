//! Runs `epochkv` against a temporary cluster.

use std::ffi::OsStr;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use epochkv_local_cluster::{ClusterOptions, LocalCluster};
use serde_json::Value;
use tempfile::TempDir;

use crate::common;

/// A cluster, and a working directory for the commands.
pub struct Runner {
    pub cluster: LocalCluster,
    directory: TempDir,
}

/// What a command printed.
pub struct Output {
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl Output {
    pub fn get_text(&self) -> &str {
        str::from_utf8(&self.stdout).unwrap().trim_end()
    }

    #[track_caller]
    pub fn assert_error_contains(&self, expected: &str) {
        assert!(self.stderr.contains(expected), "expected {expected:?} in {:?}", self.stderr);
    }
}

/// Runs `command` and checks its exit status.
#[track_caller]
pub fn run_command(command: &mut Command, expected_status: i32) -> Output {
    let output = command.output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert_eq!(output.status.code(), Some(expected_status), "{command:?}\n{stdout}\n{stderr}");
    Output { stdout: output.stdout, stderr }
}

impl Runner {
    pub async fn start(node_count: u32) -> Self {
        Self::start_with(common::create_options(node_count)).await
    }

    /// Starts one node that refuses growth above `max_data_bytes`.
    pub async fn start_with_data_limit(max_data_bytes: u64) -> Self {
        let overrides = vec![format!("max_data_bytes={max_data_bytes}")];
        Self::start_with(ClusterOptions { overrides, ..common::create_options(1) }).await
    }

    pub async fn start_with(options: ClusterOptions) -> Self {
        Self {
            cluster: common::start_cluster_with(options).await,
            directory: TempDir::new().unwrap(),
        }
    }

    /// Returns a command whose arguments are the words of `line`.
    pub fn create_command(&self, line: impl AsRef<str>) -> Command {
        let mut command = common::create_client_command(&self.cluster);
        command.env("XDG_STATE_HOME", self.get_path("state"));
        command.current_dir(&self.directory).args(line.as_ref().split_whitespace());
        command
    }

    #[track_caller]
    pub fn run_line(&self, line: impl AsRef<str>, expected_status: i32) -> Output {
        run_command(&mut self.create_command(line), expected_status)
    }

    #[track_caller]
    pub fn run_json(&self, line: impl AsRef<str>, expected_status: i32) -> Value {
        let output = run_command(self.create_command(line).arg("--json"), expected_status);
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Sets the `cluster_name` of every node that starts later.
    pub fn set_cluster_name(&self, cluster_name: &str) {
        common::set_cluster_name(&self.cluster, cluster_name);
    }

    pub fn get_path(&self, name: impl AsRef<OsStr>) -> PathBuf {
        self.directory.path().join(name.as_ref())
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), content).unwrap();
    }
}

/// Returns the CSV that an export of `record_count` counters with the value 500 gives.
pub fn create_counter_csv(record_count: usize) -> String {
    let rows = (0..record_count).map(|index| format!("cap/{index:06},500,\n"));
    std::iter::once("key,value,encoding\n".to_owned()).chain(rows).collect()
}
