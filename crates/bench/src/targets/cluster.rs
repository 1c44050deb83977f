//! A running epochkv cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use epochkv_api::{Epoch, KeyInterval, NodeId, NodeState, Pin, ProtocolKind};
use epochkv_client::{
    AdminClient, Client, ClientOptions, CompletionSink, NodeClient, ProcessUsage, Submission,
};
use epochkv_local_cluster::{ClusterController, CpuQuota};
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::latency::REQUEST_TIMEOUT;
use crate::{ClusterSample, Driver, FaultAction, FaultState, ProcessFault, Target};

/// The time without progress after which a wait for splits, moves, pins or the replicas' hashes fails.
const STALL_TIMEOUT: Duration = Duration::from_secs(180);
const MAX_LISTED_FAILURE_COUNT: usize = 10;

/// The nodes of a cluster, and the means to inject faults if it is local.
pub struct ClusterTarget {
    admin: AdminClient,
    node_ids: Vec<NodeId>,
    node_regions: Vec<String>,
    node_clients: Vec<NodeClient>,
    controller: Option<ClusterController>,
    cpu_quotas: tokio::sync::Mutex<BTreeMap<usize, CpuQuota>>,
}

impl ClusterTarget {
    /// Reads the node list through `options`. Workloads with faults need `controller`.
    pub async fn connect(
        options: ClientOptions,
        controller: Option<ClusterController>,
    ) -> Result<Self> {
        let admin = AdminClient::new(options)?;
        let summary = admin.get_summary().await.context("cannot read the cluster's node list")?;
        let entries = summary.nodes.into_iter().map(|(entry, _)| entry);
        let nodes: Vec<_> = entries
            .filter(|entry| matches!(entry.state, NodeState::Active | NodeState::Draining))
            .map(|entry| entry.info)
            .collect();
        Ok(Self {
            node_ids: nodes.iter().map(|node| node.id).collect(),
            node_clients: nodes.iter().map(|node| admin.get_node(&node.grpc_address)).collect(),
            node_regions: nodes.into_iter().map(|node| node.region).collect(),
            admin,
            controller,
            cpu_quotas: Default::default(),
        })
    }

    /// Connects to the local cluster that wrote `path`, a `cluster.json`.
    pub async fn from_cluster_file(path: &Path) -> Result<Self> {
        let controller = ClusterController::open(path)?;
        Self::connect(controller.get_client_options(None)?, Some(controller)).await
    }

    fn get_controller(&self) -> Result<&ClusterController> {
        self.controller
            .as_ref()
            .context("only a local cluster, given by its cluster.json, takes faults")
    }

    fn list_node_ids(&self, nodes: &[usize]) -> Vec<NodeId> {
        nodes.iter().map(|&node| self.node_ids[node]).collect()
    }

    async fn change_network(&self, current: &FaultState, next: &FaultState) -> Result<()> {
        let controller = self.get_controller()?;
        for group in
            next.isolated_groups.iter().filter(|group| !current.isolated_groups.contains(group))
        {
            controller.isolate_nodes(&self.list_node_ids(group)).await?;
        }
        for group in
            current.isolated_groups.iter().filter(|group| !next.isolated_groups.contains(group))
        {
            controller.end_isolation(&self.list_node_ids(group)).await?;
        }
        if current.rtts_ms != next.rtts_ms {
            let topology = controller.load_topology()?;
            let mut delays = Vec::new();
            for (link, rtt_ms) in iter_changes(&current.rtts_ms, &next.rtts_ms) {
                let rtt_ms = rtt_ms.or_else(|| topology.get_rtt_ms(&link.0, &link.1));
                delays.push((
                    &*link.0,
                    &*link.1,
                    rtt_ms.with_context(|| format!("the topology has no link {link:?}"))?,
                ));
            }
            controller.set_delays(&delays).await?;
        }
        let losses: Vec<_> = iter_changes(&current.loss_percents, &next.loss_percents)
            .map(|(link, loss_percent)| (&*link.0, &*link.1, loss_percent.unwrap_or(0.0)))
            .collect();
        if !losses.is_empty() {
            controller.set_losses(&losses).await?;
        }
        Ok(())
    }

    async fn change_disks(&self, current: &FaultState, next: &FaultState) -> Result<()> {
        for (&node, sync_ms) in iter_changes(&current.syncs_ms, &next.syncs_ms) {
            self.get_controller()?
                .slow_disks(&[self.node_ids[node]], sync_ms.unwrap_or(0.0))
                .await?;
        }
        Ok(())
    }

    async fn change_processes(&self, current: &FaultState, next: &FaultState) -> Result<()> {
        let controller = self.get_controller()?;
        let mut transitions = BTreeMap::<_, Vec<_>>::new();
        for (node, &id) in self.node_ids.iter().enumerate() {
            transitions
                .entry((current.processes.get(&node), next.processes.get(&node)))
                .or_default()
                .push(id);
        }
        for ((from, to), nodes) in transitions.into_iter().filter(|((from, to), _)| from != to) {
            match (from, to) {
                (_, Some(ProcessFault::Wiped)) => controller.wipe_nodes(&nodes).await?,
                (_, Some(ProcessFault::Killed)) => controller.kill_nodes(&nodes).await?,
                (Some(ProcessFault::Paused), None) => controller.resume_nodes(&nodes).await?,
                (None, _) => {}
                (Some(_), _) => controller.start_nodes(&nodes).await?,
            }
            if to == Some(&ProcessFault::Paused) {
                controller.pause_nodes(&nodes).await?;
            }
        }
        Ok(())
    }

    /// Returns the protocol's name, and for Multi-Paxos `@` and the leader's region.
    fn describe_protocol(&self, epoch: &Epoch) -> String {
        let name = epoch.protocol.get_name();
        let ProtocolKind::MultiPaxos { leader } = epoch.protocol else { return name.into() };
        let node = self.node_ids.iter().position(|&id| id == epoch.get_member(leader).node);
        node.map_or(name.into(), |node| format!("{name}@{}", self.node_regions[node]))
    }
}

/// Iterates over the keys whose value differs between `current` and `next`, with the value in `next`.
fn iter_changes<'a, K: Ord>(
    current: &'a BTreeMap<K, f64>,
    next: &'a BTreeMap<K, f64>,
) -> impl Iterator<Item = (&'a K, Option<f64>)> {
    let keys: BTreeSet<_> = current.keys().chain(next.keys()).collect();
    keys.into_iter()
        .filter(|key| current.get(key) != next.get(key))
        .map(|key| (key, next.get(key).copied()))
}

impl Driver for Client {
    fn submit(&self, submissions: Vec<Submission>, sink: &CompletionSink) {
        Client::submit(self, submissions, sink);
    }
}

impl Target for ClusterTarget {
    fn get_name(&self) -> String {
        "epochkv".into()
    }

    fn get_node_regions(&self) -> &[String] {
        &self.node_regions
    }

    fn is_checkable(&self) -> bool {
        true
    }

    fn check_fault_support(&self, _action: FaultAction) -> Result<()> {
        self.get_controller().map(drop)
    }

    fn connect<'a>(&'a self, region: &'a str) -> BoxFuture<'a, Result<Arc<dyn Driver>>> {
        async move {
            let options = ClientOptions {
                region: Some(region.into()),
                timeout: REQUEST_TIMEOUT,
                ..self.admin.get_options().clone()
            };
            Ok(Arc::new(Client::connect(options).await?) as _)
        }
        .boxed()
    }

    fn split_ranges(&self, keys: Vec<Bytes>) -> BoxFuture<'_, Result<()>> {
        async move {
            if !keys.is_empty() {
                self.admin.split_and_wait(&keys, "split for a benchmark", STALL_TIMEOUT).await?;
            }
            Ok(self.admin.wait_until_settled(STALL_TIMEOUT).await?)
        }
        .boxed()
    }

    fn set_pin(&self, pin: Option<Pin>) -> BoxFuture<'_, Result<()>> {
        async move {
            Ok(self
                .admin
                .pin_and_wait(KeyInterval::default(), pin, STALL_TIMEOUT)
                .await
                .map(drop)?)
        }
        .boxed()
    }

    fn get_process_usage(&self, node: usize) -> BoxFuture<'_, Result<ProcessUsage>> {
        async move { Ok(self.node_clients[node].get_process_usage().await?) }.boxed()
    }

    fn sample_cluster(&self) -> BoxFuture<'_, Result<ClusterSample>> {
        async move {
            let (summary, ranges) =
                tokio::try_join!(self.admin.get_summary(), self.admin.list_ranges())?;
            let mut protocols = BTreeMap::new();
            ranges.iter().for_each(|epoch| {
                *protocols.entry(self.describe_protocol(epoch)).or_default() += 1
            });
            Ok(ClusterSample {
                switch_count: summary.switch_count,
                entry_count: summary.entry_count,
                protocols,
            })
        }
        .boxed()
    }

    fn change_faults<'a>(
        &'a self,
        current: &'a FaultState,
        next: &'a FaultState,
    ) -> BoxFuture<'a, Result<()>> {
        async move {
            self.change_network(current, next).await?;
            self.change_disks(current, next).await?;
            // A quota ends before a pause, which its next period would undo, and starts after a restart.
            let changes: Vec<_> =
                iter_changes(&current.stopped_percents, &next.stopped_percents).collect();
            let mut quotas = self.cpu_quotas.lock().await;
            for (node, _) in &changes {
                quotas.remove(node).map_or(Ok(()), |mut quota| quota.end_quota())?;
            }
            self.change_processes(current, next).await?;
            for (&node, stopped_percent) in changes {
                if let Some(stopped_percent) = stopped_percent {
                    let quota = self
                        .get_controller()?
                        .limit_cpu_time(self.node_ids[node], 100.0 - stopped_percent);
                    quotas.insert(node, quota.await?);
                }
            }
            Ok(())
        }
        .boxed()
    }

    fn verify_replicas(&self) -> BoxFuture<'_, Result<()>> {
        async move {
            let failures = self.admin.verify_replicas(STALL_TIMEOUT).await?.failures;
            let listed: Vec<_> =
                failures.iter().take(MAX_LISTED_FAILURE_COUNT).map(ToString::to_string).collect();
            ensure!(failures.is_empty(), "{} ranges failed: {}", failures.len(), listed.join("; "));
            Ok(())
        }
        .boxed()
    }
}
