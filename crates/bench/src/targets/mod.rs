//! The stores that a workload runs against.

mod cluster;
mod etcd;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
pub use cluster::ClusterTarget;
use epochkv_api::Pin;
use epochkv_client::{CompletionSink, ProcessUsage, Submission};
pub use etcd::EtcdTarget;
use futures::future::BoxFuture;

use crate::{FaultAction, FaultState};

/// A client in one region.
pub trait Driver: Send + Sync {
    /// Starts the requests. `sink` receives exactly one completion for each, after 5 s at the latest.
    fn submit(&self, submissions: Vec<Submission>, sink: &CompletionSink);
}

/// The counters and the protocols of a cluster at one time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterSample {
    /// The count of recorded switches.
    pub switch_count: u64,
    /// The count of entries of the configuration log.
    pub entry_count: u64,
    /// The count of ranges by protocol, with the leader's region where there is one.
    pub protocols: BTreeMap<String, u64>,
}

/// A running store.
pub trait Target: Send + Sync {
    /// Returns the store's name for the report.
    fn get_name(&self) -> String;

    /// Returns each node's region.
    fn get_node_regions(&self) -> &[String];

    /// Returns whether the store has request IDs and the data model's versions. Without them, writes are neither
    /// duplicated nor resolved, and the answers are not checked.
    fn is_checkable(&self) -> bool;

    /// Returns an error if [`Target::change_faults`] cannot inject `action`.
    fn check_fault_support(&self, action: FaultAction) -> Result<()>;

    /// Connects a client in `region`. Its tasks run on the current runtime.
    fn connect<'a>(&'a self, region: &'a str) -> BoxFuture<'a, Result<Arc<dyn Driver>>>;

    /// Makes each key the start of a range, and waits until the ranges are placed.
    fn split_ranges(&self, keys: Vec<Bytes>) -> BoxFuture<'_, Result<()>>;

    /// Sets or removes the pin of all ranges, and waits until they have switched.
    fn set_pin(&self, pin: Option<Pin>) -> BoxFuture<'_, Result<()>>;

    /// Returns the resource use of one node's process.
    fn get_process_usage(&self, node: usize) -> BoxFuture<'_, Result<ProcessUsage>>;

    /// Returns the cluster's counters and protocols.
    fn sample_cluster(&self) -> BoxFuture<'_, Result<ClusterSample>>;

    /// Injects and undoes faults, so that the active ones change from `current` to `next`.
    fn change_faults<'a>(
        &'a self,
        current: &'a FaultState,
        next: &'a FaultState,
    ) -> BoxFuture<'a, Result<()>>;

    /// Returns an error unless all replicas of every range are present and equal.
    fn verify_replicas(&self) -> BoxFuture<'_, Result<()>>;
}

/// Returns the distinct regions, in the order of their first nodes.
pub(crate) fn list_regions(target: &dyn Target) -> Vec<String> {
    let mut regions = Vec::new();
    for region in target.get_node_regions() {
        if !regions.contains(region) {
            regions.push(region.clone());
        }
    }
    regions
}
