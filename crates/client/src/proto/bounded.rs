//! The request messages with a list, whose decoded size is bounded like that of a [`RequestBatch`](super::RequestBatch).

use bytes::{Buf, BufMut, Bytes};
use epochkv_kv::MAX_TRANSACTION_OPERATION_COUNT;
use prost::{
    DecodeError, Message,
    encoding::{DecodeContext, WireType, skip_field},
};

use super::{HoldLeg, TransactionOperation};

const LIST_FIELD: u32 = 2;

/// The message `TransactionRequest`.
pub type TransactionRequest = Bounded<TransactionFields>;
/// The message `CreateHold`.
pub type CreateHold = Bounded<CreateHoldFields>;

/// The fields of a [`TransactionRequest`].
#[derive(Clone, PartialEq, Message)]
pub struct TransactionFields {
    /// The ID that makes a retry take effect at most once.
    #[prost(bytes = "bytes", tag = "1")]
    pub request_id: Bytes,
    /// The operations.
    #[prost(message, repeated, tag = "2")]
    pub operations: Vec<TransactionOperation>,
    /// Whether each result is exact.
    #[prost(bool, tag = "3")]
    pub returns_values: bool,
}

/// The fields of a [`CreateHold`].
#[derive(Clone, PartialEq, Message)]
pub struct CreateHoldFields {
    /// The time after which the units return.
    #[prost(uint64, tag = "1")]
    pub ttl_ms: u64,
    /// The units.
    #[prost(message, repeated, tag = "2")]
    pub legs: Vec<HoldLeg>,
}

/// A message whose field 2 is a list. Decoding keeps [`MAX_TRANSACTION_OPERATION_COUNT`] elements, and counts the others.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bounded<Fields> {
    /// The message.
    pub fields: Fields,
    /// The count of the elements that decoding has met, kept or not.
    pub list_length: usize,
}

impl<Fields> From<Fields> for Bounded<Fields> {
    fn from(fields: Fields) -> Self {
        Self { fields, list_length: 0 }
    }
}

impl<Fields: Message + Default> Message for Bounded<Fields> {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        self.fields.encode_raw(buffer);
    }

    fn merge_field(
        &mut self,
        field: u32,
        wire_type: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        self.list_length += usize::from(field == LIST_FIELD);
        match field == LIST_FIELD && self.list_length > MAX_TRANSACTION_OPERATION_COUNT {
            true => skip_field(wire_type, field, buffer, context),
            false => self.fields.merge_field(field, wire_type, buffer, context),
        }
    }

    fn encoded_len(&self) -> usize {
        self.fields.encoded_len()
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}
