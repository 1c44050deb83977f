//! Moves bytes between one client's socket and its pipeline.
//!
//! A connection at its limits stops reading, so TCP slows the client down. If the client does not read either, its
//! further commands are refused, which takes only one bit each. The connection is closed only after
//! a framing error, at an eviction, at [`MAX_REFUSED_COUNT`], or when the client holds shared memory or is unauthenticated, and stalls.

use std::io;
use std::time::{Duration, Instant};

use bytes::{BufMut, BytesMut};
use epochkv_frontend::read_ahead::extend_sparse_page;
use epochkv_frontend::{ClientConnection, ConnectionActivity};
use epochkv_node::Response;
use epochkv_runtime::{
    Awaited, CONNECTION_ALLOWANCE, Charge, ClientMemory, NodeHandle, REQUEST_OVERHEAD, Submitter,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, sleep_until, timeout_at};

use super::ListenerState;
use super::decoder::{Decoder, Input, MAX_ARGUMENT_COUNT};
use super::error_release::{ErrorRelease, InputState, Outcome};
use super::output::Output;
use super::pipeline::{MIN_VALUE_ESTIMATE, PRECHARGED_REPLY_SIZE, Pipeline};
use super::refused_commands::{RefusedCommands, is_under_once};
use super::reply::Reply;
use super::session::{Action, Session};

/// The size of a connection's commands and unsent replies at which it stops reading.
const MAX_CONNECTION_SIZE: usize = 32 << 20;
/// The largest command of a client that has not authenticated.
const MAX_UNAUTHENTICATED_SIZE: usize = 16 << 10;
/// The largest discarded command that the session sees.
const MAX_DISCARDED_SIZE: usize = MAX_UNAUTHENTICATED_SIZE;
/// The count of discarded commands without a reply at which a connection closes. Their bits take 4 MiB.
const MAX_REFUSED_COUNT: u64 = 32 << 20;
/// The free space of the input buffer before a read.
const READ_SIZE: usize = 8 << 10;
/// The time that a client may stall while it holds shared memory or has not authenticated.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The time without a sent byte after which a connection at its limits refuses further commands. Clients such as redis-py
/// send a whole pipeline before they read a reply, and would wait for the node while it waits for them.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// The most bytes that one read takes beyond the announced ones.
const MAX_READ_AHEAD_SIZE: usize = CONNECTION_ALLOWANCE / 2;
/// The time for which a closing connection discards input. After a pipeline's errors, that lasts until [`STALL_TIMEOUT`] has passed.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

struct Connection<'a> {
    listener_state: &'a ListenerState,
    activity: ConnectionActivity,
    session: Session<'a>,
    decoder: Decoder,
    pipeline: Pipeline,
    error_release: ErrorRelease,
    input: BytesMut,
    output: Output,
    memory: &'a ClientMemory,
    pipeline_charge: Charge,
    /// The partly received command and the output.
    transfer_charge: Charge,
    /// Set while the node does not read. A partly received command then awaits the node, and is no stall of the client.
    is_input_blocked: bool,
    /// Set when no further command is admitted. The admitted ones still get their replies.
    is_closing: bool,
    /// Set from the node's shutdown; see [`Self::has_ended_admission`].
    is_stopping: bool,
    /// Set once the stopping connection drains. It closes when that drain ends.
    has_final_drain: bool,
    /// Set from a [`DEADLOCK_TIMEOUT`] until the socket takes further output.
    is_refusing: bool,
    /// The refused commands that follow those in the pipeline.
    refused_commands: RefusedCommands,
}

/// Serves one client until it disconnects or the node shuts down.
pub async fn serve_connection(
    stream: ClientConnection,
    listener_state: &ListenerState,
    activity: ConnectionActivity,
    memory: &ClientMemory,
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let (sink, mut receiver) = NodeHandle::create_response_channel(memory);
    let mut submitter = Submitter::new(
        listener_state.context.node.clone(),
        sink,
        listener_state.context.shutdown.clone(),
    );
    let mut shutdown = std::pin::pin!(listener_state.context.shutdown.cancelled());
    let cluster_id = listener_state.context.node.get_cluster_id().await;
    let mut connection = Connection::new(listener_state, activity, cluster_id, memory);
    if listener_state.context.shutdown.is_cancelled() {
        connection.record_shutdown();
    }
    let mut needs_flush = false;
    loop {
        let now = tokio::time::Instant::now().into_std();
        let mut input_state = connection.process_commands(now);
        let needs_input = matches!(input_state, InputState::Idle | InputState::Busy)
            || connection.is_discarding_input();
        if input_state == InputState::Idle && connection.pipeline.has_releasable_failure() {
            let stream = reader.unsplit(writer);
            if has_unread_input(&stream)? {
                input_state = InputState::Busy;
                connection.error_release.record_input();
            }
            (reader, writer) = tokio::io::split(stream);
        }
        let Connection { error_release, pipeline, .. } = &mut connection;
        let outcome =
            error_release.apply_rules(pipeline, input_state, &listener_state.cursors, now);
        let Outcome::Wait(deadline) = outcome else { continue };
        let needs_admission = submitter.submit_requests(now, || {
            connection.pipeline.take_requests(listener_state.context.node.get_request_id_time_ms())
        });
        let needs_write = needs_flush || connection.output.get_size() > 0;
        let needs_response = connection.pipeline.needs_response();
        if !(needs_input || needs_write || needs_response) {
            break;
        }
        let has_stall_timeout = !needs_response && connection.has_stall_timeout();
        let may_deadlock = !(needs_input || needs_response || connection.has_ended_admission())
            && connection.session.is_authenticated();
        let missing_size =
            connection.decoder.get_announced_size().saturating_sub(connection.input.len());
        let mut input = (&mut connection.input).limit(missing_size + MAX_READ_AHEAD_SIZE);
        tokio::select! {
            biased;
            result = connection.output.write_part(&mut writer), if needs_write => {
                (needs_flush, connection.is_refusing) = (result?, false);
            }
            mut responses = receiver.receive(), if needs_response => {
                // A scan is the connection's only unanswered command.
                if let Some(scan) = connection.pipeline.find_submitted_scan().cloned()
                    && let [(_, Response::Scan(page))] = &mut responses[..]
                {
                    extend_sparse_page(&listener_state.context.node, memory, scan, page).await;
                }
                connection.handle_responses(responses);
            }
            result = reader.read_buf(&mut input), if needs_input => connection.record_input(result?),
            () = async { sleep_until(deadline.unwrap_or(now).into()).await }, if deadline.is_some() => {}
            () = &mut shutdown, if !connection.is_stopping => connection.record_shutdown(),
            () = async { sleep(Submitter::RETRY_INTERVAL).await }, if needs_admission => {}
            () = async { sleep(DEADLOCK_TIMEOUT).await }, if may_deadlock => connection.is_refusing = true,
            () = async { sleep(STALL_TIMEOUT).await }, if has_stall_timeout => {
                // An idle client only holds unresolved IDs, which the next passes let expire.
                if !(connection.session.is_authenticated() && connection.is_between_commands() && !needs_write) {
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
    }
    let linger_deadline = connection.get_linger_deadline(tokio::time::Instant::now().into_std());
    drop(connection);
    // Input for a closed socket resets it, and the client could lose the last replies.
    let linger = async {
        writer.shutdown().await?;
        tokio::io::copy(&mut reader, &mut tokio::io::sink()).await.map(drop)
    };
    timeout_at(linger_deadline.into(), linger).await?
}

/// Returns whether the kernel or the TLS session has input. After a pause of the process, the runtime fires its timers before it
/// updates a socket's readiness, so a pending read does not show that the client was silent.
fn has_unread_input(stream: &ClientConnection) -> io::Result<bool> {
    let socket = match stream {
        ClientConnection::Left(socket) => socket,
        ClientConnection::Right(stream) => {
            let (socket, session) = stream.get_ref();
            // A session wants no read while it has decrypted input.
            if socket.has_partial_record() || !session.wants_read() {
                return Ok(true);
            }
            socket.get_socket()
        }
    };
    Ok(rustix::io::ioctl_fionread(socket)? > 0)
}

impl<'a> Connection<'a> {
    fn new(
        listener_state: &'a ListenerState,
        activity: ConnectionActivity,
        cluster_id: Option<u64>,
        memory: &'a ClientMemory,
    ) -> Self {
        Self {
            listener_state,
            activity,
            session: Session::new(listener_state, cluster_id),
            decoder: Decoder::default(),
            pipeline: Pipeline::default(),
            error_release: ErrorRelease::default(),
            input: BytesMut::new(),
            output: Output::default(),
            memory,
            pipeline_charge: memory.create_charge(0, Awaited::Node),
            transfer_charge: memory.create_charge(0, Awaited::Client),
            is_input_blocked: false,
            is_closing: false,
            is_stopping: false,
            has_final_drain: false,
            is_refusing: false,
            refused_commands: RefusedCommands::default(),
        }
    }

    /// Handles a read of `size` bytes from the socket. 0 is the end of the input.
    fn record_input(&mut self, size: usize) {
        self.is_closing = size == 0;
        self.error_release.record_input();
        // Discarded input would let a client keep its unread replies for as long as it sends.
        if !self.is_discarding_input() {
            self.memory.record_progress(size);
        }
    }

    fn record_shutdown(&mut self) {
        self.is_stopping = true;
        self.error_release.record_shutdown();
    }

    /// Returns the time until which the closing connection waits for the client's close. Only that shows that the client has
    /// read all errors of a key. After a part of them, it would resend the later commands ahead of the failed one.
    fn get_linger_deadline(&self, now: Instant) -> Instant {
        let error_deadline =
            self.error_release.find_last_error_time().map(|time| time + STALL_TIMEOUT);
        error_deadline.unwrap_or(now).max(now + LINGER_TIMEOUT)
    }

    /// Starts a stopping connection's drain at its first failure, and closes the connection at the end of that drain. So
    /// the whole pipeline is refused, and no repetition is.
    fn update_final_drain(&mut self) {
        if self.has_final_drain {
            self.is_closing |= !self.pipeline.is_draining();
        } else if self.pipeline.is_draining() || self.pipeline.has_releasable_failure() {
            self.pipeline.start_drain();
            self.has_final_drain = true;
        }
    }

    /// Admits buffered commands and encodes finished replies.
    fn process_commands(&mut self, now: Instant) -> InputState {
        self.pipeline.remove_expired_ids(now);
        self.session.refresh_role();
        // What the socket has taken counts as progress only if it is released before the output is refilled.
        self.update_charge();
        let blocked_state = loop {
            self.output.encode_replies(&mut self.pipeline, MAX_CONNECTION_SIZE / 2);
            self.update_charge();
            if self.is_stopping {
                self.update_final_drain();
            }
            // Other threads change the result, and a second call could admit a command ahead of the refused ones.
            let blocked_state = self.find_blocked_state();
            let has_capacity = blocked_state.is_none();
            if has_capacity && let Some(is_under_once) = self.refused_commands.pop_command() {
                let reply = Reply::from_error(
                    "TRYAGAIN not executed: the connection has too many unread replies",
                )
                .qualify_refusal(is_under_once);
                self.pipeline.push_discarded(&[], reply, self.session.get_version());
                continue;
            }
            if self.has_ended_admission() || !has_capacity {
                if self.is_discarding_input() {
                    self.refuse_input();
                }
                break blocked_state;
            }
            let Some(action) = self.decode_action() else { break None };
            let action = match self.activity.record_request(|| self.session.find_role()) {
                Ok(()) => action,
                Err(error) => Action::Close(Reply::from_error(error.format_redis_error())),
            };
            let version = self.session.get_version();
            self.is_closing = matches!(action, Action::Close(_));
            match action {
                Action::Submit(task) => self.pipeline.push_task(task, version),
                Action::Discard(arguments, reply) => {
                    self.pipeline.push_discarded(&arguments, reply, version)
                }
                Action::Reply(reply) | Action::Close(reply) => {
                    self.pipeline.push_reply(reply, version);
                }
            }
        };
        self.is_input_blocked = blocked_state.is_some() && !self.is_discarding_input();
        if self.is_input_blocked {
            // The client may read only after it has sent the rest. Without further events, `DEADLOCK_TIMEOUT` ends this state.
            self.memory.record_progress(CONNECTION_ALLOWANCE);
        }
        self.update_charge();
        self.release_large_buffer();
        if blocked_state.is_none() || self.is_discarding_input() {
            self.input.reserve(READ_SIZE);
        }
        match blocked_state {
            _ if self.has_ended_admission() => InputState::Discarding,
            _ if !self.is_stopping
                && (self.is_refusing || self.refused_commands.get_count() > 0) =>
            {
                InputState::Discarding
            }
            Some(state) if !self.is_stopping => state,
            _ if self.is_between_commands() => InputState::Idle,
            _ => InputState::Busy,
        }
    }

    /// Returns whether the remaining input gets no replies. At the shutdown, a drain first refuses the commands behind a
    /// failed one: a client resends the commands without a reply before its application can repeat the failed one.
    fn has_ended_admission(&self) -> bool {
        self.is_closing || (self.is_stopping && !self.pipeline.is_draining())
    }

    /// Returns whether the connection reads even if it has no capacity. The final drain does, to find the pipeline's end.
    fn is_discarding_input(&self) -> bool {
        (self.is_refusing || self.is_stopping) && !self.has_ended_admission()
    }

    /// Discards the buffered commands, and counts them.
    fn refuse_input(&mut self) {
        while !self.is_closing {
            match self.decoder.decode_input(&mut self.input, MAX_DISCARDED_SIZE) {
                Ok(Some(input)) => {
                    self.refused_commands.push_command(matches!(&input, Input::Command(arguments) | Input::TooLarge(_, arguments) if is_under_once(arguments)));
                    if let Input::Command(command) = input {
                        self.is_closing = self.session.handle_discarded_command(&command);
                    }
                    self.is_closing |= self.refused_commands.get_count() >= MAX_REFUSED_COUNT;
                }
                Ok(None) => return,
                Err(_) => self.is_closing = true,
            }
        }
    }

    /// Replaces an input buffer that has grown for a large command, if what it holds and expects is much smaller.
    fn release_large_buffer(&mut self) {
        let needed_size = self.input.len().max(self.decoder.get_announced_size());
        if self.input.try_reclaim(CONNECTION_ALLOWANCE + 2 * needed_size) {
            self.input = BytesMut::from(&self.input[..]);
        }
    }

    /// Returns whether all received input is admitted, and the socket has taken all encoded replies.
    fn is_between_commands(&self) -> bool {
        self.input.is_empty() && !self.decoder.has_partial_command() && self.output.get_size() == 0
    }

    fn decode_action(&mut self) -> Option<Action> {
        let max_size = if self.session.is_authenticated() {
            self.listener_state.context.limits.max_message_bytes
        } else {
            MAX_UNAUTHENTICATED_SIZE
        };
        let available_size = self.decoder.get_announced_size()
            + self.memory.get_room_bytes().max(MAX_UNAUTHENTICATED_SIZE);
        let message = match self.decoder.decode_input(&mut self.input, max_size.min(available_size))
        {
            Ok(None) => return None,
            Ok(Some(Input::Command(command))) => {
                return Some(self.session.handle_command(&command));
            }
            Ok(Some(Input::TooManyArguments(count))) => {
                format!("ERR argument count {count} exceeds the limit of {MAX_ARGUMENT_COUNT}")
            }
            Ok(Some(Input::TooLarge(size, _))) if size > max_size => {
                format!("ERR command size {size} exceeds the limit of {max_size} bytes")
            }
            Ok(Some(Input::TooLarge(size, arguments))) => {
                self.memory.record_refusal();
                let message = format!("TRYAGAIN no buffer is free for a command of {size} bytes");
                let reply = Reply::from_error(message).qualify_refusal(is_under_once(&arguments));
                return Some(Action::Discard(arguments, reply));
            }
            Err(error) => {
                let reply = Reply::from_error(format_args!("ERR Protocol error: {error}"));
                return Some(Action::Close(reply));
            }
        };
        Some(Action::Reply(Reply::from_error(message)))
    }

    fn handle_responses(&mut self, responses: Vec<(u64, Response)>) {
        let available_size = self.pipeline.get_size() + self.memory.get_room_bytes();
        let max_size = available_size.max(CONNECTION_ALLOWANCE);
        let ListenerState { context, cursors, .. } = self.listener_state;
        let unix_ms = context.node.get_request_id_time_ms();
        for (tag, response) in responses {
            let response_size = response.get_size();
            if size_of::<Reply>() + response_size <= PRECHARGED_REPLY_SIZE {
                self.pipeline.handle_response(tag, response, cursors, usize::MAX, unix_ms);
                continue;
            }
            // A small reply was reserved at its admission, so only the budget limits it, and not the connection's share.
            let mut max_size =
                if response_size <= MIN_VALUE_ESTIMATE { usize::MAX } else { max_size };
            let pipeline_size = self.pipeline.get_size();
            let needed_size = (self.pipeline.get_reply_count(tag) * response_size)
                .min(max_size.saturating_sub(pipeline_size));
            let charged_size = self.pipeline_charge.increase_within_budget(needed_size);
            if charged_size < needed_size {
                max_size = pipeline_size + charged_size;
            }
            self.pipeline.handle_response(tag, response, cursors, max_size, unix_ms);
            self.update_charge();
        }
    }

    /// Returns why no further command may be admitted. It is `None` whenever nothing is in flight but a few errors,
    /// so a connection never waits for another one.
    fn find_blocked_state(&self) -> Option<InputState> {
        let size = self.pipeline.get_size() + self.output.get_size();
        // One flush of the node copies at most an eighth of the budget for one client.
        let mut room_bytes = self.memory.get_room_bytes().min(self.memory.get_budget_bytes() / 8);
        if self.memory.get_free_bytes() == 0 {
            // `decode_action` accepts a command of this size without room, so it must fit in the allowance.
            room_bytes = room_bytes.saturating_sub(MAX_UNAUTHENTICATED_SIZE + REQUEST_OVERHEAD);
        }
        let max_command_count =
            self.listener_state.context.limits.max_requests_per_connection.max(1);
        // Completed replies behind a slow key cannot be evicted, so they are exempt from `max_command_count` only while less
        // than a quarter of the budget is in use. `get_free_bytes` excludes a further eighth.
        let exempts_replies = self.memory.get_free_bytes() > self.memory.get_budget_bytes() / 8 * 5;
        let command_count = match exempts_replies {
            true => self.pipeline.get_incomplete_count(),
            false => self.pipeline.get_command_count(),
        };
        let has_capacity = |reserved_size: usize| {
            !self.pipeline.has_scan()
                && command_count < max_command_count
                && size + reserved_size < MAX_CONNECTION_SIZE
                && ((size < READ_SIZE && reserved_size == 0) || reserved_size < room_bytes)
                && (size < CONNECTION_ALLOWANCE || self.session.is_authenticated())
        };
        if !has_capacity(0) {
            return Some(InputState::Full);
        }
        // A drain refuses every command, so it adds no reservation.
        let is_admitted =
            self.pipeline.is_draining() || has_capacity(self.pipeline.get_reserved_size());
        (!is_admitted).then_some(InputState::Reserved)
    }

    fn has_stall_timeout(&self) -> bool {
        self.memory.exceeds_allowance() || !self.session.is_authenticated()
    }

    fn update_charge(&mut self) {
        let announced_size = self.decoder.get_announced_size();
        let blocked_size = if self.is_input_blocked { announced_size } else { 0 };
        let pipeline_size = self.pipeline.get_size()
            + blocked_size
            + self.pipeline.get_request_overhead()
            + self.refused_commands.get_size();
        let transfer_size = announced_size - blocked_size + self.output.get_size();
        // Bytes move between the two in both directions, and must not count twice in between.
        self.transfer_charge.set_size(transfer_size.min(self.transfer_charge.get_size()));
        self.pipeline_charge.set_size(pipeline_size);
        self.transfer_charge.set_size(transfer_size);
    }
}

#[cfg(test)]
mod eviction_tests;
#[cfg(test)]
mod tests;
