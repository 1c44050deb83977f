//! The parts of an application server that the other stores' clients share.
use crate::*;

/// A bounded pool of connections to the current primary.
pub struct Pool<T> {
    pub permits: tokio::sync::Semaphore,
    idle: Mutex<Vec<(usize, T)>>,
}

impl<T> Pool<T> {
    pub fn new(size: usize) -> Self {
        Self { permits: tokio::sync::Semaphore::new(size), idle: Mutex::default() }
    }

    pub fn take_connection(&self, member_index: usize) -> Option<T> {
        let mut idle = self.idle.lock().unwrap();
        std::iter::from_fn(|| idle.pop()).find(|entry| entry.0 == member_index).map(|entry| entry.1)
    }

    pub fn return_connection(&self, member_index: usize, connection: T) {
        self.idle.lock().unwrap().push((member_index, connection));
    }
}

/// Acknowledges local commits once a later write of the same log is durable on a majority. It is not safe across a failover.
#[derive(Default)]
pub struct Barrier(Mutex<Vec<tokio::sync::oneshot::Sender<()>>>);

impl Barrier {
    pub async fn wait_for_majority(&self) -> Result<()> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.0.lock().unwrap().push(sender);
        Ok(receiver.await?)
    }

    pub async fn run_writes<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        write_marker: impl Fn() -> F,
    ) {
        loop {
            sleep(Duration::from_millis(4)).await;
            let waiters = std::mem::take(&mut *self.0.lock().unwrap());
            if !waiters.is_empty() {
                let write = write_marker();
                tokio::spawn(async move {
                    if write.await.is_ok() {
                        waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
                    }
                });
            }
        }
    }
}

/// Queues bookings per key in the application server, so that optimistic transactions do not conflict.
pub struct KeyLocks(Vec<tokio::sync::Mutex<()>>);

impl KeyLocks {
    pub fn new() -> Self {
        Self((0..KEY_COUNT).map(|_| tokio::sync::Mutex::new(())).collect())
    }

    /// Locks the hottest key last, so that it is held for the shortest time.
    pub async fn lock_legs(&self, legs: &[i32]) -> Vec<tokio::sync::MutexGuard<'_, ()>> {
        let mut guards = Vec::new();
        for leg in legs.iter().rev() {
            guards.push(self.0[*leg as usize].lock().await);
        }
        guards
    }
}
