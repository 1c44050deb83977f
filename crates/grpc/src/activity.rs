//! Reports what a gRPC client has sent to the connection table.

use epochkv_client::{Refusal, RefusalReason};
use epochkv_frontend::{ClientConnection, ConnectionActivity};
use epochkv_platform::Authenticator;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::InspectReader;
use tonic::codegen::http::HeaderMap;
use tonic::codegen::http::header::AUTHORIZATION;

use super::access::parse_bearer_token;

/// The size of the HTTP/2 client preface. From then on, the connection's pings detect a silent client.
const PREFACE_SIZE: usize = 24;

pub struct ActivityMonitor {
    activity: ConnectionActivity,
    authenticator: Authenticator,
}

impl ActivityMonitor {
    pub fn new(activity: ConnectionActivity, authenticator: Authenticator) -> Self {
        Self { activity, authenticator }
    }

    /// Counts the preface as a message, so that a pooled channel that has made no call stays open.
    pub fn watch_preface(
        &self,
        socket: ClientConnection,
    ) -> impl AsyncRead + AsyncWrite + Unpin + use<> {
        let (activity, mut received_size) = (self.activity.clone(), 0);
        InspectReader::new(socket, move |bytes| {
            received_size += bytes.len();
            if received_size >= PREFACE_SIZE {
                activity.record_message();
            }
        })
    }

    /// Refuses a call on a connection above the limit, unless it has the admin role.
    pub fn record_call(&self, headers: &HeaderMap) -> Result<(), Refusal> {
        let result = self.activity.record_request(|| {
            let header = headers.get(AUTHORIZATION);
            let token = header.and_then(|header| parse_bearer_token(header.as_bytes()));
            self.authenticator.find_grant(token).ok().map(|grant| grant.get_role())
        });
        result.map_err(|error| Refusal::new(RefusalReason::Unavailable, error.to_string()))
    }
}
