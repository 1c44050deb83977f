//! The outcome of a run.

use std::collections::BTreeMap;

/// The check that a run failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureKind {
    /// An assertion in the node failed.
    Panic,
    /// The history is not linearizable, lost an acknowledged write, or applied a request ID twice.
    History,
    /// A request got no response, two responses, or a response of the wrong type.
    Response,
    /// Replicas disagree on an epoch or on a digest.
    Divergence,
    /// A replica counted a vote that is not on its voter's disk, or connected members lost one.
    Vote,
    /// A node rejected a peer's frame, or failed to use a healthy disk.
    NodeError,
    /// The cluster did not recover after the faults had ended.
    Liveness,
    /// A node holds more than its limits allow.
    Memory,
    /// A node opened a link that the placement does not need.
    Links,
}

/// The first failed check of a run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{kind:?} at {time_us} us: {message}")]
pub struct Failure {
    /// The check.
    pub kind: FailureKind,
    /// The simulated time.
    pub time_us: u64,
    /// What was observed.
    pub message: String,
}

/// How often each named event happened. The simulator's own names start with `sim_`; the others are the nodes'.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counters(pub BTreeMap<String, u64>);

impl Counters {
    /// Adds `count` to the counter `name`.
    pub fn add_count(&mut self, name: &str, count: u64) {
        match self.0.get_mut(name) {
            Some(total) => *total += count,
            None => drop(self.0.insert(name.to_owned(), count)),
        }
    }

    /// Adds every counter of `other`.
    pub fn add_all(&mut self, other: &BTreeMap<String, u64>) {
        other.iter().for_each(|(name, &count)| self.add_count(name, count));
    }

    /// Returns the counter `name`; 0 if the event never happened.
    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }
}

/// The fate of one [`crate::Action::Send`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScriptedRequest {
    /// The node that took the request.
    pub node: epochkv_consensus::NodeId,
    /// The request's time in the script.
    pub time_us: u64,
    /// The time until its result; `None` if it got none.
    pub latency_us: Option<u64>,
}

/// The outcome of one run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunReport {
    /// The first failed check, if any.
    pub failure: Option<Failure>,
    /// The sum over all boots of all nodes.
    pub counters: Counters,
    /// The counters at the end of the phase with load and faults, before the final checks add their own faults.
    pub load_counters: Counters,
    /// The hash of every frame and log batch with its time. Equal for two runs of one scenario.
    pub fingerprint: u64,
    /// The script's requests, in order.
    pub scripted_requests: Vec<ScriptedRequest>,
    /// The result of each of those requests, if it got one.
    pub scripted_responses: Vec<Option<epochkv_node::Response>>,
    /// The result of each [`crate::Action::RecordEpoch`].
    pub recorded_epochs: Vec<epochkv_consensus::Epoch>,
}
