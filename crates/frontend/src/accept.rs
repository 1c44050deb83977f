//! Accepts the connections of every frontend, and refuses those that it cannot serve.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use epochkv_platform::Interface;
use epochkv_platform::descriptor_budget::DescriptorBudget;
use epochkv_platform::security::Tls;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use super::connection_shares::ConnectionShares;
use super::connection_table::{
    ConnectionLimitError, ConnectionTable, ExcessConnection, RegularConnection, SlotClaim,
};
use super::{ConnectionActivity, plaintext};
use crate::{ClientConnection, FrontendContext};

/// The time that a client has for the TLS handshake, and for reading a refusal.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// The pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The first byte that a TLS client sends: the content type of a handshake record.
const TLS_HANDSHAKE_TYPE: u8 = 22;

impl FrontendContext {
    /// Accepts connections, and runs `serve_connection` on each in its own task.
    ///
    /// A connection counts towards [`epochkv_platform::Limits::max_connections`] until its future ends. One above the limit
    /// replaces a provisional connection, or else gets a refusal in the protocol of `interface`. On a node with tokens, a
    /// gRPC or Redis client gets that at its first request, unless the request has the admin role.
    ///
    /// The Redis listener closes at the shutdown, and the gRPC listener at the end of the handover.
    pub async fn accept_connections<F>(
        &self,
        listener: TcpListener,
        interface: Interface,
        serve_connection: impl Fn(ClientConnection, SocketAddr, ConnectionActivity) -> F
        + Clone
        + Send
        + 'static,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let silence_timeout = Duration::from_millis(self.limits.first_message_timeout_ms);
        let (mut connections, mut refusals) = <(ConnectionTable, ConnectionTable)>::default();
        let shares = ConnectionShares::default();
        // The admins' connections use the descriptors of refusals.
        let admin_slots =
            Arc::new(Semaphore::new(DescriptorBudget::read_current().get_max_refusal_count() / 2));
        let stop = match interface {
            Interface::Resp => self.shutdown.clone(),
            Interface::Grpc => self.handover_end.clone(),
            Interface::Http => <_>::default(),
        };
        while let Some((socket, address)) = stop.run_until_cancelled(accept_socket(&listener)).await
        {
            let budget = DescriptorBudget::read_current();
            let max_connections = self.limits.max_connections.min(budget.get_max_client_count());
            let has_slot = connections.free_slot(max_connections).await;
            if !has_slot {
                self.node.get_request_metrics().record_excess_connection();
            }
            if !has_slot && !refusals.free_slot(budget.get_max_refusal_count()).await {
                continue;
            }
            let handshake = start_session(socket, interface, self.tls.as_ref());
            let limit_error = ConnectionLimitError { max_connections, is_client_share: false };
            let has_admin_slot = interface != Interface::Http
                && self.authenticator.is_enabled()
                && admin_slots.available_permits() > 0;
            if has_slot || has_admin_slot {
                let claim = match has_slot {
                    true => SlotClaim::Regular(RegularConnection {
                        address: address.ip(),
                        max_connections,
                        shares: shares.clone(),
                        node: self.node.clone(),
                        slot: <_>::default(),
                    }),
                    false => {
                        SlotClaim::Excess(ExcessConnection::new(limit_error, admin_slots.clone()))
                    }
                };
                let (table, timeout) = match has_slot {
                    true => (&mut connections, silence_timeout),
                    false => (&mut refusals, HANDSHAKE_TIMEOUT),
                };
                let serve_connection = serve_connection.clone();
                table.spawn_connection(timeout, Some(claim), async move |activity| {
                    let session =
                        async { refuse_unexpected_tls(handshake.await?, interface).await };
                    match session.await {
                        Ok(connection) => serve_connection(connection, address, activity).await,
                        Err(error) => tracing::debug!(%address, %error, "client handshake failed"),
                    }
                });
            } else {
                refusals.spawn_connection(HANDSHAKE_TIMEOUT, None, async move |_| {
                    let bytes = encode_limit_refusal(interface, limit_error);
                    let result = async { send_refusal(handshake.await?, &bytes).await }.await;
                    tracing::debug!(%address, ?result, "refused a connection above the limit");
                });
            }
            // A request that has already arrived confirms its connection before later connections can replace it.
            tokio::task::yield_now().await;
        }
    }
}

/// Sets the options of `socket`, and makes the handshake if the node has `tls`.
pub fn start_session(
    socket: TcpStream,
    interface: Interface,
    tls: Option<&Tls>,
) -> impl Future<Output = io::Result<ClientConnection>> + use<> {
    let acceptor = tls.map(|tls| tls.get_acceptor(interface));
    async move {
        socket.set_nodelay(true)?;
        socket2::SockRef::from(&socket)
            .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(Duration::from_secs(60)))?;
        let Some(acceptor) = acceptor else { return Ok(Either::Left(socket)) };
        tokio::time::timeout(HANDSHAKE_TIMEOUT, accept_tls(socket, acceptor, interface)).await?
    }
}

/// Returns the next connection for which a file descriptor is available.
pub async fn accept_socket(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        let check_descriptor = |accepted: (TcpStream, SocketAddr)| {
            DescriptorBudget::read_current().check_socket(&accepted.0).map(|()| accepted)
        };
        match listener.accept().await.and_then(check_descriptor) {
            Ok(accepted) => return accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Refuses a TLS client on a plaintext connection. The Redis decoder would wait for a line's end, and the client for
/// a handshake.
async fn refuse_unexpected_tls(
    connection: ClientConnection,
    interface: Interface,
) -> io::Result<ClientConnection> {
    let mut first_byte = [0];
    if let (Either::Left(socket), Interface::Resp) = (&connection, interface)
        && socket.peek(&mut first_byte).await? > 0
        && first_byte == [TLS_HANDSHAKE_TYPE]
    {
        send_refusal(connection, b"-ERR the node has no TLS, and the client connected with it\r\n")
            .await?;
        return Err(io::Error::other("the client connected with TLS"));
    }
    Ok(connection)
}

/// Makes the TLS handshake. A plaintext client could not decode a TLS alert, so it gets a refusal
/// in the protocol of `interface` instead.
async fn accept_tls(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    interface: Interface,
) -> io::Result<ClientConnection> {
    let mut first_byte = [0];
    if socket.peek(&mut first_byte).await? == 0 || first_byte == [TLS_HANDSHAKE_TYPE] {
        return Ok(Either::Right(Box::new(acceptor.accept(socket).await?)));
    }
    match interface {
        Interface::Grpc => plaintext::refuse_plaintext_calls(socket).await?,
        Interface::Resp => {
            let reply = "-ERR the node requires TLS, and the client connected without it; \
                pass --tls --cacert FILE to redis-cli\r\n";
            send_refusal(socket, reply.as_bytes()).await?;
        }
        Interface::Http => {
            let response =
                encode_http_error("400 Bad Request", "the node requires TLS; use https://");
            send_refusal(socket, &response).await?;
        }
    }
    Err(io::Error::other("the client connected without TLS"))
}

/// Encodes the refusal of a connection above the limit.
fn encode_limit_refusal(interface: Interface, error: ConnectionLimitError) -> Vec<u8> {
    let reason = error.to_string();
    match interface {
        Interface::Grpc => {
            // An empty HTTP/2 SETTINGS frame, then GOAWAY with stream 0 and ENHANCE_YOUR_CALM.
            let settings = [0, 0, 0, 4, 0, 0, 0, 0, 0];
            let header = [0, 0, 8 + reason.len() as u8, 7, 0, 0, 0, 0, 0];
            [&settings[..], &header, &[0, 0, 0, 0, 0, 0, 0, 11], reason.as_bytes()].concat()
        }
        Interface::Resp => format!("-{}\r\n", error.format_redis_error()).into(),
        Interface::Http => encode_http_error("503 Service Unavailable", &reason),
    }
}

fn encode_http_error(status: &str, reason: &str) -> Vec<u8> {
    format!(
        "HTTP/1.1 {status}\r\nconnection: close\r\n\
         content-type: text/plain\r\ncontent-length: {}\r\n\r\n{reason}",
        reason.len()
    )
    .into()
}

async fn send_refusal(
    mut connection: impl AsyncRead + AsyncWrite + Unpin,
    refusal: &[u8],
) -> io::Result<()> {
    connection.write_all(refusal).await?;
    connection.shutdown().await?;
    // Closing a socket with unread input resets it, and the client could lose the refusal.
    tokio::io::copy(&mut connection, &mut tokio::io::sink()).await.map(drop)
}
