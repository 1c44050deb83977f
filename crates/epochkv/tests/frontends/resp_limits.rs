//! Oversized, malformed and slow Redis clients.

use super::node::{REFUSED_WRITE, REQUIRE_TOKENS, TestNode, wait_until};

const MAX_VALUE_SIZE: usize = 1 << 20;

#[test]
fn data_model_limits_are_refused_on_an_open_connection() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    let (key, value, request_id) = ("k".repeat(4096), "v".repeat(MAX_VALUE_SIZE), "i".repeat(128));
    assert_eq!(client.execute(&["ONCE", &request_id, "SET", &key, &value]), "+OK");
    let cases: [(&[&str], &str); 5] = [
        (&["SET", &(key.clone() + "k"), "1"], "4097"),
        (&["GET", &(key.clone() + "k")], "4097"),
        (&["SET", "", "1"], "key"),
        (&["SET", &key, &(value.clone() + "v")], "1048577"),
        (&["ONCE", &(request_id + "i"), "DEL", &key], "129"),
    ];
    for (command, expected) in cases {
        let reply = client.execute(command);
        assert!(reply.starts_with("-ERR") && reply.contains(expected), "{reply}");
    }
    assert!(client.execute(&["GET", &key]) == value);
}

#[test]
fn oversized_command_is_refused_before_its_body_arrives() {
    let node = TestNode::start("[limits]\nmax_message_bytes = 2000000");
    let mut client = node.connect_resp();
    client.send_bytes("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$3000000\r\n");
    assert_eq!(client.read_reply(), "-ERR command size 3000004 exceeds the limit of 2000000 bytes");
    client.send_bytes("SET a 1\r\n ".repeat(300_000) + "\r\n");
    assert!(client.execute(&["DEL"; 1025]).starts_with("-ERR argument count 1025"));
    assert_eq!(client.execute_inline("EXISTS a"), ":0");
}

#[test]
fn unauthenticated_client_has_a_small_command_limit() {
    let node = TestNode::start_uninitialized(REQUIRE_TOKENS);
    let reply = node.connect_resp().execute(&["AUTH", &"t".repeat(20_000)]);
    assert_eq!(reply, "-ERR command size 20004 exceeds the limit of 16384 bytes");
}

#[test]
fn framing_error_closes_after_the_earlier_replies() {
    let node = TestNode::start("");
    let nested_arrays = "*1\r\n".repeat(100_000);
    for malformed in ["*1\r\n$-5\r\n", "*1\r\n:1\r\n", "GET \"a\r\n", &nested_arrays] {
        let mut client = node.connect_resp();
        client.send_bytes(format!("SET a 1\r\n{malformed}SET a 2\r\n"));
        let replies = client.read_until_closed();
        assert!(replies.starts_with("+OK\r\n-ERR Protocol error"), "{replies}");
        assert_eq!(replies.lines().count(), 2);
        assert_eq!(node.connect_resp().execute_inline("GET a"), "1");
    }
}

#[test]
fn body_of_an_http_request_is_not_executed() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    client.send_bytes("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET a 1\r\n");
    assert_eq!(client.read_until_closed(), "-ERR this port does not serve HTTP\r\n");
    assert_eq!(node.connect_resp().execute_inline("EXISTS a"), ":0");
}

#[test]
fn connection_above_the_limit_gets_an_error() {
    let node = TestNode::start_uninitialized("[limits]\nmax_connections = 2");
    let mut clients = [node.connect_resp(), node.connect_resp()];
    clients.iter_mut().for_each(|client| assert_eq!(client.execute_inline("PING"), "+PONG"));
    assert!(node.connect_resp().read_until_closed().starts_with("-ERR max number of clients"));
    drop(clients);
    wait_until("a connection is free", || node.connect_resp().execute_inline("PING") == "+PONG");
}

#[test]
fn pipeline_above_the_request_limit_is_answered_whole() {
    let node = TestNode::start("[limits]\nmax_requests_per_connection = 4");
    let lines: Vec<String> = (0..200).map(|index| format!("SET k{index} 1")).collect();
    let script: Vec<_> = lines.iter().map(|line| (line.as_str(), "+OK")).collect();
    node.connect_resp().assert_replies(&script);
}

#[test]
fn incomplete_commands_exhaust_only_the_shared_memory() {
    let node = TestNode::start("");
    let (mut client, value) = (node.connect_resp(), "v".repeat(MAX_VALUE_SIZE));
    let mut stalled_clients = Vec::new();
    while !client.execute(&["SET", "b", &value]).starts_with(REFUSED_WRITE) {
        assert!(stalled_clients.len() < 300, "300 MiB of incomplete commands were admitted");
        for _ in 0..20 {
            let mut stalled_client = node.connect_resp();
            let header = format!("*3\r\n$3\r\nSET\r\n$1\r\na\r\n${MAX_VALUE_SIZE}\r\n");
            // The reply to `PING` shows that the node has also read the header after it.
            stalled_client.send_bytes(format!("PING\r\n{header}"));
            assert_eq!(stalled_client.read_reply(), "+PONG");
            stalled_clients.push(stalled_client);
        }
    }
    client.assert_replies(&[("SET c 1", "+OK"), ("GET c", "1")]);
    let header = format!("*3\r\n$3\r\nSET\r\n$1\r\nc\r\n${MAX_VALUE_SIZE}\r\n");
    client.send_bytes(format!("{header}{value}\r\nSET c 2\r\nSET d 2\r\n"));
    let replies = [(); 3].map(|()| client.read_reply());
    assert!(replies[0].starts_with(REFUSED_WRITE), "{replies:?}");
    assert_eq!(replies[1..], ["+OK", "+OK"]);
    assert_eq!(client.execute_inline("GET c"), "2");
    client.send_bytes(format!("MULTI\r\n{header}{value}\r\nSET c 3\r\nSET d 3\r\nEXEC\r\n"));
    let replies = [(); 5].map(|()| client.read_reply());
    assert!(
        replies[1].starts_with(REFUSED_WRITE) && replies[4].starts_with(REFUSED_WRITE),
        "{replies:?}"
    );
    client.assert_replies(&[("GET c", "2"), ("GET d", "2")]);
    let reply = client.execute(&["ONCE", "id", "SET", "e", &value]);
    assert!(reply.starts_with("-UNKNOWN") && reply.contains("no buffer is free"), "{reply}");
    drop(stalled_clients);
    wait_until("the memory is released", || client.execute(&["SET", "b", &value]) == "+OK");
}

#[cfg(target_os = "linux")]
#[test]
fn clients_that_do_not_read_cannot_grow_memory() {
    let node = TestNode::start("");
    let (mut client, value) = (node.connect_resp(), "v".repeat(MAX_VALUE_SIZE));
    assert_eq!(client.execute(&["SET", "a", &value]), "+OK");

    // The replies to these commands would take 40 GiB.
    let mut slow_clients: Vec<_> = (0..20).map(|_| node.connect_resp()).collect();
    slow_clients.iter_mut().for_each(|client| client.send_bytes("GET a\r\n".repeat(2048)));
    for slow_client in &mut slow_clients {
        let reply = slow_client.read_reply();
        assert!(reply == value || reply.starts_with("-UNAVAILABLE"));
    }
    client.assert_replies(&[("SET b 1", "+OK"), ("GET b", "1")]);

    let status = std::fs::read_to_string(format!("/proc/{}/status", node.process.id())).unwrap();
    let peak_line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    let peak_kib: u64 = peak_line.split_whitespace().nth(1).unwrap().parse().unwrap();
    assert!(peak_kib < 600 << 10, "{peak_line}");
}

#[test]
fn duplicate_of_an_overflowed_increx_is_no_success_of_incrby() {
    TestNode::start("").connect_resp().assert_replies(&[
        ("SET a 10", "+OK"),
        ("ONCE id INCREX a BYINT 9223372036854775807", "*2 :10 :0"),
        ("ONCE id INCRBY a 9223372036854775807", "-ERR increment or decrement would overflow"),
    ]);
}

#[test]
fn commands_behind_a_refused_select_do_not_use_database_0() {
    TestNode::start("").connect_resp().assert_replies(&[
        ("SET a 1", "+OK"),
        ("SELECT 1", "-ERR DB index is out of range"),
        ("SET a 2", "-ERR the connection asked for database 1"),
        ("SELECT 0", "+OK"),
        ("GET a", "1"),
    ]);
}

#[test]
fn client_that_reads_only_after_its_whole_pipeline_gets_every_reply() {
    const READ_COUNT: usize = 10_000;
    let node = TestNode::start("");
    let (mut client, key, value) = (node.connect_resp(), "k".repeat(4000), "v".repeat(20_000));
    assert_eq!(client.execute(&["SET", &key, &value]), "+OK");
    client.0.get_ref().set_write_timeout(Some(crate::common::TIMEOUT)).unwrap();
    // The reads after `DEL` exceed the socket buffers, so the node discards it while the client still sends.
    let reads = format!("GET {key}\r\n").repeat(READ_COUNT);
    client.send_bytes(format!("{reads}DEL {key}\r\n{reads}"));
    for index in 0..=2 * READ_COUNT {
        let reply = client.read_reply();
        match index {
            READ_COUNT => assert!(reply.starts_with(REFUSED_WRITE), "{reply}"),
            _ => assert!(reply == value || reply.starts_with("-UNAVAILABLE"), "{reply}"),
        }
    }
    assert!(client.execute(&["GET", &key]) == value);
}

#[test]
fn scan_with_an_expensive_pattern_ends_its_page_early_and_misses_no_key() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    let keys = ["a", "b", "c", "d", "e"].map(|letter| letter.repeat(4000));
    keys.iter().for_each(|key| assert_eq!(client.execute(&["SET", key, "1"]), "+OK"));
    let (pattern, mut cursor, mut pages) =
        (format!("*{}", "?".repeat(254)), "0".to_owned(), Vec::new());
    while pages.is_empty() || cursor != "0" {
        let reply = client.execute(&["SCAN", &cursor, "MATCH", &pattern]);
        let words: Vec<_> = reply.split(' ').map(str::to_owned).collect();
        cursor = words[1].clone();
        pages.push(words[3..].to_vec());
    }
    assert!(pages.len() == 3 && pages.concat() == keys, "{} pages", pages.len());
}

#[cfg(target_os = "linux")]
#[test]
fn connection_that_stalls_behind_a_large_command_releases_its_input_buffer() {
    let node = TestNode::start("");
    let command =
        format!("*2\r\n$7\r\nUNKNOWN\r\n$4000000\r\n{}\r\n*3\r\n$", "v".repeat(4_000_000));
    let mut clients: Vec<_> = (0..150).map(|_| node.connect_resp()).collect();
    for client in &mut clients {
        client.send_bytes(&command);
        assert!(client.read_reply().starts_with("-ERR unknown command"));
    }
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.process.id())).unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon")).unwrap();
    let resident_kib: u64 = line.split_whitespace().nth(1).unwrap().parse().unwrap();
    assert!(resident_kib < 400 << 10, "{line}");
}
