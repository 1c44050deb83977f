//! Since cluster version 5: the most frequent messages of a link, each encoded as its difference from the earlier ones.
//!
//! A compact message decodes to exactly the [`PeerMessage`] that was encoded. Its first byte has the highest bit set, which
//! no variant's tag has, so both forms share a body.
//!
//! Both ends keep the same [`History`], so the messages must arrive in order and without a gap. The encoder therefore belongs
//! to the link's channel, whose reset drops it, and takes no message that waits for a sync. A new encoder starts with
//! [`START`], which empties the decoder's history. The measurements are in `journal/bytes-between-regions.md`.

mod payload_head;
#[cfg(test)]
mod tests;

use std::ops::Range;

use epochkv_consensus::{
    EpochNumber, Instance, InstanceId, MAX_MEMBERS, Message, Order, Proposal, RangeId, Timestamp,
    join_payload,
};
use epochkv_types::prefetch::prefetch_bytes;
use postcard::Error::{DeserializeBadEncoding, DeserializeUnexpectedEnd};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::payload_head::HEAD_SIZE;
use self::payload_head::PayloadHead;
use super::{PeerMessage, StreamId, StreamPosition};
use crate::encoding::{decode_next, encode_into};

/// The first byte has the kind in these bits, and flags in the others.
const KIND_MASK: u8 = 0xe0;
const START: u8 = 0x80;
const PROPOSAL: u8 = 0xa0;
const ACKNOWLEDGEMENT: u8 = 0xc0;
const VOTE: u8 = 0xe0;

/// A field with a flag is omitted if the history predicts it.
const POSITION_FLAG: u8 = 0x01;
const HORIZON_FLAG: u8 = 0x02;
const ORIGIN_FLAG: u8 = 0x04;
const KEY_HASH_FLAG: u8 = 0x08;
const TIMESTAMP_FLAG: u8 = 0x10;
const INDEX_FLAG: u8 = 0x02;

/// The entries at which the encoder starts again. They take about 200 kB at each end.
const MAX_ENTRY_COUNT: usize = 1_024;
/// One cache miss on an entry takes longer than the prefetch of this many entries.
const PREFETCHED_ENTRIES_PER_MISS: usize = 16;
/// The size of the kind and the time that precede the key in a command's payload.
const KEY_OFFSET: usize = 5;

/// Where a proposal belongs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ProposalPosition {
    epoch_number: EpochNumber,
    index: u32,
    /// Otherwise the order is [`Order::Slot`].
    has_timestamp: bool,
    stream: Option<StreamPosition>,
}

/// The latest messages of one range.
#[derive(Debug, Default)]
struct RangeHistory {
    position: ProposalPosition,
    horizon_s: u32,
    origin: u8,
    head: PayloadHead,
    /// The epoch, the lane and the index of the latest acknowledgement.
    acknowledged: (EpochNumber, u8, u32),
}

/// The history of each range. It leaves the cache between two bodies, so a busy link prefetches all of it for each.
#[derive(Debug, Default)]
struct RangeHistories {
    entries: FxHashMap<RangeId, RangeHistory>,
    /// The calls of [`Self::get_entry`] for the current body.
    lookup_count: usize,
    needs_prefetch: bool,
}

impl RangeHistories {
    fn get_entry(&mut self, range: RangeId) -> &mut RangeHistory {
        if std::mem::take(&mut self.needs_prefetch) {
            for id in self.entries.keys() {
                prefetch_bytes(id, 0..size_of::<(RangeId, RangeHistory)>());
            }
        }
        self.lookup_count += 1;
        self.entries.entry(range).or_default()
    }

    /// Predicts from the body that has ended whether a prefetch pays for the next one with a lookup.
    fn finish_body(&mut self) {
        if self.lookup_count > 0 {
            self.needs_prefetch = std::mem::take(&mut self.lookup_count)
                * PREFETCHED_ENTRIES_PER_MISS
                >= self.entries.len();
        }
    }
}

/// What the compact messages since [`START`] predict of the next ones.
#[derive(Debug, Default)]
struct History {
    ranges: RangeHistories,
    /// The next offset in each stream of the sender, by its number.
    offsets: FxHashMap<u32, u64>,
    /// The streams with votes, each with the end of the latest one.
    votes: Vec<(StreamId, u64)>,
    timestamp: u64,
    /// By origin.
    request_numbers: [u64; MAX_MEMBERS],
}

impl History {
    /// Returns whether the next message must be [`START`].
    fn is_full(&self) -> bool {
        self.ranges.entries.len() + self.offsets.len() + self.votes.len() >= MAX_ENTRY_COUNT
    }
}

impl RangeHistory {
    fn predict_position(&self, offsets: &FxHashMap<u32, u64>) -> ProposalPosition {
        let stream = (self.position.stream)
            .map(|stream| StreamPosition { offset: offsets[&stream.number], ..stream });
        ProposalPosition { index: self.position.index.wrapping_add(1), stream, ..self.position }
    }

    fn record_position(&mut self, position: ProposalPosition, offsets: &mut FxHashMap<u32, u64>) {
        self.position = position;
        if let Some(StreamPosition { number, offset, .. }) = position.stream {
            offsets.insert(number, offset.wrapping_add(1));
        }
    }
}

fn predict_key_hash(payload: &[u8]) -> u64 {
    let command = payload.get(KEY_OFFSET..).unwrap_or_default();
    xxhash_rust::xxh3::xxh3_64(epochkv_kv::get_encoded_key(command))
}

/// Sets `previous` to `value`, and returns the difference.
fn replace_number(previous: &mut u64, value: u64) -> i64 {
    value.wrapping_sub(std::mem::replace(previous, value)) as i64
}

/// Appends the fields of one message.
struct FieldWriter<'a> {
    output: &'a mut Vec<u8>,
    /// The index of the message's first byte.
    start: usize,
}

impl<'a> FieldWriter<'a> {
    fn new(kind: u8, output: &'a mut Vec<u8>) -> Self {
        output.push(kind);
        Self { start: output.len() - 1, output }
    }

    fn write_field(&mut self, value: impl Serialize) {
        encode_into(&value, self.output);
    }

    /// Writes `value` and sets `flag`, unless the decoder has `predicted` it.
    fn write_unpredicted<T: PartialEq + Serialize>(&mut self, flag: u8, value: T, predicted: T) {
        if value != predicted {
            self.output[self.start] |= flag;
            self.write_field(value);
        }
    }
}

/// The sending end.
#[derive(Debug, Default)]
pub(crate) struct CompactEncoder(Option<Box<History>>);

impl CompactEncoder {
    /// Appends `message` to `output` if it has a compact form, and returns whether it has.
    pub fn encode_message(
        &mut self,
        message: &PeerMessage<&Message>,
        output: &mut Vec<u8>,
    ) -> bool {
        let (range, epoch_number, message, stream) = match *message {
            PeerMessage::Consensus { range, epoch_number, message } => {
                (range, epoch_number, message, None)
            }
            PeerMessage::StreamProposal { position, range, epoch_number, message } => {
                (range, epoch_number, message, Some(position))
            }
            PeerMessage::StreamVote { stream, ref offsets } => {
                self.prepare_history(output).encode_vote(stream, offsets, output);
                return true;
            }
            _ => return false,
        };
        match *message {
            Message::ProposeEarly { index, ref instance }
                if !matches!(instance.order, Order::Dependencies(_)) =>
            {
                let has_timestamp = instance.order != Order::Slot;
                let position = ProposalPosition { epoch_number, index, has_timestamp, stream };
                self.prepare_history(output).encode_proposal(range, position, instance, output);
            }
            Message::Acknowledge(id) if stream.is_none() => {
                self.prepare_history(output).encode_acknowledgement(range, epoch_number, id, output)
            }
            _ => return false,
        }
        true
    }

    /// Notes the end of a body. It does not affect the encoding.
    pub fn finish_body(&mut self) {
        self.0.iter_mut().for_each(|history| history.ranges.finish_body());
    }

    fn prepare_history(&mut self, output: &mut Vec<u8>) -> &mut History {
        self.0.take_if(|history| history.is_full());
        self.0.get_or_insert_with(|| {
            output.push(START);
            Box::default()
        })
    }
}

/// The receiving end.
#[derive(Debug, Default)]
pub(crate) struct CompactDecoder(Option<Box<History>>);

impl CompactDecoder {
    /// Notes the end of a body. It does not affect the decoding.
    pub fn finish_body(&mut self) {
        self.0.iter_mut().for_each(|history| history.ranges.finish_body());
    }

    /// Removes the first message, in either form, from `input`.
    #[inline]
    pub fn decode_message(&mut self, input: &mut &[u8]) -> postcard::Result<PeerMessage> {
        if input.first().is_none_or(|&byte| byte < START) {
            return decode_next(input);
        }
        let mut flags: u8 = decode_next(input)?;
        if flags == START {
            self.0 = Some(Box::default());
            flags = decode_next(input)?;
        }
        match (self.0.as_mut().filter(|history| !history.is_full()), flags & KIND_MASK) {
            (Some(history), PROPOSAL) => history.decode_proposal(flags, input),
            (Some(history), ACKNOWLEDGEMENT) => history.decode_acknowledgement(flags, input),
            (Some(history), VOTE) => history.decode_vote(flags, input),
            _ => Err(DeserializeBadEncoding),
        }
    }
}

/// Reads the field of [`FieldWriter::write_unpredicted`] whose `flag` is not zero.
fn read_unpredicted<T: serde::de::DeserializeOwned>(
    flag: u8,
    predicted: T,
    input: &mut &[u8],
) -> postcard::Result<T> {
    if flag == 0 { Ok(predicted) } else { decode_next(input) }
}

impl History {
    fn encode_proposal(
        &mut self,
        range: RangeId,
        position: ProposalPosition,
        instance: &Instance,
        output: &mut Vec<u8>,
    ) {
        let Proposal { key_hash, origin, request_number, ref payload } = instance.proposal;
        let previous = self.ranges.get_entry(range);
        let mut writer = FieldWriter::new(PROPOSAL, output);
        writer.write_field(range);
        writer.write_unpredicted(POSITION_FLAG, position, previous.predict_position(&self.offsets));
        previous.record_position(position, &mut self.offsets);
        let horizon_step_s = instance.horizon_s.wrapping_sub(previous.horizon_s);
        writer.write_unpredicted(HORIZON_FLAG, horizon_step_s, 0);
        writer.write_unpredicted(ORIGIN_FLAG, origin, previous.origin);
        (previous.horizon_s, previous.origin) = (instance.horizon_s, origin);
        if let Order::Timestamp(Timestamp(timestamp)) = instance.order {
            writer.write_unpredicted(
                TIMESTAMP_FLAG,
                replace_number(&mut self.timestamp, timestamp),
                1,
            );
        }
        let previous_number = &mut self.request_numbers[usize::from(origin) % MAX_MEMBERS];
        writer.write_field((replace_number(previous_number, request_number), payload.len()));
        let (head, tail) = payload.split_at(payload.len().min(HEAD_SIZE));
        previous.head.encode_head(head, writer.output);
        writer.output.extend_from_slice(tail);
        writer.write_unpredicted(KEY_HASH_FLAG, key_hash, predict_key_hash(payload));
    }

    fn decode_proposal(&mut self, flags: u8, input: &mut &[u8]) -> postcard::Result<PeerMessage> {
        let range = decode_next(input)?;
        let previous = self.ranges.get_entry(range);
        let predicted = previous.predict_position(&self.offsets);
        let position = read_unpredicted(flags & POSITION_FLAG, predicted, input)?;
        previous.record_position(position, &mut self.offsets);
        let horizon_s =
            previous.horizon_s.wrapping_add(read_unpredicted(flags & HORIZON_FLAG, 0, input)?);
        let origin = read_unpredicted(flags & ORIGIN_FLAG, previous.origin, input)?;
        (previous.horizon_s, previous.origin) = (horizon_s, origin);
        let mut order = Order::Slot;
        if position.has_timestamp {
            let step = read_unpredicted(flags & TIMESTAMP_FLAG, 1, input)?;
            self.timestamp = self.timestamp.wrapping_add_signed(step);
            order = Order::Timestamp(Timestamp(self.timestamp));
        }
        let (step, size): (i64, usize) = decode_next(input)?;
        let request_number = &mut self.request_numbers[usize::from(origin) % MAX_MEMBERS];
        *request_number = request_number.wrapping_add_signed(step);
        let head = previous.head.decode_head(size.min(HEAD_SIZE), input)?;
        let tail = input.split_off(..size - head.len()).ok_or(DeserializeUnexpectedEnd)?;
        let payload = join_payload(head, tail);
        let key_hash = read_unpredicted(flags & KEY_HASH_FLAG, predict_key_hash(&payload), input)?;

        let proposal = Proposal { key_hash, origin, request_number: *request_number, payload };
        let ProposalPosition { epoch_number, index, stream, .. } = position;
        let message =
            Message::ProposeEarly { index, instance: Instance { proposal, horizon_s, order } };
        Ok(match stream {
            Some(position) => {
                PeerMessage::StreamProposal { position, range, epoch_number, message }
            }
            None => PeerMessage::Consensus { range, epoch_number, message },
        })
    }

    fn encode_acknowledgement(
        &mut self,
        range: RangeId,
        epoch_number: EpochNumber,
        InstanceId { lane, index }: InstanceId,
        output: &mut Vec<u8>,
    ) {
        let previous = &mut self.ranges.get_entry(range).acknowledged;
        let mut writer = FieldWriter::new(ACKNOWLEDGEMENT, output);
        writer.write_field(range);
        writer.write_unpredicted(POSITION_FLAG, (epoch_number, lane), (previous.0, previous.1));
        writer.write_unpredicted(INDEX_FLAG, index.wrapping_sub(previous.2) as i32, 1);
        *previous = (epoch_number, lane, index);
    }

    fn decode_acknowledgement(
        &mut self,
        flags: u8,
        input: &mut &[u8],
    ) -> postcard::Result<PeerMessage> {
        let range = decode_next(input)?;
        let previous = &mut self.ranges.get_entry(range).acknowledged;
        let (epoch_number, lane) =
            read_unpredicted(flags & POSITION_FLAG, (previous.0, previous.1), input)?;
        let index = previous.2.wrapping_add_signed(read_unpredicted(flags & INDEX_FLAG, 1, input)?);
        *previous = (epoch_number, lane, index);
        let message = Message::Acknowledge(InstanceId { lane, index });
        Ok(PeerMessage::Consensus { range, epoch_number, message })
    }

    /// A stream is named by its index in `votes`. The index after the last one adds the stream that follows.
    fn encode_vote(&mut self, stream: StreamId, offsets: &Range<u64>, output: &mut Vec<u8>) {
        let known_index = self.votes.iter().rposition(|&(id, _)| id == stream);
        let index = known_index.unwrap_or(self.votes.len());
        let mut writer = FieldWriter::new(VOTE, output);
        writer.write_field(index);
        if known_index.is_none() {
            writer.write_field(stream);
            self.votes.push((stream, 0));
        }
        let previous_end = std::mem::replace(&mut self.votes[index].1, offsets.end);
        writer.write_unpredicted(POSITION_FLAG, offsets.start, previous_end);
        writer.write_field(offsets.end.wrapping_sub(offsets.start));
    }

    fn decode_vote(&mut self, flags: u8, input: &mut &[u8]) -> postcard::Result<PeerMessage> {
        let index: usize = decode_next(input)?;
        if index == self.votes.len() {
            self.votes.push((decode_next(input)?, 0));
        }
        let (stream, end) = self.votes.get_mut(index).ok_or(DeserializeBadEncoding)?;
        let start = read_unpredicted(flags & POSITION_FLAG, *end, input)?;
        *end = start.wrapping_add(decode_next(input)?);
        Ok(PeerMessage::StreamVote { stream: *stream, offsets: start..*end })
    }
}
