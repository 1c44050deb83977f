//! Far more requests than the nodes admit: the rest is refused without effect, and memory stays bounded.

use std::time::Duration;

use epochkv_client::proto::{self, key_value_client::KeyValueClient};
use epochkv_client::{
    Client, Completion, Error, RefusalReason, Reply, Request, Submission, create_completion_channel,
};
use epochkv_kv::{Command, Operation, WriteStatus};
use epochkv_local_cluster::ClusterOptions;
use tonic::transport::Channel;

use crate::common;

const BURST_REQUEST_COUNT: u64 = 60_000;
const LARGE_READ_COUNT: u64 = 4_000;
/// The nodes admit more than this many of those reads before they refuse the first.
const MIN_LARGE_RESULT_COUNT: u64 = 16;
const LARGE_VALUE_SIZE: usize = 1 << 20;

async fn execute_all(
    client: &Client,
    submissions: impl Iterator<Item = Submission>,
    mut handle_completion: impl FnMut(Completion),
) {
    let (sink, mut completions) = create_completion_channel();
    client.submit(submissions, &sink);
    drop(sink);
    while let Some(completion) = completions.recv().await {
        handle_completion(completion);
    }
}

#[tokio::test]
async fn excess_writes_are_refused_without_effect_and_with_few_retries() {
    let options = ClusterOptions {
        overrides: vec!["max_pending_requests=100".into()],
        ..common::create_options(5)
    };
    let cluster = common::start_cluster_with(options).await;
    let client = common::connect_client(&cluster, None).await;
    let create_add = |tag| {
        let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        let command =
            Command { key: "counter".into(), request_id: format!("add-{tag}").into(), operation };
        Submission::new(tag, Request::Write(command))
    };
    let mut completions = Vec::new();
    execute_all(&client, (0..BURST_REQUEST_COUNT).map(create_add), |completion| {
        completions.push(completion)
    })
    .await;

    let attempt_count: u64 =
        completions.iter().map(|completion| u64::from(completion.attempt_count)).sum();
    assert!(attempt_count < 2 * BURST_REQUEST_COUNT, "attempt_count {attempt_count}");
    let (mut applied_count, mut refused_count) = (0, 0);
    for completion in completions {
        let result = match completion.outcome {
            Ok(Reply::Write(result)) => result,
            Err(Error::Unknown { request_id, .. }) => {
                client.resolve("counter", request_id).await.unwrap()
            }
            Err(Error::Refused(refusal)) if refusal.reason == RefusalReason::Overloaded => {
                refused_count += 1;
                continue;
            }
            outcome => panic!("unexpected outcome {outcome:?}"),
        };
        applied_count += i64::from(result.status == WriteStatus::Applied);
    }
    assert!(
        applied_count > 0 && refused_count > 0,
        "applied_count {applied_count}, refused_count {refused_count}"
    );
    assert_eq!(client.add("counter", 1).await.unwrap().counter, Some(applied_count + 1));
}

#[tokio::test]
async fn forwarded_reads_of_a_large_value_do_not_grow_memory() {
    let cluster = common::start_cluster(10).await;
    let writer = common::connect_client(&cluster, None).await;
    writer.put("large", vec![7; LARGE_VALUE_SIZE]).await.unwrap();
    let mut result_count = 0;
    let admin = cluster.create_admin_client().unwrap();
    let directory = admin.get_directory().await.unwrap();
    let replicas = &directory.find_route(b"large").unwrap().nodes;
    let forwarder =
        directory.iter_nodes().find(|entry| !replicas.contains(&entry.info.id)).unwrap();
    // The client library would send the reads to the replicas.
    let endpoint = Channel::from_shared(format!("http://{}", forwarder.info.grpc_address)).unwrap();
    let mut stub =
        KeyValueClient::new(endpoint.connect_lazy()).max_decoding_message_size(usize::MAX);
    let create_read =
        |tag| proto::Request { tag, operation: Some(Request::Get("large".into()).into()) };
    let batch = proto::RequestBatch::from(Vec::from_iter((0..LARGE_READ_COUNT).map(create_read)));
    let reads = async {
        let mut batches = stub.execute(futures::stream::iter([batch])).await.unwrap().into_inner();
        let mut response_count = 0;
        while response_count < LARGE_READ_COUNT {
            for response in batches.message().await.unwrap().unwrap().responses {
                response_count += 1;
                match Reply::try_from(response) {
                    Ok(Reply::Get(result)) => {
                        assert_eq!(result.value.unwrap().len(), LARGE_VALUE_SIZE);
                        result_count += 1;
                    }
                    Err(Error::Refused(_)) => {}
                    outcome => panic!("a read ends with {outcome:?}"),
                }
            }
        }
    };
    let check_memory = async {
        loop {
            for node in admin.get_endpoints() {
                let resident_bytes = node.get_process_usage().await.unwrap().resident_bytes;
                assert!(
                    resident_bytes < 1 << 30,
                    "{}: resident_bytes {resident_bytes}",
                    node.get_address()
                );
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = reads => {}
        () = check_memory => {}
    }
    assert!(result_count >= MIN_LARGE_RESULT_COUNT, "result_count {result_count}");
    assert_eq!(writer.get("large").await.unwrap().value.unwrap().len(), LARGE_VALUE_SIZE);
}
