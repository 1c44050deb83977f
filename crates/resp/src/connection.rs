//! Moves bytes between one client's socket and its pipeline.
//!
//! A connection at its limits stops reading, so TCP slows the client down. If the client does not read either, or at
//! an [`InputDeadline`], its further commands are refused, which takes only one bit each. The connection is closed only after
//! a framing error, at an eviction, at [`MAX_REFUSED_COUNT`] or [`MAX_CLIENT_ID_SIZE`], or when the client holds shared memory
//! or is unauthenticated, and stalls.

use std::io;
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes, BytesMut};
use epochkv_frontend::read_ahead::extend_sparse_page;
use epochkv_frontend::{ClientConnection, ConnectionActivity};
use epochkv_kv::Command;
use epochkv_node::{ClusterVersion, Request, Response};
use epochkv_runtime::{
    Awaited, CONNECTION_ALLOWANCE, Charge, ClientMemory, NodeHandle, REQUEST_OVERHEAD, Submitter,
};
use futures::future::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::{sleep, timeout, timeout_at};

use super::ListenerState;
use super::arguments::CommandError;
use super::catalog::{Handler, Specification};
use super::command_queue::{MIN_VALUE_ESTIMATE, PRECHARGED_REPLY_SIZE};
use super::decoder::{Decoder, Input, MAX_ARGUMENT_COUNT};
use super::input_deadline::InputDeadline;
use super::input_delay::InputDelay;
use super::key_queue::RequestOptions;
use super::output::Output;
use super::pipeline::Pipeline;
use super::refused_commands::{RefusedCommands, may_write};
use super::reply::Reply;
use super::resend_guard::{CUT_OFF, ResendGuard};
use super::scripts::{is_conflict, resolve_chain};
use super::session::{Action, Session};
use super::task::Task;
use super::unresolved_ids::MAX_IDLE_SIZE;

/// The size of a connection's commands and unsent replies at which it stops reading.
const MAX_CONNECTION_SIZE: usize = 32 << 20;
/// The largest command of a client that has not authenticated.
const MAX_UNAUTHENTICATED_SIZE: usize = 16 << 10;
/// The largest discarded command that the session sees.
const MAX_DISCARDED_SIZE: usize = MAX_UNAUTHENTICATED_SIZE;
/// The largest command that ends a transaction.
const MAX_EXEC_SIZE: usize = "ONCE".len() + "COMMIT".len() + epochkv_kv::MAX_REQUEST_ID_SIZE;
/// The most pages of one connection that are extended at once. Each reads up to 128 ranges.
const MAX_EXTENSION_COUNT: usize = 16;
/// The count of discarded commands without a reply at which a connection closes. Their bits take 4 MiB.
const MAX_REFUSED_COUNT: u64 = 32 << 20;
/// The memory of the client's unresolved request IDs above which a connection closes, or less if the shared memory is low.
/// That ends the order of its commands, and leaves the IDs usable.
const MAX_CLIENT_ID_SIZE: usize = MAX_CONNECTION_SIZE / 4;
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
    input_deadline: InputDeadline,
    input_delay: InputDelay,
    resend_guard: ResendGuard,
    input: BytesMut,
    output: Output,
    memory: &'a ClientMemory,
    pipeline_charge: Charge,
    /// The partly received command or transaction, and the output.
    transfer_charge: Charge,
    /// Set while the node does not read. A partly received command then awaits the node, and is no stall of the client.
    is_input_blocked: bool,
    /// Set when no further command is admitted. The admitted ones still get their replies.
    is_closing: bool,
    /// Set from the shutdown, or from [`MAX_CLIENT_ID_SIZE`], until the commands in `input` are refused. They get no reply
    /// unless an earlier one fails.
    has_input_at_shutdown: bool,
    /// The last time at which a command failed beside other commands.
    failed_at: Option<Instant>,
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
    sink.set_ordered();
    let mut submitter = Submitter::new(
        listener_state.context.node.clone(),
        sink,
        listener_state.context.shutdown.clone(),
    );
    let mut shutdown = std::pin::pin!(listener_state.context.shutdown.cancelled());
    let cluster_id = listener_state.context.node.get_cluster_id().await;
    let mut connection = Connection::new(listener_state, activity, cluster_id, memory);
    connection.is_closing = listener_state.context.shutdown.is_cancelled();
    let mut needs_flush = false;
    // Deadlines mostly rise, so the timer is not reset for each command. It fires early instead.
    let mut timer = std::pin::pin!(sleep(Duration::ZERO));
    let mut timer_deadline = None;
    let mut script_outcomes = FuturesUnordered::new();
    let mut chain_responses = FuturesUnordered::new();
    loop {
        let now = get_time();
        connection.process_commands(now);
        if connection.input_delay.has_backlog() && !connection.is_input_blocked {
            let unread_size;
            (reader, writer, unread_size) = get_unread_size(reader, writer)?;
            if unread_size == 0 {
                connection.input_delay = InputDelay::default();
            }
        }
        // The last replies are not sent yet, so unread input is no further pipeline.
        if connection.resend_guard.has_open_pipeline() && connection.has_answered_input() {
            let unread_size;
            (reader, writer, unread_size) = get_unread_size(reader, writer)?;
            if unread_size == 0 {
                connection.resend_guard.record_answered_input();
            }
        }
        if connection.has_answered_input() && connection.session.has_abandoned_watch() {
            let unread_size;
            (reader, writer, unread_size) = get_unread_size(reader, writer)?;
            if unread_size == 0 {
                connection.session.remove_failed_watches();
            }
        }
        if connection.is_idle() {
            let mut unread_size = 0;
            if connection.input_deadline.has_backlog() {
                (reader, writer, unread_size) = get_unread_size(reader, writer)?;
            }
            if unread_size == 0 {
                connection.input_deadline.record_idle_connection();
            }
        }
        let needs_input = !(connection.is_closing || connection.is_input_blocked);
        let needs_admission = submitter.submit_requests(now, || connection.take_requests(now));
        for (tag, job) in connection.pipeline.take_jobs() {
            let outcome = listener_state.script_scheduler.submit_job(job, memory.clone());
            script_outcomes.push(outcome.map(move |outcome| (tag, outcome)));
        }
        // While requests wait for admission, background resolutions stay due.
        let min_deadline = now + Submitter::RETRY_INTERVAL * u32::from(needs_admission);
        if let Some(deadline) =
            connection.find_deadline(now).map(|deadline| deadline.max(min_deadline))
            && timer_deadline.is_none_or(|timer_deadline| deadline < timer_deadline)
        {
            timer.as_mut().reset(deadline.into());
            timer_deadline = Some(deadline);
        }
        let needs_write = needs_flush || connection.output.get_size() > 0;
        let needs_response = connection.pipeline.needs_response();
        if !(needs_input || needs_write || needs_response) {
            break;
        }
        let has_stall_timeout = !needs_response && connection.has_stall_timeout();
        let may_deadlock = !(needs_input || needs_response || connection.is_closing)
            && connection.session.is_authenticated();
        let missing_size =
            connection.decoder.get_announced_size().saturating_sub(connection.input.len());
        let mut input = (&mut connection.input).limit(missing_size + MAX_READ_AHEAD_SIZE);
        tokio::select! {
            biased;
            result = connection.output.write_part(&mut writer), if needs_write => {
                (needs_flush, connection.is_refusing) = (result?, false);
            }
            mut responses = receiver.receive(), if needs_response || connection.pipeline.has_background_request() => {
                connection.extend_sparse_pages(&mut responses).await;
                for (tag, resolve) in connection.take_conflicts(&mut responses) {
                    let response = resolve_chain(&listener_state.context.node, memory, resolve);
                    chain_responses.push(response.map(move |response| (tag, response)));
                }
                connection.handle_responses(responses);
            }
            Some(response) = chain_responses.next(), if !chain_responses.is_empty() => connection.handle_responses(vec![response]),
            Some(first) = script_outcomes.next(), if !script_outcomes.is_empty() => {
                let others = std::iter::from_fn(|| script_outcomes.next().now_or_never().flatten());
                for (tag, outcome) in std::iter::once(first).chain(others) {
                    let max_size = connection.get_max_pipeline_size();
                    connection.pipeline.handle_job_outcome(tag, outcome, max_size);
                    connection.update_charge();
                }
            }
            () = &mut timer, if timer_deadline.is_some() => {
                timer_deadline = None;
                let now = get_time();
                let tags = submitter.withdraw_requests(connection.pipeline.get_expired_end(now));
                connection.pipeline.refuse_requests(tags, &listener_state.cursors);
                connection.pipeline.expire_commands(now);
                if connection.input_deadline.find_deadline().is_some_and(|deadline| deadline <= now) {
                    let unread_size;
                    (reader, writer, unread_size) = get_unread_size(reader, writer)?;
                    connection.input_deadline.handle_deadline(unread_size);
                }
            }
            result = reader.read_buf(&mut input), if needs_input => connection.record_input(result?),
            () = &mut shutdown, if !connection.is_closing => (connection.is_closing, connection.has_input_at_shutdown) = (true, true),
            () = async { sleep(Submitter::RETRY_INTERVAL).await }, if needs_admission => {}
            () = async { sleep(DEADLOCK_TIMEOUT).await }, if may_deadlock => connection.is_refusing = true,
            () = async { sleep(STALL_TIMEOUT).await }, if has_stall_timeout => {
                // An idle client only holds unresolved IDs, which have their own bounds.
                if !(connection.session.is_authenticated() && connection.is_between_commands() && !needs_write)
                    || connection.session.get_size() > CONNECTION_ALLOWANCE / 2
                {
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
    }
    let linger_deadline = connection.get_linger_deadline(get_time());
    drop(connection);
    // Input for a closed socket resets it, and the client could lose the last replies.
    let linger = async {
        writer.shutdown().await?;
        tokio::io::copy(&mut reader, &mut tokio::io::sink()).await.map(drop)
    };
    timeout_at(linger_deadline.into(), linger).await?
}

/// Returns the error with `message` for a command above a limit that starts with `arguments`.
fn format_limit_error(message: String, arguments: &[Bytes]) -> Reply {
    Reply::from_error(match Specification::find_handler(arguments) {
        Some(Handler::Keys(_)) => CommandError::TransactionLimit(format!(
            "{message}, and a transaction that writes has at most {} operations",
            epochkv_kv::MAX_TRANSACTION_OPERATION_COUNT
        )),
        _ => CommandError::Invalid(message),
    })
}

/// Returns the time of the runtime's timers.
fn get_time() -> Instant {
    tokio::time::Instant::now().into_std()
}

/// Returns its arguments, and the size of the input that the kernel holds for their socket.
fn get_unread_size(
    reader: ReadHalf<ClientConnection>,
    writer: WriteHalf<ClientConnection>,
) -> io::Result<(ReadHalf<ClientConnection>, WriteHalf<ClientConnection>, u64)> {
    let stream = reader.unsplit(writer);
    let unread_size = rustix::io::ioctl_fionread(match &stream {
        ClientConnection::Left(socket) => socket,
        ClientConnection::Right(stream) => stream.get_ref().0,
    })?;
    let (reader, writer) = tokio::io::split(stream);
    Ok((reader, writer, unread_size))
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
            pipeline: Pipeline::new(
                listener_state.context.request_timeout,
                listener_state.context.limits.max_requests_per_connection.max(1),
            ),
            input_deadline: InputDeadline::default(),
            input_delay: InputDelay::default(),
            resend_guard: ResendGuard::default(),
            input: BytesMut::new(),
            output: Output::default(),
            memory,
            pipeline_charge: memory.create_charge(0, Awaited::Node),
            transfer_charge: memory.create_charge(0, Awaited::Client),
            is_input_blocked: false,
            is_closing: false,
            has_input_at_shutdown: false,
            failed_at: None,
            is_refusing: false,
            refused_commands: RefusedCommands::default(),
        }
    }

    /// Handles a read of `size` bytes from the socket. 0 is the end of the input.
    fn record_input(&mut self, size: usize) {
        self.is_closing = size == 0;
        self.input_deadline.record_input(size);
        self.input_delay.record_input(size);
        // Discarded input would let a client keep its unread replies for as long as it sends.
        if !self.is_discarding_input() {
            self.memory.record_progress(size);
        }
    }

    /// Returns the time until which the closing connection waits for the client's close. Only that shows that the client has
    /// read all errors of a key. After a part of them, it would resend the later commands ahead of the failed one.
    fn get_linger_deadline(&self, now: Instant) -> Instant {
        let error_deadline = self.failed_at.map(|time| time + STALL_TIMEOUT);
        error_deadline.unwrap_or(now).max(now + LINGER_TIMEOUT)
    }

    fn take_requests(&mut self, now: Instant) -> Vec<(u64, Request)> {
        let node = &self.listener_state.context.node;
        let options = RequestOptions {
            unix_ms: node.get_request_id_time_ms(),
            supports_batches: node.supports_batches(),
        };
        let mut requests = self.pipeline.take_requests(options, now);
        for (_, request) in &mut requests {
            if let Request::Transaction(transaction) = request
                && node.get_cluster_version() >= ClusterVersion::V6
            {
                transaction.mark_lifetimes();
            }
        }
        requests
    }

    fn find_deadline(&self, now: Instant) -> Option<Instant> {
        let cutoff_time =
            self.resend_guard.find_cutoff_time(self.listener_state.context.request_timeout);
        self.pipeline
            .find_deadline(now)
            .into_iter()
            .chain(self.input_deadline.find_deadline())
            .chain(cutoff_time.filter(|_| self.is_input_blocked))
            .min()
    }

    /// Admits buffered commands, which count as arriving at `now`, and encodes finished replies.
    fn process_commands(&mut self, now: Instant) {
        self.session.refresh_grant();
        if self.pipeline.take_has_failure(self.has_input_at_shutdown && !self.input.is_empty()) {
            self.failed_at = Some(now);
            self.input_delay.record_failure();
        }
        if !self.is_closing && self.has_excess_client_ids() {
            (self.is_closing, self.has_input_at_shutdown) = (true, true);
        }
        // A client resends the commands without a reply, and they would precede its repetition of the failed one.
        if self.has_input_at_shutdown && self.failed_at.is_some() {
            (self.is_closing, self.has_input_at_shutdown) = (false, false);
            self.refuse_input();
            self.is_closing = true;
        }
        // What the socket has taken counts as progress only if it is released before the output is refilled.
        self.update_charge();
        let has_capacity = loop {
            self.output.encode_replies(&mut self.pipeline, MAX_CONNECTION_SIZE / 2);
            self.update_charge();
            // Other threads change the result, and a second call could admit a command ahead of the refused ones.
            let has_capacity = self.has_capacity();
            if has_capacity && let Some(is_write) = self.refused_commands.pop_command() {
                let cause = match self.resend_guard.is_cut_off() {
                    true => CUT_OFF,
                    false => "the connection has too many unanswered commands or unread replies",
                };
                self.pipeline
                    .push_reply(Reply::from_refusal(is_write, cause), self.session.get_version());
                continue;
            }
            if self.is_closing || !has_capacity {
                self.resend_guard
                    .record_waiting_command(now, self.listener_state.context.request_timeout);
                if self.is_discarding_input() {
                    self.refuse_input();
                }
                break has_capacity;
            }
            let Some(action) = self.decode_action() else { break true };
            self.admit_action(action, now);
        };
        self.is_input_blocked = !has_capacity && !self.is_discarding_input();
        if self.is_input_blocked {
            self.input_delay.record_blocked_input(now);
            self.input_deadline
                .record_blocked_input(now, self.listener_state.context.request_timeout);
            // The client may read only after it has sent the rest. Without further events, `DEADLOCK_TIMEOUT` ends this state.
            self.memory.record_progress(CONNECTION_ALLOWANCE);
        }
        self.update_charge();
        self.release_large_buffer();
        if !self.is_input_blocked {
            self.input.reserve(READ_SIZE);
        }
    }

    fn admit_action(&mut self, action: Action, now: Instant) {
        let action = match self.activity.record_request(|| self.session.find_role()) {
            Ok(()) => action,
            Err(error) => Action::Close(Reply::from_error(error.format_redis_error())),
        };
        let version = self.session.get_version();
        self.is_closing = matches!(action, Action::Close(_));
        if self.session.resends_pipelines() {
            self.resend_guard.record_command(now, self.listener_state.context.request_timeout);
            self.pipeline.limit_failure_texts(now);
        }
        match action {
            Action::Submit(task) => self.admit_task(task, now),
            Action::Reply(reply) | Action::Close(reply) => self.pipeline.push_reply(reply, version),
        }
    }

    fn admit_task(&mut self, task: Task, now: Instant) {
        let version = self.session.get_version();
        self.input_deadline.record_command(now);
        if task.is_write() && !task.has_client_id() {
            self.input_deadline
                .record_write_without_id(now, self.listener_state.context.request_timeout);
            if let Some(start_time) = self.resend_guard.record_write_without_id() {
                self.pipeline.limit_arrival_times(start_time);
            }
        }
        self.resend_guard.record_waiting_command(now, self.listener_state.context.request_timeout);
        if self.resend_guard.is_cut_off() {
            return self
                .pipeline
                .push_reply(Reply::from_refusal(task.is_write(), CUT_OFF), version);
        }
        match self.resend_guard.find_arrival_time().or(self.input_delay.find_arrival_time()) {
            Some(arrival_time) => {
                // The replies up to the write may have left, while the client awaits the others.
                if self.input_deadline.has_write_without_id()
                    || self.resend_guard.find_arrival_time().is_some()
                {
                    self.pipeline.advance_deadlines();
                }
                self.pipeline.push_delayed_task(task, version, arrival_time, now);
            }
            None => self.pipeline.push_task(task, version, now),
        }
    }

    fn has_excess_client_ids(&self) -> bool {
        let size = self.pipeline.get_client_id_size();
        size > MAX_IDLE_SIZE && size > MAX_CLIENT_ID_SIZE.min(self.memory.get_room_bytes())
    }

    /// Returns whether the reply of every received command is encoded.
    fn has_answered_input(&self) -> bool {
        self.pipeline.get_commands().get_count() == 0
            && self.refused_commands.get_count() == 0
            && self.input.is_empty()
            && !self.decoder.has_partial_command()
    }

    /// Returns whether the socket has taken the reply of every received command.
    fn is_idle(&self) -> bool {
        self.pipeline.get_commands().get_count() == 0 && self.is_between_commands()
    }

    /// Returns whether the connection reads even if it has no capacity.
    fn is_discarding_input(&self) -> bool {
        (self.is_refusing || self.input_deadline.is_overdue() || self.resend_guard.is_cut_off())
            && !self.is_closing
    }

    /// Discards the buffered commands, and counts them.
    fn refuse_input(&mut self) {
        while !self.is_closing {
            match self.decoder.decode_input(&mut self.input, MAX_DISCARDED_SIZE) {
                Ok(Some(input)) => {
                    let (Input::Command(arguments)
                    | Input::TooLarge(_, arguments)
                    | Input::TooManyArguments(_, arguments)) = &input;
                    self.refused_commands.push_command(may_write(arguments));
                    match input {
                        Input::Command(_) => {
                            self.is_closing = self.session.handle_discarded_command(arguments)
                        }
                        _ => self.session.record_overload(arguments),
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
        // The commands of an open transaction share the size that is accepted without room, except for the one that ends it.
        let min_size =
            MAX_UNAUTHENTICATED_SIZE.saturating_sub(self.session.get_size()).max(MAX_EXEC_SIZE);
        let available_size =
            self.decoder.get_announced_size() + self.memory.get_room_bytes().max(min_size);
        let (reply, arguments) =
            match self.decoder.decode_input(&mut self.input, max_size.min(available_size)) {
                Ok(None) => return None,
                Ok(Some(Input::Command(command))) => {
                    return Some(self.session.handle_command(&command));
                }
                Ok(Some(Input::TooManyArguments(count, arguments))) => {
                    let message =
                        format!("argument count {count} exceeds the limit of {MAX_ARGUMENT_COUNT}");
                    (format_limit_error(message, &arguments), arguments)
                }
                Ok(Some(Input::TooLarge(size, arguments))) if size > max_size => {
                    let message =
                        format!("command size {size} exceeds the limit of {max_size} bytes");
                    self.session.record_large_command(&arguments, message.clone());
                    return Some(Action::Reply(format_limit_error(message, &arguments)));
                }
                Ok(Some(Input::TooLarge(size, arguments))) => {
                    self.memory.record_refusal();
                    let cause = format_args!("no buffer is free for a command of {size} bytes");
                    self.session.record_overload(&arguments);
                    return Some(Action::Reply(Reply::from_refusal(may_write(&arguments), cause)));
                }
                Err(error) => {
                    let reply = Reply::from_error(format_args!("ERR Protocol error: {error}"));
                    return Some(Action::Close(reply));
                }
            };
        self.session.record_refused_command(&arguments);
        Some(Action::Reply(reply))
    }

    /// Continues the pages among `responses` that have few keys. A page is also valid without that.
    async fn extend_sparse_pages(&self, responses: &mut [(u64, Response)]) {
        let extensions = responses.iter_mut().filter_map(|(tag, response)| {
            let Response::Scan(page) = response else { return None };
            let (scan, deadline) = self.pipeline.find_scan(*tag)?;
            let extension =
                extend_sparse_page(&self.listener_state.context.node, self.memory, scan, page);
            // The commands behind the scan need the remaining time.
            Some(timeout(deadline.saturating_duration_since(get_time()) / 2, extension))
        });
        futures::future::join_all(extensions.take(MAX_EXTENSION_COUNT).collect::<Vec<_>>()).await;
    }

    /// Removes the `responses` in which a resolve has found the conflict of a script. Returns those resolves with their tags.
    fn take_conflicts(&self, responses: &mut Vec<(u64, Response)>) -> Vec<(u64, Command)> {
        let mut resolves = Vec::new();
        responses.retain(|&(tag, ref response)| {
            let resolve = is_conflict(response).then(|| self.pipeline.find_resolve(tag)).flatten();
            resolve.map(|resolve| resolves.push((tag, resolve))).is_none()
        });
        resolves
    }

    /// Returns the size up to which the commands and their replies have room.
    fn get_max_pipeline_size(&self) -> usize {
        let available_size = self.pipeline.get_commands().get_size() + self.memory.get_room_bytes();
        available_size.max(CONNECTION_ALLOWANCE)
    }

    fn handle_responses(&mut self, responses: Vec<(u64, Response)>) {
        let max_size = self.get_max_pipeline_size();
        let cursors = &self.listener_state.cursors;
        self.pipeline.set_deadline_time(self.listener_state.context.node.find_deadline_time());
        for (tag, response) in responses {
            let response_size = response.get_size();
            if size_of::<Reply>() + response_size <= PRECHARGED_REPLY_SIZE {
                self.pipeline.handle_response(tag, response, cursors, usize::MAX);
                continue;
            }
            // A small reply was reserved at its admission, so only the budget limits it, and not the connection's share.
            let mut max_size =
                if response_size <= MIN_VALUE_ESTIMATE { usize::MAX } else { max_size };
            let pipeline_size = self.pipeline.get_commands().get_size();
            let needed_size = self
                .pipeline
                .compute_reply_size(tag, &response)
                .min(max_size.saturating_sub(pipeline_size));
            let charged_size = self.pipeline_charge.increase_within_budget(needed_size);
            if charged_size < needed_size {
                max_size = pipeline_size + charged_size;
            }
            self.pipeline.handle_response(tag, response, cursors, max_size);
            self.update_charge();
        }
    }

    /// Returns whether a further command may be admitted. That holds whenever nothing is in flight but a few errors,
    /// so a connection never waits for another one.
    fn has_capacity(&self) -> bool {
        let size = self.pipeline.get_commands().get_size() + self.output.get_size();
        // One flush of the node copies at most an eighth of the budget for one client.
        let mut room_bytes = self.memory.get_room_bytes().min(self.memory.get_budget_bytes() / 8);
        if self.memory.get_free_bytes() == 0 {
            // `decode_action` accepts a command of this size without room, so it must fit in the allowance.
            room_bytes = room_bytes.saturating_sub(MAX_UNAUTHENTICATED_SIZE + REQUEST_OVERHEAD);
        }
        let max_command_count =
            self.listener_state.context.limits.max_requests_per_connection.max(1);
        // Completed replies behind a slow key cannot be evicted, so they are exempt from `max_command_count` only while less
        // than a quarter of the budget is in use.
        let exempts_replies =
            self.memory.get_total_used_bytes() < self.memory.get_budget_bytes() / 4;
        let command_count = match exempts_replies {
            true if self.pipeline.has_scan() => 0,
            true => self.pipeline.get_commands().get_unanswered_count(),
            false => self.pipeline.get_commands().get_count(),
        };
        let reserved_size = self.pipeline.get_commands().get_reserved_size();
        command_count < max_command_count
            && size + reserved_size < MAX_CONNECTION_SIZE
            && ((size < READ_SIZE && reserved_size == 0) || reserved_size < room_bytes)
            && (size < CONNECTION_ALLOWANCE || self.session.is_authenticated())
    }

    fn has_stall_timeout(&self) -> bool {
        self.memory.exceeds_allowance() || !self.session.is_authenticated()
    }

    fn update_charge(&mut self) {
        let announced_size = self.decoder.get_announced_size() + self.session.get_size();
        let blocked_size = if self.is_input_blocked { announced_size } else { 0 };
        let pipeline_size = self.pipeline.get_commands().get_size()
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
