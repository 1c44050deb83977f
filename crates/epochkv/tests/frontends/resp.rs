//! The commands that differ from Redis, the order of a pipeline, and roles.

use std::net::Shutdown;
use std::process::Command;

use super::node::{
    ADMIN_TOKEN, READ_TOKEN, REFUSED_WRITE, REQUIRE_TOKENS, TestNode, WRITE_TOKEN, wait_until,
};

const ALLOW_COUNTERS: &str = "allow_counters_without_id = true";

#[test]
fn once_gives_a_duplicate_the_original_reply() {
    let node = TestNode::start("");
    node.connect_resp().assert_replies(&[
        ("SET seats 5", "+OK"),
        ("ONCE a INCREX seats BYINT -3 LBOUND 0", "*2 :2 :-3"),
        ("ONCE b INCREX seats BYINT -3 LBOUND 0", "*2 :2 :0"),
        ("ONCE c SET seats 9 GET", "2"),
        ("ONCE a INCREX seats BYINT -3 LBOUND 0", "*2 :2 :-3"),
        ("ONCE b INCREX seats BYINT -3 LBOUND 0", "*2 :2 :0"),
        ("ONCE c SET seats 9 GET", "2"),
        ("ONCE a DEL seats", "-IDMISMATCH"),
        ("ONCE d GET seats", "-ERR ONCE takes one write command"),
        ("ONCE d ONCE e DEL seats", "-ERR ONCE takes one write command"),
        ("ONCE '' DEL seats", "-ERR"),
        ("GET seats", "9"),
    ]);
}

#[test]
fn old_request_id_is_refused_once_the_horizon_has_passed_it() {
    let node = TestNode::start("[settings]\nhorizon_interval_ms = 100");
    let mut client = node.connect_resp();
    let mut attempt_count = 0;
    wait_until("an ID from 1970 is expired", || {
        attempt_count += 1;
        let line = format!("ONCE 00000000-0001-7000-8000-{attempt_count:012} INCR n");
        client.execute_inline(&line).starts_with("-IDEXPIRED")
    });
    assert_eq!(client.execute_inline("ONCE last INCR n"), format!(":{attempt_count}"));
}

#[test]
fn resolve_returns_the_stored_result_or_cancels() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    assert_eq!(client.execute_inline("ONCE a INCRBY seats 7"), ":7");
    let expected = "*10 status applied version :1 was_present :0 counter :7 previous_value $-1";
    assert_eq!(client.execute_inline("RESOLVE seats a"), expected);
    assert!(client.execute_inline("RESOLVE seats b").starts_with("*10 status cancelled"));
    client.assert_replies(&[("ONCE b INCR seats", "-CANCELLED"), ("GET seats", "7")]);
}

#[test]
fn counter_update_needs_once_by_default() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    for line in ["INCR n", "DECR n", "INCRBY n 2", "DECRBY n 2", "INCREX n BYINT 2"] {
        let reply = client.execute_inline(line);
        assert!(reply.starts_with("-ERR") && reply.contains("ONCE"), "{line}: {reply}");
    }
    client.assert_replies(&[("EXISTS n", ":0"), ("ONCE a INCR n", ":1")]);
}

#[test]
fn unsupported_commands_are_refused_by_name_without_effect() {
    let node = TestNode::start(ALLOW_COUNTERS);
    node.connect_resp().assert_replies(&[
        ("SET a 1", "+OK"),
        ("RENAME a b", "-ERR RENAME is not supported"),
        ("FCALL x 0", "-ERR FCALL is not supported"),
        ("INCREX a EX 10", "-ERR EX is not supported"),
        ("SET a 2 IFNE 3", "-ERR IFNE is not supported"),
        ("SET a 2 IFEQ 1 XX", "-ERR syntax error"),
        ("INCREX a BYINT 9 UBOUND 5 SATURATE", "-ERR SATURATE is not supported"),
        ("SELECT 1", "-ERR DB index is out of range"),
        ("SELECT 0", "+OK"),
        (r#""X\r\n+OK""#, r"-ERR unknown command 'X\r\n+OK'"),
        ("MULTI", "+OK"),
        ("SET a 2 IFNE 3", "-ERR IFNE is not supported"),
        ("DEL a", "+QUEUED"),
        ("EXEC", "-EXECABORT"),
        ("MULTI", "+OK"),
        ("INCR a", "+QUEUED"),
        ("DISCARD", "+OK"),
        ("EXEC", "-ERR EXEC without MULTI"),
        ("GET a", "1"),
    ]);
}

#[test]
fn pipeline_keeps_order_on_each_key_and_survives_half_close() {
    let node = TestNode::start(ALLOW_COUNTERS);
    let mut client = node.connect_resp();
    let commands = (0..2000).map(|index| format!("INCR k{0}\r\nGET k{0}\r\n", index % 20));
    client.send_bytes(commands.collect::<String>());
    client.0.get_ref().shutdown(Shutdown::Write).unwrap();
    for count in (0..2000).map(|index| index / 20 + 1) {
        assert_eq!(
            [client.read_reply(), client.read_reply()],
            [format!(":{count}"), count.to_string()]
        );
    }
    assert_eq!(client.read_until_closed(), "");
}

#[test]
fn hello_changes_only_later_replies() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    client.send_bytes("GET a\r\nHELLO 3\r\nGET a\r\nQUIT\r\nSET a 1\r\n");
    assert_eq!(client.read_reply(), "$-1");
    assert!(client.read_reply().starts_with("%7 server epochkv version 8.8.0 proto :3"));
    assert_eq!(client.read_until_closed(), "_\r\n+OK\r\n");
    assert_eq!(node.connect_resp().execute_inline("EXISTS a"), ":0");
}

#[test]
fn scan_crosses_ranges_and_connections_and_reads_only_the_prefix() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    for key in ["a1", "a2", "b1", "b2", "b3", "b4", "b5", "c1"] {
        assert_eq!(client.execute(&["SET", key, "1"]), "+OK");
    }
    client.assert_replies(&[
        ("SET b6 1", "+OK"),
        ("SCAN 0 MATCH b[5-6]", "*2 0 *2 b5 b6"),
        ("SCAN 12345", "-ERR invalid cursor"),
    ]);
    assert!(client.execute_inline("SCAN 0 MATCH b* COUNT 2").ends_with("*2 b1 b2"));

    node.run_cli(&["range", "split", "b4"]);
    let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
    while keys.is_empty() || cursor != "0" {
        let reply = node.connect_resp().execute(&["SCAN", &cursor, "MATCH", "b*", "COUNT", "2"]);
        let words: Vec<String> = reply.split(' ').map(str::to_owned).collect();
        cursor = words[1].parse::<u64>().unwrap().to_string();
        keys.extend_from_slice(&words[3..]);
    }
    assert_eq!(keys, ["b1", "b2", "b3", "b4", "b5", "b6"]);
}

#[test]
fn uninitialized_node_refuses_commands_on_keys() {
    let node = TestNode::start_uninitialized("");
    node.connect_resp().assert_replies(&[
        ("SET a 1", REFUSED_WRITE),
        ("GET b", "-UNAVAILABLE"),
        ("PING", "+PONG"),
    ]);
}

#[test]
fn each_role_is_refused_what_it_may_not_do() {
    let reads = ["GET a", "EXISTS a", "STRLEN a", "TYPE a", "TTL a", "SCAN 0", "PING", "INFO"];
    let writes = [
        "SET a 1",
        "SETNX a 1",
        "GETSET a 1",
        "INCR a",
        "DECR a",
        "INCRBY a 1",
        "DECRBY a 1",
        "INCREX a",
        "DEL a",
        "UNLINK a",
        "DELEX a",
        "DELIFEQ a 1",
        "ONCE x DEL a",
        "RESOLVE a y",
    ];
    let node = TestNode::start(&format!("{REQUIRE_TOKENS}\n{ALLOW_COUNTERS}"));
    let cases = [
        ("wrong-0123456789abcdef", Some("-NOAUTH"), Some("-NOAUTH")),
        (READ_TOKEN, None, Some("-NOPERM")),
        (WRITE_TOKEN, None, None),
        (ADMIN_TOKEN, None, None),
    ];
    for (token, read_error, write_error) in cases {
        let mut client = node.connect_resp();
        assert_eq!(client.execute(&["AUTH", token]) == "+OK", read_error.is_none());
        for (lines, expected) in [(&reads[..], read_error), (&writes[..], write_error)] {
            for line in lines {
                let reply = client.execute_inline(line);
                let code = reply.split(' ').next().filter(|code| code.starts_with('-'));
                assert_eq!(code, expected, "{line} with {token}: {reply}");
            }
        }
    }
}

#[test]
fn hello_authenticates_and_reload_revokes() {
    let node = TestNode::start(REQUIRE_TOKENS);
    let mut client = node.connect_resp();
    client.assert_replies(&[("HELLO 3", "-NOAUTH"), ("HELLO 3 AUTH default x", "-WRONGPASS")]);
    assert!(client.execute(&["HELLO", "3", "AUTH", "default", WRITE_TOKEN]).starts_with('%'));
    assert_eq!(client.execute_inline("SET a 1"), "+OK");

    std::fs::write(node.directory.path().join("tokens"), format!("admin {ADMIN_TOKEN}")).unwrap();
    let process_id = node.process.id().to_string();
    assert!(
        Command::new("sh").args(["-c", "kill -HUP $0", &process_id]).status().unwrap().success()
    );
    wait_until("the token is revoked", || client.execute_inline("GET a").starts_with("-NOAUTH"));
}

#[test]
fn node_without_tokens_authenticates_like_redis_without_a_password() {
    TestNode::start_uninitialized("").connect_resp().assert_replies(&[
        ("AUTH secret", "-ERR AUTH <password> called without any password configured"),
        ("AUTH other secret", "-WRONGPASS"),
        ("HELLO 3 AUTH other secret", "-WRONGPASS"),
        ("AUTH default secret", "+OK"),
    ]);
}

#[test]
fn info_is_a_verbatim_string_in_resp3() {
    let node = TestNode::start_uninitialized("");
    let mut client = node.connect_resp();
    assert_eq!(client.execute_inline("INFO replication"), "# Replication\r\nrole:master\r\n");
    client.execute_inline("HELLO 3");
    client.send_bytes("INFO replication\r\nQUIT\r\n");
    assert_eq!(
        client.read_until_closed(),
        "=32\r\ntxt:# Replication\r\nrole:master\r\n\r\n+OK\r\n"
    );
}

#[test]
fn tls_client_of_a_plaintext_node_is_refused_at_once() {
    let node = TestNode::start_uninitialized("");
    let mut client = node.connect_resp();
    client.send_bytes([22, 3, 1, 2, 0]);
    assert!(client.read_until_closed().starts_with("-ERR the node has no TLS"));
}
