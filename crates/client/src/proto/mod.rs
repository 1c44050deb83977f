//! The generated gRPC code, its limits, and its conversions from and to the data model.

/// Defines both directions of the mapping between an enum of the data model and its namesake in the contract.
macro_rules! map_enums {
    ($name:ident: $($variant:ident),*; $encode:ident, $find:ident) => {
        pub(super) fn $encode(value: kv::$name) -> proto::$name {
            match value {
                $(kv::$name::$variant => proto::$name::$variant,)*
            }
        }

        fn $find(number: i32) -> Option<kv::$name> {
            match proto::$name::try_from(number) {
                $(Ok(proto::$name::$variant) => Some(kv::$name::$variant),)*
                _ => None,
            }
        }
    };
}

mod batch;
mod bounded;
mod conversions;
mod document;
mod lifetimes;
mod transactions;

#[allow(missing_docs, clippy::all)]
mod generated {
    tonic::include_proto!("epochkv.v1");
}

pub use batch::RequestBatch;
pub use bounded::{Bounded, CreateHold, CreateHoldFields, TransactionFields, TransactionRequest};
pub use document::{Document, decode_json, decode_optional_json, encode_json};
pub use generated::*;

/// The encoded `FileDescriptorSet`, for the reflection service.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// The largest count of requests or responses in a batch that the client or a node sends.
pub const MAX_BATCH_LENGTH: usize = 4096;
/// The page size of a [`ScanRequest`] whose `limit` is 0.
pub const DEFAULT_SCAN_LIMIT: u32 = 1_000;
/// The largest page size of a [`ScanRequest`].
pub const MAX_SCAN_LIMIT: u32 = 10_000;

/// The service of `grpc.health.v1.Health` that serves unless most of the node's peers have fallen silent.
pub const CONNECTIVITY_SERVICE_NAME: &str = "epochkv.v1.Connectivity";

/// The trailer that marks a failed call as refused. Its value is the name of a [`RefusalReason`].
pub const REFUSAL_METADATA_KEY: &str = "epochkv-refusal";
/// The trailer with the request ID of a write whose outcome is unknown.
pub const REQUEST_ID_METADATA_KEY: &str = "epochkv-request-id-bin";
/// The header of a `Configure` call with its [`epochkv_api::CommandTicket`], as JSON.
pub const TICKET_METADATA_KEY: &str = "epochkv-command-ticket";
/// The header with the decimal ID of the cluster that the caller expects.
pub const CLUSTER_ID_METADATA_KEY: &str = "epochkv-cluster-id";
/// The header with the `cluster_name` that the caller expects, in UTF-8.
pub const CLUSTER_NAME_METADATA_KEY: &str = "epochkv-cluster-name-bin";
/// The header of an `Execute` call whose client accepts empty batches while one of its own arrives slowly.
pub const UPLOAD_PROGRESS_METADATA_KEY: &str = "epochkv-upload-progress";
