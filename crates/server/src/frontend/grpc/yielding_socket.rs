//! Makes a connection yield to its calls after each [`YIELD_SIZE`] of input.
//!
//! HTTP/2 buffers what it reads until the call's task runs, and only that task charges it. Otherwise every connection
//! could read its whole flow-control window in one round of the scheduler.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// It holds at most 6,600 frames. h2 closes a connection that has about 17,000 small unread ones.
const YIELD_SIZE: usize = 64 << 10;

pub struct YieldingSocket<S> {
    socket: S,
    /// The bytes read since the task last yielded.
    read_bytes: usize,
}

impl<S> YieldingSocket<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, read_bytes: 0 }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for YieldingSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read_bytes = std::mem::take(&mut self.read_bytes);
        if read_bytes >= YIELD_SIZE {
            // A direct wake-up would precede a call that another thread has woken, which waits in the runtime's shared queue.
            _ = pin!(tokio::task::yield_now()).poll(context);
            return Poll::Pending;
        }
        let filled_size = buffer.filled().len();
        std::task::ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.read_bytes = read_bytes + buffer.filled().len() - filled_size;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for YieldingSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, data)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, parts)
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
