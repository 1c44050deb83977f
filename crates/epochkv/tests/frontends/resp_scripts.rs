//! Scripts under a node's settings, and across expiry and faults. `tests/redis` has their replies, limits and contention.

use epochkv_consensus::NodeId;

use super::node::{READ_TOKEN, REQUIRE_TOKENS, TestNode, wait_until};
use super::resp_expiry::{connect_node, execute_until_answered};
use crate::scenario::{TestCluster, create_options};

const INCREMENT: &str = "return(redis.call('INCR',KEYS[1]))";
const SET_KEY: &str = "return(redis.call('SET',KEYS[1],ARGV[1]))";

#[test]
fn script_obeys_the_rules_on_request_ids_and_holds() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    client.assert_replies(&[
        (&format!("EVAL \"{SET_KEY}\" 1 a 5"), "+OK"),
        (&format!("EVAL \"redis.call('SET',KEYS[1],0) {INCREMENT}\" 1 a"), "-ERR a client that"),
        (&format!("ONCE id EVAL \"{INCREMENT}\" 1 a"), ":6"),
        (&format!("ONCE id EVAL_RO \"{INCREMENT}\" 1 a"), "-ERR ONCE takes one write"),
        ("MULTI", "+OK"),
        ("SET a 0", "+QUEUED"),
        ("EVAL return(1) 0", "-ERR EVAL inside MULTI is not supported"),
        ("EXEC", "-EXECABORT"),
        ("GET a", "6"),
    ]);
    node.run_cli(&["hold", "create", "hold", "a", "2", "--ttl", "15m"]);
    client.assert_replies(&[(&format!("EVAL \"{SET_KEY}\" 1 hold 1"), "-WRONGTYPE")]);

    TestNode::start("require_request_ids = true").connect_resp().assert_replies(&[
        (&format!("EVAL \"{SET_KEY}\" 1 a 1"), "-ERR the node has require_request_ids"),
        (&format!("ONCE id EVAL \"{SET_KEY}\" 1 a 2"), "+OK"),
        ("EVAL_RO \"return redis.call('GET',KEYS[1])\" 1 a", "2"),
    ]);
}

#[test]
fn reader_runs_only_scripts_that_do_not_write() {
    TestNode::start(REQUIRE_TOKENS).connect_resp().assert_replies(&[
        ("EVAL_RO return(1) 0", "-NOAUTH"),
        (&format!("AUTH {READ_TOKEN}"), "+OK"),
        (&format!("EVAL \"{SET_KEY}\" 1 a 1"), "-NOPERM"),
        (&format!("EVAL_RO \"{SET_KEY}\" 1 a 1"), "-ERR Write commands are not allowed"),
        ("SCRIPT FLUSH", "-NOPERM"),
        ("EVAL_RO \"return redis.call('EXISTS',KEYS[1])\" 1 a", ":0"),
    ]);
}

/// A round in which one script creates the key and another deletes it leaves the key unchanged.
#[test]
fn concurrent_scripts_that_create_and_delete_a_key_lose_no_value() {
    const CREATE: &str = "return redis.call('SETNX', KEYS[1], 1)";
    const DELETE: &str = "return -redis.call('DEL', KEYS[1])";
    let node = TestNode::start("");
    let threads = [CREATE, DELETE, CREATE, DELETE].map(|source| {
        let mut client = node.connect_resp();
        std::thread::spawn(move || {
            let replies = (0..200).map(|_| client.execute(&["EVAL", source, "1", "a"]));
            replies.map(|reply| reply[1..].parse::<i64>().expect(&reply)).sum::<i64>()
        })
    });
    let expected_key_count: i64 = threads.into_iter().map(|thread| thread.join().unwrap()).sum();
    assert_eq!(node.connect_resp().execute(&["EXISTS", "a"]), format!(":{expected_key_count}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn script_that_tests_a_key_twice_across_its_expiry_gets_one_answer() {
    let source = "local first = redis.call('EXISTS', KEYS[1]) for _ = 1, 1e6 do end \
                  redis.call('SET', KEYS[2], first) return {first, redis.call('EXISTS', KEYS[1])}";
    let cluster = TestCluster::start(create_options(3, &[])).await;
    let mut client = connect_node(&cluster, NodeId(2));
    // On a slow machine the key can expire before the first script, and the scripts must run across the expiry.
    let has_crossed_expiry = [1_000, 4_000, 16_000].into_iter().any(|ttl_ms| {
        let started_at = std::time::Instant::now();
        client.assert_replies(&[(&format!("SET a 1 PX {ttl_ms}"), "+OK")]);
        let mut replies = Vec::new();
        wait_until("the key has expired", || {
            replies.push(client.execute(&["EVAL", source, "2", "a", "b"]));
            replies.last().unwrap() != "*2 :1 :1"
        });
        assert_eq!(replies.last().unwrap(), "*2 :0 :0", "{replies:?}");
        assert!(started_at.elapsed().as_millis() >= ttl_ms, "the key expired before {ttl_ms} ms");
        client.assert_replies(&[("GET b", "0")]);
        replies.len() > 1
    });
    assert!(has_crossed_expiry, "the key expired before the first script with each ttl_ms");
    cluster.verify_replicas().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn request_id_works_with_eval_after_noscript_from_a_restarted_or_other_node() {
    let cluster = TestCluster::start(create_options(3, &[])).await;
    let mut client = connect_node(&cluster, NodeId(1));
    let hash = client.execute(&["SCRIPT", "LOAD", INCREMENT]);
    let by_hash = |request_id| format!("ONCE {request_id} EVALSHA {hash} 1 a");
    let by_source = |request_id| format!("ONCE {request_id} EVAL \"{INCREMENT}\" 1 a");
    client.assert_replies(&[(&by_hash("first"), ":1")]);
    cluster.kill_nodes(&[NodeId(1)]).await.unwrap();
    cluster.restart_nodes(&[NodeId(1)]).await;
    for node in [NodeId(1), NodeId(2)] {
        let mut client = connect_node(&cluster, node);
        client
            .assert_replies(&[(&by_hash("first"), "-NOSCRIPT"), (&by_hash("second"), "-NOSCRIPT")]);
        assert_eq!(execute_until_answered(&mut client, &by_source("first")), ":1");
        assert_eq!(execute_until_answered(&mut client, &by_source("second")), ":2");
        assert_eq!(execute_until_answered(&mut client, &by_hash("second")), ":2");
        assert_eq!(execute_until_answered(&mut client, "GET a"), "2");
    }
}

/// An expected failure: a transaction has no step that runs a script.
#[test]
#[should_panic(expected = "the script is refused in MULTI")]
fn script_runs_inside_multi() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    client.assert_replies(&[("EVAL return(1) 0", ":1"), ("MULTI", "+OK")]);
    let reply = client.execute_inline("EVAL return(1) 0");
    assert_eq!(reply, "+QUEUED", "the script is refused in MULTI");
    client.assert_replies(&[("EXEC", "*1 :1")]);
}

/// An expected failure: the sandbox has only the standard libraries of Lua.
#[test]
#[should_panic(expected = "the library is missing")]
fn script_uses_the_libraries_of_redis() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    client.assert_replies(&[("EVAL return(math.max(1,3)) 0", ":3")]);
    for expression in
        ["cjson.decode('3')", "cmsgpack.unpack('\\3')", "struct.size('bbb')", "bit.bor(1,2)"]
    {
        let reply = client.execute(&["EVAL", &format!("return({expression})"), "0"]);
        assert_eq!(reply, ":3", "the library is missing: {expression}");
    }
}
