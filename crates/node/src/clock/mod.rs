//! The node's clocks. Each file is a layer of its own: the links own all but those of Unix time, which read the links.

pub(crate) mod bounded_clock;
pub(crate) mod dated_promises;
pub(crate) mod deadline_clock;
pub(crate) mod duration_writes;
pub(crate) mod durations;
mod earlier_times;
pub(crate) mod expired_times;
mod measurement_summaries;
pub(crate) mod protocol_clock;
pub(crate) mod second_clock;
pub(crate) mod stamp_history;
pub(crate) mod wall_clock;
