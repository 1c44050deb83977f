//! The `cluster.json` file of a local cluster.

use std::{
    io,
    path::{Path, PathBuf},
};

use epochkv_api::NodeId;
use serde::{Deserialize, Serialize};

/// The processes and addresses of a local cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// Every node, running or not.
    pub nodes: Vec<ClusterNode>,
    /// The nodes' cluster, if it is known. Another cluster may have reused their ports.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_id: Option<u64>,
    /// The certificate authority, if the nodes use TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
    /// The file with the admin token, if the nodes require tokens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_file: Option<PathBuf>,
}

/// One node of a [`ClusterFile`]. Only `pid` changes when the node is killed, wiped or started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterNode {
    /// The node.
    pub id: NodeId,
    /// The region's name.
    pub region: String,
    /// The process; `None` while the node is stopped.
    pub pid: Option<u32>,
    /// The data directory.
    #[serde(default)]
    pub data_dir: PathBuf,
    /// The `host:port` of the gRPC listener.
    pub grpc: String,
    /// The `host:port` of the Redis protocol listener.
    #[serde(default)]
    pub resp: String,
    /// The `host:port` of the HTTP listener.
    #[serde(default)]
    pub http: String,
}

impl ClusterFile {
    /// The file's name inside a local cluster's data directory.
    pub const FILE_NAME: &str = "cluster.json";
    /// The default data directory of a local cluster, relative to the working directory.
    pub const DEFAULT_DIRECTORY: &str = ".epochkv";

    /// Returns the location of a default local cluster's file.
    pub fn get_default_path() -> PathBuf {
        Path::new(Self::DEFAULT_DIRECTORY).join(Self::FILE_NAME)
    }

    /// Reads the file at `path`. An error names `path`.
    pub fn load(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        serde_json::from_slice(&fs_err::read(path)?).map_err(|error| {
            let message = format!("cluster file {} is invalid: {error}", path.display());
            io::Error::new(io::ErrorKind::InvalidData, message)
        })
    }

    /// Returns the names of the regions, in the order of their first nodes.
    pub fn list_regions(&self) -> Vec<&str> {
        let mut regions = Vec::new();
        for node in &self.nodes {
            if !regions.contains(&node.region.as_str()) {
                regions.push(&node.region);
            }
        }
        regions
    }

    /// Returns every gRPC address, those of `preferred_region` first.
    pub fn list_endpoints(&self, preferred_region: Option<&str>) -> Vec<String> {
        let mut nodes: Vec<_> = self.nodes.iter().collect();
        nodes.sort_by_key(|node| Some(node.region.as_str()) != preferred_region);
        nodes.into_iter().map(|node| node.grpc.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loads_the_documented_format() {
        let text = r#"{"nodes": [
            {"id": 1, "region": "virginia", "pid": 4711, "data_dir": "a", "grpc": "127.0.0.1:7000",
             "resp": "127.0.0.1:7001", "http": "127.0.0.1:7002"},
            {"id": 2, "region": "sydney", "grpc": "127.0.0.1:7010"}]}"#;
        let file: ClusterFile = serde_json::from_str(text).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(ClusterFile::FILE_NAME);
        std::fs::write(&path, serde_json::to_string(&file).unwrap()).unwrap();
        assert_eq!(ClusterFile::load(&path).unwrap(), file);
        assert_eq!(file.list_endpoints(Some("sydney")), ["127.0.0.1:7010", "127.0.0.1:7000"]);
    }
}
