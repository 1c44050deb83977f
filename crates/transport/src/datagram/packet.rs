//! The bytes of a datagram.
//!
//! A datagram is its session (4 bytes), kind (1), number (6), the sender's monotonic time (4), the window's start (6)
//! and length (1), a seed (1), and a payload. Integers are little-endian. With TLS, AES-256-GCM encrypts the payload and
//! authenticates the header. Each direction of a session has its own keys, and the number is the nonce. Without TLS a
//! checksum of both follows the payload: that of UDP has only 16 bits, and network adapters compute it again.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use ring::hkdf::{HKDF_SHA256, Prk};
use serde::{Deserialize, Serialize};

use super::erasure::MAX_WINDOW_LENGTH;

/// The UDP payload that fits the smallest MTU of IPv6. A link sends larger datagrams only after a probe of their size.
pub const BASE_DATAGRAM_SIZE: usize = 1_232;
/// The UDP payload at an MTU of 1,500 with IPv4.
pub const ETHERNET_DATAGRAM_SIZE: usize = 1_472;
/// Larger datagrams would save few packets, and each repair datagram is as large as the largest that it covers.
pub const MAX_DATAGRAM_SIZE: usize = 16_000;
const HEADER_SIZE: usize = 23;
const TAG_SIZE: usize = 16;
const CHECKSUM_SIZE: usize = 4;
/// The code of the first [`Kind`]. Lower codes belong to wire revision 0, so nodes of different revisions use TCP.
const FIRST_KIND_CODE: u8 = 4;
/// The size of a datagram beyond its payload.
pub const DATAGRAM_OVERHEAD: usize = HEADER_SIZE + TAG_SIZE;
/// The size of a number, an index or an offset. At 25 MB/s an offset lasts 130 days.
const COUNTER_SIZE: usize = 6;
pub const MAX_OFFSET: u64 = (1 << (8 * COUNTER_SIZE)) - 1;
/// A source symbol is the sequence offset and the size (2 bytes) of a chunk, and the chunk.
pub const SYMBOL_HEADER_SIZE: usize = COUNTER_SIZE + 2;

/// The secret from which the keys of both directions are derived.
pub const KEY_MATERIAL_SIZE: usize = 32;
/// One key protects this many datagrams, which is below the limit of AES-GCM for records of 16 KiB (RFC 8446, 5.5).
pub const DATAGRAMS_PER_KEY: u64 = 1 << 23;

/// Chosen at random by the sender.
pub type SessionId = u32;

/// What the payload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The source symbol whose index is the window's start.
    Source,
    /// A repair symbol over the window.
    Repair,
    /// Padding. It asks for an acknowledgement.
    Probe,
    /// An [`Acknowledgement`], the only kind that the session's receiver sends.
    Acknowledgement,
}

/// The part of a datagram that is not encrypted.
#[derive(Clone, Debug)]
pub struct Header {
    pub session: SessionId,
    pub kind: Kind,
    /// Counts the datagrams of one direction, from 1.
    pub number: u64,
    /// The low bits of the send time.
    pub time_us: u32,
    pub window: Range<u64>,
    /// Selects the coefficients of a repair symbol.
    pub seed: u8,
}

impl Header {
    /// Returns `None` if `bytes` is no datagram of this protocol.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        if !(HEADER_SIZE..=MAX_DATAGRAM_SIZE).contains(&bytes.len()) {
            return None;
        }
        let session = bytes.get_u32_le();
        let kinds = [Kind::Source, Kind::Repair, Kind::Probe, Kind::Acknowledgement];
        let kind = *kinds.get(usize::from(bytes.get_u8().checked_sub(FIRST_KIND_CODE)?))?;
        let (number, time_us) = (bytes.get_uint_le(COUNTER_SIZE), bytes.get_u32_le());
        let (start, length) = (bytes.get_uint_le(COUNTER_SIZE), u64::from(bytes.get_u8()));
        let (window, seed) = (start..start + length, bytes.get_u8());
        (length <= MAX_WINDOW_LENGTH).then_some(Self {
            session,
            kind,
            number,
            time_us,
            window,
            seed,
        })
    }

    fn encode(&self, output: &mut Vec<u8>) {
        output.put_u32_le(self.session);
        output.put_u8(FIRST_KIND_CODE + self.kind as u8);
        output.put_uint_le(self.number, COUNTER_SIZE);
        output.put_u32_le(self.time_us);
        output.put_uint_le(self.window.start, COUNTER_SIZE);
        output.put_u8((self.window.end - self.window.start) as u8);
        output.put_u8(self.seed);
    }
}

/// Returns the time with the low bits `time_us` that is nearest to `now_us`, and at most `now_us`.
pub fn expand_time_us(time_us: u32, now_us: u64) -> u64 {
    now_us.saturating_sub(((now_us as u32).wrapping_sub(time_us) as i32).max(0) as u64)
}

/// An authenticated datagram.
#[derive(Debug)]
pub struct Datagram {
    pub header: Header,
    pub payload: Bytes,
}

impl Datagram {
    /// Returns the count of packets that the datagram needs at an MTU of 1,500.
    pub fn count_packets(&self) -> usize {
        (DATAGRAM_OVERHEAD + self.payload.len()).div_ceil(ETHERNET_DATAGRAM_SIZE)
    }

    /// Returns whether the datagram answers a session of this node.
    pub fn is_acknowledgement(&self) -> bool {
        self.header.kind == Kind::Acknowledgement
    }

    /// Returns the send time, if the sender shares the clock of `now_us`.
    pub fn get_send_time_us(&self, now_us: u64) -> u64 {
        expand_time_us(self.header.time_us, now_us)
    }
}

/// What the receiver of a session has.
#[derive(Debug, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The receiver's region, which selects the injected faults.
    pub region: String,
    /// The highest datagram number, and that datagram's time.
    pub number: u64,
    pub echo_us: u32,
    /// The highest number of a probe with a payload.
    pub probe_number: u64,
    pub received_count: u64,
    /// The byte sequence is complete up to here.
    pub offset: u64,
    /// The end of the latest bytes from TCP.
    pub stream_offset: u64,
    /// The first missing ranges of the sequence. The last of all ends at `u64::MAX`.
    pub gaps: Vec<Range<u64>>,
    /// The most bytes that the sender may send at once: its share of the receiver's socket buffer.
    pub burst_bytes: u32,
}

/// Appends the source symbol of the chunk at `offset`, which is the concatenation of `parts`.
pub fn encode_symbol(offset: u64, parts: [&[u8]; 2], output: &mut Vec<u8>) {
    output.put_uint_le(offset, COUNTER_SIZE);
    output.put_u16_le((parts[0].len() + parts[1].len()) as u16);
    parts.iter().for_each(|part| output.put_slice(part));
}

/// Returns the offset and the chunk of a source symbol, which may have trailing zeros.
pub fn decode_symbol(mut symbol: &[u8]) -> Option<(u64, &[u8])> {
    let offset = symbol.try_get_uint_le(COUNTER_SIZE).ok()?;
    let size = usize::from(symbol.try_get_u16_le().ok()?);
    Some((offset, symbol.get(..size)?))
}

/// Encoded datagrams for one address.
#[derive(Default)]
pub struct Outbox {
    pub(super) bytes: Vec<u8>,
    pub(super) sizes: Vec<usize>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.sizes.is_empty()
    }
}

/// The keys of a session, or none if peers connect without TLS.
pub struct Cipher(Option<Box<Keys>>);

struct Keys {
    secret: Prk,
    /// The last used key of each direction, with its generation.
    latest: [Option<(u64, LessSafeKey)>; 2],
}

impl Cipher {
    pub fn new(key_material: Option<[u8; KEY_MATERIAL_SIZE]>) -> Self {
        let secret = key_material.map(|material| Prk::new_less_safe(HKDF_SHA256, &material));
        Self(secret.map(|secret| Box::new(Keys { secret, latest: [None, None] })))
    }

    /// The key depends only on `header`, so a forged or overtaken datagram costs at most two derivations.
    fn find_key(&mut self, header: &Header) -> Option<(&LessSafeKey, Nonce)> {
        let Keys { secret, latest } = self.0.as_deref_mut()?;
        let direction = u8::from(header.kind == Kind::Acknowledgement);
        let generation = header.number / DATAGRAMS_PER_KEY;
        let entry = &mut latest[usize::from(direction)];
        entry.take_if(|entry| entry.0 != generation);
        let (_, key) = entry.get_or_insert_with(|| {
            let label = [&[direction][..], &generation.to_le_bytes()];
            let key =
                secret.expand(&label, &AES_256_GCM).expect("a key is within the limit of HKDF");
            (generation, LessSafeKey::new(key.into()))
        });
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&header.number.to_le_bytes());
        Some((key, Nonce::assume_unique_for_key(nonce)))
    }

    /// Appends a datagram to `outbox`, whose payload `write_payload` appends. The caller uses each number once per direction.
    pub(super) fn seal_datagram(
        &mut self,
        header: &Header,
        outbox: &mut Outbox,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = outbox.bytes.len();
        header.encode(&mut outbox.bytes);
        write_payload(&mut outbox.bytes);
        if let Some((key, nonce)) = self.find_key(header) {
            let (header, payload) = outbox.bytes[start..].split_at_mut(HEADER_SIZE);
            let tag = key.seal_in_place_separate_tag(nonce, Aad::from(header), payload);
            outbox.bytes.put_slice(tag.expect("a datagram is within the cipher's limit").as_ref());
        } else {
            let checksum = compute_checksum(&outbox.bytes[start..]);
            outbox.bytes.put_slice(&checksum);
        }
        outbox.sizes.push(outbox.bytes.len() - start);
    }

    /// Authenticates and decrypts `bytes`, from which `header` was decoded. The payload takes its memory from `arena`.
    pub(super) fn open_datagram(
        &mut self,
        header: Header,
        bytes: &mut [u8],
        arena: &mut BytesMut,
    ) -> Option<Datagram> {
        let payload: &[u8] = if let Some((key, nonce)) = self.find_key(&header) {
            let (header_bytes, payload) = bytes.split_at_mut(HEADER_SIZE);
            key.open_in_place(nonce, Aad::from(header_bytes), payload).ok()?
        } else {
            let (content, checksum) = bytes.split_last_chunk()?;
            content.get(HEADER_SIZE..).filter(|_| compute_checksum(content) == *checksum)?
        };
        arena.put_slice(payload);
        Some(Datagram { header, payload: arena.split().freeze() })
    }
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_SIZE] {
    (xxhash_rust::xxh3::xxh3_64(bytes) as u32).to_le_bytes()
}
