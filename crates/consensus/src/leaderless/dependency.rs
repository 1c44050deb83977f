//! Dependency order: the commit protocol of EPaxos* (Ryabinin, Gotsman and Sutra, OPODIS 2025).
//!
//! A majority of votes equal to the initial dependencies commits. Otherwise the origin runs `Accept` on the union of a
//! majority's votes. Only the origin commits, and there is no recovery of single instances: a stuck instance causes a
//! switch, whose closing rule recovers all of them.

use rustc_hash::FxHashMap;

use super::Graph;
use crate::capacity::ReleaseCapacity;
use crate::protocol::{Context, Protocol, ReadPosition, Ready};
use crate::{
    DependencyMessage, EpochLog, Frontier, Instance, InstanceId, MemberIndex, MemberSet, Message,
    Order, Record, Release, Status,
};

/// The origin's count for an instance on which some voter disagreed.
#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    disagreed: MemberSet,
    union: Frontier,
    accepted: MemberSet,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct DependencyOrder {
    graph: Graph,
    tallies: FxHashMap<u32, Tally>,
    ready: Vec<InstanceId>,
}

impl DependencyOrder {
    fn count_votes(&mut self, id: InstanceId, context: &mut Context) {
        if context.log.find_entry(id).is_none_or(|entry| entry.status != Status::Agreed) {
            return;
        }
        let voters = context.votes.get_voters(id);
        let tally = self.tallies.get(&id.index).copied().unwrap_or_default();
        if voters.subtract(tally.disagreed).len() >= context.votes.quorum_size {
            self.commit_own_instance(id, None, context);
        } else if voters.len() >= context.votes.quorum_size {
            context.host.count_event("slow_path");
            context.log.write(Record::Decide(id, Status::Accepted(tally.union)), context.host);
            self.tallies
                .insert(id.index, Tally { accepted: MemberSet::from_member(id.lane), ..tally });
            let accept = DependencyMessage::Accept { index: id.index, dependencies: tally.union };
            context.host.send_message(context.votes.peers, &Message::Dependency(accept));
        }
    }

    fn commit_own_instance(
        &mut self,
        id: InstanceId,
        dependencies: Option<Frontier>,
        context: &mut Context,
    ) {
        self.tallies.remove(&id.index);
        self.commit_instance(id, dependencies, context);
        let commit = DependencyMessage::Commit { index: id.index, dependencies };
        context.host.send_message(context.votes.peers, &Message::Dependency(commit));
    }

    fn commit_instance(
        &mut self,
        id: InstanceId,
        dependencies: Option<Frontier>,
        context: &mut Context,
    ) {
        let dependencies = dependencies
            .unwrap_or_else(|| context.log.get_entry(id).instance.get_initial_dependencies());
        context.log.write(Record::Decide(id, Status::Committed(dependencies)), context.host);
        self.graph.commit_instance(id, dependencies, &mut self.ready);
    }
}

impl Protocol for DependencyOrder {
    fn order_proposal(&mut self, key_hash: u64, context: &mut Context) -> Order {
        // Covering the collected prefix makes the removal of conflict entries invisible: every pair stays ordered, and a
        // voter that has collected less than the origin has no reason to disagree.
        Order::Dependencies(
            self.graph.get_conflicts(key_hash).join(context.log.get_header().collected),
        )
    }

    /// A slow path can depend on later commands, and those on still later ones, so that a contended key never executes. If
    /// each origin pauses until the component has closed, that chain ends.
    fn must_hold_proposal(&self, key_hash: u64) -> bool {
        self.graph.has_growing_component(key_hash)
    }

    fn get_waiting_lanes(&self, key_hash: u64) -> MemberSet {
        self.graph.get_waiting_lanes(key_hash)
    }

    fn vote_on_instance(
        &mut self,
        id: InstanceId,
        instance: &Instance,
        context: &mut Context,
    ) -> Status {
        let conflicts = self.graph.insert_instance(id, instance.proposal.key_hash);
        let initial = instance.get_initial_dependencies();
        if initial.covers_all(&conflicts) {
            return Status::Agreed;
        }
        let vote =
            DependencyMessage::Disagree { index: id.index, dependencies: initial.join(conflicts) };
        context.host.send_message(MemberSet::from_member(id.lane), &Message::Dependency(vote));
        Status::Disagreed
    }

    fn handle_votes(
        &mut self,
        lane: MemberIndex,
        previous_index: u32,
        index: u32,
        context: &mut Context,
    ) {
        // The closing of a cutover has the decisions that preceded the end of the lane. A slow path may still commit one.
        if lane == context.votes.own_index && !context.votes.is_lane_ended {
            (previous_index + 1..=index)
                .for_each(|index| self.count_votes(InstanceId { lane, index }, context));
        }
    }

    fn handle_message(
        &mut self,
        sender: MemberIndex,
        message: DependencyMessage,
        context: &mut Context,
    ) {
        let own_index = context.votes.own_index;
        match message {
            DependencyMessage::Disagree { index, dependencies } => {
                let entry = context.log.find_entry(InstanceId { lane: own_index, index });
                if entry.is_some_and(|entry| entry.status == Status::Agreed) {
                    let tally = self.tallies.entry(index).or_default();
                    tally.disagreed.insert(sender);
                    tally.union = tally.union.join(dependencies);
                }
            }
            DependencyMessage::Accept { index, dependencies } => {
                let record = Record::Decide(
                    InstanceId { lane: sender, index },
                    Status::Accepted(dependencies),
                );
                context.log.write(record, context.host);
                let reply = Message::Dependency(DependencyMessage::Accepted { index });
                context.host.send_message(MemberSet::from_member(sender), &reply);
            }
            DependencyMessage::Accepted { index } => {
                let Some(tally) = self.tallies.get_mut(&index) else { return };
                tally.accepted.insert(sender);
                if tally.accepted.len() >= context.votes.quorum_size {
                    let dependencies = Some(tally.union);
                    self.commit_own_instance(
                        InstanceId { lane: own_index, index },
                        dependencies,
                        context,
                    );
                }
            }
            DependencyMessage::Commit { index, dependencies } => {
                self.commit_instance(InstanceId { lane: sender, index }, dependencies, context);
            }
        }
    }

    fn take_ready(&mut self, ready: &mut Ready, _context: &mut Context) {
        ready.extend(self.ready.drain(..));
    }

    fn find_read_blocker(
        &self,
        position: &ReadPosition,
        key_hash: Option<u64>,
        log: &EpochLog,
    ) -> Option<InstanceId> {
        match key_hash {
            Some(key_hash) => self.graph.find_unexecuted(key_hash, position.frontier),
            None => log.get_executed().iter_until(position.frontier).next(),
        }
    }

    fn forget_instances(&mut self, prefix: Frontier) {
        self.tallies.release_capacity();
        self.ready.release_capacity();
        self.graph.remove_prefix(prefix);
    }

    /// The closing rule drops an instance that its origin reports as uncommitted, so the origin's commit record must be
    /// on its disk before anything observes the execution.
    fn get_release(&self) -> Release {
        Release::AfterSync
    }
}
