//! Keeps one process per node ID.
//!
//! A process closes its control connection before it opens the next. So a handshake under the ID of a connection that
//! still delivers frames comes from a second process. Accepting it would reset the node's links at every turn. Safety
//! does not depend on this check: votes name a boot, and two processes have different boots.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use epochkv_consensus::NodeId;
use epochkv_node::{Channel, DuplicateProcess};
use rustc_hash::FxHashMap;

use super::framing::Hello;

/// What a confirmed duplicate reads on its connection. No other connection carries data in this direction.
pub const DUPLICATE_NOTICE: &[u8] = b"duplicate node ID";

/// The silence after which a connection yields to a new one, as it must after its machine has lost power.
const SILENCE_TIMEOUT_US: u64 = 1_000_000;
/// A connection must have delivered frames for this long to be defended. After a pause of this node, the listener's
/// backlog holds connections that their sender has already abandoned.
const MIN_LIFETIME_US: u64 = 100_000;
/// A rejection may follow from a close that has not arrived yet. Rejections over this time prove a second process.
const CONFIRMATION_DURATION_US: u64 = 2_000_000;
/// The time for which a duplicate is reported after its last attempt.
const REPORT_DURATION_US: u64 = 5_000_000;

/// The time of a connection's latest frame. The connection owns it, so it ends with the connection.
pub type LastFrameTime = Arc<AtomicU64>;

/// Why a connection is not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// Whether the sender is certainly a second process.
    pub is_confirmed: bool,
}

/// The accepted control connection of one node.
struct Incumbent {
    address: String,
    accepted_at_us: u64,
    last_frame_us: Weak<AtomicU64>,
    first_conflict_us: Option<u64>,
}

/// The accepted and the rejected processes.
#[derive(Default)]
pub struct SenderTable {
    incumbents: FxHashMap<NodeId, Incumbent>,
    listed_addresses: FxHashMap<NodeId, String>,
    /// The advertised address of each rejected process, and the time of its last attempt.
    duplicates: BTreeMap<NodeId, (String, u64)>,
    has_changed: bool,
}

impl SenderTable {
    /// Records the address of `node` in the node list. The process that advertises it wins on every peer.
    pub fn set_listed_address(&mut self, node: NodeId, address: String) {
        self.listed_addresses.insert(node, address);
    }

    /// Decides whether the connection that sent `hello` may deliver frames.
    pub fn admit_sender(
        &mut self,
        hello: &Hello,
        last_frame_us: &LastFrameTime,
        now_us: u64,
    ) -> Result<(), Conflict> {
        let is_listed = self.listed_addresses.get(&hello.sender) == Some(&hello.address);
        if let Some(incumbent) = self.incumbents.get_mut(&hello.sender)
            && incumbent.is_delivering(now_us)
            && match incumbent.address == hello.address {
                true => hello.channel == Channel::Control,
                false => !is_listed,
            }
        {
            let first_conflict_us = *incumbent.first_conflict_us.get_or_insert(now_us);
            let is_confirmed = now_us >= first_conflict_us + CONFIRMATION_DURATION_US;
            if is_confirmed {
                self.record_duplicate(hello.sender, &hello.address, now_us);
            }
            return Err(Conflict { is_confirmed });
        }
        if hello.channel == Channel::Control {
            let incumbent = Incumbent {
                address: hello.address.clone(),
                accepted_at_us: now_us,
                last_frame_us: Arc::downgrade(last_frame_us),
                first_conflict_us: None,
            };
            self.incumbents.insert(hello.sender, incumbent);
        }
        Ok(())
    }

    /// Rejects a `hello` under this node's own ID, with which a process asks whether that ID's listed address is in use.
    /// One with `own_address` is this process, under another name.
    pub fn reject_probe(&mut self, hello: &Hello, own_address: &str, now_us: u64) -> Conflict {
        let is_confirmed = hello.address != own_address;
        if is_confirmed {
            self.record_duplicate(hello.sender, &hello.address, now_us);
        }
        Conflict { is_confirmed }
    }

    /// Records that the process that advertises `address` is a second one with the ID `sender`.
    pub fn record_duplicate(&mut self, sender: NodeId, address: &str, now_us: u64) {
        if self.duplicates.insert(sender, (address.to_owned(), now_us)).is_none() {
            tracing::warn!(peer = sender.0, address, "rejecting a second process with a node's ID");
            self.has_changed = true;
        }
    }

    /// Forgets the closed connections, and the duplicates that have stopped connecting.
    pub fn remove_expired(&mut self, now_us: u64) {
        self.incumbents.retain(|_, incumbent| incumbent.last_frame_us.strong_count() > 0);
        let count = self.duplicates.len();
        self.duplicates.retain(|_, (_, attempt_us)| now_us < *attempt_us + REPORT_DURATION_US);
        self.has_changed |= self.duplicates.len() != count;
    }

    /// Returns the rejected processes, if they have changed since the last call.
    pub fn take_changed_duplicates(&mut self) -> Option<Vec<DuplicateProcess>> {
        let duplicates = self.duplicates.iter();
        let duplicates = duplicates
            .map(|(&node, (address, _))| DuplicateProcess { node, peer_address: address.clone() });
        std::mem::take(&mut self.has_changed).then(|| duplicates.collect())
    }
}

impl Incumbent {
    fn is_delivering(&self, now_us: u64) -> bool {
        self.last_frame_us.upgrade().is_some_and(|last_frame_us| {
            let last_frame_us = last_frame_us.load(Ordering::Relaxed);
            last_frame_us >= self.accepted_at_us + MIN_LIFETIME_US
                && now_us < last_frame_us + SILENCE_TIMEOUT_US
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: u64 = 1_000_000;

    fn connect_sender(
        table: &mut SenderTable,
        address: &str,
        now_us: u64,
    ) -> Result<LastFrameTime, Conflict> {
        let hello = Hello {
            cluster_name: String::new(),
            sender: NodeId(2),
            region: String::new(),
            address: address.into(),
            receiver: NodeId(1),
            channel: Channel::Control,
            session: None,
            revision: 1,
        };
        let last_frame_us = LastFrameTime::default();
        table.admit_sender(&hello, &last_frame_us, now_us).map(|()| last_frame_us)
    }

    #[test]
    fn second_process_is_rejected_only_while_the_first_delivers_frames() {
        for address in ["first", "second"] {
            let mut table = SenderTable::default();
            let first = connect_sender(&mut table, "first", 0).unwrap();
            for (now_us, is_confirmed) in [(SECOND_US, false), (3 * SECOND_US, true)] {
                first.store(now_us, Ordering::Relaxed);
                let conflict = connect_sender(&mut table, address, now_us).unwrap_err();
                assert_eq!(conflict, Conflict { is_confirmed });
                assert_eq!(table.take_changed_duplicates().is_some(), is_confirmed);
            }
            let successor = connect_sender(&mut table, address, 4 * SECOND_US).unwrap();
            successor.store(5 * SECOND_US, Ordering::Relaxed);
            drop(successor);
            connect_sender(&mut table, "third", 5 * SECOND_US).unwrap();
            table.remove_expired(8 * SECOND_US);
            assert_eq!(table.take_changed_duplicates(), Some(Vec::new()));
        }
    }

    #[test]
    fn process_with_the_listed_address_replaces_another() {
        let mut table = SenderTable::default();
        table.set_listed_address(NodeId(2), "listed".into());
        let other = connect_sender(&mut table, "other", 0).unwrap();
        other.store(SECOND_US, Ordering::Relaxed);
        connect_sender(&mut table, "listed", SECOND_US).unwrap();
    }
}
