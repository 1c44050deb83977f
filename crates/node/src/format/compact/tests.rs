use epochkv_consensus::{BootId, Frontier, NodeId};
use epochkv_kv::{Command, Operation, format_request_id};
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::encoding::encode_value;

/// The numbers of a message, and its payload.
type Fields = ([u64; 11], Vec<u8>);

fn create_message((numbers, payload): &Fields) -> Message {
    let [_, _, _, kind, index, origin, request_number, time, key_hash, ..] = *numbers;
    let (index, origin) = (index as u32, origin as u8);
    let order = match kind % 4 {
        0 => Order::Timestamp(Timestamp(time)),
        1 => Order::Slot,
        2 => return Message::Acknowledge(InstanceId { lane: origin, index }),
        _ => Order::Dependencies(Frontier::default()),
    };
    let key_hash = if key_hash < 2 { predict_key_hash(payload) } else { key_hash };
    let proposal = Proposal { key_hash, origin, request_number, payload: payload.clone().into() };
    Message::ProposeEarly { index, instance: Instance { proposal, horizon_s: time as u32, order } }
}

fn wrap_message<'a>((numbers, _): &Fields, message: &'a Message) -> PeerMessage<&'a Message> {
    let [kind, range, epoch_number, _, end, .., number, offset] = *numbers;
    let (range, epoch_number, number) = (RangeId(range), EpochNumber(epoch_number), number as u32);
    let position = StreamPosition { number, offset, quorum_size: 3 };
    let stream = StreamId { proposer: NodeId(1), boot: BootId(range.0), number };
    match kind % 3 {
        0 => PeerMessage::Consensus { range, epoch_number, message },
        1 => PeerMessage::StreamProposal { position, range, epoch_number, message },
        _ => PeerMessage::StreamVote { stream, offsets: offset..end },
    }
}

/// Encodes the message of `fields`, checks that it decodes to the same, and returns the encoding.
fn check_message(
    fields: &Fields,
    encoder: &mut CompactEncoder,
    decoder: &mut CompactDecoder,
) -> Vec<u8> {
    let (message, mut encoded) = (create_message(fields), Vec::new());
    let message = wrap_message(fields, &message);
    if !encoder.encode_message(&message, &mut encoded) {
        encode_into(&message, &mut encoded);
    }
    let mut input = &encoded[..];
    let actual = decoder.decode_message(&mut input).unwrap();
    assert_eq!(encode_value(&actual), encode_value(&message), "{actual:?} is not {message:?}");
    assert!(input.is_empty(), "{message:?} leaves bytes");
    encoded
}

/// Small numbers and bytes make the history's predictions right and wrong about equally often.
fn generate_fields() -> impl Strategy<Value = Fields> {
    let number = prop_oneof![8 => 0..3_u64, 1 => any::<u64>(), 1 => Just(u64::MAX)];
    (proptest::array::uniform(number), vec(0..3_u8, 0..2 * HEAD_SIZE))
}

proptest! {
    #[test]
    fn messages_decode_exactly_also_after_resets_of_the_link(
        messages in vec((generate_fields(), prop::bool::weighted(0.02)), 1..200),
    ) {
        let (mut encoder, mut decoder) = <(CompactEncoder, CompactDecoder)>::default();
        for (fields, is_lost) in messages {
            if is_lost {
                encoder.encode_message(&wrap_message(&fields, &create_message(&fields)), &mut Vec::new());
                encoder = CompactEncoder::default();
            }
            check_message(&fields, &mut encoder, &mut decoder);
        }
    }

    #[test]
    fn malformed_input_causes_no_panic(bodies in vec((0..0x80_u8, vec(0..4_u8, 0..40)), 1..20)) {
        let mut decoder = CompactDecoder(Some(Box::default()));
        for (flags, fields) in bodies {
            let _ = decoder.decode_message(&mut &[&[START | flags], &fields[..]].concat()[..]);
        }
    }
}

#[test]
fn message_without_a_start_is_an_error() {
    let (mut encoder, mut decoder) = <(CompactEncoder, CompactDecoder)>::default();
    let encoded =
        [(); 2].map(|()| check_message(&([0; 11], Vec::new()), &mut encoder, &mut decoder));
    let result = CompactDecoder::default().decode_message(&mut &encoded[1][..]);
    assert_eq!(result.err(), Some(DeserializeBadEncoding));
}

#[test]
fn history_of_many_ranges_stays_bounded() {
    let (mut encoder, mut decoder) = <(CompactEncoder, CompactDecoder)>::default();
    for id in 0..4 * MAX_ENTRY_COUNT as u64 {
        check_message(
            &([id, id, 1, 0, 1, 0, id, id, 0, id, 0], vec![1]),
            &mut encoder,
            &mut decoder,
        );
        let History { ranges, offsets, votes, .. } = &**decoder.0.as_ref().unwrap();
        assert!(ranges.entries.len() + offsets.len() + votes.len() <= MAX_ENTRY_COUNT + 1);
    }
}

#[test]
fn consecutive_messages_keep_their_encoding() {
    let (mut encoder, mut decoder) = <(CompactEncoder, CompactDecoder)>::default();
    let mut encode_messages = |step: u64| {
        let command = Command {
            key: format!("capacity/000000{}", 1_000 + 17 * step).into(),
            request_id: format_request_id(1_800_000_000_000 + step, u128::from(step) << 8),
            operation: Operation::Add { delta: -2, min: Some(0), max: None, if_present: false },
        };
        let mut payload = vec![4, 0, 0, 0, 0];
        epochkv_kv::encode_command(&command, &mut payload);
        let (index, time, offset) = (70_000 + step, 1_800_000_000 + step, 500_000 + step);
        [
            ([1, 700, 9, 0, index, 2, 90_000 + 3 * step, time, 0, 1, offset], payload),
            ([0, 700, 9, 2, index, 2, 0, 0, 0, 0, 0], Vec::new()),
            ([2, 700, 0, 0, offset + 1, 0, 0, 0, 0, 1, offset], Vec::new()),
        ]
        .map(|fields| check_message(&fields, &mut encoder, &mut decoder))
    };
    encode_messages(0);
    let [proposal, acknowledgement, vote] = encode_messages(1);
    assert_eq!(proposal, [0xa2, 0xbc, 5, 1, 6, 45, 0x1c, 0x80, b'1', 0x41, b'7', 6, 0x80, 1]);
    assert_eq!(acknowledgement, [0xc0, 0xbc, 5]);
    assert_eq!(vote, [0xe0, 0, 1]);
}
