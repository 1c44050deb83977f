//! Connections with TLS and credentials, and failover of unary calls between endpoints.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until};
use tonic::{
    Status,
    metadata::{Ascii, MetadataValue},
    service::{Interceptor, interceptor::InterceptedService},
    transport::{Certificate, Channel, ClientTlsConfig, Endpoint},
};
use tower::ServiceExt;

use crate::cluster_identity::{AnyCluster, ClusterIdentity};
use crate::request_clock::RequestClock;
use crate::socket_monitor::SocketMonitor;
use crate::{ClientOptions, Error, Refusal, RefusalReason, TlsOptions, proto};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The silence after which a ping is sent, and the time for its answer. Their sum is below the default
/// [`ClientOptions::timeout`], so a request outlives a connection that the network has dropped without a reset.
pub(crate) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
pub(crate) const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for the answer to a ping on a connection with a [`SocketMonitor`].
const MONITORED_KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(60);
/// The HTTP/2 flow-control window, sized for a link between regions.
const WINDOW_SIZE: u32 = 8 << 20;
/// Only a complete frame shows that a connection is not silent, so one must be short on a slow link too.
const MAX_FRAME_SIZE: u32 = 64 << 10;
/// The largest message of gRPC. The range list of a large cluster is one message, and a lower limit would lock clients out.
pub(crate) const MAX_RESPONSE_SIZE: usize = u32::MAX as usize;
/// The delay between two rounds over all endpoints.
const ROUND_DELAY: Duration = Duration::from_millis(200);
/// The upper bound of the options' durations, so that `Duration::MAX` overflows no `Instant`.
const MAX_DURATION: Duration = Duration::from_secs(365 * 86_400);

/// A connection whose calls carry the credentials.
pub(crate) type Connection = InterceptedService<Channel, Credentials>;

/// The metadata of every call.
#[derive(Clone, Default)]
pub(crate) struct Credentials {
    authorization: Option<MetadataValue<Ascii>>,
    identity: ClusterIdentity,
    /// The ID that calls carry until one is pinned.
    default_cluster_id: Option<u64>,
}

impl Interceptor for Credentials {
    fn call(&mut self, mut request: tonic::Request<()>) -> Result<tonic::Request<()>, Status> {
        if let Some(authorization) = &self.authorization {
            request.metadata_mut().insert("authorization", authorization.clone());
        }
        if let Some(cluster_id) = self.identity.get_cluster_id().or(self.default_cluster_id)
            && request.extensions().get::<AnyCluster>().is_none()
        {
            request.metadata_mut().insert(proto::CLUSTER_ID_METADATA_KEY, cluster_id.into());
        }
        if let Some(name) = self.identity.get_cluster_name().filter(|name| !name.is_empty()) {
            let name = MetadataValue::from_bytes(name.as_bytes());
            request.metadata_mut().insert_bin(proto::CLUSTER_NAME_METADATA_KEY, name);
        }
        Ok(request)
    }
}

/// Opens connections according to the [`ClientOptions`].
#[derive(Clone)]
pub(crate) struct Connector {
    pub(crate) clock: RequestClock,
    pub(crate) options: Arc<ClientOptions>,
    tls: Option<Arc<ClientTlsConfig>>,
    credentials: Credentials,
}

impl Connector {
    pub(crate) fn new(mut options: ClientOptions) -> Result<Self, Refusal> {
        for duration in [&mut options.timeout, &mut options.hedge_delay, &mut options.linger] {
            *duration = MAX_DURATION.min(*duration);
        }
        let identity = ClusterIdentity::new(&options);
        let mut credentials = Credentials { identity, ..Credentials::default() };
        if let Some(token) = &options.token {
            let mut value = MetadataValue::try_from(format!("Bearer {}", token.0))
                .map_err(|_| Refusal::invalid("token contains a control character"))?;
            value.set_sensitive(true);
            credentials.authorization = Some(value);
        }
        let tls = options.tls.as_ref().map(load_tls_config).transpose()?.map(Arc::new);
        Ok(Self { options: Arc::new(options), tls, credentials, clock: RequestClock::default() })
    }

    pub(crate) fn get_identity(&self) -> &ClusterIdentity {
        &self.credentials.identity
    }

    /// Returns a connector whose calls every node refuses until a cluster is pinned. No cluster has ID 0.
    pub(crate) fn require_identity(mut self) -> Self {
        self.credentials.default_cluster_id = Some(0);
        self
    }

    pub(crate) async fn connect(&self, address: &str) -> Result<Connection, Refusal> {
        self.connect_with_windows(address, (WINDOW_SIZE, WINDOW_SIZE)).await
    }

    /// Like [`Self::connect`], with the HTTP/2 flow-control windows of each stream and of the connection.
    pub(crate) async fn connect_with_windows(
        &self,
        address: &str,
        (stream_size, connection_size): (u32, u32),
    ) -> Result<Connection, Refusal> {
        let channel = self
            .create_endpoint(address)?
            .initial_stream_window_size(stream_size)
            .initial_connection_window_size(connection_size)
            .connect()
            .await
            .map_err(|error| self.convert_connect_error(address, &error))?;
        Ok(InterceptedService::new(channel, self.credentials.clone()))
    }

    /// Like [`Self::connect`], for a caller that keeps a call open, and drops the connection at the timeout of `monitor`.
    pub(crate) async fn connect_with_monitor(
        &self,
        address: &str,
        monitor: SocketMonitor,
    ) -> Result<Connection, Refusal> {
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let wrap_socket = move |socket: TokioIo<TcpStream>| {
            TokioIo::new(monitor.wrap_socket(socket.into_inner()))
        };
        let channel = self
            .create_endpoint(address)?
            .initial_stream_window_size(WINDOW_SIZE)
            .initial_connection_window_size(WINDOW_SIZE)
            .keep_alive_timeout(MONITORED_KEEPALIVE_TIMEOUT)
            .connect_with_connector(connector.map_response(wrap_socket))
            .await
            .map_err(|error| self.convert_connect_error(address, &error))?;
        Ok(InterceptedService::new(channel, self.credentials.clone()))
    }

    fn convert_connect_error(&self, address: &str, error: &tonic::transport::Error) -> Refusal {
        let cause = find_cause(error).to_string();
        // rustls names this when the answer to its handshake is not a TLS record.
        if !cause.contains("InvalidContentType") {
            return Refusal::new(
                RefusalReason::Unavailable,
                format!("cannot connect to {address}: {cause}"),
            );
        }
        // A client that knows the cluster's ID has reached another node with TLS, so it should fail over.
        let reason = match self.credentials.identity.get_cluster_id() {
            Some(_) => RefusalReason::Unavailable,
            None => RefusalReason::Unauthenticated,
        };
        let message = format!(
            "{address} has no TLS, and the client connected with it; omit --ca-file, or ca_file in \
             a client library"
        );
        Refusal::new(reason, message)
    }

    fn create_endpoint(&self, address: &str) -> Result<Endpoint, Refusal> {
        let convert_error = |error: tonic::transport::Error| {
            Refusal::invalid(format!("endpoint {address:?} is invalid: {}", find_cause(&error)))
        };
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        let endpoint = Endpoint::from_shared(format!("{scheme}://{address}"))
            .map_err(convert_error)?
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_TIMEOUT)
            .max_frame_size(MAX_FRAME_SIZE);
        match &self.tls {
            Some(tls) => endpoint.tls_config(ClientTlsConfig::clone(tls)).map_err(convert_error),
            None => Ok(endpoint),
        }
    }
}

fn load_tls_config(options: &TlsOptions) -> Result<ClientTlsConfig, Refusal> {
    let pem = std::fs::read(&options.ca_file).map_err(|error| {
        Refusal::invalid(format!("cannot read ca_file {}: {error}", options.ca_file.display()))
    })?;
    // `Endpoint::connect_timeout` ends with the TCP handshake. Without this timeout, a machine that
    // loses power during the TLS handshake blocks the channel's reconnection permanently.
    let config =
        ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem)).timeout(CONNECT_TIMEOUT);
    Ok(match &options.server_name {
        Some(server_name) => config.domain_name(server_name),
        None => config,
    })
}

fn find_cause(mut error: &dyn std::error::Error) -> &dyn std::error::Error {
    while let Some(source) = error.source() {
        error = source;
    }
    error
}

/// Makes an idempotent call through one endpoint after another, starting at `first_index`, until
/// one has a result. A silent endpoint's call stays open while the next one starts. The outcome is
/// unknown if any attempt's is. Returns the index of the endpoint that answered.
pub(crate) async fn call_with_failover<T, F: Future<Output = Result<T, Error>>>(
    options: &ClientOptions,
    first_index: usize,
    deadline: Instant,
    call: impl Fn(usize) -> F,
) -> Result<(usize, T), Error> {
    let endpoint_count = options.endpoints.len();
    if endpoint_count == 0 {
        return Err(Refusal::invalid("endpoints is empty").into());
    }
    let mut next_attempt_at = Instant::now();
    let mut attempts = FuturesUnordered::new();
    let (mut attempt_count, mut is_unknown) = (0, false);
    let mut last_error = Error::unknown(format!("no answer within timeout {:?}", options.timeout));
    while last_error.is_retryable() {
        tokio::select! {
            biased;
            Some((index, outcome)) = attempts.next() => {
                match outcome {
                    Ok(result) => return Ok((index, result)),
                    Err(error) => last_error = error,
                }
                is_unknown |= matches!(last_error, Error::Unknown { .. });
                let ends_round = attempt_count % endpoint_count == 0;
                next_attempt_at = Instant::now() + ROUND_DELAY * u32::from(ends_round);
            }
            () = sleep_until(deadline) => break,
            () = wait_until(next_attempt_at) => {
                let index = (first_index + attempt_count) % endpoint_count;
                let attempt = call(index);
                attempts.push(async move { (index, attempt.await) });
                attempt_count += 1;
                // In the first round the open attempts grow exponentially, so that it passes whole silent regions.
                let divisor = if attempt_count < endpoint_count { attempts.len() as u32 } else { 1 };
                next_attempt_at = Instant::now() + options.hedge_delay / divisor;
            }
        }
    }
    let is_unknown = is_unknown || !attempts.is_empty();
    Err(if is_unknown { last_error.into_unknown(Default::default()) } else { last_error })
}

/// Sleeps until `instant`, and skips the timer's granularity if that is in the past.
async fn wait_until(instant: Instant) {
    if instant > Instant::now() {
        sleep_until(instant).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connect_fails_if_the_tls_handshake_gets_no_answer() {
        // The kernel completes the TCP handshake, and nothing reads the socket.
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let tls = Some(TlsOptions { ca_file: "/dev/null".into(), server_name: None });
        let connector = Connector::new(ClientOptions { tls, ..ClientOptions::default() }).unwrap();
        let outcome = tokio::time::timeout(20 * CONNECT_TIMEOUT, connector.connect(&address)).await;
        let refusal = outcome.expect("the handshake has no timeout").err().unwrap();
        assert_eq!(refusal.reason, RefusalReason::Unavailable);
    }
}
