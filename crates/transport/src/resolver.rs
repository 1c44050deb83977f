//! Resolves host names on at most two threads, because `getaddrinfo` blocks and one name can take many seconds.
//!
//! A lookup that fails or is slow falls back to the name's last result, so that peers can reconnect during a name
//! server's outage.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The duration of a lookup from which the name's last result is used, and from which it counts as slow.
const FALLBACK_DELAY: Duration = Duration::from_millis(250);
/// The second thread starts when a name has waited for [`FALLBACK_DELAY`].
const MAX_THREAD_COUNT: usize = 2;
/// The time without a lookup after which a thread ends.
const THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

type LookupResult = io::Result<Vec<SocketAddr>>;

/// The work of the threads.
#[derive(Default)]
struct LookupQueue {
    names: VecDeque<String>,
    /// The names whose last lookup was slow. They occupy at most one thread, so the other serves the remaining names.
    slow_names: HashSet<String>,
    is_slow_name_running: bool,
    thread_count: usize,
}

impl LookupQueue {
    /// Removes the next name to look up, and returns it with whether it is slow.
    fn take_name(&mut self) -> Option<(String, bool)> {
        let fast_index = self.names.iter().position(|name| !self.slow_names.contains(name));
        let name = self.names.remove(fast_index.or((!self.is_slow_name_running).then_some(0))?)?;
        self.is_slow_name_running |= fast_index.is_none();
        Some((name, fast_index.is_none()))
    }
}

/// What the threads share with the [`Resolver`].
struct Shared {
    queue: Mutex<LookupQueue>,
    has_name: Condvar,
    results: Sender<(String, LookupResult)>,
    waker: Arc<mio::Waker>,
}

impl Shared {
    fn run_lookups(&self) {
        let mut queue = self.queue.lock();
        loop {
            let Some((name, was_slow)) = queue.take_name() else {
                let has_timed_out =
                    self.has_name.wait_for(&mut queue, THREAD_IDLE_TIMEOUT).timed_out();
                if has_timed_out && queue.names.is_empty() {
                    queue.thread_count -= 1;
                    return;
                }
                continue;
            };
            drop(queue);
            let started_at = Instant::now();
            let result = name.to_socket_addrs().map(Vec::from_iter);
            queue = self.queue.lock();
            queue.is_slow_name_running &= !was_slow;
            match started_at.elapsed() >= FALLBACK_DELAY {
                true => queue.slow_names.insert(name.clone()),
                false => queue.slow_names.remove(&name),
            };
            if self.results.send((name, result)).is_ok() {
                let _ = self.waker.wake();
            }
        }
    }
}

/// The socket addresses of a name, under the caller's index.
pub type Resolution = (usize, LookupResult);

/// A queued or running `getaddrinfo`.
struct Lookup {
    started_at: Instant,
    waiting_indexes: Vec<usize>,
}

/// Runs at most one lookup per name. The caller has at most one request per index in flight.
pub struct Resolver {
    shared: Arc<Shared>,
    lookups: HashMap<String, Lookup>,
    last_results: HashMap<String, Vec<SocketAddr>>,
    results: Receiver<(String, LookupResult)>,
    resolutions: VecDeque<Resolution>,
}

impl Resolver {
    pub fn new(waker: Arc<mio::Waker>) -> Self {
        let (result_sender, results) = mpsc::channel();
        let (lookups, last_results, resolutions) = Default::default();
        let shared = Shared {
            queue: Mutex::default(),
            has_name: Condvar::new(),
            results: result_sender,
            waker,
        };
        Self { shared: Arc::new(shared), lookups, last_results, results, resolutions }
    }

    /// Starts the resolution of `address`, a `host:port`. The end of the lookup wakes the poll.
    pub fn start_resolution(&mut self, index: usize, address: String) -> io::Result<()> {
        if !self.lookups.contains_key(&address) {
            let mut queue = self.shared.queue.lock();
            if queue.thread_count == 0 {
                self.start_thread(&mut queue)?;
            }
            queue.names.push_back(address.clone());
            self.shared.has_name.notify_one();
        }
        let lookup = Lookup { started_at: Instant::now(), waiting_indexes: Vec::new() };
        self.lookups.entry(address).or_insert(lookup).waiting_indexes.push(index);
        Ok(())
    }

    fn start_thread(&self, queue: &mut LookupQueue) -> io::Result<()> {
        let shared = self.shared.clone();
        std::thread::Builder::new()
            .name("resolver".to_owned())
            .spawn(move || shared.run_lookups())?;
        queue.thread_count += 1;
        Ok(())
    }

    /// Ensures that the request of `index` gets no resolution.
    pub fn cancel_resolution(&mut self, index: usize) {
        for lookup in self.lookups.values_mut() {
            lookup.waiting_indexes.retain(|&waiting_index| waiting_index != index);
        }
        self.resolutions.retain(|resolution| resolution.0 != index);
    }

    pub fn take_resolution(&mut self) -> Option<Resolution> {
        if self.resolutions.is_empty() && !self.lookups.is_empty() {
            self.collect_results();
            self.apply_fallbacks();
            if self.lookups.values().any(|lookup| lookup.started_at.elapsed() >= FALLBACK_DELAY) {
                let mut queue = self.shared.queue.lock();
                if !queue.names.is_empty() && queue.thread_count < MAX_THREAD_COUNT {
                    // The next call repeats a start that has failed.
                    let _ = self.start_thread(&mut queue);
                }
            }
        }
        self.resolutions.pop_front()
    }

    fn collect_results(&mut self) {
        for (name, result) in self.results.try_iter() {
            let Some(lookup) = self.lookups.remove(&name) else { continue };
            if let Ok(addresses) = &result {
                self.last_results.insert(name.clone(), addresses.clone());
            }
            let create_error = || {
                let cause = result.as_ref().err().map(ToString::to_string).unwrap_or_default();
                io::Error::other(format!("cannot resolve {name}: {cause}"))
            };
            for index in lookup.waiting_indexes {
                let addresses = self.last_results.get(&name).cloned().ok_or_else(create_error);
                self.resolutions.push_back((index, addresses));
            }
        }
    }

    fn apply_fallbacks(&mut self) {
        for (name, Lookup { started_at, waiting_indexes }) in &mut self.lookups {
            if !waiting_indexes.is_empty()
                && started_at.elapsed() >= FALLBACK_DELAY
                && let Some(addresses) = self.last_results.get(name)
            {
                let resolve = |index| (index, Ok(addresses.clone()));
                self.resolutions.extend(waiting_indexes.drain(..).map(resolve));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_names_share_two_threads() {
        let mut poll = mio::Poll::new().unwrap();
        let waker = mio::Waker::new(poll.registry(), mio::Token(0)).unwrap();
        let mut resolver = Resolver::new(Arc::new(waker));
        (0..100).for_each(|index| {
            resolver.start_resolution(index, format!("localhost:{index}")).unwrap()
        });
        let mut resolved_count = 0;
        while resolved_count < 100 {
            assert!(resolver.shared.queue.lock().thread_count <= MAX_THREAD_COUNT);
            poll.poll(&mut mio::Events::with_capacity(1), Some(FALLBACK_DELAY)).unwrap();
            while let Some((index, addresses)) = resolver.take_resolution() {
                assert_eq!(usize::from(addresses.unwrap()[0].port()), index);
                resolved_count += 1;
            }
        }
    }

    #[test]
    fn slow_names_come_last_and_occupy_one_thread() {
        let names = ["slow-1", "slow-2", "fast"].map(str::to_owned);
        let slow_names = names[..2].iter().cloned().collect();
        let mut queue = LookupQueue { names: names.into(), slow_names, ..Default::default() };
        let taken: Vec<_> = std::iter::from_fn(|| queue.take_name()).collect();
        assert_eq!(taken, [("fast".to_owned(), false), ("slow-1".to_owned(), true)]);
    }
}
