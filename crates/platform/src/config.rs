//! The configuration file of a node. `deploy/node.toml` is a commented example.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use epochkv_consensus::NodeId;
use epochkv_control::NodeInfo;
use epochkv_node::{MAX_CLOCK_ERROR_US, NodeConfig, ReadMode, Settings};
use serde::{Deserialize, Serialize};

pub use crate::node_identity::NodeIdentity;
use crate::security::TlsFiles;
use crate::{FaultRules, Limits, machine};

/// The longest `cluster_name`, `region`, `host` and advertised address, in bytes.
const MAX_NAME_SIZE: usize = 255;

/// The longest interval, in milliseconds. A deadline in microseconds then fits in 64 bits.
const MAX_INTERVAL_MS: u64 = 1 << 52;

/// The least memory limit for the default settings. The terms of the memory bound that do not shrink with the limit take
/// this much: ten buffer budgets and two ranges, of 64 MiB each.
const MIN_MEMORY_LIMIT_BYTES: u64 = 768 << 20;

/// A configuration that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file cannot be read.
    #[error(transparent)]
    Read(#[from] std::io::Error),
    /// The file is not TOML, or a field is missing, unknown or of the wrong type. The line may hold a secret, so the error
    /// does not quote it.
    #[error("TOML parse error at line {line_number}: {reason}")]
    Parse {
        /// Counts from 1.
        line_number: usize,
        /// What the parser expected, and in which field.
        reason: String,
    },
    /// A field has a value that is not allowed.
    #[error("{field} {reason}")]
    Invalid {
        /// The field's dotted name.
        field: &'static str,
        /// The value, and what is wrong with it.
        reason: String,
    },
}

pub(crate) fn parse_toml<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, ConfigError> {
    toml::from_str(text).map_err(|mut error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        error.set_input(None);
        let mut reason = error.to_string().trim_end().replace('\n', " ");
        if let Some((_, rest)) =
            reason.strip_prefix("invalid type: string").and_then(|rest| rest.rsplit_once('"'))
        {
            reason = format!("invalid type: string{rest}");
        }
        ConfigError::Parse { line_number, reason }
    })
}

/// Everything that `epochkv node` needs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    /// The same on all nodes. A peer with another name is rejected, and so is a client that expects another.
    pub cluster_name: String,
    /// The ID that `cluster init` has printed. With it, the node joins no other cluster, exits on another cluster's
    /// data directory, and refuses `cluster init`, also with `--force`.
    pub cluster_id: Option<u64>,
    /// At least 1, and unique in the cluster. The ID of a removed or lost node cannot be used again.
    pub id: NodeId,
    /// A range's replicas are spread over regions. The node exits if the cluster has recorded another region for its
    /// ID.
    pub region: String,
    /// The physical machine. Only nodes with different values, on different kernels, confirm each other's lease reads
    /// and local reads. Virtual machines and containers that can freeze together must have the same value; if you
    /// cannot tell which those are, use the availability zone. A value that starts with `simulated:` counts as a kernel
    /// of its own, for tests.
    pub host: Option<String>,
    /// Holds the write-ahead log and the snapshots. One process locks it.
    pub data_directory: PathBuf,
    /// Holds the marker, which detects that `data_directory` was replaced by an older copy. It must survive a restart
    /// of the process, and must never be restored from a copy. Default: `/dev/shm/epochkv-UID`.
    pub marker_directory: Option<PathBuf>,
    /// Whether a clean stop makes the marker count after a reboot, so that the node rejoins a bare majority without an
    /// operator. It is off because a restored `marker_directory` would then lose acknowledged writes. Turn it on if that
    /// directory is on a persistent volume that is never copied or restored. See `journal/clean-stops.md`.
    #[serde(default)]
    pub durable_marker: bool,
    /// Entries of the form `{ id = 2, address = "HOST:7003" }`: the peers to ask for the node list. An empty node joins
    /// only the cluster that its machine has recorded, or else that of a seed, so give every node a seed other than
    /// itself.
    #[serde(default)]
    pub seeds: Vec<Seed>,
    /// A file of `ROLE TOKEN [name=NAME] [prefix=TEXT]...` lines. Without it every client has the admin role.
    pub token_file: Option<PathBuf>,
    /// Whether the Redis protocol accepts a counter update outside `ONCE`. It is off because a client's resend can then
    /// apply the update twice.
    // Turn it on for libraries such as rate limiters, which cannot send `ONCE` and tolerate a repeated update.
    // See `journal/bugs/clients/resent-write-without-id.md`.
    #[serde(default)]
    pub allow_counters_without_id: bool,
    /// Whether every interface refuses a write without a request ID, so that no resend can apply a write twice. It
    /// overrides `allow_counters_without_id`. It is off because a plain `SET` from any Redis tool would fail. Turn it
    /// on once every client sends IDs; the Rust and Python clients and the command line always do. See
    /// `journal/redis-resends.md`.
    #[serde(default)]
    pub require_request_ids: bool,
    /// The `IP:PORT` addresses to bind. An address outside loopback needs `[tls]` and `token_file`.
    #[serde(default)]
    pub listen: ListenAddresses,
    /// The `HOST:PORT` addresses under which others reach this node. They are required for a listener on `0.0.0.0`. A
    /// name is resolved at each connection attempt; if the lookup fails or exceeds 250 ms, its last address is used.
    #[serde(default)]
    pub advertise: AdvertisedAddresses,
    /// This table turns on TLS for clients, and mutual TLS for peers.
    pub tls: Option<TlsFiles>,
    /// The log goes to standard error. While that is blocked, the node keeps 1 MiB of lines, and later logs how many it
    /// has dropped.
    #[serde(default)]
    pub log: LogSettings,
    /// The limits on client connections.
    #[serde(default)]
    pub limits: Limits,
    /// The settings of threads, sockets and the disk.
    #[serde(default)]
    pub runtime: RuntimeSettings,
    /// The settings of replication. Use the same values on all nodes, except for the limits on memory and disk.
    #[serde(default)]
    pub settings: Settings,
    /// This table enables the fault injection RPC, and holds its initial rules. Omit it in production. Delays are exact
    /// only between processes on one machine.
    pub fault_injection: Option<FaultRules>,
}

/// Another node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seed {
    /// Its ID.
    pub id: NodeId,
    /// The `host:port` of its peer listener.
    pub address: String,
}

/// The addresses of the four listeners.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ListenAddresses {
    /// For gRPC clients and the command line.
    pub grpc: SocketAddr,
    /// For Redis clients.
    pub resp: SocketAddr,
    /// For health checks, metrics and the dashboard.
    pub http: SocketAddr,
    /// For other nodes, over TCP and UDP.
    pub peer: SocketAddr,
}

impl ListenAddresses {
    /// The count of ports that one node uses.
    pub const PORT_COUNT: u16 = 4;

    /// The default port of the gRPC listener.
    pub const DEFAULT_BASE_PORT: u16 = 7000;

    /// Returns the loopback addresses with the ports from `base_port`.
    pub fn from_base_port(base_port: u16) -> Self {
        let [grpc, resp, http, peer] =
            [0, 1, 2, 3].map(|offset| ([127, 0, 0, 1], base_port + offset).into());
        Self { grpc, resp, http, peer }
    }

    /// Returns each address with its field's name.
    pub fn get_fields(&self) -> [(&'static str, SocketAddr); 4] {
        [
            ("listen.grpc", self.grpc),
            ("listen.resp", self.resp),
            ("listen.http", self.http),
            ("listen.peer", self.peer),
        ]
    }
}

impl Default for ListenAddresses {
    fn default() -> Self {
        Self::from_base_port(Self::DEFAULT_BASE_PORT)
    }
}

/// Each is a `host:port`, and defaults to the listener's address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdvertisedAddresses {
    /// For gRPC clients. Default: `listen.grpc`.
    pub grpc: Option<String>,
    /// For other nodes. Default: `listen.peer`.
    pub peer: Option<String>,
}

/// The log on standard error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogSettings {
    /// The lowest level that is written.
    pub level: LogLevel,
    /// The format of a line.
    pub format: LogFormat,
}

/// The severity of a log line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LogLevel {
    /// Failures that stop the node.
    Error,
    /// Conditions that need an operator.
    Warn,
    /// Starts, switches and lost connections.
    #[default]
    Info,
    /// Details for developers.
    Debug,
}

/// The format of a log line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LogFormat {
    /// A message, then `name=value` fields.
    #[default]
    Text,
    /// One JSON object.
    Json,
}

/// The settings of threads, sockets and the disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RuntimeSettings {
    /// The longest time between a busy node's cycles, each of which syncs its log and sends one frame per peer. A write
    /// waits about 1.5 intervals in all, and a lower value costs CPU time. An almost idle node does not wait. Above 6,000
    /// and above half of this value, the interval grows only while the cycles take over an eighth of the time, and only with
    /// quorum reads. It is at most a sixteenth of the round trip to the node's farthest replica, down to 1,000.
    pub flush_interval_us: u64,
    /// The kernel buffer of each peer socket: at least the bandwidth times the round-trip time. 0 leaves it to the
    /// kernel's autotuning.
    pub socket_buffer_bytes: usize,
    /// The TCP congestion control of peer connections.
    pub congestion_control: String,
    /// Whether busy links between regions use UDP with forward error correction where the network allows it. With
    /// `false` the node opens no UDP socket.
    pub use_datagrams: bool,
    /// Whether a path without recent loss gets a quarter of the repair datagrams. That saves 15 to 23% of the bytes
    /// between regions. It is off because the first losses then delay writes by up to a round trip. Turn it on if the links
    /// between the regions rarely lose packets. See `journal/bytes-between-regions.md`.
    pub sparse_repair: bool,
    /// The size of a peer connection's unsent frames from which further frames are dropped, and later retransmitted.
    pub max_send_buffer_bytes: usize,
    /// With less free disk space the node is full: its ranges continue without it, or refuse to grow if their majority
    /// needs it.
    pub min_free_disk_bytes: u64,
    /// The longest time between SIGTERM and the exit, including the wait for Redis clients.
    pub shutdown_timeout_ms: u64,
    /// ClockBound's shared memory, for `reads = "bounded-clock"`.
    pub clockbound_file: PathBuf,
    /// The command port of this machine's chronyd, which gives the bound while ClockBound does not.
    pub chrony_address: SocketAddr,
    /// For tests: the node starts and ends its core, executor and transport threads at this interval, whatever its load and cores.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub thread_toggle_ms: Option<NonZeroU32>,
}

impl Default for RuntimeSettings {
    fn default() -> Self {
        Self {
            flush_interval_us: 12_000,
            socket_buffer_bytes: 8 << 20,
            congestion_control: "cubic".to_owned(),
            use_datagrams: true,
            sparse_repair: false,
            max_send_buffer_bytes: 128 << 20,
            min_free_disk_bytes: 1 << 30,
            shutdown_timeout_ms: 15_000,
            clockbound_file: clock_bound::SHM_DEFAULT_PATH.into(),
            chrony_address: ([127, 0, 0, 1], 323).into(),
            thread_toggle_ms: None,
        }
    }
}

impl ServerConfig {
    /// Reads and checks the file at `path`. Relative paths in it start at the file's directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::load_with_identity(path, &NodeIdentity::default())
    }

    /// Like [`Self::load`], with the fields of `identity` added to the file's.
    pub fn load_with_identity(path: &Path, identity: &NodeIdentity) -> Result<Self, ConfigError> {
        let mut config = Self::parse(&identity.add_fields(std::fs::read_to_string(path)?)?)?;
        let tls_paths = config.tls.iter_mut().flat_map(|files| {
            [&mut files.ca_file, &mut files.certificate_file, &mut files.key_file]
        });
        let paths = tls_paths.chain(&mut config.token_file).chain(&mut config.marker_directory);
        for relative_path in
            paths.chain([&mut config.data_directory, &mut config.runtime.clockbound_file])
        {
            *relative_path = path.parent().unwrap_or(path).join(&relative_path);
        }
        Ok(config)
    }

    /// Parses and checks `text`. `settings.max_data_bytes` defaults to half of the memory, and is required below 768 MiB of memory.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        Self::parse_with_memory_limit(text, machine::read_memory_limit())
    }

    fn parse_with_memory_limit(text: &str, memory_limit_bytes: u64) -> Result<Self, ConfigError> {
        let (mut config, table): (Self, toml::Table) = (parse_toml(text)?, parse_toml(text)?);
        if table.get("settings").and_then(|settings| settings.get("max_data_bytes")).is_none() {
            check_default_data_limit(memory_limit_bytes)?;
            config.settings.max_data_bytes =
                machine::compute_default_data_limit(memory_limit_bytes);
        }
        config.check_names()?;
        config.check_addresses()?;
        config.check_numbers()?;
        config.check_local_reads()?;
        Ok(config)
    }

    /// Checks that every listener is on loopback, or else that TLS and tokens are on.
    pub fn check_security(&self) -> Result<(), ConfigError> {
        let is_secured = self.tls.is_some() && self.token_file.is_some();
        self.listen.get_fields().into_iter().try_for_each(|(field, address)| {
            check_field(is_secured || address.ip().is_loopback(), field, || {
                format!(
                    "{address} is not a loopback address, so it needs [tls] and token_file \
                     (`epochkv certs` creates the files), or --insecure"
                )
            })
        })
    }

    /// Checks, without changing them, that the directories are on writable file systems.
    pub fn check_directories(&self) -> Result<(), ConfigError> {
        let check_directory = |field, path: &Path| {
            machine::check_writable(path).map_err(|error| ConfigError::Invalid {
                field,
                reason: format!("{path:?} is not writable: {error}"),
            })
        };
        check_directory("data_directory", &self.data_directory)?;
        match &self.marker_directory {
            Some(path) => check_directory("marker_directory", path),
            None if self.durable_marker => Err(ConfigError::Invalid {
                field: "marker_directory",
                reason:
                    "is required with durable_marker, because its default does not survive a reboot"
                        .into(),
            }),
            None => {
                machine::check_default_marker_directory().map_err(|error| ConfigError::Invalid {
                    field: "marker_directory",
                    reason: format!("is not set, and its default is not writable: {error}"),
                })
            }
        }
    }

    /// Returns the memory that all client connections share. It has room for the largest message.
    pub fn get_client_buffer_bytes(&self) -> usize {
        self.settings.get_buffer_budget_bytes().max(4 * self.limits.max_message_bytes)
    }

    /// Returns the part that the I/O-free node needs.
    pub fn get_node_config(&self) -> NodeConfig {
        let get_address = |advertised: &Option<String>, bound: SocketAddr| {
            advertised.clone().unwrap_or_else(|| bound.to_string())
        };
        NodeConfig {
            cluster_name: self.cluster_name.clone(),
            supported_version: epochkv_control::ClusterVersion::LATEST,
            info: NodeInfo {
                id: self.id,
                region: self.region.clone(),
                host: self.host.clone().unwrap_or_default(),
                peer_address: get_address(&self.advertise.peer, self.listen.peer),
                grpc_address: get_address(&self.advertise.grpc, self.listen.grpc),
            },
            seeds: self.seeds.iter().map(|seed| seed.id).filter(|&id| id != self.id).collect(),
            settings: self.settings.clone(),
        }
    }

    fn check_names(&self) -> Result<(), ConfigError> {
        [("cluster_name", &self.cluster_name), ("region", &self.region)]
            .into_iter()
            .chain(self.host.iter().map(|host| ("host", host)))
            .try_for_each(|(field, name)| {
                let is_valid = (1..=MAX_NAME_SIZE).contains(&name.len())
                    && !name.chars().any(char::is_control);
                check_field(is_valid, field, || {
                    format!(
                        "{name:?} must have 1 to {MAX_NAME_SIZE} bytes and no control character"
                    )
                })
            })
    }

    fn check_addresses(&self) -> Result<(), ConfigError> {
        for (field, address) in self.listen.get_fields() {
            check_field(address.port() != 0, field, || {
                format!("{address} must have a fixed port")
            })?;
        }
        for (field, advertised, bound) in [
            ("advertise.grpc", &self.advertise.grpc, self.listen.grpc),
            ("advertise.peer", &self.advertise.peer, self.listen.peer),
        ] {
            match advertised {
                Some(address) => {
                    check_host_and_port(field, address)?;
                    let parsed = address.parse::<SocketAddr>();
                    let is_wildcard = parsed.is_ok_and(|parsed| parsed.ip().is_unspecified());
                    check_field(!is_wildcard, field, || {
                        format!("{address} is a wildcard address, to which others cannot connect")
                    })?;
                }
                None => check_field(!bound.ip().is_unspecified(), field, || {
                    format!("is required, because others cannot connect to {bound}")
                })?,
            }
        }
        if let Some(address) = &self.advertise.grpc {
            let is_authority = address.parse::<hyper::http::uri::Authority>().is_ok();
            check_field(is_authority, "advertise.grpc", || {
                format!(
                    "{address:?} must have the form HOST:PORT, with brackets around an IPv6 address"
                )
            })?;
        }
        self.seeds.iter().try_for_each(|seed| check_host_and_port("seeds.address", &seed.address))
    }

    fn check_local_reads(&self) -> Result<(), ConfigError> {
        let (address, settings) = (self.runtime.chrony_address, &self.settings);
        check_field(address.ip().is_loopback(), "runtime.chrony_address", || {
            format!("{address} must be a loopback address: chronyd measures only its own machine")
        })?;
        let is_consistent =
            settings.reads != ReadMode::BoundedClock || settings.policy.allows_timestamp_order;
        check_field(is_consistent, "settings.policy.allows_timestamp_order", || {
            "must be true with reads = \"bounded-clock\"".to_owned()
        })
    }

    fn check_numbers(&self) -> Result<(), ConfigError> {
        let Self { limits, runtime, settings, .. } = self;
        let max_count = u64::from(u32::MAX);
        let min_failure_timeout_ms = settings.heartbeat_interval_ms.saturating_mul(2);
        [
            ("id", self.id.0.into(), 1, max_count),
            ("limits.max_connections", limits.max_connections as u64, 1, max_count),
            (
                "limits.max_requests_per_connection",
                limits.max_requests_per_connection as u64,
                1,
                max_count,
            ),
            ("limits.first_message_timeout_ms", limits.first_message_timeout_ms, 1, max_count),
            ("limits.max_batch_requests", limits.max_batch_requests as u64, 1, max_count),
            ("limits.max_message_bytes", limits.max_message_bytes as u64, 1 << 10, max_count),
            ("runtime.flush_interval_us", runtime.flush_interval_us, 0, 50_000),
            ("runtime.socket_buffer_bytes", runtime.socket_buffer_bytes as u64, 0, 1 << 29),
            (
                "runtime.max_send_buffer_bytes",
                runtime.max_send_buffer_bytes as u64,
                1 << 20,
                max_count,
            ),
            ("settings.request_timeout_ms", settings.request_timeout_ms, 1, max_count),
            ("settings.heartbeat_interval_ms", settings.heartbeat_interval_ms, 1, max_count),
            (
                "settings.failure_timeout_ms",
                settings.failure_timeout_ms,
                min_failure_timeout_ms,
                max_count,
            ),
            ("settings.max_pending_requests", settings.max_pending_requests as u64, 1, max_count),
            (
                "settings.max_clock_error_us",
                settings.max_clock_error_us.unwrap_or(1),
                1,
                MAX_CLOCK_ERROR_US,
            ),
            ("settings.overlay_width", settings.overlay_width as u64, 1, max_count),
            ("settings.max_range_backlog", settings.max_range_backlog as u64, 1, max_count),
            (
                "settings.replacement_timeout_ms",
                settings.replacement_timeout_ms,
                1,
                MAX_INTERVAL_MS,
            ),
            ("settings.horizon_interval_ms", settings.horizon_interval_ms, 1, MAX_INTERVAL_MS),
            (
                "settings.verification_interval_ms",
                settings.verification_interval_ms,
                1,
                MAX_INTERVAL_MS,
            ),
            (
                "settings.compaction_interval_ms",
                settings.compaction_interval_ms,
                0,
                MAX_INTERVAL_MS,
            ),
            ("settings.max_pending_bytes", settings.max_pending_bytes as u64, 1, u64::MAX),
            ("settings.max_link_buffer_bytes", settings.max_link_buffer_bytes as u64, 1, u64::MAX),
            (
                "settings.max_watch_buffer_bytes",
                settings.max_watch_buffer_bytes as u64,
                4 << 20,
                u64::MAX,
            ),
            ("settings.max_range_bytes", settings.max_range_bytes, 1, u64::MAX),
            ("settings.max_log_bytes", settings.max_log_bytes, 1, u64::MAX),
            ("settings.transfer_bytes_per_s", settings.transfer_bytes_per_s, 1, 1 << 40),
        ]
        .into_iter()
        .try_for_each(|(field, value, min, max)| {
            check_field((min..=max).contains(&value), field, || {
                format!("{value} must be from {min} to {max}")
            })
        })
    }
}

fn check_host_and_port(field: &'static str, address: &str) -> Result<(), ConfigError> {
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        (1..=MAX_NAME_SIZE).contains(&host.len())
            && !host.contains(['/', ' '])
            && port.parse::<u16>().is_ok_and(|port| port != 0)
    });
    check_field(is_valid, field, || format!("{address:?} must have the form HOST:PORT"))
}

fn check_field(
    condition: bool,
    field: &'static str,
    format_reason: impl FnOnce() -> String,
) -> Result<(), ConfigError> {
    if condition { Ok(()) } else { Err(ConfigError::Invalid { field, reason: format_reason() }) }
}

/// Checks that the default settings keep a node within `memory_limit_bytes`.
fn check_default_data_limit(memory_limit_bytes: u64) -> Result<(), ConfigError> {
    check_field(memory_limit_bytes >= MIN_MEMORY_LIMIT_BYTES, "settings.max_data_bytes", || {
        format!(
            "has no default, because the control group or machine limits the memory to {} MiB, \
             and the default settings need at least {} MiB. Raise that limit, or see \
             \"Minimum memory\" in docs/operate/memory.md",
            memory_limit_bytes >> 20,
            MIN_MEMORY_LIMIT_BYTES >> 20
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../deploy/node.toml");

    const REQUIRED_FIELDS: &str = "cluster_name = 'a'\nid = 1\nregion = 'r'\ndata_directory = 'd'";

    fn parse_with(lines: &str) -> Result<ServerConfig, ConfigError> {
        ServerConfig::parse(&format!("{REQUIRED_FIELDS}\n{lines}"))
    }

    #[test]
    fn errors_name_the_field() {
        for (lines, expected) in [
            ("settings.max_range_baklog = 1", "max_range_baklog"),
            ("limits.max_connections = 'many'", "max_connections"),
            ("limits.max_connections = 0", "limits.max_connections 0 must be from 1"),
            ("settings.failure_timeout_ms = 1", "settings.failure_timeout_ms 1"),
            ("listen.peer = '0.0.0.0:7003'", "advertise.peer is required"),
            ("seeds = [{ id = 2, address = 'host' }]", "seeds.address \"host\""),
            ("advertise.grpc = '::1:7000'", "advertise.grpc \"::1:7000\""),
            ("host = ''", "host \"\""),
        ] {
            let error = parse_with(lines).unwrap_err().to_string();
            assert!(error.contains(expected), "{lines}: {error}");
        }
    }

    #[test]
    fn public_listener_needs_tls_and_tokens() {
        let tls = "tls = { ca_file = 'a', certificate_file = 'b', key_file = 'c' }";
        let tokens = "token_file = 't'";
        let check = |lines: &str| parse_with(lines).unwrap().check_security();
        assert!(check("").is_ok());
        for lines in ["", tls, tokens] {
            let error = check(&format!("listen.resp = '0.0.0.0:7001'\n{lines}")).unwrap_err();
            assert!(error.to_string().starts_with("listen.resp 0.0.0.0:7001"), "{error}");
        }
        assert!(check(&format!("listen.resp = '0.0.0.0:7001'\n{tls}\n{tokens}")).is_ok());
    }

    #[test]
    fn host_is_never_guessed() {
        let get_host = |lines| parse_with(lines).unwrap().get_node_config().info.host;
        assert_eq!(["", "host = 'rack4'"].map(get_host), ["", "rack4"]);
    }

    #[test]
    fn explicit_data_limit_replaces_the_default() {
        let get_limit = |lines| parse_with(lines).unwrap().settings.max_data_bytes;
        assert_eq!(get_limit(""), machine::get_default_data_limit());
        assert_eq!(get_limit("settings.max_data_bytes = 5"), 5);
    }

    #[test]
    fn default_data_limit_needs_the_minimum_memory() {
        let get_data_limit = |lines, memory_limit_bytes| {
            let text = format!("{REQUIRED_FIELDS}\n{lines}");
            ServerConfig::parse_with_memory_limit(&text, memory_limit_bytes)
                .map(|config| config.settings.max_data_bytes)
        };
        let error = get_data_limit("", 512 << 20).unwrap_err().to_string();
        for expected in ["settings.max_data_bytes", "to 512 MiB", "at least 768 MiB"] {
            assert!(error.contains(expected), "{error}");
        }
        assert!(get_data_limit("", (768 << 20) - 1).is_err());
        assert_eq!(get_data_limit("", 768 << 20).unwrap(), 384 << 20);
        assert_eq!(get_data_limit("settings.max_data_bytes = 5", 512 << 20).unwrap(), 5);
    }

    #[test]
    fn minimum_memory_covers_the_fixed_terms_of_the_bound() {
        let config = ServerConfig::parse_with_memory_limit(REQUIRED_FIELDS, MIN_MEMORY_LIMIT_BYTES);
        let settings = config.unwrap().settings;
        let buffer_budget_bytes = settings.get_buffer_budget_bytes() as u64;
        assert!(10 * buffer_budget_bytes + 2 * settings.max_range_bytes <= MIN_MEMORY_LIMIT_BYTES);
    }

    /// In the example, `#name = value` shows a default and `# text` is a comment.
    #[test]
    fn example_shows_the_real_defaults() {
        let uncomment = |line: &'static str| match line.strip_prefix('#') {
            Some(setting) if setting.starts_with(char::is_alphabetic) => setting,
            _ => line,
        };
        let uncommented = EXAMPLE.lines().map(uncomment).collect::<Vec<_>>().join("\n");
        let config = ServerConfig::parse(EXAMPLE).unwrap();
        assert_eq!(ServerConfig::parse(&uncommented).unwrap(), config);
        assert!(config.check_security().is_ok());
    }
}
