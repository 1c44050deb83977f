//! Backups in S3-compatible storage. Each test starts SeaweedFS on loopback, and gives explicit credentials.

use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::backup_chains::read_export;
use super::runner::{Output, Runner, create_counter_csv, run_command};
use crate::common::wait_until;

const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret-key";

/// A SeaweedFS process, whose S3 gateway creates the bucket at the first write.
struct S3Server {
    process: Child,
    address: String,
    _directory: TempDir,
}

impl S3Server {
    async fn start(runner: &Runner) -> Self {
        let directory = TempDir::new().unwrap();
        let credentials = json!([{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]);
        let identity = json!({"name": "test", "credentials": credentials, "actions": ["Admin"]});
        let configuration = json!({"identities": [identity]}).to_string();
        std::fs::write(directory.path().join("s3.json"), configuration).unwrap();
        let mut command = Command::new("weed");
        command.current_dir(&directory).env_clear().env("PATH", std::env::var_os("PATH").unwrap());
        command.args("server -dir=. -ip=127.0.0.1 -master.telemetry=false".split(' '));
        command
            .args("-master.volumeSizeLimitMB=64 -volume.max=16 -volume.minFreeSpace=0".split(' '));
        command.args("-s3 -s3.config=s3.json -s3.port.iceberg=0".split(' '));
        command.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        let (mut listeners, mut address) = (Vec::new(), String::new());
        for service in ["master", "volume", "filer", "s3"] {
            for option in ["port.grpc", "port"] {
                let listener = TcpListener::bind("127.0.0.1:0").unwrap();
                let local_address = listener.local_addr().unwrap();
                command.arg(format!("-{service}.{option}={}", local_address.port()));
                address = local_address.to_string();
                listeners.push(listener);
            }
        }
        drop(listeners);
        let process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let server = Self { process, address, _directory: directory };
        let is_listening = async || TcpStream::connect(&server.address).await.is_ok();
        wait_until("SeaweedFS listens", is_listening).await;
        server.run_line(runner, "backup s3://bucket/probe", 0);
        server
    }

    #[track_caller]
    fn run_line(&self, runner: &Runner, line: &str, expected_status: i32) -> Output {
        run_command(&mut create_s3_command(runner, &self.address, line), expected_status)
    }

    #[track_caller]
    fn run_json(&self, runner: &Runner, line: &str) -> Value {
        serde_json::from_slice(&self.run_line(runner, &format!("{line} --json"), 0).stdout).unwrap()
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// Returns a command whose environment has only the cluster, the endpoint `address`, and the credentials.
pub fn create_s3_command(runner: &Runner, address: &str, line: &str) -> Command {
    let mut command = runner.create_command(line);
    command.env_clear().env("EPOCHKV_CLUSTER", runner.cluster.get_layout().get_cluster_path());
    command
        .env("TMPDIR", runner.get_path("."))
        .env("AWS_ENDPOINT_URL", format!("http://{address}"));
    command.env("AWS_ACCESS_KEY_ID", ACCESS_KEY).env("AWS_SECRET_ACCESS_KEY", SECRET_KEY);
    command
}

/// Starts a proxy for `server_address` that stops forwarding at the first bytes with `pattern`, and then sets `is_stalled`.
async fn start_stalling_proxy(
    server_address: String,
    pattern: &'static str,
    is_stalled: Arc<AtomicBool>,
) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut requests, mut to_client) = client.into_split();
            let server = TcpStream::connect(&server_address).await.unwrap();
            let (mut responses, mut to_server) = server.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut responses, &mut to_client).await });
            let is_stalled = is_stalled.clone();
            tokio::spawn(async move {
                let (mut buffer, mut forwards) = (vec![0; 1 << 16], true);
                while let Ok(size @ 1..) = requests.read(&mut buffer).await {
                    if String::from_utf8_lossy(&buffer[..size]).contains(pattern) {
                        forwards = false;
                        is_stalled.store(true, Ordering::Relaxed);
                    } else if forwards {
                        _ = to_server.write_all(&buffer[..size]).await;
                    }
                }
            });
        }
    });
    address
}

#[tokio::test]
#[ignore = "needs SeaweedFS; .ci/suites/backups runs it"]
async fn chains_and_series_in_s3_are_restored() {
    let (source, target) = (Runner::start(1).await, Runner::start(1).await);
    let server = S3Server::start(&source).await;
    source.write_file("capacity.csv", create_counter_csv(25_000));
    source.run_line("import capacity.csv", 0);
    server.run_line(&source, "backup s3://bucket/chain/full/", 0);
    server.run_line(&source, "backup s3://bucket/chain/full", 2).assert_error_contains("not empty");
    let export = server.run_line(&source, "export --from-backup s3://bucket/chain/full", 0);
    assert!(export.get_text() == read_export(&source, ""));
    let mut base = "s3://bucket/chain/full";
    for (index, location) in
        ["s3://bucket/chain/ä%20", "local", "s3://bucket/last"].iter().enumerate()
    {
        source.run_line(format!("del cap/00000{index}"), 0);
        server.run_line(&source, &format!("backup {location} --base {base}"), 0);
        base = location;
    }
    server.run_line(&target, &format!("restore {base}"), 0);
    assert!(read_export(&target, "") == read_export(&source, ""));

    let line = "backup s3://bucket/series --series";
    let (full, second) = (server.run_json(&source, line), server.run_json(&source, line));
    assert_eq!(second["base"], full["location"]);
    server.run_line(
        &source,
        &format!("backup orphan --base {}", second["location"].as_str().unwrap()),
        0,
    );
    server.run_line(&source, &format!("{line} --full-every 0s --keep-chains 1"), 0);
    let output = server.run_line(&source, "restore --dry-run orphan", 2);
    output.assert_error_contains(second["location"].as_str().unwrap());
    assert_eq!(
        server.run_json(&source, "restore --dry-run s3://bucket/series")["key_count"],
        24_997
    );

    let mut command = create_s3_command(&source, &server.address, "backup s3://bucket/denied");
    let output = run_command(command.env("AWS_SECRET_ACCESS_KEY", "wrong-secret"), 1);
    output.assert_error_contains("s3://bucket/denied");
    assert!(!output.stderr.contains("wrong-secret"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs SeaweedFS; .ci/suites/backups runs it"]
async fn interrupted_upload_is_neither_a_backup_nor_a_base() {
    let runner = Runner::start(1).await;
    let server = S3Server::start(&runner).await;
    runner.run_line("range split m", 0);
    runner.run_line("put a 1", 0);
    let interrupt_upload = async |line: &str, pattern| {
        let is_stalled = Arc::new(AtomicBool::new(false));
        let proxy = start_stalling_proxy(server.address.clone(), pattern, is_stalled.clone()).await;
        let mut backup = create_s3_command(&runner, &proxy, line).spawn().unwrap();
        wait_until("the upload stalls", async || is_stalled.load(Ordering::Relaxed)).await;
        // The other uploads finish meanwhile, and so would a manifest that did not wait.
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        backup.kill().unwrap();
        backup.wait().unwrap();
    };
    for (name, pattern) in [("file", "000002.range HTTP"), ("manifest", "manifest.json HTTP")] {
        let url = format!("s3://bucket/{name}");
        interrupt_upload(&format!("backup {url}"), pattern).await;
        for command in ["restore --dry-run", "export --from-backup", "backup next --base"] {
            let output = server.run_line(&runner, &format!("{command} {url}"), 2);
            output.assert_error_contains("no finished backup");
        }
        server.run_line(&runner, &format!("backup {url}"), 2).assert_error_contains("interrupted");
    }
    let line = "backup s3://bucket/series --series";
    let full = server.run_json(&runner, line);
    runner.run_line("put a 2", 0);
    interrupt_upload(line, "000001.range HTTP").await;
    let read_series = || server.run_line(&runner, "export --from-backup s3://bucket/series", 0);
    assert!(read_series().get_text().ends_with("a,1,"));
    assert_eq!(server.run_json(&runner, line)["base"], full["location"]);
    assert!(read_series().get_text().ends_with("a,2,"));
}
