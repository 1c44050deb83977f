//! The bytes on a peer connection.
//!
//! A frame is its payload size (4 bytes), the low bits of the sender's monotonic time (4), the header's checksum (3),
//! its kind (1), the CRC-32C of those and the payload (4), and the payload. Integers are little-endian. The first frame
//! is a [`Hello`].

use bytes::{Buf, BufMut, BytesMut};
use epochkv_consensus::NodeId;
use epochkv_node::Channel;
use serde::{Deserialize, Serialize};

use super::ConnectionError;
use super::datagram::SessionId;
use super::delivery::Source;

/// The version of the framing, of [`Hello`] and of the node's messages.
pub const WIRE_VERSION: u16 = 1;

/// The additions to [`WIRE_VERSION`] that this build sends, and that every receiver tolerates. Revision 0 has the high
/// bits of the time instead of the header's checksum, and another datagram format.
pub const WIRE_REVISION: u8 = 1;

/// The largest payload before a connection's [`Hello`] is accepted.
pub const MAX_HELLO_SIZE: usize = 4_096;

pub const HEADER_SIZE: usize = 16;
const HEADER_CHECKSUM_SIZE: usize = 3;
const CHECKSUM_OFFSET: usize = 12;

/// Identifies the sender of a connection's frames, and the receiver that it expects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub cluster_name: String,
    pub sender: NodeId,
    pub region: String,
    /// The sender's advertised peer address.
    pub address: String,
    pub receiver: NodeId,
    pub channel: Channel,
    /// The datagram session that the sender offers. It follows the other fields, where older releases ignore it.
    #[serde(skip)]
    pub session: Option<SessionId>,
    /// The sender's [`WIRE_REVISION`]. It follows the session, and is omitted if it is 0.
    #[serde(skip)]
    pub revision: u8,
}

impl Hello {
    /// Encodes [`WIRE_VERSION`], then the fields.
    pub fn encode(&self) -> Vec<u8> {
        let mut payload =
            postcard::to_stdvec(&(WIRE_VERSION, self)).expect("encoding to a Vec cannot fail");
        payload.extend(self.session.into_iter().flat_map(SessionId::to_le_bytes));
        payload.extend((self.revision > 0).then_some(self.revision));
        payload
    }

    /// Checks the version before it interprets any other byte.
    pub fn decode(payload: &[u8]) -> Result<Self, ConnectionError> {
        match postcard::take_from_bytes(payload)? {
            (WIRE_VERSION, fields) => {
                let (hello, mut suffix) = postcard::take_from_bytes(fields)?;
                let session = suffix.try_get_u32_le().ok();
                let revision = suffix.try_get_u8().unwrap_or(0);
                Ok(Self { session: session.filter(|_| revision > 0), revision, ..hello })
            }
            (version, _) => Err(ConnectionError::WireVersion(version)),
        }
    }

    pub fn get_source(&self) -> Source {
        (self.sender, self.channel)
    }
}

/// What a frame carries. A sender uses kinds other than `Payload` only after the receiver has answered a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    /// A [`Hello`] or a frame of the node.
    Payload,
    /// An offset (8 bytes) in the session's byte sequence, and the bytes from there. The next `Payload` follows them.
    Chunk,
}

/// Appends the frame whose payload is the concatenation of `parts`.
pub fn encode_frame(output: &mut BytesMut, kind: FrameKind, send_time_us: u64, parts: &[&[u8]]) {
    let payload_size: usize = parts.iter().map(|part| part.len()).sum();
    output.reserve(HEADER_SIZE + payload_size);
    let start = output.len();
    output.put_u32_le(payload_size as u32);
    output.put_u32_le(send_time_us as u32);
    let header_checksum = compute_header_checksum(&output[start..]);
    output.put_uint_le(header_checksum, HEADER_CHECKSUM_SIZE);
    output.put_u8(kind as u8);
    let checksum = compute_checksum(&output[start..], parts);
    output.put_u32_le(checksum);
    for part in parts {
        output.put_slice(part);
    }
}

/// Covers the size and the time. The highest bit is set, so that a receiver of revision 0 reads a time in the future,
/// which it replaces with the time of arrival.
fn compute_header_checksum(header: &[u8]) -> u64 {
    u64::from(crc32c::crc32c(&header[..8]) >> 9 | 1 << 23)
}

fn compute_checksum(header: &[u8], parts: &[&[u8]]) -> u32 {
    let checksum = crc32c::crc32c(&header[..CHECKSUM_OFFSET]);
    parts.iter().fold(checksum, |checksum, part| crc32c::crc32c_append(checksum, part))
}

/// A frame whose checksum is correct.
#[derive(Debug, PartialEq, Eq)]
pub struct Frame {
    pub kind: FrameKind,
    /// The low bits of the send time.
    pub send_time_us: u32,
    pub payload: Vec<u8>,
}

/// Reassembles frames from a byte stream. It holds at most one partial frame.
#[derive(Default)]
pub struct FrameDecoder {
    header: Vec<u8>,
    payload: Vec<u8>,
    /// Whether the sender has, or may have, revision 0.
    skips_header_checksum: bool,
}

impl FrameDecoder {
    /// Sets the sender's revision for the following frames. The default is [`WIRE_REVISION`].
    pub fn set_revision(&mut self, revision: u8) {
        self.skips_header_checksum = revision == 0;
    }

    /// Returns the size of the received part of the incomplete frame.
    pub fn get_pending_bytes(&self) -> usize {
        self.header.len() + self.payload.len()
    }

    /// Consumes `input` up to the end of the next frame. `None` means that all of it is consumed.
    pub fn decode(
        &mut self,
        input: &mut &[u8],
        max_size: usize,
    ) -> Result<Option<Frame>, ConnectionError> {
        if !fill_buffer(&mut self.header, HEADER_SIZE, input) {
            return Ok(None);
        }
        let mut header = &self.header[..];
        let size = header.get_u32_le() as usize;
        let send_time_us = header.get_u32_le();
        let header_checksum = header.get_uint_le(HEADER_CHECKSUM_SIZE);
        let kind = header.get_u8();
        let checksum = header.get_u32_le();
        if size > max_size {
            return Err(ConnectionError::FrameSize { size, max_size });
        }
        // A wrong size would make the decoder wait for bytes that may never arrive.
        if !self.skips_header_checksum && header_checksum != compute_header_checksum(&self.header) {
            return Err(ConnectionError::Checksum);
        }
        if !fill_buffer(&mut self.payload, size, input) {
            return Ok(None);
        }
        if compute_checksum(&self.header, &[&self.payload]) != checksum {
            return Err(ConnectionError::Checksum);
        }
        let kinds = [FrameKind::Payload, FrameKind::Chunk];
        let kind = *kinds.get(usize::from(kind)).ok_or(ConnectionError::FrameKind(kind))?;
        self.header.clear();
        Ok(Some(Frame { kind, send_time_us, payload: std::mem::take(&mut self.payload) }))
    }
}

/// Moves bytes from `input` until `buffer` has `size` of them, and returns whether it has.
pub fn fill_buffer(buffer: &mut Vec<u8>, size: usize, input: &mut &[u8]) -> bool {
    let missing_size = size - buffer.len();
    let (head, tail) = input.split_at(missing_size.min(input.len()));
    buffer.reserve_exact(missing_size);
    buffer.extend_from_slice(head);
    *input = tail;
    buffer.len() == size
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn decode_stream(stream: &[u8], chunk_size: usize) -> Result<Vec<Frame>, ConnectionError> {
        let mut decoder = FrameDecoder::default();
        let mut frames = Vec::new();
        for mut chunk in stream.chunks(chunk_size) {
            while let Some(frame) = decoder.decode(&mut chunk, 1_000)? {
                frames.push(frame);
            }
        }
        Ok(frames)
    }

    proptest! {
        #[test]
        fn frames_survive_any_chunking(
            payloads in vec(vec(any::<u8>(), 0..200), 0..8),
            chunk_size in 1..300_usize,
        ) {
            let mut stream = BytesMut::new();
            let mut expected = Vec::new();
            for (payload, send_time_us) in payloads.into_iter().zip(1_u32..) {
                let (header, body) = payload.split_at(payload.len() / 3);
                encode_frame(&mut stream, FrameKind::Payload, send_time_us.into(), &[header, body]);
                expected.push(Frame { kind: FrameKind::Payload, send_time_us, payload });
            }
            prop_assert_eq!(decode_stream(&stream, chunk_size).unwrap(), expected);
        }

        #[test]
        fn arbitrary_bytes_give_no_frame_and_no_panic(stream in vec(0..4_u8, 0..200)) {
            prop_assert!(decode_stream(&stream, 7).unwrap_or_default().is_empty());
            let _ = Hello::decode(&stream);
        }
    }

    #[test]
    fn any_flipped_bit_is_an_error_without_further_input() {
        let mut stream = BytesMut::new();
        encode_frame(&mut stream, FrameKind::Payload, 7, &[b"payload"]);
        for bit in 0..stream.len() * 8 {
            let mut damaged = stream.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode_stream(&damaged, 100).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn hello_and_its_frame_keep_the_encoding_of_version_1() {
        let expected = include_bytes!("../../../testdata/format-1/hello.bin");
        let mut decoder = FrameDecoder::default();
        decoder.set_revision(0);
        let frame = decoder.decode(&mut &expected[..], 100).unwrap().unwrap();
        let hello = Hello::decode(&frame.payload).unwrap();
        let Hello { cluster_name, sender, region, address, receiver, channel, .. } = &hello;
        assert_eq!([cluster_name, region, address], ["name", "region", "host:1"]);
        assert_eq!((sender.0, receiver.0, *channel), (200, 3, Channel::Bulk));
        let mut stream = BytesMut::new();
        encode_frame(&mut stream, FrameKind::Payload, 7, &[&hello.encode()]);
        // Only the high bits of the time differ, and with them the CRC.
        stream[8..11].fill(0);
        let checksum = compute_checksum(&stream, &[&stream[HEADER_SIZE..]]);
        stream[CHECKSUM_OFFSET..HEADER_SIZE].copy_from_slice(&checksum.to_le_bytes());
        assert_eq!(stream, expected[..]);

        for session in [None, Some(9)] {
            let offer = Hello { session, revision: WIRE_REVISION, ..hello.clone() };
            assert_eq!(Hello::decode(&offer.encode()).unwrap(), offer);
            // This is how version 1 decodes it.
            assert_eq!(postcard::from_bytes(&offer.encode()), Ok((WIRE_VERSION, hello.clone())));
            assert_eq!(Hello::decode(&Hello { session, ..hello.clone() }.encode()).unwrap(), hello);
        }
    }

    #[test]
    fn hello_of_another_version_is_rejected() {
        assert!(matches!(Hello::decode(&[2, 0xff]), Err(ConnectionError::WireVersion(2))));
    }
}
