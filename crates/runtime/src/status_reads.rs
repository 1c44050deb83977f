//! Reads a node's state for its status, which must stay available while the disk is slow.

use std::time::Duration;

use epochkv_node::Node;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::NodeHandle;

/// The longest wait for the sync of a reported state. The running batch and the next one are four syncs of the disk.
const STATUS_SYNC_TIMEOUT: Duration = Duration::from_secs(1);

impl NodeHandle {
    /// Like [`Self::call`], but after [`STATUS_SYNC_TIMEOUT`] it returns a result whose state may not be synced yet.
    /// It is not for a result that confirms a change.
    pub async fn read_status<R: Send + 'static>(
        &self,
        function: impl FnOnce(&Node) -> R + Send + 'static,
    ) -> R {
        self.read_with_sync_timeout(STATUS_SYNC_TIMEOUT, function).await
    }

    /// Like [`Self::call`], but does not wait for the sync. It is for a result that no client sees.
    pub async fn read_without_sync<R: Send + 'static>(
        &self,
        function: impl FnOnce(&Node) -> R + Send + 'static,
    ) -> R {
        self.read_with_sync_timeout(Duration::ZERO, function).await
    }

    async fn read_with_sync_timeout<R: Send + 'static>(
        &self,
        sync_timeout: Duration,
        function: impl FnOnce(&Node) -> R + Send + 'static,
    ) -> R {
        let (sender, receiver) = oneshot::channel();
        let call = self.call(move |node| drop(sender.send(function(node))));
        receive_result(call, receiver, sync_timeout).await
    }
}

/// Returns the result in `receiver` once `call`, which sends it, has ended or `sync_timeout` has elapsed.
async fn receive_result<R>(
    call: impl Future<Output = ()>,
    receiver: oneshot::Receiver<R>,
    sync_timeout: Duration,
) -> R {
    let mut call = std::pin::pin!(call);
    let is_synced = timeout(sync_timeout, &mut call).await.is_ok();
    let finish_call = async {
        if !is_synced {
            call.await;
        }
        std::future::pending().await
    };
    tokio::select! {
        Ok(result) = receiver => result,
        result = finish_call => result,
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn status_waits_for_a_fast_sync_and_not_for_a_slow_one() {
        // The wait for the core thread, the wait for the sync, and the expected total.
        for (queue_ms, sync_ms, expected_ms) in
            [(10, 20, 30), (10, 1_700, 1_000), (1_700, 1_700, 1_700)]
        {
            let (sender, receiver) = oneshot::channel();
            let call = async {
                sleep(Duration::from_millis(queue_ms)).await;
                sender.send(7).unwrap();
                sleep(Duration::from_millis(sync_ms)).await;
            };
            let start = Instant::now();
            assert_eq!(receive_result(call, receiver, STATUS_SYNC_TIMEOUT).await, 7);
            assert_eq!(start.elapsed(), Duration::from_millis(expected_ms));
        }
    }
}
