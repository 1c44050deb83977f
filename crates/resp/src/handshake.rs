//! The commands that clients send to set up a connection. None of them needs the node.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use epochkv_frontend::FrontendContext;
use epochkv_platform::{Authenticator, Grant, Role};

use super::arguments::{CommandError, Keyword, parse_integer_argument, quote_argument};
use super::catalog::{COMMANDS, Specification};
use super::pattern::Pattern;
use super::reply::{Reply, Version};
use super::resend_guard::ClientLibrary;

/// The version whose semantics the commands follow. Clients enable features by it.
pub const REDIS_VERSION: &str = "8.8.0";
const DEFAULT_USER: &[u8] = b"default";
const NO_PASSWORD_MESSAGE: &str = "AUTH <password> called without any password configured for the \
    default user. Are you sure your configuration is correct?";
/// The longest client name, in bytes.
const MAX_NAME_SIZE: usize = 1024;
/// The most patterns in one `CONFIG GET`. Each costs a compilation.
const MAX_PATTERN_COUNT: usize = 16;
/// The count of databases that Redis has by default.
const REDIS_DATABASE_COUNT: i64 = 16;
/// The Redis parameters that tools read, with the values that describe this store.
const PARAMETERS: [(&str, &str); 6] = [
    ("appendonly", "yes"),
    ("appendfsync", "always"),
    ("databases", "1"),
    ("maxmemory-policy", "noeviction"),
    ("save", ""),
    ("timeout", "0"),
];

/// A command that only concerns its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionCommand {
    Auth,
    Client,
    Command,
    Config,
    Echo,
    Hello,
    Info,
    Ping,
    Quit,
    Select,
    Time,
}

/// What the handshake commands set.
pub struct ClientState {
    pub version: Version,
    /// `None` until the client authenticates, if the node requires tokens.
    pub grant: Option<Grant>,
    id: i64,
    name: Option<Bytes>,
    token: Option<Bytes>,
    /// The node's cluster when the connection was opened.
    cluster_id: Option<u64>,
    /// Set if the latest user name was another cluster's. The commands behind it in a pipeline must not execute.
    expects_other_cluster: bool,
    /// The database of the latest `SELECT` that a Redis with its defaults would have accepted. Only 0 has keys.
    pub database_index: i64,
    pub library: ClientLibrary,
}

type CommandResult = Result<Reply, CommandError>;

impl ClientState {
    /// Returns the state of the new connection with `id`.
    pub fn new(id: i64, cluster_id: Option<u64>) -> Self {
        Self {
            version: Version::Resp2,
            grant: None,
            id,
            name: None,
            token: None,
            cluster_id,
            expects_other_cluster: false,
            database_index: 0,
            library: ClientLibrary::Unknown,
        }
    }

    /// Sets `grant` to the token's current grant.
    pub fn refresh_grant(&mut self, authenticator: &Authenticator) {
        self.grant = authenticator
            .find_grant(self.token.as_deref())
            .ok()
            .filter(|_| !self.expects_other_cluster);
    }

    /// Returns a hash of the token, if that has the role `read`.
    pub fn find_reader_id(&self) -> Option<u64> {
        let is_reader = self.grant.as_ref()?.get_role() == Role::Read;
        is_reader.then(|| BuildHasherDefault::<DefaultHasher>::new().hash_one(&self.token))
    }

    /// Executes `command`. The caller has checked its arity and the client's role.
    pub fn execute_command(
        &mut self,
        command: SessionCommand,
        arguments: &[Bytes],
        context: &FrontendContext,
    ) -> CommandResult {
        match (command, arguments) {
            (SessionCommand::Time, _) => {
                Ok(Reply::from_time(context.node.get_request_id_time_ms()))
            }
            (SessionCommand::Ping, []) => Ok(Reply::Status("PONG")),
            (SessionCommand::Ping | SessionCommand::Echo, [text]) => Ok(Reply::Bulk(text.clone())),
            (SessionCommand::Ping, _) => Err(CommandError::ArgumentCount("ping")),
            (SessionCommand::Auth, [_]) if !context.authenticator.is_enabled() => {
                Err(CommandError::Invalid(NO_PASSWORD_MESSAGE.into()))
            }
            (SessionCommand::Auth, [token] | [_, token]) => {
                self.check_user_name(&arguments[..arguments.len() - 1], &context.authenticator)?;
                self.set_token(token, &context.authenticator).map(|()| Reply::OK)
            }
            (SessionCommand::Hello, _) => self.execute_hello(arguments, &context.authenticator),
            (SessionCommand::Select, [index]) => {
                let index = parse_integer_argument(index, "value")?;
                if (0..REDIS_DATABASE_COUNT).contains(&index) {
                    self.database_index = index;
                }
                match index {
                    0 => Ok(Reply::OK),
                    _ => Err(CommandError::Invalid("DB index is out of range".into())),
                }
            }
            (SessionCommand::Client, [name, rest @ ..]) => self.execute_client(name, rest),
            (SessionCommand::Command, _) => describe_commands(arguments),
            (SessionCommand::Config, [name, rest @ ..]) => get_parameters(name, rest),
            (SessionCommand::Info, _) => Ok(format_info(arguments, context)),
            (SessionCommand::Quit, _) => Ok(Reply::OK),
            _ => Err(CommandError::Syntax),
        }
    }

    /// Checks a user name of the form `cluster-ID`, which clients send on every new connection. With tokens any other
    /// is ignored. Without, the only other is the default user, as in Redis without a password.
    fn check_user_name(
        &mut self,
        name: &[Bytes],
        authenticator: &Authenticator,
    ) -> Result<(), CommandError> {
        let digits = name.first().and_then(|name| name.strip_prefix(b"cluster-"));
        let expected = digits.and_then(|digits| str::from_utf8(digits).ok()?.parse::<u64>().ok());
        self.expects_other_cluster = expected.is_some() && expected != self.cluster_id;
        if let Some(expected) = expected.filter(|_| self.expects_other_cluster) {
            self.grant = None;
            return Err(CommandError::Invalid(format!(
                "the node is not part of cluster {expected}"
            )));
        }
        let is_unknown = expected.is_none() && name.iter().any(|name| name != DEFAULT_USER);
        if is_unknown && !authenticator.is_enabled() {
            return Err(CommandError::InvalidToken);
        }
        Ok(())
    }

    /// Authenticates with `token`.
    fn set_token(
        &mut self,
        token: &Bytes,
        authenticator: &Authenticator,
    ) -> Result<(), CommandError> {
        let grant =
            authenticator.authenticate(Some(token)).map_err(|_| CommandError::InvalidToken)?;
        self.grant = Some(grant);
        self.token = authenticator.is_enabled().then(|| token.clone());
        Ok(())
    }

    fn set_name(&mut self, name: &Bytes) -> Result<(), CommandError> {
        if !name.iter().all(u8::is_ascii_graphic) {
            let message = "Client names cannot contain spaces, newlines or special characters.";
            return Err(CommandError::Invalid(message.into()));
        }
        if name.len() > MAX_NAME_SIZE {
            let message =
                format!("the name has {} bytes; the limit is {MAX_NAME_SIZE}", name.len());
            return Err(CommandError::Invalid(message));
        }
        self.name = (!name.is_empty()).then(|| name.clone());
        Ok(())
    }

    fn execute_hello(
        &mut self,
        arguments: &[Bytes],
        authenticator: &Authenticator,
    ) -> CommandResult {
        let number = arguments.first().map(|text| parse_integer_argument(text, "Protocol version"));
        let version = match number.transpose()? {
            None => self.version,
            Some(2) => Version::Resp2,
            Some(3) => Version::Resp3,
            Some(_) => return Err(CommandError::ProtocolVersion),
        };
        let (credentials, name) = parse_hello_options(arguments.get(1..).unwrap_or_default())?;
        if let [_, token] = credentials {
            self.check_user_name(&credentials[..1], authenticator)?;
            self.set_token(token, authenticator)?;
        }
        self.grant.as_ref().ok_or(CommandError::Unauthenticated)?;
        name.map(|name| self.set_name(name)).transpose()?;
        self.version = version;
        Ok(Reply::Map(vec![
            ("server", Reply::from_text("epochkv")),
            ("version", Reply::from_text(REDIS_VERSION)),
            ("proto", Reply::Integer(version as i64)),
            ("id", Reply::Integer(self.id)),
            ("mode", Reply::from_text("standalone")),
            ("role", Reply::from_text("master")),
            ("modules", Reply::Array(Vec::new())),
        ]))
    }

    fn execute_client(&mut self, subcommand: &[u8], arguments: &[Bytes]) -> CommandResult {
        match (Keyword::new(subcommand).as_str(), arguments) {
            ("id", []) => Ok(Reply::Integer(self.id)),
            ("getname", []) => Ok(Reply::from_value(self.name.clone())),
            ("setname", [name]) => self.set_name(name).map(|()| Reply::OK),
            ("setinfo", [attribute, value]) => {
                if attribute.eq_ignore_ascii_case(b"lib-name") {
                    self.library = ClientLibrary::from_name(value);
                }
                Ok(Reply::OK)
            }
            ("info", []) => Ok(Reply::Verbatim(format!(
                "id={} name={} db=0 resp={}\n",
                self.id,
                String::from_utf8_lossy(self.name.as_deref().unwrap_or_default()),
                self.version as i64
            ))),
            ("id" | "getname" | "setname" | "setinfo" | "info", _) => {
                Err(CommandError::ArgumentCount("client"))
            }
            _ => {
                Err(refuse_subcommand(subcommand, "CLIENT ID, GETNAME, SETNAME, SETINFO and INFO"))
            }
        }
    }
}

/// Returns the user name with the token, if any, and the client name.
fn parse_hello_options(mut options: &[Bytes]) -> Result<(&[Bytes], Option<&Bytes>), CommandError> {
    let (mut credentials, mut name) = (&options[..0], None);
    while let [option, rest @ ..] = options {
        match (Keyword::new(option).as_str(), rest) {
            ("auth", [_, _, ..]) => (credentials, options) = rest.split_at(2),
            ("setname", [value, rest @ ..]) => (name, options) = (Some(value), rest),
            _ => {
                let message = format!("Syntax error in HELLO option {}", quote_argument(option));
                return Err(CommandError::Invalid(message));
            }
        }
    }
    Ok((credentials, name))
}

fn describe_commands(arguments: &[Bytes]) -> CommandResult {
    let describe_all = |describe| Ok(Reply::Array(COMMANDS.iter().map(describe).collect()));
    let [subcommand, names @ ..] = arguments else {
        return describe_all(Specification::to_reply as fn(&Specification) -> Reply);
    };
    match (Keyword::new(subcommand).as_str(), names) {
        ("count", []) => Ok(Reply::Integer(COMMANDS.len() as i64)),
        ("list", []) => describe_all(|specification| Reply::from_text(specification.name)),
        ("info", []) => describe_all(Specification::to_reply),
        ("info", _) => {
            let found = names.iter().map(|name| Specification::find_by_name(&Keyword::new(name)));
            Ok(Reply::Array(
                found.map(|found| found.map_or(Reply::Null, Specification::to_reply)).collect(),
            ))
        }
        // Without `COMMAND DOCS`, redis-cli falls back to its built-in hints.
        _ => Err(refuse_subcommand(subcommand, "COMMAND COUNT, LIST and INFO")),
    }
}

fn get_parameters(subcommand: &[u8], patterns: &[Bytes]) -> CommandResult {
    if !subcommand.eq_ignore_ascii_case(b"get") {
        return Err(refuse_subcommand(subcommand, "CONFIG GET"));
    }
    if !(1..=MAX_PATTERN_COUNT).contains(&patterns.len()) {
        return Err(CommandError::ArgumentCount("config|get"));
    }
    let patterns = patterns.iter().map(|pattern| Pattern::parse(&pattern.to_ascii_lowercase()));
    let patterns = patterns.collect::<Result<Vec<_>, _>>()?;
    let parameters = PARAMETERS
        .into_iter()
        .filter(|(name, _)| patterns.iter().any(|pattern| pattern.is_match(name.as_bytes())));
    Ok(Reply::Map(parameters.map(|(name, value)| (name, Reply::from_text(value))).collect()))
}

fn format_info(section_names: &[Bytes], context: &FrontendContext) -> Reply {
    let server = format!(
        "redis_version:{REDIS_VERSION}\r\nredis_mode:standalone\r\nserver_name:epochkv\r\n\
         epochkv_version:{}\r\nnode_id:{}\r\nregion:{}",
        env!("CARGO_PKG_VERSION"),
        context.info.id,
        context.info.region.escape_debug()
    );
    let sections = [
        ("Server", server.as_str()),
        ("Persistence", "loading:0\r\naof_enabled:1"),
        ("Replication", "role:master"),
        ("Cluster", "cluster_enabled:0"),
    ];
    let is_selected = |title: &str| {
        let aliases = [title, "all", "default", "everything"].map(str::as_bytes);
        let is_alias = |name: &Bytes| aliases.iter().any(|alias| name.eq_ignore_ascii_case(alias));
        section_names.is_empty() || section_names.iter().any(is_alias)
    };
    let selected = sections.iter().filter(|(title, _)| is_selected(title));
    let texts: Vec<_> = selected.map(|(title, body)| format!("# {title}\r\n{body}\r\n")).collect();
    Reply::Verbatim(texts.join("\r\n"))
}

fn refuse_subcommand(subcommand: &[u8], supported: &str) -> CommandError {
    let subcommand = quote_argument(subcommand);
    CommandError::Invalid(format!("unknown subcommand {subcommand}. Supported: {supported}."))
}
