//! The node's clocks. Each file is a layer of its own: the links own two of the clocks, and the wall clock reads the links.

pub(crate) mod durations;
pub(crate) mod expired_times;
pub(crate) mod protocol_clock;
pub(crate) mod second_clock;
pub(crate) mod stamp_history;
pub(crate) mod wall_clock;
