//! Tests of the configuration state machine, its directory and its placement.

mod capacity;
mod changes;
mod cluster;
mod directory;
mod moves;
mod placement;
mod tickets;
