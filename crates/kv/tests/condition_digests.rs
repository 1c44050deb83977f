//! A command with the digest of its expected value behaves like the one with the whole value.

use epochkv_kv::*;

type Encoder = fn(&Command, &mut Vec<u8>);

const ENCODERS: [Encoder; 2] = [encode_command, encode_command_with_digest];
const VALUE: &[u8] = &[b'v'; 200];

fn create_command(request_id: &'static str, operation: Operation) -> Command {
    Command { key: "key".into(), request_id: request_id.into(), operation }
}

/// Returns a put and a delete that expect `expected`.
fn list_conditional_commands(expected: &[u8]) -> [Command; 2] {
    let condition = Condition::ValueEquals(expected.to_vec().into());
    let put = Operation::Put {
        value: "new".into(),
        condition: condition.clone(),
        returns_previous: true,
    };
    [put, Operation::Delete { condition }].map(|operation| create_command("conditional", operation))
}

fn encode_payload(encode: Encoder, command: &Command) -> Vec<u8> {
    let mut payload = Vec::new();
    encode(command, &mut payload);
    payload
}

fn apply_command(store: &mut Store, encode: Encoder, command: &Command) -> WriteResult {
    let time = CommandTime::new(0, None);
    let outcome = store.apply_command(&encode_payload(encode, command), time, &mut DiscardingSink);
    outcome.unwrap().into_write_result().unwrap()
}

fn create_store(value: Option<&'static [u8]>) -> Store {
    let mut store = Store::new(0);
    if let Some(value) = value {
        let put = Operation::Put {
            value: value.into(),
            condition: Condition::Always,
            returns_previous: false,
        };
        apply_command(&mut store, encode_command, &create_command("first", put));
    }
    store
}

#[test]
fn digest_gives_the_result_and_the_state_of_the_whole_value() {
    for value in [Some(VALUE), Some(&VALUE[1..]), Some(&[b'w'; 200]), None] {
        for command in list_conditional_commands(VALUE) {
            let [expected, actual] = ENCODERS.map(|encode| {
                let mut store = create_store(value);
                (apply_command(&mut store, encode, &command), store.compute_digest_with_requests(0))
            });
            assert_eq!(actual, expected);
            assert_eq!(actual.0.status == WriteStatus::Applied, value == Some(VALUE));
        }
    }
}

#[test]
fn retry_matches_its_request_record_in_either_form() {
    let pairs =
        list_conditional_commands(VALUE).into_iter().zip(list_conditional_commands(&VALUE[1..]));
    for (command, other_command) in pairs {
        for (first, second) in
            ENCODERS.into_iter().flat_map(|first| ENCODERS.map(|second| (first, second)))
        {
            let mut store = create_store(Some(VALUE));
            let expected = apply_command(&mut store, first, &command);
            assert_eq!(apply_command(&mut store, second, &command), expected);
            assert_eq!(
                apply_command(&mut store, second, &other_command).status,
                WriteStatus::IdMismatch
            );
        }
    }
}

#[test]
fn expected_value_takes_at_most_41_bytes() {
    let get_size = |size| {
        encode_payload(encode_command_with_digest, &list_conditional_commands(&VALUE[..size])[0])
            .len()
    };
    assert_eq!([39, 40, 41, 200].map(|size| get_size(size) - get_size(0) + 1), [40, 41, 40, 40]);
}
