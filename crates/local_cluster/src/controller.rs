//! Injects faults into a running local cluster, from any process.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use epochkv_api::NodeId;
use epochkv_client::{AdminClient, ClientOptions, ClusterFile, NodeClient, TlsOptions};
use epochkv_platform::FaultRules;
use fs_err::{self as fs, File};
use futures::{StreamExt, TryStreamExt, stream};
use rustix::process::Signal;

use crate::error::{Error, Result};
use crate::initialize::{MAX_CONCURRENT_CALLS, retry_call};
use crate::node_config::render_config;
use crate::process::{Process, ProcessState, create_exit_error};
use crate::state::{ClusterState, POLL_INTERVAL, acquire_lock, remove_path};
use crate::{CpuQuota, Layout, Topology};

/// The time that a node has to recover its data and answer.
pub const START_TIMEOUT: Duration = Duration::from_secs(300);

/// The time for a signal to take effect, a running node to answer, or another change to finish.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(120);

/// The time between two checks that a node which has not answered still runs.
const LIVENESS_INTERVAL: Duration = Duration::from_millis(200);

const MAX_SYNC_MS: f64 = 60_000.0;

/// Injects faults into a running local cluster.
///
/// Each operation returns once it has taken effect, and repeating it changes nothing. Operations
/// from several tasks or processes are serialized by a file lock.
#[derive(Clone, Debug)]
pub struct ClusterController {
    pub(crate) layout: Layout,
}

impl ClusterController {
    /// Opens the local cluster that wrote `cluster_path`, a `cluster.json`.
    pub fn open(cluster_path: &Path) -> Result<Self> {
        let path = fs::canonicalize(cluster_path)?;
        let layout = Layout::new(path.parent().unwrap_or(&path))?;
        if !layout.get_state_path().exists() {
            let path = cluster_path.display();
            let reason = format!("{path} is not in the directory of an `epochkv dev` cluster");
            return Err(Error::Precondition(reason));
        }
        Ok(Self { layout })
    }

    /// Returns the paths of the cluster's files.
    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Returns the nodes, with their current processes.
    pub fn load_cluster_file(&self) -> Result<ClusterFile> {
        Ok(ClusterState::load(&self.layout)?.create_cluster_file(&self.layout))
    }

    /// Returns the topology that the cluster was started with.
    pub fn load_topology(&self) -> Result<Topology> {
        Ok(ClusterState::load(&self.layout)?.topology)
    }

    /// Returns the directory of the nodes' markers, which is outside the cluster's directory.
    pub fn load_marker_directory(&self) -> Result<PathBuf> {
        Ok(ClusterState::load(&self.layout)?.marker_directory)
    }

    /// Returns options with every node as an endpoint, those of `region` first, and the admin token.
    pub fn get_client_options(&self, region: Option<&str>) -> Result<ClientOptions> {
        let file = self.load_cluster_file()?;
        let token = file.token_file.as_deref().map(fs::read_to_string).transpose()?;
        Ok(ClientOptions {
            region: region.map(str::to_owned),
            token: token.map(|token| token.trim().into()),
            tls: file.ca_file.clone().map(|ca_file| TlsOptions { ca_file, server_name: None }),
            ..ClientOptions::new(file.list_endpoints(region))
        })
    }

    /// Returns an admin client with every node as an endpoint.
    pub fn create_admin_client(&self) -> Result<AdminClient> {
        Ok(AdminClient::new(self.get_client_options(None)?)?)
    }

    /// Returns what the process of `node` is doing.
    pub fn get_process_state(&self, node: NodeId) -> Result<ProcessState> {
        Ok(ClusterState::load(&self.layout)?.get_process_state(node))
    }

    /// Ends the processes of `nodes` with SIGKILL.
    pub async fn kill_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        self.stop_processes(nodes, &[Signal::KILL]).await.map(drop)
    }

    /// Ends the processes of `nodes` with SIGTERM, so that they hand their work over first.
    pub async fn terminate_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        self.stop_processes(nodes, &[Signal::TERM, Signal::CONT]).await.map(drop)
    }

    /// Kills `nodes` and empties their data directories.
    pub async fn wipe_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let _lock = self.stop_processes(nodes, &[Signal::KILL]).await?;
        self.save_processes(&ClusterState {
            cluster_id: None,
            ..ClusterState::load(&self.layout)?
        })?;
        nodes.iter().try_for_each(|&node| {
            let directory = self.layout.get_data_directory(node);
            remove_path(&directory)?;
            Ok(fs::create_dir(&directory)?)
        })
    }

    /// Deletes the markers of all nodes, as a reboot does. The nodes must not be running.
    pub async fn remove_markers(&self) -> Result<()> {
        let (_lock, state) = self.lock_state(&[]).await?;
        remove_path(&state.marker_directory)
    }

    /// Starts those of `nodes` that have no process, and waits until they answer. They may still
    /// have to catch up before they vote; see [`crate::wait_until_ready`].
    pub async fn start_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let (lock, mut state) = self.lock_state(nodes).await?;
        let spawned = self.spawn_processes(&mut state, nodes)?;
        self.save_processes(&state)?;
        drop(lock);
        self.wait_for_answers(&state, &spawned).await
    }

    /// Sets the executable of every node that starts from now on. Running nodes keep theirs.
    pub async fn set_binary(&self, binary: &Path) -> Result<()> {
        let (_lock, mut state) = self.lock_state(&[]).await?;
        state.binary = binary.into();
        state.save(&self.layout)
    }

    /// Adds `KEY=VALUE` to the settings of every node that starts from now on.
    pub async fn add_override(&self, assignment: &str) -> Result<()> {
        let (_lock, mut state) = self.lock_state(&[]).await?;
        state.overrides.push(assignment.into());
        state.save(&self.layout)
    }

    /// Stops the processes of `nodes` with SIGSTOP.
    pub async fn pause_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let (_lock, state) = self.lock_state(nodes).await?;
        signal_nodes(&state, nodes, &[Signal::STOP], |state| state != ProcessState::Running).await
    }

    /// Continues paused processes, and gives them the network changes that they have missed.
    pub async fn resume_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let (_lock, state) = self.lock_state(nodes).await?;
        signal_nodes(&state, nodes, &[Signal::CONT], |state| state != ProcessState::Paused).await?;
        self.send_rules(&state, nodes).await
    }

    /// Lets the running process of `node` run for `cpu_percent` of the time, until the result is dropped.
    pub async fn limit_cpu_time(&self, node: NodeId, cpu_percent: f64) -> Result<CpuQuota> {
        let (_lock, state) = self.lock_state(&[node]).await?;
        let process = state
            .processes
            .get(&node)
            .filter(|process| process.get_state() == ProcessState::Running);
        let process =
            process.ok_or_else(|| Error::Precondition(format!("node {node} is not running")))?;
        CpuQuota::new(*process, cpu_percent)
    }

    /// Sends SIGHUP, which makes `nodes` read their certificates and tokens again. It does not wait.
    pub async fn reload_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let (_lock, state) = self.lock_state(nodes).await?;
        signal_nodes(&state, nodes, &[Signal::HUP], |_| true).await
    }

    /// Cuts `nodes`, as one group, from the other nodes. Clients still reach them.
    pub async fn isolate_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        self.change_faults(nodes, |state| {
            state.network.isolated_groups.insert(nodes.iter().copied().collect());
            Ok(())
        })
        .await
    }

    /// Undoes [`Self::isolate_nodes`] for the same group, and leaves the other faults.
    pub async fn end_isolation(&self, nodes: &[NodeId]) -> Result<()> {
        self.change_faults(nodes, |state| {
            state.network.isolated_groups.remove(&nodes.iter().copied().collect::<BTreeSet<_>>());
            Ok(())
        })
        .await
    }

    /// Drops the frames from `sender` to `receiver`, and none in the other direction.
    pub async fn cut_link(&self, sender: NodeId, receiver: NodeId) -> Result<()> {
        self.change_faults(&[sender, receiver], |state| {
            state.network.cut_links.insert((sender, receiver));
            Ok(())
        })
        .await
    }

    /// Sets the round-trip time of each `(region, region, rtt_ms)`, in one step. To undo it, pass
    /// the times of [`Self::load_topology`].
    pub async fn set_delays(&self, links: &[(&str, &str, f64)]) -> Result<()> {
        self.change_faults(&[], |state| {
            let topology = &mut state.network.topology;
            links
                .iter()
                .try_for_each(|(first, second, rtt)| topology.set_rtt_ms(first, second, *rtt))
        })
        .await
    }

    /// Sets the share of lost packets of each `(region, region, loss_percent)`, in one step.
    pub async fn set_losses(&self, links: &[(&str, &str, f64)]) -> Result<()> {
        self.change_faults(&[], |state| {
            links
                .iter()
                .try_for_each(|&(first, second, loss)| state.network.set_loss(first, second, loss))
        })
        .await
    }

    /// Makes each sync of `nodes` take `sync_ms`. 0 ends the fault.
    pub async fn slow_disks(&self, nodes: &[NodeId], sync_ms: f64) -> Result<()> {
        if !(0.0..=MAX_SYNC_MS).contains(&sync_ms) {
            return Err(Error::Invalid(format!(
                "sync_ms {sync_ms} must be from 0 to {MAX_SYNC_MS}"
            )));
        }
        self.change_faults(nodes, |state| {
            state.slow_syncs_us.extend(nodes.iter().map(|&node| (node, (sync_ms * 1e3) as u64)));
            state.slow_syncs_us.retain(|_, sync_us| *sync_us > 0);
            Ok(())
        })
        .await
    }

    /// Ends every isolation, cut, loss and slow disk, and restores the topology's delays. Processes stay as they are.
    pub async fn heal_network(&self) -> Result<()> {
        self.change_faults(&[], |state| {
            state.clear_faults();
            Ok(())
        })
        .await
    }

    async fn change_faults(
        &self,
        nodes: &[NodeId],
        change: impl FnOnce(&mut ClusterState) -> Result<()>,
    ) -> Result<()> {
        let (_lock, mut state) = self.lock_state(nodes).await?;
        change(&mut state)?;
        state.save(&self.layout)?;
        self.send_rules(&state, &state.list_nodes()).await
    }

    /// Returns the lock and the state that it protects, after checking that `nodes` exist.
    async fn lock_state(&self, nodes: &[NodeId]) -> Result<(File, ClusterState)> {
        let directory = self.layout.get_directory().display();
        let supervisor_path = self.layout.get_supervisor_lock_path();
        if File::open(&supervisor_path).is_ok_and(|file| file.file().try_lock_shared().is_ok()) {
            let reason =
                format!("the cluster is not running; run `epochkv dev --data-dir {directory}`");
            return Err(Error::Refused(reason));
        }
        let lock = acquire_lock(&self.layout.get_state_lock_path(), CHANGE_TIMEOUT).await?;
        let lock = lock.ok_or_else(|| {
            Error::Refused(format!(
                "another change to {directory} has not ended in {CHANGE_TIMEOUT:?}"
            ))
        })?;
        let state = ClusterState::load(&self.layout)?;
        state.check_nodes(nodes)?;
        Ok((lock, state))
    }

    /// Returns the state's lock, still held.
    async fn stop_processes(&self, nodes: &[NodeId], signals: &[Signal]) -> Result<File> {
        let (lock, mut state) = self.lock_state(nodes).await?;
        signal_nodes(&state, nodes, signals, |state| state == ProcessState::Exited).await?;
        state.processes.retain(|node, _| !nodes.contains(node));
        self.save_processes(&state)?;
        Ok(lock)
    }

    /// Returns the nodes that got a new process.
    pub(crate) fn spawn_processes(
        &self,
        state: &mut ClusterState,
        nodes: &[NodeId],
    ) -> Result<Vec<NodeId>> {
        let mut spawned = Vec::new();
        for &node in nodes {
            if state.get_process_state(node) != ProcessState::Exited {
                continue;
            }
            fs::create_dir_all(self.layout.get_node_directory(node))?;
            fs::write(
                self.layout.get_config_path(node),
                render_config(state, &self.layout, node)?,
            )?;
            let process = Process::spawn(&state.binary, &self.layout, node, state.node_count)?;
            state.processes.insert(node, process);
            spawned.push(node);
        }
        Ok(spawned)
    }

    pub(crate) fn save_processes(&self, state: &ClusterState) -> Result<()> {
        state.save(&self.layout)?;
        state.save_cluster_file(&self.layout)
    }

    /// Waits until each of `nodes` answers a call. It fails as soon as one exits.
    pub(crate) async fn wait_for_answers(
        &self,
        state: &ClusterState,
        nodes: &[NodeId],
    ) -> Result<()> {
        let call = |_, client: NodeClient| async move { client.get_status().await.map(drop) };
        let handle_halt = |node, process_state| match process_state {
            ProcessState::Exited => Err(create_exit_error(&self.layout, node)),
            _ => Ok(()),
        };
        self.call_running_nodes(state, nodes, START_TIMEOUT, call, handle_halt).await
    }

    /// A node without a process gets its rules in its next configuration file, and a paused one
    /// when it is resumed.
    async fn send_rules(&self, state: &ClusterState, nodes: &[NodeId]) -> Result<()> {
        let call = |node, client: NodeClient| async move {
            let FaultRules { blocked_nodes, delays_us, losses_ppm, sync_us } =
                state.get_rules(node);
            let blocked_nodes = blocked_nodes.iter().map(|node| node.0).collect();
            let rules =
                epochkv_client::FaultRules { blocked_nodes, delays_us, losses_ppm, sync_us };
            client.set_fault_rules(rules).await
        };
        self.call_running_nodes(state, nodes, CHANGE_TIMEOUT, call, |_, _| Ok(())).await
    }

    /// Repeats `call` on each node until it succeeds, or gives `handle_halt` its paused or exited process.
    async fn call_running_nodes<F>(
        &self,
        state: &ClusterState,
        nodes: &[NodeId],
        timeout: Duration,
        call: impl Fn(NodeId, NodeClient) -> F,
        handle_halt: impl Fn(NodeId, ProcessState) -> Result<()>,
    ) -> Result<()>
    where
        F: Future<Output = Result<(), epochkv_client::Error>>,
    {
        let (admin, deadline) = (&self.create_admin_client()?, Instant::now() + timeout);
        let (call, handle_halt) = (&call, &handle_halt);
        let call_node = |node: NodeId| async move {
            let client = admin.get_node(&state.get_addresses(node).grpc.to_string());
            tokio::select! {
                biased;
                process_state = wait_for_halt(state, node) => handle_halt(node, process_state),
                result = retry_call(&client, deadline, |client| call(node, client)) => result,
            }
        };
        let calls: Vec<_> = nodes.iter().copied().map(call_node).collect();
        stream::iter(calls).buffer_unordered(MAX_CONCURRENT_CALLS).try_collect().await
    }
}

/// Returns the state of the node's process once it is not running.
async fn wait_for_halt(state: &ClusterState, node: NodeId) -> ProcessState {
    loop {
        match state.get_process_state(node) {
            ProcessState::Running => tokio::time::sleep(LIVENESS_INTERVAL).await,
            process_state => return process_state,
        }
    }
}

/// Signals all `nodes` first, so that they fail together, and then waits for `has_effect` on each.
async fn signal_nodes(
    state: &ClusterState,
    nodes: &[NodeId],
    signals: &[Signal],
    has_effect: impl Fn(ProcessState) -> bool,
) -> Result<()> {
    for process in nodes.iter().filter_map(|node| state.processes.get(node)) {
        signals.iter().try_for_each(|&signal| process.send_signal(signal))?;
    }
    let deadline = Instant::now() + CHANGE_TIMEOUT;
    for &node in nodes {
        while !has_effect(state.get_process_state(node)) {
            if Instant::now() >= deadline {
                let reason =
                    format!("{signals:?} has no effect on node {node} after {CHANGE_TIMEOUT:?}");
                return Err(Error::Precondition(reason));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}
