//! The Redis commands on expiry as time passes, and on holds. `tests/redis` compares their immediate replies with Redis.

use std::time::{Duration, Instant};

use epochkv_consensus::NodeId;

use super::node::{RespClient, TestNode, wait_until};
use super::resp_transactions::execute_transaction;
use crate::scenario::{Protocol, TestCluster, create_options};

pub fn connect_node(cluster: &TestCluster, node: NodeId) -> RespClient {
    RespClient::connect(
        cluster.load_cluster_file().unwrap().nodes[node.0 as usize - 1].resp.parse().unwrap(),
    )
}

/// Repeats `command` until it has a result.
pub fn execute_until_answered(client: &mut RespClient, command: &str) -> String {
    let mut reply = String::new();
    wait_until("the command has a result", || {
        reply = client.execute_inline(command);
        !reply.starts_with('-')
    });
    reply
}

#[test]
fn time_near_the_largest_integer_is_refused_without_effect() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    client.assert_replies(&[("SET a 1 EXAT 4102444800", "+OK")]);
    for time in [i64::MAX, i64::MAX - 1000, i64::MAX / 1000] {
        let options = ["EX", "PX", "EXAT", "PXAT"];
        let commands = (options.iter().flat_map(|option| {
            [format!("SET a 2 {option} {time}"), format!("GETEX a {option} {time}")]
        }))
        .chain(
            ["EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT"].map(|name| format!("{name} a {time}")),
        )
        .chain(["SETEX", "PSETEX"].map(|name| format!("{name} a {time} 2")));
        for command in commands {
            client.assert_replies(&[(&command, "-ERR invalid expire time")]);
        }
    }
    client.assert_replies(&[
        (&format!("EXPIRE a {}", i64::MIN), "-ERR invalid expire time"),
        ("GET a", "1"),
        ("EXPIRETIME a", ":4102444800"),
    ]);
}

#[test]
fn retry_under_once_does_not_move_the_deadline() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    let deadlines = [(); 2].map(|()| {
        std::thread::sleep(Duration::from_millis(1100));
        client.assert_replies(&[("ONCE id SET a 1 EX 100", "+OK")]);
        client.execute_inline("PEXPIRETIME a")
    });
    assert_eq!(deadlines[0], deadlines[1]);
}

#[test]
fn expiry_aborts_the_transaction_of_every_earlier_watcher_and_of_no_later_one() {
    let node = TestNode::start("");
    let [mut first, mut second, mut later] = [(); 3].map(|()| node.connect_resp());
    first.assert_replies(&[("SET a 1 PX 1500", "+OK"), ("WATCH a", "+OK")]);
    second.assert_replies(&[("WATCH a", "+OK"), ("GET a", "1")]);
    wait_until("the key has expired", || later.execute_inline("EXISTS a") == ":0");
    later.assert_replies(&[("WATCH a", "+OK")]);
    for (client, expected) in
        [(&mut first, "*-1"), (&mut second, "*-1"), (&mut later, "*2 +OK +OK")]
    {
        assert_eq!(execute_transaction(client, &["SET a 2", "SET b 2"], "EXEC"), expected);
    }
}

#[test]
fn write_to_a_hold_is_an_error_without_effect() {
    let node = TestNode::start("allow_counters_without_id = true");
    let mut client = node.connect_resp();
    client.assert_replies(&[("MSET leg 5 other 1", "+OK")]);
    node.run_cli(&["hold", "create", "hold", "leg", "2", "--ttl", "15m", "--request-id", "id"]);
    for command in [
        "SET hold 1",
        "DEL hold",
        "INCR hold",
        "EXPIRE hold 0",
        "PERSIST hold",
        "GETDEL hold",
        "MSET other 2 hold 2",
        "DEL other hold",
    ] {
        client.assert_replies(&[(command, "-WRONGTYPE the key is a hold")]);
    }
    let commands = ["INCR other", "DEL hold"];
    assert!(execute_transaction(&mut client, &commands, "COMMIT").starts_with("-ABORTED 1 "));
    assert!(execute_transaction(&mut client, &commands, "EXEC").starts_with("*2 :2 -WRONGTYPE"));
    node.run_cli(&["hold", "release", "hold", "id"]);
    client.assert_replies(&[("MGET leg other hold", "*3 5 2 $-1"), ("SET hold 1", "+OK")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_that_tests_a_key_twice_across_its_expiry_gets_one_answer() {
    let cluster = TestCluster::start(create_options(3, &[])).await;
    let mut client = connect_node(&cluster, NodeId(2));
    client.assert_replies(&[("SET a 1 PX 1000", "+OK")]);
    let mut replies = Vec::new();
    wait_until("the key has expired", || {
        replies.push(execute_transaction(
            &mut client,
            &["EXISTS a", "SET b 1", "EXISTS a"],
            "EXEC",
        ));
        replies.last().unwrap() != "*3 :1 +OK :1"
    });
    assert!(replies.len() > 1 && replies.last().unwrap() == "*3 :0 +OK :0", "{replies:?}");
    cluster.verify_replicas().await;
}

/// Node 3 applies the writes after the first deadline, and then forms the majority with a node that has replayed them.
#[tokio::test(flavor = "multi_thread")]
async fn late_and_restarted_replicas_have_the_same_deadlines() {
    let cluster = TestCluster::start(create_options(3, &[])).await;
    let mut client = connect_node(&cluster, NodeId(1));
    cluster.pause_nodes(&[NodeId(3)]).await.unwrap();
    execute_until_answered(&mut client, "SET long 1 EX 1000");
    client.assert_replies(&[
        ("ONCE id INCR long", ":2"),
        ("SET persisted 1 PX 1000", "+OK"),
        ("PERSIST persisted", ":1"),
        ("SET kept 1 PX 1000", "+OK"),
        ("SET kept 2 KEEPTTL", "+OK"),
    ]);
    let deadline = client.execute_inline("PEXPIRETIME long");
    assert_ne!(deadline, ":-1");
    wait_until("the key has expired", || client.execute_inline("EXISTS kept") == ":0");
    cluster.resume_nodes(&[NodeId(3)]).await.unwrap();
    cluster.kill_nodes(&[NodeId(2)]).await.unwrap();
    cluster.restart_nodes(&[NodeId(2)]).await;
    cluster.verify_replicas().await;
    cluster.kill_nodes(&[NodeId(1)]).await.unwrap();
    let mut client = connect_node(&cluster, NodeId(3));
    assert_eq!(execute_until_answered(&mut client, "PEXPIRETIME long"), deadline);
    for (command, expected) in [("TTL persisted", ":-1"), ("TTL kept", ":-2"), ("GET long", "2")] {
        assert_eq!(execute_until_answered(&mut client, command), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn remaining_time_stays_within_the_granted_one_through_a_failover_at_the_expiry() {
    const TTL_MS: i64 = 1500;
    let cluster = TestCluster::start(create_options(3, &[])).await;
    let region = &cluster.load_cluster_file().unwrap().nodes[0].region;
    let mut pin = Protocol::MultiPaxos.create_pin(region);
    pin.is_strict = false;
    cluster.pin_ranges(pin).await;
    let (mut client, start) = (connect_node(&cluster, NodeId(2)), Instant::now());
    client.assert_replies(&[(&format!("SET a 1 PX {TTL_MS}"), "+OK")]);
    let mut is_killed = false;
    loop {
        let remaining_ms: i64 = execute_until_answered(&mut client, "PTTL a")[1..].parse().unwrap();
        if remaining_ms == -2 {
            break;
        }
        assert!((1..=TTL_MS).contains(&remaining_ms), "remaining_ms {remaining_ms}");
        assert!(start.elapsed() < crate::common::TIMEOUT, "the key has not expired");
        if remaining_ms < 500 && !std::mem::replace(&mut is_killed, true) {
            cluster.kill_nodes(&[NodeId(1)]).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(is_killed && start.elapsed() >= Duration::from_millis(TTL_MS as u64));
}

/// Each call can postpone the deadline by the time from the script's run to its commit, so the best one counts.
#[tokio::test(flavor = "multi_thread")]
async fn script_that_stores_the_remaining_time_keeps_the_deadline() {
    const SCRIPT: &str = "local deadline = redis.call('PEXPIRETIME', KEYS[1]) \
        redis.call('PEXPIRE', KEYS[1], redis.call('PTTL', KEYS[1])) return deadline";
    let cluster = TestCluster::start(create_options(3, &[])).await;
    let nodes = cluster.load_cluster_file().unwrap().nodes;
    let links = [(0, 1), (0, 2), (1, 2)]
        .map(|(first, second)| (&*nodes[first].region, &*nodes[second].region, 200.0));
    cluster.set_delays(&links).await.unwrap();
    let mut client = connect_node(&cluster, NodeId(1));
    // The node's estimate of the round trips must have followed the delay.
    tokio::time::sleep(Duration::from_secs(3)).await;
    execute_until_answered(&mut client, "SET a 1 EX 1000");
    let mut read_deadline_ms = || -> i64 {
        execute_until_answered(&mut client, &format!("EVAL \"{SCRIPT}\" 1 a"))[1..].parse().unwrap()
    };
    let mut previous_ms = read_deadline_ms();
    wait_until("a call has moved the deadline by under 30 ms", || {
        let deadline_ms = read_deadline_ms();
        (deadline_ms - std::mem::replace(&mut previous_ms, deadline_ms)).abs() < 30
    });
}

/// A call that found the overdue key would store it again before its deletion. The window must still end.
#[test]
fn script_that_stores_the_remaining_time_lets_the_key_expire() {
    const SCRIPT: &str = "local ttl_ms = redis.call('PTTL', KEYS[1]) \
        if ttl_ms > 0 then redis.call('SET', KEYS[1], 1, 'PX', ttl_ms) end return ttl_ms";
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    let (command, start) = (format!("EVAL \"{SCRIPT}\" 1 a"), Instant::now());
    // A window in which the key has expired before the second call shows nothing.
    loop {
        client.assert_replies(&[("SET a 1 PX 100", "+OK")]);
        let replies = std::iter::repeat_with(|| client.execute_inline(&command));
        let replies = Vec::from_iter(replies.take_while(|reply| reply != ":-2").take(2_000));
        let last_count = replies.iter().filter(|&reply| reply == ":1" || reply == ":0").count();
        assert!(last_count < 100, "{last_count} calls have found an overdue key");
        if replies.len() > 1 || start.elapsed() > crate::common::TIMEOUT {
            break;
        }
    }
}
