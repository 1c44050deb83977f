//! Compares the votes that the replicas count with the records on the voters' disks.
//!
//! A false vote loses a write only if further faults follow, and a lost vote is repaired by the next switch. Neither would
//! show in most histories.

use std::collections::BTreeMap;

use epochkv_consensus::{
    EpochNumber, Frontier, InstanceId, NodeId, RangeId, Replica, get_quorum_value,
};
use epochkv_node::{Batch, Node, SyncedBatch};
use epochkv_storage::StorageError;

use crate::machine::{get_machine_index, get_node_id};
use crate::process::Process;
use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

/// The time in which a command must execute, without faults. It is far below the age at which it would cause a switch.
const EXECUTION_TIMEOUT_US: u64 = 3_000_000;

type EpochKey = (RangeId, EpochNumber);

/// The votes in one epoch, by machine index.
#[derive(Debug, Default)]
struct DurableVotes(Vec<Frontier>);

impl DurableVotes {
    fn get_votes(&self, node: NodeId) -> Frontier {
        self.0.get(get_machine_index(node)).copied().unwrap_or_default()
    }

    fn record_vote(&mut self, node: NodeId, id: InstanceId) {
        let index = get_machine_index(node);
        self.0.resize(self.0.len().max(index + 1), Frontier::default());
        self.0[index][id.lane] = id.index;
    }
}

#[derive(Debug, Default)]
pub(crate) struct VoteLedger {
    /// The votes that have ever been durable on each node.
    durable: BTreeMap<EpochKey, DurableVotes>,
    /// The votes of each node's last batch, if a crash or an error interrupted its sync.
    interrupted: BTreeMap<NodeId, Vec<(RangeId, EpochNumber, InstanceId)>>,
    /// For the epochs whose members are all connected: an earlier time, and every instance that had been appended then.
    appended: BTreeMap<EpochKey, (u64, Frontier)>,
}

impl VoteLedger {
    /// Syncs `batch` of `process` on `node`, and records its votes if that succeeds.
    pub fn persist_batch(
        &mut self,
        node: NodeId,
        process: &mut Process,
        batch: Batch,
    ) -> Result<SyncedBatch, StorageError> {
        self.interrupted.insert(node, Node::list_votes(&batch));
        let batch = process.storage.persist_batch(batch)?;
        for (range, epoch_number, id) in self.interrupted.remove(&node).unwrap_or_default() {
            self.durable.entry((range, epoch_number)).or_default().record_vote(node, id);
        }
        Ok(batch)
    }

    /// Records those votes of an interrupted sync that the start of `node` has found on its disk, as `recovered` shows.
    pub fn record_recovered_votes(&mut self, node: NodeId, recovered: &Node) {
        for (range, epoch_number, id) in self.interrupted.remove(&node).unwrap_or_default() {
            let key = (range, epoch_number);
            if recovered.iter_replicas().any(|replica| {
                get_epoch_key(replica) == key && replica.get_log().get_end()[id.lane] >= id.index
            }) {
                self.durable.entry(key).or_default().record_vote(node, id);
            }
        }
    }

    fn get_epoch_votes(&self, key: EpochKey) -> &DurableVotes {
        static NO_VOTES: DurableVotes = DurableVotes(Vec::new());
        self.durable.get(&key).unwrap_or(&NO_VOTES)
    }

    /// Checks that every named member has synced its votes on what `replica` has collected, also if that is a copy. A member
    /// whose log ends below that prefix concludes that its disk was rolled back. The `holder` sends it only after its own sync.
    fn check_collected_prefix(&self, holder: NodeId, replica: &Replica) -> Result<(), String> {
        let (key, header) = (get_epoch_key(replica), replica.get_log().get_header());
        let votes = self.get_epoch_votes(key);
        let named = header.epoch.members.iter().filter(|member| member.boot.is_some());
        for member in named.filter(|member| member.node != holder) {
            let durable = votes.get_votes(member.node);
            if !durable.covers_all(&header.collected) {
                return Err(format!(
                    "has collected {:?} in {key:?}, and node {} has synced {durable:?}",
                    header.collected, member.node
                ));
            }
        }
        Ok(())
    }

    /// Checks that each vote that `replica` has counted is durable, and that a majority's are for what it has executed.
    fn check_replica(&self, replica: &Replica) -> Result<(), String> {
        let (key, epoch) = (get_epoch_key(replica), replica.get_log().get_epoch());
        let (votes, executed) = (self.get_epoch_votes(key), replica.get_log().get_executed());
        let mut covering_count = 0;
        for member in epoch.get_all_members().iter() {
            let (voter, counted) =
                (epoch.get_member(member).node, replica.get_counted_votes(member));
            let durable = votes.get_votes(voter);
            covering_count += usize::from(durable.covers_all(&executed));
            if !durable.covers_all(&counted) {
                return Err(format!(
                    "counts the votes {counted:?} of node {voter} in {key:?}, which has synced {durable:?}"
                ));
            }
        }
        // This runs after every step, and usually one majority has the votes of all lanes.
        if covering_count >= epoch.get_quorum_size() {
            return Ok(());
        }
        let durable = std::array::from_fn(|index| {
            epoch.members.get(index).map(|member| votes.get_votes(member.node)).unwrap_or_default()
        });
        let committed = Frontier(std::array::from_fn(|lane| {
            get_quorum_value(durable.map(|votes: Frontier| votes.0[lane]), epoch.get_quorum_size())
        }));
        match committed.covers_all(&executed) {
            true => Ok(()),
            false => Err(format!(
                "has executed {executed:?} in {key:?}, and a majority has synced {committed:?}"
            )),
        }
    }
}

impl Simulation {
    /// Runs after each step of the process at `index`.
    pub fn check_counted_votes(&self, index: usize) -> Result<(), Failure> {
        let Some(Process { node, .. }) = &self.machines[index].process else { return Ok(()) };
        let result = (node.iter_voters().try_for_each(|replica| self.votes.check_replica(replica)))
            .and_then(|()| {
                node.iter_replicas().try_for_each(|replica| {
                    self.votes.check_collected_prefix(get_node_id(index), replica)
                })
            });
        result.map_err(|message| {
            self.create_failure(FailureKind::Vote, format!("node {} {message}", get_node_id(index)))
        })
    }

    /// After the faults, checks that members that are all connected execute what any of them has appended.
    pub fn check_complete_votes(&mut self) -> Result<(), Failure> {
        let now_us = self.get_time_us();
        if self.faults.is_running || now_us <= self.faults.end_us {
            self.votes.appended.clear();
            return Ok(());
        }
        let mut connected: BTreeMap<EpochKey, Vec<&Replica>> = BTreeMap::new();
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        for replica in processes.flat_map(|process| process.node.iter_voters()) {
            if replica.get_connected_members() == replica.get_log().get_epoch().get_named_members()
            {
                connected.entry(get_epoch_key(replica)).or_default().push(replica);
            }
        }
        connected.retain(|_, replicas| replicas.len() == replicas[0].get_connected_members().len());
        // An epoch can name less than a majority, and then executes nothing before its switch.
        connected.retain(|_, replicas| {
            replicas.len() >= replicas[0].get_log().get_epoch().get_quorum_size()
        });
        let mut previous = std::mem::take(&mut self.votes.appended);
        for (key, replicas) in connected {
            let iter_logs = || replicas.iter().map(|replica| replica.get_log());
            let executed = iter_logs()
                .map(|log| log.get_executed())
                .reduce(Frontier::meet)
                .unwrap_or_default();
            let end = iter_logs().map(|log| log.get_end()).fold(executed, Frontier::join);
            let waiting = previous.remove(&key).filter(|(_, end)| !executed.covers_all(end));
            let (since_us, end) = waiting.unwrap_or((now_us, end));
            if now_us > since_us + EXECUTION_TIMEOUT_US {
                let message = format!(
                    "the connected members of {key:?} have all executed {executed:?}, expected {end:?} since {since_us} us"
                );
                return Err(self.create_failure(FailureKind::Vote, message));
            }
            self.votes.appended.insert(key, (since_us, end));
        }
        Ok(())
    }
}

fn get_epoch_key(replica: &Replica) -> EpochKey {
    let epoch = replica.get_log().get_epoch();
    (epoch.range, epoch.number)
}
