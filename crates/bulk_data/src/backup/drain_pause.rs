//! The pause of draining for one round of a snapshot. Only the round's success depends on it, and never its result.

use std::convert::Infallible;
use std::time::Duration;

use epochkv_client::NodeClient;
use futures::future::join_all;
use tokio::time::Instant;

/// The time after its start or its last extension at which a node ends a pause.
const NODE_PAUSE_TIMEOUT: Duration = Duration::from_secs(8);
const EXTENSION_INTERVAL: Duration = Duration::from_secs(1);
/// How long a round waits for a node to confirm a pause. The other members of its ranges forward the pause to a silent one.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest time for which some nodes pause while others have not started.
const MAX_START_SPREAD: Duration = Duration::from_secs(1);

/// A pause that has started on all nodes that answer.
pub(super) struct DrainPause<'a> {
    nodes: &'a [NodeClient],
    snapshot_id: u64,
    started_at: Instant,
}

impl<'a> DrainPause<'a> {
    /// The connections of `nodes` must carry no copies, behind which an extension would wait.
    pub async fn start(nodes: &'a [NodeClient]) -> Self {
        let snapshot_id = rand::random();
        start_pauses_together(|is_paused| set_drain_pause(nodes, snapshot_id, is_paused)).await;
        Self { nodes, snapshot_id, started_at: Instant::now() }
    }

    /// Extends the pause up to `max_duration`, while the result of `count_reads` grows.
    pub async fn extend_during_progress(
        &self,
        max_duration: Duration,
        count_reads: impl Fn() -> u64,
    ) -> Infallible {
        let snapshot_id = self.snapshot_id;
        let extend_pause = async || {
            call_nodes(
                self.nodes,
                |node| async move { node.extend_drain_pause(snapshot_id).await },
            )
            .await;
        };
        repeat_extension(self.started_at + max_duration, count_reads, extend_pause).await;
        std::future::pending().await
    }

    /// Ends the pause, and returns its duration.
    pub async fn release_pause(self) -> Duration {
        let duration = self.started_at.elapsed();
        set_drain_pause(self.nodes, self.snapshot_id, false).await;
        duration
    }
}

/// Calls `extend_pause` after each interval in which the result of `count_reads` has grown, unless the pause would then
/// outlast `deadline`. Queues grow during a pause, so a round that waits for a stalled range must not extend it.
async fn repeat_extension(
    deadline: Instant,
    count_reads: impl Fn() -> u64,
    extend_pause: impl AsyncFn(),
) {
    let mut read_count = count_reads();
    while Instant::now() + EXTENSION_INTERVAL + NODE_PAUSE_TIMEOUT <= deadline {
        tokio::time::sleep(EXTENSION_INTERVAL).await;
        if std::mem::replace(&mut read_count, count_reads()) < read_count {
            extend_pause().await;
        }
    }
}

/// Returns once all nodes pause. A node delays a reader's pause by a multiple of its previous one, so nodes that paused
/// while they wait for the last would be later in each further round.
async fn start_pauses_together<F: Future<Output = Duration>>(set_pause: impl Fn(bool) -> F) {
    let mut start_delay = set_pause(true).await;
    if start_delay > MAX_START_SPREAD {
        set_pause(false).await;
        tokio::time::sleep(start_delay).await;
        start_delay = set_pause(true).await;
    }
    tokio::time::sleep(start_delay).await;
}

/// Requests or releases the pause on `nodes`, and returns the time until it has started on all that answer.
async fn set_drain_pause(nodes: &[NodeClient], snapshot_id: u64, is_paused: bool) -> Duration {
    let call = |node: NodeClient| async move { node.set_drain_pause(snapshot_id, is_paused).await };
    call_nodes(nodes, call).await.into_iter().max().unwrap_or_default()
}

/// Returns the results of those `nodes` that answer `call` within [`CALL_TIMEOUT`].
async fn call_nodes<T: Send + 'static, F>(
    nodes: &[NodeClient],
    call: impl Fn(NodeClient) -> F,
) -> Vec<T>
where
    F: Future<Output = Result<T, epochkv_client::Error>> + Send + 'static,
{
    let call_node = async |node: &NodeClient| {
        // The call outlasts the timeout, so that a distant node gets it too.
        let task = tokio::spawn(call(node.clone()));
        tokio::time::timeout(CALL_TIMEOUT, task).await.ok()?.ok()?.ok()
    };
    join_all(nodes.iter().map(call_node)).await.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn no_node_pauses_while_a_much_later_one_waits_for_its_start() {
        let (started_at, paused_since) = (Instant::now(), Cell::new(None));
        let last_start = started_at + 2 * MAX_START_SPREAD;
        start_pauses_together(async |is_paused: bool| {
            paused_since.set(is_paused.then(Instant::now));
            last_start.saturating_duration_since(Instant::now())
        })
        .await;
        assert!(paused_since.get().expect("the nodes pause") >= last_start);
    }

    #[tokio::test(start_paused = true)]
    async fn pause_is_extended_only_during_progress_and_within_its_limit() {
        // Returns the time at which the nodes end the pause, if reads finish during the first `progress_s`.
        let find_end_s = async |max_duration_s, progress_s| {
            let (started_at, end) = (Instant::now(), Cell::new(NODE_PAUSE_TIMEOUT));
            let count_reads = || started_at.elapsed().as_secs().min(progress_s);
            let extend_pause = async || end.set(started_at.elapsed() + NODE_PAUSE_TIMEOUT);
            repeat_extension(
                started_at + Duration::from_secs(max_duration_s),
                count_reads,
                extend_pause,
            )
            .await;
            end.get().as_secs()
        };
        assert_eq!(find_end_s(50, 20).await, 28);
        assert_eq!(find_end_s(50, 100).await, 50);
        assert_eq!(find_end_s(2, 100).await, 8);
    }
}
