//! Bytes that are no frame, frames that are cut short, and messages that fit in no frame, at a node that serves.
//!
//! A frame that is well formed but false is outside the fault model: peers are trusted.

use epochkv_consensus::{BootId, NodeId};
use epochkv_control::{ConfigCommand, Genesis, NodeInfo};
use epochkv_kv::{Command, Operation};
use epochkv_node::{
    MAX_FRAME_SIZE, Node, NodeConfig, Request, Response, Settings, Time, open_node,
};
use epochkv_storage::MemoryFileSystem;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

const NODE_COUNT: u32 = 3;
const STEP_US: u64 = 20_000;
const START_WALL_MS: u64 = 1_700_000_000_000;

/// Three nodes whose frames take one step.
struct Cluster {
    nodes: Vec<Node>,
    storages: Vec<epochkv_node::Storage<MemoryFileSystem>>,
    now_us: u64,
    /// The undelivered frames, with the receiver's index.
    frames: Vec<(usize, Vec<u8>)>,
    responses: Vec<(u64, Response)>,
}

fn create_info(id: u32) -> NodeInfo {
    let name = format!("node-{id}");
    NodeInfo {
        id: NodeId(id),
        region: name.clone(),
        host: name.clone(),
        peer_address: name.clone(),
        grpc_address: name,
    }
}

impl Cluster {
    fn start() -> Self {
        let members = (1..=NODE_COUNT).map(|id| (create_info(id), BootId(id.into()))).collect();
        let genesis = Genesis {
            cluster_version: epochkv_control::ClusterVersion::LATEST,
            cluster_id: 7,
            nodes: members,
            replica_count: NODE_COUNT as u8,
            created_at_ms: START_WALL_MS,
        };
        let start_node = |(info, boot): &(NodeInfo, BootId)| {
            let config = NodeConfig {
                cluster_name: String::new(),
                supported_version: epochkv_control::ClusterVersion::LATEST,
                info: info.clone(),
                seeds: Vec::new(),
                settings: Settings::default(),
            };
            let marker = (MemoryFileSystem::new(), "marker", "kernel");
            let now = Time { monotonic_us: STEP_US, wall_ms: START_WALL_MS };
            let (mut node, storage, _) =
                open_node(config, *boot, MemoryFileSystem::new(), marker, now).unwrap();
            node.initialize(&genesis).unwrap();
            (node, storage)
        };
        let (nodes, storages) = genesis.nodes.iter().map(start_node).unzip();
        Self { nodes, storages, now_us: STEP_US, frames: Vec::new(), responses: Vec::new() }
    }

    fn run_step(&mut self) {
        self.now_us += STEP_US;
        let now = Time { monotonic_us: self.now_us, wall_ms: START_WALL_MS + self.now_us / 1000 };
        self.nodes.iter_mut().for_each(|node| node.set_time(now));
        for (index, frame) in std::mem::take(&mut self.frames) {
            self.nodes[index].handle_frame(&frame).unwrap();
        }
        for (node, storage) in self.nodes.iter_mut().zip(&mut self.storages) {
            let outputs = node.flush();
            if let Some(batch) = outputs.batch {
                node.finish_sync(storage.persist_batch(batch).unwrap());
            }
            let frames = outputs.frames.into_iter();
            let frames = frames.filter(|frame| (1..=NODE_COUNT).contains(&frame.node.0));
            self.frames.extend(frames.map(|frame| {
                (frame.node.0 as usize - 1, [&frame.header[..], &frame.body].concat())
            }));
            self.responses.extend(outputs.responses);
        }
    }

    /// Submits the increment with `number` to one of the nodes.
    fn submit_increment(&mut self, number: u64) {
        let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        let command =
            Command { key: "key".into(), request_id: number.to_string().into(), operation };
        let index = (number % u64::from(NODE_COUNT)) as usize;
        self.nodes[index].handle_request(number, Request::Write(command));
    }

    /// Repeats the increments below `count` until each has a result, and expects each counter value once.
    fn check_increments(&mut self, count: u64) {
        let mut counters: Vec<_> = (0..count).map(|number| self.finish_increment(number)).collect();
        counters.sort_unstable();
        assert_eq!(counters, Vec::from_iter(1..=count as i64));
    }

    fn finish_increment(&mut self, number: u64) -> i64 {
        for step in 0..3_000 {
            if step % 250 == 0 {
                self.submit_increment(number);
            }
            self.run_step();
            for (call_id, response) in self.responses.drain(..) {
                if let Response::Write(result) = response
                    && call_id == number
                {
                    return result.counter.unwrap();
                }
            }
        }
        panic!("increment {number} has no result");
    }
}

/// Returns a cluster that has got one increment in each of `step_count` steps.
fn start_busy_cluster(step_count: u64) -> Cluster {
    let mut cluster = Cluster::start();
    for number in 0..step_count {
        cluster.submit_increment(number);
        cluster.run_step();
    }
    cluster
}

/// Mostly small bytes, which are valid tags and lengths.
fn generate_bytes(max_size: usize) -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![4 => 0..4_u8, 2 => 0..24_u8, 1 => any::<u8>()], 0..max_size)
}

proptest! {
    #[test]
    fn arbitrary_bytes_do_not_stop_a_node(inputs in vec(generate_bytes(64), 1..50)) {
        let mut cluster = start_busy_cluster(6);
        for input in inputs {
            // With the version, and then with an unknown sender, more inputs get past the first checks.
            for prefix in [&[][..], &[1], &[1, 0, 9, 0]] {
                let _ = cluster.nodes[0].handle_frame(&[prefix, &input].concat());
            }
        }
        cluster.check_increments(7);
    }

    #[test]
    fn cluster_recovers_from_a_truncated_frame(step_count in 1..12_u64, choice: Index, size: Index) {
        let mut cluster = start_busy_cluster(step_count);
        prop_assume!(!cluster.frames.is_empty());
        let (index, frame) = cluster.frames.remove(choice.index(cluster.frames.len()));
        // A cut between two messages leaves a well-formed frame. The transport's length prefix excludes it.
        if cluster.nodes[index].handle_frame(&frame[..size.index(frame.len())]).is_err() {
            cluster.check_increments(step_count + 1);
        }
    }

    #[test]
    fn cluster_recovers_from_a_frame_that_ends_in_a_malformed_message(
        step_count in 1..12_u64,
        choice: Index,
        suffix in generate_bytes(32),
    ) {
        let mut cluster = start_busy_cluster(step_count);
        prop_assume!(!cluster.frames.is_empty());
        let (index, frame) = cluster.frames.remove(choice.index(cluster.frames.len()));
        // No message has the tag 127.
        let _ = cluster.nodes[index].handle_frame(&[&frame[..], &[127], &suffix].concat());
        cluster.check_increments(step_count + 1);
    }
}

#[test]
fn message_above_the_frame_limit_arrives_in_fragments() {
    let mut cluster = start_busy_cluster(10);
    let keys = vec![vec![b'k'; MAX_FRAME_SIZE + 1].into()];
    let request = Request::Configure(ConfigCommand::Split { keys, reason: String::new() });
    // The node is not the configuration leader, so the command is forwarded and then proposed.
    cluster.nodes[2].handle_request(u64::MAX, request);
    let response = loop {
        cluster.run_step();
        assert!(cluster.frames.iter().all(|(_, frame)| frame.len() <= MAX_FRAME_SIZE));
        if let Some((_, response)) =
            cluster.responses.drain(..).find(|(call_id, _)| *call_id == u64::MAX)
        {
            break response;
        }
    };
    let Response::Configure(Err(message)) = response else { panic!("{response:?}") };
    assert!(message.starts_with("split key size 67108865"), "{message}");
    cluster.check_increments(10);
}

/// The runs are deterministic, so a node of the shorter one is an older memory image of that node in the longer one.
#[test]
fn process_resumed_from_an_older_image_rejects_its_peers_echoes() {
    let (mut image, later) = (start_busy_cluster(4), start_busy_cluster(12));
    let (index, frame) = &later.frames[0];
    let result = image.nodes[*index].handle_frame(frame);
    assert!(matches!(result, Err(epochkv_node::FrameError::ResumedImage { .. })), "{result:?}");
}

/// The image's clock continues at the true time, so no echo of its later life is in its future.
#[test]
fn process_resumed_with_a_corrected_clock_is_stopped_by_a_peer_that_knows_a_later_position() {
    let (mut image, mut cluster) = (start_busy_cluster(4), start_busy_cluster(40));
    std::mem::swap(&mut cluster.nodes[0], &mut image.nodes[0]);
    std::mem::swap(&mut cluster.storages[0], &mut image.storages[0]);
    // The connections of the later life are lost.
    cluster.frames.clear();
    cluster.now_us += 1_000_000;
    let error = (0..100).find_map(|_| {
        cluster.run_step();
        let mut frames = cluster.frames.extract_if(.., |(index, _)| *index == 0);
        frames.find_map(|(_, frame)| cluster.nodes[0].handle_frame(&frame).err())
    });
    assert!(matches!(error, Some(epochkv_node::FrameError::ResumedImage { .. })), "{error:?}");
}

/// Repeats the increment with `number` while the node at `isolated_index` receives no frame. Returns its counter value.
fn finish_increment_without_node(cluster: &mut Cluster, number: u64, isolated_index: usize) -> i64 {
    let counter = (0..3_000).find_map(|step| {
        if step % 250 == 0 {
            cluster.submit_increment(number);
        }
        cluster.frames.retain(|(index, _)| *index != isolated_index);
        cluster.run_step();
        cluster.responses.drain(..).find_map(|(call_id, response)| match response {
            Response::Write(result) if call_id == number => result.counter,
            _ => None,
        })
    });
    counter.unwrap_or_else(|| panic!("increment {number} has no result"))
}

/// An expected failure: only node 3 knows a later position of node 1, and it stops before the image resumes.
#[test]
#[should_panic(expected = "the acknowledged increment is lost")]
fn process_resumed_beside_a_peer_without_a_later_position_loses_no_write() {
    let run_increments = |resumes_image| {
        let [mut image, mut cluster] = [(); 2].map(|()| {
            let mut cluster = Cluster::start();
            cluster.check_increments(3);
            cluster
        });
        assert_eq!(finish_increment_without_node(&mut cluster, 3, 1), 4);
        cluster.nodes.truncate(2);
        cluster.frames.clear();
        if resumes_image {
            std::mem::swap(&mut cluster.nodes[0], &mut image.nodes[0]);
            std::mem::swap(&mut cluster.storages[0], &mut image.storages[0]);
        }
        finish_increment_without_node(&mut cluster, 6, 2)
    };
    assert_eq!(run_increments(false), 5);
    assert_eq!(run_increments(true), 5, "the acknowledged increment is lost");
}
