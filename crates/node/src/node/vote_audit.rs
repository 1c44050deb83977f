//! What a test needs to compare the votes that a node has counted with those that are on the disks.

use epochkv_consensus::{EpochNumber, InstanceId, RangeId, Record, Replica, Status};
use epochkv_control::ConfigState;

use crate::encoding::decode_next;
use crate::format::LogRecord;
use crate::{Batch, Node};

impl Node {
    /// Iterates over the replicas in every role.
    pub fn iter_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.ranges.iter().map(|range| &range.replica)
    }

    /// Iterates over the replicas that propose and vote.
    pub fn iter_voters(&self) -> impl Iterator<Item = &Replica> {
        self.iter_replicas().filter(|replica| replica.is_voting())
    }

    /// Returns the executed state of the local replica of the configuration log, if there is one.
    pub fn find_configuration_state(&self) -> Option<&ConfigState> {
        self.ranges.find(RangeId::CONFIGURATION)?.data.durable.state.find_configuration()
    }

    /// Returns the instances that the records of `batch` append as votes. A copy is no vote.
    pub fn list_votes(batch: &Batch) -> Vec<(RangeId, EpochNumber, InstanceId)> {
        let (mut records, mut votes) = (batch.get_records(), Vec::new());
        while !records.is_empty() {
            let record = decode_next(&mut records).expect("the node has encoded the batch");
            if let LogRecord::Consensus { range, epoch_number, record: Record::Append(id, entry) } =
                record
                && matches!(entry.status, Status::Agreed | Status::Disagreed)
            {
                votes.push((range, epoch_number, id));
            }
        }
        votes
    }
}
