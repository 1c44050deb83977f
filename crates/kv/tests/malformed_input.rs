//! Damaged chunks, and request IDs and restored records that a client can choose freely.

use bytes::Bytes;
use epochkv_kv::{
    BackupItem, Command, CommandTime, Condition, DiscardingSink, MAX_KEY_SIZE, MAX_REQUEST_ID_SIZE,
    MAX_VALUE_SIZE, Operation, RestoredRecord, Scan, Store, WriteResult, WriteStatus,
    encode_command, format_request_id,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

const WALL_MS: u64 = 1_700_000_000_000;
const HORIZON_S: u32 = (WALL_MS / 1000) as u32;

/// Executes `command` as a node does: only if it is valid.
fn execute(store: &mut Store, command: &Command) -> Option<WriteResult> {
    command.validate_arguments().and(command.validate_times(WALL_MS)).ok()?;
    let mut payload = Vec::new();
    encode_command(command, &mut payload);
    store
        .apply_command(&payload, CommandTime::new(HORIZON_S, None), &mut DiscardingSink)
        .expect("a valid command decodes")
        .into_write_result()
}

fn create_put(key: impl Into<Bytes>, request_id: impl Into<Bytes>) -> Command {
    let operation =
        Operation::Put { value: "7".into(), condition: Condition::Always, returns_previous: true };
    Command { key: key.into(), request_id: request_id.into(), operation }
}

/// Returns a chunk with values, tombstones, and permanent and expiring request records.
fn create_chunk() -> Vec<u8> {
    let mut store = Store::new(3);
    for index in 0..9_u8 {
        let key = format!("key-{}", index / 2);
        let request_id = match index % 2 {
            0 => format!("id-{index}").into(),
            _ => format_request_id(WALL_MS, index.into()),
        };
        let mut command = create_put(key, request_id);
        if index % 4 == 3 {
            command.operation = Operation::Delete { condition: Condition::Always };
        }
        execute(&mut store, &command).unwrap();
    }
    store.into_chunks(None).next().unwrap()
}

/// Reads every record of `store`, and expects a copy of it to be equal.
fn check_store(store: &Store) {
    let scan = Scan { start: Bytes::new(), end: None, limit: 1_000, omits_values: false };
    assert_eq!(store.scan(&scan).entries.len() as u64, store.get_stats().key_count);
    let mut copy = Store::new(0);
    store.clone().into_chunks(None).for_each(|chunk| copy.load_chunk(&chunk).unwrap());
    assert_eq!(copy.compute_digest(), store.compute_digest());
    assert_eq!(copy.iter_backup_items().count(), store.iter_backup_items().count());
}

fn generate_version() -> impl Strategy<Value = u64> {
    prop_oneof![any::<u64>(), 0..3_u64, u64::MAX - 2..]
}

/// Generates bytes whose size is near 0 or near `max_size`, on either side.
fn generate_bytes(max_size: usize) -> impl Strategy<Value = Bytes> {
    let long = (any::<u8>(), max_size - 1..max_size + 2).prop_map(|(byte, size)| vec![byte; size]);
    prop_oneof![9 => vec(any::<u8>(), 0..6), 1 => long].prop_map(Bytes::from)
}

fn generate_request_id() -> impl Strategy<Value = Bytes> {
    let timed =
        "0[01][0-9a-f]{6}-[0-9a-f]{4}-7[0-9a-f]{3}-8[0-9a-f]{3}-[0-9a-f]{12}(/[0-9]{1,10})?";
    prop_oneof![generate_bytes(MAX_REQUEST_ID_SIZE), timed.prop_map(Bytes::from)]
}

fn generate_restored_record() -> impl Strategy<Value = RestoredRecord> {
    let generate_value = || proptest::option::of(generate_bytes(MAX_VALUE_SIZE));
    let status = proptest::sample::select(&[WriteStatus::Applied, WriteStatus::IdMismatch]);
    let result = (status, any::<(u64, bool, Option<i64>)>(), generate_value()).prop_map(
        |(status, (version, was_present, counter), previous_value)| WriteResult {
            status,
            version,
            was_present,
            counter,
            previous_value,
        },
    );
    prop_oneof![
        (generate_value(), generate_version())
            .prop_map(|(value, version)| RestoredRecord::Key { value, version }),
        (generate_request_id(), any::<u64>(), result).prop_map(
            |(request_id, fingerprint, result)| RestoredRecord::Request {
                request_id,
                fingerprint,
                result
            }
        ),
        generate_version().prop_map(RestoredRecord::VersionFloor),
    ]
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let generate_condition = || {
        prop_oneof![
            proptest::sample::select(&[Condition::Always, Condition::Absent, Condition::Present]),
            generate_bytes(MAX_VALUE_SIZE).prop_map(Condition::ValueEquals),
            generate_version().prop_map(Condition::VersionEquals),
        ]
    };
    prop_oneof![
        (generate_bytes(MAX_VALUE_SIZE), generate_condition(), any::<bool>()).prop_map(
            |(value, condition, returns_previous)| Operation::Put {
                value,
                condition,
                returns_previous
            }
        ),
        generate_condition().prop_map(|condition| Operation::Delete { condition }),
        any::<(i64, Option<i64>, Option<i64>, bool)>().prop_map(|(delta, min, max, if_present)| {
            Operation::Add { delta, min, max, if_present }
        }),
        Just(Operation::Resolve),
        generate_restored_record().prop_map(|record| Operation::Restore(Box::new(record))),
    ]
}

#[test]
fn unknown_operation_or_flag_is_an_error_and_changes_nothing() {
    let mut payload = Vec::new();
    encode_command(&create_put("key", "id"), &mut payload);
    // The operation's tag precedes the condition and the value, of one byte each.
    let tag_index = payload.len() - 3;
    for tag in [0x0f, payload[tag_index] | 0x80] {
        payload[tag_index] = tag;
        let mut store = Store::new(0);
        assert!(
            store
                .apply_command(&payload, CommandTime::new(HORIZON_S, None), &mut DiscardingSink)
                .is_err(),
            "tag {tag:#x}"
        );
        assert_eq!(store.iter_backup_items().count(), Store::new(0).iter_backup_items().count());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3_000))]

    /// A replica stops at a command that it cannot decode, so no client may be able to submit one.
    #[test]
    fn every_valid_command_decodes(
        key in generate_bytes(MAX_KEY_SIZE),
        request_id in generate_request_id(),
        operation in generate_operation(),
    ) {
        let command = Command { key, request_id, operation };
        let is_valid = command.validate_arguments().and(command.validate_times(WALL_MS)).is_ok();
        prop_assert_eq!(execute(&mut Store::new(0), &command).is_some(), is_valid);
    }

    #[test]
    fn damaged_chunk_gives_an_error_or_a_consistent_store(
        changes in vec(any::<(Index, u8)>(), 0..4),
        size in any::<Option<Index>>(),
    ) {
        let mut chunk = create_chunk();
        for (index, byte) in changes {
            *index.get_mut(&mut chunk) = byte;
        }
        chunk.truncate(size.map_or(chunk.len(), |size| size.index(chunk.len())));
        let mut store = Store::new(0);
        if store.load_chunk(&chunk).is_ok() {
            check_store(&store);
        }
    }

    #[test]
    fn request_id_that_resembles_a_uuid_is_stored_unchanged(
        request_id in "01[0-8][0-9a-f]{5}-[0-9a-fA]{4}-[67][0-9a-f]{3}-[7-9a-c][0-9a-f]{3}-?[0-9a-f]{12}(/[-+]?[0-9]{0,11})?",
    ) {
        let (mut store, command) = (Store::new(0), create_put("key", request_id.clone()));
        let result = execute(&mut store, &command);
        prop_assert_eq!(&execute(&mut store, &command), &result);
        if result.is_some_and(|result| result.status == WriteStatus::Applied) {
            let is_stored = store.iter_backup_items().any(|item| {
                matches!(item.record, RestoredRecord::Request { request_id: stored, .. } if stored == request_id)
            });
            prop_assert!(is_stored);
        }
        check_store(&store);
    }

    #[test]
    fn write_after_any_restored_version_raises_the_version(version in generate_version(), is_floor: bool) {
        let record = match is_floor {
            true => RestoredRecord::VersionFloor(version),
            false => RestoredRecord::Key { value: Some("1".into()), version },
        };
        let mut store = Store::new(0);
        execute(&mut store, &BackupItem { key: "key".into(), record }.into_command());
        store.activate_version_floor();
        let previous_version = store.get(b"key").version;
        let result = execute(&mut store, &create_put("key", "id")).unwrap();
        prop_assert!(result.version > previous_version);
        check_store(&store);
    }
}
