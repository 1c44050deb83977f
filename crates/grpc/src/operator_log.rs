//! Logs the commands of operators, each with the name of its token and the client's address.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::net::SocketAddr;
use std::sync::Arc;

use epochkv_client::Refusal;
use epochkv_platform::Authenticator;
use parking_lot::Mutex;
use tonic::metadata::MetadataMap;

use super::access::find_token;

/// The most characters of a command's arguments in the log. A split can have thousands of keys.
const MAX_ARGUMENTS_LENGTH: usize = 1024;

/// The log of one connection.
#[derive(Clone)]
pub struct OperatorLog(Arc<ConnectionState>);

struct ConnectionState {
    authenticator: Authenticator,
    address: SocketAddr,
    /// The token names and command names that are logged only once, each with whether it was refused.
    logged_calls: Mutex<BTreeSet<(String, &'static str, bool)>>,
}

/// The sender of a command.
pub struct Operator {
    log: OperatorLog,
    token_name: String,
    command: &'static str,
}

impl OperatorLog {
    pub fn new(authenticator: Authenticator, address: SocketAddr) -> Self {
        Self(Arc::new(ConnectionState { authenticator, address, logged_calls: Mutex::default() }))
    }

    /// Returns the log of the connection of an `Admin` or `Execute` call.
    pub fn from_extensions(extensions: &tonic::Extensions) -> Self {
        extensions.get::<Self>().expect("serve_connection adds the log to these calls").clone()
    }

    /// Returns the sender of `command`, whose call has `metadata`. Only a node without tokens admits the name `(none)`.
    pub fn identify_operator(&self, metadata: &MetadataMap, command: &'static str) -> Operator {
        let token_name = self.0.authenticator.find_name(find_token(metadata));
        Operator { log: self.clone(), token_name: token_name.unwrap_or("(none)".into()), command }
    }
}

impl Operator {
    /// Logs the command before it executes, so that one with an unknown outcome has its line too.
    pub fn record_command(&self, arguments: &impl Debug) {
        tracing::info!(
            token_name = %self.token_name,
            client = %self.log.0.address,
            command = %self.command,
            arguments = %format_args!("{:.MAX_ARGUMENTS_LENGTH$}", format!("{arguments:?}")),
            "received an operator command"
        );
    }

    /// Like [`Self::record_command`], for a command that makes a call per range or record. Logs once per connection.
    pub fn record_first_call(&self, arguments: &impl Debug) {
        if self.insert_logged_call(false) {
            self.record_command(arguments);
        }
    }

    /// Like [`Self::record_refusal`], for a command that makes a call per record. Logs once per connection.
    pub fn record_first_refusal(&self, refusal: &Refusal) {
        if self.insert_logged_call(true) {
            self.record_refusal(refusal.clone());
        }
    }

    fn insert_logged_call(&self, is_refused: bool) -> bool {
        self.log.0.logged_calls.lock().insert((self.token_name.clone(), self.command, is_refused))
    }

    /// Logs that the command has had no effect, and returns `refusal`.
    pub fn record_refusal(&self, refusal: Refusal) -> Refusal {
        tracing::info!(
            token_name = %self.token_name,
            client = %self.log.0.address,
            command = %self.command,
            reason = ?refusal.message,
            "refused an operator command"
        );
        refusal
    }
}
