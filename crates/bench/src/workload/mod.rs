//! The workload file format.

mod transactions;
mod validation;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use serde::Deserialize;

pub use self::transactions::{Hold, TransactionEntry};

/// The name and the text of each workload in `workloads/`.
pub const BUILT_IN_WORKLOADS: [(&str, &str); 9] = [
    ("conflict-30", include_str!("../../../../workloads/conflict-30.toml")),
    ("delay-swings", include_str!("../../../../workloads/delay-swings.toml")),
    ("delmora-day", include_str!("../../../../workloads/delmora-day.toml")),
    ("demo", include_str!("../../../../workloads/demo.toml")),
    ("failures-at-peak", include_str!("../../../../workloads/failures-at-peak.toml")),
    ("opening-contiguous", include_str!("../../../../workloads/opening-contiguous.toml")),
    ("opening-imperfect", include_str!("../../../../workloads/opening-imperfect.toml")),
    ("opening-multi-leg", include_str!("../../../../workloads/opening-multi-leg.toml")),
    ("overload", include_str!("../../../../workloads/overload.toml")),
];

/// The count of digits of a key's index.
const INDEX_DIGIT_COUNT: usize = 10;

/// Why a workload cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    /// The file cannot be read, and its name is not that of a built-in workload.
    #[error("cannot read workload {}: {cause}; the built-in workloads are {}", path.display(), BUILT_IN_WORKLOADS.map(|entry| entry.0).join(", "))]
    Read {
        /// The file.
        path: PathBuf,
        /// The underlying error.
        cause: io::Error,
    },
    /// The text is not TOML of the workload format.
    #[error("invalid workload: {0}")]
    Syntax(String),
    /// A parameter has an invalid value.
    #[error("invalid workload: {0}")]
    Invalid(String),
}

/// Keys to load, and phases to run on them.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// The name in the report.
    pub name: String,
    /// The seed of arrivals, keys and values.
    #[serde(default)]
    pub seed: u64,
    /// The keysets, all loaded first.
    #[serde(rename = "keyset")]
    pub keysets: Vec<Keyset>,
    /// The phases, in order.
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

/// Keys with one prefix and one kind of value.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keyset {
    /// The name by which streams refer to it.
    pub name: String,
    /// A key is this prefix and a zero-padded 10-digit index.
    pub prefix: String,
    /// The count of keys.
    pub count: u64,
    /// The kind of value.
    pub kind: KeysetKind,
    /// A counter's starting value.
    #[serde(default)]
    pub initial: i64,
    /// A record's minimum and maximum size.
    pub value_bytes: Option<[usize; 2]>,
}

/// The kind of a keyset's values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeysetKind {
    /// A decimal integer.
    Counter,
    /// Random bytes.
    Record,
}

/// A period with fixed streams.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    /// The name in the report.
    pub name: String,
    /// The duration.
    pub duration_s: f64,
    /// The concurrent streams.
    #[serde(rename = "stream")]
    pub streams: Vec<Stream>,
    /// The faults, which may overlap.
    #[serde(rename = "fault", default)]
    pub faults: Vec<Fault>,
}

/// Poisson arrivals of operations on one keyset.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    /// The keyset's name. Empty with `transaction`.
    #[serde(default)]
    pub keyset: String,
    /// The entries of each transaction, in place of `keyset` and `mix`.
    pub transaction: Option<Vec<TransactionEntry>>,
    /// Makes each transaction a hold.
    pub hold: Option<Hold>,
    /// Operations per second, all regions together.
    pub rate: f64,
    /// The duration of a linear ramp from zero.
    #[serde(default)]
    pub ramp_s: f64,
    /// The weight of each region. Without the table, all of the cluster's regions have the same weight.
    pub regions: Option<BTreeMap<String, f64>>,
    /// The keys. Without the table, the whole keyset.
    pub keys: Option<KeySelection>,
    /// The Zipf exponent; 0 is uniform.
    #[serde(default)]
    pub zipf: f64,
    /// The weight of each operation.
    #[serde(default)]
    pub mix: BTreeMap<OperationKind, f64>,
    /// The minimum and maximum units per reserve or release; 1 if omitted.
    pub amount: Option<[u32; 2]>,
    /// The share of writes that are sent again with the same request ID, through another node.
    #[serde(default)]
    pub retry_fraction: f64,
}

/// The indexes `first + i * stride` for `i` below `count`, modulo the keyset's count.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeySelection {
    /// The first index.
    #[serde(default)]
    pub first: u64,
    /// The count of indexes.
    pub count: u64,
    /// The distance between indexes; 1 if omitted.
    pub stride: Option<u64>,
}

/// An entry of a stream's mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OperationKind {
    /// Reads the key.
    Get,
    /// Subtracts from a counter, down to 0 at most.
    Reserve,
    /// Adds to a counter.
    Release,
    /// Stores a record.
    Put,
    /// Stores a record if the key has the last value that the region saw.
    Cas,
    /// Stores a record if the key is absent.
    Create,
    /// Removes a record.
    Delete,
}

/// A fault that is injected and later undone.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// The time from the start of the phase.
    pub at_s: f64,
    /// The time until it is undone.
    pub duration_s: f64,
    /// What happens.
    pub action: FaultAction,
    /// The affected region. Only a loss may omit it, and then applies between all regions.
    pub region: Option<String>,
    /// The count of affected nodes; the whole region if omitted.
    pub node_count: Option<usize>,
    /// For a delay or a loss: the other end of the link; all of the region's links if omitted.
    pub peer_region: Option<String>,
    /// For a delay: the two round-trip times that alternate.
    pub rtt_ms: Option<[f64; 2]>,
    /// For a delay: the time for both round-trip times; the fault's duration if omitted.
    pub period_s: Option<f64>,
    /// For a loss: the share of lost packets, each way.
    pub loss_percent: Option<f64>,
    /// For a slow disk: the duration of each sync.
    pub sync_ms: Option<f64>,
    /// For a CPU quota: the share of the time for which the processes run.
    pub cpu_percent: Option<f64>,
}

/// The kind of a [`Fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FaultAction {
    /// Kills the processes.
    Kill,
    /// Stops the processes.
    Pause,
    /// Kills the processes and empties their data directories.
    Wipe,
    /// Cuts the nodes, as one group, from the other nodes.
    Isolate,
    /// Changes round-trip times.
    Delay,
    /// Loses packets between regions.
    Loss,
    /// Makes each sync of the nodes take a given time.
    #[serde(rename = "slow_disk")]
    SlowDisk,
    /// Stops the processes for a share of every 100 ms.
    #[serde(rename = "cpu_quota")]
    CpuQuota,
}

/// Changes to a workload from the command line.
#[derive(Clone, Copy, Debug)]
pub struct Scaling {
    /// Multiplies the rates.
    pub rate_scale: f64,
    /// Multiplies the times.
    pub time_scale: f64,
    /// Caps each keyset. Indexes are taken modulo the cap.
    pub max_keys: Option<u64>,
}

impl Workload {
    /// Parses and validates a workload.
    pub fn parse(text: &str) -> Result<Self, WorkloadError> {
        let workload: Self =
            toml::from_str(text).map_err(|error| WorkloadError::Syntax(error.to_string()))?;
        workload.validate()?;
        Ok(workload)
    }

    /// Reads the file at `path`. If there is none, `path` may name a built-in workload, with or without `.toml`.
    pub fn load(path: &Path) -> Result<Self, WorkloadError> {
        match fs::read_to_string(path) {
            Ok(text) => Self::parse(&text),
            Err(cause) => {
                let name = path
                    .to_str()
                    .filter(|_| !path.is_file())
                    .map(|name| name.trim_end_matches(".toml"));
                let built_in = BUILT_IN_WORKLOADS.iter().find(|entry| Some(entry.0) == name);
                Self::parse(built_in.ok_or(WorkloadError::Read { path: path.into(), cause })?.1)
            }
        }
    }

    /// Returns the workload with scaled rates and times, and capped keysets.
    pub fn scale(mut self, scaling: Scaling) -> Result<Self, WorkloadError> {
        let Scaling { rate_scale, time_scale, max_keys } = scaling;
        validation::validate_scaling(scaling).map_err(WorkloadError::Invalid)?;
        for keyset in &mut self.keysets {
            keyset.count = keyset.count.min(max_keys.unwrap_or(u64::MAX));
        }
        for phase in &mut self.phases {
            phase.duration_s *= time_scale;
            for stream in &mut phase.streams {
                stream.rate *= rate_scale;
                stream.ramp_s *= time_scale;
                if let Some(hold) = &mut stream.hold {
                    hold.ttl_s *= time_scale;
                    hold.after_s = hold.after_s.map(|after_s| after_s * time_scale);
                }
            }
            for fault in &mut phase.faults {
                fault.at_s *= time_scale;
                fault.duration_s *= time_scale;
                fault.period_s = fault.period_s.map(|period_s| period_s * time_scale);
            }
        }
        self.validate()?;
        Ok(self)
    }

    /// Returns the workload with only the phases called `names`, in the file's order.
    pub fn select_phases(mut self, names: &[String]) -> Result<Self, WorkloadError> {
        let known: Vec<_> = self.phases.iter().map(|phase| &phase.name).collect();
        if let Some(name) = names.iter().find(|name| !known.contains(name)) {
            return Err(WorkloadError::Invalid(format!("phase {name:?} is not one of {known:?}")));
        }
        self.phases.retain(|phase| names.contains(&phase.name));
        self.validate()?;
        Ok(self)
    }

    /// Returns each phase with its start, in seconds from the first phase's.
    pub fn iter_timed_phases(&self) -> impl Iterator<Item = (f64, &Phase)> {
        self.phases.iter().scan(0.0, |end_s, phase| {
            Some((std::mem::replace(end_s, *end_s + phase.duration_s), phase))
        })
    }

    /// Returns the duration of all phases.
    pub fn get_duration_s(&self) -> f64 {
        self.phases.iter().map(|phase| phase.duration_s).sum()
    }

    /// Returns the count of keys of all keysets.
    pub fn get_key_count(&self) -> u64 {
        self.keysets.iter().map(|keyset| keyset.count).sum()
    }

    /// Returns the keys that split the keysets into `range_count` ranges with equal key counts.
    pub fn compute_split_keys(&self, range_count: u64) -> Vec<Bytes> {
        let key_count = self.get_key_count();
        let range_count = range_count.min(key_count);
        let get_position =
            |part: u64| (u128::from(part) * u128::from(key_count) / u128::from(range_count)) as u64;
        let mut sorted = self.clone();
        sorted.keysets.sort_by(|left, right| left.prefix.cmp(&right.prefix));
        (1..range_count)
            .map(|part| sorted.locate_key(get_position(part)))
            .map(|(keyset_index, index)| sorted.keysets[keyset_index].format_key(index))
            .collect()
    }

    /// Returns the keyset's index and the key's index for a position in the concatenation of the keysets.
    pub(crate) fn locate_key(&self, position: u64) -> (usize, u64) {
        let mut index = position;
        for (keyset_index, keyset) in self.keysets.iter().enumerate() {
            if index < keyset.count {
                return (keyset_index, index);
            }
            index -= keyset.count;
        }
        panic!("position {position} is not below key_count {}", self.get_key_count())
    }

    pub(crate) fn find_keyset_index(&self, name: &str) -> Option<usize> {
        self.keysets.iter().position(|keyset| keyset.name == name)
    }
}

impl Keyset {
    /// Returns the key with `index`.
    pub fn format_key(&self, mut index: u64) -> Bytes {
        let mut digits = [b'0'; INDEX_DIGIT_COUNT];
        for digit in digits.iter_mut().rev() {
            *digit += (index % 10) as u8;
            index /= 10;
        }
        [self.prefix.as_bytes(), &digits].concat().into()
    }
}

impl KeySelection {
    /// Returns the selection, or else all of `keyset`.
    pub(crate) fn resolve_default(keys: Option<Self>, keyset: &Keyset) -> Self {
        keys.unwrap_or(Self { first: 0, count: keyset.count, stride: None })
    }

    pub(crate) fn compute_index(self, position: u64, keyset: &Keyset) -> u64 {
        let index =
            u128::from(self.first) + u128::from(position) * u128::from(self.stride.unwrap_or(1));
        (index % u128::from(keyset.count)) as u64
    }
}

impl Stream {
    /// Returns the operations per second of `region`, in a cluster with `region_count` regions.
    pub(crate) fn get_region_rate(&self, region: &str, region_count: usize) -> f64 {
        match &self.regions {
            Some(weights) => {
                self.rate * weights.get(region).unwrap_or(&0.0) / weights.values().sum::<f64>()
            }
            None => self.rate / region_count as f64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn built_in_workloads_load_by_name() {
        for (name, _) in BUILT_IN_WORKLOADS {
            assert_eq!(Workload::load(name.as_ref()).unwrap().name, name);
            assert_eq!(Workload::load(format!("{name}.toml").as_ref()).unwrap().name, name);
        }
        assert!(matches!(
            Workload::load("other/demo.toml".as_ref()),
            Err(WorkloadError::Read { .. })
        ));
    }

    #[test]
    fn scaling_changes_rates_times_and_split_keys() {
        let scaling = Scaling { rate_scale: 0.1, time_scale: 0.5, max_keys: Some(100) };
        let workload = Workload::load("delay-swings".as_ref()).unwrap().scale(scaling).unwrap();
        let phase = &workload.phases[1];
        assert_eq!(
            (phase.duration_s, phase.streams[0].rate, phase.faults[0].period_s),
            (300.0, 60.0, Some(2.0))
        );
        assert_eq!(
            workload.compute_split_keys(4),
            ["booking/0000000050", "capacity/0000000000", "capacity/0000000050"]
        );
        assert_eq!(workload.compute_split_keys(1000).len(), 199);
    }
}
