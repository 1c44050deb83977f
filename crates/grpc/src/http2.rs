//! Serves the calls of one HTTP/2 connection.
//!
//! It uses h2 without hyper, which returns flow-control credit for each frame that it reads. See [`CallInput`].

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochkv_frontend::Placement;
use epochkv_runtime::ClientMemory;
use h2::server::{Builder, SendResponse};
use h2::{Ping, PingPong, Reason, SendStream};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;
use tokio_util::io::InspectReader;
use tokio_util::sync::CancellationToken;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http;

use super::call_input::CallInput;
use super::deadline::{CallDeadline, create_deadline_status};
use super::{
    CONNECTION_WINDOW_SIZE, KEEPALIVE_INTERVAL, MAX_CALLS_PER_CONNECTION, MAX_FRAME_SIZE,
    STREAM_WINDOW_SIZE,
};

const MAX_HEADER_LIST_SIZE: u32 = 16 << 10;
/// The unsent bytes of a call above which no further frame of its response is taken.
const MAX_SEND_BUFFER_SIZE: usize = 400 << 10;

/// The most calls that a client has cancelled before their acceptance. It exceeds the count that fits into the input
/// between two yields of the socket, which bounds them already.
const MAX_UNACCEPTED_RESET_COUNT: usize = 8 * MAX_CALLS_PER_CONNECTION as usize;

/// An extension of a response that its client can resume. The stream is reset if the client stops reading it while this
/// account lacks room, because the other streams of the connection would otherwise wait forever.
#[derive(Clone)]
pub struct ResetOnStall(pub ClientMemory);

/// Why a connection has ended early.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error(transparent)]
    Protocol(#[from] h2::Error),
    #[error("the client answered no ping in {0:?}")]
    PingTimeout(Duration),
}

/// Runs the future of `serve_call` for each call in its own task. After `shutdown` it only finishes the open calls.
pub async fn serve_calls<F: Future<Output = http::Response<Body>> + Send + 'static>(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    placement: Placement,
    shutdown: CancellationToken,
    serve_call: impl Fn(http::Request<CallInput>) -> F,
) -> Result<(), ConnectionError> {
    let last_read_at = Mutex::new(Instant::now());
    let socket = InspectReader::new(socket, |_| *last_read_at.lock() = Instant::now());
    let handshake = Builder::new()
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .max_pending_accept_reset_streams(MAX_UNACCEPTED_RESET_COUNT)
        .initial_connection_window_size(CONNECTION_WINDOW_SIZE)
        .initial_window_size(STREAM_WINDOW_SIZE)
        .max_frame_size(MAX_FRAME_SIZE)
        .max_header_list_size(MAX_HEADER_LIST_SIZE)
        .max_send_buffer_size(MAX_SEND_BUFFER_SIZE)
        .handshake::<_, Bytes>(socket);
    let Some(connection) = shutdown.run_until_cancelled(handshake).await else { return Ok(()) };
    let mut connection = connection?;
    let pings = connection.ping_pong().expect("the handle is taken once");
    let mut keepalive = pin!(send_pings(pings, &last_read_at));
    let (mut shutdown, mut is_closing) = (pin!(shutdown.cancelled()), false);
    loop {
        tokio::select! {
            biased;
            () = &mut shutdown, if !is_closing => {
                connection.graceful_shutdown();
                is_closing = true;
            }
            call = connection.accept() => {
                let Some((mut request, mut responder)) = call.transpose()? else { return Ok(()) };
                let deadline = match CallDeadline::from_headers(request.headers()) {
                    Ok(deadline) => deadline,
                    Err(refusal) => {
                        let _ = responder.send_response(Status::from(refusal).into_http(), true);
                        continue;
                    }
                };
                request.extensions_mut().insert(deadline);
                let response = Box::pin(serve_call(request.map(CallInput::new)));
                placement.spawn_task(async move {
                    if let Err(error) = send_response(response, responder, deadline).await {
                        tracing::debug!(%error, "gRPC call failed");
                    }
                });
            }
            error = &mut keepalive => return Err(error),
        }
    }
}

/// Pings the client whenever it has been silent, until it sends nothing after a ping.
async fn send_pings(mut pings: PingPong, last_read_at: &Mutex<Instant>) -> ConnectionError {
    let wait_for_silence = async |since: Instant| loop {
        let deadline = since.max(*last_read_at.lock()) + KEEPALIVE_INTERVAL;
        if deadline <= Instant::now() {
            break;
        }
        tokio::time::sleep_until(deadline).await;
    };
    loop {
        wait_for_silence(Instant::now()).await;
        tokio::select! {
            biased;
            pong = pings.ping(Ping::opaque()) => if let Err(error) = pong {
                return error.into();
            },
            () = wait_for_silence(Instant::now()) => return ConnectionError::PingTimeout(KEEPALIVE_INTERVAL),
        }
    }
}

/// Sends the result of `response`. A reset of the stream, or `deadline`, drops the future or its body.
async fn send_response(
    response: impl Future<Output = http::Response<Body>>,
    mut responder: SendResponse<Bytes>,
    deadline: CallDeadline,
) -> Result<(), h2::Error> {
    let (mut head, body) = tokio::select! {
        biased;
        response = deadline.run_future(response) => {
            response.unwrap_or_else(|| create_deadline_status().into_http()).into_parts()
        }
        reason = poll_fn(|context| responder.poll_reset(context)) => return Err(reason?.into()),
    };
    let (is_empty, reset_on_stall) = (body.is_end_stream(), head.extensions.remove());
    let mut stream = responder.send_response(http::Response::from_parts(head, ()), is_empty)?;
    if is_empty {
        return Ok(());
    }
    if let Some(result) = deadline.run_future(send_body(body, &mut stream, reset_on_stall)).await {
        return result;
    }
    let mut trailers = http::HeaderMap::new();
    create_deadline_status().add_header(&mut trailers).map_err(|_| Reason::INTERNAL_ERROR)?;
    stream.send_trailers(trailers)
}

async fn send_body(
    mut body: Body,
    stream: &mut SendStream<Bytes>,
    reset_on_stall: Option<ResetOnStall>,
) -> Result<(), h2::Error> {
    loop {
        let frame = tokio::select! {
            biased;
            reason = poll_fn(|context| stream.poll_reset(context)) => return Err(reason?.into()),
            frame = body.frame() => frame,
        };
        let Some(frame) = frame else { return stream.send_data(Bytes::new(), true) };
        let Ok(frame) = frame else {
            stream.send_reset(Reason::INTERNAL_ERROR);
            return Err(Reason::INTERNAL_ERROR.into());
        };
        match frame.into_data() {
            Ok(data) => match &reset_on_stall {
                Some(ResetOnStall(memory)) => send_within_window(data, stream, memory).await?,
                None => {
                    wait_for_capacity(stream, 1).await?;
                    stream.send_data(data, false)?;
                }
            },
            Err(frame) => return stream.send_trailers(frame.into_trailers().unwrap_or_default()),
        }
    }
}

/// A slice of a frame. It holds `_reference` until the socket has taken it.
struct BufferedSlice {
    data: Bytes,
    _reference: Arc<()>,
}

impl AsRef<[u8]> for BufferedSlice {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Sends `data` in slices that fit the client's window, and implements [`ResetOnStall`].
///
/// A slice that waits for the socket indicates a slow link, and no stalled stream.
async fn send_within_window(
    mut data: Bytes,
    stream: &mut SendStream<Bytes>,
    memory: &ClientMemory,
) -> Result<(), h2::Error> {
    let reference = Arc::new(());
    while !data.is_empty() {
        tokio::select! {
            biased;
            result = wait_for_capacity(stream, data.len()) => result?,
            () = memory.wait_for_stalled_stream(|| Arc::strong_count(&reference) == 1) => {
                // The gRPC protocol maps this code to `UNAVAILABLE`.
                stream.send_reset(Reason::REFUSED_STREAM);
                return Err(Reason::REFUSED_STREAM.into());
            }
        }
        let data = data.split_to(stream.capacity().min(data.len()));
        let slice = BufferedSlice { data, _reference: reference.clone() };
        stream.send_data(Bytes::from_owner(slice), false)?;
    }
    Ok(())
}

/// Requests `size` bytes of the client's window and of the send buffer, and waits for the first. h2 buffers any excess.
async fn wait_for_capacity(stream: &mut SendStream<Bytes>, size: usize) -> Result<(), h2::Error> {
    stream.reserve_capacity(size);
    while stream.capacity() == 0 {
        poll_fn(|context| stream.poll_capacity(context)).await.ok_or(Reason::CANCEL)??;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use epochkv_frontend::FrontendThreads;

    use super::super::YieldingSocket;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn calls_that_are_cancelled_before_their_acceptance_leave_the_connection_open() {
        let (client_socket, server_socket) = tokio::io::duplex(16 << 20);
        let (mut client, client_connection) = h2::client::handshake(client_socket).await.unwrap();
        tokio::spawn(client_connection);
        let create_request = || http::Request::post("http://node/").body(()).unwrap();
        for _ in 0..2 * MAX_UNACCEPTED_RESET_COUNT {
            client = client.ready().await.unwrap();
            let (_response, mut stream) = client.send_request(create_request(), false).unwrap();
            // The paused clock advances once the client has written its frame.
            tokio::time::sleep(Duration::from_millis(1)).await;
            stream.send_reset(Reason::CANCEL);
        }
        let (response, _) = client.send_request(create_request(), true).unwrap();
        tokio::spawn(serve_calls(
            YieldingSocket::new(server_socket),
            FrontendThreads::new(1).create_placement(),
            CancellationToken::new(),
            |_| async { http::Response::new(Body::empty()) },
        ));
        assert_eq!(response.await.unwrap().status(), http::StatusCode::OK);
    }

    #[tokio::test(start_paused = true)]
    async fn connection_ends_only_when_the_client_stops_answering_pings() {
        let (client_socket, server_socket) = tokio::io::duplex(1 << 16);
        let (_client, client_connection) = h2::client::handshake(client_socket).await.unwrap();
        let mut connection = h2::server::handshake(server_socket).await.unwrap();
        let (pings, last_read_at) = (connection.ping_pong().unwrap(), Mutex::new(Instant::now()));
        tokio::spawn(async move { connection.accept().await.is_some() });
        let (mut client_connection, mut keepalive) =
            (pin!(client_connection), pin!(send_pings(pings, &last_read_at)));
        tokio::select! {
            result = &mut client_connection => panic!("the client has ended: {result:?}"),
            error = &mut keepalive => panic!("the pings have ended: {error}"),
            () = tokio::time::sleep(KEEPALIVE_INTERVAL * 11 / 2) => {}
        }
        let result = tokio::time::timeout(2 * KEEPALIVE_INTERVAL, keepalive).await;
        assert!(matches!(result, Ok(ConnectionError::PingTimeout(_))), "{result:?}");
    }
}
