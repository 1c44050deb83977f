//! A cluster whose nodes and command line have adjustable wall clocks. `clock_faults.c` moves them.

// Each test executable uses a different subset.
#![allow(dead_code)]

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::Path;
use std::process::Command;

use epochkv_client::get_unix_ms;
use epochkv_consensus::NodeId;
use epochkv_kv::{IdExemptions, IdSelection, Operation, RemovalStep};
use epochkv_local_cluster::{ClusterOptions, LocalCluster};
use serde_json::Value;
use tempfile::TempDir;

use crate::common;

pub const YEAR_S: i64 = 365 * 24 * 3600;

/// Returns a request ID with `lifetime_s`, from a clock that is wrong by `offset_s`.
pub fn create_request_id(offset_s: i64, lifetime_s: u32) -> String {
    let unix_ms = get_unix_ms().saturating_add_signed(offset_s * 1000);
    let generated = epochkv_kv::format_request_id(unix_ms, rand::random());
    str::from_utf8(&generated).unwrap().replace("/60", &format!("/{lifetime_s}"))
}

pub struct TestCluster {
    pub local: LocalCluster,
    pub nodes: Vec<NodeId>,
    directory: TempDir,
}

fn write_offset(directory: &Path, name: &str, offset_s: i64) {
    let path = directory.join(format!("{name}.offset"));
    let file = File::options().create(true).truncate(false).write(true).open(path).unwrap();
    file.write_all_at(&offset_s.to_ne_bytes(), 0).unwrap();
}

impl TestCluster {
    /// Starts a cluster with right clocks, whose horizons advance five times per second.
    pub async fn start(node_count: u32, overrides: &[&str]) -> Self {
        Self::start_binary(Path::new(common::get_binary_path()), node_count, overrides).await
    }

    /// Like [`Self::start`], with the executable of any release.
    pub async fn start_binary(executable: &Path, node_count: u32, overrides: &[&str]) -> Self {
        let directory = TempDir::new().unwrap();
        let sources = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/request_ids");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o"]).arg(directory.path().join("clock_faults.so"));
        assert!(
            compiler.arg(sources.join("clock_faults.c")).arg("-ldl").status().unwrap().success()
        );
        let binary = directory.path().join("clock_faults.sh");
        symlink(sources.join("clock_faults.sh"), &binary).unwrap();
        symlink(executable, directory.path().join("epochkv")).unwrap();
        if executable != common::get_binary_path() {
            fs::write(directory.path().join("redirects-vdso"), "").unwrap();
        }
        let nodes: Vec<_> = (1..=node_count).map(NodeId).collect();
        write_offset(directory.path(), "client", 0);
        nodes.iter().for_each(|node| write_offset(directory.path(), &format!("node-{node}"), 0));
        let overrides = ["horizon_interval_ms=200"]
            .iter()
            .chain(overrides)
            .map(|&line| line.to_owned())
            .collect();
        let options = ClusterOptions { binary, overrides, ..common::create_options(node_count) };
        Self { local: common::start_cluster_with(options).await, nodes, directory }
    }

    /// Makes the command line, and the nodes from their next start on, run `executable`.
    pub fn install_binary(&self, executable: &Path) {
        let path = self.directory.path().join("epochkv");
        fs::remove_file(&path).unwrap();
        symlink(executable, path).unwrap();
    }

    /// Sets the error of the wall clocks of `nodes`.
    pub fn set_node_offsets(&self, nodes: &[NodeId], offset_s: i64) {
        nodes.iter().for_each(|node| {
            write_offset(self.directory.path(), &format!("node-{node}"), offset_s)
        });
    }

    /// Sets the error of every wall clock, also the command line's.
    pub fn set_all_offsets(&self, offset_s: i64) {
        self.set_node_offsets(&self.nodes, offset_s);
        self.set_client_offset(offset_s);
    }

    /// Sets the error of the command line's wall clock.
    pub fn set_client_offset(&self, offset_s: i64) {
        write_offset(self.directory.path(), "client", offset_s);
    }

    /// Kills every node, and starts it with a clock that is wrong by `offset_s`.
    pub async fn restart_with_offset(&self, offset_s: i64) {
        self.local.kill_nodes(&self.nodes).await.unwrap();
        self.set_all_offsets(offset_s);
        self.local.start_nodes(&self.nodes).await.unwrap();
        common::wait_until_ready(&self.local).await;
    }

    /// Runs the command line with the words of `line`, and returns its exit status and its JSON output.
    pub fn run_line(&self, line: &str) -> (i32, Value) {
        let mut command = Command::new(self.directory.path().join("clock_faults.sh"));
        command.env_clear().env("PATH", std::env::var_os("PATH").unwrap());
        command.env("EPOCHKV_CLUSTER", self.local.get_layout().get_cluster_path());
        let output = command.args(line.split_whitespace()).arg("--json").output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
        (
            output.status.code().unwrap(),
            serde_json::from_slice(&output.stdout).unwrap_or(stderr.into()),
        )
    }

    /// Runs the command line, checks that it succeeds, and returns its JSON output.
    #[track_caller]
    pub fn run_successfully(&self, line: &str) -> Value {
        let (status, output) = self.run_line(line);
        assert_eq!(status, 0, "{line}: {output}");
        output
    }

    /// Removes every permanent ID and every fingerprint, as `--drop-fingerprints` of release 0.3.0 does.
    pub async fn drop_fingerprints(&self) {
        let client = common::connect_client(&self.local, None).await;
        let cutoff_s = (get_unix_ms() / 1000) as u32 + 2;
        let selection = IdSelection {
            keys: Default::default(),
            stamped_before_s: cutoff_s,
            created_before_s: 0,
        };
        let exemptions = IdExemptions { keeps_cancellations: true, ..Default::default() };
        let steps = [
            RemovalStep::RaiseStampFloor(cutoff_s),
            RemovalStep::RemoveUnlessExempt(selection, exemptions),
        ];
        common::wait_until("the keys are fenced", async || {
            for step in steps.clone() {
                client.write("key", Operation::Removal(Box::new(step))).await.unwrap();
            }
            self.run_successfully("request-id reopen --all --dry-run")["selected_keys"][0]
                .is_object()
        })
        .await;
    }

    /// Returns the count of request records, from a backup.
    pub fn count_request_records(&self) -> u64 {
        let directory = TempDir::new().unwrap();
        let line = format!("backup {}", directory.path().join("backup").display());
        self.run_successfully(&line)["request_count"].as_u64().unwrap()
    }
}

/// Returns the offset of the record of the ID `permanent-booking` in a snapshot's `content`.
pub fn find_booking_record(content: &[u8]) -> usize {
    let pattern = b"permanent-booking";
    content.windows(pattern.len()).rposition(|window| window == pattern).unwrap()
}

/// The steps of a salvage of a cluster of one node with `max_log_bytes=262144`.
impl TestCluster {
    /// Moves all earlier writes from the log into the snapshot.
    pub async fn truncate_log(&self) {
        let admin = self.local.create_admin_client().unwrap();
        let get_checkpoint_count = async || {
            let status = admin.get_endpoints()[0].get_status().await.unwrap();
            status.counters.get("checkpoint").copied().unwrap_or(0)
        };
        // These keys separate the store's fields and the counter from the request records.
        for index in 0..4 {
            self.run_successfully(&format!("put filler-{index} {}", "7".repeat(100_000)));
        }
        let expected_count = get_checkpoint_count().await + 3;
        common::wait_until("the log is truncated", async || {
            self.run_successfully(&format!("put filler-0 {}", "9".repeat(100_000)));
            get_checkpoint_count().await >= expected_count
        })
        .await;
    }

    /// Stops the node, and inverts a bit of its largest snapshot at the offset that `find_offset` returns for the content.
    pub async fn damage_snapshot(&self, find_offset: impl Fn(&[u8]) -> usize) {
        self.local.kill_nodes(&self.nodes).await.unwrap();
        let data = self.local.get_layout().get_data_directory(self.nodes[0]);
        let paths = data.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let snapshots =
            paths.filter(|path| path.extension().is_some_and(|text| text == "snapshot"));
        let path = snapshots.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        let mut content = std::fs::read(&path).unwrap();
        let offset = find_offset(&content);
        content[offset] ^= 1;
        std::fs::write(path, content).unwrap();
    }

    /// Salvages the stopped node's directory, which must give status 1, and restores the result into a new cluster. It
    /// checks that new IDs work there.
    pub async fn restore_incomplete_salvage(&self) -> Self {
        let layout = self.local.get_layout();
        let (data, backup) =
            (layout.get_data_directory(self.nodes[0]), layout.get_directory().join("salvaged"));
        let (status, report) =
            self.run_line(&format!("salvage {} -o {}", data.display(), backup.display()));
        assert_eq!(status, 1, "{report}");
        Self::restore_with_loss(&backup).await
    }

    /// Restores the incomplete salvage at `path` into a new cluster, and checks that new IDs work there.
    pub async fn restore_with_loss(path: &Path) -> Self {
        let cutoff = humantime::format_rfc3339(std::time::SystemTime::now());
        let target = Self::start(1, &[]).await;
        let options = format!("--accept-data-loss --expire-ids-before {cutoff}");
        target.run_successfully(&format!("restore {} {options}", path.display()));
        target.run_successfully("add generated 1");
        target.run_successfully(&format!("add own 1 --request-id {}", create_request_id(0, 600)));
        target
    }
}
