//! The cluster version, which selects the formats that nodes may use.

use serde::{Deserialize, Serialize};

/// The newest set of commands, log records, snapshot parts and frames that every node of a cluster can read.
///
/// It never falls, and the content of every earlier version stays valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(pub u8);

impl ClusterVersion {
    /// The formats of commit `d8188ae`.
    pub const V1: Self = Self(1);
    /// The formats of commit `9e211bb`, the first whose nodes know of cluster versions.
    pub const V2: Self = Self(2);
    /// The formats of release 0.2.0.
    pub const V3: Self = Self(3);
    /// The formats of release 0.3.0.
    pub const V4: Self = Self(4);
    /// The formats of release 0.4.0. `docs/internals/storage.md` lists their numbers.
    pub const V5: Self = Self(5);
    /// The formats of release 0.5.0. `docs/internals/storage.md` lists their numbers.
    pub const V6: Self = Self(6);
    /// The lowest version at which this release runs. A node raises older data to it when it starts.
    pub const OLDEST_RUNNING: Self = Self::V4;
    /// The highest version that this release supports.
    pub const LATEST: Self = Self::V6;
}

/// Version 1 is the default, because its encodings have no field for the version.
impl Default for ClusterVersion {
    fn default() -> Self {
        Self::V1
    }
}

impl std::fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}
