//! The boots that have run on each data directory: those before the run, and the check of epochs that name another one.

use epochkv_consensus::{BootId, DiskTrust};
use epochkv_node::{ReplicaStatus, open_node};
use epochkv_storage::MemoryFileSystem;

use crate::disk::MARKER_NAME;
use crate::machine::{Machine, get_node_id};
use crate::random::Random;
use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

/// More boots than release 1 remembers. The faults of one run rarely restart a node that often.
const LONG_HISTORY_BOOT_COUNT: usize = 20;

/// Draws [`crate::Scenario::earlier_boot_counts`].
pub(crate) fn draw_earlier_boot_counts(seed: u64, machine_count: usize) -> Vec<usize> {
    let random = &mut Random::new(seed ^ 0x626f6f74);
    (0..machine_count).map(|_| random.choose_item(&[0, 0, LONG_HISTORY_BOOT_COUNT])).collect()
}

impl Machine {
    /// Runs `boot` on `data` until its first batch is synced.
    pub fn run_short_boot(&self, boot: BootId, data: MemoryFileSystem, now_us: u64) {
        let marker = (self.disk.marker.clone(), MARKER_NAME, &*self.get_kernel_boot_id());
        let time = self.clock.read_time(now_us);
        let (mut node, mut storage, _) =
            open_node(self.config.clone(), boot, data, marker, time).expect("the directory opens");
        storage
            .persist_batch(node.flush().batch.expect("a boot logs its metadata"))
            .expect("the directory works");
    }

    /// Starts and stops the node `boot_count` times, before it joins a cluster.
    pub fn run_earlier_boots(&mut self, boot_count: usize) {
        // The seed must differ from that of the run, whose generator would repeat these boot IDs.
        let random = &mut Random::new(u64::from(self.config.info.id.0) << 48);
        for _ in 0..boot_count {
            let boot = BootId(random.draw_bits());
            self.disk.boots.push(boot);
            self.run_short_boot(boot, self.disk.data.clone(), 0);
        }
    }
}

impl Simulation {
    /// Checks that a replica of the machine at `index` is unusable if its epoch names a boot of another directory.
    pub fn check_foreign_boot(&self, index: usize, status: &ReplicaStatus) -> Result<(), Failure> {
        let ReplicaStatus { epoch, trust, .. } = status;
        let node = get_node_id(index);
        match epoch.find_member(node).and_then(|member| epoch.get_member(member).boot) {
            Some(boot)
                if *trust != DiskTrust::Unusable
                    && !self.machines[index].disk.boots.contains(&boot) =>
            {
                let message = format!(
                    "node {node} is {trust:?} in epoch {} of range {}, whose boot {:04x} did not run on its directory",
                    epoch.number, epoch.range, boot.0 as u16
                );
                Err(self.create_failure(FailureKind::Divergence, message))
            }
            _ => Ok(()),
        }
    }
}
