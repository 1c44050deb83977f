//! A temporary etcd cluster with one member per region, behind a proxy with the topology's delays.

mod api;
mod driver;
mod member;
mod proxy;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use epochkv_api::Pin;
use epochkv_client::ProcessUsage;
use epochkv_local_cluster::Topology;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, ready};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use tonic::transport::{Channel, Endpoint};

use self::api::{MoveLeaderRequest, StatusRequest, StatusResponse, call};
use self::driver::EtcdDriver;
use self::member::{Member, MemberAddresses};
use self::proxy::{DelayProxy, Delays};
use crate::{ClusterSample, Driver, FaultAction, FaultState, ProcessFault, Target};

const START_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Running etcd members. Dropping it kills them and deletes their data.
pub struct EtcdTarget {
    regions: Vec<String>,
    rtts_ms: Vec<Vec<f64>>,
    version: String,
    client_addresses: Vec<SocketAddr>,
    members: Mutex<Vec<Member>>,
    proxy: DelayProxy,
    _directory: TempDir,
}

impl EtcdTarget {
    /// Starts `binary` once per region, with data under `parent_directory`, and moves the leader to the region that
    /// minimizes the highest write latency.
    pub async fn start(
        binary: &Path,
        parent_directory: &Path,
        topology: &Topology,
    ) -> Result<Self> {
        let regions = topology.get_regions().to_vec();
        let list_rtts_ms =
            |from: &String| regions.iter().filter_map(|to| topology.get_rtt_ms(from, to)).collect();
        let rtts_ms: Vec<Vec<f64>> = regions.iter().map(list_rtts_ms).collect();
        let directory =
            tempfile::Builder::new().prefix("etcd-bench-").tempdir_in(parent_directory)?;
        let addresses =
            regions.iter().map(|_| MemberAddresses::reserve()).collect::<Result<Vec<_>>>()?;
        let (client_addresses, peer_addresses) =
            addresses.iter().map(|addresses| (addresses.client, addresses.peer)).unzip();
        let proxy = DelayProxy::start(
            peer_addresses,
            compute_delays(&regions, &rtts_ms, &FaultState::default()),
        )?;
        let start_member = |(index, addresses)| {
            Member::start(binary, directory.path(), index, addresses, &proxy.urls)
        };
        let members =
            Mutex::new(addresses.into_iter().enumerate().map(start_member).collect::<Result<_>>()?);
        let mut target = Self {
            regions,
            rtts_ms,
            version: String::new(),
            client_addresses,
            members,
            proxy,
            _directory: directory,
        };
        let leader = choose_leader(&target.rtts_ms);
        let Ok(version) = timeout(START_TIMEOUT, target.move_leader(leader)).await else {
            let log = std::fs::read_to_string(&target.lock_members()[leader].log_path)?;
            bail!(
                "etcd elected no leader within {START_TIMEOUT:?}; its log ends with: {}",
                log.lines().last().unwrap_or_default()
            );
        };
        target.version = version;
        Ok(target)
    }

    /// Returns etcd's version once every member follows `leader`.
    async fn move_leader(&self, leader: usize) -> String {
        loop {
            sleep(POLL_INTERVAL).await;
            let Some(statuses) = self.list_statuses().await.into_iter().collect::<Option<Vec<_>>>()
            else {
                continue;
            };
            let target_id = statuses[leader].header.member_id;
            if statuses.iter().all(|status| status.leader == target_id) {
                return statuses[leader].version.clone();
            }
            if let Some(current) = statuses.iter().position(is_leader) {
                let _ = call(&self.create_channel(current), MoveLeaderRequest { target_id }).await;
            }
        }
    }

    async fn list_statuses(&self) -> Vec<Option<StatusResponse>> {
        let get_status = async |member| {
            timeout(STATUS_TIMEOUT, call(&self.create_channel(member), StatusRequest {}))
                .await
                .ok()?
                .ok()
        };
        join_all((0..self.regions.len()).map(get_status)).await
    }

    fn create_channel(&self, member: usize) -> Channel {
        let url = format!("http://{}", self.client_addresses[member]);
        Endpoint::from_shared(url).expect("a socket address forms a valid URL").connect_lazy()
    }

    fn lock_members(&self) -> MutexGuard<'_, Vec<Member>> {
        self.members.lock().expect("no thread panics with the members")
    }
}

fn is_leader(status: &StatusResponse) -> bool {
    status.leader == status.header.member_id
}

fn choose_leader(rtts_ms: &[Vec<f64>]) -> usize {
    let get_worst_latency_ms = |leader: usize| {
        let mut sorted_ms = rtts_ms[leader].clone();
        sorted_ms.sort_by(f64::total_cmp);
        sorted_ms[sorted_ms.len() / 2] + sorted_ms[sorted_ms.len() - 1]
    };
    (0..rtts_ms.len())
        .min_by(|&left, &right| get_worst_latency_ms(left).total_cmp(&get_worst_latency_ms(right)))
        .unwrap_or(0)
}

fn compute_delays(regions: &[String], rtts_ms: &[Vec<f64>], faults: &FaultState) -> Delays {
    let compute_delay = |from: usize, to: usize| {
        let link = (
            (&regions[from]).min(&regions[to]).clone(),
            (&regions[from]).max(&regions[to]).clone(),
        );
        let rtt_ms = faults.rtts_ms.get(&link).unwrap_or(&rtts_ms[from][to]);
        let is_connected =
            faults.isolated_groups.iter().all(|group| group.contains(&from) == group.contains(&to));
        is_connected.then(|| Duration::from_secs_f64(rtt_ms / 2000.0))
    };
    (0..regions.len())
        .map(|from| (0..regions.len()).map(|to| compute_delay(from, to)).collect())
        .collect()
}

impl Target for EtcdTarget {
    fn get_name(&self) -> String {
        format!("etcd {}", self.version)
    }

    fn get_node_regions(&self) -> &[String] {
        &self.regions
    }

    fn is_checkable(&self) -> bool {
        false
    }

    fn check_fault_support(&self, action: FaultAction) -> Result<()> {
        match action {
            FaultAction::Wipe => {
                bail!("an etcd member cannot restart with an empty data directory")
            }
            FaultAction::Loss | FaultAction::SlowDisk | FaultAction::CpuQuota => {
                bail!("the etcd target has no such fault")
            }
            _ => Ok(()),
        }
    }

    fn connect<'a>(&'a self, region: &'a str) -> BoxFuture<'a, Result<Arc<dyn Driver>>> {
        async move {
            let own = self
                .regions
                .iter()
                .position(|name| name == region)
                .context("the region has no member")?;
            let members = (0..self.regions.len()).map(|offset| (own + offset) % self.regions.len());
            Ok(Arc::new(EtcdDriver {
                channels: members.map(|member| self.create_channel(member)).collect(),
            }) as _)
        }
        .boxed()
    }

    /// etcd has one Raft group for all keys.
    fn split_ranges(&self, _keys: Vec<Bytes>) -> BoxFuture<'_, Result<()>> {
        ready(Ok(())).boxed()
    }

    fn set_pin(&self, _pin: Option<Pin>) -> BoxFuture<'_, Result<()>> {
        ready(Err(anyhow!("etcd has only one protocol"))).boxed()
    }

    fn get_process_usage(&self, node: usize) -> BoxFuture<'_, Result<ProcessUsage>> {
        ready(self.lock_members()[node].get_process_usage()).boxed()
    }

    /// Each Raft term counts as a switch.
    fn sample_cluster(&self) -> BoxFuture<'_, Result<ClusterSample>> {
        async move {
            let statuses = self.list_statuses().await.into_iter().zip(&self.regions);
            let leaders = statuses.filter_map(|(status, region)| {
                Some((status.filter(is_leader)?.header.raft_term, region))
            });
            let (switch_count, region) = leaders.max().context("etcd has no leader")?;
            Ok(ClusterSample {
                switch_count,
                entry_count: 0,
                protocols: [(format!("raft@{region}"), 1)].into(),
            })
        }
        .boxed()
    }

    fn change_faults<'a>(
        &'a self,
        _current: &'a FaultState,
        next: &'a FaultState,
    ) -> BoxFuture<'a, Result<()>> {
        self.proxy.delays.send_replace(compute_delays(&self.regions, &self.rtts_ms, next));
        let result = self.lock_members().iter_mut().enumerate().try_for_each(|(node, member)| {
            match next.processes.get(&node) {
                None => member.resume(),
                Some(ProcessFault::Paused) => member.pause(),
                Some(ProcessFault::Killed | ProcessFault::Wiped) => member.kill(),
            }
        });
        ready(result).boxed()
    }

    fn verify_replicas(&self) -> BoxFuture<'_, Result<()>> {
        ready(Err(anyhow!("the replicas of etcd are not compared"))).boxed()
    }
}
