//! The steps that unary and streamed data requests share.

use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_client::proto::{self, request::Operation, response::Outcome};
use epochkv_client::{Refusal, Reply};
use epochkv_consensus::KeyInterval;
use epochkv_frontend::read_ahead::skip_empty_ranges;
use epochkv_kv::{Deadline, HoldAction, Lifetime, MAX_KEY_SIZE, ReadResult, Scan, ScanPage};
use epochkv_node::{ClusterVersion, Request, Response};
use epochkv_platform::{AccessError, Grant, Role};
use epochkv_runtime::{Awaited, ClientMemory, NodeHandle};

/// The size of a page from which it is not continued into the next range.
const SCAN_FILL_BYTES: usize = 256 << 10;
/// The age of a scan from which it is not continued into the next range.
const SCAN_FILL_TIMEOUT: Duration = Duration::from_millis(400);

/// A valid, authorized request.
pub struct PreparedRequest {
    pub request: Request,
    /// The request ID if this node made it, otherwise empty.
    pub generated_id: Bytes,
}

/// Checks the grant and the limits, and gives a write without a request ID a new one unless `requires_request_ids`.
pub fn prepare_request(
    operation: Option<Operation>,
    grant: &Grant,
    unix_ms: u64,
    requires_request_ids: bool,
    cluster_version: ClusterVersion,
) -> Result<PreparedRequest, Refusal> {
    let operation = operation.ok_or_else(|| Refusal::invalid("operation is not set"))?;
    // A restore is idempotent without an ID.
    let is_restore = matches!(operation, Operation::Restore(_));
    if is_restore {
        grant.require_role(Role::Admin)?;
    }
    let mut request = epochkv_client::Request::try_from(operation)?;
    grant.require_role(request.find_request_id().map_or(Role::Read, |_| Role::Write))?;
    check_prefixes(&request, grant)?;
    let generated_id = request.assign_request_id(unix_ms).cloned().unwrap_or_default();
    if requires_request_ids && !generated_id.is_empty() && !is_restore {
        return Err(Refusal::invalid(
            "request_id is empty, and the node has require_request_ids set",
        ));
    }
    request.validate_arguments()?;
    let request = match request {
        epochkv_client::Request::Get(key) => Request::Get(key),
        epochkv_client::Request::Write(command) => Request::Write(command),
        epochkv_client::Request::Transaction(mut transaction) => {
            if let Some(keys) = grant.find_allowed_keys()
                && cluster_version >= ClusterVersion::V6
            {
                transaction
                    .operations
                    .iter_mut()
                    .for_each(|item| item.operation.restrict_legs(keys));
            }
            Request::Transaction(transaction)
        }
        epochkv_client::Request::Hold(request) => {
            Request::Hold(Box::new(request), grant.find_allowed_keys().cloned().map(Box::new))
        }
        epochkv_client::Request::Scan(scan) => Request::Scan(validate_scan(scan)?),
    };
    Ok(PreparedRequest { request, generated_id })
}

/// Checks that `grant` covers every key that `request` names.
fn check_prefixes(request: &epochkv_client::Request, grant: &Grant) -> Result<(), AccessError> {
    match request {
        epochkv_client::Request::Get(key) => grant.require_keys([key]),
        epochkv_client::Request::Write(command) => grant.require_keys([&command.key]),
        epochkv_client::Request::Transaction(transaction) => {
            grant.require_keys(transaction.operations.iter().map(|operation| &operation.key))
        }
        epochkv_client::Request::Hold(request) => {
            if let HoldAction::Create { legs, .. } = &request.action {
                grant.require_keys(legs.iter().map(|leg| &leg.key))?;
            }
            grant.require_keys([&request.key])
        }
        epochkv_client::Request::Scan(scan) => check_scan_prefixes(scan, grant),
    }
}

/// Checks that `grant` covers the interval of `scan`.
pub fn check_scan_prefixes(scan: &Scan, grant: &Grant) -> Result<(), AccessError> {
    grant.require_interval(&KeyInterval { start: scan.start.clone(), end: scan.end.clone() })
}

fn validate_scan(scan: Scan) -> Result<Scan, Refusal> {
    // The successor of a longest key is one byte longer.
    let max_size = MAX_KEY_SIZE + 1;
    let size = scan.start.len().max(scan.end.as_ref().map_or(0, Bytes::len));
    if size > max_size {
        return Err(Refusal::invalid(format!("scan bound_size {size} exceeds {max_size}")));
    }
    Ok(scan)
}

/// Reads one page, which continues across ranges until it is full or has taken long enough.
pub async fn scan_ranges(node: &NodeHandle, memory: &ClientMemory, scan: Scan) -> Response {
    let started_at = Instant::now();
    let mut page = ScanPage { entries: Vec::new(), next_start: Some(scan.start.clone()) };
    let mut page_charge = memory.create_charge(0, Awaited::Node);
    while let Some(start) = page.next_start.clone() {
        if scan.end.as_ref().is_some_and(|end| *end <= start) {
            page.next_start = None;
            break;
        }
        let limit = scan.limit.saturating_sub(page.entries.len() as u32);
        let is_first_part = start == scan.start;
        let is_late = !is_first_part && started_at.elapsed() >= SCAN_FILL_TIMEOUT;
        if limit == 0 || page_charge.get_size() >= SCAN_FILL_BYTES || is_late {
            break;
        }
        let response = node
            .execute_for(memory, Request::Scan(Scan { start, limit, ..scan.clone() }), ())
            .await;
        page_charge.increase(response.get_size());
        match response {
            Response::Scan(part) => {
                page.next_start = match part.next_start {
                    Some(start) if part.entries.is_empty() => {
                        skip_empty_ranges(node, memory, start, scan.end.clone()).await
                    }
                    next_start => next_start,
                };
                page.entries.extend(part.entries);
            }
            failure if is_first_part => return failure,
            _ => break,
        }
    }
    Response::Scan(page)
}

/// Converts the node's answer to a data request.
pub fn encode_outcome(mut response: Response, generated_id: Bytes, node: &NodeHandle) -> Outcome {
    if let Some(deadline) = find_deadline_mut(&mut response) {
        // The node may lack the other clocks, or the length of their step. Only reads return a deadline.
        let Some(ttl_ms) =
            node.find_deadline_time().and_then(|time| time.find_remaining_ms(*deadline))
        else {
            return epochkv_node::Refusal::Unavailable.into();
        };
        deadline.ttl_ms = ttl_ms;
    }
    match response {
        Response::Get(result) => Reply::Get(result).into(),
        // "Aborted" would be wrong if the script's next run was applied.
        Response::Write(result) if result.is_script_conflict() => epochkv_node::Refusal::Invalid(
            "request_id is that of a Redis script that ran again after a conflict; send RESOLVE through the Redis protocol".into(),
        )
        .into(),
        Response::Write(result) => match result.into_resolution() {
            Ok(result) => Reply::from(result).into(),
            Err(message) => epochkv_node::Refusal::Invalid(message.into()).into(),
        },
        Response::Transaction(result) => Reply::Transaction(result).into(),
        Response::Hold(result) => Reply::Hold(*result).into(),
        Response::Scan(page) => Reply::Scan(page).into(),
        Response::Refused(refusal) => refusal.into(),
        Response::Unknown
        | Response::Batch(_)
        | Response::Configure(_)
        | Response::Query(_)
        | Response::Copy(_) => Outcome::Unknown(proto::UnknownOutcome { request_id: generated_id }),
    }
}

fn find_deadline_mut(response: &mut Response) -> Option<&mut Deadline> {
    match response {
        Response::Get(ReadResult {
            lifetime: Lifetime::Expiring(deadline) | Lifetime::Hold(deadline),
            ..
        }) => Some(deadline),
        Response::Hold(result) => result.hold.as_mut().map(|(_, deadline)| deadline),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use epochkv_kv::{ClockStep, DeadlineTime};

    use super::*;

    #[test]
    fn read_of_a_deadline_is_refused_until_the_node_has_read_other_clocks() {
        let node = NodeHandle::create_without_core();
        let encode_read = |lifetime| {
            let state = ReadResult { value: Some("1".into()), version: 1, lifetime };
            encode_outcome(Response::Get(state), Bytes::new(), &node)
        };
        let expiring = Lifetime::Expiring(Deadline { unix_ms: 2_000, ttl_ms: 1_000 });
        let refusal = Outcome::from(epochkv_node::Refusal::Unavailable);
        assert_eq!(encode_read(expiring), refusal);
        assert_ne!(encode_read(Lifetime::Unlimited), refusal);
        for is_uncertain in [false, true] {
            let step = ClockStep {
                first_start_ms: 0,
                last_start_ms: 1_000,
                length_ms: 20_000,
                is_uncertain,
            };
            let time = DeadlineTime { start_ms: 1_000, passed_ms: None, steps: vec![step] };
            node.set_deadline_time(Some((time, 0)));
            assert_eq!(encode_read(expiring) == refusal, is_uncertain);
        }
    }
}
