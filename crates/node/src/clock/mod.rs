//! The node's clocks. Each file is a layer of its own: the links own all but the wall clock, which reads the links.

pub(crate) mod bounded_clock;
pub(crate) mod dated_promises;
pub(crate) mod durations;
pub(crate) mod expired_times;
pub(crate) mod protocol_clock;
pub(crate) mod second_clock;
pub(crate) mod stamp_history;
pub(crate) mod wall_clock;
