//! Starts node processes on one machine and injects faults.
//!
//! [`LocalCluster`] owns a cluster: its nodes end when it is dropped or its process dies.
//! [`ClusterController`] injects faults from any process, given the cluster's `cluster.json`.

mod cluster;
mod controller;
mod cpu_quota;
mod error;
mod initialize;
mod layout;
mod network;
mod node_config;
mod ports;
mod process;
mod process_stat;
mod state;
mod topology;

pub use cluster::{ClusterOptions, LocalCluster};
pub use controller::ClusterController;
pub use cpu_quota::CpuQuota;
pub use error::{Error, Result};
pub use initialize::{initialize_cluster, initialize_cluster_with, retry_call, wait_until_ready};
pub use layout::Layout;
pub use ports::PortBlock;
pub use process::{ProcessState, wait_for_supervisor_exit};
pub use process_stat::ProcessStat;
pub use topology::Topology;
