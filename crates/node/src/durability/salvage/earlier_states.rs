//! Reads the files that earlier starts have set aside. A transient read error can have cost an intact file its name.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_storage::{FileSystem, Snapshots, is_log_file};

use super::directory_view::{DirectoryView, ViewEntry};
use super::survey::{DirectoryContent, reject_foreign_snapshots, replay_view};
use super::{Defect, SalvagedRange};
use crate::ClusterVersion;
use crate::durability::OpenError;
use crate::durability::log_summary::LogSummary;

impl DirectoryContent {
    /// Adds the remnants of the directory `view` as it was before each start that has set files aside. Returns the
    /// snapshots of other clusters among those files.
    pub(super) fn add_earlier_states<F: FileSystem>(
        &mut self,
        view: &DirectoryView<F>,
    ) -> Result<BTreeSet<u64>, OpenError> {
        let mut foreign_ids = BTreeSet::new();
        for names in epochkv_storage::group_set_aside_files(view)? {
            let description = Vec::from_iter(names.values().map(String::as_str)).join(", ");
            let outcome = match self.add_earlier_state(view.clone(), &names, &mut foreign_ids) {
                Ok(()) => String::new(),
                Err(OpenError::Format(reason)) => format!(", which cannot be used: {reason}"),
                Err(error) => return Err(error),
            };
            self.damages.push(format!("an earlier start has set aside {description}{outcome}"));
        }
        Ok(foreign_ids)
    }

    /// Replays `view` with the files of `names`, which maps their original names to their present ones.
    fn add_earlier_state<F: FileSystem>(
        &mut self,
        mut view: DirectoryView<F>,
        names: &BTreeMap<String, String>,
        foreign_ids: &mut BTreeSet<u64>,
    ) -> Result<(), OpenError> {
        let has_log = names.keys().any(|name| is_log_file(name));
        view.get_entries_mut().retain(|name, _| !(has_log && is_log_file(name)));
        for (original_name, name) in names {
            view.get_entries_mut().insert(original_name.clone(), ViewEntry::File(name.clone()));
        }
        let summary = LogSummary::read(&view, ClusterVersion::LATEST)?;
        if let Some((actual, expected)) = summary.cluster_id.zip(self.cluster_id)
            && actual != expected
        {
            return Err(OpenError::Format(format!("cluster_id is {actual}, expected {expected}")));
        }
        // A start that replaces the log writes files beyond its end, which would hide the batches that it has missed.
        let snapshots = Snapshots::new(view.clone());
        for id in snapshots.list()?.into_iter().filter(|_| has_log) {
            let name = snapshots.format_name(id);
            if !names.contains_key(&name)
                && snapshots.read(id).is_ok_and(|file| file.0.position > summary.last_position.0)
            {
                view.get_entries_mut().remove(&name);
            }
        }
        self.cluster_id = self.cluster_id.or(summary.cluster_id);
        for (id, reason) in reject_foreign_snapshots(&mut view, &mut self.cluster_id)? {
            if let Some(name) = names.get(&snapshots.format_name(id)) {
                self.damages.push(format!("{name}: {reason}"));
                foreign_ids.insert(id);
            }
        }
        let earlier = replay_view(&view, &summary, false)?;
        let defect = Defect::new("its state comes from files that an earlier start has set aside");
        let replicas = earlier.node.ranges.iter();
        let replicas = replicas.filter_map(|range| SalvagedRange::from_replica(range, &defect));
        // Of equally late states the last one is selected, and the present files give the more precise defect.
        self.replayed.remnants.splice(0..0, replicas.chain(earlier.remnants));
        self.replayed.commits.add_all(earlier.commits);
        for range in earlier.node.ranges.iter() {
            self.replayed.commits.add_log(range.replica.get_log());
        }
        Ok(())
    }
}
