//! Checks that the data directories of a salvage are of one cluster and one history.

use std::collections::BTreeMap;
use std::path::PathBuf;

use epochkv_api::ClusterVersion;
use epochkv_node::{DirectorySurvey, HistoryConflict, find_history_conflict};

use crate::{Error, Result};

/// The source of a salvage.
#[derive(Default)]
pub(super) struct SalvagedCluster {
    /// 0 if no directory has it.
    pub id: u64,
    pub name: Option<String>,
}

/// Returns the cluster of the directories at `paths`, which have `surveys`. Some of them may still have its `former_name`.
pub(super) fn identify_cluster(
    paths: &[PathBuf],
    surveys: &[DirectorySurvey],
    former_name: Option<&str>,
) -> Result<SalvagedCluster> {
    let id = get_cluster_id(paths, surveys)?;
    let name = get_cluster_name(paths, surveys, former_name)?;
    if let Some(HistoryConflict { indexes, evidence }) = find_history_conflict(surveys) {
        let [first, second] = indexes.map(|index| paths[index].display());
        return Err(Error::Precondition(format!(
            "{first} and {second} are of different histories: {evidence}; leave out the directories of a copy of the cluster, and those that a return to disk snapshots has discarded"
        )));
    }
    Ok(SalvagedCluster { id, name })
}

/// Returns the cluster of the directories at `paths`, which have `surveys`, or 0 if none has it.
fn get_cluster_id(paths: &[PathBuf], surveys: &[DirectorySurvey]) -> Result<u64> {
    let clusters = surveys.iter().zip(paths);
    let clusters: BTreeMap<_, _> =
        clusters.filter_map(|(survey, path)| Some((survey.find_cluster_id()?, path))).collect();
    if clusters.len() > 1 {
        let names: Vec<_> = clusters
            .iter()
            .map(|(id, path)| format!("{} to cluster {id}", path.display()))
            .collect();
        return Err(Error::Precondition(format!(
            "the data directories belong to different clusters: {}",
            names.join(", ")
        )));
    }
    Ok(clusters.into_keys().next().unwrap_or(0))
}

fn get_cluster_name(
    paths: &[PathBuf],
    surveys: &[DirectorySurvey],
    former_name: Option<&str>,
) -> Result<Option<String>> {
    let names = surveys
        .iter()
        .zip(paths)
        .filter_map(|(survey, path)| Some((survey.find_cluster_name()?, path)));
    let mut names = BTreeMap::from_iter(names);
    if names.len() > 1 {
        names.retain(|&name, _| Some(name) != former_name);
    }
    if names.len() > 1 {
        let names = Vec::from_iter(
            names.iter().map(|(name, path)| format!("{} has {name:?}", path.display())),
        );
        return Err(Error::Precondition(format!(
            "the data directories differ in cluster_name: {}; leave out those of a copy, or pass --renamed-from if the cluster was renamed",
            names.join(", ")
        )));
    }
    // The version rises only while all nodes run, so this mix is usually a cluster and a copy that has rehearsed the upgrade.
    let unnamed = surveys.iter().zip(paths).find(|(survey, _)| {
        survey.find_cluster_version().is_some_and(|version| version < ClusterVersion::V6)
    });
    if let (Some((name, named_path)), Some((_, unnamed_path)), None) =
        (names.first_key_value(), unnamed, former_name)
    {
        return Err(Error::Precondition(format!(
            "{} has cluster_name {name:?}, and {} is from below cluster version 6 and stores none, so one may be of a copy; leave out those of a copy, or pass --renamed-from with the cluster_name before the upgrade if they are of one cluster",
            named_path.display(),
            unnamed_path.display()
        )));
    }
    Ok(names.into_keys().next().map(String::from))
}
