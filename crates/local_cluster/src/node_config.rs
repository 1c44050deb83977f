//! Generates the configuration file of a local node.

use epochkv_api::NodeId;
use epochkv_node::SIMULATED_HOST_PREFIX;
use epochkv_platform::config::{Seed, ServerConfig};
use epochkv_platform::machine;
use epochkv_platform::security::{TOKEN_FILE_NAME, TlsFiles};
use serde::Serialize;
use toml::{Table, Value};

use crate::Layout;
use crate::error::{Error, Result};
use crate::state::ClusterState;

/// The name of the certificate that all nodes share.
pub const CERTIFICATE_NAME: &str = "node";

const MAX_SEED_COUNT: usize = 5;

/// The lowest default data limit of a node, however many nodes share the machine.
const MIN_DATA_LIMIT: u64 = 256 << 20;

/// The first parts of override keys that are not relative to `[settings]`.
const TOP_LEVEL_KEYS: [&str; 7] = [
    "allow_counters_without_id",
    "durable_marker",
    "limits",
    "log",
    "require_request_ids",
    "runtime",
    "settings",
];

/// Returns the text of the configuration file of `node`, with the current fault rules.
pub fn render_config(state: &ClusterState, layout: &Layout, node: NodeId) -> Result<String> {
    let create_seed = |id| Seed { id, address: state.get_addresses(id).peer.to_string() };
    let seeds: Vec<_> =
        state.list_nodes().into_iter().take(MAX_SEED_COUNT).map(create_seed).collect();
    let data_limit = machine::get_default_data_limit() / u64::from(state.node_count);

    let mut table = Table::new();
    set_field(&mut table, "cluster_name", &state.cluster_name)?;
    set_field(&mut table, "id", node)?;
    set_field(&mut table, "region", state.get_region(node))?;
    set_field(&mut table, "host", format!("{SIMULATED_HOST_PREFIX}node-{node}"))?;
    set_field(&mut table, "data_directory", layout.get_data_directory(node))?;
    set_field(&mut table, "marker_directory", &state.marker_directory)?;
    set_field(&mut table, "seeds", seeds)?;
    set_field(&mut table, "listen", state.get_addresses(node))?;
    set_field(&mut table, "settings.max_data_bytes", data_limit.max(MIN_DATA_LIMIT))?;
    set_field(&mut table, "fault_injection", state.get_rules(node))?;
    if state.has_tls {
        let directory = layout.get_credentials_directory();
        set_field(&mut table, "tls", TlsFiles::from_directory(&directory, CERTIFICATE_NAME))?;
        set_field(&mut table, "token_file", directory.join(TOKEN_FILE_NAME))?;
    }
    for assignment in &state.overrides {
        apply_override(&mut table, assignment)?;
    }
    let text = format!("# Generated at each start of this node. Use `epochkv dev --set`.\n{table}");
    ServerConfig::parse(&text)
        .map_err(|error| Error::Invalid(format!("invalid setting: {error}")))?;
    Ok(text)
}

/// Applies `KEY=VALUE`. A value that is not TOML is a string.
fn apply_override(table: &mut Table, assignment: &str) -> Result<()> {
    let Some((key, value)) = assignment.split_once('=') else {
        return Err(Error::Invalid(format!("setting {assignment:?} must have the form KEY=VALUE")));
    };
    let (key, value) = (key.trim(), value.trim());
    let value = value.parse().unwrap_or_else(|_| Value::from(value));
    if key.split('.').next().is_some_and(|first| TOP_LEVEL_KEYS.contains(&first)) {
        set_field(table, key, value)
    } else {
        set_field(table, &format!("settings.{key}"), value)
    }
}

/// Sets the field with a dotted `key`, and creates the tables above it.
fn set_field(mut table: &mut Table, key: &str, value: impl Serialize) -> Result<()> {
    let create_error = |reason: String| Error::Invalid(format!("cannot set {key}: {reason}"));
    let mut parts: Vec<&str> = key.split('.').collect();
    let name = parts.pop().unwrap_or(key);
    for part in parts {
        let parent = table.entry(part).or_insert_with(|| Table::new().into()).as_table_mut();
        table = parent.ok_or_else(|| create_error(format!("{part} is not a table")))?;
    }
    let value = Value::try_from(value).map_err(|error| create_error(error.to_string()))?;
    table.insert(name.to_owned(), value);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn override_keys_are_relative_to_settings_unless_they_name_a_section() {
        let mut table = Table::new();
        for assignment in ["max_range_backlog=7", "reads = quorum", "runtime.flush_interval_us=9"] {
            apply_override(&mut table, assignment).unwrap();
        }
        let expected = toml::toml! {
            settings = { max_range_backlog = 7, reads = "quorum" }
            runtime = { flush_interval_us = 9 }
        };
        assert_eq!(table, expected);
        assert!(apply_override(&mut table, "reads").is_err());
        assert!(apply_override(&mut table, "reads.mode=1").is_err());
    }
}
