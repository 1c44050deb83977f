//! `MULTI`, `WATCH`, `COMMIT` and the commands on several keys. `tests/redis` compares the common cases with Redis.

use std::net::Shutdown;

use super::node::{READ_TOKEN, REFUSED_WRITE, REQUIRE_TOKENS, RespClient, TestNode};
use crate::common::start_cluster;

/// Sends `commands` between `MULTI` and `last_command`, and returns the reply to the latter.
pub fn execute_transaction(
    client: &mut RespClient,
    commands: &[&str],
    last_command: &str,
) -> String {
    let lines: String = commands.iter().map(|command| format!("{command}\r\n")).collect();
    client.send_bytes(format!("MULTI\r\n{lines}{last_command}\r\n"));
    (0..commands.len() + 2).map(|_| client.read_reply()).last().unwrap()
}

#[test]
fn commit_applies_all_commands_or_none_and_at_most_once() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    client.assert_replies(&[("MSET leg/1 5 leg/2 3", "+OK")]);
    let booking = [
        "INCREX leg/1 BYINT -2 LBOUND 0",
        "INCREX leg/2 BYINT -2 LBOUND 0",
        "SET booking x",
        "GET leg/1",
    ];
    for _ in 0..2 {
        assert_eq!(
            execute_transaction(&mut client, &booking, "ONCE first COMMIT"),
            "*4 *2 :3 :-2 *2 :1 :-2 +OK 3"
        );
        let reply = execute_transaction(&mut client, &booking, "ONCE second COMMIT");
        assert!(reply.starts_with("-ABORTED 1 ") && reply.ends_with("out-of-bounds"), "{reply}");
    }
    let counter_refusal = format!("{REFUSED_WRITE}ERR a client that reconnects");
    let cases: [(&[&str], &str, &str); 7] = [
        (&booking, "COMMIT", &counter_refusal),
        (&booking, "EXEC", &counter_refusal),
        (&booking[..2], "ONCE first COMMIT", "-IDMISMATCH"),
        (&["MSET a 1 b 1", "PING", "SET leg/1 0 NX"], "COMMIT", "-ABORTED 2 "),
        (&["SET a 1", "SET b 1 OTHER"], "COMMIT", "-ABORTED 1 "),
        (&["SET a 1", "MSETNX b 1 leg/1 0"], "COMMIT", "-ABORTED 1 "),
        (&["SET a 1", "MSETNX b 1 c 1"], "EXEC", "-EXECABORT"),
    ];
    for (commands, last_command, expected) in cases {
        let reply = execute_transaction(&mut client, commands, last_command);
        assert!(reply.starts_with(expected), "{commands:?}: {reply}");
    }
    client.assert_replies(&[("MGET leg/1 leg/2 a b c", "*5 3 1 $-1 $-1 $-1")]);
    assert_eq!(
        execute_transaction(&mut client, &booking, "ONCE third EXEC"),
        "*4 *2 :1 :-2 *2 :1 :0 +OK 1"
    );
}

#[test]
fn once_inside_multi_names_the_whole_transaction() {
    let node = TestNode::start("require_request_ids = true");
    let mut client = node.connect_resp();
    assert_eq!(execute_transaction(&mut client, &["ONCE id INCR a", "INCR b"], "EXEC"), "*2 :1 :1");
    assert_eq!(execute_transaction(&mut client, &["INCR a", "INCR b"], "ONCE id EXEC"), "*2 :1 :1");
    let id_refusal = format!("{REFUSED_WRITE}ERR the node has require_request_ids");
    for (commands, last_command, expected) in [
        (["ONCE x DEL a", "ONCE y DEL b"], "EXEC", "-EXECABORT"),
        (["ONCE x DEL a", "DEL b"], "ONCE y EXEC", "-EXECABORT"),
        (["DEL a", "DEL b"], "EXEC", &id_refusal),
    ] {
        let reply = execute_transaction(&mut client, &commands, last_command);
        assert!(reply.starts_with(expected), "{commands:?}: {reply}");
    }
    client.assert_replies(&[
        ("DEL a b", "-ERR the node has require_request_ids"),
        ("ONCE z DEL a b c", ":2"),
        ("ONCE z DEL a b c", ":2"),
    ]);
}

#[test]
fn resolve_shows_a_transaction_through_any_key_or_cancels_it() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    execute_transaction(&mut client, &["SET a x", "INCRBY b 7"], "ONCE applied EXEC");
    execute_transaction(&mut client, &["SET a y NX", "INCRBY b 1"], "ONCE aborted COMMIT");
    let expected = "*12 status applied version :1 was_present :0 counter $-1 previous_value $-1 operations \
        *1 *10 status applied version :1 was_present :0 counter :7 previous_value $-1";
    assert_eq!(client.execute_inline("RESOLVE b applied"), expected);
    assert!(
        client.execute_inline("RESOLVE b aborted").starts_with("*12 status aborted version :1")
    );
    assert!(client.execute_inline("RESOLVE b unused").starts_with("*10 status cancelled"));
    client.assert_replies(&[("ONCE unused MSET a 1 b 1", "-CANCELLED"), ("MGET a b", "*2 x 7")]);
}

#[test]
fn watch_aborts_after_any_write_of_another_client() {
    let node = TestNode::start("");
    let (mut client, mut other_client) = (node.connect_resp(), node.connect_resp());
    let cases: [(&[&str], &str); 5] = [
        (&["GET a", "DEL a"], "*1 +OK"),
        (&["SET a 1", "DEL a"], "*-1"),
        (&["SET a 1"], "*-1"),
        (&["SET a 1"], "*-1"),
        (&["SET a 2 NX", "MGET a b"], "*1 +OK"),
    ];
    for (index, (commands, expected)) in cases.into_iter().enumerate() {
        client.assert_replies(&[("WATCH a other", "+OK")]);
        commands.iter().for_each(|command| _ = other_client.execute_inline(command));
        client.assert_replies(&[("WATCH a", "+OK")]);
        let last_command = if index % 2 == 0 { "EXEC" } else { "COMMIT" };
        assert_eq!(
            execute_transaction(&mut client, &[&format!("SET b {index}")], last_command),
            expected,
            "{commands:?}"
        );
        assert_eq!(client.execute_inline("GET b") == index.to_string(), expected != "*-1");
    }
}

#[test]
fn transaction_above_a_limit_is_refused_whole() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    let list_keys = |count| (0..count).map(|index| format!(" k{index}")).collect::<String>();
    let list_pairs = |count| (0..count).map(|index| format!(" k{index} 1")).collect::<String>();
    for command in [
        format!("MSET{}", list_pairs(129)),
        format!("MSET{}", list_pairs(1000)),
        format!("MGET{}", list_keys(5000)),
    ] {
        let reply = client.execute_inline(&command);
        assert!(
            reply.starts_with("-ERR") && reply.contains("128") && reply.contains("never split"),
            "{reply}"
        );
    }
    for commands in [
        vec!["SET k0 1"; 129],
        vec!["SET k0 1"; 5000],
        vec!["SET k0 1", "SET \"\" 1"],
        vec!["SET k0 1", "SCAN 0"],
    ] {
        assert!(execute_transaction(&mut client, &commands, "EXEC").starts_with("-EXECABORT"));
    }
    assert!(client.execute_inline(&format!("WATCH{}", list_keys(5000))).starts_with("-ERR"));
    assert!(execute_transaction(&mut client, &["SET k0 1"], "EXEC").starts_with("-EXECABORT"));
    client.assert_replies(&[
        (&format!("EXISTS{}", list_keys(128)), ":0"),
        (&format!("MSET{}", list_pairs(128)), "+OK"),
        (&format!("DEL{}", list_keys(129)), "-ERR"),
        (&format!("DEL{}", list_keys(128)), ":128"),
    ]);
}

#[test]
fn connection_that_ends_before_exec_executes_nothing() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    client.assert_replies(&[("MULTI", "+OK"), ("SET a 1", "+QUEUED"), ("SET b 1", "+QUEUED")]);
    client.0.get_ref().shutdown(Shutdown::Write).unwrap();
    assert_eq!(client.read_until_closed(), "");
    node.connect_resp()
        .assert_replies(&[("EXEC", "-ERR EXEC without MULTI"), ("EXISTS a b", ":0")]);
}

#[test]
fn role_read_executes_only_transactions_that_read() {
    let node = TestNode::start(REQUIRE_TOKENS);
    let mut client = node.connect_resp();
    client.assert_replies(&[
        (&format!("AUTH {READ_TOKEN}"), "+OK"),
        ("MSET a 1 b 1", "-NOPERM"),
        ("WATCH a", "+OK"),
    ]);
    assert!(
        execute_transaction(&mut client, &["GET a", "SET b 1"], "EXEC")
            .starts_with(&format!("{}NOPERM", super::node::REFUSED_WRITE))
    );
    assert_eq!(execute_transaction(&mut client, &["GET a", "EXISTS a b"], "EXEC"), "*2 $-1 :0");
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_of_several_ranges_see_whole_transfers() {
    const KEYS: [&str; 3] = ["a", "m", "z"];
    let cluster = start_cluster(3).await;
    assert!(
        crate::common::create_client_command(&cluster)
            .args(["range", "split", "g", "t"])
            .output()
            .unwrap()
            .status
            .success()
    );
    let nodes = cluster.load_cluster_file().unwrap().nodes;
    let connect = |index: usize| RespClient::connect(nodes[index].resp.parse().unwrap());
    connect(0).assert_replies(&[("MSET a 100 m 100 z 100", "+OK")]);
    std::thread::scope(|scope| {
        for (node_index, source_key) in KEYS.into_iter().enumerate() {
            let (mut writer, mut reader) = (connect(node_index), connect(node_index));
            scope.spawn(move || {
                let amount = node_index + 1;
                let commands = [
                    format!("DECRBY {source_key} {amount}"),
                    format!("INCRBY {} {amount}", KEYS[amount % 3]),
                ];
                for index in 0..30 {
                    let reply = execute_transaction(
                        &mut writer,
                        &[&commands[0], &commands[1]],
                        &format!("ONCE {node_index}-{index} EXEC"),
                    );
                    assert!(reply.starts_with("*2"), "{reply}");
                }
            });
            scope.spawn(move || {
                for _ in 0..30 {
                    let reply = reader.execute_inline("MGET a m z");
                    assert_eq!(
                        reply
                            .split(' ')
                            .skip(1)
                            .map(|value| value.parse::<i64>().unwrap())
                            .sum::<i64>(),
                        300
                    );
                }
            });
        }
    });
    connect(1).assert_replies(&[("MGET a m z", "*3 160 70 70")]);
}
