//! Polls one connection step by step, on a paused clock. The test supplies the node's responses.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use epochkv_consensus::NodeId;
use epochkv_control::NodeInfo;
use epochkv_frontend::connection_table::ConnectionTable;
use epochkv_frontend::{FrontendContext, FrontendThreads, TlsSocket};
use epochkv_kv::{WriteResult, WriteStatus};
use epochkv_node::{Refusal, Request};
use epochkv_platform::Interface;
use epochkv_platform::security::{CertificateAuthority, Tls};
use epochkv_runtime::{MemoryBudget, ResponseSink};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio_util::sync::CancellationToken;

use super::super::cursors::CursorTable;
use super::super::reply::Version;
use super::*;

const SOCKET_TIMEOUT: Duration = Duration::from_secs(30);
const APPLIED: Response = Response::Write(WriteResult {
    status: WriteStatus::Applied,
    version: 1,
    was_present: false,
    counter: None,
    previous_value: None,
});

struct TestConnection {
    node: NodeHandle,
    future: LocalBoxFuture<'static, io::Result<()>>,
    client: BufReader<TcpStream>,
    /// A second descriptor of the node's socket.
    server_socket: TcpStream,
    shutdown: CancellationToken,
}

fn create_listener_state(node: NodeHandle) -> ListenerState {
    let context = FrontendContext {
        cluster_name: "test".into(),
        data_directory: std::path::Path::new("data").into(),
        node,
        threads: FrontendThreads::new(1),
        info: Arc::new(NodeInfo {
            id: NodeId(1),
            region: String::new(),
            host: String::new(),
            peer_address: String::new(),
            grpc_address: String::new(),
        }),
        authenticator: Default::default(),
        tls: None,
        reloads: Arc::default(),
        health: Arc::default(),
        http_port: 0,
        limits: Default::default(),
        allows_counters_without_id: false,
        max_data_bytes: 0,
        shutdown: Default::default(),
    };
    ListenerState { context, cursors: CursorTable::new(), client_ids: 1.into() }
}

fn create_activity() -> ConnectionActivity {
    let mut activity = None;
    ConnectionTable::default().spawn_connection(SOCKET_TIMEOUT, None, |created| {
        activity = Some(created);
        async {}
    });
    activity.unwrap()
}

impl TestConnection {
    fn new() -> Self {
        Self::with_command_limit(epochkv_platform::Limits::default().max_requests_per_connection)
    }

    fn with_command_limit(max_command_count: usize) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (server_socket, _) = listener.accept().unwrap();
        client.set_read_timeout(Some(SOCKET_TIMEOUT)).unwrap();
        client.set_nodelay(true).unwrap();
        server_socket.set_nodelay(true).unwrap();
        server_socket.set_nonblocking(true).unwrap();
        let stream = tokio::net::TcpStream::from_std(server_socket.try_clone().unwrap()).unwrap();
        let node = NodeHandle::create_without_core();
        let (mut state, activity) = (create_listener_state(node.clone()), create_activity());
        state.context.limits.max_requests_per_connection = max_command_count;
        let shutdown = state.context.shutdown.clone();
        let future = async move {
            let memory = state.context.node.get_memory_budget().create_account();
            serve_connection(ClientConnection::Left(stream), &state, activity, &memory).await
        };
        Self {
            node,
            future: future.boxed_local(),
            client: BufReader::new(client),
            server_socket,
            shutdown,
        }
    }

    /// Returns once the node's socket has all of `commands`. The runtime has not seen them.
    fn send_commands(&mut self, commands: &str) {
        self.client.get_mut().write_all(commands.as_bytes()).unwrap();
        let deadline = Instant::now() + SOCKET_TIMEOUT;
        while rustix::io::ioctl_fionread(&self.server_socket).unwrap() < commands.len() as u64 {
            assert!(Instant::now() < deadline, "{} bytes have not arrived", commands.len());
            std::thread::yield_now();
        }
    }

    /// Advances the clock by `duration` in 100 steps, and polls the connection before each.
    async fn run_connection(&mut self, duration: Duration) {
        for _ in 0..100 {
            let result = futures::poll!(&mut self.future);
            assert!(result.is_pending(), "the connection has ended: {result:?}");
            tokio::time::advance(duration / 100).await;
        }
    }

    /// Sends `commands`, and returns the requests that reach the node within 10 ms.
    async fn submit_commands(&mut self, commands: &str) -> Vec<(Request, u64, ResponseSink)> {
        self.send_commands(commands);
        self.run_connection(Duration::from_millis(10)).await;
        self.node.take_requests()
    }

    /// Starts a drain 4 s after the first command. Returns the tag and the sink of the request that it waits for.
    async fn start_drain(&mut self) -> (u64, ResponseSink) {
        let mut requests = self.submit_commands("SET a 1\r\nSET b 1\r\nSET a 2\r\n").await;
        self.run_connection(Duration::from_secs(4)).await;
        let (_, tag, sink) = requests.remove(0);
        sink.send(tag, Response::Refused(Refusal::Unavailable));
        self.run_connection(Duration::from_millis(10)).await;
        let (_, tag, sink) = requests.remove(0);
        (tag, sink)
    }

    fn has_unread_reply(&self) -> bool {
        !self.client.buffer().is_empty()
            || rustix::io::ioctl_fionread(self.client.get_ref()).unwrap() > 0
    }

    fn read_error_code(&mut self) -> String {
        let mut line = String::new();
        self.client.read_line(&mut line).expect("the connection has sent a reply");
        line.split(' ').next().unwrap().to_owned()
    }
}

#[tokio::test(start_paused = true)]
async fn drain_fails_the_running_commands_before_the_timeout_of_a_silent_client() {
    let mut connection = TestConnection::new();
    let commands = "SET a 1\r\nSET b 1\r\nSET b 2\r\nGET c\r\nSET a 2\r\n";
    let requests = connection.submit_commands(commands).await;
    connection.run_connection(Duration::from_secs(4)).await;
    let (_, tag, sink) = &requests[0];
    sink.send(*tag, Response::Unknown);
    connection.run_connection(Duration::from_millis(10)).await;
    assert!(connection.submit_commands("SET a 3\r\n").await.is_empty());
    connection.run_connection(Duration::from_millis(300)).await;
    assert!(!connection.has_unread_reply());
    connection.run_connection(Duration::from_millis(100)).await;
    assert_eq!([(); 2].map(|()| connection.read_error_code()), ["-UNKNOWN"; 2]);
    assert_eq!([(); 4].map(|()| connection.read_error_code()), ["-TRYAGAIN"; 4]);

    // The write that is still at the node is resolved first, and its late response answers no command.
    let resolutions = connection.submit_commands("SET b 1\r\n").await;
    let (Request::Write(write), Request::Write(resolution)) = (&requests[1].0, &resolutions[0].0)
    else {
        panic!("both requests must be writes");
    };
    assert_eq!(resolution.request_id, write.request_id);
    assert!(matches!(resolution.operation, epochkv_kv::Operation::Resolve));
    for (_, tag, sink) in &requests[1..] {
        sink.send(*tag, Response::Refused(Refusal::Unavailable));
    }
    connection.run_connection(Duration::from_millis(200)).await;
    assert!(!connection.has_unread_reply());
    assert_eq!(connection.submit_commands("GET c\r\n").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn errors_of_a_key_leave_together_if_the_running_command_ends_in_time() {
    for drain_ms in (50..=350).step_by(100) {
        let mut connection = TestConnection::new();
        let (tag, sink) = connection.start_drain().await;
        connection.run_connection(Duration::from_millis(drain_ms)).await;
        assert!(!connection.has_unread_reply(), "drain_ms {drain_ms}");
        sink.send(tag, Response::Refused(Refusal::Unavailable));
        connection.run_connection(Duration::from_millis(10)).await;
        assert_eq!([(); 3].map(|()| connection.read_error_code()), ["-TRYAGAIN"; 3]);
        assert_eq!(connection.submit_commands("SET a 1\r\n").await.len(), 1);
    }
}

/// A pipeline of 0.9 s starts at `start_ms` of a drain. The running command is answered before the one with `end_index`.
#[tokio::test(start_paused = true)]
async fn end_of_a_drain_releases_no_key_inside_a_pipeline() {
    for start_ms in [10, 150, 300] {
        for end_index in [1, 5, 17] {
            let mut connection = TestConnection::new();
            let (tag, sink) = connection.start_drain().await;
            connection.run_connection(Duration::from_millis(start_ms)).await;
            for index in 0..18 {
                if index == end_index {
                    sink.send(tag, Response::Unknown);
                }
                connection.run_connection(Duration::from_millis(40)).await;
                let requests = connection.submit_commands("SET c 1\r\n").await;
                assert!(requests.is_empty(), "start_ms {start_ms}, end_index {end_index}");
            }
            connection.run_connection(Duration::from_millis(120)).await;
            assert_eq!([(); 2].map(|()| connection.read_error_code()), ["-TRYAGAIN", "-UNKNOWN"]);
            assert_eq!([(); 19].map(|()| connection.read_error_code()), ["-TRYAGAIN"; 19]);
            assert_eq!(connection.submit_commands("SET c 1\r\n").await.len(), 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn drain_of_a_connection_without_pauses_keeps_the_reply_deadline_and_ends() {
    let mut connection = TestConnection::new();
    let _running_request = connection.start_drain().await;
    // Each iteration takes 50 ms, from 4.02 s. The drain times out at 4.4 s, and the keys are released 1 s later.
    for index in 0..30 {
        if index == 15 {
            let codes = [(); 3].map(|()| connection.read_error_code());
            assert_eq!(codes, ["-TRYAGAIN", "-UNKNOWN", "-TRYAGAIN"]);
        }
        connection.run_connection(Duration::from_millis(40)).await;
        let requests = connection.submit_commands(&format!("SET {index} 1\r\n")).await;
        assert_eq!(requests.is_empty(), index < 27, "index {index}");
    }
}

/// A client resends the commands without a reply first, so they would precede its repetition of the failed one.
#[tokio::test(start_paused = true)]
async fn shutdown_does_not_separate_the_errors_of_a_key() {
    let reads: String = (0..200).map(|index| format!("GET {index}\r\n")).collect();
    for blocking_commands in ["SCAN 0\r\n", &reads] {
        let mut connection = TestConnection::new();
        let commands = format!("SET a 1\r\n{blocking_commands}SET a 2\r\nSET b 1\r\n");
        let requests = connection.submit_commands(&commands).await;
        connection.shutdown.cancel();
        connection.run_connection(Duration::from_millis(10)).await;
        for (_, tag, sink) in requests {
            sink.send(tag, Response::Refused(Refusal::Unavailable));
        }
        connection.run_connection(Duration::from_millis(200)).await;
        assert!(connection.node.take_requests().is_empty());
        for command in commands.lines() {
            assert_eq!(connection.read_error_code(), "-TRYAGAIN", "{command}");
        }
        assert_eq!(connection.read_error_code(), "", "the connection is closed");
    }
}

/// The first error follows its command by `failure_ms`. The pipeline has short gaps, and exceeds `max_command_count`.
#[tokio::test(start_paused = true)]
async fn shutdown_refuses_a_whole_pipeline_and_no_repetition() {
    for (max_command_count, failure_ms) in [(100, 10), (2, 10), (100, 5_000)] {
        let case = format!("max_command_count {max_command_count}, failure_ms {failure_ms}");
        let mut connection = TestConnection::with_command_limit(max_command_count);
        let (_, tag, sink) = connection.submit_commands("SET a 0\r\n").await.remove(0);
        connection.shutdown.cancel();
        connection.run_connection(Duration::from_millis(failure_ms)).await;
        sink.send(tag, Response::Refused(Refusal::Unavailable));
        for index in 1..10 {
            connection.run_connection(Duration::from_millis(40)).await;
            assert!(!connection.has_unread_reply(), "{case}, index {index}");
            assert!(connection.submit_commands(&format!("SET a {index}\r\n")).await.is_empty());
        }
        connection.run_connection(Duration::from_millis(200)).await;
        assert!(connection.submit_commands("SET a 0\r\n").await.is_empty());
        assert_eq!([(); 10].map(|()| connection.read_error_code()), ["-TRYAGAIN"; 10], "{case}");
        assert_eq!(connection.read_error_code(), "", "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn shutdown_awaits_the_close_of_a_client_with_earlier_errors_of_a_pipeline() {
    for (commands, awaits_close) in [("SET a 1\r\n", false), ("SET a 1\r\nSET a 2\r\n", true)] {
        let mut connection = TestConnection::new();
        let (_, tag, sink) = connection.submit_commands(commands).await.remove(0);
        sink.send(tag, Response::Refused(Refusal::Unavailable));
        connection.run_connection(Duration::from_millis(200)).await;
        connection.shutdown.cancel();
        connection.run_connection(Duration::from_millis(10)).await;
        tokio::time::sleep(10 * LINGER_TIMEOUT).await;
        assert_eq!(futures::poll!(&mut connection.future).is_pending(), awaits_close, "{commands}");
    }
}

#[tokio::test(start_paused = true)]
async fn shutdown_without_a_failed_command_refuses_none() {
    let mut connection = TestConnection::new();
    let requests = connection.submit_commands("GET a\r\n").await;
    connection.shutdown.cancel();
    connection.run_connection(Duration::from_millis(10)).await;
    assert!(connection.submit_commands("SET a 1\r\n").await.is_empty());
    for (_, tag, sink) in requests {
        sink.send(tag, Response::Refused(Refusal::Invalid("key".into())));
    }
    connection.run_connection(Duration::from_millis(10)).await;
    assert_eq!([(); 2].map(|()| connection.read_error_code()), ["-ERR", ""]);
}

#[tokio::test(start_paused = true)]
async fn pause_of_the_node_does_not_end_the_pipeline() {
    let mut connection = TestConnection::new();
    for (_, tag, sink) in connection.submit_commands("GET a\r\n").await {
        sink.send(tag, Response::Refused(Refusal::Overloaded));
    }
    connection.run_connection(Duration::from_millis(10)).await;
    // The timer fires, and the next poll precedes the socket's readiness event.
    tokio::time::advance(Duration::from_millis(150)).await;
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert!(connection.submit_commands("DEL a\r\n").await.is_empty());
    connection.run_connection(Duration::from_millis(200)).await;
    assert_eq!([(); 2].map(|()| connection.read_error_code()), ["-TRYAGAIN"; 2]);
    assert_eq!(connection.submit_commands("GET a\r\n").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn idle_connection_with_many_unknown_writes_stays_open() {
    const WRITE_COUNT: usize = 600;
    let mut connection = TestConnection::new();
    let commands: String = (0..WRITE_COUNT).map(|index| format!("SET {index} 1\r\n")).collect();
    let requests = connection.submit_commands(&commands).await;
    assert_eq!(requests.len(), WRITE_COUNT);
    // One reply at a time fits into any socket buffer.
    for (_, tag, sink) in requests {
        sink.send(tag, Response::Unknown);
        connection.run_connection(Duration::from_millis(if tag == 0 { 200 } else { 10 })).await;
        assert_eq!(connection.read_error_code(), "-UNKNOWN");
    }
    connection.run_connection(3 * STALL_TIMEOUT).await;
    assert_eq!(connection.submit_commands("GET a\r\n").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn partial_command_at_the_error_deadline_does_not_separate_the_errors_of_a_key() {
    let mut connection = TestConnection::new();
    let requests = connection.submit_commands("SET a 1\r\nSET b 1\r\nSET a 2\r\nSET c").await;
    let (_, tag, sink) = &requests[0];
    sink.send(*tag, Response::Refused(Refusal::Unavailable));
    connection.run_connection(Duration::from_secs(2)).await;
    assert!(!connection.has_unread_reply());
    assert!(connection.submit_commands(" 1\r\n").await.is_empty());
    let (_, tag, sink) = &requests[1];
    sink.send(*tag, Response::Refused(Refusal::Unavailable));
    connection.run_connection(Duration::from_millis(200)).await;
    assert_eq!([(); 4].map(|()| connection.read_error_code()), ["-TRYAGAIN"; 4]);
    assert_eq!(connection.submit_commands("SET a 1\r\n").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn reservation_for_reads_does_not_separate_the_errors_of_a_key() {
    const READ_COUNT: usize = 200;
    let mut connection = TestConnection::new();
    let reads: String = (0..READ_COUNT).map(|index| format!("GET {index}\r\n")).collect();
    let requests = connection.submit_commands(&format!("SET a 1\r\n{reads}SET a 2\r\n")).await;
    assert!(requests.len() < READ_COUNT, "the reservation must stop the admission");
    let (_, tag, sink) = &requests[0];
    sink.send(*tag, Response::Refused(Refusal::Unavailable));
    connection.run_connection(Duration::from_secs(2)).await;
    assert!(!connection.has_unread_reply());
    for (_, tag, sink) in &requests[1..] {
        sink.send(*tag, Response::Refused(Refusal::Unavailable));
    }
    connection.run_connection(Duration::from_millis(200)).await;
    assert!((0..READ_COUNT + 2).all(|_| connection.read_error_code() == "-TRYAGAIN"));
    assert_eq!(connection.submit_commands("SET a 1\r\n").await.len(), 1);
}

#[tokio::test]
async fn discarded_command_decides_whether_later_commands_execute() {
    let state = create_listener_state(NodeHandle::create_without_core());
    let memory = state.context.node.get_memory_budget().create_account();
    let mut connection = Connection::new(&state, create_activity(), Some(1), &memory);
    connection.session.refresh_role();
    let cases = [
        ("MULTI", false),
        ("EXEC", true),
        ("MULTI", false),
        ("DISCARD", true),
        ("SELECT 1", false),
        ("SELECT 0", true),
        ("AUTH cluster-2 password", false),
        ("HELLO 3 AUTH cluster-1 password", true),
    ];
    for (command, is_write_submitted) in cases {
        let words: Vec<_> =
            command.split(' ').map(|word| format!("${}\r\n{word}\r\n", word.len())).collect();
        connection.input.extend(format!("*{}\r\n{}", words.len(), words.concat()).bytes());
        connection.refuse_input();
        let action = connection.session.handle_command(&["SET".into(), "a".into(), "1".into()]);
        assert_eq!(
            matches!(action, Action::Submit(_)),
            is_write_submitted,
            "{command}: {action:?}"
        );
    }
    assert_eq!(connection.refused_commands.get_count(), cases.len() as u64);
    assert_eq!(connection.session.get_version(), Version::Resp2);
}

#[tokio::test]
async fn partial_tls_record_is_unread_input() {
    let directory = tempfile::tempdir().unwrap();
    let authority = CertificateAuthority::open_or_create(directory.path()).unwrap();
    let tls = Tls::load(&authority.issue_certificate("node-1", &[]).unwrap()).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    client.set_read_timeout(Some(SOCKET_TIMEOUT)).unwrap();
    let mut session = tls.connect_peer(false).unwrap();
    let handshake = std::thread::spawn(move || {
        session.complete_io(&mut client).unwrap();
        (session, client)
    });
    let socket = TlsSocket::new(listener.accept().await.unwrap().0);
    let stream = tls.get_acceptor(Interface::Resp).accept(socket).await.unwrap();
    let mut stream = ClientConnection::Right(Box::new(stream));
    let (mut session, mut client) = handshake.join().unwrap();
    let mut records = Vec::new();
    for text in ["a", "bc"] {
        session.writer().write_all(text.as_bytes()).unwrap();
        session.write_tls(&mut records).unwrap();
    }
    let (first_part, last_part) = records.split_at(records.len() - 1);
    for (part, expected_byte) in [(first_part, b'a'), (last_part, b'b')] {
        client.write_all(part).unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), expected_byte);
        assert!(has_unread_input(&stream).unwrap(), "expected_byte {expected_byte}");
    }
    assert_eq!(stream.read_u8().await.unwrap(), b'c');
    assert!(!has_unread_input(&stream).unwrap());
}

#[tokio::test(start_paused = true)]
async fn unavailable_error_names_both_possible_causes() {
    let mut connection = TestConnection::new();
    let (_, tag, sink) = connection.submit_commands("ONCE booking SET a 1\r\n").await.remove(0);
    sink.send(tag, Response::Refused(Refusal::Unavailable));
    connection.run_connection(Duration::from_secs(1)).await;
    let mut line = String::new();
    connection.client.read_line(&mut line).unwrap();
    assert!(line.starts_with("-UNKNOWN") && line.contains("refused: no majority"), "{line}");
    assert!(line.contains("or the request ID cannot be checked yet"), "{line}");
}

/// A library may have sent each write before, and it reports only the last reply.
#[tokio::test(start_paused = true)]
async fn refusal_without_the_record_of_an_id_does_not_deny_its_effect() {
    let cases = [
        (Refusal::Unavailable, "ONCE x DEL a", "-UNKNOWN"),
        (Refusal::Overloaded, "ONCE x DEL a", "-UNKNOWN"),
        (Refusal::Saturated, "ONCE x DEL a", "-UNKNOWN"),
        (Refusal::Uninitialized, "ONCE x DEL a", "-UNKNOWN"),
        (Refusal::Full("full".into()), "ONCE x DEL a", "-OOM"),
        (Refusal::Unavailable, "DEL a", "-TRYAGAIN"),
        (Refusal::Unavailable, "RESOLVE a x", "-TRYAGAIN"),
    ];
    for (refusal, command, expected) in cases {
        let mut connection = TestConnection::new();
        let (_, tag, sink) = connection.submit_commands(&format!("{command}\r\n")).await.remove(0);
        sink.send(tag, Response::Refused(refusal.clone()));
        connection.run_connection(Duration::from_millis(200)).await;
        assert_eq!(connection.read_error_code(), expected, "{refusal:?} of {command}");
    }
}

/// The first `ONCE` waits behind the read, and the second arrives after its failure. At the lower limit, both are discarded.
#[tokio::test(start_paused = true)]
async fn write_under_once_behind_a_failure_is_unknown() {
    const WRITES: &str = "once x DEL a\r\nDEL a\r\n";
    for max_command_count in [100, 1] {
        let mut connection = TestConnection::with_command_limit(max_command_count);
        let (_, tag, sink) =
            connection.submit_commands(&format!("GET a\r\n{WRITES}")).await.remove(0);
        connection.shutdown.cancel();
        connection.run_connection(Duration::from_millis(10)).await;
        sink.send(tag, Response::Refused(Refusal::Unavailable));
        connection.run_connection(Duration::from_millis(10)).await;
        assert!(connection.submit_commands(WRITES).await.is_empty());
        connection.run_connection(Duration::from_millis(200)).await;
        assert_eq!(
            [(); 5].map(|()| connection.read_error_code()),
            ["-TRYAGAIN", "-UNKNOWN", "-TRYAGAIN", "-UNKNOWN", "-TRYAGAIN"],
            "max_command_count {max_command_count}"
        );
    }
}

/// An expected failure: a connection that many callers share may never pause, so the first gap after 1 s ends a pipeline.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the later write runs before the resend")]
async fn pipeline_of_over_a_second_runs_no_write_behind_a_failed_one() {
    let mut connection = TestConnection::new();
    let (_, tag, sink) = connection.submit_commands("SET a 1\r\n").await.remove(0);
    sink.send(tag, Response::Refused(Refusal::Unavailable));
    for index in 2..30 {
        connection.run_connection(Duration::from_millis(40)).await;
        let requests = connection.submit_commands(&format!("SET a {index}\r\n")).await;
        assert!(requests.is_empty(), "the later write runs before the resend: index {index}");
    }
}

/// Buffers `SET hot 1`, `separator`, `write_count` writes of distinct keys and `DEL hot`, and answers every request but the first.
/// Asserts that the connection consumes all input within its limits, and that `DEL` and the replies wait for the first request.
fn assert_input_is_consumed_behind_unanswered_write(separator: &str, write_count: usize) {
    let state = create_listener_state(NodeHandle::create_without_core());
    let memory = state.context.node.get_memory_budget().create_account();
    let mut connection = Connection::new(&state, create_activity(), Some(1), &memory);
    let writes: String = (0..write_count).map(|index| format!("SET {index} 1\r\n")).collect();
    let commands = format!("SET hot 1\r\n{separator}{writes}DEL hot\r\n");
    connection.input.extend_from_slice(commands.as_bytes());
    let (now, last_tag) = (Instant::now(), commands.lines().count() as u64 - 1);
    let take_tags = |connection: &mut Connection| -> Vec<u64> {
        connection.process_commands(now);
        connection.pipeline.take_requests(0).into_iter().map(|(tag, _)| tag).collect()
    };
    let max_request_count = state.context.limits.max_requests_per_connection;
    // A reply can count for more than the command that it replaces.
    let max_size = MAX_CONNECTION_SIZE + max_request_count * size_of::<Reply>();
    loop {
        let tags = take_tags(&mut connection);
        assert!(tags.len() <= max_request_count);
        assert!(connection.pipeline.get_size() < max_size);
        assert!(!tags.contains(&last_tag), "DEL is submitted before the response to SET");
        if tags.is_empty() {
            break;
        }
        let responses = tags.into_iter().filter(|&tag| tag != 0).map(|tag| (tag, APPLIED));
        connection.handle_responses(responses.collect());
    }
    assert!(connection.input.is_empty(), "input is not consumed: {} bytes", connection.input.len());
    assert_eq!(connection.output.get_size(), 0);
    connection.handle_responses(vec![(0, APPLIED)]);
    assert_eq!(take_tags(&mut connection), [last_tag]);
    connection.handle_responses(vec![(last_tag, APPLIED)]);
    assert!(take_tags(&mut connection).is_empty());
    let mut replies = Vec::new();
    while connection.output.get_size() > 0 {
        connection.output.write_part(&mut replies).now_or_never().unwrap().unwrap();
    }
    assert!(replies == ("+OK\r\n".repeat(write_count + 1) + ":1\r\n").as_bytes());
}

/// redis-py sends its whole pipeline again if a write to its socket blocks for 5 s.
#[tokio::test]
async fn replies_behind_an_unanswered_write_do_not_count_as_requests() {
    assert_input_is_consumed_behind_unanswered_write("", 100_000);
}

/// An expected failure: the waiting replies reach `MAX_CONNECTION_SIZE`.
#[tokio::test]
#[should_panic(expected = "input is not consumed")]
async fn input_above_the_size_limit_is_consumed_behind_an_unanswered_write() {
    assert_input_is_consumed_behind_unanswered_write("", 300_000);
}

/// An expected failure: no command is admitted behind an unanswered scan.
#[tokio::test]
#[should_panic(expected = "input is not consumed")]
async fn input_after_a_scan_is_consumed_behind_an_unanswered_write() {
    assert_input_is_consumed_behind_unanswered_write("SCAN 0\r\n", 100_000);
}

/// Buffers `SET hot 1` and `write_count` writes of distinct keys, and answers every request but the first until none is submitted.
fn run_writes_behind_unanswered_write(connection: &mut Connection, write_count: usize) {
    let writes: String = (0..write_count).map(|index| format!("SET {index} 1\r\n")).collect();
    connection.input.extend_from_slice(format!("SET hot 1\r\n{writes}").as_bytes());
    let now = Instant::now();
    loop {
        connection.process_commands(now);
        let requests = connection.pipeline.take_requests(0);
        if requests.is_empty() {
            return;
        }
        let tags = requests.into_iter().map(|(tag, _)| tag).filter(|&tag| tag != 0);
        connection.handle_responses(tags.map(|tag| (tag, APPLIED)).collect());
    }
}

/// The budgets are those of `max_data_bytes` 512 MiB and of the default settings.
#[tokio::test]
async fn waiting_replies_leave_shared_memory_for_another_pipeline() {
    let state = create_listener_state(NodeHandle::create_without_core());
    for (budget_bytes, loader_count) in [(64 << 20, 5), (256 << 20, 14)] {
        let budget = MemoryBudget::new(budget_bytes);
        let accounts: Vec<_> = (0..=loader_count).map(|_| budget.create_account()).collect();
        let create_connection =
            |memory| Connection::new(&state, create_activity(), Some(1), memory);
        let mut connections: Vec<_> = accounts.iter().map(create_connection).collect();
        let (connection, loaders) = connections.split_last_mut().unwrap();
        for loader in loaders {
            run_writes_behind_unanswered_write(loader, 150_000);
        }
        run_writes_behind_unanswered_write(connection, 30_000);
        assert!(
            connection.input.is_empty(),
            "input is not consumed: {} bytes, with {} of {budget_bytes} shared bytes in use",
            connection.input.len(),
            budget.get_used_bytes()
        );
    }
}

/// An expected failure: the waiting replies reach a quarter of the budget, and then count as requests.
#[tokio::test]
#[should_panic(expected = "input is not consumed")]
async fn input_above_a_quarter_of_the_budget_is_consumed_behind_an_unanswered_write() {
    let state = create_listener_state(NodeHandle::create_without_core());
    let memory = MemoryBudget::new(64 << 20).create_account();
    let mut connection = Connection::new(&state, create_activity(), Some(1), &memory);
    run_writes_behind_unanswered_write(&mut connection, 100_000);
    assert!(connection.input.is_empty(), "input is not consumed: {} bytes", connection.input.len());
}

/// An expected failure: the waiting replies that count as requests fill the budget of `max_data_bytes` 512 MiB.
#[tokio::test]
#[should_panic(expected = "the small pipeline is not consumed")]
async fn small_pipeline_is_consumed_beside_many_large_ones() {
    const LOADER_COUNT: usize = 10;
    let state = create_listener_state(NodeHandle::create_without_core());
    let budget = MemoryBudget::new(64 << 20);
    let accounts: Vec<_> = (0..=LOADER_COUNT).map(|_| budget.create_account()).collect();
    let create_connection = |memory| Connection::new(&state, create_activity(), Some(1), memory);
    let mut connections: Vec<_> = accounts.iter().map(create_connection).collect();
    let (connection, loaders) = connections.split_last_mut().unwrap();
    for loader in loaders {
        run_writes_behind_unanswered_write(loader, 150_000);
    }
    run_writes_behind_unanswered_write(connection, 30_000);
    assert!(
        connection.input.is_empty(),
        "the small pipeline is not consumed: {} bytes, with {} shared bytes in use",
        connection.input.len(),
        budget.get_used_bytes()
    );
}
