//! A one-node cluster in its own process, and minimal clients for it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Child;
use std::time::{Duration, Instant};

use epochkv_local_cluster::PortBlock;
use tempfile::TempDir;

use crate::common::{TIMEOUT, create_command};

pub const READ_TOKEN: &str = "read-0123456789abcdef";
pub const WRITE_TOKEN: &str = "write-0123456789abcdef";
pub const ADMIN_TOKEN: &str = "admin-0123456789abcdef";
/// The configuration line that makes a node require the tokens above.
pub const REQUIRE_TOKENS: &str = "token_file = 'tokens'";
/// The start of the reply to a write whose attempt had no effect.
pub const REFUSED_WRITE: &str =
    "-UNKNOWN an earlier attempt may have executed. This one was refused: ";

/// A running `epochkv node`. Dropping it kills the process.
pub struct TestNode {
    pub directory: TempDir,
    pub process: Child,
    grpc: SocketAddr,
    resp: SocketAddr,
    http: SocketAddr,
    _ports: PortBlock,
}

impl TestNode {
    /// Starts and initializes a node whose configuration also has the lines of `extra_config`.
    pub fn start(extra_config: &str) -> Self {
        let node = Self::start_uninitialized(extra_config);
        node.initialize();
        node
    }

    pub fn start_uninitialized(extra_config: &str) -> Self {
        let directory = TempDir::new().unwrap();
        let ports = PortBlock::reserve(4).unwrap();
        let [grpc, resp, http, peer] = [0, 1, 2, 3]
            .map(|offset| SocketAddr::from(([127, 0, 0, 1], ports.get_base_port() + offset)));
        let config = format!(
            "cluster_name = 'test'\nid = 1\nregion = 'a\"b'\ndata_directory = 'data'\n\
             marker_directory = 'marker'\n{extra_config}\n\
             [log]\nlevel = 'error'\n[listen]\ngrpc = '{grpc}'\nresp = '{resp}'\nhttp = '{http}'\npeer = '{peer}'\n"
        );
        let tokens = format!("read {READ_TOKEN}\nwrite {WRITE_TOKEN}\nadmin {ADMIN_TOKEN}\n");
        for (name, text) in [("node.toml", &*config), ("tokens", &tokens), ("admin", ADMIN_TOKEN)] {
            std::fs::write(directory.path().join(name), text).unwrap();
        }
        let mut command = create_command();
        command.args(["node", "--config", "node.toml"]).current_dir(&directory);
        command.env("XDG_STATE_HOME", directory.path().join("state"));
        let mut node =
            Self { process: command.spawn().unwrap(), directory, grpc, resp, http, _ports: ports };
        wait_until("the node listens", || {
            assert_eq!(node.process.try_wait().unwrap(), None, "the node exited");
            TcpStream::connect(http).is_ok()
        });
        wait_until("the recovery has ended", || {
            !node.get_http("/readyz", None).body.contains("reading its data directory")
        });
        node
    }

    pub fn initialize(&self) {
        self.run_cli(&["cluster", "init"]);
        wait_until("the node is ready", || self.get_http("/readyz", None).status == 200);
    }

    /// Runs a client command with the admin token.
    pub fn try_cli(&self, arguments: &[&str]) -> std::process::Output {
        let mut command = create_command();
        command.args(arguments).args([
            "--endpoints",
            &self.grpc.to_string(),
            "--token-file",
            "admin",
        ]);
        command.current_dir(&self.directory).output().unwrap()
    }

    /// Like [`Self::try_cli`], and checks that the command succeeds.
    pub fn run_cli(&self, arguments: &[&str]) {
        let output = self.try_cli(arguments);
        assert!(
            output.status.success(),
            "{arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
    }

    pub fn connect_resp(&self) -> RespClient {
        RespClient::connect(self.resp)
    }

    /// Sends a GET request, with `authorization` as the value of that header.
    pub fn get_http(&self, path: &str, authorization: Option<&str>) -> HttpResponse {
        let header =
            authorization.map_or(String::new(), |value| format!("authorization: {value}\r\n"));
        self.send_http(&format!("GET {path} HTTP/1.0\r\n{header}\r\n"))
    }

    pub fn send_http(&self, request: &str) -> HttpResponse {
        let mut stream = connect_socket(self.http);
        stream.write_all(request.as_bytes()).unwrap();
        let text = std::io::read_to_string(stream).unwrap();
        let (head, body) = text.split_once("\r\n\r\n").unwrap();
        HttpResponse { status: head[9..12].parse().unwrap(), head: head.into(), body: body.into() }
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

#[derive(Debug)]
pub struct HttpResponse {
    pub status: u16,
    pub head: String,
    pub body: String,
}

/// A Redis client that returns each reply as its lines, joined by spaces.
pub struct RespClient(pub BufReader<TcpStream>);

impl RespClient {
    pub fn connect(address: SocketAddr) -> Self {
        Self(BufReader::new(connect_socket(address)))
    }

    pub fn send_bytes(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.get_mut().write_all(bytes.as_ref()).unwrap();
    }

    /// Sends an inline command, and returns its reply.
    pub fn execute_inline(&mut self, line: &str) -> String {
        self.send_bytes(format!("{line}\r\n"));
        self.read_reply()
    }

    /// Sends a command as an array, and returns its reply.
    pub fn execute(&mut self, arguments: &[&str]) -> String {
        let bulks = arguments.iter().map(|text| format!("${}\r\n{text}\r\n", text.len()));
        self.send_bytes(format!("*{}\r\n{}", arguments.len(), bulks.collect::<String>()));
        self.read_reply()
    }

    /// Sends all inline commands at once, and checks that each reply starts with its expected text.
    #[track_caller]
    pub fn assert_replies(&mut self, script: &[(&str, &str)]) {
        self.send_bytes(script.iter().map(|(line, _)| format!("{line}\r\n")).collect::<String>());
        for (line, expected) in script {
            let reply = self.read_reply();
            let is_error_match = expected.starts_with('-') && reply.starts_with(expected);
            assert!(
                is_error_match || reply == *expected,
                "{line}: {reply:?}, expected {expected:?}"
            );
        }
    }

    /// Returns the next reply. A bulk string appears without its length.
    pub fn read_reply(&mut self) -> String {
        let mut line = String::new();
        assert_ne!(self.0.read_line(&mut line).unwrap(), 0, "the node closed the connection");
        let line = line.trim_end().to_owned();
        let element_count = match (&line[..1], line[1..].parse::<usize>()) {
            ("$", Ok(size)) => {
                let mut value = vec![0; size + 2];
                self.0.read_exact(&mut value).unwrap();
                return String::from_utf8_lossy(&value[..size]).into_owned();
            }
            ("*", Ok(count)) => count,
            ("%", Ok(count)) => 2 * count,
            _ => 0,
        };
        (0..element_count).fold(line, |text, _| text + " " + &self.read_reply())
    }

    /// Returns everything that the node sends until it closes the connection.
    pub fn read_until_closed(self) -> String {
        std::io::read_to_string(self.0).unwrap()
    }
}

fn connect_socket(address: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.set_nodelay(true).unwrap();
    stream
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout of {TIMEOUT:?} before {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
