//! Transactions: examples, and a randomized run of the whole protocol against a serial execution.

mod early_votes;
mod examples;
mod joint_queues;
mod large_values;
mod lifetimes;
mod replica;
mod reservations;
mod rollbacks;
mod serial;
mod simulation;
mod snapshots;

use epochkv_kv::*;
use epochkv_types::{BootId, NodeId, Timestamp};

fn create_attempt(stamp: u64, counter: u32) -> Attempt {
    Attempt { stamp: Timestamp(stamp), origin_node: NodeId(1), boot: BootId(1), counter }
}

/// The counter stays within 0 to 12.
fn create_add(delta: i64) -> Operation {
    Operation::Add { delta, min: Some(0), max: Some(12), if_present: false }
}

fn create_put(value: i64, condition: Condition) -> Operation {
    Operation::Put { value: value.to_string().into(), condition, returns_previous: false }
}

/// Returns whether `part` is of a script's commit, whose abort leaves no request record.
fn is_script_part(part: &Part) -> bool {
    let first = part.operations[0].operation.find_lifetime_operation();
    matches!(first, Some(LifetimeOperation::ValidateRead { .. }))
}

/// One entry of a key's log.
#[derive(Clone, Debug)]
enum LogItem {
    Command(Command),
    Batch(Batch),
    Part(Part),
    Settle(Settle),
    Purge,
}

impl LogItem {
    fn encode_payload(&self, key: &[u8]) -> Vec<u8> {
        let mut payload = Vec::new();
        match self {
            Self::Command(command) => encode_command(command, &mut payload),
            Self::Batch(batch) => encode_batch(batch, 0, &mut payload),
            Self::Part(part) => encode_part(part, &mut payload),
            Self::Settle(settle) => encode_settle(key, settle, &mut payload),
            Self::Purge => panic!("a purge has no payload"),
        }
        payload
    }
}
