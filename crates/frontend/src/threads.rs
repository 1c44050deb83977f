//! Spreads the busy connections over as many threads as their CPU time needs.
//!
//! All connections start on the main thread, which also keeps polling their sockets. Clients open them long before the load
//! arrives, so a connection moves between two polls when the thread count has changed. Its tasks stay on one thread.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::task::Poll;

use epochkv_platform::clock::{get_monotonic_us, get_thread_cpu_us};
use epochkv_runtime::record_connection_poll;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

/// The time between two readings of a thread's CPU time.
const SAMPLE_INTERVAL_US: u64 = 10_000;
/// The time between two choices of the thread count.
const WINDOW_US: u64 = 100_000;
/// A thread is added while the mean load is above the first share, and removed once the others have had less than the
/// second for [`SHRINK_DELAY_US`].
const MAX_LOAD_PERCENT: u64 = 60;
const MIN_LOAD_PERCENT: u64 = 40;
const SHRINK_DELAY_US: u64 = 2_000_000;

thread_local! {
    /// The monotonic time and the CPU time of this thread's last sample.
    static LAST_SAMPLE_US: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

/// Chooses the thread count from the CPU time of all frontend threads.
#[derive(Default)]
struct Balancer {
    window_start_us: u64,
    used_us: u64,
    /// The last time at which one thread fewer would have been too few.
    needed_at_us: u64,
}

impl Balancer {
    /// Adds `used_us` of CPU time, and returns the thread count that should replace `count`.
    fn record_sample(&mut self, now_us: u64, used_us: u64, count: usize) -> usize {
        self.used_us += used_us;
        let elapsed_us = now_us.saturating_sub(self.window_start_us);
        if elapsed_us < WINDOW_US {
            return count;
        }
        let percent = 100 * std::mem::take(&mut self.used_us) / elapsed_us;
        self.window_start_us = now_us;
        let needed_count = percent.div_ceil(MIN_LOAD_PERCENT).max(1) as usize;
        if needed_count >= count {
            self.needed_at_us = now_us;
        }
        if percent > MAX_LOAD_PERCENT * count as u64 {
            count + 1
        } else if now_us >= self.needed_at_us + SHRINK_DELAY_US {
            needed_count
        } else {
            count
        }
    }
}

struct Pool {
    max_thread_count: usize,
    /// The main thread's runtime first. A thread never ends, because an idle connection moves only at its next poll.
    runtimes: RwLock<Vec<Handle>>,
    /// The count of `runtimes` in use.
    thread_count: AtomicUsize,
    /// Rises with each change of `thread_count`.
    generation: AtomicU64,
    /// The count of connections that have chosen a thread in this generation. The busy ones choose first, so they differ.
    choice_count: AtomicUsize,
    balancer: Mutex<Balancer>,
}

/// The threads of the gRPC and Redis frontends.
#[derive(Clone)]
pub struct FrontendThreads(Arc<Pool>);

impl FrontendThreads {
    /// Creates the pool of a node with `core_count` cores. The current runtime is its first thread, and the others leave
    /// at least half of the cores to the node.
    pub fn new(core_count: usize) -> Self {
        Self(Arc::new(Pool {
            max_thread_count: (core_count / 2).max(1),
            runtimes: RwLock::new(vec![Handle::current()]),
            thread_count: 1.into(),
            generation: 1.into(),
            choice_count: 0.into(),
            balancer: Mutex::default(),
        }))
    }

    /// Returns the placement of a new connection.
    pub fn create_placement(&self) -> Placement {
        Placement(Arc::new(PlacementState {
            pool: self.0.clone(),
            generation: 0.into(),
            index: 0.into(),
        }))
    }
}

impl Pool {
    /// Runs before each poll. It reports this thread's CPU time at intervals, and changes the thread count.
    fn sample_load(&self) {
        let (now_us, (sampled_at_us, sampled_cpu_us)) = (get_monotonic_us(), LAST_SAMPLE_US.get());
        if now_us < sampled_at_us + SAMPLE_INTERVAL_US {
            return;
        }
        let cpu_us = get_thread_cpu_us();
        LAST_SAMPLE_US.set((now_us, cpu_us));
        let mut balancer = self.balancer.lock();
        let count = self.thread_count.load(Relaxed);
        let count = balancer.record_sample(now_us, cpu_us - sampled_cpu_us, count);
        if let Err(error) = self.set_thread_count(count.min(self.max_thread_count)) {
            tracing::warn!(%error, "cannot start a frontend thread");
        }
    }

    fn set_thread_count(&self, count: usize) -> io::Result<()> {
        if count != self.thread_count.load(Relaxed) {
            let mut runtimes = self.runtimes.write();
            while runtimes.len() < count {
                runtimes.push(start_thread()?);
            }
            self.thread_count.store(count, Relaxed);
            self.choice_count.store(0, Relaxed);
            self.generation.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    fn get_runtime(&self, index: usize) -> Handle {
        self.runtimes.read()[index].clone()
    }
}

fn start_thread() -> io::Result<Handle> {
    let (sender, receiver) = std::sync::mpsc::channel();
    // A runtime must not be dropped inside another, so the new thread builds it.
    let run_tasks = move || match Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => {
            let _ = sender.send(Ok(runtime.handle().clone()));
            runtime.block_on(std::future::pending())
        }
        Err(error) => drop(sender.send(Err(error))),
    };
    std::thread::Builder::new().name("frontend".to_owned()).spawn(run_tasks)?;
    receiver.recv().map_err(io::Error::other)?
}

struct PlacementState {
    pool: Arc<Pool>,
    /// The pool's generation in which `index` was chosen.
    generation: AtomicU64,
    index: AtomicUsize,
}

/// The thread of one connection's tasks.
#[derive(Clone)]
pub struct Placement(Arc<PlacementState>);

impl Placement {
    /// Runs `future` on the connection's thread. It must be awaited on the main thread, and dropping it cancels `future`.
    pub async fn run_task(&self, future: impl Future<Output = ()> + Send + 'static) {
        let mut unfinished = Some(Box::pin(future));
        while let Some(future) = unfinished {
            let index = self.get_index();
            let run = self.clone().run_until_moved(index, future);
            unfinished = match index {
                0 => run.await,
                _ => {
                    let task = AbortOnDropHandle::new(self.0.pool.get_runtime(index).spawn(run));
                    task.await.ok().flatten()
                }
            };
        }
    }

    /// Runs `future` in a task of its own on the connection's thread.
    pub fn spawn_task(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.clone().spawn_pinned(Box::pin(future));
    }

    fn spawn_pinned<F: Future<Output = ()> + Send + 'static>(self, future: Pin<Box<F>>) {
        let index = self.get_index();
        self.0.pool.get_runtime(index).spawn(async move {
            if let Some(future) = self.clone().run_until_moved(index, future).await {
                self.spawn_pinned(future);
            }
        });
    }

    /// Polls `future` on thread `index`, and returns it unfinished once the connection has another thread.
    async fn run_until_moved<F: Future<Output = ()>>(
        self,
        index: usize,
        mut future: Pin<Box<F>>,
    ) -> Option<Pin<Box<F>>> {
        let is_moved = poll_fn(|context| {
            record_connection_poll();
            if self.0.pool.max_thread_count > 1 {
                self.0.pool.sample_load();
            }
            match self.get_index() == index {
                true => future.as_mut().poll(context).map(|()| false),
                false => Poll::Ready(true),
            }
        });
        is_moved.await.then_some(future)
    }

    /// Returns the index of the connection's thread, which it chooses again in each generation.
    fn get_index(&self) -> usize {
        let PlacementState { pool, generation, index } = &*self.0;
        let pool_generation = pool.generation.load(Relaxed);
        if generation.load(Relaxed) != pool_generation
            && generation.swap(pool_generation, Relaxed) != pool_generation
        {
            index.store(
                pool.choice_count.fetch_add(1, Relaxed) % pool.thread_count.load(Relaxed),
                Relaxed,
            );
        }
        index.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::thread::{self, ThreadId};

    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[test]
    fn thread_count_rises_at_once_and_falls_after_a_delay() {
        let (mut balancer, mut now_us, mut count) = (Balancer::default(), 0, 1);
        let counts =
            [(50, 30), (150, 3), (90, 30), (10, 15), (10, 10)].map(|(percent, window_count)| {
                for _ in 0..window_count {
                    now_us += WINDOW_US;
                    count = balancer.record_sample(now_us, percent * WINDOW_US / 100, count);
                }
                count
            });
        assert_eq!(counts, [1, 3, 3, 3, 1]);
    }

    type Queries = mpsc::UnboundedSender<oneshot::Sender<ThreadId>>;

    /// Returns a future that answers each query with its thread's ID.
    fn create_responder() -> (Queries, impl Future<Output = ()>) {
        let (queries, mut receiver): (Queries, _) = mpsc::unbounded_channel();
        (queries, async move {
            while let Some(sender) = receiver.recv().await {
                sender.send(thread::current().id()).unwrap();
            }
        })
    }

    async fn query_thread(queries: &Queries) -> ThreadId {
        let (sender, receiver) = oneshot::channel();
        queries.send(sender).unwrap();
        receiver.await.unwrap()
    }

    #[tokio::test]
    async fn open_connections_move_apart_and_back_with_their_tasks() {
        // With one thread at most, the pool takes no samples that could change the count.
        let threads = FrontendThreads::new(1);
        let connections = [(); 3].map(|()| {
            let placement = threads.create_placement();
            let [(own_queries, own), (call_queries, call)] = [(); 2].map(|()| create_responder());
            placement.spawn_task(call);
            (own_queries, call_queries, tokio::spawn(async move { placement.run_task(own).await }))
        });
        for expected_count in [1, 3, 1, 3] {
            threads.0.set_thread_count(expected_count).unwrap();
            let mut thread_ids = HashSet::new();
            for (own_queries, call_queries, _) in &connections {
                let thread_id = query_thread(own_queries).await;
                assert_eq!(query_thread(call_queries).await, thread_id);
                thread_ids.insert(thread_id);
            }
            assert_eq!(thread_ids.len(), expected_count);
            assert!(thread_ids.contains(&thread::current().id()));
        }
        for (own_queries, _, task) in connections {
            task.abort();
            own_queries.closed().await;
        }
    }
}
