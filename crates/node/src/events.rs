//! What a replica or another part reports to the parts above it. The node hands each kind to its consumer later in the
//! same flush, or at the next tick.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_consensus::{Instance, NodeId, RangeId, Release};
use epochkv_control::ConfigCommand;
use smallvec::SmallVec;

use crate::state_events::StateEvents;

/// The time between two reports of the same unreachable node.
const UNREACHABLE_REPORT_INTERVAL_US: u64 = 30_000_000;
/// The most commands of the node's own that wait to be submitted. Their sources repeat the ones that are dropped.
const MAX_INTERNAL_COMMANDS: usize = 10_000;

/// Where a key lies among the known routes. One key stands for all with its position, so a busy range hides no other.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RoutePosition {
    Within(RangeId),
    /// In the gap before this range's hint, or after the last one.
    Before(Option<RangeId>),
}

#[derive(Debug)]
pub(crate) enum Work {
    Command {
        instance: Instance,
        is_origin: bool,
        is_watched: bool,
    },
    Read {
        request_number: u64,
    },
    /// A read of one key, with a copy of it, so that it needs nothing but the state machine.
    Get {
        request_number: u64,
        key: SmallVec<[u8; 48]>,
    },
}

/// A command or a read that its replica has released.
#[derive(Debug)]
pub(crate) struct Execution {
    pub range: RangeId,
    pub work: Work,
    pub release: Release,
}

#[derive(Debug, Default)]
pub(crate) struct Events {
    /// What the polls of the current flush have released.
    executions: Vec<Execution>,
    state_events: StateEvents,
    /// The node's own commands for the configuration log.
    commands: Vec<ConfigCommand>,
    unreachable_reported_at_us: BTreeMap<NodeId, u64>,
    is_directory_stale: bool,
    unrouted_keys: BTreeMap<RoutePosition, Bytes>,
}

impl Events {
    pub fn queue_execution(&mut self, execution: Execution) {
        self.executions.push(execution);
    }

    /// Asserts that the state machines have applied every command that the logs record as executed. Otherwise a snapshot or
    /// a closing would take a state that lacks one, and no replay would repeat it.
    #[track_caller]
    pub fn assert_executed(&self) {
        assert!(self.executions.is_empty(), "{:?} has not run", self.executions[0]);
    }

    /// Exchanges the queued executions for `buffer`, which is empty and only lends its capacity.
    pub fn take_executions(&mut self, buffer: Vec<Execution>) -> Vec<Execution> {
        std::mem::replace(&mut self.executions, buffer)
    }

    /// Returns the sink for every command that a running replica executes.
    pub fn get_state_sink(&mut self) -> &mut StateEvents {
        &mut self.state_events
    }

    pub fn get_state_events(&self) -> &StateEvents {
        &self.state_events
    }

    /// Submits `command` to the configuration log at the next tick.
    pub fn queue_command(&mut self, command: ConfigCommand) {
        if self.commands.len() < MAX_INTERNAL_COMMANDS {
            self.commands.push(command);
        }
    }

    pub fn report_unreachable(&mut self, range: RangeId, node: NodeId, now_us: u64) {
        if self
            .unreachable_reported_at_us
            .get(&node)
            .is_none_or(|&at_us| now_us > at_us + UNREACHABLE_REPORT_INTERVAL_US)
        {
            self.unreachable_reported_at_us.insert(node, now_us);
            self.queue_command(ConfigCommand::ReportUnreachable { range, node });
        }
    }

    pub fn take_commands(&mut self) -> Vec<ConfigCommand> {
        std::mem::take(&mut self.commands)
    }

    /// Notes that something contradicts the directory, so that the next tick polls another node for a newer one.
    pub fn report_stale_directory(&mut self) {
        self.is_directory_stale = true;
    }

    /// Notes that `key` has no route, or that no member of its known range has served a request.
    pub fn report_unrouted_key(&mut self, position: RoutePosition, key: &[u8]) {
        self.unrouted_keys.entry(position).or_insert_with(|| Bytes::copy_from_slice(key));
    }

    pub fn take_unrouted_keys(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.unrouted_keys).into_values().collect()
    }

    pub fn take_stale_directory_report(&mut self) -> bool {
        std::mem::take(&mut self.is_directory_stale)
    }
}
