//! Runs many connections on one budget, without sockets. The test supplies the node's responses.

use std::future::ready;

use epochkv_frontend::FrontendContext;
use epochkv_frontend::connection_table::ConnectionTable;
use epochkv_kv::ReadResult;
use epochkv_runtime::MemoryBudget;
use futures::FutureExt;

use super::*;

const BUDGET_BYTES: usize = 16 << 20;
const LARGE_COMMAND_HEADER: &str = "*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1000000\r\n";

fn create_listener_state() -> ListenerState {
    let context = FrontendContext::create_without_core();
    ListenerState::new(context)
}

fn create_accounts(account_count: usize) -> Vec<ClientMemory> {
    let budget = MemoryBudget::new(BUDGET_BYTES);
    (0..account_count).map(|_| budget.create_account()).collect()
}

fn create_connection<'a>(state: &'a ListenerState, memory: &'a ClientMemory) -> Connection<'a> {
    let mut activity = None;
    ConnectionTable::default().spawn_connection(STALL_TIMEOUT, None, |created| {
        activity = Some(created);
        async {}
    });
    Connection::new(state, activity.unwrap(), None, memory)
}

fn send_input(connection: &mut Connection, input: &str) {
    connection.input.extend_from_slice(input.as_bytes());
    connection.record_input(input.len());
    connection.process_commands(Instant::now());
}

fn answer_requests(connection: &mut Connection, response: &Response) {
    let requests = connection.take_requests(Instant::now());
    connection.handle_responses(requests.iter().map(|(tag, _)| (*tag, response.clone())).collect());
    connection.process_commands(Instant::now());
}

fn create_read_response(value_size: usize) -> Response {
    Response::Get(ReadResult::new(Some(vec![b'v'; value_size].into()), 1))
}

fn assert_no_eviction(accounts: &[ClientMemory]) {
    let is_evicted =
        |memory: &&ClientMemory| memory.run_until_evicted(ready(())).now_or_never() == Some(None);
    assert_eq!(accounts.iter().filter(is_evicted).count(), 0, "connections were evicted");
}

/// Each connection reads one value of `previous_size`, and then a pipeline of `value_size`. Returns the count of errors.
async fn run_read_pipelines(previous_size: usize, value_size: usize) -> usize {
    const READ_COUNT: usize = 250;
    let (state, accounts) = (create_listener_state(), create_accounts(48));
    let mut connections: Vec<_> =
        accounts.iter().map(|memory| create_connection(&state, memory)).collect();
    for connection in &mut connections {
        send_input(connection, "GET a\r\n");
        answer_requests(connection, &create_read_response(previous_size));
        send_input(connection, &"GET a\r\n".repeat(READ_COUNT));
    }
    let (response, mut replies) = (create_read_response(value_size), Vec::new());
    while connections.iter().any(|connection| connection.pipeline.get_commands().get_count() > 0) {
        connections.iter_mut().for_each(|connection| answer_requests(connection, &response));
        assert_no_eviction(&accounts);
        for connection in &mut connections {
            while connection.output.get_size() > 0 {
                connection.output.write_part(&mut replies).await.unwrap();
                connection.process_commands(Instant::now());
            }
        }
    }
    assert_eq!(accounts[0].get_free_bytes(), BUDGET_BYTES / 8 * 7);
    let replies = String::from_utf8(replies).unwrap();
    let error_count = replies.matches("-UNAVAILABLE").count();
    assert_eq!(replies.matches('$').count() + error_count, accounts.len() * (READ_COUNT + 1));
    let returned_bytes = (accounts.len() * READ_COUNT - error_count) * value_size;
    assert!(returned_bytes > BUDGET_BYTES / 4 * 3, "returned_bytes {returned_bytes}");
    error_count
}

/// Returns whether the connection is evicted within 10 s of the paused clock, in which another client is refused.
async fn is_evicted_for_stall(
    memory: &ClientMemory,
    other_memory: &ClientMemory,
    mut run_step: impl FnMut(),
) -> bool {
    let run_steps = async {
        for _ in 0..10 {
            other_memory.record_refusal();
            sleep(Duration::from_secs(1)).await;
            run_step();
        }
    };
    memory.run_until_evicted(run_steps).await.is_none()
}

#[tokio::test(start_paused = true)]
async fn concurrent_pipelines_of_small_reads_cause_no_eviction() {
    for value_size in [3_000, 8_000] {
        assert!(run_read_pipelines(value_size, value_size).await > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn small_replies_above_their_estimate_are_refused_without_an_eviction() {
    assert!(run_read_pipelines(1, 8_000).await > 0);
}

#[tokio::test(start_paused = true)]
async fn errors_of_queued_commands_cause_no_eviction() {
    let (state, accounts) = (create_listener_state(), create_accounts(8));
    let mut connections: Vec<_> =
        accounts.iter().map(|memory| create_connection(&state, memory)).collect();
    for connection in &mut connections {
        send_input(connection, &"SET a 1\r\n".repeat(30_000));
    }
    connections.iter_mut().for_each(|connection| answer_requests(connection, &Response::Unknown));
    assert_no_eviction(&accounts);
}

#[tokio::test(start_paused = true)]
async fn small_commands_of_many_connections_cause_no_eviction() {
    let (state, accounts) = (create_listener_state(), create_accounts(400));
    let _charge = accounts[0].create_charge(BUDGET_BYTES / 8 * 7, Awaited::Node);
    let mut connections: Vec<_> =
        accounts[1..].iter().map(|memory| create_connection(&state, memory)).collect();
    let commands =
        format!("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$15000\r\n{}\r\n", "v".repeat(15_000)).repeat(6);
    for connection in &mut connections {
        send_input(connection, &commands);
        assert!(connection.pipeline.needs_response());
    }
    assert_no_eviction(&accounts);
}

#[tokio::test(start_paused = true)]
async fn partial_command_that_the_node_does_not_read_is_no_stall() {
    let (state, accounts) = (create_listener_state(), create_accounts(3));
    let mut connection = create_connection(&state, &accounts[0]);
    send_input(&mut connection, &("SET a 1\r\n".repeat(100) + LARGE_COMMAND_HEADER));
    let _charge = accounts[1].create_charge(accounts[1].get_free_bytes(), Awaited::Node);
    send_input(&mut connection, "v");
    assert!(connection.is_input_blocked);
    assert!(!is_evicted_for_stall(&accounts[0], &accounts[2], || ()).await);
}

#[tokio::test(start_paused = true)]
async fn unread_replies_are_a_stall_only_once_the_node_reads_the_input() {
    let (state, accounts) = (create_listener_state(), create_accounts(2));
    let mut connection = create_connection(&state, &accounts[0]);
    send_input(&mut connection, &"GET a\r\n".repeat(10_000));
    let response = create_read_response(500);
    let answer_reads = || answer_requests(&mut connection, &response);
    assert!(!is_evicted_for_stall(&accounts[0], &accounts[1], answer_reads).await);
    connection.is_refusing = true;
    let answer_reads = || answer_requests(&mut connection, &response);
    assert!(is_evicted_for_stall(&accounts[0], &accounts[1], answer_reads).await);
}

#[tokio::test(start_paused = true)]
async fn discarded_input_does_not_end_a_stall() {
    let (state, accounts) = (create_listener_state(), create_accounts(2));
    let mut connection = create_connection(&state, &accounts[0]);
    send_input(&mut connection, &"GET a\r\n".repeat(10_000));
    while connection.pipeline.needs_response() {
        answer_requests(&mut connection, &create_read_response(8_000));
    }
    connection.is_refusing = true;
    let send_reads = || {
        send_input(&mut connection, &"GET a\r\n".repeat(10_000));
        assert!(connection.is_discarding_input() && connection.input.is_empty());
    };
    assert!(is_evicted_for_stall(&accounts[0], &accounts[1], send_reads).await);
}

#[tokio::test(start_paused = true)]
async fn command_that_arrives_slowly_is_no_stall() {
    let (state, accounts) = (create_listener_state(), create_accounts(2));
    let mut connection = create_connection(&state, &accounts[0]);
    send_input(&mut connection, LARGE_COMMAND_HEADER);
    let send_part = || {
        send_input(&mut connection, &"v".repeat(90_000));
        assert!(!connection.is_input_blocked && !connection.is_between_commands());
    };
    let is_evicted = is_evicted_for_stall(&accounts[0], &accounts[1], send_part).await;
    assert!(!is_evicted, "the sending connection was evicted");
}

/// A known issue: a partly received command is charged at its announced size, and 64 KiB in 3 s avoid its eviction.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the large write had no room for 25 s")]
async fn slow_uploads_leave_room_for_a_large_write() {
    let (state, accounts) = (create_listener_state(), create_accounts(21));
    let run_upload = async |memory| {
        let mut connection = create_connection(&state, memory);
        send_input(&mut connection, LARGE_COMMAND_HEADER);
        for _ in 0..30 {
            sleep(Duration::from_secs(1)).await;
            send_input(&mut connection, &"v".repeat(30_000));
        }
    };
    let uploads = accounts[1..].iter().map(|memory| memory.run_until_evicted(run_upload(memory)));
    let wait_for_room = async {
        for _ in 0..25 {
            sleep(Duration::from_secs(1)).await;
            if accounts[0].request_room(1_000_000) {
                return true;
            }
        }
        false
    };
    let (_, has_room) = tokio::join!(futures::future::join_all(uploads), wait_for_room);
    assert!(has_room, "the large write had no room for 25 s");
}
