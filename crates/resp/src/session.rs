//! Authorizes and parses the commands of one connection.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use epochkv_kv::Operation;
use epochkv_platform::{AccessError, Role};

use super::ListenerState;
use super::arguments::{CommandError, Keyword, quote_argument};
use super::catalog::{Handler, NO_TRANSACTIONS, NOT_ATOMIC, Specification};
use super::handshake::{ClientState, SessionCommand};
use super::reply::{Reply, Version};
use super::scan::parse_scan;
use super::task::Task;
use super::writes::{WriteCommand, WriteFormat};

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
    /// Set from a refused `MULTI` until `EXEC` or `DISCARD`.
    is_in_transaction: bool,
}

impl<'a> Session<'a> {
    /// Returns the session of a new connection.
    pub fn new(listener_state: &'a ListenerState, cluster_id: Option<u64>) -> Self {
        let client =
            ClientState::new(listener_state.client_ids.fetch_add(1, Ordering::Relaxed), cluster_id);
        Self { listener_state, client, is_in_transaction: false }
    }

    /// Looks the token up again, so that a reload of the token file reaches open connections.
    pub fn refresh_role(&mut self) {
        self.client.refresh_role(&self.listener_state.context.authenticator);
    }

    /// Returns whether the client has a role.
    pub fn is_authenticated(&self) -> bool {
        self.client.role.is_some()
    }

    /// Returns the client's role, if it has authenticated.
    pub fn find_role(&self) -> Option<epochkv_platform::Role> {
        self.client.role
    }

    /// Returns the protocol version of the replies.
    pub fn get_version(&self) -> Version {
        self.client.version
    }

    /// Handles `command`: a name and its arguments.
    pub fn handle_command(&mut self, command: &[Bytes]) -> Action {
        let result = match (Keyword::new(&command[0]).as_str(), self.is_in_transaction) {
            ("quit", _) => Ok(Action::Close(Reply::OK)),
            // A web page can make a browser send a request whose body is inline commands.
            ("post" | "host:", _) => {
                Ok(Action::Close(Reply::from_error("ERR this port does not serve HTTP")))
            }
            (name @ ("exec" | "discard"), true) => {
                self.is_in_transaction = false;
                Ok(Action::Reply(if name == "discard" {
                    Reply::OK
                } else {
                    Reply::from_error("EXECABORT Transaction discarded because of previous errors.")
                }))
            }
            // Clients send a transaction's commands without waiting for the reply to `MULTI`.
            (_, true) => Err(CommandError::Unsupported("MULTI".into(), NO_TRANSACTIONS)),
            (name, false) => {
                self.is_in_transaction = name == "multi";
                self.dispatch_command(command)
            }
        };
        result.unwrap_or_else(|error| Action::Reply(Reply::from_error(error)))
    }

    /// Handles a `command` that the connection discards, if it decides whether later commands execute. Returns whether
    /// it closes the connection.
    pub fn handle_discarded_command(&mut self, command: &[Bytes]) -> bool {
        if !matches!(
            Keyword::new(&command[0]).as_str(),
            "multi" | "exec" | "discard" | "select" | "auth" | "hello" | "quit" | "post" | "host:"
        ) {
            return false;
        }
        // A client that gets an error for `HELLO` keeps its protocol version.
        let version = self.client.version;
        let action = self.handle_command(command);
        self.client.version = version;
        matches!(action, Action::Close(_))
    }

    fn dispatch_command(&mut self, command: &[Bytes]) -> Result<Action, CommandError> {
        let specification = Specification::match_command(command)?;
        self.authorize_command(specification)?;
        let arguments = &command[1..];
        let task = match specification.handler {
            Handler::Session(command) => {
                let reply = self.client.execute_command(
                    command,
                    arguments,
                    &self.listener_state.context,
                )?;
                return Ok(Action::Reply(reply));
            }
            Handler::Read(command) => {
                Task::Read { key: get_only_key(specification, arguments)?, command }
            }
            Handler::Write(_) => self.parse_write(specification, arguments, None)?,
            Handler::Once => {
                let inner = Specification::match_command(&arguments[1..])?;
                self.parse_write(inner, &arguments[2..], Some(arguments[0].clone()))?
            }
            Handler::Resolve => Task::Write {
                key: arguments[0].clone(),
                request_id: Some(arguments[1].clone()),
                operation: Operation::Resolve,
                format: WriteFormat::Fields,
            },
            Handler::Scan => {
                let (scan, filter) = parse_scan(arguments, &self.listener_state.cursors)?;
                Task::Scan { scan, filter }
            }
        };
        // Clients send their commands without waiting for the reply to `SELECT`, or ignore its error.
        if let index @ 1.. = self.client.database_index {
            return Err(CommandError::Invalid(format!(
                "the connection asked for database {index}, and only 0 exists; send SELECT 0"
            )));
        }
        Ok(Action::Submit(task))
    }

    fn authorize_command(&self, specification: &Specification) -> Result<(), CommandError> {
        let required = match specification.handler {
            Handler::Session(SessionCommand::Hello | SessionCommand::Auth) => return Ok(()),
            handler if handler.is_write() => Role::Write,
            _ => Role::Read,
        };
        let Some(role) = self.client.role else {
            self.listener_state.context.authenticator.record_failure(AccessError::MissingToken);
            return Err(CommandError::Unauthenticated);
        };
        role.require_role(required)
            .map_err(|error| CommandError::Forbidden(specification.name, error))
    }

    fn parse_write(
        &self,
        specification: &Specification,
        arguments: &[Bytes],
        request_id: Option<Bytes>,
    ) -> Result<Task, CommandError> {
        let Handler::Write(command) = specification.handler else {
            let name = quote_argument(specification.name.as_bytes());
            return Err(CommandError::Invalid(format!("ONCE takes one write command, not {name}")));
        };
        if command == WriteCommand::Delete {
            get_only_key(specification, arguments)?;
        }
        let (operation, format) = command.parse(&arguments[1..])?;
        if request_id.is_none() && self.listener_state.context.requires_request_ids {
            return Err(CommandError::Invalid(format!(
                "the node has require_request_ids set; use ONCE <request-id> {} ...",
                specification.name.to_ascii_uppercase()
            )));
        }
        if matches!(operation, Operation::Add { .. })
            && request_id.is_none()
            && !self.listener_state.context.allows_counters_without_id
        {
            return Err(CommandError::Invalid(format!(
                "a client that reconnects may send a counter update twice; use \
                 ONCE <request-id> {} ..., or set allow_counters_without_id on the node",
                specification.name.to_ascii_uppercase()
            )));
        }
        Ok(Task::Write { key: arguments[0].clone(), request_id, operation, format })
    }
}

/// Returns the key of a command that takes several keys in Redis.
fn get_only_key(specification: &Specification, keys: &[Bytes]) -> Result<Bytes, CommandError> {
    let [key] = keys else {
        let name = format!("{} with several keys", specification.name.to_ascii_uppercase());
        return Err(CommandError::Unsupported(name, NOT_ATOMIC));
    };
    Ok(key.clone())
}
