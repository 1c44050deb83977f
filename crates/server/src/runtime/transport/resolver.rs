//! Resolves each host name on a thread of its own, because `getaddrinfo` blocks and one name can take many seconds.
//!
//! A lookup that fails or is slow falls back to the name's last result, so that peers can reconnect during a name
//! server's outage.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

/// The duration of a lookup from which the name's last result is used.
const FALLBACK_DELAY: Duration = Duration::from_millis(250);

type LookupResult = io::Result<Vec<SocketAddr>>;

/// The socket addresses of a name, under the caller's index.
pub type Resolution = (usize, LookupResult);

/// A running `getaddrinfo`.
struct Lookup {
    started_at: Instant,
    waiting_indexes: Vec<usize>,
}

/// Runs at most one lookup per name. The caller has at most one request per index in flight.
pub struct Resolver {
    waker: Arc<mio::Waker>,
    lookups: HashMap<String, Lookup>,
    last_results: HashMap<String, Vec<SocketAddr>>,
    result_sender: Sender<(String, LookupResult)>,
    results: Receiver<(String, LookupResult)>,
    resolutions: VecDeque<Resolution>,
}

impl Resolver {
    pub fn new(waker: Arc<mio::Waker>) -> Self {
        let (result_sender, results) = mpsc::channel();
        let (lookups, last_results, resolutions) = Default::default();
        Self { waker, lookups, last_results, result_sender, results, resolutions }
    }

    /// Starts the resolution of `address`, a `host:port`. The end of the lookup wakes the poll.
    pub fn start_resolution(&mut self, index: usize, address: String) -> io::Result<()> {
        if !self.lookups.contains_key(&address) {
            let (name, results, waker) =
                (address.clone(), self.result_sender.clone(), self.waker.clone());
            std::thread::Builder::new().name("resolver".to_owned()).spawn(move || {
                let result = name.to_socket_addrs().map(Vec::from_iter);
                if results.send((name, result)).is_ok() {
                    let _ = waker.wake();
                }
            })?;
        }
        let lookup = Lookup { started_at: Instant::now(), waiting_indexes: Vec::new() };
        self.lookups.entry(address).or_insert(lookup).waiting_indexes.push(index);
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
