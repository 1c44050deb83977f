//! Proposals whose timestamp the caller chooses, so that commands in different ranges get one order.
//!
//! A lane's timestamps never decrease, but may repeat. Voters and closings both order equal ones by lane and then by index.

use super::Voter;
use crate::protocol::AnyProtocol;
use crate::{EpochLog, Host, Order, Proposal, Timestamp};

/// Why [`crate::Replica::propose_at`] has not proposed a command. It never proposes it later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProposalRefusal {
    /// The own promise has reached `timestamp`, or the own lane has a higher one.
    Late,
    /// The replica is no proposer of this epoch.
    NotProposer,
    /// The replica is not voting, has ended its lane, or may not stamp until its opening is synced.
    Unavailable,
}

impl Voter {
    /// See [`crate::Replica::propose_at`].
    pub fn propose_at(
        &mut self,
        proposal: Proposal,
        timestamp: Timestamp,
        log: &mut EpochLog,
        host: &mut dyn Host,
    ) -> Result<(), ProposalRefusal> {
        if !log.get_epoch().get_proposers().contains(self.votes.own_index) {
            return Err(ProposalRefusal::NotProposer);
        }
        if self.votes.is_lane_ended || self.must_defer_stamp(host) {
            return Err(ProposalRefusal::Unavailable);
        }
        let AnyProtocol::Timestamp(protocol) = &mut self.protocol else {
            self.propose(proposal, log, host);
            return Ok(());
        };
        if !protocol.reserve_timestamp(timestamp, host.get_clock()) {
            return Err(ProposalRefusal::Late);
        }
        self.append_ordered_proposal(proposal, Order::Timestamp(timestamp), log, host);
        Ok(())
    }
}
