//! Lets a script under `ONCE` take effect at most once, although it may need several commits.
//!
//! A conflict aborts a commit, and the request record of that abort uses up its ID. So the commits form a chain: the first
//! has the client's ID, and each later one has an ID that is derived from the previous one. A commit is submitted only
//! after the previous one is known to have aborted, and each ID executes at most once. So at most one commit applies.
//! A retry, through any node, walks the same chain, and finds the reply in the record of the applied commit.

use bytes::Bytes;
use epochkv_kv::{
    LifetimeOperation, MAX_VALUE_SIZE, Operation, RECEIPT_PREFIX, WriteResult,
    get_request_expiry_s, normalize_request_id,
};

use super::cache::compute_sha1_text;
use super::command::ScriptCall;
use super::keyspace::require_size;
use super::values::ScriptReply;
use crate::arguments::CommandError;

/// The characters of a UUID that hold only random bits in version 7.
const RANDOM_RANGE: std::ops::Range<usize> = 24..36;

/// Returns the ID of the commit that follows the aborted one with `request_id`. Both expire at the same time, or never.
pub fn derive_next_id(request_id: &Bytes) -> Bytes {
    let mut next_id = normalize_request_id(request_id).to_vec();
    let hash = compute_sha1_text(&next_id);
    if get_request_expiry_s(request_id).is_none() {
        return format!("script/{hash}").into();
    }
    next_id[RANDOM_RANGE].copy_from_slice(&hash.as_bytes()[..RANDOM_RANGE.len()]);
    next_id.into()
}

/// Returns the reply in `result`, which is that of the first operation of a commit.
pub fn find_stored_reply(result: &WriteResult) -> Option<ScriptReply> {
    postcard::from_bytes(result.find_receipt()?).ok()
}

/// What a commit under `ONCE` stores in its request records.
pub struct Receipt {
    call_hash: u64,
    bytes: Bytes,
}

impl Receipt {
    /// Returns the receipt of `call`, or an error if `reply` is too large to store.
    pub fn new(call: &ScriptCall, reply: &ScriptReply) -> Result<Self, CommandError> {
        let bytes = postcard::to_extend(reply, RECEIPT_PREFIX.to_vec());
        let bytes = Bytes::from(bytes.expect("encoding to a Vec cannot fail"));
        require_size("stored_reply_size", bytes.len(), MAX_VALUE_SIZE)?;
        let identity = (&call.script.hash, call.declared_key_count, &call.arguments);
        let identity = postcard::to_stdvec(&identity).expect("encoding to a Vec cannot fail");
        let call_hash = u64::from_str_radix(&compute_sha1_text(&identity)[..16], 16);
        Ok(Self { call_hash: call_hash.expect("the hash is hexadecimal"), bytes })
    }

    /// Returns the first operation on the key at `key_index`. Only the first key stores the reply.
    pub fn create_operation(&self, key_index: usize) -> Operation {
        let size = if key_index == 0 { self.bytes.len() } else { RECEIPT_PREFIX.len() };
        let receipt = self.bytes.slice(..size);
        LifetimeOperation::StoreReceipt { call_hash: self.call_hash, receipt }.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derived_id_keeps_the_expiry_and_ignores_the_case_of_a_uuid() {
        let expiring_id = "019a5c3e-8f21-7b64-9d0a-4c1e7f52b8a3/86400";
        let permanent_id = "019a5c3e-8f21-4b64-9d0a-4c1e7f52b8a3";
        for request_id in [expiring_id, permanent_id] {
            let next_id = derive_next_id(&request_id.into());
            assert_ne!(next_id, request_id);
            assert_eq!(next_id, derive_next_id(&request_id.to_ascii_uppercase().into()));
            assert_eq!(get_request_expiry_s(&next_id), get_request_expiry_s(request_id.as_bytes()));
        }
    }
}
