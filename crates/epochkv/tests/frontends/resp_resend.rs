//! A write that a Redis library resends on a new connection, after it has lost the reply.

use epochkv_consensus::NodeId;

use super::node::{REFUSED_WRITE, RespClient, TestNode, wait_until};
use super::resp_transactions::execute_transaction;
use crate::common::start_cluster;

const WRITE: &str = "ONCE booking-1 DECRBY seats 2";

#[tokio::test(flavor = "multi_thread")]
async fn resend_of_an_applied_write_to_an_isolated_node_is_unknown() {
    let cluster = start_cluster(3).await;
    let address = cluster.load_cluster_file().unwrap().nodes[0].resp.parse().unwrap();
    let execute = |command| RespClient::connect(address).execute_inline(command);
    wait_until("the write has a result", || execute(WRITE) == ":-2");

    cluster.isolate_nodes(&[NodeId(1)]).await.unwrap();
    wait_until("the node refuses writes", || execute("SET other 1").starts_with(REFUSED_WRITE));
    let reply = execute(WRITE);
    assert!(reply.starts_with("-UNKNOWN"), "{reply}");

    cluster.end_isolation(&[NodeId(1)]).await.unwrap();
    wait_until("the repetition has the stored result", || execute(WRITE) == ":-2");
}

/// A limit of the fault model: a resend has the bytes of a second write.
#[test]
fn resent_write_applies_twice_unless_it_has_a_request_id() {
    let node = TestNode::start("allow_counters_without_id = true");
    let send_twice = |command| [(); 2].map(|()| node.connect_resp().execute_inline(command));
    assert_eq!(send_twice("INCR a"), [":1", ":2"]);
    assert_eq!(send_twice("ONCE id INCR b"), [":1", ":1"]);
}

/// A limit of the fault model: a resent read has the bytes of a later read, which must see the write.
#[test]
fn resent_read_sees_the_later_write_of_its_pipeline() {
    let node = TestNode::start("");
    for expected_reply in [":0", ":1"] {
        node.connect_resp()
            .assert_replies(&[("EXISTS a", expected_reply), ("ONCE id SET a 1", "+OK")]);
    }
}

#[test]
fn require_request_ids_refuses_every_write_outside_once() {
    let node = TestNode::start("require_request_ids = true\nallow_counters_without_id = true");
    node.run_cli(&["put", "a", "1"]);
    let mut client = node.connect_resp();
    for command in ["SET a 2", "DEL a", "INCR a", "GETSET a 2"] {
        client.assert_replies(&[(command, "-ERR the node has require_request_ids set")]);
    }
    client.assert_replies(&[("GET a", "1"), ("ONCE id INCR a", ":2")]);
}

/// The first attempt may have applied on a node without the setting, or before a restart with it.
#[test]
fn stricter_node_does_not_deny_the_effect_of_a_resent_transaction() {
    for (setting, cause) in [
        ("require_request_ids = true", "ERR the node has require_request_ids set"),
        ("allow_counters_without_id = false", "ERR a client that reconnects"),
    ] {
        let node = TestNode::start(setting);
        let mut client = node.connect_resp();
        for last_command in ["EXEC", "COMMIT"] {
            let reply = execute_transaction(&mut client, &["SET a 1", "INCR b"], last_command);
            assert!(reply.starts_with(&format!("{REFUSED_WRITE}{cause}")), "{setting}: {reply}");
            client.assert_replies(&[("MGET a b", "*2 $-1 $-1")]);
        }
    }
}

#[test]
fn smaller_message_limit_does_not_deny_the_effect_of_a_resent_transaction() {
    let value = "v".repeat(700_000);
    for max_size in [4_000_000, 2_000_000] {
        let node = TestNode::start(&format!("[limits]\nmax_message_bytes = {max_size}"));
        let mut client = node.connect_resp();
        client.execute(&["MULTI"]);
        client.execute(&["MSET", "a", &value, "b", &value, "c", &value]);
        let reply = client.execute(&["EXEC"]);
        assert!(
            reply == "*1 +OK" || reply.starts_with(REFUSED_WRITE),
            "max_message_bytes {max_size}: {reply}"
        );
        let is_applied = max_size == 4_000_000;
        assert_eq!(client.execute_inline("EXISTS a b c"), if is_applied { ":3" } else { ":0" });
        assert_eq!(execute_transaction(&mut client, &["SET d 1"], "EXEC"), "*1 +OK");
    }
}
