//! Catch-up: one mechanism for a restarted, emptied, cut-off or new replica.
//!
//! The follower asks a donor for a stream. The donor sends a snapshot of its replica, or only the keys that changed, and
//! then every record that it logs. The follower logs all of it, so it holds what the donor holds and can help to close
//! the epoch, but it votes only from the first epoch that names it.
//!
//! [`CatchUps`] is the receiving side for all ranges of a node, and [`Donor`] the sending side. The work of each message,
//! flush and tick is bounded, whatever the count of ranges that are behind.

mod backlog_progress;
mod catch_up;
mod copy_progress;
mod donor;
mod donor_channels;
mod donor_queues;
mod follower;
mod incoming_stream;
mod move_budget;
mod stream_limit;
mod transfer_rate;

pub(crate) use donor::{Donor, FollowRequest};
pub(crate) use follower::CatchUps;
pub(crate) use incoming_stream::StreamEvent;
