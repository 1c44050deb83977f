//! A gRPC proxy that keeps its clients' directories stale.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use h2::{RecvStream, SendStream};
use tokio::net::{TcpListener, TcpStream};

/// Forwards every call to one node, until the runtime ends.
pub struct DirectoryProxy {
    pub address: String,
    is_stalled: Arc<AtomicBool>,
}

impl DirectoryProxy {
    pub async fn start(node_address: String) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let proxy = Self { address, is_stalled: Arc::default() };
        let is_stalled = proxy.is_stalled.clone();
        tokio::spawn(async move {
            while let Ok((client_socket, _)) = listener.accept().await {
                let node_socket = TcpStream::connect(&node_address).await.unwrap();
                tokio::spawn(forward_calls(client_socket, node_socket, is_stalled.clone()));
            }
        });
        proxy
    }

    /// Leaves every later `GetDirectory` call unanswered.
    pub fn stall_directory_calls(&self) {
        self.is_stalled.store(true, Ordering::SeqCst);
    }
}

async fn forward_calls(
    client_socket: TcpStream,
    node_socket: TcpStream,
    is_stalled: Arc<AtomicBool>,
) -> Result<(), h2::Error> {
    let (mut node, node_connection) = h2::client::handshake(node_socket).await?;
    tokio::spawn(node_connection);
    let mut client_connection = h2::server::handshake(client_socket).await?;
    // Dropping a call would reset its stream.
    let mut stalled_calls = Vec::new();
    while let Some((request, mut responder)) = client_connection.accept().await.transpose()? {
        if request.uri().path().ends_with("/GetDirectory") && is_stalled.load(Ordering::SeqCst) {
            stalled_calls.push((request, responder));
            continue;
        }
        let mut request_body = None;
        let head = request.map(|body| request_body = Some(body));
        node = node.ready().await?;
        let (response, request_sink) = node.send_request(head, false)?;
        tokio::spawn(forward_body(request_body.unwrap(), request_sink));
        tokio::spawn(async move {
            let mut response_body = None;
            let head = response.await?.map(|body| response_body = Some(body));
            forward_body(response_body.unwrap(), responder.send_response(head, false)?).await
        });
    }
    Ok(())
}

async fn forward_body(mut body: RecvStream, mut sink: SendStream<Bytes>) -> Result<(), h2::Error> {
    while let Some(data) = body.data().await.transpose()? {
        body.flow_control().release_capacity(data.len())?;
        sink.send_data(data, false)?;
    }
    match body.trailers().await? {
        Some(trailers) => sink.send_trailers(trailers),
        None => sink.send_data(Bytes::new(), true),
    }
}
