//! The grants that a member has given to the readers of one epoch: a Multi-Paxos leader, or all members in timestamp order.
//!
//! Every echo to a reader is a grant, and the reader counts it from the member's `Opened` until its `Sealed`. Both wait
//! for the sync of the opening, and echoes overtake them. The link can fail between the two. So a member that seals before
//! that sync must also honour the echoes that it sends after its seal, until the notice has joined the link.

use crate::{
    Epoch, Host, LogPosition, MAX_MEMBERS, MemberIndex, MemberSet, ProtocolKind, may_use_streams,
};

/// How often a member checks whether its notice has left. The last grant is taken then, so it ends up to this much later.
const SYNC_CHECK_INTERVAL_US: u64 = 10_000;

/// Whether a member may accept a closing.
#[derive(Clone, Debug)]
pub(crate) struct Grants {
    /// The members that take no further read in this epoch.
    released: MemberSet,
    /// Each echo is a further grant until this position is synced, because the seal notice waits for that.
    held_notice: Option<LogPosition>,
    /// The local time at which the last grant to each member ends.
    expiries_us: [u64; MAX_MEMBERS],
}

impl Grants {
    /// Returns the grants of an earlier boot, which all end by `expiry_us`.
    pub fn new(expiry_us: u64) -> Self {
        let (released, held_notice) = Default::default();
        Self { released, held_notice, expiries_us: [expiry_us; MAX_MEMBERS] }
    }

    pub fn release_readers(&mut self, readers: MemberSet) {
        readers.iter().for_each(|reader| self.released.insert(reader));
    }

    /// Notes that the voter `own_index` has sealed, and that its notice joins the links when `position` is synced. No reader
    /// counts an earlier boot in an epoch that names this one.
    pub fn record_seal(
        &mut self,
        own_index: MemberIndex,
        position: LogPosition,
        epoch: &Epoch,
        host: &dyn Host,
    ) {
        self.released.insert(own_index);
        self.expiries_us = Default::default();
        self.record_notice(position, epoch, host);
    }

    /// Takes the grants of the links, now and until `position` is synced.
    pub fn record_notice(&mut self, position: LogPosition, epoch: &Epoch, host: &dyn Host) {
        let readers = self.list_readers(epoch, host);
        let is_held = position > host.get_synced_position();
        self.held_notice = (is_held && !readers.is_empty()).then_some(position);
        for reader in readers.iter() {
            let link = host.get_link(reader);
            let expiry_us = &mut self.expiries_us[usize::from(reader)];
            *expiry_us = (*expiry_us).max(match epoch.protocol {
                ProtocolKind::MultiPaxos { .. } => link.grant_expiry_us,
                _ => link.read_grant_expiry_us,
            });
        }
    }

    pub fn is_renewing(&self) -> bool {
        self.held_notice.is_some()
    }

    /// Returns the local time at which to check again, or `None` if no reader can rely on a grant any more.
    pub fn poll_expiry(&mut self, epoch: &Epoch, host: &dyn Host) -> Option<u64> {
        if let Some(position) = self.held_notice {
            self.record_notice(position, epoch, host);
        }
        if self.is_renewing() {
            return Some(host.get_time_us() + SYNC_CHECK_INTERVAL_US);
        }
        let readers = self.list_readers(epoch, host).iter();
        let expiry_us = readers.map(|reader| self.expiries_us[usize::from(reader)]).max();
        expiry_us.filter(|&expiry_us| host.get_time_us() < expiry_us)
    }

    /// Returns the members that may still answer reads from grants.
    fn list_readers(&self, epoch: &Epoch, host: &dyn Host) -> MemberSet {
        let readers = match epoch.protocol {
            ProtocolKind::MultiPaxos { leader } => MemberSet::from_member(leader),
            _ if host.grants_local_reads() && may_use_streams(epoch) => epoch.get_named_members(),
            _ => MemberSet::default(),
        };
        readers.subtract(self.released)
    }
}
