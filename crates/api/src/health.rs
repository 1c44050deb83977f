//! The problems that a node or a cluster can have, each with its severity and its remedy.

use std::collections::BTreeSet;

use epochkv_types::{NodeId, Route};
use serde::{Deserialize, Serialize};

/// How well a range or the cluster serves. Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Health {
    /// Every member votes, and no node refuses requests. There may be warnings.
    Healthy,
    /// A majority votes, but a node is missing or refuses requests.
    Degraded,
    /// No majority votes, so requests get no result.
    Stalled,
}

impl Health {
    /// Returns the worst health that any of `problems` implies.
    pub fn from_problems(problems: &[Problem]) -> Self {
        problems.iter().map(|problem| problem.kind.get_health()).fold(Self::Healthy, Self::max)
    }

    /// Returns the name that the output uses.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Healthy => "healthy",
            Self::Degraded => "degraded",
            Self::Stalled => "stalled",
        }
    }
}

/// Defines [`ProblemKind`] from one row per kind: its name, the health that it implies, and what to do.
macro_rules! define_problem_kinds {
    ($($(#[$attribute:meta])* $kind:ident($name:literal, $health:ident, $advice:literal),)*) => {
        /// The category of a [`Problem`]. The output lists them in this order.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum ProblemKind {
            $(#[doc = concat!("`", $name, "`.")] #[serde(rename = $name)] $(#[$attribute])* $kind,)*
        }

        impl ProblemKind {
            /// Every kind.
            pub const ALL: &[Self] = &[$(Self::$kind),*];

            /// Returns the name in the output, in the metrics and in `docs/operate/runbook.md`.
            pub fn get_name(self) -> &'static str {
                match self { $(Self::$kind => $name,)* }
            }

            /// Returns the health of a cluster that has this problem. One that leaves it healthy is a warning.
            pub fn get_health(self) -> Health {
                match self { $(Self::$kind => Health::$health,)* }
            }

            /// Returns what the operator should do next.
            pub fn get_advice(self) -> &'static str {
                match self { $(Self::$kind => $advice,)* }
            }
        }
    };
}

define_problem_kinds! {
    NoMajority("no-majority", Stalled,
        "Start these nodes with their data, or restore their network. Empty no data directory."),
    UnverifiedDisks("unverified-disks", Stalled,
        "Start the missing nodes. If you cannot, run `epochkv cluster confirm-disks`."),
    StalledKey("stalled-key", Stalled,
        "If the awaited range has no majority, restore it or the network. Otherwise reduce the load. The keys then serve by themselves."),
    DiskFull("disk-full", Degraded,
        "Free space on the disk of data_directory, or enlarge it. Delete no file inside data_directory."),
    DataLimit("data-limit", Degraded,
        "Delete keys, add nodes, or give the node more memory, raise settings.max_data_bytes and restart it."),
    UnfinishedRestore("unfinished-restore", Degraded,
        "Wait for `epochkv restore`. If it has failed or was interrupted, restore into a new cluster."),
    NodeDown("node-down", Degraded,
        "Start the node, or replace it if its machine is gone. Stop no other node meanwhile."),
    NotJoined("not-joined", Degraded,
        "Check that the node's seeds run, and that it reaches their peer ports."),
    OneWayPartition("one-way-partition", Degraded,
        "Check the firewall and the route from the sender to the receiver's peer port."),
    Partition("partition", Degraded,
        "Check that the nodes run, the network to their peer ports, and their logs for a certificate error."),
    DuplicateProcess("duplicate-process", Degraded,
        "Stop the second process, and give it a node ID of its own."),
    Overloaded("overloaded", Degraded,
        "Reduce the load or add nodes. `epochkv range top` lists the busiest ranges."),
    SlowNode("slow-node", Degraded,
        "Check the machine's CPU, swap and disk. The node votes again by itself once it keeps up."),
    ReducedRedundancy("reduced-redundancy", Degraded,
        "Resolve the other problems of these nodes, or wait until they have caught up. Stop no other node meanwhile."),
    ConfigurationUnavailable("configuration-unavailable", Degraded,
        "Resolve the other problems first. Until then, ranges cannot split, move or be pinned."),
    SlowDisk("slow-disk", Healthy,
        "Stop other users of the disk, or replace it. `epochkv cluster drain` moves the node's replicas away."),
    SlowLink("slow-link", Healthy,
        "Check the route between these nodes, and whether their network is saturated."),
    LossyLink("lossy-link", Healthy,
        "Check the network between these nodes, and that it passes UDP to their peer ports."),
    WrongClock("wrong-clock", Healthy,
        "Correct the machine's clock, and check its time synchronization. The node needs no restart."),
    CertificateExpiry("certificate-expiry", Healthy,
        "Install a renewed certificate, and send the node SIGHUP."),
    ReloadFailed("reload-failed", Healthy,
        "Correct the file that the node's log names, and send SIGHUP again. A restart would fail."),
    DamagedFiles("damaged-files", Healthy,
        "The node repairs the files from its memory or its peers. Replace the disk if this recurs."),
    ConnectionLimit("connection-limit", Healthy,
        "Close idle clients, or raise limits.max_connections and the limit of open files, and restart the node."),
    FencedKeys("fenced-keys", Healthy,
        "Once no client retries an earlier permanent request ID, run `epochkv request-id reopen --all`."),
    NoHost("no-host", Healthy,
        "For local reads, set host to the name of the physical machine, and restart the node."),
    NoLocalReads("no-local-reads", Healthy,
        "Give every node a host setting, and run chrony or ClockBound with an error below 10 ms on each machine."),
    /// A kind of a later release.
    #[serde(other)]
    Other("other", Healthy, "Use the command line of the node's release."),
}

/// One thing that is wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// The category.
    pub kind: ProblemKind,
    /// The nodes that cause it, or the ends of the links that do.
    pub nodes: BTreeSet<NodeId>,
    /// The symptom, with its measurements.
    pub message: String,
}

impl Problem {
    /// Creates a problem.
    pub fn new(
        kind: ProblemKind,
        nodes: impl IntoIterator<Item = NodeId>,
        message: impl Into<String>,
    ) -> Self {
        Self { kind, nodes: nodes.into_iter().collect(), message: message.into() }
    }

    /// Returns whether `problems` make the range of `route` refuse writes that add data: its majority needs a full member.
    pub fn block_writes(problems: &[Self], route: &Route) -> bool {
        use ProblemKind::{DataLimit, DiskFull, NodeDown};
        let count_members = |kinds: &[ProblemKind]| {
            let matching = problems.iter().filter(|problem| kinds.contains(&problem.kind));
            let is_affected = |node| matching.clone().any(|problem| problem.nodes.contains(node));
            route.nodes.iter().filter(|node| is_affected(*node)).count()
        };
        count_members(&[DataLimit, DiskFull]) > 0
            && 2 * count_members(&[DataLimit, DiskFull, NodeDown]) >= route.nodes.len()
    }

    /// Returns whether a cluster with this problem still counts as healthy.
    pub fn is_warning(&self) -> bool {
        self.kind.get_health() == Health::Healthy
    }
}

/// A [`Problem`] with what follows from its kind, for readers that do not know the kinds.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    #[serde(flatten)]
    problem: Problem,
    severity: &'static str,
    advice: &'static str,
}

impl From<Problem> for Finding {
    fn from(problem: Problem) -> Self {
        let (health, advice) = (problem.kind.get_health(), problem.kind.get_advice());
        let severity = if problem.is_warning() { "warning" } else { health.get_name() };
        Self { problem, severity, advice }
    }
}

/// What a node's process found at its latest check of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeHealth {
    /// The problems as this node sees them. It cannot tell a stopped peer from a broken link.
    pub problems: Vec<Problem>,
    /// The recent rate of valid requests that were refused, or whose outcome is unknown.
    pub failures_per_s: f64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kind_of_a_later_release_is_decoded_as_other() {
        let decode_kind = |json| serde_json::from_str::<ProblemKind>(json).unwrap();
        assert_eq!(decode_kind(r#""slow-disk""#), ProblemKind::SlowDisk);
        assert_eq!(decode_kind(r#""slow-memory""#), ProblemKind::Other);
    }

    #[test]
    fn full_nodes_block_the_writes_of_only_the_ranges_whose_majority_needs_them() {
        let route = Route {
            range: epochkv_types::RangeId(1),
            number: Default::default(),
            interval: Default::default(),
            nodes: vec![NodeId(1), NodeId(2), NodeId(3)],
        };
        let block_writes = |problems: [(ProblemKind, u32); 2]| {
            let problems = problems.map(|(kind, node)| Problem::new(kind, [NodeId(node)], ""));
            Problem::block_writes(&problems, &route)
        };
        for kind in [ProblemKind::DataLimit, ProblemKind::DiskFull] {
            assert!(block_writes([(kind, 2), (ProblemKind::DiskFull, 3)]), "{kind:?}");
            assert!(block_writes([(kind, 2), (ProblemKind::NodeDown, 3)]), "{kind:?}");
            assert!(!block_writes([(kind, 2), (ProblemKind::DataLimit, 2)]), "{kind:?}");
            assert!(!block_writes([(kind, 2), (kind, 4)]), "{kind:?}");
            assert!(!block_writes([(kind, 2), (ProblemKind::SlowDisk, 3)]), "{kind:?}");
        }
        assert!(!block_writes([(ProblemKind::NodeDown, 2), (ProblemKind::NodeDown, 3)]));
    }

    #[test]
    fn manual_has_a_section_for_each_kind() {
        let manual = include_str!("../../../docs/operate/runbook.md");
        for kind in ProblemKind::ALL.iter().filter(|&&kind| kind != ProblemKind::Other) {
            assert!(manual.contains(&format!("\n## {}\n", kind.get_name())), "{kind:?}");
        }
    }

    #[test]
    fn manual_has_an_entry_for_each_alert() {
        let manual = include_str!("../../../docs/operate/runbook.md");
        for rule in include_str!("../../../deploy/prometheus-alerts.yml").split("- alert: ").skip(1)
        {
            let name = rule.lines().next().unwrap();
            let expected = match rule.split_once(", kind: ") {
                Some((_, rest)) => format!("\n## {}\n", rest.split_once(' ').unwrap().0),
                None => format!("\n| `{name}` |"),
            };
            assert!(manual.contains(&expected), "alert {name} needs {expected:?} in the runbook");
        }
    }
}
