//! Transactions under small limits of admission. Each part is admitted by itself, and one refused part voids its attempt,
//! so the room that the other parts took is wasted. The controls write the same keys one by one.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::Command;
use epochkv_node::{Request, Settings};
use epochkv_simulator::Action;

use super::scripts::*;
use super::transaction_origin::{create_put, create_transaction};

/// Each has its own range.
const PREFIXES: [&str; 5] = ["a", "b", "c", "d", "e"];
const NODE_COUNT: u64 = 15;
const LOAD_START_US: u64 = 4_000_000;
const LOAD_DURATION_S: u64 = 4;

/// Groups of puts on new keys, one per range.
struct Load {
    groups_per_s: u64,
    value_size: usize,
    set_limit: fn(&mut Settings),
}

const SMALL_BACKLOG_LOAD: Load =
    Load { groups_per_s: 30, value_size: 8, set_limit: |settings| settings.max_range_backlog = 8 };
const SMALL_BUFFER_LOAD: Load = Load {
    groups_per_s: 200,
    value_size: 8_000,
    set_limit: |settings| settings.max_pending_bytes = 32_000,
};

impl Load {
    /// Sends each group as one transaction or as single writes, and requires `min_keys_per_s` written keys.
    fn assert_throughput(&self, uses_transactions: bool, min_keys_per_s: u64) {
        let send_group = |index: u64| -> Script {
            let time_us = LOAD_START_US + index * 1_000_000 / self.groups_per_s;
            let origin = NodeId(1 + (index % NODE_COUNT) as u32);
            let send_request = |request| (time_us, Action::SendMeasured(origin, request));
            let puts = PREFIXES.map(|prefix| {
                (format!("{prefix}/{index}"), create_put(vec![b'v'; self.value_size]))
            });
            if uses_transactions {
                let transaction = create_transaction(index.to_string(), puts);
                return vec![send_request(Request::Transaction(transaction))];
            }
            let commands = puts.map(|(key, operation)| Command {
                key: key.into(),
                request_id: index.to_string().into(),
                operation,
            });
            commands.map(Request::Write).map(send_request).into()
        };
        let keys = PREFIXES[1..].iter().map(|&prefix| prefix.into()).collect();
        let script = [
            send_command(0, 1, ConfigCommand::Split { keys, reason: "test".into() }),
            (0..self.groups_per_s * LOAD_DURATION_S).flat_map(send_group).collect(),
            create_script(10_000, Action::RecordEpoch),
        ];
        let mut scenario =
            create_idle_scenario(PinnedProtocol::Timestamp, &script).with_delmora_regions(3);
        scenario.has_follow_up_reads = false;
        (self.set_limit)(&mut scenario.settings);
        let requests = run_passing_scenario(scenario).scripted_requests;
        let results = requests
            .iter()
            .filter(|request| request.time_us >= LOAD_START_US && request.latency_us.is_some());
        let key_count = results.count() * if uses_transactions { PREFIXES.len() } else { 1 };
        let keys_per_s = key_count as u64 / LOAD_DURATION_S;
        assert!(keys_per_s >= min_keys_per_s, "the throughput is low: keys_per_s {keys_per_s}");
    }
}

#[test]
fn small_max_range_backlog_admits_150_single_writes_per_s() {
    SMALL_BACKLOG_LOAD.assert_throughput(false, 145);
}

/// An expected failure.
#[test]
#[should_panic(expected = "the throughput is low")]
fn small_max_range_backlog_admits_as_many_keys_in_transactions() {
    SMALL_BACKLOG_LOAD.assert_throughput(true, 145);
}

#[test]
fn small_max_pending_bytes_admits_30_large_single_writes_per_s() {
    SMALL_BUFFER_LOAD.assert_throughput(false, 30);
}

/// An expected failure.
#[test]
#[should_panic(expected = "the throughput is low")]
fn small_max_pending_bytes_admits_as_many_large_values_in_transactions() {
    SMALL_BUFFER_LOAD.assert_throughput(true, 30);
}
