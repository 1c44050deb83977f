//! The unsent responses of an `Execute` stream, encoded as they arrive.

use std::collections::VecDeque;

use epochkv_client::proto;
use prost::encoding::message;

use super::request_body::PREFIX_SIZE;

/// The number of `ResponseBatch.responses`.
const RESPONSES_FIELD: u32 = 1;
/// The size above which no further response joins a batch. Together with the largest response it stays below the 4 MiB
/// that gRPC clients accept by default.
const TARGET_BATCH_BYTES: usize = 512 << 10;

/// An encoded `ResponseBatch`, after room for its gRPC prefix.
struct Batch {
    bytes: Vec<u8>,
    response_count: usize,
}

/// A queue of gRPC messages. Only the last one still takes responses.
#[derive(Default)]
pub struct ResponseBatches {
    batches: VecDeque<Batch>,
    allocated_bytes: usize,
}

impl ResponseBatches {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.allocated_bytes
    }

    /// Adds `response`. If the batch must grow, it also gets room for `later_bytes` of further responses.
    pub fn push_response(&mut self, response: &proto::Response, later_bytes: usize) {
        let has_room = |batch: &Batch| {
            batch.response_count < proto::MAX_BATCH_LENGTH && batch.bytes.len() < TARGET_BATCH_BYTES
        };
        if !self.batches.back().is_some_and(has_room) {
            self.batches.push_back(Batch { bytes: Vec::new(), response_count: 0 });
        }
        let Batch { bytes, response_count } = self.batches.back_mut().expect("a batch has room");
        let start = bytes.len().max(PREFIX_SIZE);
        let end = start + message::encoded_len(RESPONSES_FIELD, response);
        if end > bytes.capacity() {
            // Doubling keeps the copies linear in the size. Beyond the target it would only waste memory.
            let capacity = (end + later_bytes).max(2 * start).min(TARGET_BATCH_BYTES).max(end);
            self.allocated_bytes -= bytes.capacity();
            bytes.reserve_exact(capacity - bytes.len());
            self.allocated_bytes += bytes.capacity();
        }
        bytes.resize(start, 0);
        message::encode(RESPONSES_FIELD, response, bytes);
        *response_count += 1;
    }

    /// Removes the first message, and returns it with the count of its responses.
    pub fn pop_message(&mut self) -> Option<(Vec<u8>, usize)> {
        let Batch { mut bytes, response_count } = self.batches.pop_front()?;
        self.allocated_bytes -= bytes.capacity();
        let size = (bytes.len() - PREFIX_SIZE) as u32;
        bytes[1..PREFIX_SIZE].copy_from_slice(&size.to_be_bytes());
        Some((bytes, response_count))
    }
}

#[cfg(test)]
mod tests {
    use epochkv_client::proto::response::Outcome;
    use prost::Message;

    use super::*;

    #[test]
    fn messages_are_the_encoded_batches_within_both_limits() {
        for (id_size, expected_counts) in
            [(0, [proto::MAX_BATCH_LENGTH, 1]), (TARGET_BATCH_BYTES / 2, [2, 1])]
        {
            let outcome =
                Outcome::Unknown(proto::UnknownOutcome { request_id: vec![7; id_size].into() });
            let response = proto::Response { tag: 9, outcome: Some(outcome) };
            let mut batches = ResponseBatches::default();
            (0..expected_counts.iter().sum())
                .for_each(|_: usize| batches.push_response(&response, 100));
            for count in expected_counts {
                let body = proto::ResponseBatch { responses: vec![response.clone(); count] }
                    .encode_to_vec();
                let expected = [&[0], &(body.len() as u32).to_be_bytes()[..], &body].concat();
                assert!(batches.get_allocated_bytes() >= expected.len());
                assert!(batches.pop_message() == Some((expected, count)));
            }
            assert!(batches.is_empty());
            assert_eq!(batches.get_allocated_bytes(), 0);
        }
    }
}
