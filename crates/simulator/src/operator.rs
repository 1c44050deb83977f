//! The operator: initialization, and commands during the faults.

use bytes::Bytes;
use epochkv_consensus::{KeyInterval, Pin, PinnedProtocol};
use epochkv_control::{ConfigCommand, Genesis, NodeState};
use epochkv_node::Request;

use crate::Failure;
use crate::faults::Damage;
use crate::machine::get_node_id;
use crate::process::Input;
use crate::scenario::{REGION_COUNT, draw_protocol};
use crate::simulation::Simulation;

/// An upper bound of the time from an input of an idle process to the flush that logs it.
const MAX_FLUSH_DELAY_US: u64 = 25_000;

/// A command that an operator sends once, through any node, without waiting for its effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperatorCommand {
    /// Pins some ranges to a protocol, or unpins them.
    Pin,
    /// Splits ranges.
    Split,
    /// Makes every replica hash its state.
    Verify,
    /// Starts and adds a node.
    Add,
    /// Drains a node, or makes a draining one active again.
    Drain,
    /// Declares a node lost, which may be running.
    DeclareLost,
}

impl OperatorCommand {
    /// Every command.
    pub const ALL: [Self; 6] =
        [Self::Pin, Self::Split, Self::Verify, Self::Add, Self::Drain, Self::DeclareLost];
}

impl Simulation {
    /// Starts and initializes the nodes, then applies the scenario's first splits and pin.
    pub(crate) fn initialize_cluster(&mut self) -> Result<(), Failure> {
        self.draw_initial_clocks();
        let indexes = 0..self.scenario.initial_node_count;
        indexes.clone().try_for_each(|index| self.start_process(index))?;
        let mut genesis = Genesis {
            cluster_version: self.machines[0].config.supported_version,
            cluster_id: self.random.draw_bits() | 1,
            nodes: self
                .machines
                .iter()
                .filter_map(|machine| Some((machine.config.info.clone(), machine.get_boot()?)))
                .collect(),
            replica_count: self.scenario.replica_count,
            created_at_ms: self.get_client_wall_ms(0),
        };
        self.draw_earlier_state(&mut genesis);
        // `cluster init` reaches the nodes one after the other.
        for index in indexes {
            self.push_input(index, Input::Initialize(Box::new(genesis.clone())));
            let delay_us = self.random.draw_log_uniform(100..=60_000);
            self.run_for(delay_us)?;
        }
        let durable_at_us =
            self.get_time_us() + 2 * (self.scenario.max_sync_us + MAX_FLUSH_DELAY_US);
        let split = (self.scenario.initial_split_count > 0)
            .then(|| self.draw_split(self.scenario.initial_split_count));
        let pin = self.scenario.initial_protocol.clone().map(|protocol| ConfigCommand::Pin {
            interval: KeyInterval::default(),
            pin: Some(self.draw_pin(protocol, false)),
        });
        self.execute_requests(split.into_iter().chain(pin).map(Request::Configure).collect())?;
        if self.scenario.is_strictly_serializable {
            self.wait_for_epochs(|_, _| Ok(()))?;
        }
        // `cluster init` returns only when the nodes are ready. A crash before the sync of the genesis empties a disk.
        self.run_for(durable_at_us.saturating_sub(self.get_time_us()))
    }

    pub(crate) fn run_operator_command(&mut self, command: OperatorCommand) -> Result<(), Failure> {
        self.counters.add_count(&format!("sim_command_{command:?}"), 1);
        match command {
            OperatorCommand::Pin => self.pin_protocol(),
            OperatorCommand::Split => {
                let key_count = self.random.draw_index(1..3);
                let split = self.draw_split(key_count);
                self.send_command(split);
            }
            OperatorCommand::Verify => self.send_command(ConfigCommand::Verify),
            OperatorCommand::Add => self.add_node()?,
            OperatorCommand::Drain => self.drain_node(),
            OperatorCommand::DeclareLost => {
                let (index, is_stopped) = (self.choose_victim(), self.random.draw_bool(0.7));
                self.declare_lost(index, is_stopped)?;
            }
        }
        Ok(())
    }

    pub(crate) fn pin_protocol(&mut self) {
        let is_one_key = self.random.draw_bool(0.3);
        let interval = if is_one_key {
            KeyInterval::from_prefix(&self.draw_key())
        } else {
            KeyInterval::default()
        };
        // Mostly the scenario's own protocol, so that a run stays long enough in one of them.
        let protocol =
            self.scenario.initial_protocol.clone().filter(|_| self.random.draw_bool(0.4));
        let protocol = protocol.unwrap_or_else(|| draw_protocol(&mut self.random, REGION_COUNT));
        let pin = self.random.draw_bool(0.9).then(|| self.draw_pin(protocol, true));
        self.send_command(ConfigCommand::Pin { interval, pin });
    }

    pub(crate) fn send_command(&mut self, command: ConfigCommand) {
        self.send_to_any_node(Request::Configure(command));
    }

    fn draw_key(&mut self) -> Bytes {
        self.random.choose_item(&self.clients.workload.keys)
    }

    fn draw_pin(&mut self, protocol: PinnedProtocol, may_expire: bool) -> Pin {
        let expires = may_expire && self.random.draw_bool(0.2);
        let expires_at_ms =
            expires.then(|| self.get_wall_ms() + self.random.draw_uniform(0..=5_000));
        Pin { protocol, is_strict: self.random.draw_bool(0.7), expires_at_ms }
    }

    fn draw_split(&mut self, key_count: usize) -> ConfigCommand {
        ConfigCommand::Split {
            keys: (0..key_count).map(|_| self.draw_key()).collect(),
            reason: "simulated split".into(),
        }
    }

    pub(crate) fn add_node(&mut self) -> Result<(), Failure> {
        let Some(&index) = self.list_machines(|machine| machine.state.is_none()).first() else {
            return Ok(());
        };
        self.machines[index].state = Some(NodeState::Active);
        // Before the start, because the new node itself would refuse the command.
        self.send_command(ConfigCommand::AddNode(self.machines[index].config.info.clone()));
        self.start_process(index)
    }

    fn drain_node(&mut self) {
        let index = self.choose_victim();
        let state = match self.machines[index].state {
            Some(NodeState::Active) => NodeState::Draining,
            Some(NodeState::Draining) => NodeState::Active,
            _ => return,
        };
        self.request_state(index, state);
    }

    /// Sends one command that gives the node at `index` the `state`.
    pub(crate) fn request_state(&mut self, index: usize, state: NodeState) {
        self.machines[index].state = Some(state);
        self.send_command(ConfigCommand::SetNodeState { node: get_node_id(index), state });
    }

    /// Declares the node at `index` lost, if the fault model permits it.
    pub(crate) fn declare_lost(&mut self, index: usize, is_stopped: bool) -> Result<(), Failure> {
        let lost_count = self.list_machines(|machine| machine.state == Some(NodeState::Lost)).len();
        let is_candidate =
            self.machines[index].is_member() && lost_count < self.get_minority_size();
        if !is_candidate || !self.admit_damage(index, Damage::Evident)? {
            return Ok(());
        }
        self.count_event(index, "sim_node_lost");
        self.machines[index].state = Some(NodeState::Lost);
        if is_stopped {
            self.kill_process(index)?;
            self.machines[index].down_until_us = u64::MAX;
        }
        let node = get_node_id(index);
        (0..self.machines.len()).for_each(|other| self.push_input(other, Input::DeclareLost(node)));
        self.send_command(ConfigCommand::SetNodeState { node, state: NodeState::Lost });
        Ok(())
    }
}
