//! I/O-free consensus protocols and the switch between epochs.
//!
//! A [`Replica`] is one member's part in one [`Epoch`]. Every protocol appends commands to *lanes*, one gap-free
//! sequence per proposer, and differs only in when, and in which order, they execute. The durable part of a replica is
//! its [`EpochLog`], which changes only through [`Record`] values; everything else is lost in a restart, after which the
//! replica never votes in that epoch again. `docs/internals/protocol.md` has the safety argument.
//!
//! Commands are opaque. Two of them conflict when their key hashes are equal, so a hash collision only adds ordering.

mod capacity;
mod epoch;
mod grants;
mod host;
mod instance;
mod leaderless;
mod log;
mod message;
mod multi_paxos;
mod payload;
mod protocol;
mod replica;
mod role;
mod voter;

pub use epoch::{Ballot, Closing, CutoverMessage, CutoverPlan, Report, ReportEntry};
pub use epochkv_types::{
    BootId, Cause, ClosingSummary, DiskTrust, Epoch, EpochNumber, KeyInterval, KeySet, LogPosition,
    MAX_MEMBERS, Member, MemberIndex, MemberSet, NodeId, Pin, PinnedProtocol, ProtocolKind,
    RangeId, Timestamp,
};
pub use host::*;
pub use instance::*;
pub use log::*;
pub use message::*;
pub use payload::{copy_payload, join_payload};
pub use replica::*;
pub use voter::{ProposalRefusal, get_quorum_value, may_use_streams};
