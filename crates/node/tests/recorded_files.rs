//! The files that the nodes of earlier releases wrote, from `testdata`.

use std::path::Path;
use std::process::Command as Program;

use epochkv_consensus::{BootId, NodeId};
use epochkv_control::{ConfigCommand, NodeInfo, NodeState};
use epochkv_kv::{Command, Operation};
use epochkv_node::{
    ClusterVersion, Node, NodeConfig, OpenError, Refusal, Request, Response, SnapshotWorker,
    Storage, Time, open_node,
};
use epochkv_storage::{MarkedPosition, Marker, OsFileSystem, SnapshotHeader, Snapshots};
use tempfile::TempDir;

const RECORDED_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testdata");
/// A time shortly after the last recording.
const WALL_MS: u64 = 1_799_571_400_000;

struct Process {
    node: Node,
    storage: Storage<OsFileSystem>,
    worker: SnapshotWorker<OsFileSystem>,
    now: Time,
}

impl Process {
    fn start(
        directory: &Path,
        supported_version: ClusterVersion,
        boot: u64,
    ) -> Result<Self, OpenError> {
        let (region, host, peer_address, grpc_address) =
            ("virginia".into(), "host".into(), "host:1".into(), "host:2".into());
        let info = NodeInfo { id: NodeId(1), region, host, peer_address, grpc_address };
        let config = NodeConfig {
            cluster_name: String::new(),
            info,
            seeds: Vec::new(),
            settings: Default::default(),
            supported_version,
        };
        // Another test's child process would keep an inherited lock until it executes `tar`.
        let data = OsFileSystem::open_unlocked(directory)?;
        let markers = OsFileSystem::open_unlocked(directory.join("markers"))?;
        let now = Time { monotonic_us: 1, wall_ms: WALL_MS };
        let (node, storage, worker) =
            open_node(config, BootId(boot), data, (markers, "marker", "kernel"), now)?;
        Ok(Self { node, storage, worker, now })
    }

    /// Runs the node until it has answered `request`, which it does within its request timeout.
    fn execute_request(&mut self, request: Request) -> Response {
        self.node.handle_request(1, request);
        loop {
            self.now.monotonic_us += 50_000;
            self.node.set_time(self.now);
            let outputs = self.node.flush();
            if let Some(batch) = outputs.batch {
                self.node.finish_sync(self.storage.persist_batch(batch).unwrap());
            }
            if let Some((_, response)) = outputs.responses.into_iter().find(|(id, _)| *id == 1) {
                return response;
            }
        }
    }

    /// Runs the node and its jobs for 2 s.
    fn run_jobs(&mut self) {
        (0..40).for_each(|_| self.run_step(50_000));
    }

    fn run_step(&mut self, elapsed_us: u64) {
        self.now.monotonic_us += elapsed_us;
        self.node.set_time(self.now);
        let outputs = self.node.flush();
        if let Some(batch) = outputs.batch {
            self.node.finish_sync(self.storage.persist_batch(batch).unwrap());
        }
        for job in outputs.jobs {
            self.node.handle_job_result(self.worker.run(job, drop));
        }
    }

    fn accept_dropped_frame(&mut self) {
        let boot = self.node.get_status().boot;
        self.node.accept_dropped_frame(boot).unwrap();
        self.node.confirm_directory(boot, false).unwrap();
        // The next ballot of each range uses the confirmation.
        (0..10).for_each(|_| self.run_jobs());
    }

    fn check_contents(&mut self, other_version: u64) {
        for (key, value, version) in [
            ("counter", Some("498"), 2),
            ("deleted", None, 2),
            ("other", Some("last"), other_version),
        ] {
            let expected = epochkv_kv::ReadResult::new(value.map(Into::into), version);
            assert_eq!(self.execute_request(Request::Get(key.into())), Response::Get(expected));
        }
        // The first request is in a snapshot, and the second in the log.
        for (request_id, expected_version) in [("first", 1), ("booking", 2)] {
            let (key, request_id) = ("counter".into(), request_id.into());
            let command = Command { key, request_id, operation: Operation::Resolve };
            let Response::Write(result) = self.execute_request(Request::Write(command)) else {
                panic!("the resolve has no result");
            };
            assert_eq!(
                (result.status, result.version),
                (epochkv_kv::WriteStatus::Applied, expected_version)
            );
        }
    }
}

fn extract_data_directory(version: ClusterVersion) -> TempDir {
    let directory = TempDir::new().unwrap();
    let archive = format!("{RECORDED_DIRECTORY}/format-{version}/data.tar.gz");
    let status = Program::new("tar").args(["-xzf", &archive]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    directory
}

#[test]
fn data_directory_opens_whole_and_then_refuses_the_previous_release() {
    check_data_directory(ClusterVersion::V1, 12);
    check_data_directory(ClusterVersion::V2, 14);
    check_data_directory(ClusterVersion::V3, 13);
    check_data_directory(ClusterVersion::V4, 12);
    check_data_directory(ClusterVersion::V5, 13);
}

/// The recording of `version` has written the key `other` up to `other_version`.
fn check_data_directory(version: ClusterVersion, other_version: u64) {
    let directory = extract_data_directory(version);
    let mut process = Process::start(directory.path(), ClusterVersion::LATEST, 1).unwrap();
    assert_eq!(process.node.get_cluster_version(), version.max(ClusterVersion::V4));
    if version < ClusterVersion::V4 {
        // The recording has no marker, so the only replica may have lost its last frame.
        let response = process.execute_request(Request::Get("counter".into()));
        assert_eq!(response, Response::Refused(Refusal::Unavailable));
        process.accept_dropped_frame();
    }
    process.check_contents(other_version);
    process.execute_request(Request::Configure(ConfigCommand::Verify));
    assert_eq!(process.node.get_cluster_version(), ClusterVersion::LATEST);
    drop(process);

    let error = Process::start(directory.path(), ClusterVersion::V5, 2).err().unwrap().to_string();
    assert!(error.contains("format_version 6, above the supported version 5"), "{error}");
    let mut process = Process::start(directory.path(), ClusterVersion::LATEST, 3).unwrap();
    assert_eq!(process.node.get_cluster_version(), ClusterVersion::LATEST);
    process.check_contents(other_version);
}

/// Any change that the recorded configuration log has approved may be an abandoned move, which version 3 forgets.
#[test]
fn removal_that_precedes_the_first_entry_follows_the_rules_of_version_4() {
    let directory = extract_data_directory(ClusterVersion::V3);
    let mut process = Process::start(directory.path(), ClusterVersion::LATEST, 1).unwrap();
    process.node.accept_dropped_frame(BootId(1)).unwrap();
    // The requests must arrive between the opening of the epoch and the leader's first tick.
    let has_opened = (0..10_000).any(|_| {
        process.run_step(1_000);
        process.node.get_replica_statuses()[0].state == epochkv_node::ReplicaState::Voting
    });
    assert!(has_opened);
    let info = NodeInfo { id: NodeId(2), ..process.node.get_status().info };
    process.node.handle_request(2, Request::Configure(ConfigCommand::AddNode(info)));
    let removal = ConfigCommand::SetNodeState { node: NodeId(2), state: NodeState::Removed };
    let response = process.execute_request(Request::Configure(removal));
    let Response::Configure(Err(message)) = response else { panic!("{response:?}") };
    assert!(message.contains("drain it first"), "{message}");
}

/// Gives the snapshot of range 2 in `directory` the writer `boot`, and returns the count of replicas that a start then loses.
fn count_losses_with_snapshot_boot(directory: &Path, boot: u64) -> u64 {
    let mut snapshots = Snapshots::new(OsFileSystem::open_unlocked(directory).unwrap());
    let (header, chunks) = snapshots.read(2).unwrap();
    let chunks: Vec<_> = chunks.map(Result::unwrap).collect();
    snapshots.write(SnapshotHeader { boot, ..header }, [(2, chunks)]).unwrap();
    let process = Process::start(directory, ClusterVersion::LATEST, 2).unwrap();
    process.node.get_status().counters.get("replica_lost").copied().unwrap_or(0)
}

/// An expected failure: the checkpoint of an earlier release cannot tell a peer's file of the first release from its own.
#[test]
#[should_panic(expected = "the snapshot is used")]
fn version_1_snapshot_at_the_position_of_a_checkpoint_without_boots_is_not_used() {
    let directory = extract_data_directory(ClusterVersion::V3);
    assert_eq!(count_losses_with_snapshot_boot(directory.path(), 0), 1, "the snapshot is used");
}

/// Boot 0 stands for a peer's file of the first release.
#[test]
fn first_start_logs_the_boots_of_the_snapshots_of_an_earlier_release() {
    for version in [ClusterVersion::V1, ClusterVersion::V2, ClusterVersion::V3] {
        let directory = extract_data_directory(version);
        Process::start(directory.path(), ClusterVersion::LATEST, 1).unwrap().run_jobs();
        assert_eq!(count_losses_with_snapshot_boot(directory.path(), 0), 1, "version {version}");
    }
}

#[test]
fn marker_keeps_its_format() {
    let markers =
        OsFileSystem::open_unlocked(Path::new(RECORDED_DIRECTORY).join("format-1")).unwrap();
    let expected = MarkedPosition { log_id: 300, position: 7, ..Default::default() };
    assert_eq!(Marker::read(&markers, "marker.bin", "kernel"), Some(expected));
}
