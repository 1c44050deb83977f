//! A write that a Redis library resends on a new connection, after it has lost the reply.

use epochkv_consensus::NodeId;

use super::node::{RespClient, wait_until};
use crate::common::start_cluster;

const WRITE: &str = "ONCE booking-1 DECRBY seats 2";

#[tokio::test(flavor = "multi_thread")]
async fn resend_of_an_applied_write_to_an_isolated_node_is_unknown() {
    let cluster = start_cluster(3).await;
    let address = cluster.load_cluster_file().unwrap().nodes[0].resp.parse().unwrap();
    let execute = |command| RespClient::connect(address).execute_inline(command);
    wait_until("the write has a result", || execute(WRITE) == ":-2");

    cluster.isolate_nodes(&[NodeId(1)]).await.unwrap();
    wait_until("the node refuses writes", || execute("SET other 1").starts_with("-TRYAGAIN"));
    let reply = execute(WRITE);
    assert!(reply.starts_with("-UNKNOWN"), "{reply}");

    cluster.end_isolation(&[NodeId(1)]).await.unwrap();
    wait_until("the repetition has the stored result", || execute(WRITE) == ":-2");
}
