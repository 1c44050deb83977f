//! Moves bytes between one client's socket and its pipeline.
//!
//! A connection at its limits stops reading, so TCP slows the client down. It is closed only after
//! a framing error, or when the client holds shared memory or is unauthenticated, and stalls.

use std::io;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use epochkv_node::Response;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use super::Shared;
use super::decoder::{Decoder, Input, MAX_ARGUMENT_COUNT};
use super::memory::{CONNECTION_ALLOWANCE, MemoryCharge};
use super::pipeline::Pipeline;
use super::reply::Reply;
use super::session::{Action, Session};
use crate::frontend::ConnectionActivity;
use crate::runtime::Submitter;
use crate::{ClientConnection, NodeHandle};

/// The size of a connection's commands and unsent replies at which it stops reading. Clients such
/// as redis-py send a whole pipeline before they read a reply, so this bounds such a pipeline.
const MAX_CONNECTION_SIZE: usize = 32 << 20;
/// The largest command of a client that has not authenticated.
const MAX_UNAUTHENTICATED_SIZE: usize = 16 << 10;
/// The free space of the input buffer before a read.
const READ_SIZE: usize = 8 << 10;
/// The time that a client may stall while it holds shared memory or has not authenticated.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The time for which a closing connection discards input.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

struct Connection<'a> {
    shared: &'a Shared,
    activity: ConnectionActivity,
    session: Session<'a>,
    decoder: Decoder,
    pipeline: Pipeline,
    input: BytesMut,
    output: BytesMut,
    charge: MemoryCharge<'a>,
    /// Set when no further command is admitted. The admitted ones still get their replies.
    is_closing: bool,
}

/// Serves one client until it disconnects or the node shuts down.
pub async fn serve_connection(
    stream: ClientConnection,
    shared: &Shared,
    activity: ConnectionActivity,
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let (sink, mut receiver) = NodeHandle::create_response_channel();
    let mut submitter =
        Submitter::new(shared.context.node.clone(), sink, shared.context.shutdown.clone());
    let mut shutdown = std::pin::pin!(shared.context.shutdown.cancelled());
    let cluster_id = shared.context.node.get_cluster_id().await;
    let mut connection = Connection::new(shared, activity, cluster_id);
    let mut needs_flush = false;
    loop {
        let needs_input = connection.process_commands();
        let needs_admission =
            submitter.submit_requests(Instant::now(), || connection.pipeline.take_requests());
        let needs_write = needs_flush || !connection.output.is_empty();
        let needs_response = connection.pipeline.has_unanswered_commands();
        if !(needs_input || needs_write || needs_response) {
            break;
        }
        let has_stall_timeout = !needs_response && connection.has_stall_timeout();
        tokio::select! {
            biased;
            result = write_output(&mut writer, &mut connection.output), if needs_write => {
                needs_flush = result?;
            }
            responses = receiver.receive(), if needs_response => connection.handle_responses(responses),
            result = reader.read_buf(&mut connection.input), if needs_input => {
                connection.is_closing = result? == 0;
            }
            () = &mut shutdown, if !connection.is_closing => connection.is_closing = true,
            () = async { sleep(Submitter::RETRY_INTERVAL).await }, if needs_admission => {}
            () = async { sleep(STALL_TIMEOUT).await }, if has_stall_timeout => {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
    }
    drop(connection);
    // Closing a socket with unread input resets it, and the client could lose the last replies.
    let linger = async {
        writer.shutdown().await?;
        tokio::io::copy(&mut reader, &mut tokio::io::sink()).await.map(drop)
    };
    timeout(LINGER_TIMEOUT, linger).await?
}

/// Writes a part of `output`, or flushes if it is empty. Returns whether a flush is still needed.
async fn write_output(
    writer: &mut (impl AsyncWrite + Unpin),
    output: &mut BytesMut,
) -> io::Result<bool> {
    if output.is_empty() {
        return writer.flush().await.map(|()| false);
    }
    match writer.write_buf(output).await? {
        0 => Err(io::ErrorKind::WriteZero.into()),
        _ => Ok(true),
    }
}

impl<'a> Connection<'a> {
    fn new(shared: &'a Shared, activity: ConnectionActivity, cluster_id: Option<u64>) -> Self {
        Self {
            shared,
            activity,
            session: Session::new(shared, cluster_id),
            decoder: Decoder::default(),
            pipeline: Pipeline::default(),
            input: BytesMut::new(),
            output: BytesMut::new(),
            charge: shared.memory.create_charge(),
            is_closing: false,
        }
    }

    /// Admits buffered commands and encodes finished replies. Returns whether to read more input.
    fn process_commands(&mut self) -> bool {
        self.session.refresh_role();
        release_large_buffer(&mut self.output);
        loop {
            self.pipeline.encode_replies(&mut self.output, MAX_CONNECTION_SIZE / 2);
            self.update_charge();
            if self.is_closing || !self.has_capacity() {
                return false;
            }
            let Some(action) = self.decode_action() else { break };
            self.activity.record_request(|| self.session.is_authenticated());
            let version = self.session.get_version();
            self.is_closing = matches!(action, Action::Close(_));
            match action {
                Action::Submit(task) => self.pipeline.push_task(task, version),
                Action::Reply(reply) | Action::Close(reply) => {
                    self.pipeline.push_reply(reply, version);
                }
            }
        }
        self.update_charge();
        release_large_buffer(&mut self.input);
        self.input.reserve(READ_SIZE);
        true
    }

    fn decode_action(&mut self) -> Option<Action> {
        let max_size = if self.session.is_authenticated() {
            self.shared.context.limits.max_message_bytes
        } else {
            MAX_UNAUTHENTICATED_SIZE
        };
        let available_size = CONNECTION_ALLOWANCE + self.shared.memory.get_available_size();
        let message = match self.decoder.decode_input(&mut self.input, max_size.min(available_size))
        {
            Ok(None) => return None,
            Ok(Some(Input::Command(command))) => {
                return Some(self.session.handle_command(&command));
            }
            Ok(Some(Input::TooManyArguments(count))) => {
                format!("ERR argument count {count} exceeds the limit of {MAX_ARGUMENT_COUNT}")
            }
            Ok(Some(Input::TooLarge(size))) if size > max_size => {
                format!("ERR command size {size} exceeds the limit of {max_size} bytes")
            }
            Ok(Some(Input::TooLarge(size))) => {
                format!("TRYAGAIN no buffer is free for a command of {size} bytes")
            }
            Err(error) => {
                let reply = Reply::from_error(format_args!("ERR Protocol error: {error}"));
                return Some(Action::Close(reply));
            }
        };
        Some(Action::Reply(Reply::from_error(message)))
    }

    fn handle_responses(&mut self, responses: Vec<(u64, Response)>) {
        let available_size = self.pipeline.get_size() + self.shared.memory.get_available_size();
        let max_size = available_size.max(CONNECTION_ALLOWANCE);
        for (tag, response) in responses {
            self.pipeline.handle_response(tag, response, &self.shared.cursors, max_size);
        }
    }

    /// Returns whether another command may be admitted. It is true whenever nothing is in flight,
    /// so a connection never waits for another one.
    fn has_capacity(&self) -> bool {
        let size = self.pipeline.get_size() + self.output.len();
        let may_share_memory =
            self.session.is_authenticated() && self.shared.memory.get_available_size() > 0;
        let max_command_count = self.shared.context.limits.max_requests_per_connection.max(1);
        !self.pipeline.has_scan()
            && self.pipeline.get_command_count() < max_command_count
            && size + self.pipeline.get_reserved_size() < MAX_CONNECTION_SIZE
            && (size < CONNECTION_ALLOWANCE || may_share_memory)
    }

    fn has_stall_timeout(&self) -> bool {
        self.charge.exceeds_allowance() || !self.session.is_authenticated()
    }

    fn update_charge(&mut self) {
        let size = self.decoder.get_announced_size() + self.pipeline.get_size() + self.output.len();
        self.charge.set_size(size);
    }
}

/// Frees an empty buffer that has grown for a large command or reply.
fn release_large_buffer(buffer: &mut BytesMut) {
    if buffer.is_empty() && buffer.try_reclaim(CONNECTION_ALLOWANCE) {
        *buffer = BytesMut::new();
    }
}
