//! Polls one connection step by step, on a paused clock. The test supplies the node's responses.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use epochkv_frontend::FrontendContext;
use epochkv_frontend::connection_table::ConnectionTable;
use epochkv_kv::{Operation, ScanPage, WriteResult, WriteStatus};
use epochkv_node::Refusal;
use epochkv_runtime::{MemoryBudget, ResponseSink};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio_util::sync::CancellationToken;

use super::super::reply::Version;
use super::*;

const SOCKET_TIMEOUT: Duration = Duration::from_secs(30);
const REFUSED_WRITE: &str = "-UNKNOWN refused";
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
    node.set_cluster_version(ClusterVersion::LATEST);
    let context = FrontendContext { node, ..FrontendContext::create_without_core() };
    ListenerState::new(context)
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

    fn has_unread_reply(&self) -> bool {
        !self.client.buffer().is_empty()
            || rustix::io::ioctl_fionread(self.client.get_ref()).unwrap() > 0
    }

    fn read_line(&mut self) -> String {
        let mut line = String::new();
        self.client.read_line(&mut line).expect("the connection has sent a reply");
        line
    }

    /// Returns [`REFUSED_WRITE`] for a write whose attempt had no effect.
    fn read_error_code(&mut self) -> String {
        let line = self.read_line();
        let suffix = if line.contains("This one was refused: ") { " refused" } else { "" };
        line.split(' ').next().unwrap().to_owned() + suffix
    }
}

/// The second write of `a` reaches the node after 2 s, so the node's own timeout would end it after 6 s.
#[tokio::test(start_paused = true)]
async fn request_timeout_counts_from_the_arrival_of_a_command() {
    let mut connection = TestConnection::new();
    let (_, tag, sink) = connection.submit_commands("SET a 1\r\n").await.remove(0);
    assert!(connection.submit_commands("SET a 2\r\nGET a\r\nSCAN 0\r\nDEL b\r\n").await.is_empty());
    connection.run_connection(Duration::from_secs(2)).await;
    sink.send(tag, APPLIED);
    connection.run_connection(Duration::from_millis(620)).await;
    assert_eq!(connection.read_line(), "+OK\r\n");
    assert!(!connection.has_unread_reply());
    let (Request::Write(write), tag, sink) = connection.node.take_requests().remove(0) else {
        panic!("the request must be a write");
    };
    connection.run_connection(Duration::from_millis(200)).await;
    let expected_codes = ["-UNKNOWN", "-UNAVAILABLE", "-UNAVAILABLE", REFUSED_WRITE];
    assert_eq!([(); 4].map(|()| connection.read_error_code()), expected_codes);
    assert!(connection.node.take_requests().is_empty());

    // The write that is still at the node is resolved first, and its late response answers no command.
    let resolution = Request::Write(Command { operation: Operation::Resolve, ..write });
    assert_eq!(connection.submit_commands("SET a 3\r\n").await[0].0, resolution);
    sink.send(tag, APPLIED);
    connection.run_connection(Duration::from_millis(200)).await;
    assert!(!connection.has_unread_reply());
}

/// go-redis before 9.22 resends a whole pipeline after 3 s.
#[tokio::test(start_paused = true)]
async fn only_a_pipeline_that_is_unsafe_to_resend_fails_within_3_s() {
    let mut connection = TestConnection::new();
    for (commands, timeout_ms) in
        [("GET a\r\nSET b 1\r\n", 2_800), ("GET c\r\nONCE id SET d 1\r\n", 4_130)]
    {
        connection.submit_commands(commands).await;
        connection.run_connection(Duration::from_millis(timeout_ms - 100)).await;
        assert!(!connection.has_unread_reply(), "{commands}");
        connection.run_connection(Duration::from_millis(100)).await;
        assert_eq!([(); 2].map(|()| connection.read_error_code()), ["-UNAVAILABLE", "-UNKNOWN"]);
    }
}

/// A new connection admits 128 reads at once. go-redis has one timeout for all replies, and would apply the write again.
#[tokio::test(start_paused = true)]
async fn pipeline_above_the_read_limit_fails_within_3_s() {
    let reads: String = (0..600).map(|index| format!("GET {index}\r\n")).collect();
    for commands in [format!("SET a 1\r\n{reads}"), format!("{reads}SET a 1\r\n")] {
        for is_refused in [false, true] {
            let mut connection = TestConnection::new();
            let requests = connection.submit_commands(&commands).await;
            connection.run_connection(Duration::from_millis(2_500)).await;
            for (_, tag, sink) in requests.iter().filter(|_| is_refused) {
                sink.send(*tag, Response::Refused(Refusal::Unavailable));
            }
            connection.run_connection(Duration::from_millis(400)).await;
            if !is_refused && commands.starts_with("GET") {
                // The write is unread while the first reads have their whole timeout. The client may have resent it by then.
                connection.run_connection(Duration::from_millis(1_400)).await;
                let requests = connection.node.take_requests();
                assert!(requests.iter().all(|(request, ..)| request.find_written_key().is_none()));
            }
            for command in commands.lines() {
                assert!(connection.has_unread_reply(), "{command}, is_refused {is_refused}");
                assert!(connection.read_error_code().starts_with("-UN"));
            }

            connection.node.take_requests();
            connection.submit_commands("SET b 1\r\n").await;
            connection.run_connection(Duration::from_millis(2_600)).await;
            assert!(!connection.has_unread_reply(), "a later command must have its own timeout");
        }
    }
}

/// The client sends the next write before or after it has read the error, or an hour later.
#[tokio::test(start_paused = true)]
async fn unknown_write_is_cancelled_before_the_next_one_after_any_pause() {
    for command in ["SET a 1\r\n", "ONCE id SET a 1\r\n", "SET a 0\r\nSET a 1\r\n"] {
        for pause_ms in [10, 200, 2_000, 3_600_000] {
            let mut connection = TestConnection::new();
            let (request, tag, sink) = connection.submit_commands(command).await.remove(0);
            let request_id = match request {
                Request::Write(command) => command.request_id,
                Request::Batch(mut batch) => batch.steps.remove(0).request_id,
                _ => panic!("{request:?} is no write"),
            };
            assert_ne!(request_id, "id", "the client's retry must stay possible");
            sink.send(tag, Response::Unknown);
            connection.run_connection(Duration::from_millis(pause_ms)).await;
            let requests = connection.submit_commands("SET a 2\r\n").await;
            let expected = Request::Write(Command {
                key: "a".into(),
                request_id,
                operation: Operation::Resolve,
            });
            assert!(
                requests.iter().map(|(request, ..)| request).eq([&expected]),
                "{command}, pause_ms {pause_ms}"
            );
        }
    }
}

/// A client resends the commands without a reply first, so they would precede its repetition of the failed one.
#[tokio::test(start_paused = true)]
async fn shutdown_does_not_separate_the_errors_of_a_key() {
    let reads: String = (0..200).map(|index| format!("GET {index}\r\n")).collect();
    for blocking_commands in ["SCAN 0\r\n", &reads] {
        let mut connection = TestConnection::new();
        let commands = format!("SET a 1\r\n{blocking_commands}SET a 2\r\nSET b 1\r\n");
        let mut requests = connection.submit_commands(&commands).await;
        connection.shutdown.cancel();
        connection.run_connection(Duration::from_millis(10)).await;
        while !requests.is_empty() {
            for (request, tag, sink) in requests {
                assert!(
                    tag == 0 || request.find_written_key().is_none_or(|key| key != "a"),
                    "{request:?}"
                );
                sink.send(tag, Response::Refused(Refusal::Unavailable));
            }
            connection.run_connection(Duration::from_millis(10)).await;
            requests = connection.node.take_requests();
        }
        for command in commands.lines() {
            let expected = if command.starts_with("SET") { REFUSED_WRITE } else { "-UNAVAILABLE" };
            assert_eq!(connection.read_error_code(), expected, "{command}");
        }
        assert_eq!(connection.read_error_code(), "", "the connection is closed");
    }
}

/// The writes beyond `max_command_count` are still in the input buffer when the first ones fail.
#[tokio::test(start_paused = true)]
async fn shutdown_refuses_the_writes_of_a_failed_key_above_the_command_limit() {
    for max_command_count in [100, 2, 1] {
        let mut connection = TestConnection::with_command_limit(max_command_count);
        let commands = format!("SET a 0\r\n{}", "ONCE x DEL a\r\nDEL a\r\n".repeat(5));
        let (_, tag, sink) = connection.submit_commands(&commands).await.remove(0);
        connection.shutdown.cancel();
        connection.run_connection(Duration::from_millis(10)).await;
        sink.send(tag, Response::Refused(Refusal::Unavailable));
        connection.run_connection(Duration::from_millis(200)).await;
        assert!(
            connection.node.take_requests().is_empty(),
            "max_command_count {max_command_count}"
        );
        let codes = [(); 11].map(|()| connection.read_error_code());
        assert_eq!(codes, [REFUSED_WRITE; 11], "max_command_count {max_command_count}");
        assert_eq!(connection.read_error_code(), "", "the connection is closed");
    }
}

/// A partial command is always buffered, as on a connection that many callers share.
#[tokio::test(start_paused = true)]
async fn key_is_usable_after_a_failure_although_the_input_is_never_empty() {
    let mut connection = TestConnection::new();
    let mut requests = connection.submit_commands("SET a 1\r\nSET a").await;
    for _ in 0..3 {
        let (_, tag, sink) = requests.pop().expect("the next write reaches the node");
        sink.send(tag, Response::Refused(Refusal::Unavailable));
        connection.run_connection(Duration::from_millis(10)).await;
        assert!(connection.has_unread_reply(), "the error does not wait for the partial command");
        assert_eq!(connection.read_error_code(), REFUSED_WRITE);
        requests = connection.submit_commands(" 1\r\nSET a").await;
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
    assert!(!connection.node.take_requests().is_empty(), "no resolution runs in the background");
    assert_eq!(connection.submit_commands("GET a\r\n").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn connection_without_memory_for_unresolved_ids_closes_and_cancels_none() {
    let mut connection = TestConnection::new();
    for index in 0..200 {
        let command = format!("ONCE id MSET a{index} 1 b{index} 1\r\n");
        let (_, tag, sink) = connection.submit_commands(&command).await.remove(0);
        sink.send(tag, Response::Unknown);
        connection.run_connection(Duration::from_millis(10)).await;
        assert_eq!(connection.read_error_code(), "-UNKNOWN");
    }
    connection.run_connection(3 * STALL_TIMEOUT).await;
    assert!(!connection.has_unread_reply() && connection.node.take_requests().is_empty());
    let other_memory = connection.node.get_memory_budget().create_account();
    let _charge = other_memory.create_charge(other_memory.get_free_bytes(), Awaited::Node);
    let result = timeout(3 * STALL_TIMEOUT, &mut connection.future).await;
    assert!(result.is_ok(), "the connection stays open");
    assert!(connection.node.take_requests().is_empty());
}

/// Returns the reply codes of `commands`, which are sent at once, and the time until the last. Each round trip takes 300 ms.
async fn run_pipeline(connection: &mut TestConnection, commands: &str) -> (Vec<String>, Duration) {
    let (start_time, mut codes) = (get_time(), Vec::new());
    let mut requests = connection.submit_commands(commands).await;
    while codes.len() < commands.lines().count() {
        connection.run_connection(Duration::from_millis(280)).await;
        for (request, tag, sink) in requests {
            let response = match request {
                Request::Get(_) => Response::Get(epochkv_kv::ReadResult::new(None, 0)),
                Request::Batch(_) => {
                    Response::Batch(vec![APPLIED.get_write_results()[0].clone(); 2])
                }
                _ => APPLIED,
            };
            sink.send(tag, response);
        }
        connection.run_connection(Duration::from_millis(20)).await;
        requests = connection.node.take_requests();
        while connection.has_unread_reply() {
            codes.push(connection.read_error_code().trim_end().to_owned());
        }
    }
    (codes, get_time() - start_time)
}

#[tokio::test(start_paused = true)]
async fn long_pipeline_of_go_redis_with_a_write_without_an_id_is_answered_within_3_s() {
    let repeat_command = |format: fn(usize) -> String| (0..150).map(format).collect::<String>();
    let writes = repeat_command(|index| format!("SET {index} 1\r\n"));
    let reads = repeat_command(|index| format!("GET {index}\r\n"));
    let writes_under_once = repeat_command(|index| format!("ONCE id SET {index} 1\r\n"));
    for (library, commands, is_cut_off) in [
        ("go-redis(,go1.24.1)", writes.clone(), true),
        ("go-redis(,go1.24.1)", format!("SET a 1\r\n{reads}"), true),
        ("go-redis(,go1.24.1)", writes_under_once, false),
        ("redis-py", writes, false),
    ] {
        let mut connection = TestConnection::with_command_limit(10);
        run_pipeline(&mut connection, &format!("CLIENT SETINFO LIB-NAME {library}\r\n")).await;
        let (codes, duration) = run_pipeline(&mut connection, &commands).await;
        let success_count = codes.partition_point(|code| !code.starts_with('-'));
        assert_eq!(duration < Duration::from_secs(3), is_cut_off, "{library}: {duration:?}");
        assert!(success_count >= if is_cut_off { 60 } else { codes.len() }, "{codes:?}");
        let is_refusal = |code: &String| code == REFUSED_WRITE || code == "-UNAVAILABLE";
        assert!(codes[success_count..].iter().all(is_refusal), "{codes:?}");

        connection.run_connection(Duration::from_secs(1)).await;
        for _ in 0..15 {
            assert_eq!(run_pipeline(&mut connection, "SET a 2\r\n").await.0, ["+OK"]);
        }
    }
}

/// The first part ends between two commands, and is answered before the second one arrives.
#[tokio::test(start_paused = true)]
async fn pause_in_a_pipeline_of_go_redis_keeps_its_write_without_an_id() {
    let mut connection = TestConnection::with_command_limit(10);
    run_pipeline(&mut connection, "CLIENT SETINFO LIB-NAME go-redis\r\n").await;
    let reads: String = (0..150).map(|index| format!("GET {index}\r\n")).collect();
    let (_, first_duration) = run_pipeline(&mut connection, "SET a 1\r\n").await;
    let (_, second_duration) = run_pipeline(&mut connection, "GET a\r\n").await;
    let duration = first_duration + second_duration + run_pipeline(&mut connection, &reads).await.1;
    assert!(duration < Duration::from_secs(3), "go-redis resends after {duration:?}");

    // Both timeouts of the write's pipeline have passed by then.
    connection.run_connection(Duration::from_secs(4)).await;
    let (codes, _) = run_pipeline(&mut connection, &reads).await;
    assert!(codes.iter().all(|code| code == "$-1"), "{codes:?}");
}

#[tokio::test(start_paused = true)]
async fn stalled_read_after_a_pause_in_a_pipeline_of_go_redis_fails_within_3_s() {
    let mut connection = TestConnection::new();
    run_pipeline(&mut connection, "CLIENT SETINFO LIB-NAME go-redis\r\nSET a 1\r\n").await;
    let _unanswered_requests = connection.submit_commands("GET b\r\n").await;
    connection.run_connection(Duration::from_millis(2900)).await;
    assert!(connection.has_unread_reply());
    assert_eq!(connection.read_error_code(), "-UNAVAILABLE");
}

#[tokio::test(start_paused = true)]
async fn go_redis_9_is_recognized_without_its_name() {
    let writes: String = (0..150).map(|index| format!("set {index} 1\r\n")).collect();
    for (handshake, is_cut_off) in [
        ("hello 3", true),
        ("hello 2\r\nselect 0\r\nclient setname a", true),
        ("hello 3\r\nping\r\ninfo", true),
        ("hello 3 auth default token", true),
        ("hello 3 AUTH default token", false),
        ("hello 3\r\nclient SETINFO LIB-NAME ioredis", false),
        ("hello 3\r\nselect 0\r\ninfo", false),
        ("auth a b\r\nselect 0", false),
        ("HELLO 3", false),
        ("info\r\nhello 3", false),
    ] {
        let mut connection = TestConnection::with_command_limit(10);
        connection.submit_commands(&format!("{handshake}\r\nclient id\r\nping end\r\n")).await;
        while connection.read_line() != "end\r\n" {}
        let (_, duration) = run_pipeline(&mut connection, &writes).await;
        assert_eq!(duration < Duration::from_secs(3), is_cut_off, "{handshake}: {duration:?}");
    }
}

/// The second part arrives while the first one awaits its reply, so the timeout counts from the first.
#[tokio::test(start_paused = true)]
async fn stalled_pipeline_of_go_redis_9_without_its_name_fails_within_3_s_of_its_first_part() {
    let mut connection = TestConnection::new();
    connection.submit_commands("hello 3\r\nping end\r\n").await;
    while connection.read_line() != "end\r\n" {}
    let (_, tag, sink) = connection.submit_commands("set a 1\r\n").await.remove(0);
    connection.run_connection(Duration::from_millis(800)).await;
    let _unanswered_requests = connection.submit_commands("set b 1\r\n").await;
    sink.send(tag, APPLIED);
    connection.run_connection(Duration::from_millis(10)).await;
    assert_eq!(connection.read_line(), "+OK\r\n");
    connection.run_connection(Duration::from_millis(2100)).await;
    assert!(connection.has_unread_reply(), "go-redis resends the pipeline");
    assert_eq!(connection.read_error_code(), "-UNKNOWN");
}

/// `redis-cli --pipe` sends the commands of a file unchanged.
#[tokio::test(start_paused = true)]
async fn long_bulk_load_in_lower_case_gets_no_refusal() {
    for (first_command, name) in [("set first 1", "set"), ("select 0", "SET")] {
        let mut connection = TestConnection::with_command_limit(10);
        let writes: String = (0..150).map(|index| format!("{name} {index} 1\r\n")).collect();
        let commands = format!("{first_command}\r\n{writes}");
        let (codes, _) = run_pipeline(&mut connection, &commands).await;
        assert_eq!(codes, ["+OK"; 151], "{first_command}");
    }
}

/// Fails unless a long pipeline of the command `name` ends in time, on a connection without a handshake.
async fn assert_unnamed_pipeline_ends_in_time(name: &str) {
    let mut connection = TestConnection::with_command_limit(10);
    let writes: String = (0..150).map(|index| format!("{name} {index} 1\r\n")).collect();
    let (_, duration) = run_pipeline(&mut connection, &writes).await;
    assert!(duration < Duration::from_secs(3), "go-redis resends the pipeline");
}

/// A known issue: go-redis before 9 has no handshake, and looks like a client that streams a bulk load.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "go-redis resends the pipeline")]
async fn long_pipeline_of_go_redis_without_its_name_is_answered_within_3_s() {
    assert_unnamed_pipeline_ends_in_time("set").await;
}

/// The same known issue. `Do` of go-redis keeps the case of a command's name.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "go-redis resends the pipeline")]
async fn long_pipeline_of_go_redis_without_its_name_in_upper_case_is_answered_within_3_s() {
    assert_unnamed_pipeline_ends_in_time("SET").await;
}

/// A known issue: ioredis 6 without a token, its name and its ready check starts like go-redis.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "was refused")]
async fn busy_connection_that_looks_like_go_redis_gets_no_refusal() {
    assert_stream_gets_no_refusal("hello 3").await;
}

/// Fails unless writes succeed for 6 s after `handshake`. Each precedes the reply to the previous one.
async fn assert_stream_gets_no_refusal(handshake: &str) {
    let mut connection = TestConnection::new();
    connection.submit_commands(&format!("{handshake}\r\nping end\r\n")).await;
    while connection.read_line() != "end\r\n" {}
    let mut requests = connection.submit_commands("set first 1\r\n").await;
    for index in 0..20 {
        connection.run_connection(Duration::from_millis(300)).await;
        let next_requests = connection.submit_commands(&format!("set {index} 1\r\n")).await;
        assert_eq!(next_requests.len(), 1, "write {index} was refused");
        let (_, tag, sink) = std::mem::replace(&mut requests, next_requests).remove(0);
        sink.send(tag, APPLIED);
        connection.run_connection(Duration::from_millis(10)).await;
        assert_eq!(connection.read_line(), "+OK\r\n");
    }
}

fn format_go_redis_handshake(version: &str) -> String {
    format!("client setinfo LIB-NAME go-redis(,go1.26)\r\nclient setinfo LIB-VER {version}")
}

/// A known issue: the node cannot distinguish a `FullDuplex` stream from a pipeline on a slow link.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "was refused")]
async fn full_duplex_stream_of_go_redis_gets_no_refusal() {
    assert_stream_gets_no_refusal(&format_go_redis_handshake("9.24.1")).await;
}

/// The pipeline arrives in five parts within 1.7 s, and the node answers no request. With `max_command_count` 4, the last part
/// also blocks the input.
#[tokio::test(start_paused = true)]
async fn stalled_pipeline_of_go_redis_on_a_slow_link_fails_within_3_s_of_its_first_part() {
    const PART_COUNT: usize = 5;
    for version in ["9.7.3", "9.23.0-beta.1", "9.24.1", "10.0.0"] {
        for max_command_count in [100, 4] {
            let mut connection = TestConnection::with_command_limit(max_command_count);
            let handshake = format_go_redis_handshake(version);
            run_pipeline(&mut connection, &format!("{handshake}\r\n")).await;
            let resend_time = get_time() + Duration::from_secs(3);
            let mut unanswered_requests = Vec::new();
            for index in 0..PART_COUNT {
                let command = format!("set {index} 1\r\n");
                unanswered_requests.extend(connection.submit_commands(&command).await);
                connection.run_connection(Duration::from_millis(400)).await;
            }
            connection.run_connection(resend_time - get_time() - Duration::from_millis(100)).await;
            for index in 0..PART_COUNT {
                assert!(
                    connection.has_unread_reply(),
                    "write {index} has no reply: version {version}, max_command_count {max_command_count}"
                );
                assert!(connection.read_line().starts_with("-UNKNOWN "));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "was refused")]
async fn slow_pipeline_of_go_redis_that_cannot_stream_is_cut_off() {
    assert_stream_gets_no_refusal(&format_go_redis_handshake("9.7.3")).await;
}

/// A known issue: the cutoff ends after 3 s, and the stalled remainder blocks the input beyond a `WriteTimeout` of 5 s.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "go-redis resends the pipeline")]
async fn stalled_pipeline_of_go_redis_with_an_upload_of_4_s_is_read_within_5_s() {
    let mut connection = TestConnection::with_command_limit(4);
    run_pipeline(&mut connection, &format!("{}\r\n", format_go_redis_handshake("9.24.1"))).await;
    let resend_time = get_time() + Duration::from_secs(5);
    let mut unanswered_requests = Vec::new();
    for index in 0..36 {
        unanswered_requests.extend(connection.submit_commands(&format!("set {index} 1\r\n")).await);
        connection.run_connection(Duration::from_millis(100)).await;
    }
    connection.run_connection(resend_time - get_time()).await;
    let unread_size = rustix::io::ioctl_fionread(&connection.server_socket).unwrap();
    assert_eq!(unread_size, 0, "go-redis resends the pipeline");
}

/// A known issue: each commit precedes the next part of the upload, so each part counts as a new pipeline. The stall starts after 3.2 s.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "go-redis resends the pipeline: has_stall true")]
async fn upload_of_go_redis_with_fast_commits_is_answered_within_5_s() {
    for has_stall in [false, true] {
        let mut connection = TestConnection::new();
        run_pipeline(&mut connection, &format!("{}\r\n", format_go_redis_handshake("9.24.1")))
            .await;
        let resend_time = get_time() + Duration::from_secs(5);
        let mut unanswered_requests = Vec::new();
        for index in 0..42 {
            let mut requests = connection.submit_commands(&format!("set {index} 1\r\n")).await;
            if has_stall && index >= 32 {
                unanswered_requests.append(&mut requests);
                connection.run_connection(Duration::from_millis(90)).await;
            } else {
                let (_, tag, sink) = requests.remove(0);
                sink.send(tag, APPLIED);
                connection.run_connection(Duration::from_millis(90)).await;
                assert_eq!(connection.read_line(), "+OK\r\n");
            }
        }
        connection.run_connection(resend_time - get_time()).await;
        for _ in &unanswered_requests {
            assert!(
                connection.has_unread_reply(),
                "go-redis resends the pipeline: has_stall {has_stall}"
            );
            connection.read_line();
        }
    }
}

/// Any part may be the last, just before `ReadTimeout`, so a delay of its reply would cause a resend on a healthy cluster.
#[tokio::test(start_paused = true)]
async fn each_part_of_a_cut_off_upload_of_go_redis_is_answered_without_a_delay() {
    let mut connection = TestConnection::with_command_limit(1);
    run_pipeline(&mut connection, &format!("{}\r\n", format_go_redis_handshake("9.24.1"))).await;
    let resend_time = get_time() + Duration::from_secs(5);
    let (_, tag, sink) = connection.submit_commands("set a 1\r\nset b 1\r\n").await.remove(0);
    connection.run_connection(Duration::from_millis(2500)).await;
    sink.send(tag, APPLIED);
    connection.run_connection(Duration::from_millis(390)).await;
    assert_eq!([(); 2].map(|()| connection.read_error_code()), ["+OK\r\n", REFUSED_WRITE]);
    while get_time() < resend_time {
        let requests = connection.submit_commands("set c 1\r\n").await;
        for (_, tag, sink) in &requests {
            sink.send(*tag, APPLIED);
        }
        connection.run_connection(Duration::from_millis(10)).await;
        // The clock stays paused during this read, so it fails if the reply waits for a timer.
        let expected_code = if requests.is_empty() { REFUSED_WRITE } else { "+OK\r\n" };
        assert_eq!(connection.read_error_code(), expected_code);
        connection.run_connection(Duration::from_millis(40)).await;
    }
}

/// go-redis must download the errors within its timeout, over the link that has carried the commands.
#[tokio::test(start_paused = true)]
async fn errors_of_a_long_pipeline_of_go_redis_are_smaller_than_its_commands() {
    const COMMAND_COUNT: usize = 1200;
    let format_command = |index| format!("*3\r\n$3\r\nset\r\n$4\r\n{index:04}\r\n$1\r\n1\r\n");
    let commands: String = (0..COMMAND_COUNT).map(format_command).collect();
    for version in ["9.7.3", "9.24.1"] {
        let mut connection = TestConnection::with_command_limit(10);
        run_pipeline(&mut connection, &format!("{}\r\n", format_go_redis_handshake(version))).await;
        let _unanswered_requests = connection.submit_commands(&commands).await;
        connection.run_connection(Duration::from_millis(2900)).await;
        let replies = Vec::from_iter((0..COMMAND_COUNT).map(|_| connection.read_line()));
        assert!(replies.iter().all(|reply| reply.starts_with("-UNKNOWN ")));
        assert!(replies[10].contains(CUT_OFF), "{}", replies[10]);
        let reply_size = replies.concat().len();
        assert!(reply_size < commands.len(), "{version}: the replies have {reply_size} bytes");

        connection.run_connection(Duration::from_secs(1)).await;
        let _unanswered_requests = connection.submit_commands("set a 1\r\n").await;
        connection.run_connection(Duration::from_millis(2900)).await;
        let reply = connection.read_line();
        assert!(reply.len() > "-UNKNOWN \r\n".len() && !reply.contains(CUT_OFF), "{reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn getex_with_an_invalid_time_fails_only_if_the_key_exists() {
    let mut connection = TestConnection::new();
    for (time, value, expected) in [
        ("-1", None, "$-1"),
        ("x", None, "$-1"),
        ("0", Some("a"), "-ERR invalid expire time in 'getex' command"),
        ("x", Some("a"), "-ERR value is not an integer or out of range"),
    ] {
        let requests = connection.submit_commands(&format!("GETEX a EX {time}\r\n")).await;
        let [(Request::Get(_), tag, sink)] = &requests[..] else { panic!("{time} has no read") };
        sink.send(*tag, Response::Get(epochkv_kv::ReadResult::new(value.map(Bytes::from), 0)));
        connection.run_connection(Duration::from_millis(10)).await;
        assert_eq!(connection.read_line().trim_end(), expected);
    }
}

/// No server can prevent this, because the pause looks like the time between two pipelines.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "go-redis resends the pipeline")]
async fn long_pipeline_of_go_redis_with_a_pause_of_1_s_is_answered_within_3_s() {
    let mut connection = TestConnection::with_command_limit(10);
    run_pipeline(&mut connection, "CLIENT SETINFO LIB-NAME go-redis\r\n").await;
    let start_time = get_time();
    run_pipeline(&mut connection, "set a 1\r\n").await;
    connection.run_connection(Duration::from_secs(1)).await;
    let reads: String = (0..150).map(|index| format!("get {index}\r\n")).collect();
    run_pipeline(&mut connection, &reads).await;
    assert!(get_time() - start_time < Duration::from_secs(3), "go-redis resends the pipeline");
}

/// redis-py returns the connection to its pool without `UNWATCH`. A client that may not have awaited its `WATCH` stays guarded.
#[tokio::test(start_paused = true)]
async fn failed_watch_of_redis_py_does_not_guard_the_next_transaction() {
    for (library, awaits_reply, is_guarded) in
        [("redis-py", true, false), ("redis-py", false, true), ("ioredis", true, true)]
    {
        let mut connection = TestConnection::new();
        run_pipeline(&mut connection, &format!("CLIENT SETINFO LIB-NAME {library}\r\n")).await;
        let (_, tag, sink) = connection.submit_commands("WATCH a\r\n").await.remove(0);
        if !awaits_reply {
            connection.send_commands("MULTI\r\n");
        }
        sink.send(tag, Response::Refused(Refusal::Unavailable));
        connection.run_connection(Duration::from_millis(10)).await;
        assert_eq!(connection.read_error_code(), "-UNAVAILABLE");
        let start = if awaits_reply { "MULTI\r\n" } else { "" };
        let requests = connection.submit_commands(&format!("{start}SET b 1\r\nEXEC\r\n")).await;
        let [(Request::Transaction(transaction), ..)] = &requests[..] else { unreachable!() };
        assert_eq!(!transaction.has_one_key(), is_guarded, "{library}, {awaits_reply}");
    }
}

/// A known issue: redis-py before 5 sends no name, and looks like a client that has not awaited its `WATCH`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the failed WATCH guards the transaction")]
async fn failed_watch_of_redis_py_4_does_not_guard_the_next_transaction() {
    let mut connection = TestConnection::new();
    let (_, tag, sink) = connection.submit_commands("WATCH a\r\n").await.remove(0);
    sink.send(tag, Response::Refused(Refusal::Unavailable));
    connection.run_connection(Duration::from_millis(10)).await;
    assert_eq!(connection.read_error_code(), "-UNAVAILABLE");
    let requests = connection.submit_commands("MULTI\r\nSET b 1\r\nEXEC\r\n").await;
    let [(Request::Transaction(transaction), ..)] = &requests[..] else { unreachable!() };
    assert!(transaction.has_one_key(), "the failed WATCH guards the transaction");
}

/// A known issue: to keep their order, transactions that write a common key reach the node one at a time.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "has_common_key true")]
async fn concurrent_transactions_of_one_connection_share_a_round_trip() {
    const TRANSACTION_COUNT: usize = 100;
    for has_common_key in [false, true] {
        let format_transaction = |index| {
            let leg_index = if has_common_key { 0 } else { index };
            format!(
                "MULTI\r\nDECR leg/{leg_index}\r\nSET booking/{index} 1\r\nONCE {index} EXEC\r\n"
            )
        };
        let commands: String = (0..TRANSACTION_COUNT).map(format_transaction).collect();
        let requests = TestConnection::new().submit_commands(&commands).await;
        assert_eq!(requests.len(), TRANSACTION_COUNT, "has_common_key {has_common_key}");
    }
}

/// go-redis has sent the pipeline again by then.
#[tokio::test(start_paused = true)]
async fn write_without_an_id_behind_slow_reads_of_go_redis_is_refused() {
    let mut connection = TestConnection::with_command_limit(10);
    run_pipeline(&mut connection, "CLIENT SETINFO LIB-NAME go-redis\r\n").await;
    let reads: String = (0..150).map(|index| format!("GET {index}\r\n")).collect();
    let (codes, _) = run_pipeline(&mut connection, &format!("{reads}SET a 1\r\n")).await;
    assert_eq!(codes.last().unwrap(), REFUSED_WRITE);
}

#[tokio::test]
async fn discarded_command_decides_whether_later_commands_execute() {
    let state = create_listener_state(NodeHandle::create_without_core());
    let memory = state.context.node.get_memory_budget().create_account();
    let mut connection = Connection::new(&state, create_activity(), Some(1), &memory);
    connection.session.refresh_grant();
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

/// Overload can discard any one command of a transaction.
#[tokio::test]
async fn transaction_with_a_discarded_command_executes_nothing_and_ends() {
    let state = create_listener_state(NodeHandle::create_without_core());
    let memory = state.context.node.get_memory_budget().create_account();
    for last_command in ["EXEC", "COMMIT", "ONCE id EXEC"] {
        let commands = ["WATCH w", "MULTI", "SET a 1", "SET b 1", last_command];
        for discarded_index in 0..=commands.len() {
            let mut connection = Connection::new(&state, create_activity(), Some(1), &memory);
            connection.session.refresh_grant();
            let mut write_count = 0;
            for (index, command) in commands.iter().enumerate() {
                connection.input.extend(format!("{command}\r\n").bytes());
                if index == discarded_index {
                    connection.refuse_input();
                } else if let Some(Action::Submit(task)) = connection.decode_action() {
                    write_count += usize::from(task.is_write());
                }
            }
            let case = format!("{last_command}, discarded_index {discarded_index}");
            assert_eq!(write_count, usize::from(discarded_index == commands.len()), "{case}");
            let action = connection.session.handle_command(&["SET".into(), "a".into(), "1".into()]);
            assert!(matches!(action, Action::Submit(_)), "{case}: {action:?}");
            assert_eq!(connection.session.get_size(), 0, "{case}");
        }
    }
}

#[tokio::test]
async fn open_transaction_stays_within_the_allowance_without_shared_memory() {
    let state = create_listener_state(NodeHandle::create_without_core());
    let other_memory = state.context.node.get_memory_budget().create_account();
    let _charge = other_memory.create_charge(other_memory.get_free_bytes(), Awaited::Node);
    let memory = state.context.node.get_memory_budget().create_account();
    let mut connection = Connection::new(&state, create_activity(), Some(1), &memory);
    let write = format!("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$10000\r\n{}\r\n", "v".repeat(10_000));
    for command in ["MULTI\r\n"].into_iter().chain([write.as_str(); 100]).chain(["EXEC\r\n"]) {
        connection.input.extend(command.bytes());
        connection.process_commands(Instant::now());
        assert!(connection.session.get_size() <= CONNECTION_ALLOWANCE);
    }
    let mut replies = Vec::new();
    connection.output.write_part(&mut replies).now_or_never().unwrap().unwrap();
    let reply = replies.lines().last().unwrap().unwrap();
    assert!(reply.starts_with("-UNKNOWN") && reply.contains("This one was refused"), "{reply}");
}

/// A library may have sent the transaction before, and it reports only the last reply to `EXEC`.
#[tokio::test]
async fn transaction_with_a_discarded_command_does_not_deny_an_earlier_effect() {
    let state = create_listener_state(NodeHandle::create_without_core());
    let memory = state.context.node.get_memory_budget().create_account();
    let commands = ["MULTI", "GET a", "UNWATCH", "SET a 1", "ONCE id EXEC"];
    for discarded_index in 0..commands.len() - 1 {
        let mut connection = Connection::new(&state, create_activity(), Some(1), &memory);
        connection.session.refresh_grant();
        let mut action = None;
        for (index, command) in commands.iter().enumerate() {
            connection.input.extend(format!("{command}\r\n").bytes());
            if index == discarded_index {
                connection.refuse_input();
            }
            action = connection.decode_action();
        }
        assert!(
            matches!(&action, Some(Action::Reply(reply)) if reply.is_failure()),
            "discarded_index {discarded_index}: {action:?}"
        );
    }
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
        (Refusal::Unavailable, "ONCE x DEL a", REFUSED_WRITE),
        (Refusal::Overloaded, "ONCE x DEL a", REFUSED_WRITE),
        (Refusal::Saturated, "ONCE x DEL a", REFUSED_WRITE),
        (Refusal::Uninitialized, "ONCE x DEL a", REFUSED_WRITE),
        (Refusal::Full("full".into()), "ONCE x DEL a", REFUSED_WRITE),
        (Refusal::Full("full".into()), "DEL a", REFUSED_WRITE),
        (Refusal::Unavailable, "DEL a", REFUSED_WRITE),
        (Refusal::Unavailable, "RESOLVE a x", REFUSED_WRITE),
        (Refusal::Unavailable, "GET a", "-UNAVAILABLE"),
        (Refusal::Overloaded, "SCAN 0", "-UNAVAILABLE"),
    ];
    for (refusal, command, expected) in cases {
        let mut connection = TestConnection::new();
        let mut requests = connection.submit_commands(&format!("{command}\r\n")).await;
        while let Some((_, tag, sink)) = requests.pop() {
            sink.send(tag, Response::Refused(refusal.clone()));
            connection.run_connection(Duration::from_millis(10)).await;
            requests = connection.node.take_requests();
        }
        assert_eq!(connection.read_error_code(), expected, "{refusal:?} of {command}");
    }
}

/// Sends a pipeline of `repetition_count` times 4 kB without reading, while the node answers nothing. Asserts that the
/// connection reads a third of a full send buffer within each 5 s, after which redis-py would send the pipeline again.
async fn assert_sender_does_not_time_out(mut connection: TestConnection, repetition_count: usize) {
    const STEP_DURATION: Duration = Duration::from_millis(100);
    let commands = format!("SET a {}\r\nONCE id DEL b\r\nGET c\r\n", "v".repeat(4_000));
    let input = commands.repeat(repetition_count).into_bytes();
    connection.client.get_ref().set_nonblocking(true).unwrap();
    let (mut sent_size, mut woken_size, mut blocked_duration) = (0, 0, Duration::ZERO);
    while sent_size < input.len() {
        while let Ok(size @ 1..) = connection.client.get_mut().write(&input[sent_size..]) {
            sent_size += size;
        }
        if sent_size >= woken_size + (4 << 20) / 3 {
            (woken_size, blocked_duration) = (sent_size, Duration::ZERO);
        }
        assert!(blocked_duration < Duration::from_secs(5), "blocked at sent_size {sent_size}");
        connection.run_connection(STEP_DURATION).await;
        blocked_duration += STEP_DURATION;
    }
    let mut replies = Vec::new();
    for _ in 0..1_000 {
        connection.run_connection(STEP_DURATION * 10).await;
        for (_, tag, sink) in connection.node.take_requests() {
            sink.send(tag, Response::Refused(Refusal::Unavailable));
        }
        _ = connection.client.read_to_end(&mut replies);
        if replies.lines().count() == 3 * repetition_count {
            break;
        }
    }
    let codes =
        str::from_utf8(&replies).unwrap().lines().map(|line| line.split(' ').next().unwrap());
    assert!(codes.eq(["-UNKNOWN", "-UNKNOWN", "-UNAVAILABLE"].repeat(repetition_count)));
}

#[tokio::test(start_paused = true)]
async fn pipeline_above_the_limits_of_its_connection_does_not_block_the_sender() {
    for max_command_count in [10, 32_768] {
        let connection = TestConnection::with_command_limit(max_command_count);
        assert_sender_does_not_time_out(connection, 4_000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn full_client_buffers_do_not_block_the_sender_of_a_pipeline() {
    let connection = TestConnection::new();
    let other_memory = connection.node.get_memory_budget().create_account();
    let _charge = other_memory.create_charge(other_memory.get_free_bytes(), Awaited::Node);
    assert_sender_does_not_time_out(connection, 4_000).await;
}

/// A short pause can be inside the pipeline of the write.
#[tokio::test(start_paused = true)]
async fn input_after_a_write_without_an_id_and_a_short_pause_has_a_deadline() {
    for (pause_ms, has_deadline) in [(100, true), (7_000, false)] {
        let mut connection = TestConnection::with_command_limit(1);
        run_pipeline(&mut connection, "SET a 1\r\n").await;
        connection.run_connection(Duration::from_millis(pause_ms)).await;
        connection.send_commands(&format!("GET {}\r\n", "k".repeat(900)).repeat(50));
        for _ in 0..5 {
            connection.run_connection(Duration::from_secs(1)).await;
            for (_, tag, sink) in connection.node.take_requests() {
                sink.send(tag, Response::Get(epochkv_kv::ReadResult::new(None, 0)));
            }
        }
        let unread_size = rustix::io::ioctl_fionread(&connection.server_socket).unwrap();
        assert_eq!(unread_size == 0, has_deadline, "pause_ms {pause_ms}: {unread_size}");
    }
}

#[tokio::test(start_paused = true)]
async fn input_that_is_safe_to_resend_waits_without_a_deadline() {
    let mut connection = TestConnection::with_command_limit(1);
    let command = format!("ONCE id SET a {}\r\n", "v".repeat(900));
    connection.node.set_cluster_version(ClusterVersion::V4);
    connection.client.get_mut().write_all(command.repeat(100).as_bytes()).unwrap();
    for _ in 0..100 {
        connection.run_connection(Duration::from_secs(3)).await;
        let (_, tag, sink) = connection.node.take_requests().remove(0);
        sink.send(tag, APPLIED);
    }
    connection.run_connection(Duration::from_millis(10)).await;
    assert!((0..100).all(|_| connection.read_line() == "+OK\r\n"));
}

/// Buffers `SET hot 1`, `write_count` writes of distinct keys and `DEL hot`, and answers every request but the first.
/// Asserts that the connection consumes all input within its limits, and that `DEL` and the replies wait for the first request.
fn assert_input_is_consumed_behind_unanswered_write(write_count: usize) {
    let state = create_listener_state(NodeHandle::create_without_core());
    let memory = state.context.node.get_memory_budget().create_account();
    let mut connection = Connection::new(&state, create_activity(), Some(1), &memory);
    let writes: String = (0..write_count).map(|index| format!("SET {index} 1\r\n")).collect();
    let commands = format!("SET hot 1\r\n{writes}DEL hot\r\n");
    connection.input.extend_from_slice(commands.as_bytes());
    let (now, last_tag) = (Instant::now(), commands.lines().count() as u64 - 1);
    let take_tags = |connection: &mut Connection| -> Vec<u64> {
        connection.process_commands(now);
        connection.take_requests(now).into_iter().map(|(tag, _)| tag).collect()
    };
    let max_request_count = state.context.limits.max_requests_per_connection;
    // A reply can count for more than the command that it replaces.
    let max_size = MAX_CONNECTION_SIZE + max_request_count * size_of::<Reply>();
    loop {
        let tags = take_tags(&mut connection);
        assert!(tags.len() <= max_request_count);
        assert!(connection.pipeline.get_commands().get_size() < max_size);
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
    assert_input_is_consumed_behind_unanswered_write(100_000);
}

#[tokio::test]
async fn input_after_a_scan_is_consumed_behind_an_unanswered_write() {
    const WRITE_COUNT: usize = 100_000;
    let state = create_listener_state(NodeHandle::create_without_core());
    let memory = state.context.node.get_memory_budget().create_account();
    let mut connection = Connection::new(&state, create_activity(), Some(1), &memory);
    let writes: String = (0..WRITE_COUNT).map(|index| format!("SET {index} 1\r\n")).collect();
    connection.input.extend_from_slice(format!("SET hot 1\r\nSCAN 0\r\n{writes}").as_bytes());
    let now = Instant::now();
    connection.process_commands(now);
    assert!(connection.input.is_empty(), "input is not consumed: {} bytes", connection.input.len());
    assert!(connection.pipeline.get_commands().get_size() < MAX_CONNECTION_SIZE);
    let page = Response::Scan(ScanPage { entries: Vec::new(), next_start: None });
    for response in [(0, APPLIED), (1, page)] {
        assert_eq!(connection.take_requests(now).len(), 1);
        connection.handle_responses(vec![response]);
    }
    let max_request_count = state.context.limits.max_requests_per_connection;
    for remaining_count in (1..=WRITE_COUNT).rev().step_by(max_request_count) {
        let requests = connection.take_requests(now);
        assert_eq!(requests.len(), remaining_count.min(max_request_count));
        assert!(connection.take_requests(now).is_empty());
        connection.handle_responses(requests.into_iter().map(|(tag, _)| (tag, APPLIED)).collect());
    }
    connection.process_commands(now);
    let mut replies = Vec::new();
    while connection.output.get_size() > 0 {
        connection.output.write_part(&mut replies).now_or_never().unwrap().unwrap();
    }
    assert!(
        replies
            == format!("+OK\r\n*2\r\n$1\r\n0\r\n*0\r\n{}", "+OK\r\n".repeat(WRITE_COUNT))
                .as_bytes()
    );
}

/// Buffers `SET hot 1` and `write_count` writes of distinct keys, and answers every request but the first until none is submitted.
fn run_writes_behind_unanswered_write(connection: &mut Connection, write_count: usize) {
    let writes: String = (0..write_count).map(|index| format!("SET {index} 1\r\n")).collect();
    connection.input.extend_from_slice(format!("SET hot 1\r\n{writes}").as_bytes());
    let now = Instant::now();
    loop {
        connection.process_commands(now);
        let requests = connection.take_requests(now);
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
