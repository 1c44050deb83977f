// Writes `commands.txt` and `marker.bin`. `record` appends it to `recorder.rs` for cluster version 1.

use bytes::Bytes;
use epochkv_kv::{Command, Condition, Operation, RestoredRecord, Store, WriteResult};

const HORIZON_S: u32 = 1_700_000_000;

/// Returns commands that have every operation, flag, condition, form of request ID and result.
fn create_commands() -> Vec<Command> {
    let put = |value: &'static str, condition| Operation::Put {
        value: value.into(),
        condition,
        returns_previous: false,
    };
    let add = |delta, min, max, if_present| Operation::Add { delta, min, max, if_present };
    let restore = |record| Operation::Restore(Box::new(record));
    let result = WriteResult {
        status: epochkv_kv::WriteStatus::Applied,
        version: 300,
        was_present: true,
        counter: Some(-300),
        previous_value: Some("previous".into()),
    };
    [
        ("a", "put", put("1", Condition::Always)),
        ("a", "put", put("1", Condition::Always)),
        ("a", "put", put("2", Condition::Always)),
        ("a", "absent", put("2", Condition::Absent)),
        ("a", "present", put("2", Condition::Present)),
        ("a", "value", put("3", Condition::ValueEquals("2".into()))),
        ("a", "version", put("text", Condition::VersionEquals(3))),
        ("a", "not-integer", add(1, None, None, false)),
        (
            "a",
            "previous",
            Operation::Put {
                value: "".into(),
                condition: Condition::Always,
                returns_previous: true,
            },
        ),
        ("a", "delete", Operation::Delete { condition: Condition::VersionEquals(5) }),
        ("a", "deleted", Operation::Delete { condition: Condition::Always }),
        ("b", "missing", add(1, None, None, true)),
        ("b", "018bcfe5-687b-7abc-8def-0123456789ab", add(300, None, None, false)),
        ("b", "018BCFE5-687C-7ABC-8DEF-0123456789AB", add(-301, Some(0), None, true)),
        ("b", "018bcfe5-687d-7abc-8def-0123456789ab/60", add(1, None, Some(301), false)),
        (
            "b",
            "018bcfe5-687e-7ABC-8def-0123456789ab",
            add(1, Some(i64::MIN), Some(i64::MAX), false),
        ),
        ("b", "018bcfe0-0000-7abc-8def-0123456789ab/5", add(1, None, None, false)),
        ("b", "overflow", add(i64::MAX, None, None, false)),
        ("b", "resolved", Operation::Resolve),
        ("b", "resolved", add(1, None, None, false)),
        (
            "c",
            "restore",
            restore(RestoredRecord::Key { value: Some("restored".into()), version: 300 }),
        ),
        ("d", "restore", restore(RestoredRecord::Key { value: None, version: 7 })),
        (
            "c",
            "restore",
            restore(RestoredRecord::Request {
                request_id: "restored".into(),
                fingerprint: 1 << 60,
                result,
            }),
        ),
        ("c", "restored", Operation::Resolve),
        ("c", "restore", restore(RestoredRecord::VersionFloor(1_000))),
    ]
    .map(|(key, id, operation)| Command { key: Bytes::from(key), request_id: id.into(), operation })
    .into()
}

fn record_commands() -> String {
    let (mut store, mut output) = (Store::new(0), String::new());
    for command in create_commands() {
        let payload = crate::range::encode_write(&command);
        let result = store.apply(&payload[1..], HORIZON_S);
        let fields =
            [&payload[..], &encode_value(&command), &encode_value(&result)].map(format_hex);
        writeln!(output, "command {} {:?}", fields.join(" "), result.status).unwrap();
    }
    writeln!(
        output,
        "digest {}",
        format_hex(&store.compute_digest_with_requests(HORIZON_S).to_be_bytes())
    )
    .unwrap();
    let mut items = Vec::new();
    store.iter_backup_items().for_each(|item| item.encode_item(&mut items));
    writeln!(output, "items {}", format_hex(&items)).unwrap();
    for chunk in store.clone().into_chunks(None) {
        writeln!(output, "chunk {}", format_hex(&chunk)).unwrap();
    }
    for chunk in store.into_chunks(Some(HORIZON_S)) {
        writeln!(output, "delta {}", format_hex(&chunk)).unwrap();
    }
    let entry = crate::range::encode_configuration_entry(&[&ConfigCommand::Verify], 1_000);
    writeln!(output, "entry {}", format_hex(&entry)).unwrap();
    writeln!(output, "horizon {}", format_hex(&crate::range::encode_horizon(HORIZON_S))).unwrap();
    output
}

#[test]
fn record_formats_of_commands() {
    let directory = std::path::PathBuf::from(std::env::var_os("OUTPUT_DIRECTORY").unwrap());
    std::fs::write(directory.join("commands.txt"), record_commands()).unwrap();
    let markers = epochkv_storage::OsFileSystem::open_unlocked(&directory).unwrap();
    let (mut marker, _) = epochkv_storage::Marker::open(markers, "marker.bin", "kernel").unwrap();
    marker.write(epochkv_storage::MarkedPosition { log_id: 300, position: 7 }).unwrap();
}
