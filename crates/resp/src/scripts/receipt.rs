//! Lets a script under `ONCE` take effect at most once, although it may need several commits.
//!
//! Every commit has the client's ID. One that meets a conflict leaves no request record, so the only record is that of the
//! commit that applies. It holds the reply, which a retry through any node gets.
//! Below cluster version 6 the commits form a [chain](super::chain).

use bytes::Bytes;
use epochkv_kv::{MAX_VALUE_SIZE, ReceiptKind, WriteResult};

use super::cache::compute_sha1_text;
use super::command::ScriptCall;
use super::keyspace::require_size;
use super::values::ScriptReply;
use crate::arguments::CommandError;

/// Returns the reply in `result`, which is that of the first operation of a commit.
pub fn find_stored_reply(result: &WriteResult) -> Option<ScriptReply> {
    postcard::from_bytes(result.find_receipt()?.1).ok()
}

/// What a commit under `ONCE` stores in its request records. The default value is for any other commit.
#[derive(Default)]
pub struct Receipt {
    pub call_hash: u64,
    bytes: Bytes,
    prefix: Bytes,
}

impl Receipt {
    /// Returns the receipt of `call`, or an error if `reply` is too large to store.
    pub fn new(
        call: &ScriptCall,
        kind: ReceiptKind,
        reply: &ScriptReply,
    ) -> Result<Self, CommandError> {
        let prefix = Bytes::from_static(kind.get_prefix());
        let bytes = postcard::to_extend(reply, prefix.to_vec());
        let bytes = Bytes::from(bytes.expect("encoding to a Vec cannot fail"));
        require_size("stored_reply_size", bytes.len(), MAX_VALUE_SIZE)?;
        let identity = (&call.script.hash, call.declared_key_count, &call.arguments);
        let identity = postcard::to_stdvec(&identity).expect("encoding to a Vec cannot fail");
        let call_hash = u64::from_str_radix(&compute_sha1_text(&identity)[..16], 16);
        Ok(Self { call_hash: call_hash.expect("the hash is hexadecimal"), bytes, prefix })
    }

    /// Returns what the key at `key_index` stores. Only the first key stores the reply.
    pub fn get_bytes(&self, key_index: usize) -> Bytes {
        if key_index == 0 { self.bytes.clone() } else { self.prefix.clone() }
    }
}
