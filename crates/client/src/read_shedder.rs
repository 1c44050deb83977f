//! Selects the reads that an overloaded queue refuses, so that its capacity goes to writes.
//!
//! A refused read has no effect and is cheap to repeat, whereas a refused write wastes the reads that prepared it. The
//! client's send queues and the nodes' request queues apply the same rule.

/// The count of admitted writes for which one read is admitted too, so that writes cannot starve reads.
const WRITES_PER_READ: u32 = 7;
/// The most reads that earlier writes can admit in a row.
const MAX_READ_BURST_COUNT: u32 = 64;

/// A token bucket, which writes fill and the reads of a congested queue drain.
#[derive(Debug, Default)]
pub struct ReadShedder {
    write_count: u32,
}

impl ReadShedder {
    /// Records that the queue has admitted a write.
    pub fn record_write(&mut self) {
        self.write_count = (self.write_count + 1).min(WRITES_PER_READ * MAX_READ_BURST_COUNT);
    }

    /// Returns whether a read may join the congested queue, and then charges it.
    pub fn admit_read(&mut self) -> bool {
        let is_admitted = self.write_count >= WRITES_PER_READ;
        self.write_count -= WRITES_PER_READ * u32::from(is_admitted);
        is_admitted
    }
}
