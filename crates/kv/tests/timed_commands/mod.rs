//! Executes commands at chosen horizons and times.

use bytes::Bytes;
use epochkv_kv::{
    Command, CommandTime, DiscardingSink, Operation, RestoredRecord, Store, WriteResult,
    encode_command, format_request_id,
};

pub const NOW_S: u32 = 1_800_000_000;
pub const YEAR_S: u32 = 365 * 86_400;
pub const INCREMENT: Operation =
    Operation::Add { delta: 1, min: None, max: None, if_present: false };

pub fn create_id(created_s: u32, lifetime_s: u32) -> String {
    let generated = format_request_id(u64::from(created_s) * 1000, 0xabcd_efab_cdef);
    str::from_utf8(&generated).unwrap().replace("/60", &format!("/{lifetime_s}"))
}

/// Executes a command. Without `time_s` it is one of cluster version 1.
pub fn execute_command(
    store: &mut Store,
    key: &str,
    request_id: &str,
    operation: Operation,
    horizon_s: u32,
    time_s: Option<u32>,
) -> WriteResult {
    let [key, request_id] = [key, request_id].map(|text| Bytes::from(text.to_owned()));
    let mut payload = Vec::new();
    encode_command(&Command { key, request_id, operation }, &mut payload);
    store
        .apply_command(&payload, CommandTime::new(horizon_s, time_s), &mut DiscardingSink)
        .unwrap()
        .into_write_result()
        .unwrap()
}

pub fn increment_counter(
    store: &mut Store,
    request_id: &str,
    horizon_s: u32,
    time_s: Option<u32>,
) -> WriteResult {
    execute_command(store, "counter", request_id, INCREMENT, horizon_s, time_s)
}

pub fn close_epoch(store: &mut Store, horizon_s: u32) {
    store.remove_expired_requests(horizon_s);
    store.activate_expiry_changes(horizon_s);
    store.advance_request_removal(horizon_s);
}

pub fn copy_store(store: &Store) -> Store {
    let mut copy = Store::new(0);
    store.clone().into_chunks(None).for_each(|chunk| copy.load_chunk(&chunk).unwrap());
    copy
}

pub fn count_records(store: &Store) -> usize {
    store
        .iter_backup_items()
        .filter(|item| matches!(item.record, RestoredRecord::Request { .. }))
        .count()
}
