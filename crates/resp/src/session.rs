//! Authorizes and parses the commands of one connection.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use epochkv_kv::Operation;
use epochkv_platform::{AccessError, Grant, Role};

use super::ListenerState;
use super::arguments::{CommandError, Keyword, quote_argument};
use super::catalog::{Handler, Specification};
use super::handshake::{ClientState, SessionCommand};
use super::reads::ReadCommand;
use super::reply::{Reply, Version};
use super::resend_guard::ClientLibrary;
use super::scan::parse_scan;
use super::scripts::{ScriptCommand, is_flush};
use super::several_keys::TransactionCommand;
use super::task::Task;
use super::transaction_builder::{ControlCommand, TransactionBuilder};
use super::transaction_task::{TransactionKind, TransactionTask};
use super::writes::{WriteCommand, WriteFormat, find_invalid_getex};

/// What the connection does with a command.
#[derive(Debug)]
pub enum Action {
    Reply(Reply),
    Submit(Task),
    /// Sends the reply after all earlier ones, and closes the connection.
    Close(Reply),
}

/// The state that commands leave behind on their connection.
pub struct Session<'a> {
    listener_state: &'a ListenerState,
    client: ClientState,
    transaction: TransactionBuilder,
}

impl<'a> Session<'a> {
    /// Returns the session of a new connection.
    pub fn new(listener_state: &'a ListenerState, cluster_id: Option<u64>) -> Self {
        let client =
            ClientState::new(listener_state.client_ids.fetch_add(1, Ordering::Relaxed), cluster_id);
        Self { listener_state, client, transaction: TransactionBuilder::default() }
    }

    /// Looks the token up again, so that a reload of the token file reaches open connections.
    pub fn refresh_grant(&mut self) {
        self.client.refresh_grant(&self.listener_state.context.authenticator);
    }

    /// Returns whether the client has a role.
    pub fn is_authenticated(&self) -> bool {
        self.client.grant.is_some()
    }

    /// Returns the client's role, if it has authenticated.
    pub fn find_role(&self) -> Option<Role> {
        self.client.grant.as_ref().map(Grant::get_role)
    }

    /// Returns the protocol version of the replies.
    pub fn get_version(&self) -> Version {
        self.client.version
    }

    /// Returns whether the client's library sends a whole pipeline again after a timeout.
    pub fn resends_pipelines(&self) -> bool {
        self.client.library == ClientLibrary::GoRedis
    }

    /// Returns whether a `WATCH` of redis-py has not succeeded. After its error, that library returns the connection to its
    /// pool without `UNWATCH`. It awaits each `WATCH`, whereas others can have sent a transaction behind it.
    pub fn has_abandoned_watch(&self) -> bool {
        self.client.library == ClientLibrary::RedisPy && self.transaction.has_unsuccessful_watch()
    }

    /// Runs when all commands are answered.
    pub fn remove_failed_watches(&mut self) {
        self.transaction.remove_failed_watches();
    }

    /// Returns the memory of the watched keys and of the commands since `MULTI`.
    pub fn get_size(&self) -> usize {
        self.transaction.get_size()
    }

    /// Handles `command`: a name and its arguments.
    pub fn handle_command(&mut self, command: &[Bytes]) -> Action {
        self.client.library.record_command(command);
        let was_open = self.transaction.is_open();
        match Keyword::new(&command[0]).as_str() {
            "quit" => Action::Close(Reply::OK),
            // A web page can make a browser send a request whose body is inline commands.
            "post" | "host:" => {
                Action::Close(Reply::from_error("ERR this port does not serve HTTP"))
            }
            _ => self.dispatch_command(command).unwrap_or_else(|error| {
                let is_exec = was_open
                    && Specification::find_handler(command)
                        .is_some_and(Handler::executes_transaction);
                // A `WATCH` without a key protects nothing.
                if error != CommandError::ArgumentCount("watch") || self.transaction.is_open() {
                    self.record_refused_command(command);
                }
                self.transaction.record_admission_error(&error);
                Action::Reply(match is_exec {
                    // `EXECABORT` would deny the effect of the attempt that a library is resending.
                    true if error.may_differ_between_attempts() => Reply::from_refusal(true, error),
                    true => Reply::from_error(error.into_exec_error()),
                    false => Reply::from_error(error),
                })
            }),
        }
    }

    /// Notes that the command that starts with `arguments` is not executed. Clients send a transaction without waiting for
    /// any reply, so none of it may execute then, and its last command must still end it.
    pub fn record_refused_command(&mut self, arguments: &[Bytes]) {
        match (Specification::find_handler(arguments), self.transaction.is_open()) {
            (
                Some(Handler::Control(
                    ControlCommand::Exec | ControlCommand::Commit | ControlCommand::Discard,
                )),
                true,
            ) => {
                self.transaction = TransactionBuilder::default();
            }
            (Some(Handler::Control(ControlCommand::Multi)), _) | (_, true) => {
                self.transaction.fail_transaction()
            }
            (Some(Handler::Control(ControlCommand::Watch)), _) => {
                self.transaction.record_refused_watch()
            }
            _ => {}
        }
    }

    /// Like [`Self::record_refused_command`], for a command that exceeds the node's size limit, as `message` says.
    pub fn record_large_command(&mut self, arguments: &[Bytes], message: String) {
        self.record_refused_command(arguments);
        self.transaction.record_admission_error(&CommandError::TooLarge(message));
    }

    /// Like [`Self::record_refused_command`], for a command that is refused for overload.
    pub fn record_overload(&mut self, arguments: &[Bytes]) {
        self.record_refused_command(arguments);
        self.transaction.record_overload();
    }

    /// Handles a `command` that the connection discards, if it decides whether later commands execute. Returns whether
    /// it closes the connection.
    pub fn handle_discarded_command(&mut self, command: &[Bytes]) -> bool {
        if !matches!(
            Keyword::new(&command[0]).as_str(),
            "unwatch" | "select" | "auth" | "hello" | "quit" | "post" | "host:"
        ) {
            self.record_overload(command);
            return false;
        }
        self.transaction.record_overload();
        // A client that gets an error for `HELLO` keeps its protocol version.
        let version = self.client.version;
        let action = self.handle_command(command);
        self.client.version = version;
        matches!(action, Action::Close(_))
    }

    fn dispatch_command(&mut self, command: &[Bytes]) -> Result<Action, CommandError> {
        let mut specification = Specification::match_command(command)?;
        self.authorize_command(specification)?;
        let (mut arguments, mut request_id) = (&command[1..], None);
        if specification.handler == Handler::Once {
            specification = match_command_under_once(&arguments[1..])?;
            (request_id, arguments) = (Some(arguments[0].clone()), &arguments[2..]);
        }
        match specification.handler {
            Handler::Control(command) => {
                self.execute_control_command(command, specification.name, arguments, request_id)
            }
            _ if self.transaction.is_open() => {
                let command = self.parse_queued_command(specification, arguments)?;
                let keys = command.operations.iter().map(|operation| &operation.key);
                self.check_grant(specification.name, |grant| grant.require_keys(keys))?;
                self.queue_command(command, request_id)
            }
            Handler::Session(command) => self
                .client
                .execute_command(command, arguments, &self.listener_state.context)
                .map(Action::Reply),
            Handler::Script(command) => {
                if command == ScriptCommand::Manage && is_flush(arguments) {
                    // All clients of the node share the cache.
                    self.require_role(Role::Write, specification.name)?;
                    self.check_grant(specification.name, Grant::require_all_keys)?;
                }
                let reader_id = self.client.find_reader_id();
                match command.parse(arguments, request_id, reader_id, self.listener_state)? {
                    Action::Submit(task) => self.submit_task(task, specification.name),
                    action => Ok(action),
                }
            }
            _ => self.submit_task(
                self.parse_task(specification, arguments, request_id)?,
                specification.name,
            ),
        }
    }

    fn parse_task(
        &self,
        specification: &Specification,
        arguments: &[Bytes],
        request_id: Option<Bytes>,
    ) -> Result<Task, CommandError> {
        let key = arguments[0].clone();
        Ok(match specification.handler {
            Handler::Read(command) => Task::Read { key, command },
            Handler::Write(command) => {
                if command == WriteCommand::GetWithExpiry
                    && let Some(command) = find_invalid_getex(&arguments[1..])
                {
                    return Ok(Task::Read { key, command });
                }
                let (operation, format) = command.parse(specification.name, &arguments[1..])?;
                match operation {
                    Operation::Get => Task::Read { key, command: ReadCommand::Get },
                    _ => Task::Write { key, request_id, operation, format },
                }
            }
            Handler::Keys(command) => {
                command.parse(specification.name, arguments)?.into_task(request_id)
            }
            Handler::Resolve => Task::Write {
                key,
                request_id: Some(arguments[1].clone()),
                operation: Operation::Resolve,
                format: WriteFormat::Fields,
            },
            Handler::Scan => {
                let allowed_keys = self.client.grant.as_ref().and_then(Grant::find_allowed_keys);
                let (scan, filter) =
                    parse_scan(arguments, &self.listener_state.cursors, allowed_keys)?;
                Task::Scan { scan, filter }
            }
            handler => panic!("{handler:?} has no task"),
        })
    }

    /// Parses a command after `MULTI`. As in Redis, an invalid option fails only that command, and only at `EXEC`.
    fn parse_queued_command(
        &mut self,
        specification: &Specification,
        arguments: &[Bytes],
    ) -> Result<TransactionCommand, CommandError> {
        let result = match specification.handler {
            Handler::Session(
                command @ (SessionCommand::Ping
                | SessionCommand::Echo
                | SessionCommand::Time
                | SessionCommand::Info
                | SessionCommand::Config
                | SessionCommand::Command),
            ) => self
                .client
                .execute_command(command, arguments, &self.listener_state.context)
                .map(TransactionCommand::from_reply),
            _ => TransactionCommand::parse_key_command(specification, arguments).unwrap_or_else(
                || {
                    Err(CommandError::Unsupported(
                        format!("{} inside MULTI", specification.name.to_ascii_uppercase()),
                        "send it before or after the transaction",
                    ))
                },
            ),
        };
        // Redis executes a subcommand that is refused here, or else discards the transaction too.
        let has_subcommands = matches!(
            specification.handler,
            Handler::Session(SessionCommand::Config | SessionCommand::Command)
        );
        result.or_else(|error| match error.is_incompatibility() || has_subcommands {
            true => Err(error),
            false => Ok(TransactionCommand::from_reply(Reply::from_error(error))),
        })
    }

    fn queue_command(
        &mut self,
        command: TransactionCommand,
        request_id: Option<Bytes>,
    ) -> Result<Action, CommandError> {
        self.transaction.queue_command(command, request_id)?;
        Ok(Action::Reply(Reply::Status("QUEUED")))
    }

    fn execute_control_command(
        &mut self,
        command: ControlCommand,
        name: &'static str,
        arguments: &[Bytes],
        request_id: Option<Bytes>,
    ) -> Result<Action, CommandError> {
        // As in Redis, these errors leave the transaction as it is.
        let reply_with_error =
            |message: &str| Ok(Action::Reply(Reply::from_error(format_args!("ERR {message}"))));
        match (command, self.transaction.is_open()) {
            (ControlCommand::Multi, false) => self.transaction.open_transaction(),
            (ControlCommand::Multi, true) => {
                return reply_with_error("MULTI calls can not be nested");
            }
            (ControlCommand::Watch, false) => {
                let task = self.transaction.watch_keys(arguments)?;
                return self.submit_task(Task::Transaction(task.into()), name);
            }
            (ControlCommand::Watch, true) => {
                return reply_with_error("WATCH inside MULTI is not allowed");
            }
            (ControlCommand::Unwatch, true) => {
                return self.queue_command(TransactionCommand::from_reply(Reply::OK), None);
            }
            (ControlCommand::Unwatch, false) | (ControlCommand::Discard, true) => {
                self.transaction = TransactionBuilder::default()
            }
            (ControlCommand::Exec | ControlCommand::Commit, true)
                if self.transaction.is_overloaded() =>
            {
                self.transaction = TransactionBuilder::default();
                let cause = "a command of the transaction was refused for overload";
                return Ok(Action::Reply(Reply::from_refusal(true, cause)));
            }
            (ControlCommand::Exec | ControlCommand::Commit, true) => {
                let kind = if command == ControlCommand::Exec {
                    TransactionKind::Exec
                } else {
                    TransactionKind::Commit
                };
                let task = std::mem::take(&mut self.transaction).create_task(kind, request_id);
                return task.and_then(|task| self.submit_transaction(task, name));
            }
            (ControlCommand::Exec | ControlCommand::Commit | ControlCommand::Discard, false) => {
                return reply_with_error(&format!("{} without MULTI", name.to_ascii_uppercase()));
            }
        }
        Ok(Action::Reply(Reply::OK))
    }

    fn submit_transaction(
        &self,
        task: TransactionTask,
        name: &'static str,
    ) -> Result<Action, CommandError> {
        if task.keys.is_empty() {
            return Ok(Action::Reply(task.format_applied(&[], None)));
        }
        // The token file may have been reloaded since the commands were queued.
        self.require_role(if task.is_write { Role::Write } else { Role::Read }, name)?;
        self.submit_task(Task::Transaction(task.into()), name)
    }

    /// Checks the `task` of the command that is called `name` against the token's prefixes, the node's settings and the limits.
    fn submit_task(&self, task: Task, name: &'static str) -> Result<Action, CommandError> {
        self.check_grant(name, |grant| task.check_prefixes(grant))?;
        if let Task::Transaction(transaction) = &task {
            transaction.validate_arguments()?;
        }
        if task.is_write() && !task.has_client_id() {
            let (context, get_name) = (&self.listener_state.context, || name.to_ascii_uppercase());
            if context.requires_request_ids {
                return Err(CommandError::WriteWithoutId(get_name()));
            }
            if task.updates_counter() && !context.allows_counters_without_id {
                return Err(CommandError::CounterWithoutId(get_name()));
            }
        }
        // Clients send their commands without waiting for the reply to `SELECT`, or ignore its error.
        if let index @ 1.. = self.client.database_index {
            return Err(CommandError::Invalid(format!(
                "the connection asked for database {index}, and only 0 exists; send SELECT 0"
            )));
        }
        Ok(Action::Submit(task))
    }

    fn authorize_command(&self, specification: &Specification) -> Result<(), CommandError> {
        match specification.handler {
            Handler::Session(SessionCommand::Hello | SessionCommand::Auth) => Ok(()),
            handler if handler.is_write() => self.require_role(Role::Write, specification.name),
            _ => self.require_role(Role::Read, specification.name),
        }
    }

    fn require_role(&self, required: Role, name: &'static str) -> Result<(), CommandError> {
        self.check_grant(name, |grant| grant.require_role(required))
    }

    /// Applies `check` to the client's grant, for the command that is called `name`.
    fn check_grant(
        &self,
        name: &'static str,
        check: impl FnOnce(&Grant) -> Result<(), AccessError>,
    ) -> Result<(), CommandError> {
        let Some(grant) = &self.client.grant else {
            self.listener_state.context.authenticator.record_failure(&AccessError::MissingToken);
            return Err(CommandError::Unauthenticated);
        };
        check(grant).map_err(|error| CommandError::Forbidden(name, error))
    }
}

/// Returns the specification of `command`, which follows `ONCE` and its request ID.
fn match_command_under_once(command: &[Bytes]) -> Result<&'static Specification, CommandError> {
    let specification = Specification::match_command(command)?;
    match specification.handler {
        Handler::Write(_) => Ok(specification),
        Handler::Keys(command) if command.is_write() => Ok(specification),
        Handler::Script(command) if command.is_write() => Ok(specification),
        handler if handler.executes_transaction() => Ok(specification),
        _ => {
            let name = quote_argument(specification.name.as_bytes());
            Err(CommandError::Invalid(format!("ONCE takes one write command, not {name}")))
        }
    }
}
