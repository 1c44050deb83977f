//! Tests of the policy and the load sampler on generated request traces.
//!
//! Run with `--nocapture` to print the decisions in each phase.

mod load;
mod range;
mod rules;
mod steady_demand;
mod trace;
mod workloads;
