//! `salvage`: a backup from the data directories of stopped nodes.

use std::path::PathBuf;

use anyhow::Result;
use epochkv_api::KeyInterval;
use epochkv_bulk_data::{Error, SalvageOptions, SalvageReport, SalvagedInterval, salvage_backup};
use serde_json::{Value, json, to_value};

use super::bulk::{convert_error, describe_backup};
use crate::exit_status::ExitStatus;
use crate::output::{
    escape_bytes, format_time, insert_bytes, note_output_error, print_json, print_line,
};
use crate::path_arguments::create_directory_parser;
use crate::progress::Progress;

const COMPLETE_NOTICE: &str = "The backup has every acknowledged write, provided that the directories are the nodes' latest ones.";
const INCOMPLETE_NOTICE: &str = "The backup may lack acknowledged writes to the keys that are incomplete or missing, \
    so `restore` needs --accept-data-loss. The intact, latest directories of a majority of a range's replicas hold all of its writes.";
const AMBIGUOUS_NOTICE: &str = "The backup treats a transaction that lacks a part as void, and the results on the ambiguous keys depend on that. \
    If the directories are from different moments, those keys may lack acknowledged writes, or have writes that were answered as failed, \
    so `restore` needs --accept-data-loss. Pass --latest-directories if no directory is an older copy.";
const PARTIAL_TRANSACTION_NOTICE: &str = "The backup has the latest state of each key, and partial transactions. \
    --roll-back-partial-transactions tries to revert their keys, which then lose their later acknowledged writes.";
const FAILED_ROLLBACK_NOTICE: &str = "The rollback has found no state with whole transactions, \
    so the backup has the latest state of each key, and partial transactions.";

/// The arguments of `salvage`.
#[derive(Debug, clap::Args)]
pub struct SalvageArguments {
    /// Data directories of one cluster; give all that remain, also damaged ones
    #[arg(value_name = "DATA_DIR", required = true, value_parser = create_directory_parser())]
    data_directories: Vec<PathBuf>,
    /// An empty or new directory for the backup
    #[arg(long, short, value_name = "DIR", value_parser = create_directory_parser())]
    output: PathBuf,
    /// State that each directory is the one on which its node last ran, and was not restored from an older copy; a majority of each range then suffices
    #[arg(long)]
    latest_directories: bool,
    /// State that the directories with this cluster_name are of the same cluster before a rename, and not of a copy
    #[arg(long, value_name = "NAME")]
    renamed_from: Option<String>,
    /// Revert the keys of transactions that the directories have on only some keys; those keys lose all their later writes, also acknowledged ones
    // `SalvageOptions::rolls_back_partial_transactions` and `journal/salvage-rollback.md` say why this is off, and when to turn it on.
    #[arg(long)]
    roll_back_partial_transactions: bool,
}

/// Writes the backup. The status is a failure if it may lack an acknowledged write.
pub fn run_salvage(arguments: SalvageArguments, is_json: bool) -> Result<ExitStatus> {
    let SalvageArguments {
        data_directories,
        output,
        latest_directories,
        renamed_from,
        roll_back_partial_transactions,
    } = arguments;
    let options = SalvageOptions {
        are_latest: latest_directories,
        former_cluster_name: renamed_from,
        rolls_back_partial_transactions: roll_back_partial_transactions,
    };
    let report = salvage_backup(&data_directories, &options, &output, &Progress::start()).map_err(
        |error| match error {
            // Status 1 means that there is a backup.
            Error::Io(_) => {
                ExitStatus::Refused.into_error(format!("the backup is not usable: {error}"))
            }
            error => convert_error(error),
        },
    )?;
    let rollback_notice = format_rollback_notice(&report, roll_back_partial_transactions);
    let document = create_json(&report, rollback_notice.as_deref())?;
    note_output_error(print_lines(is_json, &document, &format_report(&report, rollback_notice)));
    Ok(ExitStatus::from_check(report.is_complete()))
}

/// Prints `document` if `is_json`, and otherwise `lines`.
pub(super) fn print_lines(
    is_json: bool,
    document: &Value,
    lines: &[String],
) -> std::io::Result<()> {
    if is_json { print_json(document) } else { lines.iter().try_for_each(print_line) }
}

fn get_notice(report: &SalvageReport) -> &'static str {
    if report.is_complete() {
        COMPLETE_NOTICE
    } else if report.has_all_ranges() {
        AMBIGUOUS_NOTICE
    } else {
        INCOMPLETE_NOTICE
    }
}

/// Returns `None` unless the directories have a partial transaction on unknown keys.
fn format_rollback_notice(report: &SalvageReport, is_rollback_enabled: bool) -> Option<String> {
    if let Some(keys) = &report.reverted_keys {
        return Some(format!(
            "Every transaction in the backup is whole. Reverted keys: {}. They have lost their latest writes, also \
             acknowledged ones that the directories hold; a salvage without --roll-back-partial-transactions keeps those.",
            keys.len()
        ));
    }
    let notice =
        if is_rollback_enabled { FAILED_ROLLBACK_NOTICE } else { PARTIAL_TRANSACTION_NOTICE };
    report.has_partial_transaction.then(|| notice.into())
}

fn format_keys(KeyInterval { start, end }: &KeyInterval) -> String {
    let end =
        end.as_ref().map_or("the end".into(), |end| format!("before \"{}\"", escape_bytes(end)));
    format!("keys from \"{}\" to {end}", escape_bytes(start))
}

/// Returns one line with `label` for each of `intervals`.
pub(super) fn format_interval_lines(label: &str, intervals: &[KeyInterval]) -> Vec<String> {
    intervals.iter().map(|keys| format!("{label}: {}", format_keys(keys))).collect()
}

pub(super) fn create_intervals_json(intervals: &[KeyInterval]) -> Value {
    intervals.iter().map(|keys| add_keys(json!({}), keys)).collect()
}

fn format_report(report: &SalvageReport, rollback_notice: Option<String>) -> Vec<String> {
    let mut lines = vec![format!("salvaged {}", describe_backup(&report.backup))];
    lines.extend(
        report.damages.iter().map(|(path, text)| format!("damage in {}: {text}", path.display())),
    );
    for SalvagedInterval { keys, data_directory, description } in &report.intervals {
        if let Some(defect) = &description.defect {
            let time = match description.horizon_s {
                0 => "an unknown time".into(),
                horizon_s => format!("about {}", format_time(u64::from(horizon_s) * 1000)),
            };
            lines.push(format!(
                "incomplete: {}, from {} as of {time}, may lack acknowledged writes: {defect}",
                format_keys(keys),
                data_directory.display()
            ));
        }
    }
    lines.extend(format_interval_lines("missing", &report.missing_keys));
    lines.extend(report.dependent_keys.iter().map(|key| {
        format!(
            "dependent: key \"{}\" may hold a part of a transaction without the rest",
            escape_bytes(key)
        )
    }));
    lines.extend(report.ambiguous_keys.iter().map(|key| {
        format!(
            "ambiguous: key \"{}\" may have other results than its clients got, unless the directories are from one moment",
            escape_bytes(key)
        )
    }));
    if let Some(keys) = &report.reverted_keys {
        lines.extend(keys.iter().map(|key| {
            format!(
                "reverted: key \"{}\" has its state before a partial transaction",
                escape_bytes(key)
            )
        }));
    }
    lines.extend(rollback_notice);
    lines.push(get_notice(report).into());
    lines
}

fn add_keys(mut object: Value, keys: &KeyInterval) -> Value {
    insert_bytes(&mut object, "start", Some(&keys.start));
    insert_bytes(&mut object, "end", keys.end.as_deref());
    object
}

fn create_json(report: &SalvageReport, rollback_notice: Option<&str>) -> Result<Value> {
    let describe_interval = |SalvagedInterval { keys, data_directory, description }: &_| {
        let object = json!({
            "data_directory": data_directory.to_string_lossy(),
            "range": description.range.0,
            "epoch": description.epoch_number,
            "horizon_s": description.horizon_s,
            "defect": description.defect,
        });
        add_keys(object, keys)
    };
    let describe_damage = |(path, text): &(PathBuf, String)| json!({"data_directory": path.to_string_lossy(), "damage": text});
    let mut json = to_value(report.backup)?;
    json["intervals"] = report.intervals.iter().map(describe_interval).collect();
    json["missing_keys"] = create_intervals_json(&report.missing_keys);
    let describe_key = |key: &bytes::Bytes| {
        let mut object = json!({});
        insert_bytes(&mut object, "key", Some(key));
        object
    };
    json["dependent_keys"] = report.dependent_keys.iter().map(describe_key).collect();
    json["ambiguous_keys"] = report.ambiguous_keys.iter().map(describe_key).collect();
    json["reverted_keys"] = report
        .reverted_keys
        .as_ref()
        .map(|keys| Value::from_iter(keys.iter().map(describe_key)))
        .into();
    json["reverted_key_count"] = report.reverted_keys.as_ref().map_or(0, |keys| keys.len()).into();
    json["rollback_notice"] = rollback_notice.into();
    json["damages"] = report.damages.iter().map(describe_damage).collect();
    json["is_complete"] = report.is_complete().into();
    json["notice"] = get_notice(report).into();
    Ok(json)
}
