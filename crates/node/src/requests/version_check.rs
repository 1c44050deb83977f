//! Refuses a client's request for its cluster version only after a linearizable read of its key.
//!
//! This node may have missed the rise of the version, and an earlier attempt with the same request ID may have executed
//! through another node. Clients do not retry [`Refusal::Invalid`], so they would take that write for failed. The read
//! observes such an attempt, and each frame on its path carries the version, which this node adopts before it answers.

use epochkv_kv::Scan;

use super::routing::find_routing_key;
use super::submission::validate_request;
use crate::context::NodeContext;
use crate::format::VersionedContent;
use crate::{ClusterVersion, Refusal, Request, Response};

/// The read that replaces a request whose `min_version` is above this node's cluster version.
#[derive(Debug)]
pub(crate) struct VersionCheck {
    pub(super) read: Request,
    pub(super) min_version: ClusterVersion,
}

impl VersionCheck {
    /// Returns `None` if this node's cluster version supports `request`, or if `request` is invalid or has no key.
    pub fn from_request(request: &Request, context: &NodeContext) -> Option<Self> {
        let min_version = request.get_min_version();
        if min_version <= context.get_cluster_version() || validate_request(request).is_err() {
            return None;
        }
        let key = find_routing_key(request)?;
        // Unlike a get, a scan can omit the value, and accepts the empty key of a command on the first range.
        let (start, end) = (key.to_vec().into(), Some([key, &[0]].concat().into()));
        let read = Request::Scan(Scan { start, end, limit: 1, omits_values: true });
        Some(Self { read, min_version })
    }
}

/// Converts the `response` to [`VersionCheck::read`] into the refusal of the replaced request. Clients retry every refusal
/// here except the one that the read has confirmed.
pub(super) fn convert_read_response(
    response: Response,
    min_version: ClusterVersion,
    context: &NodeContext,
) -> Response {
    Response::Refused(match response {
        Response::Scan(_) => {
            check_min_version(min_version, context).err().unwrap_or(Refusal::Unavailable)
        }
        Response::Refused(refusal @ (Refusal::Overloaded | Refusal::Uninitialized)) => refusal,
        _ => Refusal::Unavailable,
    })
}

/// Refuses a request whose `min_version` is above this node's cluster version.
pub(super) fn check_min_version(
    min_version: ClusterVersion,
    context: &NodeContext,
) -> Result<(), Refusal> {
    let version = context.get_cluster_version();
    if min_version > version {
        return Err(Refusal::Invalid(format!(
            "the request needs cluster version {min_version}, and the cluster has version {version}; upgrade every node"
        )));
    }
    Ok(())
}
