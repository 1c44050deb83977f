//! The constraints on a workload's parameters.

use std::collections::BTreeSet;

use epochkv_kv::{MAX_KEY_SIZE, MAX_VALUE_SIZE};

use super::{
    Fault, FaultAction, Hold, INDEX_DIGIT_COUNT, KeySelection, Keyset, KeysetKind, OperationKind,
    Phase, Scaling, Stream, TransactionEntry, Workload, WorkloadError,
};

const MAX_KEY_COUNT: u64 = 10u64.pow(INDEX_DIGIT_COUNT as u32);
/// The most operations in a transaction.
const MAX_OPERATION_COUNT: usize = 128;
/// The largest rate, time or weight. It keeps every derived duration representable.
const MAX_NUMBER: f64 = 1e9;
/// The shortest period of a delay fault. It bounds the count of changes.
const MIN_PERIOD_S: f64 = 0.01;

/// Returns the formatted message as an error unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if $condition {} else { return Err(format!($($message)+)); }
    };
}

impl Workload {
    /// Checks every parameter. The error names the first invalid one.
    pub fn validate(&self) -> Result<(), WorkloadError> {
        validate_workload(self).map_err(WorkloadError::Invalid)
    }

    /// Checks that every region with traffic or a fault is one of the cluster's `regions`.
    pub(crate) fn validate_regions(&self, regions: &[String]) -> Result<(), WorkloadError> {
        for phase in &self.phases {
            let weights = phase.streams.iter().flat_map(|stream| stream.regions.iter().flatten());
            let faulted =
                phase.faults.iter().flat_map(|fault| fault.peer_region.iter().chain(&fault.region));
            let mut used =
                weights.filter(|entry| *entry.1 > 0.0).map(|entry| entry.0).chain(faulted);
            if let Some(region) = used.find(|region| !regions.contains(region)) {
                let message = format!(
                    "phase {:?}: region {region:?} is not one of the cluster's regions {regions:?}",
                    phase.name
                );
                return Err(WorkloadError::Invalid(message));
            }
        }
        Ok(())
    }
}

pub(super) fn validate_scaling(scaling: Scaling) -> Result<(), String> {
    require_positive("rate_scale", scaling.rate_scale)?;
    require_positive("time_scale", scaling.time_scale)?;
    require!(scaling.max_keys != Some(0), "max_keys 0 must be positive");
    Ok(())
}

fn validate_workload(workload: &Workload) -> Result<(), String> {
    require!(
        !workload.keysets.is_empty() && !workload.phases.is_empty(),
        "a keyset and a phase are required"
    );
    let mut names = BTreeSet::new();
    for keyset in &workload.keysets {
        require!(names.insert(&keyset.name), "keyset name {:?} is used twice", keyset.name);
        validate_keyset(keyset)
            .map_err(|message| format!("keyset {:?}: {message}", keyset.name))?;
    }
    for phase in &workload.phases {
        validate_phase(workload, phase)
            .map_err(|message| format!("phase {:?}: {message}", phase.name))?;
    }
    Ok(())
}

fn validate_keyset(keyset: &Keyset) -> Result<(), String> {
    let key_size = keyset.prefix.len() + INDEX_DIGIT_COUNT;
    require!(key_size <= MAX_KEY_SIZE, "key_size {key_size} exceeds {MAX_KEY_SIZE}");
    require!(
        (1..=MAX_KEY_COUNT).contains(&keyset.count),
        "count {} must be 1 to {MAX_KEY_COUNT}",
        keyset.count
    );
    if keyset.kind == KeysetKind::Record {
        let [min, max] = keyset.value_bytes.ok_or("kind \"record\" requires value_bytes")?;
        require!(
            min <= max && max <= MAX_VALUE_SIZE,
            "value_bytes [{min}, {max}] must ascend and be at most {MAX_VALUE_SIZE}"
        );
    }
    Ok(())
}

fn validate_phase(workload: &Workload, phase: &Phase) -> Result<(), String> {
    require_positive("duration_s", phase.duration_s)?;
    for (index, stream) in phase.streams.iter().enumerate() {
        validate_stream(workload, stream)
            .map_err(|message| format!("stream {index}: {message}"))?;
    }
    for (index, fault) in phase.faults.iter().enumerate() {
        validate_fault(fault).map_err(|message| format!("fault {index}: {message}"))?;
    }
    Ok(())
}

fn validate_stream(workload: &Workload, stream: &Stream) -> Result<(), String> {
    require_non_negative("rate", stream.rate)?;
    require_non_negative("ramp_s", stream.ramp_s)?;
    require!(
        (0.0..=1.0).contains(&stream.retry_fraction),
        "retry_fraction {} must be 0 to 1",
        stream.retry_fraction
    );
    if let Some(regions) = &stream.regions {
        validate_weights("regions", regions.values())?;
    }
    stream.hold.iter().try_for_each(|hold| validate_hold(hold, stream))?;
    if let Some(entries) = &stream.transaction {
        let Stream { keyset, mix, keys, zipf, amount, .. } = stream;
        let has_defaults = keyset.is_empty()
            && mix.is_empty()
            && keys.is_none()
            && *zipf == 0.0
            && amount.is_none();
        require!(has_defaults, "transaction excludes keyset, mix, keys, zipf and amount");
        return validate_transaction(workload, entries);
    }
    let keyset = validate_keys(workload, &stream.keyset, stream.keys, stream.zipf, stream.amount)?;
    validate_weights("mix", stream.mix.values())?;
    let mut used = stream.mix.iter().filter(|entry| *entry.1 > 0.0);
    used.try_for_each(|entry| validate_operation(*entry.0, keyset.kind))
        .map_err(|message| format!("mix {message}"))
}

/// Checks the parameters that streams and transaction entries share, and returns the keyset.
fn validate_keys<'a>(
    workload: &'a Workload,
    name: &str,
    keys: Option<KeySelection>,
    zipf: f64,
    amount: Option<[u32; 2]>,
) -> Result<&'a Keyset, String> {
    let keyset_index = workload
        .find_keyset_index(name)
        .ok_or_else(|| format!("keyset {name:?} is not defined"))?;
    require_non_negative("zipf", zipf)?;
    if let Some(keys) = keys {
        require!(
            (1..=MAX_KEY_COUNT).contains(&keys.count),
            "keys.count {} must be 1 to {MAX_KEY_COUNT}",
            keys.count
        );
    }
    if let Some([min, max]) = amount {
        require!(0 < min && min <= max, "amount [{min}, {max}] must be positive and ascend");
    }
    Ok(&workload.keysets[keyset_index])
}

fn validate_operation(operation: OperationKind, kind: KeysetKind) -> Result<(), String> {
    let needs_counter = matches!(operation, OperationKind::Reserve | OperationKind::Release);
    let is_permitted =
        operation == OperationKind::Get || needs_counter == (kind == KeysetKind::Counter);
    require!(is_permitted, "operation {operation:?} does not apply to a keyset of kind {kind:?}");
    Ok(())
}

fn validate_transaction(workload: &Workload, entries: &[TransactionEntry]) -> Result<(), String> {
    let operation_count = entries
        .iter()
        .map(|entry| entry.count.map_or(1, |[_, max]| max))
        .fold(0, usize::saturating_add);
    require!(
        (1..=MAX_OPERATION_COUNT).contains(&operation_count),
        "operation_count {operation_count} must be 1 to {MAX_OPERATION_COUNT}"
    );
    entries.iter().enumerate().try_for_each(|(index, entry)| {
        validate_entry(workload, entry)
            .map_err(|message| format!("transaction entry {index}: {message}"))
    })
}

fn validate_entry(workload: &Workload, entry: &TransactionEntry) -> Result<(), String> {
    let keyset = validate_keys(workload, &entry.keyset, entry.keys, entry.zipf, entry.amount)?;
    require!(
        entry.operation != OperationKind::Cas,
        "operation Cas is not permitted in a transaction"
    );
    validate_operation(entry.operation, keyset.kind)?;
    let [min, max] = entry.count.unwrap_or([1, 1]);
    require!(0 < min && min <= max, "count [{min}, {max}] must be positive and ascend");
    let keys = KeySelection::resolve_default(entry.keys, keyset);
    let indexes: BTreeSet<_> =
        (0..keys.count).take(max).map(|position| keys.compute_index(position, keyset)).collect();
    require!(indexes.len() == max, "count {max} exceeds the {} distinct keys", indexes.len());
    Ok(())
}

fn validate_hold(hold: &Hold, stream: &Stream) -> Result<(), String> {
    let Hold { ttl_s, confirm_fraction, release_fraction, after_s: [min, max] } = *hold;
    let has_reserve =
        stream.transaction.iter().flatten().any(|entry| entry.operation == OperationKind::Reserve);
    require!(has_reserve, "hold requires a transaction with a reserve");
    require_positive("ttl_s", ttl_s)?;
    require_non_negative("confirm_fraction", confirm_fraction)?;
    require_non_negative("release_fraction", release_fraction)?;
    require!(
        confirm_fraction + release_fraction <= 1.0,
        "confirm_fraction {confirm_fraction} plus release_fraction {release_fraction} exceeds 1"
    );
    [min, max].into_iter().try_for_each(|after_s| require_non_negative("after_s", after_s))?;
    require!(min <= max, "after_s [{min}, {max}] must ascend");
    Ok(())
}

fn validate_fault(fault: &Fault) -> Result<(), String> {
    require_non_negative("at_s", fault.at_s)?;
    require_positive("duration_s", fault.duration_s)?;
    require!(fault.node_count != Some(0), "node_count 0 must be positive");
    if fault.action == FaultAction::Delay {
        for rtt_ms in fault.rtt_ms.ok_or("action \"delay\" requires rtt_ms")? {
            require_non_negative("rtt_ms", rtt_ms)?;
        }
        let period_s = fault.period_s.unwrap_or(fault.duration_s);
        require!(period_s >= MIN_PERIOD_S, "period_s {period_s} must be at least {MIN_PERIOD_S}");
    }
    if fault.action == FaultAction::SlowDisk {
        require_positive("sync_ms", fault.sync_ms.ok_or("action \"slow_disk\" requires sync_ms")?)?;
    }
    if fault.action == FaultAction::CpuQuota {
        let cpu_percent = fault.cpu_percent.ok_or("action \"cpu_quota\" requires cpu_percent")?;
        require!(
            cpu_percent > 0.0 && cpu_percent < 100.0,
            "cpu_percent {cpu_percent} must be between 0 and 100"
        );
    }
    if fault.action == FaultAction::Loss {
        let loss_percent = fault.loss_percent.ok_or("action \"loss\" requires loss_percent")?;
        require!(
            (0.0..=100.0).contains(&loss_percent),
            "loss_percent {loss_percent} must be 0 to 100"
        );
    }
    let applies_everywhere = fault.action == FaultAction::Loss && fault.peer_region.is_none();
    require!(fault.region.is_some() || applies_everywhere, "region is missing");
    Ok(())
}

fn validate_weights<'a>(
    name: &str,
    weights: impl Iterator<Item = &'a f64> + Clone,
) -> Result<(), String> {
    weights
        .clone()
        .try_for_each(|&weight| require_non_negative(&format!("{name} weight"), weight))?;
    require!(weights.sum::<f64>() > 0.0, "{name} must have a positive weight");
    Ok(())
}

fn require_non_negative(name: &str, value: f64) -> Result<(), String> {
    require!((0.0..=MAX_NUMBER).contains(&value), "{name} {value} must be 0 to {MAX_NUMBER}");
    Ok(())
}

fn require_positive(name: &str, value: f64) -> Result<(), String> {
    require!(value > 0.0, "{name} {value} must be positive");
    require_non_negative(name, value)
}

#[cfg(test)]
mod tests {
    use crate::{BUILT_IN_WORKLOADS, Workload};

    #[test]
    fn errors_name_the_parameter_and_its_value() {
        let (_, text) = BUILT_IN_WORKLOADS[1];
        for (valid, invalid, expected) in [
            ("rate = 30000", "rate = -1", "phase \"stable\": stream 0: rate -1 must be"),
            ("rate = 30000", "rate = nan", "rate NaN must be"),
            ("rate = 30000", "rte = 1", "unknown field `rte`"),
            ("keyset = \"bookings\"", "keyset = \"other\"", "keyset \"other\" is not defined"),
            ("put = 0.5", "reserve = 0.5", "Reserve does not apply to a keyset of kind Record"),
            ("[100, 300]", "[300, 100]", "value_bytes [300, 100] must ascend"),
            ("period_s = 4", "period_s = 0", "fault 0: period_s 0 must be at least"),
        ] {
            let message =
                Workload::parse(&text.replacen(valid, invalid, 1)).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
