//! A switch with 60,000 commands in flight, during which one or two replicas are killed.
//!
//! The links are cut so that no command can execute. The *victim* and the *sealer* reach only the
//! *reporter*, and then the victim reaches nobody:
//!
//! | Origin | Holders in the leaderless protocols | Holders in Multi-Paxos, which the sealer leads |
//! |---|---|---|
//! | victim, first group | victim, reporter | victim |
//! | sealer | sealer, reporter | sealer, reporter |
//! | the other three | all, but ordered after the groups above | origin, sealer, reporter |
//! | victim, second group | victim | victim |
//!
//! The tests in `fault_suite` and the benchmark `large_switch` share it.

mod accounting;

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_api::OperatorCommand;
use epochkv_client::{Command, FaultRules, WriteResult};
use epochkv_consensus::{ClosingSummary, Epoch, KeyInterval, NodeId};
use epochkv_local_cluster::{ClusterOptions, Topology};
use epochkv_node::ReplicaState;
use futures::future::join_all;
use tokio::task::JoinHandle;

use self::accounting::Attempts;
use crate::scenario::load::create_add;
use crate::scenario::recorder::Recorder;
use crate::scenario::{self, NODES, Protocol, TestCluster};

/// The count of commands in each of the six groups.
const GROUP_LENGTH: usize = 10_000;
/// The count of keys that all origins write.
const HOT_KEY_COUNT: usize = 100;
const SETTINGS: [&str; 5] = [
    "max_range_backlog=400000",
    "max_pending_requests=400000",
    "request_timeout_ms=60000",
    "policy.split_writes_per_s=0",
    "horizon_interval_ms=3600000",
];

/// What to switch, and whom to kill.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    /// The protocol of the sealed epoch.
    pub source: Protocol,
    /// The protocol that the pin requests.
    pub target: Protocol,
    /// Whether the sealer is killed with the victim.
    pub kills_sealer: bool,
    /// The setting of the nodes. The links are cut for longer than the default, so with the default
    /// a recovery seals the epoch before the pin does.
    pub failure_timeout_ms: Option<u64>,
}

/// What happened.
#[derive(Debug)]
pub struct Outcome {
    /// The count of sent, unanswered commands after the seal and before the kill.
    pub in_flight_count: usize,
    /// The sealer's count of unexecuted commands at that time.
    pub sealer_backlog_count: u64,
    /// The end of the sealed epoch.
    pub closing: ClosingSummary,
    /// The epoch that this closing opened.
    pub successor: Epoch,
    /// The count of the commands in flight that took effect without a retry by the client.
    pub applied_count: usize,
    /// The count of those that never did.
    pub lost_count: usize,
    /// The time from the first cut to the kill.
    pub cut_duration: Duration,
    /// The time from the kill until every survivor has answered a new write to a hot key.
    pub recovery_duration: Duration,
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { in_flight_count, sealer_backlog_count, applied_count, lost_count, .. } = self;
        let ClosingSummary { carried, dropped, .. } = self.closing;
        write!(
            formatter,
            "serves {:.2?} after the kill and {:.2?} after the first cut; {in_flight_count} in flight, \
             {sealer_backlog_count} at the sealer, {carried} carried, {dropped} dropped, \
             {applied_count} applied, {lost_count} lost; {:?} opened {}: {}",
            self.recovery_duration,
            self.cut_duration + self.recovery_duration,
            self.successor.cause,
            self.successor.protocol.get_name(),
            self.successor.reason,
        )
    }
}

#[derive(Clone, Copy, Debug)]
struct Roles {
    victim: NodeId,
    sealer: NodeId,
    reporter: NodeId,
    others: [NodeId; 2],
}

struct Run {
    plan: Plan,
    cluster: TestCluster,
    recorder: Arc<Recorder>,
    epoch: Epoch,
    roles: Roles,
    groups: Vec<JoinHandle<Attempts>>,
}

/// Carries out `plan`, and accounts for every command. It panics if a promise is broken.
pub async fn run_large_switch(plan: Plan) -> Outcome {
    let mut run = Run::start(plan).await;
    let acknowledged = run.write_acknowledged_commands().await;
    let cut_at = Instant::now();
    run.submit_groups().await;
    run.seal_epoch().await;
    let Roles { victim, sealer, .. } = run.roles;
    let sealer_backlog_count = run.cluster.find_replica(sealer).await.unwrap().backlog_count;
    let finished_count = run.recorder.get_event_count() as usize - acknowledged.len();
    let in_flight_count = run.groups.len() * GROUP_LENGTH - finished_count;

    let killed = if plan.kills_sealer { vec![victim, sealer] } else { vec![victim] };
    let survivors: Vec<_> = NODES.into_iter().filter(|node| !killed.contains(node)).collect();
    let killed_at = Instant::now();
    run.cluster.kill_nodes(&killed).await.unwrap();
    run.cluster.heal_network().await.unwrap();
    let probes = join_all(survivors.iter().map(|&node| run.wait_until_serving(node))).await;
    let recovery_duration = killed_at.elapsed();

    let groups = join_all(run.groups.drain(..)).await;
    let in_flight: Attempts = groups.into_iter().flat_map(Result::unwrap).collect();
    run.cluster.wait_for_protocol(plan.target).await;
    let (closing, successor) = run.find_switch().await;
    let attempts = [in_flight.clone(), acknowledged, probes].concat();
    let applied =
        accounting::check_commands(&run.cluster, &run.recorder, &attempts, &survivors, &killed)
            .await;
    let applied_count =
        in_flight.iter().filter(|(command, _)| applied.contains_key(&command.request_id)).count();
    Outcome {
        in_flight_count,
        sealer_backlog_count,
        closing,
        successor,
        applied_count,
        lost_count: in_flight.len() - applied_count,
        cut_duration: killed_at - cut_at,
        recovery_duration,
    }
}

/// Returns Delmora's topology with Sydney first. Node 1 leads a new configuration log, and the range's
/// coordinator is then another node, so the log keeps working while the coordinator's links are cut.
fn create_topology() -> Topology {
    let mut topology = serde_json::to_value(Topology::create_delmora()).unwrap();
    topology["regions"].as_array_mut().unwrap().reverse();
    serde_json::from_value(topology).unwrap()
}

fn format_hot_key(index: usize) -> Bytes {
    format!("hot-{}", index % HOT_KEY_COUNT).into()
}

impl Run {
    async fn start(plan: Plan) -> Self {
        let mut options = scenario::create_options(5, &SETTINGS);
        options
            .overrides
            .extend(plan.failure_timeout_ms.map(|ms| format!("failure_timeout_ms={ms}")));
        let topology = Some(create_topology());
        let cluster = TestCluster::start(ClusterOptions { topology, ..options }).await;
        // A round trip to the configuration log from each node gives it time to measure its peers.
        for node in NODES {
            cluster.get_node(node).query(&epochkv_control::ConfigQuery::Summary).await.unwrap();
        }
        let epoch = cluster.pin_ranges(plan.source.create_pin("virginia")).await.remove(0);
        assert_eq!(epoch.protocol.get_name(), plan.source.get_name());
        let configuration = cluster.admin.get_summary().await.unwrap().configuration_epoch;
        let configuration_leader = configuration.get_member(configuration.coordinator).node;
        let sealer = epoch.get_member(epoch.coordinator).node;
        assert_ne!(sealer, configuration_leader, "the scenario needs two different coordinators");
        let rest = NODES.into_iter().filter(|&node| node != sealer && node != configuration_leader);
        let [other, victim, reporter] = rest.collect::<Vec<_>>()[..] else { unreachable!() };
        let roles = Roles { victim, sealer, reporter, others: [configuration_leader, other] };
        Self {
            plan,
            cluster,
            recorder: Arc::new(Recorder::new()),
            epoch,
            roles,
            groups: Vec::new(),
        }
    }

    /// Has every node acknowledge one write to each hot key.
    async fn write_acknowledged_commands(&self) -> Attempts {
        let write = async |node| {
            let create =
                |index| create_add(format_hot_key(index), format!("early-{node}-{index}"), 1);
            let mut commands: Vec<_> = (0..HOT_KEY_COUNT).map(create).collect();
            let client = self.cluster.connect_node(node).replace_overloaded_writes();
            let results = client.write_all(&self.recorder, &mut commands).await;
            assert!(results.iter().all(Option::is_some), "node {node} has failed a write");
            commands.into_iter().zip(results).collect::<Attempts>()
        };
        join_all(NODES.map(write)).await.concat()
    }

    async fn submit_groups(&mut self) {
        let Roles { victim, sealer, reporter, others } = self.roles;
        // A leader proposes for all origins, and the victim does not reach it.
        let leaderless_count = usize::from(self.plan.source != Protocol::MultiPaxos);
        let both = [victim, sealer];
        let rules =
            [(others[0], &both[..]), (others[1], &both), (victim, &[sealer]), (sealer, &[victim])];
        join_all(rules.map(|(receiver, senders)| self.block_senders(receiver, senders))).await;
        self.submit_group(victim, true);
        self.submit_group(sealer, true);
        self.wait_for_backlog(reporter, 1 + leaderless_count).await;
        self.block_senders(reporter, &[victim]).await;
        self.submit_group(victim, true);
        self.submit_group(reporter, false);
        for node in others {
            self.wait_for_backlog(node, leaderless_count).await;
            self.submit_group(node, false);
        }
        self.wait_for_backlog(sealer, 4).await;
        self.wait_for_backlog(victim, 2 * leaderless_count).await;
        // The sealer's backlog has neither of the victim's groups.
        crate::wait_until("the victim has admitted both of its groups", async || {
            let status = self.cluster.get_node(victim).get_status().await.unwrap();
            status.pending_request_count as usize >= 2 * GROUP_LENGTH
                || self.is_sealed(victim).await
        })
        .await;
    }

    /// Replaces the rules of `receiver` with one call. Its delays stay.
    async fn block_senders(&self, receiver: NodeId, senders: &[NodeId]) {
        let node = self.cluster.get_node(receiver);
        let blocked_nodes = senders.iter().map(|node| node.0).collect();
        let rules = FaultRules { blocked_nodes, ..node.get_fault_rules().await.unwrap() };
        node.set_fault_rules(rules).await.unwrap();
    }

    /// Sends a group to `origin`. With `has_cold_keys`, every second command conflicts with no other.
    fn submit_group(&mut self, origin: NodeId, has_cold_keys: bool) {
        let create_command = |index: usize| {
            let request_id = format!("group-{}-{index}", self.groups.len());
            let is_cold = has_cold_keys && index % 2 == 1;
            let key = if is_cold { request_id.clone().into() } else { format_hot_key(index / 2) };
            create_add(key, request_id, 1)
        };
        let mut commands: Vec<_> = (0..GROUP_LENGTH).map(create_command).collect();
        let client = self.cluster.connect_node(origin).replace_overloaded_writes();
        let recorder = self.recorder.clone();
        self.groups.push(tokio::spawn(async move {
            let results = client.write_all(&recorder, &mut commands).await;
            commands.into_iter().zip(results).collect()
        }));
    }

    /// Waits until `node` holds `group_count` unexecuted groups, or a recovery has sealed the epoch.
    async fn wait_for_backlog(&self, node: NodeId, group_count: usize) {
        crate::wait_until(&format!("node {node} holds {group_count} groups"), async || {
            let replica = self.cluster.find_replica(node).await.unwrap();
            replica.backlog_count as usize >= group_count * GROUP_LENGTH
                || self.is_sealed(node).await
        })
        .await;
    }

    async fn is_sealed(&self, node: NodeId) -> bool {
        let replica = self.cluster.find_replica(node).await.unwrap();
        replica.state != ReplicaState::Voting || replica.epoch.number > self.epoch.number
    }

    /// Requests the target protocol, and waits until the seal has reached the reporter.
    async fn seal_epoch(&self) {
        let pin = Some(self.plan.target.create_pin("frankfurt"));
        let command = OperatorCommand::Pin { interval: KeyInterval::default(), pin };
        let admin = self.cluster.admin.clone();
        tokio::spawn(async move { admin.configure(&command).await.unwrap() });
        crate::wait_until("the reporter has sealed", async || {
            self.is_sealed(self.roles.reporter).await
        })
        .await;
    }

    /// Repeats one new write to a hot key through `node`, until it has a result.
    async fn wait_until_serving(&self, node: NodeId) -> (Command, Option<WriteResult>) {
        let command = create_add(format_hot_key(0), format!("probe-{node}"), 1);
        let (client, mut result) = (self.cluster.connect_node(node), None);
        crate::wait_until(&format!("node {node} serves"), async || {
            result = client.write(&self.recorder, &command).await;
            result.is_some()
        })
        .await;
        (command, result)
    }

    /// Returns the recorded closing of the sealed epoch, and its successor.
    async fn find_switch(&self) -> (ClosingSummary, Epoch) {
        let history = self.cluster.admin.get_history(format_hot_key(0)).await.unwrap();
        let mut entries = history.into_iter().skip_while(|entry| entry.epoch != self.epoch);
        (entries.next().unwrap().closing.unwrap(), entries.next().unwrap().epoch)
    }
}
