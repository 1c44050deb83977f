//! Saves a stopped cluster as `testdata/format-VERSION/NAME.tar.xz`, and gives it to nodes of this release.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use epochkv_consensus::NodeId;
use epochkv_node::{ClusterVersion, NodeStatus};
use epochkv_platform::machine::get_kernel_boot_id;
use epochkv_storage::{FileSystem, MarkedPosition, Marker, OsFileSystem};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::clock_cluster::TestCluster;
use crate::common;

const DESCRIPTION_NAME: &str = "recording.json";

/// The file of an archive that describes the rest.
#[derive(Serialize, Deserialize)]
struct Description {
    /// The true time at which the cluster stopped.
    unix_s: i64,
    /// The log ID and the position in each node's marker.
    markers: Vec<(u64, u64)>,
    /// What the earlier release was sent, and what it answered.
    notes: Value,
}

pub fn get_unix_s() -> i64 {
    (epochkv_client::get_unix_ms() / 1000) as i64
}

pub fn get_archive_path(version: u8, name: &str) -> PathBuf {
    let testdata = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testdata");
    testdata.join(format!("format-{version}/{name}.tar.xz"))
}

fn run_tar(operation: &str, archive_path: &Path, directory: &Path, names: &[String]) -> Vec<u8> {
    let mut command = Command::new("tar");
    // The machine's ID would make every other machine report a moved directory.
    command.args([operation, "--xz", "--sparse", "--no-same-owner", "--exclude=machine-*"]);
    command.arg("--file").arg(archive_path).args(names).current_dir(directory);
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    output.stdout
}

/// Kills `cluster`, and saves its data directories, its markers, its directory `backup` if it has one, and `notes`.
pub async fn save_recording(cluster: &TestCluster, version: u8, name: &str, notes: Value) {
    cluster.local.kill_nodes(&cluster.nodes).await.unwrap();
    let (layout, kernel_boot_id) = (cluster.local.get_layout(), get_kernel_boot_id().unwrap());
    let marker_directory = cluster.local.load_marker_directory().unwrap();
    let cluster_name = marker_directory.file_name().unwrap().to_str().unwrap();
    let files = OsFileSystem::open_unlocked(&marker_directory).unwrap();
    let read_marker = |&node: &NodeId| {
        let data_directory = layout.get_data_directory(node);
        let first_name =
            epochkv_platform::machine::get_previous_marker_name(cluster_name, &data_directory);
        let is_own =
            |name: &String| *name == first_name || name.starts_with(&format!("node-{node}-log-"));
        let name = files.list_files().unwrap().into_iter().find(is_own).unwrap();
        let marked = Marker::read(&files, &name, &kernel_boot_id).unwrap();
        (marked.log_id, marked.position)
    };
    let markers = cluster.nodes.iter().map(read_marker).collect();
    let description = serde_json::to_vec(&Description { unix_s: get_unix_s(), markers, notes });
    let directory = layout.get_directory();
    std::fs::write(directory.join(DESCRIPTION_NAME), description.unwrap()).unwrap();
    let mut names = vec![DESCRIPTION_NAME.to_owned()];
    names.extend(cluster.nodes.iter().map(|node| format!("node-{node}/data")));
    names.extend(directory.join("backup").exists().then(|| "backup".into()));
    run_tar("--create", &get_archive_path(version, name), directory, &names);
}

/// Nodes of this release with recorded data directories, at new addresses. Their clocks continue from the recording's time.
pub struct RecordedCluster {
    cluster: TestCluster,
    /// The error of the wall clocks with which they show the recording's time.
    pub offset_s: i64,
    pub notes: Value,
}

impl RecordedCluster {
    /// Returns the stopped cluster, as if its machines had not rebooted.
    pub async fn load(version: u8, name: &str, overrides: &[&str]) -> Self {
        let archive_path = get_archive_path(version, name);
        let names = ["--to-stdout", DESCRIPTION_NAME].map(String::from);
        let description = run_tar("--extract", &archive_path, Path::new("."), &names);
        let Description { unix_s, markers, notes } = serde_json::from_slice(&description).unwrap();
        let cluster = TestCluster::start(markers.len() as u32, overrides).await;
        cluster.local.wipe_nodes(&cluster.nodes).await.unwrap();
        cluster.local.remove_markers().await.unwrap();
        run_tar("--extract", &archive_path, cluster.local.get_layout().get_directory(), &[]);
        let files = OsFileSystem::open_unlocked(cluster.local.load_marker_directory().unwrap());
        let (files, kernel_boot_id) = (files.unwrap(), get_kernel_boot_id().unwrap());
        for (node, (log_id, position)) in cluster.nodes.iter().zip(markers) {
            let name = format!("node-{node}-log-{:08x}", log_id as u32);
            let mut marker = Marker::create(&files, &name, &kernel_boot_id).unwrap();
            marker.write(MarkedPosition { log_id, position, ..Default::default() }).unwrap();
        }
        let offset_s = unix_s + 2 - get_unix_s();
        cluster.set_all_offsets(offset_s);
        Self { cluster, offset_s, notes }
    }

    /// Like [`Self::load`], followed by [`Self::restart_nodes`].
    pub async fn start(version: u8, name: &str, overrides: &[&str]) -> Self {
        let cluster = Self::load(version, name, overrides).await;
        cluster.restart_nodes(0).await;
        cluster
    }

    /// Kills and starts every node, with clocks that are `lead_s` ahead of the recording's, and waits until they are ready.
    pub async fn restart_nodes(&self, lead_s: i64) {
        self.restart_with_offset(self.offset_s + lead_s).await;
        self.run_successfully("cluster status --wait 1m");
    }

    /// Starts an empty cluster whose clocks agree with this one's.
    pub async fn start_target(&self, node_count: u32) -> TestCluster {
        let target = TestCluster::start(node_count, &[]).await;
        // Only the command line can date a genesis by the wrong clock.
        target.local.wipe_nodes(&target.nodes).await.unwrap();
        target.set_all_offsets(self.offset_s);
        target.local.start_nodes(&target.nodes).await.unwrap();
        target.run_successfully("cluster init --force");
        target
    }

    pub fn get_note(&self, name: &str) -> &str {
        self.notes[name].as_str().unwrap()
    }

    pub fn get_path(&self, name: &str) -> String {
        self.local.get_layout().get_directory().join(name).display().to_string()
    }

    /// Returns the line that restores the backup in the directory `name`, with a cutoff after its end.
    pub fn format_restore_line(&self, name: &str) -> String {
        let now = UNIX_EPOCH + Duration::from_secs((get_unix_s() + self.offset_s) as u64);
        let cutoff = humantime::format_rfc3339_seconds(now);
        format!("restore {} --expire-ids-before {cutoff}", self.get_path(name))
    }

    /// Returns the line that salvages the directories of `nodes` into the directory `salvaged`.
    pub fn format_salvage_line(&self, nodes: &[NodeId]) -> String {
        let paths = nodes.iter().map(|node| self.get_path(&format!("node-{node}/data")));
        format!("salvage {} -o {}", Vec::from_iter(paths).join(" "), self.get_path("salvaged"))
    }

    pub async fn get_status(&self, node: NodeId) -> NodeStatus {
        let admin = self.local.create_admin_client().unwrap();
        admin.get_endpoints()[node.0 as usize - 1].get_status().await.unwrap()
    }

    pub async fn wait_for_rise(&self) {
        for &node in &self.nodes {
            let has_risen =
                async || self.get_status(node).await.cluster_version == ClusterVersion::LATEST;
            common::wait_until("the cluster version has risen", has_risen).await;
        }
    }
}

impl Deref for RecordedCluster {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}

/// Repeats the write in `line` while it is refused, and returns the status of its result.
pub async fn wait_for_status(cluster: &TestCluster, line: &str) -> Value {
    let mut status = Value::Null;
    common::wait_until("the write has a result", async || {
        status = cluster.run_line(line).1.get("status").cloned().unwrap_or_default();
        status.is_string()
    })
    .await;
    status
}
