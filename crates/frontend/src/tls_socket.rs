//! Tracks the record boundaries of a TLS client's input. rustls does not tell whether it holds a partial record.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// A record's header: the content type, the version, and the size of the body in two bytes.
const HEADER_SIZE: usize = 5;

/// The socket below a TLS session.
#[derive(Debug)]
pub struct TlsSocket {
    socket: TcpStream,
    position: RecordPosition,
}

#[derive(Debug, Default)]
struct RecordPosition {
    header: [u8; HEADER_SIZE],
    /// The count of the current record's bytes that have been read.
    received_size: usize,
}

impl RecordPosition {
    fn consume_bytes(&mut self, mut bytes: &[u8]) {
        while let [byte, rest @ ..] = bytes {
            if let Some(header_byte) = self.header.get_mut(self.received_size) {
                (*header_byte, bytes) = (*byte, rest);
                self.received_size += 1;
            } else {
                let size = bytes.len().min(self.get_record_size() - self.received_size);
                bytes = &bytes[size..];
                self.received_size += size;
            }
            if self.received_size == self.get_record_size() {
                self.received_size = 0;
            }
        }
    }

    fn get_record_size(&self) -> usize {
        HEADER_SIZE + usize::from(u16::from_be_bytes([self.header[3], self.header[4]]))
    }
}

impl TlsSocket {
    /// Wraps a `socket` from which nothing has been read.
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, position: RecordPosition::default() }
    }

    /// Returns the wrapped socket.
    pub fn get_socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Returns whether a record has begun and not ended.
    pub fn has_partial_record(&self) -> bool {
        self.position.received_size > 0
    }
}

impl AsyncRead for TlsSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.position.consume_bytes(&buffer.filled()[start..]);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_record_boundaries_for_every_chunk_size() {
        let (mut stream, mut boundaries) = (Vec::new(), Vec::new());
        for body_size in [300_u16, 0, 1, 256] {
            stream.extend([23, 3, 3].into_iter().chain(body_size.to_be_bytes()));
            stream.extend(vec![23; body_size.into()]);
            boundaries.push(stream.len());
        }
        for chunk_size in 1..=stream.len() {
            let (mut position, mut offset) = (RecordPosition::default(), 0);
            for chunk in stream.chunks(chunk_size) {
                position.consume_bytes(chunk);
                offset += chunk.len();
                assert_eq!(
                    position.received_size == 0,
                    boundaries.contains(&offset),
                    "offset {offset}"
                );
            }
        }
    }
}
