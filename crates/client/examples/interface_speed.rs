//! Times each interface with each operation, against the first node of a running local cluster.
//!
//!     epochkv dev --nodes 5 --topology none --set allow_counters_without_id=true &
//!     cargo run --release -p epochkv-client --example interface_speed -- --binary epochkv
//!
//! Each cell repeats a batch of requests to distinct keys, and waits for all of its answers. The
//! batch is one request for the latency, and up to [`MAX_BATCH_LENGTH`] for the throughput.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use epochkv_client::proto::key_value_client::KeyValueClient;
use epochkv_client::{Client, ClientOptions, ClusterFile, proto};
use futures::future::try_join_all;
use tokio::runtime::Runtime;
use tonic::transport::Channel;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_BATCH_LENGTH: usize = 1_000;
const MAX_BATCH_BYTES: usize = 8 << 20;
const SCAN_KEY_COUNT: usize = 1_000;
const SCAN_VALUE_BYTES: usize = 1 << 10;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_os_t = ClusterFile::get_default_path())]
    cluster: PathBuf,
    /// The `epochkv` executable
    #[arg(long)]
    binary: PathBuf,
    /// The duration of each measurement
    #[arg(long, default_value_t = 400)]
    duration_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    Put,
    Get,
    Add,
    Scan,
}

#[derive(Clone, Copy, Debug)]
enum Interface {
    Unary,
    Stream,
    Redis,
    CommandLine,
}

/// One operation with one value size. `Get` and `Scan` read the keys of an earlier `Put`.
struct Case {
    operation: Operation,
    prefix: String,
    value: Bytes,
}

struct Connections {
    runtime: Runtime,
    unary: KeyValueClient<Channel>,
    stream: Client,
    redis: BufReader<TcpStream>,
    arguments: Arguments,
}

fn main() -> Result<()> {
    let mut connections = Connections::open(Arguments::parse())?;
    println!("Median latency of a single request in ms, and requests/s in batches\n");
    println!("| Operation | Batch | gRPC unary | gRPC stream | Redis | CLI |");
    println!("|---|---|---|---|---|---|");
    for value_bytes in [10, 1 << 10, 64 << 10, 1 << 20] {
        connections.print_row(&Case::new(Operation::Put, value_bytes))?;
        connections.print_row(&Case::new(Operation::Get, value_bytes))?;
    }
    connections.print_row(&Case::new(Operation::Add, 0))?;
    connections.print_row(&Case::new(Operation::Scan, SCAN_VALUE_BYTES))
}

impl Case {
    fn new(operation: Operation, value_bytes: usize) -> Self {
        let value = (0..value_bytes).map(|_| rand::random::<u8>()).collect();
        Self { operation, prefix: format!("interface-speed/{value_bytes}/"), value }
    }

    fn format_key(&self, index: usize) -> Bytes {
        format!("{}{index:04}", self.prefix).into()
    }

    fn get_batch_length(&self) -> usize {
        let key_count = if self.operation == Operation::Scan { SCAN_KEY_COUNT } else { 1 };
        MAX_BATCH_LENGTH.min(MAX_BATCH_BYTES / (key_count * self.value.len().max(1)))
    }
}

impl Connections {
    fn open(arguments: Arguments) -> Result<Self> {
        let cluster = ClusterFile::load(&arguments.cluster)?;
        let node = cluster.nodes.first().context("the cluster file lists no node")?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let endpoint = Channel::from_shared(format!("http://{}", node.grpc))?;
        let unary = KeyValueClient::new(runtime.block_on(endpoint.connect())?);
        let stream = runtime.block_on(Client::connect(ClientOptions::new([&node.grpc])))?;
        let redis = TcpStream::connect(&node.resp)?;
        redis.set_nodelay(true)?;
        Ok(Self { runtime, unary, stream, redis: BufReader::new(redis), arguments })
    }

    fn print_row(&mut self, case: &Case) -> Result<()> {
        let batch_length = case.get_batch_length();
        print!("| {:?}, {} B | {batch_length} |", case.operation, case.value.len());
        for interface in [Interface::Unary, Interface::Stream, Interface::Redis] {
            let latency_ms = self.measure_median_s(interface, case, 1)? * 1e3;
            let batch_s = self.measure_median_s(interface, case, batch_length)?;
            print!(" {latency_ms:.2}; {:.0} |", batch_length as f64 / batch_s);
        }
        println!(" {:.1} |", self.measure_median_s(Interface::CommandLine, case, 1)? * 1e3);
        Ok(())
    }

    fn measure_median_s(
        &mut self,
        interface: Interface,
        case: &Case,
        length: usize,
    ) -> Result<f64> {
        let deadline = Instant::now() + Duration::from_millis(self.arguments.duration_ms);
        let mut durations = Vec::new();
        while durations.len() < 3 || Instant::now() < deadline {
            let started_at = Instant::now();
            self.execute_batch(interface, case, length)
                .with_context(|| format!("{interface:?} {:?} {}", case.operation, case.prefix))?;
            durations.push(started_at.elapsed());
        }
        durations.sort_unstable();
        Ok(durations[durations.len() / 2].as_secs_f64())
    }

    fn execute_batch(&mut self, interface: Interface, case: &Case, length: usize) -> Result<()> {
        let keys = (0..length).map(|index| case.format_key(index));
        match interface {
            Interface::Unary => {
                let calls = keys.map(|key| call_unary(self.unary.clone(), case, key));
                self.runtime.block_on(try_join_all(calls)).map(drop)
            }
            Interface::Stream => {
                let calls = keys.map(|key| call_stream(&self.stream, case, key));
                self.runtime.block_on(try_join_all(calls)).map(drop)
            }
            Interface::Redis => {
                let mut commands = Vec::new();
                keys.for_each(|key| encode_redis_command(case, &key, &mut commands));
                self.redis.get_mut().write_all(&commands)?;
                (0..length).try_for_each(|_| skip_redis_reply(&mut self.redis))
            }
            Interface::CommandLine => run_command(&self.arguments, case),
        }
    }
}

async fn call_unary(mut client: KeyValueClient<Channel>, case: &Case, key: Bytes) -> Result<()> {
    match case.operation {
        Operation::Put => {
            let value = case.value.clone();
            client.put(proto::PutRequest { key, value, ..Default::default() }).await?;
        }
        Operation::Get => {
            let value = client.get(proto::GetRequest { key }).await?.into_inner().value;
            check_count(value.unwrap_or_default().len(), case.value.len())?;
        }
        Operation::Add => {
            let request_id = epochkv_client::create_request_id();
            client
                .add(proto::AddRequest { key, request_id, delta: 1, ..Default::default() })
                .await?;
        }
        Operation::Scan => {
            let prefix = Bytes::from(case.prefix.clone());
            let (mut next_start, mut entry_count) = (Some(Bytes::new()), 0);
            while let Some(start) = next_start {
                let request =
                    proto::ScanRequest { start, prefix: prefix.clone(), ..Default::default() };
                let page = client.scan(request).await?.into_inner();
                (next_start, entry_count) = (page.next_start, entry_count + page.entries.len());
            }
            check_count(entry_count, SCAN_KEY_COUNT)?;
        }
    }
    Ok(())
}

async fn call_stream(client: &Client, case: &Case, key: Bytes) -> Result<()> {
    match case.operation {
        Operation::Put => drop(client.put(key, case.value.clone()).await?),
        Operation::Get => {
            check_count(client.get(key).await?.value.unwrap_or_default().len(), case.value.len())?;
        }
        Operation::Add => drop(client.add(key, 1).await?),
        Operation::Scan => {
            let entries = client.scan_prefix(case.prefix.as_bytes());
            let entries: Vec<_> = futures::TryStreamExt::try_collect(entries).await?;
            check_count(entries.len(), SCAN_KEY_COUNT)?;
        }
    }
    Ok(())
}

fn check_count(actual: usize, expected: usize) -> Result<()> {
    ensure!(actual == expected, "the answer has {actual} bytes or entries, expected {expected}");
    Ok(())
}

/// Redis's `SCAN` returns only keys.
fn encode_redis_command(case: &Case, key: &[u8], output: &mut Vec<u8>) {
    let pattern = format!("{}*", case.prefix);
    let words: &[&[u8]] = match case.operation {
        Operation::Put => &[b"SET", key, &case.value],
        Operation::Get => &[b"GET", key],
        Operation::Add => &[b"INCR", key],
        Operation::Scan => &[b"SCAN", b"0", b"MATCH", pattern.as_bytes()],
    };
    output.extend(format!("*{}\r\n", words.len()).bytes());
    for word in words {
        output.extend(format!("${}\r\n", word.len()).bytes());
        output.extend_from_slice(word);
        output.extend(b"\r\n");
    }
}

/// Reads one reply, and fails if it is an error or null.
fn skip_redis_reply(reader: &mut BufReader<TcpStream>) -> Result<()> {
    let mut line = String::new();
    reader.read_line(&mut line)?;
    match line.trim_end().split_at_checked(1) {
        Some(("+" | ":", _)) => Ok(()),
        Some(("$", length)) => Ok(reader.read_exact(&mut vec![0; length.parse::<usize>()? + 2])?),
        Some(("*", count)) => (0..count.parse()?).try_for_each(|_: usize| skip_redis_reply(reader)),
        _ => bail!("unexpected reply {line:?}"),
    }
}

fn run_command(arguments: &Arguments, case: &Case) -> Result<()> {
    let key = String::from_utf8(case.format_key(0).into())?;
    let (words, input): (&[&str], &[u8]) = match case.operation {
        Operation::Put => (&["put", &key, "--value-file", "-"], &case.value),
        Operation::Get => (&["get", &key], &[]),
        Operation::Add => (&["add", &key, "1"], &[]),
        Operation::Scan => (&["scan", "--prefix", &case.prefix], &[]),
    };
    let mut command = Command::new(&arguments.binary);
    command.args(words).env("EPOCHKV_CLUSTER", &arguments.cluster);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    child.stdin.take().context("the child has no standard input")?.write_all(input)?;
    let status = child.wait_with_output()?.status;
    ensure!(status.success(), "epochkv {words:?} ended with {status}");
    Ok(())
}
