//! The `RequestBatch` message, with a bound on its decoded size.

use bytes::{Buf, BufMut};
use prost::{
    DecodeError, Message,
    encoding::{DecodeContext, WireType, message, skip_field},
};

use super::{HoldRequest, Request, hold_request::Action, request::Operation};

const REQUESTS_FIELD: u32 = 1;

/// Requests of the `Execute` stream.
///
/// An empty request takes 2 bytes on the wire and over 100 in memory, so the generated decoder
/// would turn one message of 8 MiB into hundreds of MiB before any limit could be checked.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RequestBatch {
    /// The requests.
    pub requests: Vec<Request>,
    /// The count of requests beyond [`Self::MAX_DECODED_LENGTH`], which decoding has discarded.
    pub skipped_count: usize,
    /// The sum of [`Request::get_element_count`] over the decoded requests.
    pub element_count: usize,
}

impl RequestBatch {
    /// The count of requests and their elements from which decoding keeps no further request.
    pub const MAX_DECODED_LENGTH: usize = 65_536;
}

impl Operation {
    /// Returns the count of a transaction's operations, or of a new hold's legs.
    pub fn get_element_count(&self) -> usize {
        match self {
            Self::Transaction(transaction) => transaction.fields.operations.len(),
            Self::Hold(HoldRequest { action: Some(Action::Create(hold)), .. }) => {
                hold.fields.legs.len()
            }
            _ => 0,
        }
    }
}

impl Request {
    /// See [`Operation::get_element_count`].
    pub fn get_element_count(&self) -> usize {
        self.operation.as_ref().map_or(0, Operation::get_element_count)
    }
}

impl From<Vec<Request>> for RequestBatch {
    fn from(requests: Vec<Request>) -> Self {
        Self { requests, ..Self::default() }
    }
}

impl Message for RequestBatch {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        message::encode_repeated(REQUESTS_FIELD, &self.requests, buffer);
    }

    fn merge_field(
        &mut self,
        field: u32,
        wire_type: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        if field == REQUESTS_FIELD
            && self.requests.len() + self.element_count < Self::MAX_DECODED_LENGTH
        {
            message::merge_repeated(wire_type, &mut self.requests, buffer, context)?;
            self.element_count += self.requests.last().map_or(0, Request::get_element_count);
            return Ok(());
        }
        self.skipped_count += usize::from(field == REQUESTS_FIELD);
        skip_field(wire_type, field, buffer, context)
    }

    fn encoded_len(&self) -> usize {
        message::encoded_len_repeated(REQUESTS_FIELD, &self.requests)
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoding_counts_the_requests_beyond_the_limit() {
        let requests =
            vec![Request { tag: 7, operation: None }; RequestBatch::MAX_DECODED_LENGTH + 3];
        let encoded = RequestBatch::from(requests.clone()).encode_to_vec();
        let decoded = RequestBatch::decode(&encoded[..]).unwrap();
        assert_eq!(decoded.requests, requests[3..]);
        assert_eq!(decoded.skipped_count, 3);
    }

    #[test]
    fn decoding_bounds_the_operations_of_a_transaction_and_of_a_batch() {
        let operations = vec![Default::default(); 1_000];
        let fields = crate::proto::TransactionFields { operations, ..Default::default() };
        let request = Request { tag: 7, operation: Some(Operation::Transaction(fields.into())) };
        let encoded = RequestBatch::from(vec![request; 600]).encode_to_vec();
        let decoded = RequestBatch::decode(&encoded[..]).unwrap();
        assert_eq!((decoded.requests.len(), decoded.skipped_count), (509, 91));
        let Some(Operation::Transaction(first)) = &decoded.requests[0].operation else { panic!() };
        assert_eq!((first.fields.operations.len(), first.list_length), (128, 1_000));
    }
}
