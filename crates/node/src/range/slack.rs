//! How long a replica's messages and records can wait without delaying an answer.
//!
//! Each frame wakes a peer and each sync wakes the disk, whatever they carry. In Multi-Paxos most of them are not on the path
//! of any answer: the leader's own write commits with the vote of one member, the one that completes its nearest majority.
//! Everything else can wait for company. Slack never changes the order on a link, so safety does not depend on it.

use epochkv_consensus::{Epoch, MAX_MEMBERS, MemberIndex, Message, ProtocolKind, Record};

/// The longest wait. It is also what a write loses when the member that completes the majority is slow.
const MAX_SLACK_US: u64 = 40_000;
/// A shorter wait would save no frame.
const MIN_SLACK_US: u64 = 5_000;
/// Votes to a follower below this round trip have no slack. With slack, the finished writes of one sequential client would
/// stay unexecuted there, and that follower would pace its cycles as it does for many clients.
const NEAR_ROUND_TRIP_US: u32 = 10_000;
/// How long a follower counts as waiting for votes after its write has arrived here.
const ORIGIN_DURATION_US: u64 = 200_000;
const REFRESH_INTERVAL_US: u64 = 100_000;

/// The slack of one replica in one epoch.
#[derive(Debug)]
pub(crate) struct Slack {
    /// `None` in the leaderless protocols, where every member waits for every message.
    leader: Option<MemberIndex>,
    quorum_size: usize,
    /// At the leader: the slack of its own writes on the way to each member. Its own entry is that of its disk.
    proposal_slacks_us: [u32; MAX_MEMBERS],
    /// Whether the round trip to each member is below [`NEAR_ROUND_TRIP_US`].
    is_near: [bool; MAX_MEMBERS],
    next_refresh_us: u64,
    /// For each follower, the time until which it may be waiting for votes on its write.
    origin_until_us: [u64; MAX_MEMBERS],
}

impl Slack {
    pub fn new(epoch: &Epoch) -> Self {
        let leader = match epoch.protocol {
            ProtocolKind::MultiPaxos { leader } => Some(leader),
            ProtocolKind::Dependency | ProtocolKind::Timestamp { .. } => None,
        };
        let (proposal_slacks_us, origin_until_us) = Default::default();
        Self {
            leader,
            quorum_size: epoch.get_quorum_size(),
            proposal_slacks_us,
            is_near: [false; MAX_MEMBERS],
            next_refresh_us: 0,
            origin_until_us,
        }
    }

    /// Notes a write of `origin`. `find_round_trip_us` gives this replica's round trip to a member that votes.
    pub fn record_write(
        &mut self,
        origin: MemberIndex,
        own_index: Option<MemberIndex>,
        now_us: u64,
        find_round_trip_us: impl Fn(MemberIndex) -> Option<u32>,
    ) {
        let Some(leader) = self.leader else { return };
        self.origin_until_us[usize::from(origin)] = now_us + ORIGIN_DURATION_US;
        if now_us >= self.next_refresh_us {
            self.next_refresh_us = now_us + REFRESH_INTERVAL_US;
            let round_trips_us =
                std::array::from_fn(|member| find_round_trip_us(member as MemberIndex));
            self.is_near = round_trips_us.map(|us| us.is_some_and(|us| us < NEAR_ROUND_TRIP_US));
            if own_index == Some(leader) {
                self.proposal_slacks_us = compute_slacks_us(round_trips_us, self.quorum_size);
            }
        }
    }

    /// Returns how long `message` to `receiver` can wait for a frame.
    pub fn get_message_slack_us(
        &self,
        message: &Message,
        receiver: MemberIndex,
        now_us: u64,
    ) -> u64 {
        let Some(leader) = self.leader else { return 0 };
        match message {
            Message::ProposeEarly { instance, .. } if instance.proposal.origin == leader => {
                self.proposal_slacks_us[usize::from(receiver)].into()
            }
            Message::Acknowledge(_)
                if receiver != leader
                    && !self.is_near[usize::from(receiver)]
                    && now_us >= self.origin_until_us[usize::from(receiver)] =>
            {
                MAX_SLACK_US
            }
            _ => 0,
        }
    }

    /// Returns how long `record` can wait for a sync, unless an output that depends on it asks for one.
    pub fn get_record_slack_us(&self, record: &Record) -> u64 {
        match record {
            Record::Execute(_) | Record::Collect { .. } => MAX_SLACK_US,
            Record::Append(id, entry) if Some(entry.instance.proposal.origin) == self.leader => {
                self.proposal_slacks_us[usize::from(id.lane)].into()
            }
            _ => 0,
        }
    }
}

/// Returns half of the difference between each round trip and that of the majority. A nearer member then still votes
/// before it is needed, and a farther one is needed only after a failure.
fn compute_slacks_us(
    round_trips_us: [Option<u32>; MAX_MEMBERS],
    quorum_size: usize,
) -> [u32; MAX_MEMBERS] {
    let mut sorted_us = round_trips_us.map(|round_trip_us| round_trip_us.unwrap_or(u32::MAX));
    sorted_us.sort_unstable();
    let majority_us =
        Some(sorted_us[quorum_size - 1]).filter(|&majority_us| majority_us < u32::MAX);
    round_trips_us.map(|round_trip_us| {
        let slack_us = round_trip_us
            .zip(majority_us)
            .map_or(0, |(own_us, majority_us)| own_us.abs_diff(majority_us) / 2);
        if u64::from(slack_us) < MIN_SLACK_US { 0 } else { slack_us.min(MAX_SLACK_US as u32) }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_slacks_ms(round_trips_ms: [Option<u32>; MAX_MEMBERS]) -> [u32; MAX_MEMBERS] {
        let round_trips_us = round_trips_ms.map(|round_trip_ms| round_trip_ms.map(|ms| ms * 1_000));
        compute_slacks_us(round_trips_us, 3).map(|slack_us| slack_us / 1_000)
    }

    #[test]
    fn only_the_member_that_completes_the_majority_has_no_slack() {
        assert_eq!(compute_slacks_ms([0, 90, 178, 236, 338].map(Some)), [40, 40, 0, 29, 40]);
        assert_eq!(
            compute_slacks_ms([Some(0), Some(90), None, Some(236), Some(338)]),
            [40, 40, 0, 0, 40]
        );
    }

    #[test]
    fn only_votes_to_distant_followers_have_slack() {
        let mut slack = Slack {
            leader: Some(0),
            quorum_size: 3,
            proposal_slacks_us: [0; MAX_MEMBERS],
            is_near: [false; MAX_MEMBERS],
            next_refresh_us: 0,
            origin_until_us: [0; MAX_MEMBERS],
        };
        let round_trips_us = [Some(90_000), Some(0), Some(300), Some(90_000), None];
        slack.record_write(0, Some(1), 1, |member| round_trips_us[usize::from(member)]);
        let vote = Message::Acknowledge(epochkv_consensus::InstanceId { lane: 0, index: 1 });
        let slacks_us = [0, 2, 3, 4].map(|member| slack.get_message_slack_us(&vote, member, 1));
        assert_eq!(slacks_us, [0, 0, MAX_SLACK_US, MAX_SLACK_US]);
    }

    #[test]
    fn nearby_members_and_a_minority_have_no_slack() {
        assert_eq!(compute_slacks_ms([0, 1, 1, 2, 9].map(Some)), [0; 5]);
        assert_eq!(compute_slacks_ms([Some(0), Some(90), None, None, None]), [0; 5]);
    }
}
