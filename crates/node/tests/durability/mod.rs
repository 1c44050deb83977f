//! What a single node may answer and trust, given what its disk holds.

mod damaged_files;
mod disk_space;
mod increments;
mod last_frame;
mod log_bound;
mod markers;
mod migration;
mod parallel_recovery;
mod purges;
mod read_faults;
mod rebuilds;
mod slow_syncs;

use epochkv_consensus::{BootId, NodeId};
use epochkv_control::{ConfigCommand, Genesis, NodeInfo};
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::{
    Node, NodeConfig, OpenError, Outputs, Request, Response, Settings, SnapshotWorker, Storage,
    Time, open_node,
};
use epochkv_storage::{FileSystem, MemoryFileSystem};

const CREATED_AT_MS: u64 = 1_800_000_000_000;
const STEP_US: u64 = 10_000;

struct Process<F: FileSystem = MemoryFileSystem> {
    node: Node,
    storage: Storage<F>,
    worker: SnapshotWorker<F>,
    now: Time,
}

fn create_node_info() -> NodeInfo {
    let (region, host, peer_address, grpc_address) =
        ("region".into(), "host".into(), "host:1".into(), "host:2".into());
    NodeInfo { id: NodeId(1), region, host, peer_address, grpc_address }
}

impl<F: FileSystem> Process<F> {
    /// Starts from `data`. A new `marker` stands for a reboot of the machine.
    fn start(boot: u64, data: &F, marker: &F) -> Self {
        Self::try_start(boot, data, marker).unwrap()
    }

    fn try_start(boot: u64, data: &F, marker: &F) -> Result<Self, OpenError> {
        Self::try_start_with_log_limit(boot, data, marker, 4 << 20)
    }

    fn try_start_with_log_limit(
        boot: u64,
        data: &F,
        marker: &F,
        max_log_bytes: u64,
    ) -> Result<Self, OpenError> {
        Self::try_start_release(
            boot,
            data,
            marker,
            max_log_bytes,
            epochkv_control::ClusterVersion::LATEST,
        )
    }

    /// Starts a node that does not raise the cluster version above `version`.
    fn start_at(version: epochkv_control::ClusterVersion, boot: u64, data: &F, marker: &F) -> Self {
        Self::try_start_release(boot, data, marker, 4 << 20, version).unwrap()
    }

    fn try_start_release(
        boot: u64,
        data: &F,
        marker: &F,
        max_log_bytes: u64,
        supported_version: epochkv_control::ClusterVersion,
    ) -> Result<Self, OpenError> {
        let settings = Settings { max_log_bytes, ..Default::default() };
        Self::try_start_with_settings(boot, data, marker, settings, supported_version)
    }

    fn try_start_with_settings(
        boot: u64,
        data: &F,
        marker: &F,
        settings: Settings,
        supported_version: epochkv_control::ClusterVersion,
    ) -> Result<Self, OpenError> {
        let config = NodeConfig {
            cluster_name: "cluster".into(),
            supported_version,
            info: create_node_info(),
            seeds: Vec::new(),
            settings,
        };
        let now = Time { monotonic_us: 1, wall_ms: CREATED_AT_MS };
        let marker = (marker.clone(), "marker", "kernel");
        let (node, storage, worker) = open_node(config, BootId(boot), data.clone(), marker, now)?;
        Ok(Self { node, storage, worker, now })
    }

    /// Starts the only node of a new cluster.
    fn initialize(data: &F, marker: &F) -> Self {
        Self::start(1, data, marker).apply_genesis()
    }

    /// Makes this process, which has boot 1, the only node of a new cluster.
    fn apply_genesis(self) -> Self {
        self.apply_genesis_at(epochkv_control::ClusterVersion::LATEST)
    }

    fn apply_genesis_at(mut self, cluster_version: epochkv_control::ClusterVersion) -> Self {
        let genesis = Genesis {
            cluster_version,
            cluster_id: 1,
            nodes: vec![(create_node_info(), BootId(1))],
            replica_count: 1,
            created_at_ms: CREATED_AT_MS,
        };
        self.node.initialize(&genesis).unwrap();
        self.run_step([]);
        self
    }

    /// Advances the time, handles `requests`, and syncs the batch. Returns the outputs that left before that sync.
    fn run_step(&mut self, requests: impl IntoIterator<Item = Request>) -> Outputs {
        self.now.monotonic_us += STEP_US;
        self.now.wall_ms += STEP_US / 1000;
        self.node.set_time(self.now);
        for (call_id, request) in (self.now.monotonic_us..).zip(requests) {
            self.node.handle_request(call_id, request);
        }
        let mut outputs = self.node.flush();
        if let Some(batch) = outputs.batch.take() {
            self.node.finish_sync(self.storage.persist_batch(batch).unwrap());
        }
        outputs
    }

    fn get_counter(&self, name: &str) -> u64 {
        self.node.get_status().counters.get(name).copied().unwrap_or(0)
    }
}

fn create_put(number: u64) -> Request {
    let (value, condition) = (number.to_string().into(), Condition::Always);
    let operation = Operation::Put { value, condition, returns_previous: false };
    Request::Write(Command {
        key: "key".into(),
        request_id: format!("put-{number}").into(),
        operation,
    })
}

/// With one replica, a single flush can log a write, close its epoch and answer a read in the successor.
#[test]
fn read_after_a_switch_waits_for_the_closing_to_be_synced() {
    let mut process = Process::initialize(&MemoryFileSystem::new(), &MemoryFileSystem::new());
    process.run_step([Request::Configure(ConfigCommand::Verify)]);
    let mut early_read_count = 0;
    for number in 1..=300 {
        let outputs = process.run_step([create_put(number), Request::Get("key".into())]);
        for (_, response) in outputs.responses {
            if let Response::Get(result) = response {
                early_read_count += 1;
                assert_ne!(
                    result.value,
                    Some(number.to_string().into()),
                    "the write is not synced"
                );
            }
        }
    }
    assert!(early_read_count > 0);
    assert_eq!(process.get_counter("epoch_closed"), 2);
}

/// The second backup is longer than the log that the node has written since the first, but lacks that log's votes.
#[test]
fn backup_from_beyond_the_marker_is_not_trusted() {
    let data = MemoryFileSystem::new();
    let mut process = Process::initialize(&data, &MemoryFileSystem::new());
    let older_backup = data.create_deep_copy();
    (1..=10).for_each(|number| drop(process.run_step([create_put(number)])));

    let marker = MemoryFileSystem::new();
    Process::start(2, &older_backup, &marker).run_step([]);
    let process = Process::start(3, &data, &marker);
    assert_eq!(process.get_counter("boot_trusted"), 0);
    assert_eq!(process.get_counter("boot_unverified"), 1);
}

#[test]
fn backup_at_the_marked_position_of_another_history_is_not_trusted() {
    for write_count in 0..4 {
        let data = MemoryFileSystem::new();
        let mut process = Process::initialize(&data, &MemoryFileSystem::new());
        let older_backup = data.create_deep_copy();
        (0..write_count).for_each(|number| drop(process.run_step([create_put(number)])));

        let marker = MemoryFileSystem::new();
        Process::start(2, &older_backup, &marker).run_step([]);
        let process = Process::start(3, &data, &marker);
        assert_eq!(process.get_counter("boot_trusted"), 0, "write_count {write_count}");
    }
}

#[test]
fn repeated_crashes_before_the_marker_is_written_stay_trusted() {
    let (data, mut marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    Process::initialize(&data, &marker);
    for boot in 2..=4 {
        let mut process = Process::start(boot, &data, &marker);
        assert_eq!(process.get_counter("boot_trusted"), 1, "boot {boot}");
        marker = marker.create_deep_copy();
        let position = process.node.get_synced_position();
        process.run_step([]);
        assert!(process.node.get_synced_position() > position);
    }
}

#[test]
fn marker_of_release_1_gives_a_trusted_restart_and_exposes_a_rollback() {
    let (data, marker) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let mut process = Process::initialize(&data, &marker);
    let older_backup = data.create_deep_copy();
    process.run_step([create_put(1)]);
    marker.rename_file(&marker.list_files().unwrap()[0], "marker").unwrap();

    let mut process = Process::start(2, &older_backup, &marker);
    assert_eq!(process.get_counter("boot_rolled_back"), 1);
    process.run_step([]);
    assert_eq!(Process::start(3, &data, &marker).get_counter("boot_trusted"), 1);
    assert!(!marker.list_files().unwrap().contains(&"marker".to_owned()));
}
