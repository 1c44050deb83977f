//! Compares this release's encodings with the bytes that the earlier releases wrote to `testdata`.
//!
//! A failure here means that a released format has changed. Undo the change: the recorded files stay as they are.

use epochkv_consensus::{Instance, Order, Proposal, RangeId};
use epochkv_control::{ClusterVersion, ConfigCommand, ConfigState};
use epochkv_kv::{BackupItem, Command, Store};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{FrameHeader, LogRecord, PeerMessage, SnapshotChunk, VersionedContent};
use crate::encoding::{decode_exact, encode_value};
use crate::state_machine::{
    Contents, Outcome, StateMachine, encode_configuration_entry, encode_write,
};

const VALUES: [(ClusterVersion, &str); 5] = [
    (ClusterVersion::V1, include_str!("../../../../testdata/format-1/values.txt")),
    (ClusterVersion::V2, include_str!("../../../../testdata/format-2/values.txt")),
    (ClusterVersion::V3, include_str!("../../../../testdata/format-3/values.txt")),
    (ClusterVersion::V4, include_str!("../../../../testdata/format-4/values.txt")),
    (ClusterVersion::V5, include_str!("../../../../testdata/format-5/values.txt")),
];
const COMMANDS: &str = include_str!("../../../../testdata/format-1/commands.txt");
/// The horizon of the recorded commands.
const HORIZON_S: u32 = 1_700_000_000;

/// Returns the fields of each line of `text` that starts with `name`.
fn list_lines<'a>(text: &'a str, name: &str) -> Vec<Vec<&'a str>> {
    let lines = text.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    let lines: Vec<_> = lines.map(|line| line.split(' ').collect()).collect();
    assert!(!lines.is_empty(), "no line starts with {name}");
    lines
}

fn decode_hex(text: &str) -> Vec<u8> {
    let decode_byte = |index| u8::from_str_radix(&text[index..index + 2], 16).unwrap();
    (0..text.len()).step_by(2).map(decode_byte).collect()
}

fn load_bytes(name: &str) -> Vec<Vec<u8>> {
    list_lines(COMMANDS, name).iter().map(|fields| decode_hex(fields[0])).collect()
}

/// Replaces the names of `version` in `json` by the current ones. Names are no part of the binary encoding.
fn translate_names(json: &str, version: ClusterVersion) -> String {
    const NAMES_UNTIL_V4: [(&str, &str); 4] = [
        (r#""DroppedFrame""#, r#""UnverifiedAnswer""#),
        (r#""Unwatch""#, r#""StopMonitoring""#),
        (r#""Watching""#, r#""Monitoring""#),
        (r#""WatcherReport""#, r#""MonitorReport""#),
    ];
    const V1_NAMES: [(&str, &str); 7] = [
        (r#""label""#, r#""trust""#),
        (r#""LowerLabel""#, r#""LowerTrust""#),
        (r#""ticket""#, r#""request_number""#),
        (r#""ImagePart""#, r#""SnapshotPart""#),
        (r#""ImageEnd""#, r#""SnapshotEnd""#),
        (r#""item":{"Image""#, r#""item":{"Snapshot""#),
        (r#"{"Image""#, r#"{"Replica""#),
    ];
    let v1_names = V1_NAMES.iter().filter(|_| version == ClusterVersion::V1);
    let v4_names = NAMES_UNTIL_V4.iter().filter(|_| version <= ClusterVersion::V4);
    v1_names.chain(v4_names).fold(json.to_owned(), |json, (old, new)| json.replace(old, new))
}

/// Decodes the recorded values of a type, and checks that they encode to the same bytes. Their JSON forms must be equal
/// too, which detects an exchange of two fields or variants of the same type.
fn load_values<T: Serialize + DeserializeOwned>(name: &str) -> Vec<(ClusterVersion, T)> {
    let load_value = |version, fields: Vec<&str>| {
        let json = translate_names(fields[1], version);
        let bytes = decode_hex(fields[0]);
        let value = decode_exact(&bytes).unwrap_or_else(|error| panic!("{name} {json}: {error}"));
        assert_eq!(encode_value(&value), bytes, "{name} {json}");
        assert_eq!(serde_json::to_string(&value).as_deref().unwrap_or("null"), json);
        (version, value)
    };
    let load_version = |(version, text)| {
        list_lines(text, name).into_iter().map(move |fields| load_value(version, fields))
    };
    VALUES.into_iter().flat_map(load_version).collect()
}

fn check_versioned_values<T: Serialize + DeserializeOwned + VersionedContent>(name: &str) {
    /// A generated number is at least this, also the version in a `RaiseClusterVersion`, which that command needs.
    const GENERATED_VERSION: ClusterVersion = ClusterVersion(128);
    for (version, value) in load_values::<T>(name) {
        if value.get_min_version() < GENERATED_VERSION {
            value.assert_supported(version);
        }
    }
}

fn apply_payload(state: &mut StateMachine, payload: &[u8]) -> Outcome {
    let proposal =
        Proposal { key_hash: 0, origin: 0, request_number: 1, payload: payload.to_vec().into() };
    let instance = Instance { proposal, horizon_s: HORIZON_S, order: Order::Slot };
    state.apply(RangeId(7), &instance, &mut epochkv_kv::DiscardingSink)
}

fn create_state(contents: Contents) -> StateMachine {
    StateMachine { contents, horizon_s: 0 }
}

/// Compares `store` with the one that version 1 had after the recorded commands.
fn check_store(store: &Store) {
    let digest = store.compute_digest_with_requests(HORIZON_S);
    assert_eq!([digest.to_be_bytes().to_vec()], load_bytes("digest")[..]);
    let mut items = Vec::new();
    store.iter_backup_items().for_each(|item| item.encode_item(&mut items));
    assert_eq!([items], load_bytes("items")[..]);
    assert_eq!(store.clone().into_chunks(None).collect::<Vec<_>>(), load_bytes("chunk"));
}

#[test]
fn frames_keep_their_encoding() {
    load_values::<FrameHeader>("FrameHeader");
    check_versioned_values::<PeerMessage>("PeerMessage");
}

#[test]
fn log_records_snapshot_chunks_and_backup_items_keep_their_encoding() {
    check_versioned_values::<LogRecord>("LogRecord");
    load_values::<SnapshotChunk>("SnapshotChunk");
    load_values::<BackupItem>("BackupItem");
}

#[test]
fn configuration_keeps_its_encoding_and_digest() {
    check_versioned_values::<ConfigCommand>("ConfigCommand");
    for expected in
        load_values::<ConfigState>("ConfigState").iter().map(|(_, state)| encode_value(state))
    {
        let state = ConfigState::decode(&expected).unwrap();
        assert_eq!(state.encode(), expected);
        assert_eq!(state.compute_digest(), xxhash_rust::xxh3::xxh3_128(&expected));
    }
}

#[test]
fn commands_keep_their_encoding_results_and_state() {
    let mut state = create_state(Contents::Keys(Store::new(0)));
    for fields in list_lines(COMMANDS, "command") {
        let [payload, command, expected] = [0, 1, 2].map(|index| decode_hex(fields[index]));
        let command: Command = decode_exact(&command).unwrap();
        // Only the payload's prefix has changed: a tag, and now also a time.
        assert_eq!(
            encode_write(&command, 258),
            [&[4, 2, 1, 0, 0], &payload[1..]].concat(),
            "{command:?}"
        );
        let Outcome::Write(result) = apply_payload(&mut state, &payload) else {
            panic!("{command:?} is not executed as a write");
        };
        assert_eq!(encode_value(&result), expected, "{command:?} gives {result:?}");
    }
    check_store(state.find_store().unwrap());
}

#[test]
fn state_chunks_load_whole() {
    for name in ["chunk", "delta"] {
        let mut store = Store::new(0);
        load_bytes(name).iter().for_each(|chunk| store.load_chunk(chunk).unwrap());
        check_store(&store);
    }
}

#[test]
fn horizons_and_configuration_entries_keep_their_encoding() {
    let mut state = create_state(Contents::Keys(Store::new(0)));
    apply_payload(&mut state, &load_bytes("horizon")[0]);
    assert_eq!(state.horizon_s, HORIZON_S);
    // The form that releases have written since version 2: tag 3, the horizon as a varint, and no change.
    assert_eq!(crate::state_machine::encode_horizon(300, None)[..], [3, 0xac, 0x02, 0]);
    let entry = encode_configuration_entry(&[&ConfigCommand::Verify], 1_000);
    assert_eq!([entry], load_bytes("entry")[..]);
}

#[test]
#[should_panic(expected = "cannot decode a committed command of range 7")]
fn command_of_a_later_release_stops_the_replica() {
    let mut payload = load_bytes("command").pop().unwrap();
    // The last command restores a version floor of two bytes, which follows the operation's tag.
    let tag_index = payload.len() - 3;
    payload[tag_index] = 0x0f;
    apply_payload(&mut create_state(Contents::Keys(Store::new(0))), &payload);
}

#[test]
#[should_panic(expected = "needs cluster version 5, and this node has 4")]
fn message_of_version_5_cannot_be_sent_at_version_4() {
    let request = crate::Request::Configure(ConfigCommand::RaiseClusterVersion(ClusterVersion::V5));
    let message: PeerMessage =
        PeerMessage::Forward { request_number: 1, request: Box::new(request) };
    let own_id = epochkv_consensus::NodeId(1);
    let mut links =
        crate::network::Links::new(own_id, epochkv_consensus::BootId(1), &Default::default());
    links.send_message(epochkv_consensus::NodeId(2), &message);
}
