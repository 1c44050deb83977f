//! Tests of the configuration state machine, its directory and its placement.

mod changes;
mod cluster;
mod directory;
mod moves;
mod placement;
mod tickets;
