//! What a retry and a resolve report about a script under `ONCE`, and about other internal results.

use super::node::TestNode;
use super::resp_transactions::execute_transaction;

#[test]
fn script_is_resolved_as_applied_on_each_key_exactly_if_it_has_changed_one() {
    const WRITE: &str = "redis.call('SET', KEYS[2], 'booked')";
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    for (index, (source, is_applied)) in [
        (format!("{WRITE} return 1"), true),
        (format!("{WRITE} return redis.error_reply('late')"), true),
        (format!("{WRITE} for _ = 1, 1e10 do end"), false),
        (format!("{WRITE} redis.call('GET', 'undeclared')"), false),
        (format!("{WRITE} return ('a'):rep(2^20)"), false),
        ("return redis.error_reply('sold out')".into(), false),
        ("return 0".into(), false),
    ]
    .into_iter()
    .enumerate()
    {
        let keys = ["a", "b"].map(|name| format!("{name}{index}"));
        client.execute(&["ONCE", "id", "EVAL", &source, "2", &keys[0], &keys[1]]);
        assert_eq!(client.execute(&["EXISTS", &keys[1]]) == ":1", is_applied, "{source}");
        let expected = if is_applied { "*12 status applied" } else { "*12 status aborted" };
        for key in &keys {
            let reply = client.execute(&["RESOLVE", key, "id"]);
            assert!(reply.starts_with(expected), "{source}: {reply}");
            let exit_code = node.try_cli(&["resolve", key, "id"]).status.code();
            assert_eq!(exit_code, Some(i32::from(!is_applied)), "{source}");
        }
    }
}

/// A resolve needs the right to only its own key.
#[test]
fn resolve_returns_no_value_of_another_key() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    let source = "redis.call('SET', KEYS[1], 'paid') return redis.call('GET', KEYS[2])";
    client.assert_replies(&[
        ("SET salary secret", "+OK"),
        (&format!("ONCE id EVAL \"{source}\" 2 order salary"), "secret"),
    ]);
    let output = node.try_cli(&["--json", "resolve", "order", "id"]);
    for reply in
        [client.execute(&["RESOLVE", "order", "id"]), String::from_utf8(output.stdout).unwrap()]
    {
        assert!(reply.contains("applied") && !reply.contains("secret"), "{reply}");
    }
}

#[test]
fn retry_gets_the_original_reply_although_the_keys_are_too_large_to_read() {
    let node = TestNode::start("");
    let (mut client, value) = (node.connect_resp(), "v".repeat(1_000_000));
    let keys = ["0", "1", "2", "3", "4", "5", "6", "7", "8", "count"];
    for key in &keys[..8] {
        assert_eq!(client.execute(&["SET", key, &value]), "+OK");
    }
    let source = "redis.call('SET', KEYS[9], ARGV[1]) return redis.call('INCR', KEYS[10])";
    let create_command = |id| [&["ONCE", id, "EVAL", source, "10"], &keys[..], &[&value]].concat();
    for _ in 0..2 {
        assert_eq!(client.execute(&create_command("first")), ":1");
    }
    let error = client.execute(&create_command("second"));
    assert!(error.starts_with("-ERR the values exceed max_transaction_result_size"), "{error}");
    client.assert_replies(&[("DEL 8", ":1")]);
    assert_eq!(client.execute(&create_command("second")), error);
    client.assert_replies(&[("GET count", "1")]);
}

/// The value `\0` has the bytes of an unlimited lifetime.
#[test]
fn resolve_reports_no_encoded_deadline_as_a_value() {
    let node = TestNode::start("");
    let mut client = node.connect_resp();
    assert_eq!(client.execute(&["SET", "a", "\0"]), "+OK");
    for _ in 0..2 {
        let commands = ["TTL a", "GET a", "TTL b", "SET a 1 EXAT 4102444800", "EXPIRETIME a"];
        let reply = execute_transaction(&mut client, &commands, "ONCE id EXEC");
        assert_eq!(reply, "*5 :-1 \0 :-2 +OK :4102444800");
    }
    for (key, expected) in [("a", &["$-1", "$-1", "\0", "$-1", "$-1"][..]), ("b", &["$-1"; 2])] {
        let reply = client.execute(&["RESOLVE", key, "id"]);
        let fields = reply.split("previous_value ").skip(1);
        assert!(
            fields.filter_map(|field| field.split(' ').next()).eq(expected.iter().copied()),
            "{reply}"
        );
    }
}
