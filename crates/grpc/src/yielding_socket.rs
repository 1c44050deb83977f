//! Makes a connection yield to its calls after each [`YIELD_SIZE`] of input.
//!
//! HTTP/2 buffers what it reads until the call's task runs, and only that task charges it. Otherwise every connection
//! could read its whole flow-control window in one round of the scheduler.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// It holds at most 6,600 frames. h2 closes a connection that has about 17,000 small unread ones.
const YIELD_SIZE: usize = 64 << 10;

/// Records the end of a yield. A `Pending` alone is none: the task polls the socket again after each call that it accepts.
#[derive(Default)]
struct YieldWaker {
    is_yielding: AtomicBool,
    task: AtomicWaker,
}

impl Wake for YieldWaker {
    fn wake(self: Arc<Self>) {
        self.is_yielding.store(false, Ordering::SeqCst);
        self.task.wake();
    }
}

pub struct YieldingSocket<S> {
    socket: S,
    /// The bytes read since the task last yielded.
    read_bytes: usize,
    waker: Arc<YieldWaker>,
}

impl<S> YieldingSocket<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, read_bytes: 0, waker: Arc::default() }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for YieldingSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.waker.task.register(context.waker());
        if self.waker.is_yielding.load(Ordering::SeqCst) {
            return Poll::Pending;
        }
        let read_bytes = std::mem::take(&mut self.read_bytes);
        if read_bytes >= YIELD_SIZE {
            self.waker.is_yielding.store(true, Ordering::SeqCst);
            let waker = Waker::from(self.waker.clone());
            // A direct wake-up would precede a call that another thread has woken, which waits in the runtime's shared queue.
            _ = pin!(tokio::task::yield_now()).poll(&mut Context::from_waker(&waker));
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

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn repeated_polls_read_nothing_until_other_tasks_have_run() {
        let (mut socket, mut buffer) =
            (YieldingSocket::new(tokio::io::repeat(0)), vec![0; YIELD_SIZE]);
        socket.read_exact(&mut buffer).await.unwrap();
        let call = tokio::spawn(async {});
        for _ in 0..3 {
            assert!(futures::poll!(pin!(socket.read_u8())).is_pending());
        }
        socket.read_u8().await.unwrap();
        assert!(call.is_finished());
    }
}
