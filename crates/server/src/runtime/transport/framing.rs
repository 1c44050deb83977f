//! The bytes on a peer connection.
//!
//! A frame is its payload size (4 bytes), the sender's monotonic time (8), the CRC-32C of those
//! and the payload (4), and the payload. Integers are little-endian. The first frame is a [`Hello`].

use bytes::{Buf, BufMut, BytesMut};
use epochkv_consensus::NodeId;
use epochkv_node::Channel;
use serde::{Deserialize, Serialize};

use super::ConnectionError;

/// The version of the framing, of [`Hello`] and of the node's messages.
pub const WIRE_VERSION: u16 = 1;

/// The largest payload before a connection's [`Hello`] is accepted.
pub const MAX_HELLO_SIZE: usize = 4_096;

const HEADER_SIZE: usize = 16;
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
}

impl Hello {
    /// Encodes [`WIRE_VERSION`], then the fields.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(WIRE_VERSION, self)).expect("encoding to a Vec cannot fail")
    }

    /// Checks the version before it interprets any other byte.
    pub fn decode(payload: &[u8]) -> Result<Self, ConnectionError> {
        match postcard::take_from_bytes(payload)? {
            (WIRE_VERSION, fields) => Ok(postcard::from_bytes(fields)?),
            (version, _) => Err(ConnectionError::WireVersion(version)),
        }
    }
}

/// Appends the frame whose payload is the concatenation of `parts`.
pub fn encode_frame(output: &mut BytesMut, send_time_us: u64, parts: &[&[u8]]) {
    let payload_size: usize = parts.iter().map(|part| part.len()).sum();
    output.reserve(HEADER_SIZE + payload_size);
    let start = output.len();
    output.put_u32_le(payload_size as u32);
    output.put_u64_le(send_time_us);
    let checksum = compute_checksum(&output[start..], parts);
    output.put_u32_le(checksum);
    for part in parts {
        output.put_slice(part);
    }
}

fn compute_checksum(header: &[u8], parts: &[&[u8]]) -> u32 {
    let checksum = crc32c::crc32c(&header[..CHECKSUM_OFFSET]);
    parts.iter().fold(checksum, |checksum, part| crc32c::crc32c_append(checksum, part))
}

/// A frame whose checksum is correct.
#[derive(Debug, PartialEq, Eq)]
pub struct Frame {
    pub send_time_us: u64,
    pub payload: Vec<u8>,
}

/// Reassembles frames from a byte stream. It holds at most one partial frame.
#[derive(Default)]
pub struct FrameDecoder {
    header: Vec<u8>,
    payload: Vec<u8>,
}

impl FrameDecoder {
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
        let send_time_us = header.get_u64_le();
        let checksum = header.get_u32_le();
        if size > max_size {
            return Err(ConnectionError::FrameSize { size, max_size });
        }
        if !fill_buffer(&mut self.payload, size, input) {
            return Ok(None);
        }
        if compute_checksum(&self.header, &[&self.payload]) != checksum {
            return Err(ConnectionError::Checksum);
        }
        self.header.clear();
        Ok(Some(Frame { send_time_us, payload: std::mem::take(&mut self.payload) }))
    }
}

/// Moves bytes from `input` until `buffer` has `size` of them, and returns whether it has.
fn fill_buffer(buffer: &mut Vec<u8>, size: usize, input: &mut &[u8]) -> bool {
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
            for (payload, send_time_us) in payloads.into_iter().zip(1..) {
                let (header, body) = payload.split_at(payload.len() / 3);
                encode_frame(&mut stream, send_time_us, &[header, body]);
                expected.push(Frame { send_time_us, payload });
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
    fn no_frame_with_a_flipped_bit_is_delivered() {
        let mut stream = BytesMut::new();
        encode_frame(&mut stream, 7, &[b"payload"]);
        for bit in 0..stream.len() * 8 {
            let mut damaged = stream.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode_stream(&damaged, 100).unwrap_or_default(), [], "bit {bit}");
        }
    }

    #[test]
    fn hello_and_its_frame_keep_the_encoding_of_version_1() {
        let expected = include_bytes!("../../../../../testdata/format-1/hello.bin");
        let hello = Hello::decode(&decode_stream(expected, 100).unwrap()[0].payload).unwrap();
        let Hello { cluster_name, sender, region, address, receiver, channel, .. } = &hello;
        assert_eq!([cluster_name, region, address], ["name", "region", "host:1"]);
        assert_eq!((sender.0, receiver.0, *channel), (200, 3, Channel::Bulk));
        let mut stream = BytesMut::new();
        encode_frame(&mut stream, 7, &[&hello.encode()]);
        assert_eq!(stream, expected[..]);
    }

    #[test]
    fn hello_of_another_version_is_rejected() {
        assert!(matches!(Hello::decode(&[2, 0xff]), Err(ConnectionError::WireVersion(2))));
    }
}
