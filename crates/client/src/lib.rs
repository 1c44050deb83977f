//! The protobuf contract and the Rust client.
//!
//! [`Client`] reads and writes keys, [`AdminClient`] operates a cluster, and [`NodeClient`] calls
//! one node. All need a Tokio runtime.
//!
//! ```no_run
//! use epochkv_client::{Client, ClientOptions, WriteStatus};
//!
//! # async fn book() -> Result<(), epochkv_client::Error> {
//! let client = Client::connect(ClientOptions::new(["127.0.0.1:7000"])).await?;
//! client.put("voyage/17", "500").await?;
//! let request_id = client.create_request_id(60);
//! let result = client.reserve("voyage/17", 2).with_request_id(request_id).await?;
//! assert_eq!((result.status, result.counter), (WriteStatus::Applied, Some(498)));
//! # Ok(())
//! # }
//! ```

mod admin;
mod builders;
mod client;
mod cluster_file;
mod cluster_identity;
mod diagnosis;
mod dispatcher;
mod error;
mod node_client;
mod options;
mod procedures;
pub mod proto;
mod read_shedder;
mod request;
mod request_clock;
mod scan;
mod socket_monitor;
mod transport;
mod watch;

pub use admin::AdminClient;
pub use builders::{HoldBuilder, RequestBuilder, TransactionBuilder, WriteBuilder, convert_to_ms};
pub use client::Client;
pub use cluster_file::{ClusterFile, ClusterNode};
pub use diagnosis::{
    Diagnosis, RangeHealth, ReplicaObservation, describe_ranges, find_blocked_drains,
    find_unverified_disks,
};
pub use epochkv_api::{RecentLatency, WatchTarget};
pub use epochkv_kv::{
    Command, Condition, Deadline, Expiry, ExpiryCondition, Hold, HoldAction, HoldLeg, HoldRequest,
    HoldResult, Lifetime, LifetimeOperation, Operation, OperationResult, ReadResult, Scan,
    ScanEntry, ScanPage, Transaction, TransactionOperation, TransactionResult, TransactionStatus,
    WriteResult, WriteStatus,
};
pub use error::{Error, Refusal, RefusalReason};
pub use node_client::{BackupStream, CopyQuery, NodeClient};
pub use options::{ClientOptions, TlsOptions, Token, parse_endpoint};
pub use procedures::{
    NodeReport, RangeReport, Survey, Verification, VerificationFailure, WaitOptions,
};
pub use proto::{FaultRules, ProcessUsage, WatchEvent};
pub use read_shedder::ReadShedder;
pub use request::{
    Completion, CompletionReceiver, CompletionSink, Reply, Request, Submission,
    create_completion_channel, create_request_id, get_unix_ms,
};
pub use watch::{Watch, WatchUpdate};
