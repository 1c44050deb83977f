//! The `Watch` call. It polls the node only when the client's stream has room for a response.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use epochkv_api::WatchTarget;
use epochkv_client::proto::{WatchEvent, WatchRequest, WatchResponse, watch_request::Target};
use epochkv_client::{Refusal, RefusalReason};
use epochkv_consensus::KeyInterval;
use epochkv_node::{WatchError, WatchUpdate};
use epochkv_runtime::{CORE_TIMEOUT, NodeWatch};
use futures::StreamExt;
use futures::stream::BoxStream;
use tonic::metadata::MetadataMap;
use tonic::{Request, Status};

use super::access::Gate;

pub type WatchStream = BoxStream<'static, Result<WatchResponse, Status>>;

struct WatchCall {
    gate: Gate,
    metadata: MetadataMap,
    keys: KeyInterval,
    watch: NodeWatch,
}

pub async fn start_watch(
    gate: &Gate,
    request: Request<WatchRequest>,
) -> Result<WatchStream, Refusal> {
    let (metadata, _, WatchRequest { target, cursor }) = request.into_parts();
    let grant = gate.admit_key_call(&metadata).await?;
    // The node keeps these bytes, which must not hold the buffer of the message.
    let target = match target.ok_or_else(|| Refusal::invalid("a watch needs key or prefix"))? {
        Target::Key(key) => WatchTarget::Key(key.to_vec().into()),
        Target::Prefix(prefix) => WatchTarget::Prefix(prefix.to_vec().into()),
    };
    let keys = target.to_interval();
    grant.require_interval(&keys)?;
    let cursor = URL_SAFE_NO_PAD.decode(cursor).map_err(|error| {
        Refusal::invalid(format!(
            "the cursor is truncated, altered or no cursor of a watch: {error}"
        ))
    })?;
    let request = epochkv_node::WatchRequest {
        target,
        cursor: (!cursor.is_empty()).then(|| cursor.into()),
        cluster_name: gate.context.cluster_name.to_string(),
    };
    let watch = NodeWatch::open(&gate.context.node, request);
    let call = WatchCall { gate: gate.clone(), metadata, keys, watch };
    let responses = futures::stream::try_unfold(call, async |mut call| {
        Ok(Some((call.wait_for_response().await?, call)))
    });
    Ok(responses.boxed())
}

impl WatchCall {
    async fn wait_for_response(&mut self) -> Result<WatchResponse, Refusal> {
        // The other clients share this thread.
        tokio::task::yield_now().await;
        loop {
            self.gate.check_serving()?;
            let timeout = epochkv_node::WATCH_HEARTBEAT_INTERVAL + CORE_TIMEOUT;
            let poll = tokio::time::timeout(timeout, self.watch.poll_update());
            let Some(result) = self.gate.context.shutdown.run_until_cancelled(poll).await else {
                continue;
            };
            let update = result.map_err(|_| Refusal::from_stall())?.map_err(convert_error)?;
            // A token can be revoked, or lose a prefix, during the call.
            self.gate.authenticate(&self.metadata)?.require_interval(&self.keys)?;
            if let Some(response) = encode_update(&update) {
                return Ok(response);
            }
        }
    }
}

fn convert_error(error: WatchError) -> Refusal {
    match error {
        WatchError::Refused(refusal) => refusal.into(),
        WatchError::CursorExpired(_) => {
            Refusal::new(RefusalReason::CursorExpired, error.to_string())
        }
    }
}

fn encode_update(update: &WatchUpdate) -> Option<WatchResponse> {
    let events = update.iter_changes().map(|(change, buffer)| WatchEvent {
        key: buffer.slice_ref(change.key),
        value: change.value.map(|value| buffer.slice_ref(value)),
        version: change.version,
    });
    Some(WatchResponse {
        cursor: URL_SAFE_NO_PAD.encode(update.cursor.as_ref()?),
        events: events.collect(),
        is_caught_up: update.is_caught_up,
    })
}
