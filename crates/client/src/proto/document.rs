//! The protobuf messages that hold the JSON of a type of `epochkv_api`.

use std::marker::PhantomData;

use serde::{Serialize, de::DeserializeOwned};

use crate::Refusal;

/// The JSON of a `T`. The generated client and server name `T`, so they cannot disagree about a call's messages.
///
/// Encoding and decoding are explicit, so that a large document can be processed on another thread.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Document<T> {
    /// The JSON.
    pub text: String,
    content: PhantomData<fn() -> T>,
}

impl<T> Document<T> {
    /// Wraps `text` without checking it.
    pub fn from_text(text: String) -> Self {
        Self { text, content: PhantomData }
    }
}

impl<T: Serialize + DeserializeOwned> Document<T> {
    /// Serializes `value`.
    pub fn from_value(value: &T) -> Self {
        Self::from_text(encode_json(value))
    }

    /// Parses the JSON.
    pub fn parse_value(&self) -> Result<T, Refusal> {
        decode_json(&self.text)
    }
}

impl<T> Default for Document<T> {
    fn default() -> Self {
        Self::from_text(String::new())
    }
}

/// The encoding is that of `google.protobuf.StringValue`: one string in field 1.
impl<T> prost::Message for Document<T> {
    fn encode_raw(&self, buffer: &mut impl bytes::BufMut) {
        self.text.encode_raw(buffer);
    }

    fn merge_field(
        &mut self,
        field: u32,
        wire_type: prost::encoding::WireType,
        buffer: &mut impl bytes::Buf,
        context: prost::encoding::DecodeContext,
    ) -> Result<(), prost::DecodeError> {
        self.text.merge_field(field, wire_type, buffer, context)
    }

    fn encoded_len(&self) -> usize {
        self.text.encoded_len()
    }

    fn clear(&mut self) {
        self.text.clear();
    }
}

/// Serializes a value of the admin service.
pub fn encode_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("admin types have string map keys")
}

/// Like [`decode_json`], for a field that is unset if it is empty.
pub fn decode_optional_json<T: DeserializeOwned>(text: &str) -> Result<Option<T>, Refusal> {
    (!text.is_empty()).then(|| decode_json(text)).transpose()
}

/// Parses a value of the admin service.
pub fn decode_json<T: DeserializeOwned>(text: &str) -> Result<T, Refusal> {
    serde_json::from_str(text).map_err(|error| {
        Refusal::invalid(format!("JSON is not a valid {}: {error}", std::any::type_name::<T>()))
    })
}
