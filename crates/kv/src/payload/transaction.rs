//! The encoding of a part.
//!
//! ```text
//! key | request ID | PART and flags | attempt, if any | fingerprint (u64) | size | other keys | steps
//! ```
//!
//! The steps of a part have no request IDs, and their flag is `is_required`.

use smallvec::SmallVec;

use super::steps::{encode_steps, read_steps};
use super::{
    Change, KIND_MASK, OperationView, PART, encode_header, read_operation, read_reservation,
};
use crate::codec::{Reader, Writer, select_flag};
use crate::request_id::EncodedId;
use crate::{Attempt, EncodedKeys, LifetimeOperation, Part};

const ATTEMPT_FLAG: u8 = 0x10;
const RETURNS_VALUES_FLAG: u8 = 0x20;
const READ_PART_FLAG: u8 = 0x40;

/// Appends the payload of `part` to `output`.
pub fn encode_part(part: &Part, output: &mut Vec<u8>) {
    encode_header(&part.key, &part.request_id, output);
    output.push(
        PART | select_flag(part.attempt.is_some(), ATTEMPT_FLAG)
            | select_flag(part.returns_values, RETURNS_VALUES_FLAG)
            | select_flag(part.request_id.is_empty(), READ_PART_FLAG),
    );
    output.extend(part.attempt.into_iter().flat_map(Attempt::encode));
    output.write_slice(&part.fingerprint.to_le_bytes());
    output.write_sized(part.other_keys.get_bytes());
    encode_steps(
        part.operations.iter().map(|item| (item.is_required, None, &item.operation)),
        output,
    );
}

/// A [`Part`] that borrows from its payload.
pub(crate) struct PartView<'a> {
    pub key: &'a [u8],
    /// `None` for a read part.
    pub id: Option<EncodedId<'a>>,
    pub attempt: Option<Attempt>,
    pub fingerprint: u64,
    pub returns_values: bool,
    /// See [`CommandView::hides_hold`](super::CommandView::hides_hold).
    pub hides_hold: bool,
    pub other_keys: EncodedKeys<'a>,
    pub operations: SmallVec<[PartOperationView<'a>; 1]>,
}

pub(crate) struct PartOperationView<'a> {
    pub change: Change<'a>,
    pub is_required: bool,
}

impl<'a> PartView<'a> {
    /// Reads the part from its operation code on.
    pub(super) fn read(
        key: &'a [u8],
        id: EncodedId<'a>,
        hides_hold: bool,
        mut reader: Reader<'a>,
    ) -> Option<Self> {
        let part = Self::read_header(key, id, hides_hold, &mut reader)?;
        EncodedKeys::from_bytes(part.other_keys.0)?;
        part.read_operations(reader)
    }

    /// Returns the part in `payload`, if it is one, without its operations, and their encoding. `payload` must have been
    /// decoded before, because this does not validate the other keys.
    #[inline]
    pub fn decode_queued_header(payload: &'a [u8]) -> Option<(Self, Reader<'a>)> {
        let mut reader = Reader(payload);
        let (key, id) = (reader.read_sized()?, EncodedId::read(&mut reader)?);
        let hides_hold = read_reservation(&mut reader).is_some();
        reader.0.first().filter(|&tag| tag & KIND_MASK == PART)?;
        Some((Self::read_header(key, id, hides_hold, &mut reader)?, reader))
    }

    #[inline]
    fn read_header(
        key: &'a [u8],
        id: EncodedId<'a>,
        hides_hold: bool,
        reader: &mut Reader<'a>,
    ) -> Option<Self> {
        let known_bits = KIND_MASK | ATTEMPT_FLAG | RETURNS_VALUES_FLAG | READ_PART_FLAG;
        let tag = reader.read_byte().filter(|tag| tag & !known_bits == 0)?;
        let id = (tag & READ_PART_FLAG == 0).then_some(id);
        let attempt = if tag & ATTEMPT_FLAG == 0 { None } else { Some(Attempt::read(reader)?) };
        let fingerprint = u64::from_le_bytes(reader.read_array()?);
        let returns_values = tag & RETURNS_VALUES_FLAG != 0;
        let (other_keys, operations) = (EncodedKeys(reader.read_sized()?), SmallVec::new());
        Some(Self {
            key,
            id,
            attempt,
            fingerprint,
            returns_values,
            hides_hold,
            other_keys,
            operations,
        })
    }

    /// Adds the operations in `reader` to a header.
    #[inline]
    pub fn read_operations(mut self, reader: Reader<'a>) -> Option<Self> {
        read_steps(reader, |is_required, mut body| {
            let OperationView::Change(change) = read_operation(&mut body)? else { return None };
            (body.0.is_empty() && (self.id.is_some() || change.is_read()))
                .then(|| self.operations.push(PartOperationView { change, is_required }))
        })?;
        Some(self)
    }

    /// Returns whether an abort stores a request record; see [`LifetimeOperation::ValidateRead`].
    pub fn records_abort(&self) -> bool {
        !matches!(self.operations.first(), Some(PartOperationView { change: Change::Lifetime(operation), .. })
            if matches!(**operation, LifetimeOperation::ValidateRead { .. }))
    }

    /// Returns the attempt, if the part votes and waits for an outcome.
    pub fn find_voting_attempt(&self) -> Option<Attempt> {
        self.attempt.filter(|_| self.id.is_some())
    }
}
