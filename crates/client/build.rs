//! Generates the gRPC code and the reflection descriptor without `protoc`.

use std::{env, error::Error, fs, path::PathBuf};

use prost::Message;

/// The messages that hold JSON, each with the type of its content.
const DOCUMENTS: [(&str, &str); 7] = [
    ("ConfigQuery", "epochkv_api::ConfigQuery"),
    ("ConfigAnswer", "epochkv_api::ConfigAnswer"),
    ("OperatorCommand", "epochkv_api::OperatorCommand"),
    ("NodeStatus", "epochkv_api::NodeStatus"),
    ("ReplicaStatuses", "Vec<epochkv_api::ReplicaStatus>"),
    ("RecentLatency", "epochkv_api::RecentLatency"),
    ("Genesis", "epochkv_api::Genesis"),
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-changed=proto");
    let descriptors = protox::compile(["epochkv/v1/epochkv.proto"], ["proto"])?;
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(output_directory.join("descriptors.bin"), descriptors.encode_to_vec())?;
    let mut builder = tonic_prost_build::configure()
        .bytes(".")
        .btree_map(".")
        .extern_path(".epochkv.v1.RequestBatch", "crate::proto::RequestBatch")
        .extern_path(".epochkv.v1.TransactionRequest", "crate::proto::TransactionRequest")
        .extern_path(".epochkv.v1.CreateHold", "crate::proto::CreateHold")
        // These would enlarge every single-key request or response.
        .boxed(".epochkv.v1.Request.operation.put_expiring")
        .boxed(".epochkv.v1.TransactionOperation.kind.put_expiring")
        .boxed(".epochkv.v1.WriteResponse.transaction");
    for (message, content) in DOCUMENTS {
        let document = format!("crate::proto::Document<{content}>");
        builder = builder.extern_path(format!(".epochkv.v1.{message}"), document);
    }
    builder.compile_fds(descriptors)?;
    Ok(())
}
