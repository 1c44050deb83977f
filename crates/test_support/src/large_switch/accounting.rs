//! Accounts for every command, from the request records and counters that each replica holds.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_client::{Client, ClientOptions, Command, WriteResult, WriteStatus};
use epochkv_consensus::NodeId;
use epochkv_kv::RestoredRecord;
use futures::future::join_all;

use crate::scenario::recorder::Recorder;
use crate::scenario::{NODES, TestCluster};

/// Increments by 1, each with the result of its only attempt if it had one.
pub type Attempts = Vec<(Command, Option<WriteResult>)>;

/// The state of one replica.
#[derive(Default, PartialEq)]
struct ReplicaContent {
    /// By request ID.
    results: BTreeMap<Bytes, WriteResult>,
    /// By key.
    counters: BTreeMap<Bytes, usize>,
}

/// Checks that each command is applied on all replicas or on none, before and after `killed` return,
/// and that a retry of each takes effect once in total. Returns the results stored before the retries.
pub async fn check_commands(
    cluster: &TestCluster,
    recorder: &Recorder,
    attempts: &Attempts,
    survivors: &[NodeId],
    killed: &[NodeId],
) -> BTreeMap<Bytes, WriteResult> {
    let content = read_equal_replicas(cluster, survivors).await;
    check_counters(&content, attempts);
    for (command, result) in attempts.iter().filter(|(_, result)| result.is_some()) {
        let stored = content.results.get(&command.request_id);
        assert_eq!(stored, result.as_ref(), "the acknowledged {command:?}");
    }

    cluster.restart_nodes(killed).await;
    let is_unchanged = read_equal_replicas(cluster, &NODES).await == content;
    assert!(is_unchanged, "the return of {killed:?} has changed the state");

    let commands: Vec<_> = attempts.iter().map(|(command, _)| command.clone()).collect();
    // Every retry must get a result, so this client repeats refused attempts until its timeout.
    let options = ClientOptions {
        timeout: crate::TIMEOUT,
        sheds_load: false,
        ..cluster.get_client_options(None).unwrap()
    };
    let client = Client::connect(options).await.unwrap();
    let retries = commands.iter().map(|command| recorder.write(&client, command));
    for (command, result) in commands.iter().zip(join_all(retries).await) {
        let result = result.unwrap();
        let original = content.results.get(&command.request_id).unwrap_or(&result);
        assert_eq!(&result, original, "the retry of {command:?}");
    }
    let final_content = read_equal_replicas(cluster, &NODES).await;
    assert_eq!(final_content.results.len(), attempts.len());
    check_counters(&final_content, attempts);
    recorder.check_history();
    cluster.verify_replicas().await;
    content.results
}

/// Asserts that each counter equals the count of its commands that have a request record.
fn check_counters(content: &ReplicaContent, attempts: &Attempts) {
    let mut expected = BTreeMap::<Bytes, usize>::new();
    for (command, _) in attempts {
        if let Some(result) = content.results.get(&command.request_id) {
            assert_eq!(result.status, WriteStatus::Applied, "{command:?}");
            *expected.entry(command.key.clone()).or_default() += 1;
        }
    }
    assert_eq!(content.counters.len(), expected.len(), "the count of keys");
    for (key, count) in &expected {
        assert_eq!(content.counters.get(key), Some(count), "the counter {key:?}");
    }
}

/// Waits until `nodes` have no request in flight, and returns the state that all of them must have.
async fn read_equal_replicas(cluster: &TestCluster, nodes: &[NodeId]) -> ReplicaContent {
    for &node in nodes {
        crate::wait_until(&format!("node {node} has no request in flight"), async || {
            cluster.get_node(node).get_status().await.unwrap().pending_request_count == 0
        })
        .await;
    }
    let mut contents = join_all(nodes.iter().map(|&node| read_replica(cluster, node))).await;
    for (node, content) in nodes.iter().zip(&contents) {
        assert!(*content == contents[0], "node {node} differs from node {}", nodes[0]);
    }
    contents.remove(0)
}

async fn read_replica(cluster: &TestCluster, node: NodeId) -> ReplicaContent {
    let range = cluster.find_replica(node).await.unwrap().epoch.range;
    let mut backup = None;
    // A replica gives no copy during a switch.
    crate::wait_until(&format!("node {node} gives a copy of its replica"), async || {
        backup = cluster.get_node(node).open_backup(range).await.ok();
        backup.is_some()
    })
    .await;
    let (mut backup, mut content) = (backup.unwrap(), ReplicaContent::default());
    while let Some(items) = backup.receive_items().await.unwrap() {
        for item in items {
            match item.record {
                RestoredRecord::Key { value: Some(value), .. } => {
                    let counter = str::from_utf8(&value).unwrap().parse().unwrap();
                    content.counters.insert(item.key, counter);
                }
                RestoredRecord::Request { request_id, result, .. } => {
                    content.results.insert(request_id, result);
                }
                record => panic!("the key {:?} has the unexpected {record:?}", item.key),
            }
        }
    }
    content
}
