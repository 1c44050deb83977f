//! The state of a node's local reads.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Why a node with `reads = "bounded-clock"` uses quorum reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReadFallback {
    /// The cluster version is below 5, or the node has only just started.
    ClusterVersion,
    /// Neither ClockBound nor chrony answers.
    NoTimeService,
    /// The time service has no source, or no measurement since the node's start.
    Unsynchronized,
    /// The wall clock has stepped, or the hypervisor has disrupted it, and the time service may not have accounted for that.
    ClockStep,
    /// The error bound is above the limit.
    LargeError,
    /// The node's clock interval has contradicted that of another node. Either may be wrong.
    ClockConflict,
    /// The node has no `host` setting.
    NoHost,
    /// No node on another host answers with a valid bound.
    NoSecondClock,
}

impl ReadFallback {
    /// Returns the name in the status and the metrics.
    pub fn get_name(self) -> &'static str {
        self.describe_reason().0
    }

    /// Returns a clause that explains the reason.
    pub fn get_description(self) -> &'static str {
        self.describe_reason().1
    }

    fn describe_reason(self) -> (&'static str, &'static str) {
        match self {
            Self::ClusterVersion => ("cluster-version", "its cluster version is below 5"),
            Self::NoTimeService => ("no-time-service", "neither ClockBound nor chrony answers"),
            Self::Unsynchronized => (
                "unsynchronized",
                "its time service is not synchronized, or has no recent measurement",
            ),
            Self::ClockStep => ("clock-step", "its clock has stepped or was disrupted"),
            Self::LargeError => ("large-error", "its clock error may exceed 10 ms"),
            Self::ClockConflict => {
                ("clock-conflict", "its clock has contradicted that of another node")
            }
            Self::NoHost => ("no-host", "it has no host setting"),
            Self::NoSecondClock => {
                ("no-second-clock", "no node on another host answers with a clock bound")
            }
        }
    }
}

/// The state of a node with `reads = "bounded-clock"`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalReadStatus {
    /// Unset while the node reads locally.
    pub fallback: Option<ReadFallback>,
    /// The bound on the error of the node's clock, if its source gives one.
    pub clock_error_us: Option<u64>,
    /// The node whose clock confirms the reads. Each read takes a round trip to it.
    pub second_clock: Option<NodeId>,
    /// How long the peers wait before they use a promise of this node. It is 0 without recent reads.
    pub promise_delay_us: u64,
    /// How long a peer accepts no closing after a frame of this node.
    pub grant_us: u64,
    /// The nodes whose clock intervals have contradicted this node's in the last 60 s.
    #[serde(default)]
    pub conflicting_nodes: Vec<NodeId>,
}
