//! The request IDs of a connection's requests that have no result, and may still execute.
//!
//! The connection resolves such an ID before its next command on the key, unless that is the client's retry. To bound their
//! memory, generated IDs above [`MAX_IDLE_SIZE`] are resolved without waiting for a command. The client's own IDs never are,
//! because that would cancel their retries; the connection closes if it cannot hold them.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_kv::{Command, Operation, normalize_request_id};
use epochkv_node::{Refusal, Request, Response};
use epochkv_runtime::{CONNECTION_ALLOWANCE, REQUEST_OVERHEAD};

/// The memory of one entry, with its ID and without its key.
const ENTRY_SIZE: usize = 160;
/// The memory above which generated IDs are resolved in the background.
pub const MAX_IDLE_SIZE: usize = CONNECTION_ALLOWANCE / 4;
/// The most requests of one round of background resolutions.
const MAX_ROUND_SIZE: usize = 256;
/// The time between the starts of two rounds, unless the first has resolved an ID.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The tag of a round's first request. Commands have lower tags.
const FIRST_TAG: u64 = 1 << 63;

/// The IDs by their key. A key has at most one, since its next request waits for the resolution.
#[derive(Debug, Default)]
pub struct UnresolvedIds {
    generated_ids: BTreeMap<Bytes, Bytes>,
    generated_size: usize,
    client_ids: BTreeMap<Bytes, Bytes>,
    client_size: usize,
    /// The key and the ID of each unanswered request of the round, by its tag.
    round: HashMap<u64, (Bytes, Bytes)>,
    /// The next round starts after this key, so that an unavailable range does not block the others.
    last_key: Bytes,
    retry_at: Option<Instant>,
}

/// Returns the memory of the entry for the client's `request_id` on `key`.
fn compute_client_size(key: &[u8], request_id: &[u8]) -> usize {
    ENTRY_SIZE + key.len() + request_id.len()
}

pub fn create_resolution(key: &Bytes, request_id: &Bytes) -> Command {
    let (key, request_id) = (key.clone(), request_id.clone());
    Command { key, request_id, operation: Operation::Resolve }
}

/// Returns whether the `response` to a resolution shows that its ID never executes again.
pub fn is_resolved(response: &Response) -> bool {
    matches!(response, Response::Write(_) | Response::Refused(Refusal::Invalid(_)))
}

impl UnresolvedIds {
    /// Notes that the request with `request_id` on `key` has no result. `is_from_client` tells who has chosen that ID.
    pub fn insert_id(&mut self, key: &Bytes, request_id: &Bytes, is_from_client: bool) {
        if self.is_retry(key, request_id) {
            return;
        }
        assert_eq!(self.find_resolution(key), None, "a request overtook a resolution");
        if is_from_client {
            self.client_size += compute_client_size(key, request_id);
            self.client_ids.insert(key.clone(), request_id.clone());
        } else {
            self.generated_size += ENTRY_SIZE + key.len();
            self.generated_ids.insert(key.clone(), request_id.clone());
        }
    }

    /// Returns whether the client's `request_id` is the one that is unresolved on `key`.
    pub fn is_retry(&self, key: &[u8], request_id: &Bytes) -> bool {
        (self.client_ids.get(key))
            .is_some_and(|id| normalize_request_id(id) == normalize_request_id(request_id))
    }

    /// Returns the request that must succeed before the next command on `key`.
    pub fn find_resolution(&self, key: &Bytes) -> Option<Command> {
        let request_id = self.generated_ids.get(key).or_else(|| self.client_ids.get(key))?;
        Some(create_resolution(key, request_id))
    }

    pub fn remove_id(&mut self, key: &[u8]) {
        if self.generated_ids.remove(key).is_some() {
            self.generated_size -= ENTRY_SIZE + key.len();
        } else if let Some(id) = self.client_ids.remove(key) {
            self.client_size -= compute_client_size(key, &id);
        }
    }

    /// Returns the time at which [`Self::take_round`] returns requests.
    pub fn find_round_time(&self, now: Instant) -> Option<Instant> {
        (self.generated_size > MAX_IDLE_SIZE && self.round.is_empty())
            .then(|| self.retry_at.unwrap_or(now))
    }

    /// Returns the tagged background resolutions that are due at `now`.
    pub fn take_round(&mut self, now: Instant) -> Vec<(u64, Request)> {
        if self.find_round_time(now).is_none_or(|round_time| now < round_time) {
            return Vec::new();
        }
        self.retry_at = Some(now + RETRY_INTERVAL);
        let last_key = self.last_key.clone();
        let later_ids =
            self.generated_ids.range::<Bytes, _>((Bound::Excluded(&last_key), Bound::Unbounded));
        let ids = later_ids
            .chain(self.generated_ids.range::<Bytes, _>(..=&last_key))
            .take(MAX_ROUND_SIZE);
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
        if is_resolved(response) && self.generated_ids.get(&key) == Some(&request_id) {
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
        self.generated_size + self.client_size + self.round.len() * REQUEST_OVERHEAD / 2
    }

    /// Returns the memory of the IDs that the client has chosen.
    pub fn get_client_size(&self) -> usize {
        self.client_size
    }
}
