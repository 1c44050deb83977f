//! The request IDs of a script under `ONCE` that has had conflicts below cluster version 6.
//!
//! There a conflict stores a request record, which uses up the ID. So the commits form a chain: the first has the client's ID,
//! and each later one has an ID that is derived from the previous one. A commit is submitted only after the previous one is
//! known to have aborted, and each ID executes at most once. So at most one commit applies, and a conflict at one link shows
//! that all earlier links are conflicts too. Those records stay after an upgrade, and a chain can have thousands.

use bytes::Bytes;
use epochkv_kv::{Command, get_request_expiry_s, normalize_request_id};
use epochkv_node::{Request, Response, ResultQuery};
use epochkv_runtime::{Awaited, ClientMemory, NodeHandle};
use futures::future::join_all;

use super::cache::compute_sha1_text;

/// One round of reads finds the leading digit, in this base, of the count of further conflicts.
const SEARCH_BASE: usize = 4;
/// The count of digits that one round tries.
const SEARCH_DIGIT_COUNT: u32 = 6;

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

/// Returns whether `response` has the record of a conflict, after which the chain continues.
pub fn is_conflict(response: &Response) -> bool {
    matches!(response, Response::Write(result) if result.is_script_conflict())
}

async fn execute_request(node: &NodeHandle, memory: &ClientMemory, request: Request) -> Response {
    let charge = memory.create_charge(request.get_size(), Awaited::Node);
    node.execute_for(memory, request, charge).await
}

/// Returns the ID that follows the last conflict that reads of `key` find, from the conflict with `request_id` on. The reads
/// cancel no ID, and one that fails only makes the result an earlier link.
pub async fn skip_conflicts(
    node: &NodeHandle,
    memory: &ClientMemory,
    key: &Bytes,
    mut request_id: Bytes,
) -> Bytes {
    let mut end_offset = SEARCH_BASE.pow(SEARCH_DIGIT_COUNT);
    loop {
        let steps = (0..SEARCH_DIGIT_COUNT).map(|exponent| SEARCH_BASE.pow(exponent));
        let offsets = steps.flat_map(|step| (1..SEARCH_BASE).map(move |digit| digit * step));
        let offsets = Vec::from_iter(offsets.take_while(|&offset| offset < end_offset));
        let links = std::iter::successors(Some(request_id.clone()), |id| Some(derive_next_id(id)));
        let links =
            links.take(end_offset).enumerate().filter(|(offset, _)| offsets.contains(offset));
        let reads = links.map(|(offset, id)| async move {
            let query = ResultQuery::from_request_id(key.clone(), id.clone());
            let response = execute_request(node, memory, Request::FindResult(query.into())).await;
            is_conflict(&response).then_some((offset, id))
        });
        let Some((offset, id)) = join_all(reads).await.into_iter().flatten().next_back() else {
            return derive_next_id(&request_id);
        };
        (end_offset, request_id) = (SEARCH_BASE.pow(offset.ilog(SEARCH_BASE)), id);
    }
}

/// Returns the response to a resolve of the end of the chain in which `resolve` has found a conflict.
pub async fn resolve_chain(
    node: &NodeHandle,
    memory: &ClientMemory,
    mut resolve: Command,
) -> Response {
    loop {
        resolve.request_id = skip_conflicts(node, memory, &resolve.key, resolve.request_id).await;
        let response = execute_request(node, memory, Request::Write(resolve.clone())).await;
        if !is_conflict(&response) {
            return response;
        }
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
