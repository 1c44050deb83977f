//! The cluster version, which gates every format that an earlier release cannot read.
//!
//! A node marks each frame and its own metadata with its cluster version, and adopts a higher one from a frame before it
//! handles that frame. So whatever holds content of a version is marked with it, and a release that does not support
//! the version refuses the frame or the data directory before it uses any of the content.

mod content;

use epochkv_control::ClusterVersion;

pub(crate) use self::content::VersionedContent;
use crate::shared::Shared;
use crate::{Node, Refusal, Request};

impl Shared {
    /// Returns the highest version whose content this node may propose, send and write. It never falls within a boot.
    ///
    /// It may lag behind the cluster's, so a state machine must never read it: replicas would diverge.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.metadata.format_version
    }

    /// Raises the version to `version`. Its record precedes all content of that version in the log.
    pub fn adopt_cluster_version(&mut self, version: ClusterVersion) {
        if version > self.get_cluster_version() {
            tracing::info!(cluster_version = version.0, "the cluster version has risen");
            self.metadata.format_version = version;
            self.log_metadata();
        }
    }

    /// Refuses a request that some node of the cluster could not decode.
    pub fn check_request_version(&self, request: &Request) -> Result<(), Refusal> {
        let (min_version, version) = (request.get_min_version(), self.get_cluster_version());
        if min_version > version {
            return Err(Refusal::Invalid(format!(
                "the request needs cluster version {min_version}, and the cluster has version {version}; upgrade every node"
            )));
        }
        Ok(())
    }
}

impl Node {
    /// Returns the cluster version as far as this node knows it.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.shared.get_cluster_version()
    }
}
