//! Times transactions, expiry and holds through gRPC and the command line, against a running local cluster.
//!
//!     epochkv dev --nodes 5 --topology none &
//!     cargo run --release -p epochkv-client --example transaction_speed -- --binary epochkv
//!
//! Each cell repeats one request for the latency, and a batch on distinct keys for the throughput.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use epochkv_client::proto::{key_value_client::KeyValueClient, request::Operation as Encoded};
use epochkv_client::{
    Client, ClientOptions, ClusterFile, Command, Condition, Expiry, HoldAction, HoldLeg,
    HoldRequest, LifetimeOperation, Operation, Reply, Request, Transaction, TransactionOperation,
    TransactionStatus, WriteStatus, create_request_id, proto,
};
use futures::future::try_join_all;
use serde_json::json;
use tonic::transport::Channel;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_BATCH_KEY_COUNT: usize = 3_000;
const MAX_BATCH_BYTES: usize = 8 << 20;
/// A batch overloads the nodes, which then stamp transactions further ahead for 2 s.
const PAUSE_AFTER_BATCH: Duration = Duration::from_millis(2_500);
const TTL_MS: u64 = 900_000;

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

#[derive(Clone, Copy, Debug)]
enum Kind {
    Put,
    Get,
    Reserve,
    Hold,
    PutExpiring,
}

/// The value is a counter if it has 10 bytes. The other kinds use the keys of an earlier `Put`.
struct Case {
    kind: Kind,
    key_count: usize,
    value: String,
}

impl Case {
    fn list_keys(&self, request_index: usize) -> Vec<String> {
        let prefix =
            format!("transaction-speed/{}/{}/{request_index}", self.key_count, self.value.len());
        (0..self.key_count).map(|index| format!("{prefix}/{index}")).collect()
    }

    fn create_request(&self, request_index: usize) -> Request {
        let (keys, request_id) = (self.list_keys(request_index), create_request_id());
        let (value, condition) = (Bytes::from(self.value.clone()), Condition::Always);
        let operation = match self.kind {
            Kind::Put => Operation::Put { value, condition, returns_previous: false },
            Kind::Get => Operation::Get,
            Kind::Reserve => {
                Operation::Add { delta: -1, min: Some(0), max: None, if_present: true }
            }
            Kind::Hold => {
                let legs =
                    keys.into_iter().map(|key| HoldLeg { key: key.into(), amount: 1 }).collect();
                let action = HoldAction::Create { legs, ttl_ms: TTL_MS };
                return Request::Hold(HoldRequest {
                    key: create_hold_key().into(),
                    request_id,
                    action,
                });
            }
            Kind::PutExpiring => {
                let expiry = Expiry::from_ttl_ms(TTL_MS);
                let operation =
                    LifetimeOperation::Put { value, condition, returns_previous: false, expiry }
                        .into();
                return Request::Write(Command {
                    key: keys[0].clone().into(),
                    request_id,
                    operation,
                });
            }
        };
        let create_item = |key: String| TransactionOperation {
            key: key.into(),
            operation: operation.clone(),
            is_required: true,
        };
        let operations = keys.into_iter().map(create_item).collect();
        Request::Transaction(Transaction { request_id, operations, returns_values: false })
    }

    /// Returns the arguments and the standard input of the command.
    fn create_command_line(&self) -> (String, String) {
        let keys = self.list_keys(0);
        let legs = keys.join(" 1 ") + " 1";
        match self.kind {
            Kind::Put => {
                let puts =
                    keys.iter().map(|key| json!({"op": "put", "key": key, "value": self.value}));
                ("txn -".into(), json!(Vec::from_iter(puts)).to_string())
            }
            Kind::Get => (format!("get {}", keys.join(" ")), String::new()),
            Kind::Reserve => (format!("reserve {legs}"), String::new()),
            Kind::Hold => (
                format!("hold create {} {legs} --ttl {TTL_MS}ms", create_hold_key()),
                String::new(),
            ),
            Kind::PutExpiring => {
                (format!("put {} --value-file - --ttl {TTL_MS}ms", keys[0]), self.value.clone())
            }
        }
    }
}

fn create_hold_key() -> String {
    format!("transaction-speed/hold/{}", rand::random::<u64>())
}

fn check_reply(reply: Reply) -> Result<()> {
    match reply {
        Reply::Transaction(result) if result.status == TransactionStatus::Applied => Ok(()),
        Reply::Hold(result) if result.status == WriteStatus::Applied => Ok(()),
        Reply::Write(result) if result.status == WriteStatus::Applied => Ok(()),
        reply => bail!("unexpected reply {reply:?}"),
    }
}

async fn call_unary(mut stub: KeyValueClient<Channel>, request: Request) -> Result<()> {
    use proto::response::Outcome;
    let outcome = match request.into() {
        Encoded::Transaction(request) => {
            Outcome::Transaction(stub.transact(request).await?.into_inner())
        }
        Encoded::Hold(request) => Outcome::Hold(stub.hold(request).await?.into_inner()),
        Encoded::PutExpiring(request) => {
            Outcome::Write(stub.put_expiring(*request).await?.into_inner())
        }
        _ => unreachable!("no case has another operation"),
    };
    check_reply(proto::Response { tag: 0, outcome: Some(outcome) }.try_into()?)
}

fn run_command(arguments: &Arguments, (line, input): (String, String)) -> Result<()> {
    use std::io::Write;
    use std::process::Stdio;
    let mut command = std::process::Command::new(&arguments.binary);
    command.args(line.split(' ')).env("EPOCHKV_CLUSTER", &arguments.cluster);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    child.stdin.take().context("the child has no standard input")?.write_all(input.as_bytes())?;
    let status = child.wait_with_output()?.status;
    ensure!(status.success(), "epochkv {line} ended with {status}");
    Ok(())
}

async fn measure_median_s(
    arguments: &Arguments,
    execute: impl AsyncFn() -> Result<()>,
) -> Result<f64> {
    let deadline = Instant::now() + Duration::from_millis(arguments.duration_ms);
    let mut durations = Vec::new();
    while durations.len() < 3 || Instant::now() < deadline {
        let started_at = Instant::now();
        execute().await?;
        durations.push(started_at.elapsed());
    }
    durations.sort_unstable();
    Ok(durations[durations.len() / 2].as_secs_f64())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    use Kind::*;
    let arguments = Arguments::parse();
    let cluster = ClusterFile::load(&arguments.cluster)?;
    let address = &cluster.nodes.first().context("the cluster file lists no node")?.grpc;
    let stub =
        KeyValueClient::new(Channel::from_shared(format!("http://{address}"))?.connect().await?);
    let client = Client::connect(ClientOptions::new([address])).await?;
    println!("Median latency of a single request in ms, and requests/s in batches\n");
    println!("| Request | Batch | gRPC unary | gRPC stream | CLI |\n|---|---|---|---|---|");
    for (kinds, key_count, value_bytes) in [
        (&[Put, Get, Reserve, Hold][..], 3, 10),
        (&[Put, Get, Reserve, Hold], 127, 10),
        (&[Put, Get], 3, 1 << 20),
        (&[PutExpiring], 1, 10),
        (&[PutExpiring], 1, 1 << 20),
    ] {
        for &kind in kinds {
            let case = Case { kind, key_count, value: "1".repeat(value_bytes) };
            let batch_length =
                MAX_BATCH_KEY_COUNT.min(MAX_BATCH_BYTES / value_bytes) / key_count.max(3);
            print!("| {kind:?}, {key_count} keys, {value_bytes} B | {batch_length} |");
            for is_unary in [true, false] {
                let execute = async |index| match is_unary {
                    true => call_unary(stub.clone(), case.create_request(index)).await,
                    false => check_reply(client.execute(case.create_request(index)).await?),
                };
                let latency_s = measure_median_s(&arguments, async || execute(0).await).await?;
                let execute_batch =
                    async || try_join_all((0..batch_length).map(&execute)).await.map(drop);
                let batch_s = measure_median_s(&arguments, execute_batch).await?;
                print!(" {:.2}; {:.0} |", latency_s * 1e3, batch_length as f64 / batch_s);
                tokio::time::sleep(PAUSE_AFTER_BATCH).await;
            }
            let run = async || run_command(&arguments, case.create_command_line());
            println!(" {:.1} |", measure_median_s(&arguments, run).await? * 1e3);
        }
    }
    Ok(())
}
