//! Multi-Paxos: the leader's lane is the log.
//!
//! An epoch is one ballot of the leader. Its phase 1 is the switch that opened it, so an election is a switch as well,
//! and no slot ever holds a value of a dead ballot. Acceptors send their votes to every member, so an origin learns a
//! commit without the return trip through the leader.

use rustc_hash::FxHashMap;

use crate::capacity::ReleaseCapacity;
use crate::protocol::{Context, Protocol, ReadPosition, Ready};
use crate::{EpochLog, Instance, InstanceId, MemberIndex, Order, Status};

#[derive(Clone, Debug)]
pub(crate) struct MultiPaxos {
    leader: MemberIndex,
    /// The last unexecuted slot of each key.
    last_slots: FxHashMap<u64, u32>,
}

impl MultiPaxos {
    pub fn new(leader: MemberIndex) -> Self {
        Self { leader, last_slots: FxHashMap::default() }
    }
}

impl Protocol for MultiPaxos {
    fn order_proposal(&mut self, _key_hash: u64, _context: &mut Context) -> Order {
        Order::Slot
    }

    fn vote_on_instance(
        &mut self,
        id: InstanceId,
        instance: &Instance,
        _context: &mut Context,
    ) -> Status {
        assert_eq!(id.lane, self.leader, "a member that is not the leader proposed");
        self.last_slots.insert(instance.proposal.key_hash, id.index);
        Status::Agreed
    }

    fn take_ready(&mut self, ready: &mut Ready, context: &mut Context) {
        let lane = self.leader;
        let committed = context.votes.get_committed()[lane].min(context.log.get_end()[lane]);
        for index in context.log.get_executed()[lane] + 1..=committed {
            let id = InstanceId { lane, index };
            let key_hash = context.log.get_entry(id).instance.proposal.key_hash;
            if self.last_slots.get(&key_hash) == Some(&index) {
                self.last_slots.remove(&key_hash);
            }
            ready.push(id);
        }
        self.last_slots.release_capacity();
    }

    fn find_read_blocker(
        &self,
        position: &ReadPosition,
        key_hash: Option<u64>,
        log: &EpochLog,
    ) -> Option<InstanceId> {
        let last_slot = match key_hash {
            Some(key_hash) => *self.last_slots.get(&key_hash)?,
            None => u32::MAX,
        };
        let id =
            InstanceId { lane: self.leader, index: last_slot.min(position.frontier[self.leader]) };
        (!log.get_executed().covers(id)).then_some(id)
    }
}
