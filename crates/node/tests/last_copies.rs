//! After damage to a majority, which the simulator's fault model excludes, the nodes keep what a salvage can recover.
//!
//! The same cluster also runs a recovery with more ranges than the simulator can check in reasonable time.

use epochkv_consensus::{BootId, NodeId, Pin, PinnedProtocol, RangeId};
use epochkv_control::{ClusterVersion, ConfigCommand, Genesis, NodeInfo, NodeState};
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::{
    Job, Node, NodeConfig, Request, Response, Settings, SnapshotWorker, Storage, Time, open_node,
    salvage_directories,
};
use epochkv_storage::{
    Caching, FileHandle, FileSystem, Log, MemoryFileSystem, list_set_aside_files, read_log,
};

const START_WALL_MS: u64 = 1_800_000_000_000;
const STEP_US: u64 = 10_000;

#[derive(Default)]
pub(crate) struct Machine {
    pub data: MemoryFileSystem,
    marker: MemoryFileSystem,
    /// The worker takes this many steps per job.
    pub job_step_count: u64,
    jobs: Vec<Job>,
    pub process: Option<(Node, Storage<MemoryFileSystem>, SnapshotWorker<MemoryFileSystem>)>,
}

/// Machine `index` runs node `index + 1`. A frame takes one step.
pub(crate) struct Cluster {
    pub machines: Vec<Machine>,
    pub settings: Settings,
    pub now_us: u64,
    boot_count: u64,
    /// The undelivered frames, with the receiver's index.
    frames: Vec<(usize, Vec<u8>)>,
    /// The machine to which all frames are lost.
    deaf_index: Option<usize>,
}

fn create_info(index: usize) -> NodeInfo {
    let name = format!("node-{}", index + 1);
    let [region, host, peer_address, grpc_address] = std::array::from_fn(|_| name.clone());
    NodeInfo { id: NodeId(index as u32 + 1), region, host, peer_address, grpc_address }
}

impl Cluster {
    pub fn start(node_count: usize, replica_count: u8, max_log_bytes: u64) -> Self {
        let mut cluster = Self {
            machines: (0..node_count).map(|_| Machine::default()).collect(),
            settings: Settings { max_log_bytes, ..Default::default() },
            now_us: STEP_US,
            boot_count: 0,
            frames: Vec::new(),
            deaf_index: None,
        };
        let nodes = (0..node_count).map(|index| (create_info(index), cluster.start_node(index)));
        let genesis = Genesis {
            cluster_version: ClusterVersion::LATEST,
            cluster_id: 7,
            nodes: nodes.collect(),
            replica_count,
            created_at_ms: START_WALL_MS,
        };
        (0..node_count).for_each(|index| cluster.get_node(index).initialize(&genesis).unwrap());
        cluster.run_for(2);
        cluster
    }

    fn get_time(&self) -> Time {
        Time { monotonic_us: self.now_us, wall_ms: START_WALL_MS + self.now_us / 1000 }
    }

    pub fn get_node(&mut self, index: usize) -> &mut Node {
        &mut self.machines[index].process.as_mut().expect("the node runs").0
    }

    pub fn get_counter(&mut self, index: usize, name: &str) -> u64 {
        self.get_node(index).get_status().counters.get(name).copied().unwrap_or(0)
    }

    pub fn start_node(&mut self, index: usize) -> BootId {
        let config = NodeConfig {
            cluster_name: String::new(),
            supported_version: ClusterVersion::LATEST,
            info: create_info(index),
            seeds: (0..self.machines.len())
                .filter(|&other| other != index)
                .map(|other| create_info(other).id)
                .collect(),
            settings: self.settings.clone(),
        };
        self.boot_count += 1;
        let (boot, now) = (BootId(self.boot_count), self.get_time());
        let Machine { data, marker, process, .. } = &mut self.machines[index];
        let marker = (marker.clone(), "marker", "kernel");
        *process = Some(open_node(config, boot, data.clone(), marker, now).unwrap());
        boot
    }

    fn start_nodes(&mut self, indexes: &[usize]) {
        for &index in indexes {
            self.start_node(index);
        }
    }

    fn stop_nodes(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.process = None);
        (self.frames, self.deaf_index) = Default::default();
    }

    pub fn run_step(&mut self) -> Vec<(u64, Response)> {
        self.now_us += STEP_US;
        let (now, frames, mut responses) =
            (self.get_time(), std::mem::take(&mut self.frames), Vec::new());
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let Some((node, storage, worker)) = &mut machine.process else { continue };
            node.set_time(now);
            for (_, frame) in frames.iter().filter(|(receiver, _)| *receiver == index) {
                if self.deaf_index != Some(index) {
                    node.handle_frame(frame).unwrap();
                }
            }
            let outputs = node.flush();
            if let Some(batch) = outputs.batch {
                node.finish_sync(storage.persist_batch(batch).unwrap());
            }
            machine.jobs.extend(outputs.jobs);
            if self.now_us.is_multiple_of(STEP_US * machine.job_step_count.max(1)) {
                machine
                    .jobs
                    .drain(..)
                    .for_each(|job| node.handle_job_result(worker.run(job, drop)));
            }
            self.frames.extend(outputs.frames.into_iter().map(|frame| {
                (frame.node.0 as usize - 1, [&frame.header[..], &frame.body].concat())
            }));
            responses.extend(outputs.responses);
        }
        responses
    }

    pub fn run_for(&mut self, duration_s: u64) {
        (0..duration_s * 1_000_000 / STEP_US).for_each(|_| drop(self.run_step()));
    }

    /// Sends `request` to the first node, and returns its response.
    pub fn run_request(&mut self, request: Request) -> Response {
        let call_id = self.now_us;
        self.get_node(0).handle_request(call_id, request);
        let mut responses = (0..1_000).flat_map(|_| self.run_step());
        responses.find(|(id, _)| *id == call_id).expect("a request ends within 10 s").1
    }

    pub fn put_value(&mut self, key: &'static str, value: &[u8]) {
        let (value, condition) = (value.to_vec().into(), Condition::Always);
        let operation = Operation::Put { value, condition, returns_previous: false };
        let request_id = self.now_us.to_string().into();
        let response =
            self.run_request(Request::Write(Command { key: key.into(), request_id, operation }));
        assert!(matches!(response, Response::Write(_)), "{response:?}");
    }

    /// Writes filler values until the node at `index` has finished two more checkpoints and truncated its log.
    fn run_checkpoints(&mut self, index: usize) {
        // This value puts `key` and the filler into different chunks of a snapshot.
        self.put_value("m", &[8; 200_000]);
        let expected_count = self.get_counter(index, "checkpoint") + 2;
        for _ in 0..200 {
            if self.get_counter(index, "checkpoint") >= expected_count {
                return self.put_value("y", b"");
            }
            self.put_value("z", &[7; 200_000]);
        }
        panic!("node index {index} has no two checkpoints after 200 writes");
    }

    fn salvage_value(&self) -> Option<Vec<u8>> {
        let directories: Vec<_> =
            self.machines.iter().map(|machine| machine.data.clone()).collect();
        let ranges = salvage_directories(&directories, true).unwrap();
        let range = ranges.iter().find(|range| {
            range.description.intervals.iter().any(|keys| keys.contains(b"key".as_slice()))
        });
        range?.store.get(b"key").value.map(Vec::from)
    }
}

fn read_file(data: &MemoryFileSystem, name: &str) -> Vec<u8> {
    let file = data.open_file(name, Caching::Buffered).unwrap();
    let mut content = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    content
}

/// Damages the filler value in the snapshot of range 1.
fn corrupt_filler(data: &MemoryFileSystem) {
    let offset = read_file(data, "1.snapshot").windows(100).rposition(|bytes| bytes == [7; 100]);
    let mut file = data.open_file("1.snapshot", Caching::Buffered).unwrap();
    file.write_at(offset.expect("the snapshot has the filler") as u64, &[0]).unwrap();
}

#[test]
fn unexecuted_write_of_a_quarantined_replica_outlasts_a_stale_image() {
    let mut cluster = Cluster::start(3, 3, 1 << 20);
    let protocol = PinnedProtocol::MultiPaxos { leader_region: Some("node-1".into()) };
    let pin = Some(Pin { protocol, is_strict: true, expires_at_ms: None });
    cluster
        .run_request(Request::Configure(ConfigCommand::Pin { interval: Default::default(), pin }));
    cluster.run_for(3);
    cluster.put_value("key", b"old-value");
    cluster.run_for(1);
    cluster.deaf_index = Some(2);
    cluster.put_value("key", b"new-value");
    // These give the second node later frames.
    (0..3).for_each(|_| cluster.put_value("other", b""));
    cluster.stop_nodes();

    cluster.machines[0].data = MemoryFileSystem::new();
    // The second node's log loses everything after its vote, which includes the execution.
    let data = std::mem::take(&mut cluster.machines[1].data);
    let (mut log, _) = Log::open(cluster.machines[1].data.clone()).unwrap();
    for (position, batch) in read_log(&data).unwrap().map(Result::unwrap) {
        log.append(position, &batch).unwrap();
        if batch.windows(9).any(|bytes| bytes == b"new-value") {
            break;
        }
    }
    log.sync().unwrap();
    assert_eq!(cluster.salvage_value().unwrap(), b"new-value");

    cluster.start_nodes(&[0, 1, 2]);
    cluster.run_for(20);
    assert_eq!(cluster.get_counter(1, "quarantined_replica_replaced"), 2);
    assert_eq!(cluster.salvage_value().unwrap(), b"new-value");
}

#[test]
fn remnant_of_a_stale_copy_does_not_replace_an_earlier_remnant() {
    let mut cluster = Cluster::start(3, 3, 300_000);
    cluster.put_value("key", b"old-value");
    cluster.run_checkpoints(0);
    cluster.machines[2].process = None;
    cluster.run_for(5);
    cluster.run_checkpoints(0);
    cluster.run_for(1);
    // No snapshot has this write, so only a remnant keeps it once the log is truncated.
    cluster.put_value("key", b"new-value");
    cluster.stop_nodes();
    cluster.machines[1].data = MemoryFileSystem::new();
    for _ in 0..2 {
        corrupt_filler(&cluster.machines[0].data);
        cluster.start_nodes(&[0, 2]);
        cluster.run_for(20);
        assert_eq!(cluster.get_counter(0, "damaged_snapshot_found"), 1);
        cluster.stop_nodes();
        assert_eq!(cluster.salvage_value().unwrap(), b"new-value");
    }
}

/// A node without the range has the remnant of a later epoch than its directory knows, as after a move that is not recorded.
#[test]
fn remnant_stays_until_the_directory_has_a_later_route() {
    let mut cluster = Cluster::start(2, 1, 300_000);
    let holder = usize::from(cluster.get_node(1).list_range_ids().contains(&RangeId(1)));
    let other = 1 - holder;
    cluster.put_value("key", b"value");
    cluster.run_request(Request::Configure(ConfigCommand::Verify));
    cluster.run_checkpoints(holder);
    cluster.stop_nodes();
    let original = cluster.machines[holder].data.create_deep_copy();
    let marker = cluster.machines[holder].marker.create_deep_copy();
    corrupt_filler(&cluster.machines[holder].data);
    cluster.start_node(holder);
    let content = read_file(&cluster.machines[holder].data, "1.salvaged");
    cluster.machines[holder] = Machine { data: original, marker, ..Default::default() };
    let data = cluster.machines[other].data.clone();
    data.create_file("1.salvaged", Caching::Buffered).unwrap().write_at(0, &content).unwrap();

    cluster.start_nodes(&[0, 1]);
    cluster.run_for(20);
    assert!(cluster.get_node(other).get_status().is_ready);
    assert!(!cluster.get_node(other).list_range_ids().contains(&RangeId(1)));
    assert_eq!(list_set_aside_files(&data).unwrap(), ["1.salvaged"]);
    let split = ConfigCommand::Split { keys: vec!["m".into()], reason: "test".into() };
    cluster.run_request(Request::Configure(split));
    cluster.run_for(20);
    assert_eq!(list_set_aside_files(&data).unwrap(), [""; 0]);
}

/// The directory assigns range 1 to the other node, as after a move that is not recorded.
#[test]
fn snapshot_with_a_damaged_header_stays_until_the_node_votes_in_its_range() {
    let mut cluster = Cluster::start(2, 1, 300_000);
    let holder = usize::from(cluster.get_node(1).list_range_ids().contains(&RangeId(1)));
    let other = 1 - holder;
    cluster.run_checkpoints(holder);
    cluster.stop_nodes();
    let mut content = read_file(&cluster.machines[holder].data, "1.snapshot");
    content[..16].fill(0xff);
    let data = cluster.machines[other].data.clone();
    data.create_file("1.snapshot", Caching::Buffered).unwrap().write_at(0, &content).unwrap();

    cluster.start_nodes(&[0, 1]);
    cluster.run_for(20);
    assert!(cluster.get_node(other).get_status().is_ready);
    assert_eq!(list_set_aside_files(&data).unwrap().len(), 1);
    let (node, state) = (create_info(holder).id, NodeState::Draining);
    cluster.run_request(Request::Configure(ConfigCommand::SetNodeState { node, state }));
    cluster.run_for(20);
    assert_eq!(list_set_aside_files(&data).unwrap(), [""; 0]);
}

/// The remnant is superseded, but the snapshot may be that of a later move to the node.
#[test]
fn earlier_remnant_does_not_stand_for_a_snapshot_with_a_damaged_header() {
    let mut cluster = Cluster::start(2, 1, 300_000);
    let holder = usize::from(cluster.get_node(1).list_range_ids().contains(&RangeId(1)));
    cluster.run_checkpoints(holder);
    cluster.stop_nodes();
    let original = cluster.machines[holder].data.create_deep_copy();
    let marker = cluster.machines[holder].marker.create_deep_copy();
    let mut snapshot = read_file(&original, "1.snapshot");
    snapshot[..16].fill(0xff);
    corrupt_filler(&cluster.machines[holder].data);
    cluster.start_node(holder);
    let remnant = read_file(&cluster.machines[holder].data, "1.salvaged");
    cluster.machines[holder] = Machine { data: original, marker, ..Default::default() };
    let data = cluster.machines[1 - holder].data.clone();
    for (name, content) in [("1.salvaged", remnant), ("1.snapshot", snapshot)] {
        data.create_file(name, Caching::Buffered).unwrap().write_at(0, &content).unwrap();
    }

    cluster.start_nodes(&[0, 1]);
    cluster.run_for(5);
    let split = ConfigCommand::Split { keys: vec!["m".into()], reason: "test".into() };
    cluster.run_request(Request::Configure(split));
    cluster.run_for(20);
    assert!(cluster.get_node(1 - holder).get_status().is_ready);
    assert_eq!(list_set_aside_files(&data).unwrap().len(), 2);
}

/// The sealer of rank 0 needs about 4 s for its round of visits, and only the member of rank 3 has requests.
#[test]
fn write_waits_for_one_rank_during_a_long_round_of_visits() {
    /// Detection and the switch take about 0.7 s, and each rank adds 0.4 s.
    const MAX_LATENCY_US: u64 = 1_500_000;
    let mut cluster = Cluster::start(5, 5, Settings::default().max_log_bytes);
    let keys: Vec<_> = (0..12_000).map(|index| format!("key-{index:05}").into()).collect();
    let split = ConfigCommand::Split { keys: keys.clone(), reason: "test".into() };
    cluster.run_request(Request::Configure(split));
    cluster.run_for(10);
    assert_eq!(cluster.get_node(4).get_status().voting_replica_count, 12_002);

    cluster.machines[0].process = None;
    cluster.start_node(0);
    let (started_at_us, mut pending_count) = (cluster.now_us, 0);
    for key in keys.into_iter().step_by(600) {
        let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        let command = Command { request_id: key.clone(), key, operation };
        cluster.get_node(4).handle_request(pending_count, Request::Write(command));
        pending_count += 1;
    }
    while pending_count > 0 {
        for (_, response) in cluster.run_step() {
            assert!(matches!(response, Response::Write(_)), "{response:?}");
            pending_count -= 1;
        }
    }

    let max_latency_us = cluster.now_us - started_at_us;
    assert!(max_latency_us < MAX_LATENCY_US, "max_latency_us is {max_latency_us}");
}
