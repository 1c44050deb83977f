//! One `Execute` stream: batches in, batches out, with back-pressure.
//!
//! A task takes the node's responses whether or not the client reads them, and stops reading
//! requests while the connection has too many unsent responses. However the input ends, every
//! request that was read is answered before the stream ends.
//!
//! The stream frames its messages itself. tonic would keep a buffer of the largest message in each
//! direction for as long as the stream is open, which for a client library is permanently.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::Poll;

use bytes::{BufMut, Bytes};
use epochkv_client::proto::{self, RequestBatch, ResponseBatch, response::Outcome};
use epochkv_client::{Refusal, RefusalReason};
use epochkv_frontend::Placement;
use epochkv_kv::{Command, Operation, RemovalStep};
use epochkv_node::{Request, Response, SMALL_PAYLOAD_BYTES};
use epochkv_runtime::{
    Awaited, Charge, NodeHandle, REQUEST_OVERHEAD, ResponseReceiver, ResponseSink,
};
use futures::StreamExt;
use http_body_util::StreamBody;
use hyper::body::Frame;
use prost::Message as _;
use slab::Slab;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http;
use tonic::metadata::{GRPC_CONTENT_TYPE, MetadataMap};

use super::STREAM_WINDOW_SIZE;
use super::access::Gate;
use super::budget::{
    ConnectionBudget, ELEMENT_OVERHEAD, Reservation, create_memory_refusal, fit_response,
};
use super::call_input::CallInput;
use super::operator_log::OperatorLog;
use super::request_body::{Message, MessageReader, PREFIX_SIZE, ReadError};
use super::requests::{PreparedRequest, encode_outcome, prepare_request};
use super::scan_queue::ScanQueue;
use super::upload_progress::UploadProgress;

/// The path of the call.
pub const EXECUTE_PATH: &str = "/epochkv.v1.KeyValue/Execute";

/// A batch without responses, with its prefix.
const EMPTY_BATCH: Bytes = Bytes::from_static(&[0; PREFIX_SIZE]);
const MAX_STREAMS_PER_CONNECTION: usize = 16;
/// The payload size above which no further response joins a batch. Together with the largest
/// response it stays below the 4 MiB that gRPC clients accept by default.
const TARGET_BATCH_BYTES: usize = 512 << 10;
/// What an unsent response counts for beside its keys and values.
const RESPONSE_OVERHEAD: usize = 128;
/// From this tag of the node, the rest of it is an index of `Session::callers`. A lower one is the client's own.
const FIRST_INDEX_TAG: u64 = 1 << 63;
/// With fewer unanswered requests a stream does not pause for a batch that might not fit, because a pause takes more
/// memory than they would free.
const MIN_PAUSING_REQUEST_COUNT: usize = 1_024;
/// The count of slots that an idle stream keeps.
const IDLE_CAPACITY: usize = 128;

/// Starts the task that serves the stream, and returns the response that it writes to.
pub async fn start_stream(
    gate: Gate,
    budget: ConnectionBudget,
    placement: Placement,
    request: http::Request<CallInput>,
) -> Result<http::Response<Body>, Refusal> {
    let (head, body) = request.into_parts();
    let metadata = MetadataMap::from_headers(head.headers);
    if budget.streams.get_total() >= MAX_STREAMS_PER_CONNECTION {
        let message = format!("the connection's stream_count exceeds {MAX_STREAMS_PER_CONNECTION}");
        return Err(Refusal::new(RefusalReason::Overloaded, message));
    }
    let stream = budget.streams.reserve(1);
    gate.admit_key_call(&metadata).await?;
    let memory = &budget.memory;
    let input = MessageReader::new(body, memory.clone(), gate.context.limits.max_message_bytes);
    let (sink, responses) = NodeHandle::create_response_channel(memory);
    let (output, frames) = mpsc::channel(1);
    let session = Session {
        scans: ScanQueue::new(gate.context.node.clone(), memory.clone()),
        gate,
        metadata,
        operator_log: OperatorLog::from_extensions(&head.extensions),
        has_logged_restore: false,
        sink,
        callers: Slab::new(),
        unanswered_bytes: 0,
        unsent: VecDeque::new(),
        unsent_bytes: 0,
        blocked_size: 0,
        _stream: stream,
        requests: budget.requests.reserve(0),
        unanswered_charge: memory.create_charge(0, Awaited::Node),
        unsent_charge: memory.create_charge(0, Awaited::Client),
        window_charge: memory.create_charge(0, Awaited::Node),
        budget,
    };
    placement.spawn_task(session.run(input, responses, output));
    let frames = ReceiverStream::new(frames).map(Ok::<_, Status>);
    let mut response = http::Response::new(Body::new(StreamBody::new(frames)));
    response.headers_mut().insert(http::header::CONTENT_TYPE, GRPC_CONTENT_TYPE);
    Ok(response)
}

/// What a response needs from its request.
struct Caller {
    tag: u64,
    generated_id: Bytes,
    /// The result of [`get_request_size`].
    size: usize,
}

/// Returns what an unanswered request counts for beside its message.
fn get_request_size(request: &proto::Request) -> usize {
    REQUEST_OVERHEAD + request.get_element_count() * ELEMENT_OVERHEAD
}

struct Session {
    gate: Gate,
    metadata: MetadataMap,
    operator_log: OperatorLog,
    has_logged_restore: bool,
    sink: ResponseSink,
    /// Only the requests whose tag is not enough, because each entry costs two cache misses.
    callers: Slab<Caller>,
    /// The sum of `Caller::size` over the unanswered requests.
    unanswered_bytes: usize,
    scans: ScanQueue,
    /// Responses with their payload sizes.
    unsent: VecDeque<(proto::Response, usize)>,
    unsent_bytes: usize,
    /// The size of the next message if there was no room for it, otherwise 0.
    blocked_size: usize,
    budget: ConnectionBudget,
    _stream: Reservation,
    requests: Reservation,
    unanswered_charge: Charge,
    unsent_charge: Charge,
    /// While the input is paused, the client can fill the stream's flow-control window.
    window_charge: Charge,
}

impl Session {
    async fn run(
        mut self,
        input: MessageReader,
        mut responses: ResponseReceiver,
        output: mpsc::Sender<Frame<Bytes>>,
    ) {
        // The status with which the stream ends replaces the input, which frees what that has buffered.
        let mut input: Result<MessageReader, Status> = Ok(input);
        let mut progress = (self.metadata.contains_key(proto::UPLOAD_PROGRESS_METADATA_KEY))
            .then(UploadProgress::default);
        while input.is_ok() || self.requests.get_amount() > 0 {
            self.window_charge.set_size(0);
            self.scans.start_scans(!self.unsent.is_empty());
            let can_read = input.is_ok() && !self.pause_input();
            let read_message = poll_fn(|context| match &mut input {
                Ok(input) if can_read => {
                    let message = input.poll_message(context);
                    if let Some(progress) = &mut progress
                        && progress.record_read(input.has_partial_message())
                    {
                        // A frame that is already in the channel has the same effect.
                        let _ = output.try_send(Frame::data(EMPTY_BATCH));
                    }
                    message
                }
                Ok(input) => {
                    input.buffer_input(context);
                    Poll::Pending
                }
                Err(_) => Poll::Pending,
            });
            tokio::select! {
                biased;
                Ok(permit) = output.reserve(), if !self.unsent.is_empty() => {
                    permit.send(Frame::data(self.encode_batch()));
                }
                responses = responses.receive() => self.handle_responses(responses),
                Some(response) = self.scans.receive_response() => self.handle_responses([response]),
                message = read_message => {
                    if let Err(status) = self.handle_message(message) {
                        input = Err(status);
                    }
                }
                () = output.closed() => return,
            }
        }
        let mut trailers = http::HeaderMap::new();
        if input.is_err_and(|status| status.add_header(&mut trailers).is_ok()) {
            let _ = output.send(Frame::trailers(trailers)).await;
        }
    }

    /// Returns whether to stop reading, and then charges the window. Without memory for that, the stream reads on and
    /// refuses what does not fit. A stream without requests always reads, because nothing else would wake it.
    fn pause_input(&mut self) -> bool {
        let (memory, limits) = (&self.budget.memory, &self.gate.context.limits);
        let request_count = self.requests.get_amount();
        let needed_size = match request_count < MIN_PAUSING_REQUEST_COUNT {
            true => self.blocked_size,
            false => self.blocked_size + limits.max_batch_requests * REQUEST_OVERHEAD,
        };
        let is_paused = request_count > 0
            && (self.is_at_request_limit() || memory.get_room_bytes() < needed_size)
            && memory.get_free_bytes() >= STREAM_WINDOW_SIZE as usize;
        if is_paused {
            self.window_charge.set_size(STREAM_WINDOW_SIZE as usize);
        }
        is_paused
    }

    fn is_at_request_limit(&self) -> bool {
        self.budget.requests.get_total() >= self.gate.context.limits.max_requests_per_connection
    }

    /// Returns the status with which the stream ends if the input does.
    fn handle_message(
        &mut self,
        message: Result<Option<Message>, ReadError>,
    ) -> Result<(), Status> {
        let Message { bytes, mut charge } = match message {
            // The first failure is a chance to pause.
            Err(ReadError::NoRoom(size)) if self.blocked_size == 0 => {
                self.blocked_size = size;
                return Ok(());
            }
            message => message?.ok_or_else(|| Status::ok(""))?,
        };
        self.blocked_size = 0;
        // The requests are slices of the message, so the last of them to end frees it.
        charge.set_awaited(Awaited::Node);
        let batch = RequestBatch::decode(charge.attach_to(bytes).slice(PREFIX_SIZE..))
            .map_err(|error| Refusal::invalid(error.to_string()))?;
        Ok(self.handle_batch(batch)?)
    }

    /// Submits the batch. An error ends the input, and none of the batch's requests has an effect.
    fn handle_batch(&mut self, batch: RequestBatch) -> Result<(), Refusal> {
        // A token that a reload has revoked stops working on open streams too.
        let grant = self.gate.authenticate(&self.metadata)?;
        let limit =
            self.gate.context.limits.max_batch_requests.min(RequestBatch::MAX_DECODED_LENGTH);
        let request_count = batch.requests.len() + batch.skipped_count;
        if request_count > limit {
            let message =
                format!("request_count {request_count} exceeds max_batch_requests {limit}");
            return Err(Refusal::invalid(message));
        }
        if batch.skipped_count > 0 {
            let message = format!(
                "the batch's requests, operations and legs exceed {}",
                RequestBatch::MAX_DECODED_LENGTH
            );
            return Err(Refusal::invalid(message));
        }
        let (memory, size) =
            (&self.budget.memory, batch.requests.iter().map(get_request_size).sum());
        let room_bytes = if memory.request_room(size) { size } else { memory.get_room_bytes() };
        // Refusals above the budget would evict the connection, with the requests that it has in flight.
        let take_room = |room: &mut usize, request| {
            *room = room.checked_sub(get_request_size(request))?;
            Some(())
        };
        let admitted_count = batch.requests.iter().scan(room_bytes, take_room).count();
        let refusal_size = (request_count - admitted_count) * RESPONSE_OVERHEAD;
        if refusal_size > 0
            && self.unanswered_charge.increase_within_budget(refusal_size) < refusal_size
        {
            self.update_charges();
            return Err(create_memory_refusal(size));
        }
        self.requests.increase(request_count);
        let (serving, unix_ms) =
            (self.gate.check_serving(), self.gate.context.node.get_request_id_time_ms());
        let requires_request_ids = self.gate.context.requires_request_ids;
        let cluster_version = self.gate.context.node.get_cluster_version();
        let mut submissions = Vec::with_capacity(request_count);
        for (index, request) in batch.requests.into_iter().enumerate() {
            let request_size = get_request_size(&request);
            let proto::Request { tag, operation } = request;
            let is_restore = matches!(operation, Some(proto::request::Operation::Restore(_)));
            let admission = match index < admitted_count {
                true => serving.clone(),
                false => Err(create_memory_refusal(size)),
            };
            match admission.and_then(|()| {
                prepare_request(operation, &grant, unix_ms, requires_request_ids, cluster_version)
            }) {
                Err(refusal) => {
                    if is_restore && refusal.reason == RefusalReason::PermissionDenied {
                        let operator =
                            self.operator_log.identify_operator(&self.metadata, "Restore");
                        operator.record_first_refusal(&refusal);
                    }
                    self.queue_response(tag, refusal.into(), 0)
                }
                Ok(PreparedRequest { request, generated_id }) => {
                    if is_restore {
                        self.log_restore(&request);
                    }
                    let node_tag =
                        self.register_caller(Caller { tag, generated_id, size: request_size });
                    match request {
                        Request::Scan(scan) => self.scans.push_scan(node_tag, scan),
                        request => submissions.push((node_tag, request)),
                    }
                }
            }
        }
        self.update_charges();
        self.gate.context.node.submit(submissions, &self.sink);
        Ok(())
    }

    /// Logs a request of the operation `restore`, which also carries the commands on request IDs. It logs no record's content.
    #[cold]
    fn log_restore(&mut self, request: &Request) {
        let Request::Write(Command { operation, .. }) = request else { return };
        let identify = |command| self.operator_log.identify_operator(&self.metadata, command);
        match operation {
            Operation::Removal(step) => match **step {
                // These only prepare a removal, or are part of a restore.
                RemovalStep::RaiseStampFloor(_)
                | RemovalStep::AdoptRemovedIds(_)
                | RemovalStep::AdoptExpiredIds(_) => {}
                _ => identify("ChangeRequestIds").record_command(step),
            },
            _ if self.has_logged_restore => {}
            _ => {
                identify("Restore").record_first_call(&());
                self.has_logged_restore = true;
            }
        }
    }

    /// Returns the tag that the node sees. It need not be unique.
    fn register_caller(&mut self, caller: Caller) -> u64 {
        self.unanswered_bytes += caller.size;
        match caller.tag < FIRST_INDEX_TAG
            && caller.generated_id.is_empty()
            && caller.size == REQUEST_OVERHEAD
        {
            true => caller.tag,
            false => FIRST_INDEX_TAG + self.callers.insert(caller) as u64,
        }
    }

    fn remove_caller(&mut self, node_tag: u64) -> Caller {
        let caller = match node_tag.checked_sub(FIRST_INDEX_TAG) {
            Some(index) => self.callers.remove(index as usize),
            None => Caller { tag: node_tag, generated_id: Bytes::new(), size: REQUEST_OVERHEAD },
        };
        self.unanswered_bytes -= caller.size;
        caller
    }

    fn handle_responses(&mut self, responses: impl IntoIterator<Item = (u64, Response)>) {
        for (node_tag, response) in responses {
            let Caller { tag, generated_id, .. } = self.remove_caller(node_tag);
            let (response, size) = fit_response(response, &self.budget.memory);
            let outcome = encode_outcome(response, generated_id, &self.gate.context.node);
            self.queue_response(tag, outcome, size);
        }
        self.update_charges();
    }

    fn queue_response(&mut self, tag: u64, outcome: Outcome, size: usize) {
        self.unsent.push_back((proto::Response { tag, outcome: Some(outcome) }, size));
        self.unsent_bytes += size;
        // The next large response must see this one. Small ones are charged per batch.
        if size > SMALL_PAYLOAD_BYTES {
            self.update_charges();
        }
    }

    fn encode_batch(&mut self) -> Bytes {
        let max_length = self.unsent.len().min(proto::MAX_BATCH_LENGTH);
        let (mut responses, mut batch_size) = (Vec::with_capacity(max_length), 0);
        while responses.len() < max_length
            && batch_size < TARGET_BATCH_BYTES
            && let Some((response, size)) = self.unsent.pop_front()
        {
            responses.push(response);
            batch_size += size;
        }
        self.requests.decrease(responses.len());
        self.unsent_bytes -= batch_size;
        self.update_charges();
        if self.requests.get_amount() == 0
            && self.callers.capacity() + self.unsent.capacity() > IDLE_CAPACITY
        {
            (self.callers, self.unsent) = Default::default();
        }
        let batch = ResponseBatch { responses };
        let size = batch.encoded_len();
        let mut bytes = Vec::with_capacity(PREFIX_SIZE + size);
        bytes.put_u8(0);
        bytes.put_u32(size as u32);
        batch.encode_raw(&mut bytes);
        self.budget.memory.create_charge(bytes.len(), Awaited::Client).attach_to(bytes)
    }

    fn update_charges(&mut self) {
        self.unanswered_charge.set_size(self.unanswered_bytes);
        self.unsent_charge.set_size(self.unsent_bytes + self.unsent.len() * RESPONSE_OVERHEAD);
    }
}

#[cfg(test)]
mod tests {
    use epochkv_frontend::FrontendContext;
    use epochkv_runtime::{ClientMemory, MemoryBudget};

    use super::*;

    fn create_session(memory: ClientMemory) -> Session {
        let (context, budget) =
            (FrontendContext::create_without_core(), ConnectionBudget::new(memory.clone()));
        Session {
            scans: ScanQueue::new(context.node.clone(), memory.clone()),
            gate: Gate::new(context),
            metadata: MetadataMap::new(),
            operator_log: OperatorLog::new(Default::default(), ([127, 0, 0, 1], 1).into()),
            has_logged_restore: false,
            sink: NodeHandle::create_response_channel(&memory).0,
            callers: Slab::new(),
            unanswered_bytes: 0,
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            blocked_size: 0,
            _stream: budget.streams.reserve(1),
            requests: budget.requests.reserve(0),
            unanswered_charge: memory.create_charge(0, Awaited::Node),
            unsent_charge: memory.create_charge(0, Awaited::Client),
            window_charge: memory.create_charge(0, Awaited::Node),
            budget,
        }
    }

    #[tokio::test]
    async fn operations_of_transactions_are_charged_until_their_answer() {
        let mut session = create_session(MemoryBudget::new(8 << 20).create_account());
        let add = proto::AddRequest { key: "key".into(), ..Default::default() };
        let kind = Some(proto::transaction_operation::Kind::Add(add));
        let operations = vec![proto::TransactionOperation { kind, is_optional: false }; 128];
        let fields = proto::TransactionFields { operations, ..Default::default() };
        let operation = Some(proto::request::Operation::Transaction(fields.into()));
        session.handle_batch(vec![proto::Request { tag: 1, operation }; 400].into()).unwrap();
        let submitted = session.gate.context.node.take_requests();
        assert!((1..128).contains(&submitted.len()), "{} fit in 8 MiB", submitted.len());
        assert_eq!(session.unsent.len(), 400 - submitted.len(), "the others are refused");
        assert!(session.unanswered_charge.get_size() > submitted.len() * 128 * ELEMENT_OVERHEAD);
        session.handle_responses(submitted.iter().map(|&(_, tag, _)| (tag, Response::Unknown)));
        assert_eq!(session.unanswered_charge.get_size(), 0);
    }

    #[tokio::test]
    async fn refusals_of_concurrent_batches_cause_no_eviction() {
        let budget = MemoryBudget::new(8 << 20);
        let _charge = budget.create_account().create_charge(7 << 20, Awaited::Node);
        let mut sessions = [(); 32].map(|()| create_session(budget.create_account()));
        for session in &mut sessions {
            let batch = RequestBatch::from(vec![Default::default(); 1_000]);
            let expected_count = if session.handle_batch(batch).is_ok() { 1_000 } else { 0 };
            assert_eq!([session.unsent.len(), session.requests.get_amount()], [expected_count; 2]);
            assert_eq!(session.budget.memory.run_until_evicted(async {}).await, Some(()));
        }
        assert!(!sessions[0].unsent.is_empty());
    }
}
