//! The `Watch` call. It polls the node only when the client's stream has room for a response, and takes
//! a large update only once the client buffers have room for it. Until then the changes wait in the node's bounded queues.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use epochkv_api::WatchTarget;
use epochkv_client::proto::{WatchEvent, WatchRequest, WatchResponse, watch_request::Target};
use epochkv_client::{Refusal, RefusalReason};
use epochkv_consensus::KeyInterval;
use epochkv_frontend::charged_body::compute_response_charge;
use epochkv_node::{WatchError, WatchUpdate};
use epochkv_runtime::{Awaited, CORE_TIMEOUT, Charge, ClientMemory, NodeWatch};
use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::time::Instant;
use tonic::metadata::MetadataMap;
use tonic::{Request, Status};

use super::access::Gate;
use super::budget::{CALL_OVERHEAD, CallMemory, Counter, Reservation};

pub const WATCH_PATH: &str = "/epochkv.v1.KeyValue/Watch";
/// The overhead of all watches may take this multiple of the buffer budget, which makes 65,536 watches by default.
const WATCH_BUDGET_FACTOR: usize = 5;
/// The size of the changes that a poll takes without a reservation. An idle watch thus holds no client buffers.
const UNRESERVED_UPDATE_BYTES: usize = 2 << 10;
/// A watch that has not caught up leaves room for the connection's unsent bytes divided by this. Its scan can wait without
/// a loss, whereas the changes of the other watches accumulate.
const CATCH_UP_HEADROOM_DIVISOR: usize = 4;
const ROOM_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub type WatchStream = BoxStream<'static, Result<WatchResponse, Status>>;

struct WatchCall {
    gate: Gate,
    metadata: MetadataMap,
    keys: KeyInterval,
    watch: NodeWatch,
    memory: ClientMemory,
    /// See [`WatchUpdate::next_update_bytes`].
    next_update_bytes: usize,
    /// The cursor of the last update.
    cursor: Option<bytes::Bytes>,
    is_caught_up: bool,
    _overhead: Reservation,
}

pub async fn start_watch(
    gate: &Gate,
    watch_bytes: &Counter,
    request: Request<WatchRequest>,
) -> Result<WatchStream, Refusal> {
    let memory = CallMemory::from_request(&request).client;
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
    let max_bytes = WATCH_BUDGET_FACTOR * memory.get_budget_bytes();
    let overhead = watch_bytes.reserve(CALL_OVERHEAD);
    if watch_bytes.get_total() > max_bytes {
        let message = format!("the node has its limit of {} watches", max_bytes / CALL_OVERHEAD);
        return Err(Refusal::new(RefusalReason::Overloaded, message));
    }
    let watch = NodeWatch::open(&gate.context.node, request);
    let call = WatchCall {
        gate: gate.clone(),
        metadata,
        keys,
        watch,
        memory,
        next_update_bytes: 0,
        cursor: None,
        is_caught_up: false,
        _overhead: overhead,
    };
    let responses = futures::stream::try_unfold(call, async |mut call| {
        Ok(Some((call.wait_for_response().await?, call)))
    });
    Ok(responses.boxed())
}

impl WatchCall {
    async fn wait_for_response(&mut self) -> Result<WatchResponse, Refusal> {
        // The other clients share this thread.
        tokio::task::yield_now().await;
        let heartbeat_at = Instant::now() + epochkv_node::WATCH_HEARTBEAT_INTERVAL;
        loop {
            self.gate.check_serving()?;
            // The charge of the response's frame replaces this one.
            let Some(_reservation) = self.reserve_room() else {
                if Instant::now() + ROOM_CHECK_INTERVAL >= heartbeat_at
                    && let Some(cursor) = &self.cursor
                {
                    let (cursor, is_caught_up) =
                        (URL_SAFE_NO_PAD.encode(cursor), self.is_caught_up);
                    return Ok(WatchResponse { cursor, events: Vec::new(), is_caught_up });
                }
                tokio::time::sleep(ROOM_CHECK_INTERVAL).await;
                continue;
            };
            let timeout = epochkv_node::WATCH_HEARTBEAT_INTERVAL + CORE_TIMEOUT;
            let max_bytes = self.next_update_bytes.max(UNRESERVED_UPDATE_BYTES);
            let poll = tokio::time::timeout(timeout, self.watch.poll_update(max_bytes));
            let Some(result) = self.gate.context.shutdown.run_until_cancelled(poll).await else {
                continue;
            };
            let update = result.map_err(|_| Refusal::from_stall())?.map_err(convert_error)?;
            // A token can be revoked, or lose a prefix, during the call.
            self.gate.authenticate(&self.metadata)?.require_interval(&self.keys)?;
            (self.next_update_bytes, self.is_caught_up) =
                (update.next_update_bytes, update.is_caught_up);
            let has_new_cursor =
                std::mem::replace(&mut self.cursor, update.cursor.clone()) != update.cursor;
            // An update that only announces the next one needs no response.
            if (update.has_changes() || has_new_cursor || update.next_update_bytes == 0)
                && let Some(response) = encode_update(&update)
            {
                return Ok(response);
            }
        }
    }

    /// Charges the next update, if there is room. A refusal ends the stalled watches of this connection, or other
    /// stalled connections.
    fn reserve_room(&self) -> Option<Charge> {
        let size = self.next_update_bytes.saturating_sub(UNRESERVED_UPDATE_BYTES);
        let size = compute_response_charge(size, &self.memory);
        let headroom_bytes = if self.is_caught_up || size == 0 {
            0
        } else {
            self.memory.get_transfer_bytes() / CATCH_UP_HEADROOM_DIVISOR
        };
        self.memory
            .request_room(size + headroom_bytes)
            .then(|| self.memory.create_charge(size, Awaited::Node))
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
