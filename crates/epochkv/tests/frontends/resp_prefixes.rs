//! A token with prefixes, over the Redis protocol and HTTP.

use std::process::Command;

use super::node::{
    ADMIN_TOKEN, REFUSED_WRITE, REQUIRE_TOKENS, RespClient, TestNode, WRITE_TOKEN, wait_until,
};

const DENIED: &str = "-NOPERM";

/// Limits `WRITE_TOKEN` to `prefix`, and waits until the node refuses `denied_key`.
fn install_prefix(node: &TestNode, prefix: &str, denied_key: &str) {
    let text = format!("admin {ADMIN_TOKEN}\nwrite {WRITE_TOKEN} name=shop prefix={prefix}\n");
    std::fs::write(node.directory.path().join("tokens"), text).unwrap();
    let process_id = node.process.id().to_string();
    assert!(
        Command::new("sh").args(["-c", "kill -HUP $0", &process_id]).status().unwrap().success()
    );
    let mut client = connect_client(node, WRITE_TOKEN);
    wait_until("the prefix applies", || client.execute(&["GET", denied_key]).starts_with(DENIED));
}

fn connect_client(node: &TestNode, token: &str) -> RespClient {
    let mut client = node.connect_resp();
    assert_eq!(client.execute(&["AUTH", token]), "+OK");
    client
}

fn start_node() -> TestNode {
    let node = TestNode::start(REQUIRE_TOKENS);
    connect_client(&node, ADMIN_TOKEN).assert_replies(&[("MSET shop:a 1 secret 2", "+OK")]);
    install_prefix(&node, "shop:", "secret");
    node
}

#[test]
fn cursor_at_an_uncovered_key_is_unknown() {
    let node = start_node();
    let mut owner = connect_client(&node, ADMIN_TOKEN);
    owner.assert_replies(&[("MSET session:0 1 session:m 1", "+OK")]);
    let reply = owner.execute_inline("SCAN 0 MATCH session:* COUNT 1");
    let cursor = reply.split(' ').nth(1).unwrap();
    let mut client = connect_client(&node, WRITE_TOKEN);
    for pattern in ["session:a*", "session:z*", "shop:*"] {
        let reply = client.execute(&["SCAN", cursor, "MATCH", pattern]);
        assert!(reply.starts_with("-ERR invalid cursor"), "{pattern}: {reply}");
    }
    assert_eq!(owner.execute(&["SCAN", cursor, "MATCH", "session:*"]), "*2 0 *1 session:m");
}

#[test]
fn commands_are_limited_to_the_prefixes() {
    let node = start_node();
    connect_client(&node, WRITE_TOKEN).assert_replies(&[
        ("GET secret", "-NOPERM no permissions to run the 'get' command: key \"secret\" is not allowed: token shop is limited to the prefixes \"shop:\""),
        ("SET secret 3", DENIED),
        ("ONCE id INCR secret", DENIED),
        ("RESOLVE secret id", DENIED),
        ("EXPIRE secret 1", DENIED),
        ("TTL secret", DENIED),
        ("MGET shop:a secret", DENIED),
        ("MSET shop:a 3 secret 3", DENIED),
        ("DEL shop:a secret", DENIED),
        ("EXISTS secret", DENIED),
        ("SCAN 0", DENIED),
        ("SCAN 0 MATCH s*", DENIED),
        ("SCAN 0 MATCH shop?*", DENIED),
        ("SCAN 0 MATCH shop:*", "*2 0 *1 shop:a"),
        ("EVAL \"return redis.call('del', KEYS[1])\" 2 shop:a secret", DENIED),
        ("EVAL_RO \"return redis.call('get', KEYS[1])\" 1 secret", DENIED),
        ("EVAL \"return redis.call('get', 'secret')\" 1 shop:a", "-ERR"),
        ("EVAL \"return redis.call('get', KEYS[1])\" 1 shop:a", "1"),
        ("EVAL \"return 7\" 0", ":7"),
        ("SCRIPT FLUSH", DENIED),
        ("MULTI", "+OK"),
        ("SET shop:a 3", "+QUEUED"),
        ("GET secret", DENIED),
        ("EXEC", &format!("{REFUSED_WRITE}NOPERM")),
        ("WATCH shop:a secret", DENIED),
        ("MULTI", "+OK"),
        ("SET shop:a 3", "+QUEUED"),
        ("EXEC", &format!("{REFUSED_WRITE}NOPERM")),
        ("WATCH shop:a", "+OK"),
        ("MULTI", "+OK"),
        ("SET shop:b 3", "+QUEUED"),
        ("EXEC", "*1 +OK"),
    ]);
    connect_client(&node, ADMIN_TOKEN).assert_replies(&[
        ("MGET shop:a secret", "*2 1 2"),
        ("TTL secret", ":-1"),
        ("ONCE id INCR secret", ":3"),
    ]);
    for path in ["/metrics", "/api/cluster", "/api/range?key=shop:a"] {
        let response = node.get_http(path, Some(&format!("Bearer {WRITE_TOKEN}")));
        assert_eq!(response.status, 403, "{path}");
        assert!(response.body.contains("requires a token without prefixes"), "{}", response.body);
    }
}

#[test]
fn reload_applies_to_queued_commands_and_watched_keys() {
    let node = start_node();
    let [mut writer, mut watcher] = [(); 2].map(|()| connect_client(&node, WRITE_TOKEN));
    writer.assert_replies(&[("MULTI", "+OK"), ("SET shop:a 3", "+QUEUED")]);
    watcher.assert_replies(&[("WATCH shop:a", "+OK")]);
    install_prefix(&node, "secret", "shop:a");
    writer.assert_replies(&[("EXEC", &format!("{REFUSED_WRITE}NOPERM"))]);
    watcher.assert_replies(&[
        ("MULTI", "+OK"),
        ("SET secret 3", "+QUEUED"),
        ("EXEC", &format!("{REFUSED_WRITE}NOPERM")),
    ]);
    connect_client(&node, ADMIN_TOKEN).assert_replies(&[("MGET shop:a secret", "*2 1 2")]);
}

/// A library resends a transaction whose replies were lost, and reports only the last ones.
#[test]
fn resend_with_a_narrowed_or_missing_token_does_not_deny_the_effect_of_a_transaction() {
    let node = start_node();
    let send_booking = |client: &mut RespClient| {
        client.send_bytes("MULTI\r\nONCE id INCR shop:count\r\nEXEC\r\n");
        [(); 3].map(|()| client.read_reply())[2].clone()
    };
    assert_eq!(send_booking(&mut connect_client(&node, WRITE_TOKEN)), "*1 :1");
    install_prefix(&node, "secret", "shop:a");
    for (mut client, code) in
        [(connect_client(&node, WRITE_TOKEN), "NOPERM"), (node.connect_resp(), "NOAUTH")]
    {
        let reply = send_booking(&mut client);
        assert!(reply.starts_with(&format!("{REFUSED_WRITE}{code}")), "{reply}");
    }
}
