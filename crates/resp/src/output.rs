//! The encoded replies that the socket has not taken.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use super::pipeline::Pipeline;

/// A chunk ends with the reply that takes it to this size. One growing buffer would keep the bytes already sent.
const CHUNK_SIZE: usize = 32 << 10;

#[derive(Default)]
pub struct Output {
    chunks: VecDeque<Bytes>,
    chunk_bytes: usize,
    /// The replies after `chunks`.
    tail: BytesMut,
    /// The size of the leading bytes that may be written.
    released_size: usize,
}

impl Output {
    pub fn get_size(&self) -> usize {
        self.chunk_bytes + self.tail.len()
    }

    /// Lets [`Self::write_part`] write all replies that are encoded by now.
    pub fn release_replies(&mut self) {
        self.released_size = self.get_size();
    }

    pub fn has_released_replies(&self) -> bool {
        self.released_size > 0
    }

    /// Takes the leading replies of `pipeline` until the output has `max_size` bytes.
    pub fn encode_replies(&mut self, pipeline: &mut Pipeline, max_size: usize) {
        while self.get_size() < max_size {
            pipeline.encode_replies(&mut self.tail, CHUNK_SIZE);
            if self.tail.len() < CHUNK_SIZE {
                return;
            }
            self.chunk_bytes += self.tail.len();
            self.chunks.push_back(std::mem::take(&mut self.tail).freeze());
        }
    }

    /// Writes a part of the released replies, or flushes if there are none. Returns whether a flush is still needed.
    pub async fn write_part(&mut self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<bool> {
        let max_size = self.released_size;
        let written_size = match self.chunks.front_mut() {
            _ if max_size == 0 => return writer.flush().await.map(|()| false),
            Some(chunk) => (writer.write_buf(&mut chunk.take(max_size)).await)
                .inspect(|size| self.chunk_bytes -= size)?,
            None => writer.write_buf(&mut (&mut self.tail).take(max_size)).await?,
        };
        self.released_size -= written_size;
        self.chunks.pop_front_if(|chunk| chunk.is_empty());
        if written_size == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(true) }
    }
}
