//! Silent and idle connections, on every port.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use epochkv_local_cluster::ClusterOptions;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::*;

/// The first bytes of a TLS handshake record.
const PARTIAL_CLIENT_HELLO: &[u8] = &[22, 3, 1];

/// Returns the gRPC, Redis, HTTP and peer addresses of node 1.
fn list_addresses(cluster: &ClusterController) -> [std::net::SocketAddr; 4] {
    let path = cluster.get_layout().get_config_path(NodeId(1));
    let config = epochkv_platform::config::ServerConfig::load(&path).unwrap();
    config.listen.get_fields().map(|(_, address)| address)
}

fn connect_socket(address: std::net::SocketAddr, first_bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(common::TIMEOUT)).unwrap();
    // The node may already have replaced the connection.
    let _ = socket.write_all(first_bytes);
    socket
}

fn check_ping(socket: &mut TcpStream) {
    let mut reply = [0; 7];
    socket.write_all(b"PING\r\n").unwrap();
    socket.read_exact(&mut reply).unwrap();
    assert_eq!(&reply, b"+PONG\r\n");
}

/// Opens more connections than node 1 has descriptors, and then needs its log, a new peer and new clients.
async fn check_service_beside_silent_connections(has_tls: bool, first_bytes: &[u8]) {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let script = format!("ulimit -n 128\nexec '{}' \"$@\"", common::get_binary_path());
    let binary = create_wrapper_script(directory.path(), &script);
    let options = ClusterOptions { binary, has_tls, ..common::create_options(3) };
    let cluster = common::start_cluster_with(options).await;
    let addresses = list_addresses(&cluster);
    let mut pooled_socket = (!has_tls).then(|| connect_socket(addresses[1], b""));
    pooled_socket.iter_mut().for_each(check_ping);
    let _sockets: Vec<_> = (0..150)
        .flat_map(|_| addresses.map(|address| connect_socket(address, first_bytes)))
        .collect();

    inject_fault(&cluster, "kill 2");
    inject_fault(&cluster, "start 2");
    common::wait_until_ready(&cluster).await;
    inject_fault(&cluster, "kill 3");
    let client = common::connect_client(&cluster, Some("virginia")).await;
    // More than one segment of the log.
    for _ in 0..80 {
        client.put("key", vec![1; 1 << 20]).await.unwrap();
    }
    cluster.create_admin_client().unwrap().get_endpoints()[0].get_status().await.unwrap();
    if let Some(socket) = &mut pooled_socket {
        check_ping(socket);
        check_ping(&mut connect_socket(addresses[1], b""));
        let response = connect_socket(addresses[2], b"GET /healthz HTTP/1.0\r\n\r\n");
        assert!(std::io::read_to_string(response).unwrap().ends_with("ok\n"));
    }
    let log = read_log(&cluster, 1);
    assert!(!log.contains("Too many open files"), "{log}");
}

#[tokio::test]
async fn silent_connections_exclude_no_file_peer_or_client() {
    check_service_beside_silent_connections(false, b"").await;
}

#[tokio::test]
async fn incomplete_tls_handshakes_exclude_no_file_peer_or_client() {
    check_service_beside_silent_connections(true, PARTIAL_CLIENT_HELLO).await;
}

#[tokio::test]
async fn silent_connections_time_out_and_idle_ones_stay_open() {
    let overrides = vec!["limits.first_message_timeout_ms=2000".to_owned()];
    let options = ClusterOptions { overrides, ..common::create_options(1) };
    let cluster = common::start_cluster_with(options).await;
    let addresses = list_addresses(&cluster);
    let mut idle_resp = connect_socket(addresses[1], b"");
    check_ping(&mut idle_resp);
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let mut idle_grpc = connect_socket(addresses[0], preface);

    let sockets = [&b""[..], b"P"].map(|bytes| addresses.map(|to| connect_socket(to, bytes)));
    for mut socket in sockets.into_iter().flatten() {
        socket.read_to_end(&mut Vec::new()).unwrap();
    }
    check_ping(&mut idle_resp);
    idle_grpc.set_nonblocking(true).unwrap();
    assert_eq!(idle_grpc.read_to_end(&mut Vec::new()).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[tokio::test]
async fn unauthenticated_connections_yield_to_an_authenticated_client() {
    const TOKEN: &str = "0123456789abcdef";
    let directory = tempfile::tempdir().unwrap();
    let ports = epochkv_local_cluster::PortBlock::reserve(4).unwrap();
    std::fs::write(directory.path().join("tokens"), format!("read {TOKEN}")).unwrap();
    let lines = "token_file = 'tokens'\nlimits.max_connections = 2";
    let mut command = node::create_node_command(directory.path(), ports.get_base_port(), lines);
    let _node = Process::spawn(command.stderr(Stdio::null()));
    let address = ([127, 0, 0, 1], ports.get_base_port() + 1).into();
    common::wait_until("the node listens", async || TcpStream::connect(address).is_ok()).await;
    let execute_command = |command: &str, expected: &[u8; 5]| {
        let (mut socket, mut reply) = (connect_socket(address, command.as_bytes()), [0; 5]);
        socket.read_exact(&mut reply).unwrap();
        assert_eq!(&reply, expected, "{command}");
        socket
    };
    let mut authenticated = execute_command(&format!("AUTH {TOKEN}\r\n"), b"+OK\r\n");
    let _unauthenticated = [(); 4].map(|()| execute_command("PING\r\n", b"-NOAU"));
    check_ping(&mut execute_command(&format!("AUTH {TOKEN}\r\n"), b"+OK\r\n"));
    check_ping(&mut authenticated);
}

#[tokio::test]
async fn idle_readers_at_the_limit_do_not_exclude_an_admin() {
    use epochkv_client::proto::{self, key_value_client::KeyValueClient};

    const READ_TOKEN: &str = "read-0123456789abcdef";
    const ADMIN_TOKEN: &str = "admin-0123456789abcdef";
    let directory = tempfile::tempdir().unwrap();
    let ports = epochkv_local_cluster::PortBlock::reserve(4).unwrap();
    let tokens = format!("read {READ_TOKEN}\nadmin {ADMIN_TOKEN}");
    std::fs::write(directory.path().join("tokens"), tokens).unwrap();
    let lines = "token_file = 'tokens'\nlimits.max_connections = 1";
    let mut command = node::create_node_command(directory.path(), ports.get_base_port(), lines);
    let _node = Process::spawn(command.stderr(Stdio::null()));
    let address = ([127, 0, 0, 1], ports.get_base_port() + 1).into();
    common::wait_until("the node listens", async || TcpStream::connect(address).is_ok()).await;

    let authenticate = |token| connect_socket(address, format!("AUTH {token}\r\n").as_bytes());
    let open_session = |token| {
        let (mut socket, mut reply) = (authenticate(token), [0; 5]);
        socket.read_exact(&mut reply).unwrap();
        assert_eq!(&reply, b"+OK\r\n", "{token}");
        socket
    };
    let mut sockets = [READ_TOKEN, ADMIN_TOKEN].map(open_session);
    let reply = std::io::read_to_string(authenticate(READ_TOKEN)).unwrap();
    assert!(reply.starts_with("-ERR max number of clients reached"), "{reply}");
    sockets.iter_mut().for_each(check_ping);

    let mut stubs = Vec::new();
    for (token, expected) in [
        (READ_TOKEN, "initialized"),
        (READ_TOKEN, "max_connections 1"),
        (ADMIN_TOKEN, "initialized"),
    ] {
        let url = format!("http://127.0.0.1:{}", ports.get_base_port());
        let channel = tonic::transport::Channel::from_shared(url).unwrap().connect().await.unwrap();
        let mut stub = KeyValueClient::new(channel);
        let mut request = tonic::Request::new(proto::GetRequest { key: "key".into() });
        request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
        let status = stub.get(request).await.unwrap_err();
        assert!(status.message().contains(expected), "{token}: {status:?}");
        stubs.push(stub);
    }
}

/// Starts an uninitialized node with the settings `lines`, and returns it with its Redis address.
async fn start_redis_node(lines: &str) -> (impl Sized, std::net::SocketAddr) {
    let directory = tempfile::tempdir().unwrap();
    let ports = epochkv_local_cluster::PortBlock::reserve(4).unwrap();
    let mut command = node::create_node_command(directory.path(), ports.get_base_port(), lines);
    let node = Process::spawn(command.stderr(Stdio::null()));
    let address = ([127, 0, 0, 1], ports.get_base_port() + 1).into();
    common::wait_until("the node listens", async || TcpStream::connect(address).is_ok()).await;
    ((node, ports, directory), address)
}

/// Connects from the IP address 127.0.0.2.
async fn connect_other_host(address: std::net::SocketAddr) -> TcpStream {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
    let socket = socket.connect(address).await.unwrap().into_std().unwrap();
    socket.set_nonblocking(false).unwrap();
    socket.set_read_timeout(Some(common::TIMEOUT)).unwrap();
    socket
}

/// Sends `command`, and returns the first line of the reply.
fn read_first_line(socket: &mut TcpStream, command: &[u8]) -> String {
    // The node may already have closed the connection, behind its error.
    let _ = socket.write_all(command);
    let mut line = String::new();
    std::io::BufRead::read_line(&mut std::io::BufReader::new(socket), &mut line).unwrap();
    line
}

#[tokio::test]
async fn idle_connections_of_one_host_do_not_exclude_another() {
    let (_node, address) = start_redis_node("limits.max_connections = 32").await;
    let mut idle_sockets = Vec::new();
    let refusal = loop {
        let mut socket = connect_other_host(address).await;
        match read_first_line(&mut socket, b"PING\r\n") {
            line if line == "+PONG\r\n" => idle_sockets.push(socket),
            line => break line,
        }
    };
    let mut sockets = [(); 3].map(|()| connect_socket(address, b""));
    sockets.iter_mut().chain(&mut idle_sockets).for_each(check_ping);
    assert_eq!(idle_sockets.len(), 28);
    let expected = "-ERR max number of clients reached: the connection count exceeds this client's share of max_connections 32\r\n";
    assert_eq!(refusal, expected);

    idle_sockets.clear();
    common::wait_until("the host's share is free again", async || {
        read_first_line(&mut connect_other_host(address).await, b"PING\r\n") == "+PONG\r\n"
    })
    .await;
}

#[tokio::test]
async fn idle_readers_do_not_exclude_a_writer_of_the_same_host() {
    let tokens = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&tokens, "read read-0123456789abcdef\nwrite write-0123456789abcdef\n").unwrap();
    let lines = format!("token_file = {:?}\nlimits.max_connections = 32", tokens.path());
    let (_node, address) = start_redis_node(&lines).await;
    let open_session = |role: &str| {
        let mut socket = connect_socket(address, b"");
        let command = format!("AUTH {role}-0123456789abcdef\r\n");
        (read_first_line(&mut socket, command.as_bytes()) == "+OK\r\n").then_some(socket)
    };
    let readers = Vec::from_iter(std::iter::from_fn(|| open_session("read")));
    assert_eq!(readers.len(), 28);
    assert!(open_session("write").is_some());
}

#[tokio::test]
async fn incomplete_uploads_of_one_host_do_not_refuse_the_large_command_of_another() {
    const VALUE_SIZE: usize = 512 << 10;
    let (_node, address) = start_redis_node("settings.max_data_bytes = 268435456").await;
    let create_echo = |size: usize| {
        [format!("*2\r\n$4\r\nECHO\r\n${size}\r\n").as_bytes(), &vec![b'v'; size], b"\r\n"].concat()
    };
    let mut uploads = Vec::new();
    for size in [1 << 20, 128 << 10] {
        let command = [b"PING\r\n", &create_echo(size)[..size]].concat();
        for _ in 0..80 {
            let mut socket = connect_other_host(address).await;
            assert_eq!(read_first_line(&mut socket, &command), "+PONG\r\n");
            uploads.push(socket);
        }
    }
    let line = read_first_line(&mut connect_socket(address, b""), &create_echo(VALUE_SIZE));
    assert_eq!(line, format!("${VALUE_SIZE}\r\n"));
}
