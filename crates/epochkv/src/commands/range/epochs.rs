//! Prints epochs as tables and as JSON.

use std::io;

use epochkv_api::{Directory, Epoch, HistoryEntry, Pin, ProtocolKind};
use epochkv_client::{AdminClient, Error};
use serde_json::{Value, json};

use crate::output::{escape_bytes, format_time, insert_bytes, join_items, print_json, print_table};

/// Prints epochs with the regions of their leaders.
pub struct EpochPrinter {
    directory: Directory,
    is_json: bool,
}

impl EpochPrinter {
    /// Fetches the node list.
    pub async fn load(admin: &AdminClient, is_json: bool) -> Result<Self, Error> {
        Ok(Self { directory: admin.get_directory().await?, is_json })
    }

    /// Prints one row per range.
    pub fn print_ranges(&self, ranges: &[Epoch]) -> io::Result<()> {
        if self.is_json {
            return print_json(&ranges.iter().map(|epoch| self.convert_epoch(epoch)).collect());
        }
        let header = ["RANGE", "START", "END", "EPOCH", "PROTOCOL", "LEADER", "MEMBERS", "PIN"];
        let rows = ranges.iter().map(|epoch| {
            [
                epoch.range.to_string(),
                format_start(epoch),
                epoch.interval.end.as_deref().map_or("(last)".into(), escape_bytes),
                epoch.number.to_string(),
                epoch.protocol.get_name().into(),
                self.get_leader_region(epoch).unwrap_or("-").into(),
                join_items(epoch.members.iter().map(|member| member.node), ","),
                epoch.pin.as_ref().map_or("-".into(), describe_pin),
            ]
        });
        print_table(header, rows)
    }

    /// Prints one row per epoch, with the counts of its closing.
    pub fn print_history(&self, entries: &[HistoryEntry]) -> io::Result<()> {
        if self.is_json {
            return print_json(&entries.iter().map(|entry| self.convert_entry(entry)).collect());
        }
        let header =
            ["OPENED", "RANGE", "EPOCH", "PROTOCOL", "LEADER", "CARRIED", "DROPPED", "REASON"];
        let rows = entries.iter().map(|HistoryEntry { epoch, closing }| {
            [
                format_time(epoch.opened_at_ms),
                epoch.range.to_string(),
                epoch.number.to_string(),
                epoch.protocol.get_name().into(),
                self.get_leader_region(epoch).unwrap_or("-").into(),
                closing.as_ref().map_or("-".into(), |closing| closing.carried.to_string()),
                closing.as_ref().map_or("-".into(), |closing| closing.dropped.to_string()),
                epoch.reason.clone(),
            ]
        });
        print_table(header, rows)
    }

    pub(super) fn get_leader_region(&self, epoch: &Epoch) -> Option<&str> {
        let ProtocolKind::MultiPaxos { leader } = epoch.protocol else { return None };
        Some(&self.directory.get_node(epoch.get_member(leader).node)?.info.region)
    }

    pub(super) fn convert_epoch(&self, epoch: &Epoch) -> Value {
        let mut object = json!({
            "range_id": epoch.range,
            "epoch": epoch.number,
            "protocol": epoch.protocol.get_name(),
            "leader_region": self.get_leader_region(epoch),
            "members": epoch.members.iter().map(|member| member.node).collect::<Vec<_>>(),
            "opened_at": format_time(epoch.opened_at_ms),
            "opened_at_ms": epoch.opened_at_ms,
            "cause": format!("{:?}", epoch.cause).to_lowercase(),
            "reason": epoch.reason,
            "pin": epoch.pin.as_ref().map(convert_pin),
        });
        insert_bytes(&mut object, "start", Some(&epoch.interval.start));
        insert_bytes(&mut object, "end", epoch.interval.end.as_deref());
        object
    }

    fn convert_entry(&self, entry: &HistoryEntry) -> Value {
        let mut object = self.convert_epoch(&entry.epoch);
        if let Some(closing) = &entry.closing {
            object["carried"] = closing.carried.into();
            object["dropped"] = closing.dropped.into();
        }
        object
    }
}

pub(super) fn format_start(epoch: &Epoch) -> String {
    let start = &epoch.interval.start;
    if start.is_empty() { "(first)".into() } else { escape_bytes(start) }
}

fn describe_pin(pin: &Pin) -> String {
    let (protocol, region) = (pin.protocol.get_name(), pin.protocol.find_leader_region());
    let parts = [
        Some(protocol.to_owned()),
        region.map(|region| format!("in {region}")),
        pin.is_strict.then(|| "(strict)".to_owned()),
        pin.expires_at_ms.map(|expiry_ms| format!("until {}", format_time(expiry_ms))),
    ];
    join_items(parts.into_iter().flatten(), " ")
}

fn convert_pin(pin: &Pin) -> Value {
    let (protocol, region) = (pin.protocol.get_name(), pin.protocol.find_leader_region());
    json!({
        "protocol": protocol,
        "leader_region": region,
        "strict": pin.is_strict,
        "expires_at": pin.expires_at_ms.map(format_time),
    })
}
