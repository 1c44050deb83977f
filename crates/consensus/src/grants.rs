//! The leases that a member has granted to the leader of one epoch.
//!
//! Every echo to the leader is a grant, and the leader counts it from the member's `Opened` until its `Sealed`. Both wait
//! for the sync of the opening, and echoes overtake them. The link can fail between the two. So a member that seals before
//! that sync must also honour the echoes that it sends after its seal, until the notice has joined the link.

use crate::{Host, LogPosition, MemberIndex};

/// How often a member checks whether its notice has left. The last grant is taken then, so it ends up to this much later.
const SYNC_CHECK_INTERVAL_US: u64 = 10_000;

/// Whether a member may accept a closing of a Multi-Paxos epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Grants {
    /// The leader takes no further read in this epoch.
    Released,
    /// The member's seal notice waits for the sync of this position, so each echo is a further grant.
    Renewing(LogPosition),
    /// The last grant ends at this local time.
    Until(u64),
}

impl Grants {
    /// Notes that the seal notice joins the link to `leader` when `position` is synced.
    pub fn record_notice(&mut self, leader: MemberIndex, position: LogPosition, host: &dyn Host) {
        *self = match *self {
            Self::Released => Self::Released,
            _ if position > host.get_synced_position() => Self::Renewing(position),
            _ => Self::Until(host.get_link(leader).grant_expiry_us),
        };
    }

    /// Returns the local time at which to check again, or `None` if `leader` can rely on no grant any more.
    pub fn poll_expiry(&mut self, leader: MemberIndex, host: &dyn Host) -> Option<u64> {
        if let Self::Renewing(position) = *self {
            self.record_notice(leader, position, host);
        }
        match *self {
            Self::Renewing(_) => Some(host.get_time_us() + SYNC_CHECK_INTERVAL_US),
            Self::Until(expiry_us) if host.get_time_us() < expiry_us => Some(expiry_us),
            Self::Until(_) | Self::Released => None,
        }
    }
}
