//! Redis connections of a node that gets SIGTERM.

use std::io::Write;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use super::node::{REFUSED_WRITE, TestNode, wait_until};

/// The timeouts outlast the tests, so only the clients decide when the node exits.
const CONFIG: &str =
    "[limits]\nfirst_message_timeout_ms = 600000\n[runtime]\nshutdown_timeout_ms = 3600000";

fn send_sigterm(node: &TestNode) {
    kill_process(Pid::from_child(&node.process), Signal::TERM).unwrap();
}

fn wait_for_exit(node: &mut TestNode) {
    wait_until("the node exits", || node.process.try_wait().unwrap().is_some());
    assert!(node.process.wait().unwrap().success());
}

/// A client that loses some errors resends their commands ahead of the earlier, failed writes on the same keys.
#[test]
fn slow_client_that_repeats_its_writes_reads_every_error_of_its_pipeline() {
    const WRITE_COUNT: usize = 6_000;
    let mut node = TestNode::start_uninitialized(CONFIG);
    let mut client = node.connect_resp();
    let writes = (0..WRITE_COUNT).map(|index| format!("SET k{} {index}\r\n", index / 2));
    client.send_bytes(writes.collect::<String>());
    assert!(client.read_reply().starts_with(REFUSED_WRITE));
    send_sigterm(&node);
    // Longer than the handover, and than the wait for a client without errors.
    std::thread::sleep(Duration::from_secs(2));
    for index in 1..WRITE_COUNT {
        let result = client.0.get_mut().write_all(b"SET k0 0\r\n");
        assert!(result.is_ok(), "repetition {index}: {result:?}");
        assert!(client.read_reply().starts_with(REFUSED_WRITE), "reply {index}");
    }
    drop(client);
    wait_for_exit(&mut node);
}

/// A limit of the fault model: after the exit, as after a crash, a repetition resets the connection. A library then drops
/// the unread errors.
#[test]
#[should_panic(expected = "the connection is reset")]
fn client_that_blocks_beyond_the_shutdown_timeout_reads_every_error_of_its_pipeline() {
    let mut node = TestNode::start_uninitialized("[runtime]\nshutdown_timeout_ms = 1000");
    let mut client = node.connect_resp();
    client.send_bytes("SET k 1\r\nSET k 2\r\n");
    assert!(client.read_reply().starts_with(REFUSED_WRITE));
    send_sigterm(&node);
    wait_for_exit(&mut node);
    for _ in 0..1_000 {
        assert!(client.0.get_mut().write_all(b"SET k 1\r\n").is_ok(), "the connection is reset");
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn idle_and_silent_clients_do_not_prevent_the_exit() {
    let mut node = TestNode::start(CONFIG);
    let (_silent_client, mut idle_client) = (node.connect_resp(), node.connect_resp());
    assert_eq!(idle_client.execute_inline("SET a 1"), "+OK");
    send_sigterm(&node);
    wait_for_exit(&mut node);
    assert_eq!(idle_client.read_until_closed(), "");
}
