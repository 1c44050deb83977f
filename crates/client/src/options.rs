//! The settings of a client.

use std::{fmt, path::PathBuf, time::Duration};

use crate::Refusal;

/// Where the cluster is, and how to talk to it.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The `host:port` of one or more gRPC listeners. The client learns the other nodes from them,
    /// and falls back to them when those are unreachable.
    pub endpoints: Vec<String>,
    /// The cluster to use. The nodes of any other are skipped. With `None`, the client takes that of a
    /// majority of the endpoints, or else the one on which all reachable endpoints agree.
    pub cluster_id: Option<u64>,
    /// The nodes' `cluster_name`, which distinguishes a cluster from its copies. With `None`, the endpoints decide it
    /// like `cluster_id`. An empty name matches every node.
    pub cluster_name: Option<String>,
    /// The region whose nodes take the requests; `None` for that of the first endpoint, or, if no node
    /// advertises that address, of the first endpoint to answer.
    pub region: Option<String>,
    /// `None` for plaintext.
    pub tls: Option<TlsOptions>,
    /// The bearer token.
    pub token: Option<Token>,
    /// The time after which a request fails, retries included.
    pub timeout: Duration,
    /// The time without an answer after which a request is also sent through another node.
    pub hedge_delay: Duration,
    /// The least time between two batches to a node from 256 requests in flight, and half of it from
    /// 8,192. A longer time saves CPU on both sides. With fewer in flight, each is sent at once.
    pub linger: Duration,
    /// The count of unfinished requests above which new ones are refused as overloaded.
    pub max_in_flight: usize,
    /// Whether requests are refused at once under lasting overload, instead of being retried until
    /// `timeout`. Turn it off only if the caller limits its own requests in flight.
    pub sheds_load: bool,
}

impl ClientOptions {
    /// Returns the default options with these endpoints.
    pub fn new(endpoints: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { endpoints: endpoints.into_iter().map(Into::into).collect(), ..Self::default() }
    }

    /// Refuses an endpoint that is not `HOST:PORT`.
    pub(crate) fn check_endpoints(&self) -> Result<(), Refusal> {
        self.endpoints.iter().try_for_each(|endpoint| {
            parse_endpoint(endpoint).map(drop).map_err(|reason| {
                Refusal::invalid(format!("endpoint {endpoint:?} is invalid: {reason}"))
            })
        })
    }
}

/// Returns `text` if it is `HOST:PORT`. A URL would be resolved as a host name, and a missing port would mean port 80.
pub fn parse_endpoint(text: &str) -> Result<String, &'static str> {
    let is_host = |host: &str| match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'))
    {
        Some(ipv6_address) => ipv6_address.contains(':'),
        None => !host.is_empty() && !host.contains([':', '/', ',', '@', ' ']),
    };
    match text.rsplit_once(':') {
        Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err("expected HOST:PORT without a scheme, for example 127.0.0.1:7000"),
    }
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            endpoints: Vec::new(),
            cluster_id: None,
            cluster_name: None,
            region: None,
            tls: None,
            token: None,
            timeout: Duration::from_secs(10),
            hedge_delay: Duration::from_secs(1),
            linger: Duration::from_millis(1),
            max_in_flight: 1_000_000,
            sheds_load: true,
        }
    }
}

/// How to verify the nodes' certificates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TlsOptions {
    /// The PEM file of the certificate authority.
    pub ca_file: PathBuf,
    /// The name that the certificates must have; `None` for the host of each address.
    pub server_name: Option<String>,
}

/// A bearer token, which `Debug` does not print.
#[derive(Clone, PartialEq, Eq)]
pub struct Token(pub(crate) String);

impl<T: Into<String>> From<T> for Token {
    fn from(secret: T) -> Self {
        Self(secret.into())
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(redacted)")
    }
}
