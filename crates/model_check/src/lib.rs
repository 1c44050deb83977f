//! Bounded exhaustive search over five production [`epochkv_consensus::Replica`] values.
//!
//! A [`Bound`] fixes the commands and faults, and [`Bound::check`] covers every order of its events.
//! `docs/internals/testing.md` has the invariants and the argument for each reduction.

mod bounds;
mod choice;
#[cfg(test)]
mod clean_stops;
mod closings;
mod host;
mod interner;
mod member;
mod ordering;
mod scenario;
mod search;
mod sites;
mod staged;
#[cfg(test)]
mod undecidable;

pub use bounds::{Bound, list_bounds};

/// The replica count of every scenario.
const MEMBER_COUNT: usize = 5;
/// The size of a majority.
const QUORUM_SIZE: usize = 3;

/// What an exhausted search has covered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// The global states that remain after the reductions.
    pub state_count: usize,
    /// The distinct states of one replica.
    pub replica_state_count: usize,
    /// The closings that were computed from reports, or learned as chosen, and compared with the executions.
    pub closing_count: usize,
}

/// A broken invariant. A failed assertion of the consensus code is a panic instead.
#[derive(Debug, thiserror::Error)]
#[error("{description}{}", trace.iter().rev().map(|step| format!("\n  {step}")).collect::<String>())]
pub struct Violation {
    description: String,
    /// The steps that sent something, last one first.
    trace: Vec<String>,
}

impl Violation {
    fn new(description: String) -> Self {
        Self { description, trace: Vec::new() }
    }
}

/// Returns a [`Violation`] with the formatted description unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($description:tt)+) => {
        if !$condition {
            return Err($crate::Violation::new(format!($($description)+)));
        }
    };
}
use ensure;
