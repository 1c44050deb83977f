//! Decides whether a call may proceed: its token, its cluster and the node's shutdown.

use std::sync::Arc;

use epochkv_client::proto::{CLUSTER_ID_METADATA_KEY, CLUSTER_NAME_METADATA_KEY};
use epochkv_client::{Refusal, RefusalReason};
use epochkv_frontend::FrontendContext;
use epochkv_platform::{Grant, Role};
use tokio_util::sync::CancellationToken;
use tonic::metadata::MetadataMap;

/// The node's context, with the checks that precede every call.
#[derive(Clone)]
pub struct Gate {
    pub context: Arc<FrontendContext>,
}

impl Gate {
    pub fn new(context: FrontendContext) -> Self {
        Self { context: Arc::new(context) }
    }

    /// Admits a call that can reveal or affect any key: the caller needs the role `required`, and a token without prefixes.
    pub async fn admit_call(&self, metadata: &MetadataMap, required: Role) -> Result<(), Refusal> {
        let grant = self.admit_key_call(metadata).await?;
        grant.require_role(required)?;
        Ok(grant.require_all_keys()?)
    }

    /// Returns the caller's grant if the caller expects this cluster. The call must check its keys against that grant.
    pub async fn admit_key_call(&self, metadata: &MetadataMap) -> Result<Grant, Refusal> {
        // The cluster comes first: a client skips a node of another cluster, but a refused token is final.
        let grant = self.authenticate(metadata);
        if let Some(expected) = metadata.get(CLUSTER_ID_METADATA_KEY) {
            let actual = self.context.node.get_cluster_id().await;
            let actual = actual.ok_or(epochkv_node::Refusal::Uninitialized)?.to_string();
            if *expected != actual {
                let message = match grant {
                    Ok(_) => format!("the node's cluster_id is {actual}, not {expected:?}"),
                    Err(_) => format!("the node's cluster_id is not {expected:?}"),
                };
                return Err(Refusal::new(RefusalReason::Uninitialized, message));
            }
        }
        // A copy of a cluster has the original's ID, and its directory lists the original's addresses.
        if let Some(expected) = metadata.get_bin(CLUSTER_NAME_METADATA_KEY) {
            let (expected, actual) =
                (expected.to_bytes().unwrap_or_default(), &self.context.cluster_name);
            if expected != actual.as_bytes() {
                let expected = String::from_utf8_lossy(&expected);
                let message = match (&grant, self.context.node.get_cluster_id().await) {
                    (Ok(_), Some(id)) => format!(
                        "the node's cluster_name is {actual:?}, not {expected:?}; its cluster_id is {id}"
                    ),
                    (Ok(_), None) => {
                        format!("the node's cluster_name is {actual:?}, not {expected:?}")
                    }
                    (Err(_), _) => format!("the node's cluster_name is not {expected:?}"),
                };
                return Err(Refusal::new(RefusalReason::Uninitialized, message));
            }
        }
        grant
    }

    /// Returns the grant of the bearer token in `metadata`.
    pub fn authenticate(&self, metadata: &MetadataMap) -> Result<Grant, Refusal> {
        Ok(self.context.authenticator.authenticate(find_token(metadata))?)
    }

    /// Refuses a stream's new requests from the start of the shutdown, so that its client moves to another node.
    pub fn check_serving(&self) -> Result<(), Refusal> {
        refuse_if_cancelled(&self.context.shutdown)
    }

    /// Refuses new unary data calls once the listener has closed, so that the exit leaves no outcome unknown.
    pub fn check_serving_calls(&self) -> Result<(), Refusal> {
        refuse_if_cancelled(&self.context.handover_end)
    }
}

fn refuse_if_cancelled(token: &CancellationToken) -> Result<(), Refusal> {
    if token.is_cancelled() {
        return Err(Refusal::new(RefusalReason::ShuttingDown, "the node is shutting down"));
    }
    Ok(())
}

/// Returns the bearer token in `metadata`.
pub fn find_token(metadata: &MetadataMap) -> Option<&[u8]> {
    parse_bearer_token(metadata.get("authorization")?.as_bytes())
}

/// Returns the token of an `authorization` header with the `Bearer` scheme.
pub fn parse_bearer_token(header: &[u8]) -> Option<&[u8]> {
    let (scheme, token) = header.split_at_checked("Bearer ".len())?;
    scheme.eq_ignore_ascii_case(b"Bearer ").then_some(token)
}
