//! Remembers a node's cluster outside its data directory, so that a start without the volume is not taken for a new node.

use std::io;
use std::path::{Path, PathBuf};

use epochkv_consensus::NodeId;

/// A file in the marker directory with the ID of the cluster that a node last belonged to.
pub struct ClusterRecord {
    path: PathBuf,
    cluster_id: Option<u64>,
    /// The records in directories on disk. The marker directory is normally in memory, and empty after a reboot.
    durable_copies: Vec<Self>,
}

impl ClusterRecord {
    /// Reads the record of `node`. `directory_hash` stands for its `cluster_name` and `data_directory`.
    ///
    /// A damaged record is an error only for an empty node. One that `has_cluster` writes it again.
    pub fn read(
        marker_directory: &Path,
        node: NodeId,
        directory_hash: &str,
        has_cluster: bool,
    ) -> io::Result<Self> {
        let path = marker_directory.join(format!("node-{node}-cluster-{directory_hash}"));
        let cluster_id = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => {
                result.and_then(|text| text.trim().parse().map(Some).map_err(io::Error::other))
            }
        };
        let cluster_id = cluster_id
            .or_else(|error| if has_cluster { Ok(None) } else { Err(error) })
            .map_err(|error| io::Error::other(format!("{path:?}: {error}")))?;
        Ok(Self { path, cluster_id, durable_copies: Vec::new() })
    }

    pub fn add_durable_copy(&mut self, copy: Self) {
        self.durable_copies.push(copy);
    }

    pub fn get_cluster_id(&self) -> Option<u64> {
        self.cluster_id.or_else(|| self.durable_copies.iter().find_map(Self::get_cluster_id))
    }

    /// Writes the running node's `cluster_id`, if it has one and the record differs.
    pub fn update_file(&mut self, cluster_id: Option<u64>) -> io::Result<()> {
        if let Some(id) = cluster_id.filter(|_| cluster_id != self.cluster_id) {
            epochkv_storage::replace_file(&self.path, format!("{id}\n").as_bytes())?;
            self.cluster_id = cluster_id;
        }
        // A full or read-only system disk must not stop a node whose data is elsewhere.
        self.durable_copies.retain_mut(|copy| {
            let outcome = copy.update_file(cluster_id);
            if let Err(error) = &outcome {
                tracing::warn!(%error, path = ?copy.path, "a durable copy of the cluster record cannot be written");
            }
            outcome.is_ok()
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_durable_copy_restores_the_cluster_id() {
        let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let read_record = || {
            let [mut record, first, second] = directories.each_ref().map(|directory| {
                ClusterRecord::read(directory.path(), NodeId(1), "hash", false).unwrap()
            });
            record.add_durable_copy(first);
            record.add_durable_copy(second);
            record
        };
        std::fs::remove_dir(&directories[1]).unwrap();
        let mut record = read_record();
        record.update_file(Some(7)).unwrap();
        std::fs::remove_file(record.path).unwrap();
        std::fs::create_dir(&directories[1]).unwrap();
        assert_eq!(read_record().get_cluster_id(), Some(7));
    }

    #[test]
    fn damaged_record_stops_only_an_empty_node() {
        let directory = tempfile::tempdir().unwrap();
        let read_record =
            |has_cluster| ClusterRecord::read(directory.path(), NodeId(1), "hash", has_cluster);
        std::fs::write(read_record(false).unwrap().path, "").unwrap();
        assert!(read_record(false).is_err());
        read_record(true).unwrap().update_file(Some(7)).unwrap();
        assert_eq!(read_record(false).unwrap().get_cluster_id(), Some(7));
    }
}
