//! Runs the nodes and the commands of this release or an earlier one.

use std::path::PathBuf;
use std::process::{Command, Output};

use epochkv_consensus::NodeId;
use epochkv_local_cluster::ClusterOptions;
use epochkv_node::ClusterVersion;

use crate::common;
use crate::scenario::{TestCluster, create_options};

#[derive(Clone, Copy, Debug)]
pub enum Release {
    V0_3_0,
    V0_4_0,
    Current,
}

impl Release {
    pub fn get_binary(self) -> PathBuf {
        let name = match self {
            Self::V0_3_0 => "EPOCHKV_BINARY_4",
            Self::V0_4_0 => "EPOCHKV_BINARY_5",
            Self::Current => return common::get_binary_path().into(),
        };
        let path = std::env::var_os(name);
        path.unwrap_or_else(|| panic!("{name} is not set; run .ci/suites/upgrade")).into()
    }

    pub fn get_supported_version(self) -> ClusterVersion {
        match self {
            Self::V0_3_0 => ClusterVersion::V4,
            Self::V0_4_0 => ClusterVersion::V5,
            Self::Current => ClusterVersion::LATEST,
        }
    }

    /// Starts a cluster of this release, with these `KEY=VALUE` settings.
    pub async fn start_cluster(self, node_count: u32, overrides: &[&str]) -> TestCluster {
        let options = create_options(node_count, overrides);
        TestCluster::start(ClusterOptions { binary: self.get_binary(), ..options }).await
    }

    /// Starts the stopped `nodes` with this release, and waits until all nodes vote.
    pub async fn start_nodes(self, cluster: &TestCluster, nodes: &[NodeId]) {
        cluster.set_binary(&self.get_binary()).await.unwrap();
        cluster.restart_nodes(nodes).await;
    }

    /// Replaces the executable of `node` by this release, with the steps of `docs/operate/upgrade.md`.
    pub async fn install_on_node(self, cluster: &TestCluster, node: NodeId) {
        self.run_line(cluster, &format!("cluster can-stop {node} --wait 1m")).await;
        cluster.terminate_nodes(&[node]).await.unwrap();
        cluster.set_binary(&self.get_binary()).await.unwrap();
        cluster.start_nodes(&[node]).await.unwrap();
        self.run_line(cluster, "cluster status --wait 1m").await;
    }

    /// Runs this release's command line with the words of `line`, in the cluster's directory.
    pub async fn try_line(self, cluster: &TestCluster, line: &str) -> Output {
        let (mut command, layout) = (Command::new(self.get_binary()), cluster.get_layout());
        command.env_clear().env("EPOCHKV_CLUSTER", layout.get_cluster_path());
        command.current_dir(layout.get_directory()).args(line.split_whitespace());
        tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap()
    }

    /// Returns the output of [`Self::try_line`], which must succeed.
    pub async fn run_line(self, cluster: &TestCluster, line: &str) -> String {
        let output = self.try_line(cluster, line).await;
        assert!(output.status.success(), "{self:?} release, {line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }
}

/// Returns whether each of `nodes` has the cluster version `expected`.
pub async fn has_version(
    cluster: &TestCluster,
    nodes: &[NodeId],
    expected: ClusterVersion,
) -> bool {
    let calls = nodes.iter().map(|&node| cluster.get_node(node).get_status());
    let statuses = futures::future::try_join_all(calls).await.unwrap();
    statuses.iter().all(|status| status.cluster_version == expected)
}

/// Waits until each of `nodes` has the latest cluster version.
pub async fn wait_for_rise(cluster: &TestCluster, nodes: &[NodeId]) {
    let has_risen = async || has_version(cluster, nodes, ClusterVersion::LATEST).await;
    common::wait_until("the cluster version has risen", has_risen).await;
}
