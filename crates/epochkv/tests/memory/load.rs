//! Requests, and clients that send them without restraint.

use bytes::Bytes;
use epochkv_client::proto::request::Operation;
use epochkv_client::proto::{self, RequestBatch, ResponseBatch};
use epochkv_client::{ClusterNode, get_unix_ms};
use epochkv_kv::MAX_KEY_SIZE;
use futures::stream;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tonic::Streaming;

use super::connect_stub;

pub fn create_batch(operations: impl IntoIterator<Item = Operation>) -> RequestBatch {
    let create_request = |(tag, operation)| proto::Request { tag, operation: Some(operation) };
    Vec::from_iter((0..).zip(operations).map(create_request)).into()
}

pub fn create_get(key: &'static str) -> Operation {
    Operation::Get(proto::GetRequest { key: key.into() })
}

pub fn create_scan() -> Operation {
    Operation::Scan(proto::ScanRequest { prefix: "medium/".into(), ..Default::default() })
}

/// Returns a new request ID that expires after `lifetime_s`.
pub fn create_id(lifetime_s: u32) -> Bytes {
    let id = epochkv_kv::format_request_id(get_unix_ms(), rand::random());
    format!("{}/{lifetime_s}", str::from_utf8(&id).unwrap().trim_end_matches("/60")).into()
}

/// Returns a key of the largest size, with no prefix that a page could store once.
pub fn create_long_key() -> Bytes {
    Vec::from_iter(rand::random_iter().take(MAX_KEY_SIZE)).into()
}

/// Returns a put that changes nothing, and whose request record keeps the value of `key`.
pub fn create_failing_put(key: impl Into<Bytes>, request_id: Bytes) -> proto::PutRequest {
    let condition = Some(proto::Condition { kind: Some(proto::condition::Kind::IsPresent(false)) });
    proto::PutRequest {
        key: key.into(),
        request_id,
        condition,
        returns_previous: true,
        ..Default::default()
    }
}

/// Sends `batch` on a new connection, and returns the unread responses.
pub async fn send_batch(node: &ClusterNode, batch: RequestBatch) -> Streaming<ResponseBatch> {
    connect_stub(node).await.execute(stream::iter([batch])).await.unwrap().into_inner()
}

/// Sends `commands` on a new Redis connection, which the node may close, and reads no reply.
pub async fn send_pipeline(node: &ClusterNode, commands: &str) -> TcpStream {
    let mut socket = TcpStream::connect(&node.resp).await.unwrap();
    let _ = socket.write_all(commands.as_bytes()).await;
    socket
}
