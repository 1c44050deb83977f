//! A workload's operations on etcd. Reads are linearizable, and an add is a compare-and-swap loop.

use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_client::{Completion, CompletionSink, Error, Reply, Request, Submission};
use epochkv_kv::{Command, Condition, Operation, ReadResult, WriteResult, WriteStatus};
use tonic::transport::Channel;
use tonic::{Code, Status};

use super::api::{
    Compare, DeleteRangeRequest, KeyValue, PutRequest, RangeRequest, RequestOp, TxnRequest, call,
};
use crate::Driver;
use crate::latency::REQUEST_TIMEOUT;

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// A client of one member, which falls back to the others.
pub(super) struct EtcdDriver {
    /// The region's member first.
    pub(super) channels: std::sync::Arc<[Channel]>,
}

impl Driver for EtcdDriver {
    fn submit(&self, submissions: Vec<Submission>, sink: &CompletionSink) {
        for Submission { tag, request, .. } in submissions {
            let (channels, sink) = (self.channels.clone(), sink.clone());
            tokio::spawn(async move {
                let outcome = tokio::time::timeout(
                    REQUEST_TIMEOUT,
                    execute_with_retries(&channels, &request),
                )
                .await
                .unwrap_or_else(|_| {
                    Err(Status::deadline_exceeded("etcd gave no result within the request timeout"))
                })
                .map_err(Error::from);
                let _ = sink.send(Completion {
                    tag,
                    outcome,
                    attempt_count: 1,
                    completed_at: Instant::now(),
                });
            });
        }
    }
}

/// Retries as etcd's clients do. Without request IDs, a retried write may take effect twice.
async fn execute_with_retries(channels: &[Channel], request: &Request) -> Result<Reply, Status> {
    let mut member = 0;
    loop {
        match execute_request(&channels[member], request).await {
            Err(status) if status.code() == Code::ResourceExhausted => {}
            Err(status)
                if matches!(status.code(), Code::Unavailable | Code::Unknown | Code::Cancelled) =>
            {
                member = (member + 1) % channels.len();
            }
            outcome => return outcome,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn execute_request(channel: &Channel, request: &Request) -> Result<Reply, Status> {
    match request {
        Request::Get(key) => {
            let entry = read_key(channel, key, false).await?;
            Ok(Reply::Get(ReadResult::new(entry.map(|entry| entry.value), 0)))
        }
        Request::Write(command) => {
            let (status, was_present) = execute_write(channel, command).await?;
            Ok(Reply::Write(WriteResult {
                status,
                version: 0,
                was_present,
                counter: None,
                previous_value: None,
            }))
        }
        Request::Scan(_) | Request::Transaction(_) | Request::Hold(_) => {
            Err(Status::unimplemented("workloads have only single keys"))
        }
    }
}

/// Returns the status, and false if the key is known to have been absent.
async fn execute_write(
    channel: &Channel,
    command: &Command,
) -> Result<(WriteStatus, bool), Status> {
    let key = command.key.clone();
    match &command.operation {
        Operation::Put { value, condition, .. } => {
            let put = PutRequest { key: key.clone(), value: value.clone() };
            let compare = match condition {
                Condition::Always => {
                    return call(channel, put).await.map(|()| (WriteStatus::Applied, true));
                }
                Condition::Absent => Compare::from_revision(key, 0),
                Condition::ValueEquals(expected) => Compare::from_value(key, expected.clone()),
                _ => {
                    return Err(Status::unimplemented(format!(
                        "workloads have no condition {condition:?}"
                    )));
                }
            };
            Ok(match swap_value(channel, compare, put).await? {
                Ok(()) => (WriteStatus::Applied, true),
                Err(current) => (WriteStatus::ConditionFailed, current.is_some()),
            })
        }
        Operation::Delete { condition: Condition::Always } => {
            let was_present = call(channel, DeleteRangeRequest { key }).await?.deleted > 0;
            Ok((
                if was_present { WriteStatus::Applied } else { WriteStatus::NotFound },
                was_present,
            ))
        }
        &Operation::Add { delta, min, max: None, if_present: true } => {
            let status = add_to_counter(channel, key, delta, min.unwrap_or(i64::MIN)).await?;
            Ok((status, status != WriteStatus::NotFound))
        }
        operation => {
            Err(Status::unimplemented(format!("workloads have no operation {operation:?}")))
        }
    }
}

/// The first attempt uses the member's local state, and each failed attempt returns the current value. So an
/// attempt costs one consensus round.
async fn add_to_counter(
    channel: &Channel,
    key: Bytes,
    delta: i64,
    min: i64,
) -> Result<WriteStatus, Status> {
    let mut current = read_key(channel, &key, true).await?;
    let mut is_linearizable = false;
    loop {
        current = match compute_sum(current.as_ref(), delta, min) {
            Ok((sum, mod_revision)) => {
                let put = PutRequest { key: key.clone(), value: sum.to_string().into() };
                match swap_value(channel, Compare::from_revision(key.clone(), mod_revision), put)
                    .await?
                {
                    Ok(()) => return Ok(WriteStatus::Applied),
                    Err(current) => current,
                }
            }
            Err(status) if is_linearizable => return Ok(status),
            // A rejection must not rest on a stale value.
            Err(_) => read_key(channel, &key, false).await?,
        };
        is_linearizable = true;
    }
}

/// Returns the counter's new value and its current revision, or the reason for a rejection.
fn compute_sum(entry: Option<&KeyValue>, delta: i64, min: i64) -> Result<(i64, i64), WriteStatus> {
    let entry = entry.ok_or(WriteStatus::NotFound)?;
    let counter = str::from_utf8(&entry.value).ok().and_then(|text| text.parse::<i64>().ok());
    let sum = counter
        .ok_or(WriteStatus::NotAnInteger)?
        .checked_add(delta)
        .ok_or(WriteStatus::Overflow)?;
    if sum < min { Err(WriteStatus::OutOfBounds) } else { Ok((sum, entry.mod_revision)) }
}

async fn read_key(
    channel: &Channel,
    key: &Bytes,
    serializable: bool,
) -> Result<Option<KeyValue>, Status> {
    Ok(call(channel, RangeRequest { key: key.clone(), serializable }).await?.kvs.pop())
}

/// Executes `put` if `compare` holds, and otherwise returns the key's current entry.
async fn swap_value(
    channel: &Channel,
    compare: Compare,
    put: PutRequest,
) -> Result<Result<(), Option<KeyValue>>, Status> {
    let range = RangeRequest { key: put.key.clone(), serializable: false };
    let request = TxnRequest {
        compare: vec![compare],
        success: vec![RequestOp { range: None, put: Some(put) }],
        failure: vec![RequestOp { range: Some(range), put: None }],
    };
    let mut response = call(channel, request).await?;
    let current = response.responses.pop().and_then(|response| response.range?.kvs.pop());
    Ok(if response.succeeded { Ok(()) } else { Err(current) })
}
