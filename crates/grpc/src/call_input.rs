//! The request body of a call, which can wait in compact buffers while the call is paused.
//!
//! An unread frame in h2 keeps a whole read buffer, and h2 closes a connection with too many small ones. So a paused
//! call copies its frames, and returns their flow-control credit only when it reads them. That bounds the copies.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use h2::RecvStream;
use hyper::body::{Body, Frame};

const BUFFER_SIZE: usize = 16 << 10;

pub struct CallInput {
    stream: RecvStream,
    /// Each has the capacity [`BUFFER_SIZE`], and all but the last are full.
    buffers: VecDeque<Vec<u8>>,
    /// The error that follows the buffers.
    error: Option<h2::Error>,
}

impl CallInput {
    pub fn new(stream: RecvStream) -> Self {
        Self { stream, buffers: VecDeque::new(), error: None }
    }

    /// Copies the frames that have arrived. A further frame wakes `context`.
    pub fn buffer_frames(&mut self, context: &mut Context<'_>) {
        while self.error.is_none()
            && let Poll::Ready(Some(frame)) = self.stream.poll_data(context)
        {
            match frame {
                Ok(data) => self.append_data(&data),
                Err(error) => self.error = Some(error),
            }
        }
    }

    fn append_data(&mut self, mut data: &[u8]) {
        while !data.is_empty() {
            match self.buffers.back_mut().filter(|buffer| buffer.len() < BUFFER_SIZE) {
                Some(buffer) => {
                    let (part, rest) = data.split_at(data.len().min(BUFFER_SIZE - buffer.len()));
                    buffer.extend_from_slice(part);
                    data = rest;
                }
                None => self.buffers.push_back(Vec::with_capacity(BUFFER_SIZE)),
            }
        }
    }
}

impl Body for CallInput {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        // While buffers remain, the client refills the window behind them.
        if !self.buffers.is_empty() {
            self.buffer_frames(context);
        }
        let result = match self.buffers.pop_front() {
            Some(buffer) => Some(Ok(buffer.into())),
            None if self.error.is_some() => self.error.take().map(Err),
            None => ready!(self.stream.poll_data(context)),
        };
        if let Some(Ok(data)) = &result {
            // It fails only if the stream has ended.
            let _ = self.stream.flow_control().release_capacity(data.len());
        }
        Poll::Ready(result.map(|result| result.map(Frame::data)))
    }
}

impl Drop for CallInput {
    /// The connection's window would otherwise lack the buffers' credit for as long as the response lasts.
    fn drop(&mut self) {
        let size = self.buffers.iter().map(Vec::len).sum();
        let _ = self.stream.flow_control().release_capacity(size);
    }
}
