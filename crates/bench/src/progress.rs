//! What a run reports while it is in progress.

use std::fmt;

use crate::ReadWrite;

/// A step of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Splits the keys into ranges and waits for their placement.
    Splitting,
    /// Stores every key's initial value.
    Loading,
    /// Waits until all ranges run the pinned protocol.
    Pinning,
    /// Waits for the common start time.
    Waiting,
    /// Plays the phases, and resolves unknown outcomes.
    Running,
    /// Reads the written keys.
    Reading,
    /// Compares the replicas.
    Verifying,
    /// Checks the history.
    Checking,
}

/// A notification for the caller of [`crate::run_workload`].
#[derive(Clone, Debug)]
pub enum Progress {
    /// A stage has started.
    Started(Stage),
    /// The load or the final reads have finished `done_count` of `total_count` keys.
    Advanced {
        /// The finished keys.
        done_count: u64,
        /// All keys of this stage.
        total_count: u64,
    },
    /// One more second of a phase has passed.
    Second(SecondProgress),
}

/// The requests that were scheduled in one second, the failed ones included. It follows the last of their timeouts.
#[derive(Clone, Debug)]
pub struct SecondProgress {
    /// The index of the phase.
    pub phase_index: usize,
    /// The second, from the start of the phase.
    pub second: usize,
    /// All regions together.
    pub total: ReadWrite,
    /// Each region.
    pub regions: Vec<(String, ReadWrite)>,
}

impl fmt::Display for Stage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Splitting => "Splitting the keys into ranges",
            Self::Loading => "Loading the keys",
            Self::Pinning => "Pinning the protocol",
            Self::Waiting => "Waiting for the start time",
            Self::Running => "Running the phases",
            Self::Reading => "Reading the written keys",
            Self::Verifying => "Comparing the replicas",
            Self::Checking => "Checking every answer",
        })
    }
}
