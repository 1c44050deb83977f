//! Process tests of `epochkv dev`, `epochkv fault`, `epochkv node` and `epochkv certs`.

mod connections;
mod dev;
mod faults;
mod file_modes;
mod migration;
mod node;
mod peers;
mod rotation;
mod security;
mod signals;
mod slow_links;
mod stalled_disk;

use std::process::{Child, Command, ExitStatus, Stdio};

use epochkv_consensus::NodeId;
use epochkv_local_cluster::ClusterController;
use rustix::process::{Pid, Signal, kill_process};

use crate::common;

/// A child process that is killed when the test ends.
struct Process(Child);

impl Process {
    fn spawn(command: &mut Command) -> Self {
        Self(command.stdout(Stdio::null()).spawn().unwrap())
    }

    async fn stop(&mut self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.wait_for_exit().await
    }

    async fn wait_for_exit(&mut self) -> ExitStatus {
        common::wait_until("the process exits", async || self.0.try_wait().unwrap().is_some())
            .await;
        self.0.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Runs `epochkv fault` with the words of `arguments`, and checks that it succeeds.
fn inject_fault(cluster: &ClusterController, arguments: &str) {
    let mut command = common::create_client_command(cluster);
    let output = command.arg("fault").args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "fault {arguments}: {output:?}");
}

/// Checks that `command` exits with `status`, and that its error message contains `expected`.
fn check_failure(command: &mut Command, status: i32, expected: &str) {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(status), "{command:?}: {output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{command:?}: {output:?}");
}

/// Writes an executable shell script, for a cluster to start in place of `epochkv`.
fn create_wrapper_script(directory: &std::path::Path, script: &str) -> std::path::PathBuf {
    // A child writes the file: a descriptor of this process could leak into a concurrent fork, and fail the `exec`.
    let path = directory.join("epochkv.sh");
    let mut command = Command::new("sh");
    command.args(["-c", "printf '#!/bin/sh\\n%s\\n' \"$1\" >\"$0\" && chmod +x \"$0\""]);
    assert!(command.arg(&path).arg(script).status().unwrap().success());
    path
}

fn read_log(cluster: &ClusterController, node: u32) -> String {
    std::fs::read_to_string(cluster.get_layout().get_log_path(NodeId(node))).unwrap()
}

async fn write_value(cluster: &ClusterController, value: &'static str) {
    common::connect_client(cluster, None).await.put("key", value).await.unwrap();
}

async fn check_value(cluster: &ClusterController, region: Option<&str>, expected: &str) {
    let result = common::connect_client(cluster, region).await.get("key").await.unwrap();
    assert_eq!(result.value.as_deref(), Some(expected.as_bytes()));
}
