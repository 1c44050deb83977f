//! Boundary cases of request IDs, validation, scans and splits.

use bytes::Bytes;
use epochkv_kv::*;

const UUID: &str = "01a3185c-5000-7abc-8def-0123456789ab";
const UUID_TIME_S: u32 = 1_800_000_000;

fn create_put(key: impl Into<Bytes>, request_id: impl Into<Bytes>, size: usize) -> Command {
    let value = vec![b'v'; size].into();
    let operation = Operation::Put { value, condition: Condition::Always, returns_previous: false };
    Command { key: key.into(), request_id: request_id.into(), operation }
}

fn create_delete(key: impl Into<Bytes>) -> Command {
    Command {
        operation: Operation::Delete { condition: Condition::Always },
        ..create_put(key, "delete", 0)
    }
}

fn apply(store: &mut Store, command: &Command, horizon_s: u32) -> WriteStatus {
    let mut payload = Vec::new();
    encode_command(command, &mut payload);
    store
        .apply_command(&payload, CommandTime::new(horizon_s, None), &mut DiscardingSink)
        .unwrap()
        .into_write_result()
        .unwrap()
        .status
}

#[test]
fn only_exact_uuid_forms_expire() {
    let get_lifetime_s = |id: &str| get_request_expiry_s(id.as_bytes()).map(|at| at - UUID_TIME_S);
    assert_eq!(get_lifetime_s(UUID), Some(3600));
    assert_eq!(get_lifetime_s(&UUID.to_uppercase()), Some(3600));
    assert_eq!(get_lifetime_s(&UUID.replace("abc", "ABC")), Some(3600));
    assert_eq!(get_lifetime_s(&format!("{UUID}/86400")), Some(86_400));
    for suffix in ["/", "/060", "/-1", "/+1", "/1s", " ", "/4294967295", "/99999999999999999999"] {
        assert_eq!(get_lifetime_s(&format!("{UUID}{suffix}")), None, "{suffix}");
    }
    for (from, to) in [("-7", "-4"), ("-8", "-c"), ("-", "")] {
        assert_eq!(get_lifetime_s(&UUID.replace(from, to)), None, "{from} replaced by {to}");
    }
}

#[test]
fn generated_ids_last_a_minute_and_differ_for_consecutive_numbers() {
    let unix_ms = u64::from(UUID_TIME_S) * 1000 + 999;
    let ids: std::collections::BTreeSet<_> =
        (0..70_000).map(|number| format_request_id(unix_ms, number)).collect();
    assert_eq!(ids.len(), 70_000);
    assert!(ids.iter().all(|id| get_request_expiry_s(id) == Some(UUID_TIME_S + 60)));
}

#[test]
fn an_attempt_with_a_lower_horizon_does_not_execute_after_an_expired_one() {
    let (mut store, command) = (Store::new(0), create_put("key", UUID, 1));
    assert_eq!(apply(&mut store, &command, UUID_TIME_S + 3601), WriteStatus::IdExpired);
    store.remove_expired_requests(UUID_TIME_S + 3600);
    assert_eq!(apply(&mut store, &command, UUID_TIME_S + 3600), WriteStatus::IdExpired);
    assert_eq!(store.get(b"key").value, None);
    assert!(store.has_expiring_requests());
    store.remove_expired_requests(UUID_TIME_S + 3601);
    assert!(!store.has_expiring_requests());
}

#[test]
fn only_permanent_request_records_count_as_data() {
    let mut store = Store::new(0);
    apply(&mut store, &create_put("key", UUID, 10), 0);
    assert_eq!(store.get_stats().data_bytes, 13);
    apply(&mut store, &create_put("key", "booking-1", 10), 0);
    assert!(store.get_stats().data_bytes > 13 + 9);
    store.remove_expired_requests(u32::MAX);
    assert_eq!(store.iter_backup_items().count(), 2);
}

#[test]
fn validation_names_the_parameter_and_its_value() {
    let get_error = |command: Command| {
        command.validate_arguments().and(command.validate_times(0)).unwrap_err().to_string()
    };
    let largest = create_put(vec![1; MAX_KEY_SIZE], vec![1; MAX_REQUEST_ID_SIZE], MAX_VALUE_SIZE);
    assert_eq!(largest.validate_arguments(), Ok(()));
    assert_eq!(get_error(create_put("", "id", 0)), "key_size 0 is outside 1 to 4096 bytes");
    assert!(get_error(create_put("key", vec![1; 129], 0)).starts_with("request_id_size 129 "));
    assert!(
        get_error(create_put("key", "id", MAX_VALUE_SIZE + 1)).starts_with("value_size 1048577 ")
    );
    assert!(get_error(create_put("key", UUID, 0)).contains("1800000000 s in the future"));
    let mixed_case = UUID[..18].to_uppercase() + &UUID[18..];
    assert!(mixed_case != UUID && mixed_case != UUID.to_uppercase());
    assert!(get_error(create_put("key", mixed_case, 0)).contains("1800000000 s in the future"));
    let operation = Operation::Add { delta: 1, min: Some(2), max: Some(1), if_present: false };
    assert_eq!(get_error(Command { operation, ..largest }), "min 2 exceeds max 1");
}

#[test]
fn lifetime_that_would_make_an_id_permanent_is_refused() {
    let validate_id = |suffix: &str| {
        create_put("key", format!("{UUID}/{suffix}"), 0).validate_times(1_800_000_000_000)
    };
    for lifetime in ["2494967295", "3155760000", "4294967296", "99999999999999999999999"] {
        assert_eq!(validate_id(lifetime), Err(InvalidCommand::RequestIdLifetime), "{lifetime}");
    }
    for suffix in ["2494967294", "0", "03155760000", "3155760000th"] {
        assert_eq!(validate_id(suffix), Ok(()), "{suffix}");
    }
}

#[test]
fn a_large_value_is_not_copied_by_reads_or_by_writes_to_its_neighbours() {
    let mut store = Store::new(0);
    apply(&mut store, &create_put("key/500", "id", MAX_VALUE_SIZE), 0);
    let value = store.get(b"key/500").value.unwrap();
    for index in (0..1000).rev().filter(|&index| index != 500) {
        apply(&mut store, &create_put(format!("key/{index:03}"), "id", 50), 0);
    }
    assert_eq!(store.get(b"key/500").value.unwrap().as_ptr(), value.as_ptr());
    assert_eq!(store.get_stats().key_count, 1000);
}

#[test]
fn a_scan_skips_runs_of_tombstones_and_is_bounded_by_scattered_ones() {
    let mut store = Store::new(0);
    let format_key = |index| Bytes::from(format!("{index:06}"));
    for index in 0..200_000 {
        apply(&mut store, &create_put(format_key(index), "put", 0), 0);
        apply(&mut store, &create_delete(format_key(index)), 0);
    }
    let scan = Scan { start: Bytes::new(), end: None, limit: 10_000, omits_values: false };
    assert_eq!(store.scan(&scan), ScanPage { entries: Vec::new(), next_start: None });
    apply(&mut store, &create_put(format_key(199_990), "again", 0), 0);
    assert_eq!(store.scan(&scan).entries[0].key, format_key(199_990));
    for index in (0..200_000).step_by(20) {
        apply(&mut store, &create_put(format_key(index), "again", 0), 0);
    }
    let page = store.scan(&scan);
    assert_eq!((page.entries.len(), page.next_start), (2_500, Some(format_key(50_000))));
}

#[test]
fn a_scan_page_is_bounded_by_size() {
    let mut store = Store::new(0);
    for key in (0..10_001).map(|index| format!("a/{index:05}")) {
        apply(&mut store, &create_put(key.clone(), "put", 1), 0);
        apply(&mut store, &create_delete(key), 0);
    }
    for key in ["b/1", "b/2"] {
        apply(&mut store, &create_put(key, "put", MAX_VALUE_SIZE), 0);
    }
    let scan = Scan { start: Bytes::new(), end: None, limit: 100, omits_values: false };
    let page = store.scan(&scan);
    assert_eq!((page.entries.len(), page.next_start), (1, Some("b/2".into())));
}

#[test]
fn a_purge_raises_the_version_floor_and_rules_out_older_deltas() {
    let mut store = Store::new(5);
    apply(&mut store, &create_put("key", "put", 1), 10);
    apply(&mut store, &create_delete("key"), 20);
    store.purge_tombstones(20, 20);
    assert_eq!((store.get(b"other").version, store.can_export_since(0)), (5, true));
    store.purge_tombstones(30, 30);
    assert_eq!((store.get(b"other").version, store.get_stats().tombstone_bytes), (7, 0));
    assert!(!store.can_export_since(20) && store.can_export_since(21));
}

#[test]
fn the_median_divides_by_size_and_is_never_the_first_key() {
    let mut store = Store::new(0);
    assert_eq!(store.find_median_key(), None);
    apply(&mut store, &create_put("a", "id", 100_000), 0);
    assert_eq!(store.find_median_key(), None);
    apply(&mut store, &create_put("b", "id", 1), 0);
    assert_eq!(store.find_median_key().unwrap(), "b");
    for index in 0..3000 {
        apply(&mut store, &create_put(format!("c{index:04}"), "id", 100), 0);
    }
    let median_key = store.find_median_key().unwrap();
    assert!((&b"c1100"[..]..b"c1250").contains(&&median_key[..]), "{median_key:?}");
}

#[test]
fn tombstones_and_expiring_records_count_as_memory_and_move_the_median() {
    let mut store = Store::new(0);
    let create_id = |number| format_request_id(u64::from(UUID_TIME_S) * 1000, number);
    for (number, key) in (0..).zip(["a", "b", "c", "d", "e"]) {
        apply(&mut store, &create_put(key, create_id(number), 10_000), 0);
    }
    assert_eq!(store.find_median_key().unwrap(), "c");
    let operation = Operation::Put {
        value: Bytes::new(),
        condition: Condition::Absent,
        returns_previous: true,
    };
    for number in 10..30 {
        let command =
            Command { operation: operation.clone(), ..create_put("e", create_id(number), 0) };
        apply(&mut store, &command, 0);
    }
    assert!((250_000..252_000).contains(&store.get_memory_use().stored_bytes));
    assert_eq!(store.find_median_key().unwrap(), "e");

    for (number, key) in (30..).zip(["a", "b", "c", "d", "e"]) {
        apply(&mut store, &Command { request_id: create_id(number), ..create_delete(key) }, 0);
    }
    store.remove_expired_requests(UUID_TIME_S + 61);
    assert!((50..100).contains(&store.get_memory_use().stored_bytes));
    store.purge_tombstones(1, 1);
    assert_eq!(store.get_memory_use(), MemoryUse::default());
}

#[test]
fn a_delta_does_not_raise_the_version_floor_over_an_overwritten_tombstone() {
    let mut store = Store::new(0);
    apply(&mut store, &create_put("key", "first", 1), 10);
    apply(&mut store, &create_delete("key"), 10);
    let mut follower = store.clone();
    apply(&mut store, &create_put("key", "second", 1), 20);
    store.purge_tombstones(15, 15);
    store.clone().into_chunks(Some(20)).for_each(|chunk| follower.load_chunk(&chunk).unwrap());
    assert_eq!(follower.get_version_floor(), 0);
    assert_eq!(follower.compute_digest(), store.compute_digest());
}

#[test]
fn requested_version_floor_survives_an_export_and_counts_only_after_activation() {
    let mut store = Store::new(3);
    let item = BackupItem { key: "a".into(), record: RestoredRecord::VersionFloor(900) };
    assert_eq!(apply(&mut store, &item.into_command(), 0), WriteStatus::Applied);
    let mut copy = Store::new(0);
    store.into_chunks(None).for_each(|chunk| copy.load_chunk(&chunk).unwrap());
    assert_eq!(copy.get(b"z").version, 3);
    copy.activate_version_floor();
    assert_eq!(copy.get(b"z").version, 900);
}

#[test]
fn a_bound_at_the_integer_limit_does_not_make_a_retry_another_operation() {
    let mut store = Store::new(0);
    let mut add = |min, max| {
        let operation = Operation::Add { delta: 5, min, max, if_present: false };
        apply(&mut store, &Command { operation, ..create_put("key", "id", 0) }, 0)
    };
    assert_eq!(add(None, Some(i64::MAX)), WriteStatus::Applied);
    assert_eq!(add(None, None), WriteStatus::Applied);
    assert_eq!(add(Some(i64::MIN), None), WriteStatus::Applied);
    assert_eq!(add(None, Some(i64::MAX - 1)), WriteStatus::IdMismatch);
    assert_eq!(add(Some(0), Some(i64::MAX)), WriteStatus::IdMismatch);
    assert_eq!(store.get(b"key").value, Some("5".into()));
}

#[test]
fn only_the_first_chunk_of_an_export_is_recognized_as_the_first() {
    // Since cluster version 2, the expired intervals precede the other store-wide fields.
    for mut store in [Store::new(0), Store::create_first(UUID_TIME_S)] {
        for index in 0..300 {
            apply(&mut store, &create_put(format!("key-{index}"), "put", 1_000), UUID_TIME_S);
        }
        let flags: Vec<_> =
            store.into_chunks(None).map(|chunk| Store::is_first_chunk(&chunk)).collect();
        assert_eq!(flags, [true, false, false]);
    }
}
