//! Backups in S3 during faults of its requests, against a mock server on loopback.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use super::backup_s3::create_s3_command;
use super::runner::{Output, Runner, run_command};

const MODIFIED_AT: &str = "Fri, 01 Jan 2027 00:00:00 GMT";

#[derive(Clone, Copy)]
enum Fault {
    /// Answers with this status and error code, and has no effect.
    Refusal(u16, &'static str),
    /// Executes the request, and closes the connection without a reply.
    LostReply,
    /// Confirms the request, and has no effect.
    LostEffect,
}

#[derive(Default)]
struct Bucket {
    objects: BTreeMap<String, Vec<u8>>,
    /// Each applies to one request whose method and target start with its text.
    faults: Vec<(&'static str, Fault)>,
}

fn format_error(status: u16, code: &str) -> (u16, Vec<u8>) {
    (status, format!("<Error><Code>{code}</Code></Error>").into())
}

impl Bucket {
    /// Returns the status and the body of the reply.
    fn execute_request(
        &mut self,
        line: &str,
        is_conditional: bool,
        body: Vec<u8>,
    ) -> (u16, Vec<u8>) {
        let (method, target) = line.split_once(" /bucket").unwrap();
        let key = target.trim_start_matches('/');
        match method {
            "PUT" if is_conditional && self.objects.contains_key(key) => {
                format_error(412, "PreconditionFailed")
            }
            "PUT" => {
                self.objects.insert(key.into(), body);
                (200, Vec::new())
            }
            "GET" if key.starts_with('?') => {
                let prefix = key
                    .split_once("prefix=")
                    .unwrap()
                    .1
                    .split('&')
                    .next()
                    .unwrap()
                    .replace("%2F", "/");
                let format_entry = |(key, content): (&String, &Vec<u8>)| {
                    let size = content.len();
                    format!(
                        "<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                    )
                };
                let objects = self.objects.iter().filter(|(key, _)| key.starts_with(&prefix));
                let entries = String::from_iter(objects.map(format_entry));
                (200, format!("<ListBucketResult>{entries}</ListBucketResult>").into())
            }
            "GET" => self
                .objects
                .get(key)
                .map_or(format_error(404, "NoSuchKey"), |content| (200, content.clone())),
            "POST" if key.starts_with("?delete") => {
                let mut entries = String::new();
                for element in str::from_utf8(&body).unwrap().split("<Key>").skip(1) {
                    let key = element.split_once("</Key>").unwrap().0;
                    self.objects.remove(key);
                    entries += &format!("<Deleted><Key>{key}</Key></Deleted>");
                }
                (200, format!("<DeleteResult>{entries}</DeleteResult>").into())
            }
            _ => panic!("unexpected request {line}"),
        }
    }
}

/// Serves the first request of `socket`.
fn serve_request(mut socket: TcpStream, bucket: &Mutex<Bucket>) -> io::Result<()> {
    let mut reader = BufReader::new(socket.try_clone()?);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let Some(line) = head.first().and_then(|line| line.strip_suffix(" HTTP/1.1")) else {
        return Ok(());
    };
    let find_header = |name| head.iter().find_map(|line| line.strip_prefix(name));
    let mut body = vec![0; find_header("content-length: ").map_or(0, |size| size.parse().unwrap())];
    reader.read_exact(&mut body)?;
    let mut bucket = bucket.lock().unwrap();
    let fault = bucket.faults.extract_if(.., |(start, _)| line.starts_with(*start)).next();
    let (status, body) = match fault {
        Some((_, Fault::Refusal(status, code))) => format_error(status, code),
        Some((_, Fault::LostEffect)) => (200, Vec::new()),
        _ => bucket.execute_request(line, find_header("if-none-match: ").is_some(), body),
    };
    if matches!(fault, Some((_, Fault::LostReply))) {
        return Ok(());
    }
    let size = body.len();
    write!(
        socket,
        "HTTP/1.1 {status} \r\nContent-Length: {size}\r\nETag: \"0\"\r\nLast-Modified: {MODIFIED_AT}\r\nConnection: close\r\n\r\n"
    )?;
    socket.write_all(&body)
}

struct MockServer {
    runner: Runner,
    address: String,
    bucket: Arc<Mutex<Bucket>>,
}

impl MockServer {
    /// Also starts a cluster with two ranges.
    async fn start() -> Self {
        let (runner, listener) =
            (Runner::start(1).await, TcpListener::bind("127.0.0.1:0").unwrap());
        runner.run_line("range split m", 0);
        runner.run_line("put a 1", 0);
        let server = Self {
            runner,
            address: listener.local_addr().unwrap().to_string(),
            bucket: Arc::default(),
        };
        let bucket = server.bucket.clone();
        std::thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let bucket = bucket.clone();
                std::thread::spawn(move || serve_request(socket, &bucket));
            }
        });
        server
    }

    /// Runs `line`, which must meet all `faults`.
    #[track_caller]
    fn run_line(
        &self,
        line: &str,
        faults: &[(&'static str, Fault)],
        expected_status: i32,
    ) -> Output {
        self.bucket.lock().unwrap().faults = faults.into();
        let output =
            run_command(&mut create_s3_command(&self.runner, &self.address, line), expected_status);
        assert_eq!(self.bucket.lock().unwrap().faults.len(), 0);
        output
    }
}

#[tokio::test]
async fn requests_are_repeated_after_a_request_timeout() {
    let (server, timeout) = (MockServer::start().await, Fault::Refusal(400, "RequestTimeout"));
    server.run_line(
        "backup s3://bucket/a",
        &[("PUT /bucket/a/000001.range", timeout), ("GET /bucket?", timeout)],
        0,
    );
    server.run_line(
        "restore --dry-run s3://bucket/a",
        &[("GET /bucket/a/000001.range", timeout)],
        0,
    );
}

#[tokio::test]
async fn unused_prefix_is_empty_despite_a_lost_reply_or_a_directory_object() {
    let server = MockServer::start().await;
    server.run_line("backup s3://bucket/a", &[("PUT /bucket/a/unfinished", Fault::LostReply)], 0);
    server.bucket.lock().unwrap().objects.insert("b/".into(), Vec::new());
    server.run_line("backup s3://bucket/b", &[], 0);
    server.run_line("backup s3://bucket/b", &[], 2).assert_error_contains("not empty");
    server.run_line("restore --dry-run s3://bucket/b", &[], 0);
    server.bucket.lock().unwrap().objects.insert("c/unfinished".into(), Vec::new());
    server.run_line("backup s3://bucket/c", &[], 2).assert_error_contains("another backup");
}

#[tokio::test]
async fn backup_that_lacks_an_uploaded_file_fails_and_can_be_repeated() {
    let server = MockServer::start().await;
    let output = server.run_line(
        "backup s3://bucket/a",
        &[("PUT /bucket/a/000002.range", Fault::LostEffect)],
        2,
    );
    output.assert_error_contains("000002.range: no such file");
    assert_eq!(server.bucket.lock().unwrap().objects.len(), 0);
    server.run_line("backup s3://bucket/a", &[], 0);
}
