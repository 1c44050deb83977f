//! One read of a start fails or returns a wrong bit, and the files stay intact.
//!
//! No limit of the fault model applies: the start may fail, but it must not lose or distrust anything.

use epochkv_node::OpenError;
use epochkv_storage::{MemoryFileSystem, ReadFault};

use crate::disk::Disk;
use crate::random::Random;

/// The probability that a start during the faults has a faulty read.
const READ_FAULT_PROBABILITY: f64 = 0.5;

impl Disk {
    /// Returns the result of `open` for the data and the marker directory, and sometimes injects a read fault first. If
    /// `open` then fails, it runs again. Also returns the event to count for a fault.
    pub(crate) fn open_with_read_fault<T>(
        &self,
        random: &mut Random,
        open: impl Fn(MemoryFileSystem, MemoryFileSystem) -> Result<T, OpenError>,
    ) -> (Result<T, OpenError>, Option<&'static str>) {
        let open_disk = || open(self.data.clone(), self.marker.clone());
        if !random.draw_bool(READ_FAULT_PROBABILITY) {
            return (open_disk(), None);
        }
        let copy = self.data.create_deep_copy();
        drop(open(copy.clone(), self.marker.create_deep_copy()));
        let read_count = copy.get_read_count().max(1);
        // The last reads find the end of the log.
        let distance = match random.draw_bool(0.5) {
            true => random.draw_uniform(1..=read_count),
            false => random.draw_log_uniform(1..=read_count),
        };
        let wrong_bit = ReadFault::WrongBit(random.draw_bits());
        let fault = random.choose_item(&[ReadFault::Error, wrong_bit, wrong_bit]);
        self.data.inject_read_fault(read_count - distance, fault);
        let result = open_disk();
        match (self.data.cancel_read_faults(), result) {
            (0, Err(OpenError::Storage(_))) => (open_disk(), Some("sim_stop_on_read_fault")),
            (0, result) => (result, Some("sim_start_despite_read_fault")),
            (_, result) => (result, None),
        }
    }
}
