//! The encoded replies that the socket has not taken.

use std::collections::VecDeque;
use std::io;

use bytes::{Bytes, BytesMut};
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
}

impl Output {
    pub fn get_size(&self) -> usize {
        self.chunk_bytes + self.tail.len()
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

    /// Writes a part of the output, or flushes if it is empty. Returns whether a flush is still needed.
    pub async fn write_part(&mut self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<bool> {
        let written_size = match self.chunks.front_mut() {
            Some(chunk) => {
                writer.write_buf(chunk).await.inspect(|size| self.chunk_bytes -= size)?
            }
            None if self.tail.is_empty() => return writer.flush().await.map(|()| false),
            None => writer.write_buf(&mut self.tail).await?,
        };
        self.chunks.pop_front_if(|chunk| chunk.is_empty());
        if written_size == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(true) }
    }
}
