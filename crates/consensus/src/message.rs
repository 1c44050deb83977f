//! The messages between the members of one epoch.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Ballot, BootId, Closing, CutoverMessage, DiskTrust, Frontier, Instance, InstanceId, Proposal,
    Report,
};

/// A message within one epoch. Between two members, messages arrive in order and without gaps, or the receiver is told
/// of the gap through [`crate::Replica::disconnect_member`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// The sender votes in this epoch. Its other voting messages and its link state count only after this one.
    Opened,
    /// Asks a proposer to propose the sender's command.
    Submit(Proposal),
    /// The next instance of the sender's lane. It is also the sender's vote.
    Propose {
        /// The position in the lane.
        index: u32,
        /// The command.
        instance: Instance,
    },
    /// The sender has voted on the lane up to this instance, and agreed unless it said otherwise before.
    Acknowledge(InstanceId),
    /// The part of dependency order that the other protocols do not have.
    Dependency(DependencyMessage),
    /// What the sender has executed.
    Progress {
        /// The executed prefix of each lane.
        executed: Frontier,
        /// The lowest horizon that the sender's later proposals can have.
        horizon_s: u32,
        /// The reads that it has started since its last such message.
        read_count: u32,
    },
    /// The sender has stopped voting. From a leader, this also releases its lease.
    Sealed,
    /// The part of a switch.
    Switch(SwitchMessage),
    /// The next instance of the sender's lane, which the sender may not have synced. It is no vote: an `Acknowledge`
    /// follows the sync. If the sender loses the record, its next boot cannot propose another instance at this index.
    ProposeEarly {
        /// The position in the lane.
        index: u32,
        /// The command.
        instance: Instance,
    },
    /// The part of a cutover that precedes its Paxos phase 2.
    Cutover(CutoverMessage),
    /// A `Submit` from before the sender has opened the epoch. It expects the successor that a cutover has planned.
    SubmitEarly {
        /// The sender's boot, whose request numbers the command uses.
        boot: BootId,
        /// The command.
        proposal: Proposal,
    },
}

/// A vote or decision on the instance at `index` of the origin's lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DependencyMessage {
    /// To the origin: the voter knows conflicts that the initial dependencies do not cover.
    Disagree {
        /// The instance.
        index: u32,
        /// The initial dependencies joined with the voter's conflicts.
        dependencies: Frontier,
    },
    /// From the origin: the slow path.
    Accept {
        /// The instance.
        index: u32,
        /// The union of a majority's votes.
        dependencies: Frontier,
    },
    /// To the origin: the sender has logged the `Accept`.
    Accepted {
        /// The instance.
        index: u32,
    },
    /// From the origin: the instance is committed.
    Commit {
        /// The instance.
        index: u32,
        /// The final dependencies; `None` for the initial ones.
        dependencies: Option<Frontier>,
    },
}

/// Single-decree Paxos on the epoch's closing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SwitchMessage {
    /// Phase 1: stop voting and report.
    Seal(Ballot),
    /// Answers `Seal`.
    Report {
        /// The sealer's ballot.
        ballot: Ballot,
        /// What the sender holds; `None` if its trust level is [`DiskTrust::Unusable`].
        report: Option<Box<Report>>,
    },
    /// The sender has promised this higher ballot.
    Reject(Ballot),
    /// Phase 2: accept this closing.
    Close {
        /// The sealer's ballot.
        ballot: Ballot,
        /// The proposed value.
        closing: Arc<Closing>,
    },
    /// Answers `Close`, to every member. With [`DiskTrust::Unusable`] it is an answer, but no acceptance.
    Accepted {
        /// The sealer's ballot.
        ballot: Ballot,
        /// The sender's trust level.
        trust: DiskTrust,
    },
    /// The closing of this ballot is chosen.
    Chosen(Ballot),
    /// Answers a member that is behind: this closing is chosen.
    Closed(Arc<Closing>),
    /// Asks for the instances above `start`, up to `end`.
    Fetch {
        /// What the sender holds.
        start: Frontier,
        /// What it needs.
        end: Frontier,
    },
    /// Answers `Fetch`, once per instance.
    Supply(InstanceId, Instance),
    /// Answers a `Fetch` that starts below this collected prefix of the sender. Only a copy can give the receiver the rest.
    Collected(Frontier),
}

impl SwitchMessage {
    /// Returns whether this reports on the acceptance of a cutover's closing.
    pub(crate) fn is_cutover_result(&self) -> bool {
        matches!(self, Self::Accepted { ballot, .. } | Self::Chosen(ballot) if ballot.is_cutover())
    }

    /// Returns the closing of a `Close`.
    pub fn find_proposed_closing(&self) -> Option<&Closing> {
        match self {
            Self::Close { closing, .. } => Some(closing),
            _ => None,
        }
    }

    /// Returns the answer of a member with an unusable disk.
    pub fn answer_as_unusable(&self) -> Option<Self> {
        match *self {
            Self::Seal(ballot) => Some(Self::Report { ballot, report: None }),
            Self::Close { ballot, .. } => {
                Some(Self::Accepted { ballot, trust: DiskTrust::Unusable })
            }
            _ => None,
        }
    }
}
