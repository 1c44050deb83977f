//! The request IDs of a connection's requests that have no result, and may still execute.
//!
//! The client cannot resolve an ID that it never saw, so the connection does that before its next command on the key. Only a
//! resolution removes an ID. To bound their memory, IDs above [`MAX_IDLE_SIZE`] are resolved without waiting for a command.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_kv::{Command, Operation};
use epochkv_node::{Refusal, Request, Response};
use epochkv_runtime::{CONNECTION_ALLOWANCE, REQUEST_OVERHEAD};

/// The memory of one entry, with its ID and without its key.
const ENTRY_SIZE: usize = 160;
/// The memory above which IDs are resolved in the background.
const MAX_IDLE_SIZE: usize = CONNECTION_ALLOWANCE / 4;
/// The most requests of one round of background resolutions.
const MAX_ROUND_SIZE: usize = 256;
/// The time between the starts of two rounds, unless the first has resolved an ID.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The tag of a round's first request. Commands have lower tags.
const FIRST_TAG: u64 = 1 << 63;

/// The IDs by their key. A key has at most one, since its next request waits for the resolution.
#[derive(Debug, Default)]
pub struct UnresolvedIds {
    ids: BTreeMap<Bytes, Bytes>,
    size: usize,
    /// The key and the ID of each unanswered request of the round, by its tag.
    round: HashMap<u64, (Bytes, Bytes)>,
    /// The next round starts after this key, so that an unavailable range does not block the others.
    last_key: Bytes,
    retry_at: Option<Instant>,
}

fn create_resolution(key: &Bytes, request_id: &Bytes) -> Command {
    let (key, request_id) = (key.clone(), request_id.clone());
    Command { key, request_id, operation: Operation::Resolve }
}

/// Returns whether the `response` to a resolution shows that its ID never executes again.
pub fn is_resolved(response: &Response) -> bool {
    matches!(response, Response::Write(_) | Response::Refused(Refusal::Invalid(_)))
}

impl UnresolvedIds {
    pub fn insert_id(&mut self, key: &Bytes, request_id: &Bytes) {
        match self.ids.insert(key.clone(), request_id.clone()) {
            None => self.size += ENTRY_SIZE + key.len(),
            Some(previous_id) => {
                assert_eq!(previous_id, request_id, "a request overtook a resolution")
            }
        }
    }

    /// Returns the request that must succeed before the next command on `key`.
    pub fn find_resolution(&self, key: &Bytes) -> Option<Command> {
        self.ids.get(key).map(|request_id| create_resolution(key, request_id))
    }

    pub fn remove_id(&mut self, key: &[u8]) {
        if self.ids.remove(key).is_some() {
            self.size -= ENTRY_SIZE + key.len();
        }
    }

    /// Returns the time at which [`Self::take_round`] returns requests.
    pub fn find_round_time(&self, now: Instant) -> Option<Instant> {
        (self.size > MAX_IDLE_SIZE && self.round.is_empty()).then(|| self.retry_at.unwrap_or(now))
    }

    /// Returns the tagged background resolutions that are due at `now`.
    pub fn take_round(&mut self, now: Instant) -> Vec<(u64, Request)> {
        if self.find_round_time(now).is_none_or(|round_time| now < round_time) {
            return Vec::new();
        }
        self.retry_at = Some(now + RETRY_INTERVAL);
        let last_key = self.last_key.clone();
        let later_ids = self.ids.range::<Bytes, _>((Bound::Excluded(&last_key), Bound::Unbounded));
        let ids = later_ids.chain(self.ids.range::<Bytes, _>(..=&last_key)).take(MAX_ROUND_SIZE);
        let mut requests = Vec::new();
        for (tag, (key, request_id)) in (FIRST_TAG..).zip(ids) {
            self.round.insert(tag, (key.clone(), request_id.clone()));
            self.last_key = key.clone();
            requests.push((tag, Request::Write(create_resolution(key, request_id))));
        }
        requests
    }

    /// Handles `response` if `tag` is that of a background resolution, and returns whether it is.
    pub fn handle_response(&mut self, tag: u64, response: &Response) -> bool {
        if tag < FIRST_TAG {
            return false;
        }
        let (key, request_id) = self.round.remove(&tag).expect("a request has one response");
        if is_resolved(response) && self.ids.get(&key) == Some(&request_id) {
            self.remove_id(&key);
            self.retry_at = None;
        }
        true
    }

    /// Returns whether a background resolution is unanswered.
    pub fn has_round(&self) -> bool {
        !self.round.is_empty()
    }

    /// Returns the memory of the IDs and of the background resolutions.
    pub fn get_size(&self) -> usize {
        self.size + self.round.len() * REQUEST_OVERHEAD / 2
    }
}
