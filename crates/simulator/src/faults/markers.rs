//! Markers that are stale, foreign, or rolled back together with the data.

use epochkv_consensus::{BootId, Epoch};
use epochkv_storage::{FileSystem, MarkedPosition, Marker, MemoryFileSystem};

use crate::Failure;
use crate::disk::{MARKER_NAME, MachineImage};
use crate::machine::{get_machine_index, get_node_id};
use crate::simulation::Simulation;

impl Simulation {
    /// Restarts the process with the markers that it had at the previous such fault, as after a stay on another machine.
    pub(super) fn restore_stale_markers(
        &mut self,
        index: usize,
        duration_us: u64,
    ) -> Result<(), Failure> {
        self.stop_machine(index, duration_us, false)?;
        self.faults.has_untrusted_disks = true;
        let disk = &mut self.machines[index].disk;
        let stale = disk.stale_marker.take().unwrap_or_default();
        disk.stale_marker = Some(std::mem::replace(&mut disk.marker, stale));
        Ok(())
    }

    /// Restarts the process after another log has overwritten every marker.
    pub(super) fn write_foreign_markers(
        &mut self,
        index: usize,
        duration_us: u64,
    ) -> Result<(), Failure> {
        self.stop_machine(index, duration_us, false)?;
        self.faults.has_untrusted_disks = true;
        let position = self.random.draw_log_uniform(1..=100_000);
        let foreign =
            MarkedPosition { log_id: self.random.draw_bits(), position, ..Default::default() };
        let machine = &self.machines[index];
        let (directory, kernel_boot_id) = (&machine.disk.marker, machine.get_kernel_boot_id());
        let names = directory.list_files().expect("the marker directory works");
        for name in names.iter().map(String::as_str).chain([MARKER_NAME]) {
            Marker::create(directory, name, &kernel_boot_id)
                .and_then(|mut marker| marker.write(foreign))
                .expect("the marker directory works");
        }
        Ok(())
    }

    /// Restarts the process after another one has run on an empty directory in its place. The disk must stay trusted.
    pub(super) fn start_without_volume(
        &mut self,
        index: usize,
        duration_us: u64,
    ) -> Result<(), Failure> {
        self.stop_machine(index, duration_us, false)?;
        let (boot, now_us) = (BootId(self.random.draw_bits()), self.get_time_us());
        self.machines[index].run_short_boot(boot, MemoryFileSystem::new(), now_us);
        Ok(())
    }

    /// Returns whether the disks of all other members would expose a revert of the machine to its image.
    ///
    /// A revert that leaves no evidence is outside the fault model: the node and its peers see an ordinary restart.
    pub(super) fn is_revert_evident(&self, index: usize) -> bool {
        let (node, Some(image)) = (get_node_id(index), &self.machines[index].disk.image) else {
            return false;
        };
        let names_later_boot = |epoch: &Epoch| {
            let boot = epoch.find_member(node).and_then(|member| epoch.get_member(member).boot);
            boot.is_some_and(|boot| image.later_boots.contains(&boot))
        };
        let mut epochs = self.monitor.latest_epochs.iter();
        epochs.all(|latest| {
            latest.find_member(node).is_none()
                || latest.members.len() > 1
                    && latest.members.iter().all(|member| {
                        let statuses = &self.machines[get_machine_index(member.node)].statuses;
                        let mut held = statuses.iter().map(|status| &status.epoch);
                        held.any(|epoch| epoch.range == latest.range && names_later_boot(epoch))
                    })
        })
    }

    /// Reverts the machine to its image if that is evident, and otherwise takes an image. Either restarts the process.
    pub(super) fn revert_machine(&mut self, index: usize, duration_us: u64) -> Result<(), Failure> {
        let is_evident = self.is_revert_evident(index);
        self.stop_machine(index, duration_us, false)?;
        let disk = &mut self.machines[index].disk;
        match disk.image.take().filter(|_| is_evident) {
            Some(image) => {
                disk.restore_image(image);
                self.record_older_copy(index);
                self.count_event(index, "sim_machine_reverted");
            }
            None => disk.image = Some(MachineImage::from_disk(disk)),
        }
        Ok(())
    }
}
