//! A client of one node. It neither retries nor fails over, so a test sees that node's own answers.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochkv_client::proto::{self, key_value_client::KeyValueClient};
use epochkv_client::{Command, Error, ReadResult, RefusalReason, Reply, Request, WriteResult};
use epochkv_history_checker::Outcome;
use futures::channel::mpsc;
use futures::{StreamExt, stream};
use tonic::transport::Channel;

use super::recorder::Recorder;

const BATCH_LENGTH: usize = 1_000;

/// Calls one node, and records the answers.
#[derive(Clone)]
pub struct DirectClient {
    stub: KeyValueClient<Channel>,
    replaces_overloaded_writes: bool,
}

impl DirectClient {
    /// Creates a client with a connection of its own, which it opens on use.
    pub fn new(address: &str) -> Self {
        let endpoint = Channel::from_shared(format!("http://{address}")).unwrap();
        Self {
            stub: KeyValueClient::new(endpoint.connect_lazy()),
            replaces_overloaded_writes: false,
        }
    }

    /// Returns a client that replaces a write when the node refuses it as overloaded, as a node on a
    /// slow machine does with a part of a burst. The replacement has a new request ID, so that an
    /// effect of the refused write still fails the checks.
    pub fn replace_overloaded_writes(self) -> Self {
        Self { replaces_overloaded_writes: true, ..self }
    }

    /// Reads `key`. Returns `None` if the node refuses or is not running.
    pub async fn read(&self, recorder: &Recorder, key: &Bytes) -> Option<ReadResult> {
        let invoked_us = recorder.get_time_us();
        let response = self.stub.clone().get(proto::GetRequest { key: key.clone() }).await.ok()?;
        let proto::GetResponse { value, version, .. } = response.into_inner();
        let result = ReadResult::new(value, version);
        recorder.record_read(key, &result, invoked_us);
        Some(result)
    }

    /// Sends `command` once. Returns `None` if it has no result.
    pub async fn write(&self, recorder: &Recorder, command: &Command) -> Option<WriteResult> {
        self.write_all(recorder, &mut [command.clone()]).await.remove(0)
    }

    /// Sends all `commands` at once, and returns their results when the last one has an outcome or
    /// the connection has failed.
    pub async fn write_all(
        &self,
        recorder: &Recorder,
        commands: &mut [Command],
    ) -> Vec<Option<WriteResult>> {
        let invoked_us = recorder.get_time_us();
        let mut results = vec![None; commands.len()];
        let original_ids: Vec<_> =
            commands.iter().map(|command| command.request_id.clone()).collect();
        let mut unfinished: BTreeSet<_> = (0..commands.len()).collect();
        let (sender, receiver) = mpsc::unbounded();
        let send_commands = |commands: &[Command], indexes: Vec<usize>| {
            // A send fails only with the connection, which the responses report.
            encode_batches(commands, &indexes).for_each(|batch| drop(sender.unbounded_send(batch)));
        };
        send_commands(commands, unfinished.iter().copied().collect());
        let mut refusal_count = 0;
        let call = self.stub.clone().execute(receiver).await;
        let mut batches = stream::iter(call.map(tonic::Response::into_inner)).flatten();
        while !unfinished.is_empty()
            && let Some(Ok(batch)) = batches.next().await
        {
            let mut replaced = Vec::new();
            for response in batch.responses {
                let (index, result) = (response.tag as usize, decode_write(response));
                let reason = result.as_ref().err().and_then(Error::get_refusal_reason);
                if self.replaces_overloaded_writes && reason == Some(RefusalReason::Overloaded) {
                    assert!(unfinished.contains(&index), "tag {index} repeats");
                    refusal_count += 1;
                    let original_id = str::from_utf8(&original_ids[index]).unwrap();
                    commands[index].request_id = format!("{original_id}+{refusal_count}").into();
                    replaced.push(index);
                    continue;
                }
                assert!(unfinished.remove(&index), "tag {index} repeats");
                recorder.record_result(&commands[index], &result, invoked_us);
                results[index] = result.ok();
            }
            send_commands(commands, replaced);
        }
        for index in unfinished {
            recorder.record_write(&commands[index], Outcome::Unknown, invoked_us);
        }
        results
    }
}

/// Encodes the commands at `indexes`, each with its index as the tag.
fn encode_batches(
    commands: &[Command],
    indexes: &[usize],
) -> impl Iterator<Item = proto::RequestBatch> {
    let encode = |&index: &usize| proto::Request {
        tag: index as u64,
        operation: Some(Request::Write(commands[index].clone()).into()),
    };
    indexes.chunks(BATCH_LENGTH).map(move |chunk| Vec::from_iter(chunk.iter().map(encode)).into())
}

fn decode_write(response: proto::Response) -> Result<WriteResult, Error> {
    match Reply::try_from(response)? {
        Reply::Write(result) => Ok(result),
        reply => panic!("a write has the reply {reply:?}"),
    }
}
