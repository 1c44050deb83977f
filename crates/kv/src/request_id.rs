//! Request IDs: which ones expire, and their binary form.
//!
//! An ID expires if it is a hyphenated UUIDv7 in one letter case, optionally followed by
//! `/<seconds>` without leading zeros. The binary form is injective, self-delimiting and sorts by
//! expiry, so it serves both in command payloads and as the prefix of a request record's key:
//!
//! ```text
//! expiring:  expiry_s (u32 BE) | milliseconds << 2 | flags (u16 BE) | UUID bytes 6..16 | lifetime_s
//! permanent: 0xffffffff | size | bytes
//! ```
//!
//! The form keeps the letter case, because cluster version 1 told the cases of a UUID apart. Since version 2 the store
//! looks for every case, and stores lower case.

use std::io::Write;

use bytes::Bytes;
use uuid::fmt::Hyphenated;
use uuid::{Builder, Uuid, Variant};

use crate::codec::{Reader, Scratch, Writer, select_flag};
use crate::queue::IdBytes;

/// The expiry of an ID that is remembered permanently.
pub(crate) const NO_EXPIRY: u32 = u32::MAX;
pub(crate) const DEFAULT_LIFETIME_S: u32 = 3600;
/// The lifetime of the IDs that nodes and libraries generate for a write that has none.
pub const GENERATED_LIFETIME_S: u32 = 60;
const UPPERCASE_FLAG: u8 = 1;
const SUFFIX_FLAG: u8 = 2;

/// Returns `<UUIDv7>/60` for the time `unix_ms`, with 74 bits of `random`.
pub fn format_request_id(unix_ms: u64, random: u128) -> Bytes {
    format_request_id_with_lifetime(unix_ms, random, GENERATED_LIFETIME_S)
}

/// Like [`format_request_id`], with any lifetime.
pub fn format_request_id_with_lifetime(unix_ms: u64, random: u128, lifetime_s: u32) -> Bytes {
    let [random_bytes @ .., _, _, _, _, _, _] = random.to_le_bytes();
    let mut random_bytes: [u8; 10] = random_bytes;
    // The version and variant replace the high bits of bytes 0 and 2. Reversing the order keeps
    // the low 56 bits of `random` intact, so that a counter gives distinct IDs.
    random_bytes.reverse();
    let uuid = Builder::from_unix_timestamp_millis(unix_ms, &random_bytes).into_uuid();
    let mut digits = itoa::Buffer::new();
    let digits = digits.format(lifetime_s).as_bytes();
    let mut text = vec![b'/'; Hyphenated::LENGTH + 1 + digits.len()];
    uuid.hyphenated().encode_lower(&mut text);
    text[Hyphenated::LENGTH + 1..].copy_from_slice(digits);
    text.into()
}

/// Returns the last Unix second in which `request_id` is remembered; `None` means permanently.
pub fn get_request_expiry_s(request_id: &[u8]) -> Option<u32> {
    TimedId::parse_in_any_case(request_id)?.get_expiry_s()
}

/// Returns the embedded Unix millisecond of an ID that has the form of one that expires, and whether its lifetime ends
/// too late for the binary form, which would make it permanent.
pub fn find_embedded_time(request_id: &[u8]) -> Option<(u64, bool)> {
    if let Some(id) = TimedId::parse_in_any_case(request_id) {
        return Some((id.unix_ms, id.get_expiry_s().is_none()));
    }
    let (uuid, [b'/', b'1'..=b'9', digits @ ..]) =
        request_id.split_at_checked(Hyphenated::LENGTH)?
    else {
        return None;
    };
    let unix_ms = TimedId::parse_in_any_case(uuid)?.unix_ms;
    digits.iter().all(u8::is_ascii_digit).then_some((unix_ms, true))
}

/// Returns whether `request_id` is remembered permanently.
pub fn is_permanent_id(request_id: &[u8]) -> bool {
    // The first test accepts every generated ID without a copy.
    TimedId::parse(request_id).is_none_or(|id| id.get_expiry_s().is_none())
        && get_request_expiry_s(request_id).is_none()
}

/// Returns the UUID of an ID that is a hyphenated UUID of any version, alone or followed by `/` and a suffix.
fn find_uuid_text(request_id: &[u8]) -> Option<&[u8]> {
    let (text, suffix) = request_id.split_at_checked(Hyphenated::LENGTH)?;
    (matches!(suffix, [] | [b'/', ..]) && Uuid::try_parse_ascii(text).is_ok()).then_some(text)
}

/// Returns `request_id` with its UUID in lower case and in upper case, if it has one.
pub(crate) fn find_case_variants(request_id: &[u8]) -> Option<[Scratch; 2]> {
    let uuid_size = find_uuid_text(request_id)?.len();
    Some([<[u8]>::make_ascii_lowercase, <[u8]>::make_ascii_uppercase].map(|convert_case| {
        let mut variant = Scratch::from_slice(request_id);
        convert_case(&mut variant[..uuid_size]);
        variant
    }))
}

/// Returns `request_id` with its UUID in lower case, the form in which cluster version 2 stores it.
pub fn normalize_request_id(request_id: &Bytes) -> Bytes {
    match find_uuid_text(request_id) {
        Some(text) if text.iter().any(u8::is_ascii_uppercase) => {
            [&text.to_ascii_lowercase(), &request_id[text.len()..]].concat().into()
        }
        _ => request_id.clone(),
    }
}

/// A request ID with an embedded time.
pub(crate) struct TimedId {
    pub unix_ms: u64,
    random_bytes: [u8; 10],
    lifetime_s: u32,
    flags: u8,
}

impl TimedId {
    pub fn parse(request_id: &[u8]) -> Option<Self> {
        let (text, suffix) = request_id.split_first_chunk::<{ Hyphenated::LENGTH }>()?;
        let uuid = Uuid::try_parse_ascii(text).ok()?;
        let (has_lowercase, has_uppercase) = text.iter().fold((false, false), |seen, byte| {
            (seen.0 | byte.is_ascii_lowercase(), seen.1 | byte.is_ascii_uppercase())
        });
        let is_version_7 = uuid.get_version_num() == 7 && uuid.get_variant() == Variant::RFC4122;
        if !is_version_7 || (has_lowercase && has_uppercase) {
            return None;
        }
        let lifetime_s = match suffix {
            [] => DEFAULT_LIFETIME_S,
            [b'/', digits @ ..] => crate::parse_counter(digits)?.try_into().ok()?,
            _ => return None,
        };
        Some(Self {
            unix_ms: (uuid.as_u128() >> 80) as u64,
            random_bytes: *uuid.as_bytes().last_chunk()?,
            lifetime_s,
            flags: select_flag(has_uppercase, UPPERCASE_FLAG)
                | select_flag(!suffix.is_empty(), SUFFIX_FLAG),
        })
    }

    fn parse_in_any_case(request_id: &[u8]) -> Option<Self> {
        Self::parse(request_id).or_else(|| Self::parse(&find_case_variants(request_id)?[0]))
    }

    fn get_expiry_s(&self) -> Option<u32> {
        let expiry_s = u32::try_from(self.unix_ms / 1000 + u64::from(self.lifetime_s)).ok()?;
        (expiry_s != NO_EXPIRY).then_some(expiry_s)
    }

    fn read(reader: &mut Reader, expiry_s: u32) -> Option<Self> {
        let fraction = u16::from_be_bytes(reader.read_array()?);
        let random_bytes = reader.read_array()?;
        let lifetime_s = u32::try_from(reader.read_varint()?).ok()?;
        let unix_s = u64::from(expiry_s.checked_sub(lifetime_s)?);
        let unix_ms = unix_s * 1000 + u64::from(fraction >> 2);
        Some(Self { unix_ms, random_bytes, lifetime_s, flags: fraction as u8 & 3 })
    }

    fn format_text(&self) -> Vec<u8> {
        let uuid =
            Builder::from_unix_timestamp_millis(self.unix_ms, &self.random_bytes).into_uuid();
        let mut text = vec![0; Hyphenated::LENGTH];
        if self.flags & UPPERCASE_FLAG == 0 {
            uuid.hyphenated().encode_lower(&mut text);
        } else {
            uuid.hyphenated().encode_upper(&mut text);
        }
        if self.flags & SUFFIX_FLAG != 0 {
            write!(text, "/{}", self.lifetime_s).expect("a write to a Vec cannot fail");
        }
        text
    }
}

/// The binary form of a request ID.
#[derive(Clone, Copy)]
pub(crate) struct EncodedId<'a> {
    pub expiry_s: u32,
    pub bytes: &'a [u8],
}

impl<'a> EncodedId<'a> {
    /// Writes the binary form of the text `request_id`.
    pub fn write(request_id: &[u8], output: &mut impl Writer) {
        match TimedId::parse(request_id).and_then(|id| Some((id.get_expiry_s()?, id))) {
            Some((expiry_s, id)) => {
                let fraction = ((id.unix_ms % 1000) as u16) << 2 | u16::from(id.flags);
                output.write_slice(&expiry_s.to_be_bytes());
                output.write_slice(&fraction.to_be_bytes());
                output.write_slice(&id.random_bytes);
                output.write_varint(id.lifetime_s.into());
            }
            None => {
                output.write_slice(&NO_EXPIRY.to_be_bytes());
                output.write_sized(request_id);
            }
        }
    }

    pub fn read(reader: &mut Reader<'a>) -> Option<Self> {
        let input = reader.0;
        let expiry_s = u32::from_be_bytes(reader.read_array()?);
        if expiry_s != NO_EXPIRY {
            TimedId::read(reader, expiry_s)?;
        } else if reader.read_sized()?.len() > crate::MAX_REQUEST_ID_SIZE {
            return None;
        }
        Some(Self { expiry_s, bytes: &input[..input.len() - reader.0.len()] })
    }

    /// Returns the Unix second that is embedded in an ID that expires.
    pub fn get_created_s(self) -> u32 {
        let id = TimedId::read(&mut Reader(&self.bytes[size_of::<u32>()..]), self.expiry_s);
        (id.expect("EncodedId::read validated the bytes").unix_ms / 1000) as u32
    }

    /// Returns whether an ID that expires lives for longer than the default lifetime.
    pub fn has_long_lifetime(self) -> bool {
        self.expiry_s - self.get_created_s() > DEFAULT_LIFETIME_S
    }

    /// Returns whether the ID is a UUID with an upper-case letter.
    #[inline]
    pub fn has_uppercase_uuid(self) -> bool {
        let rest = &self.bytes[size_of::<u32>()..];
        match self.expiry_s {
            NO_EXPIRY => (Reader(rest).read_sized().and_then(find_uuid_text))
                .is_some_and(|text| text.iter().any(u8::is_ascii_uppercase)),
            _ => rest[1] & UPPERCASE_FLAG != 0,
        }
    }

    /// Returns the binary form with a UUID in lower case, which is the same for every spelling of the ID.
    pub fn copy_in_lowercase(self) -> IdBytes {
        if !self.has_uppercase_uuid() {
            return IdBytes::from_slice(self.bytes);
        }
        let mut bytes = Vec::new();
        Self::write(&normalize_request_id(&self.format_text()), &mut bytes);
        bytes.into()
    }

    /// Returns the ID as the client sent it.
    pub fn format_text(self) -> Bytes {
        let mut reader = Reader(&self.bytes[size_of::<u32>()..]);
        let text = match self.expiry_s {
            NO_EXPIRY => reader.read_sized().map(<[u8]>::to_vec),
            expiry_s => TimedId::read(&mut reader, expiry_s).map(|id| id.format_text()),
        };
        text.expect("EncodedId::read validated the bytes").into()
    }
}
