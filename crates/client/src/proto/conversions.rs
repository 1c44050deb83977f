//! Conversions between the protobuf messages and the data model, for the client and the server.

use bytes::Bytes;
use epochkv_api::KeyInterval;
use epochkv_kv::{self as kv, Command, LifetimeOperation, Operation};

use super::lifetimes::encode_expiry_condition;
use super::{DEFAULT_SCAN_LIMIT, MAX_SCAN_LIMIT, condition::Kind, request, response};
use crate::{Error, Refusal, Reply, Request, proto};

pub(super) fn encode_condition(condition: kv::Condition) -> Option<proto::Condition> {
    let kind = match condition {
        kv::Condition::Always => return None,
        kv::Condition::Absent => Kind::IsPresent(false),
        kv::Condition::Present => Kind::IsPresent(true),
        kv::Condition::ValueEquals(value) => Kind::ValueEquals(value),
        kv::Condition::VersionEquals(version) => Kind::VersionEquals(version),
    };
    Some(proto::Condition { kind: Some(kind) })
}

pub(super) fn decode_condition(condition: Option<proto::Condition>) -> kv::Condition {
    match condition.and_then(|condition| condition.kind) {
        None => kv::Condition::Always,
        Some(Kind::IsPresent(false)) => kv::Condition::Absent,
        Some(Kind::IsPresent(true)) => kv::Condition::Present,
        Some(Kind::ValueEquals(value)) => kv::Condition::ValueEquals(value),
        Some(Kind::VersionEquals(version)) => kv::Condition::VersionEquals(version),
    }
}

impl From<Command> for request::Operation {
    fn from(Command { key, request_id, operation }: Command) -> Self {
        match operation {
            Operation::Put { value, condition, returns_previous } => {
                let condition = encode_condition(condition);
                Self::Put(proto::PutRequest { key, request_id, value, condition, returns_previous })
            }
            Operation::Delete { condition } => {
                let condition = encode_condition(condition);
                Self::Delete(proto::DeleteRequest { key, request_id, condition })
            }
            Operation::Add { delta, min, max, if_present } => {
                Self::Add(proto::AddRequest { key, request_id, delta, min, max, if_present })
            }
            Operation::Resolve => Self::Resolve(proto::ResolveRequest { key, request_id }),
            Operation::Lifetime(operation) => match *operation {
                LifetimeOperation::Put { value, condition, returns_previous, expiry } => {
                    let condition = encode_condition(condition);
                    let put =
                        proto::PutRequest { key, request_id, value, condition, returns_previous };
                    let (put, expiry) = (Some(put), Some(expiry.into()));
                    Self::PutExpiring(Box::new(proto::PutExpiringRequest { put, expiry }))
                }
                LifetimeOperation::SetExpiry { expiry, condition, returns_previous } => {
                    let (expiry, condition) =
                        (Some(expiry.into()), encode_expiry_condition(condition).into());
                    Self::SetExpiry(proto::SetExpiryRequest {
                        key,
                        request_id,
                        expiry,
                        condition,
                        returns_previous,
                    })
                }
                operation => encode_restore(key, request_id, &operation.into()),
            },
            Operation::Restore(..)
            | Operation::RemoveRequestIds { .. }
            | Operation::Removal(_)
            | Operation::Get
            | Operation::Check { .. }
            | Operation::Guard => encode_restore(key, request_id, &operation),
        }
    }
}

/// The node refuses any `operation` but a restore or a removal.
fn encode_restore(key: Bytes, request_id: Bytes, operation: &Operation) -> request::Operation {
    let operation = postcard::to_stdvec(operation).expect("operations serialize").into();
    request::Operation::Restore(proto::RestoreRequest {
        key,
        request_id,
        operation,
        restores_id_sets: true,
    })
}

impl From<proto::PutRequest> for Command {
    fn from(put: proto::PutRequest) -> Self {
        let proto::PutRequest { key, request_id, value, condition, returns_previous } = put;
        let condition = decode_condition(condition);
        Self { key, request_id, operation: Operation::Put { value, condition, returns_previous } }
    }
}

impl From<proto::DeleteRequest> for Command {
    fn from(proto::DeleteRequest { key, request_id, condition }: proto::DeleteRequest) -> Self {
        Self {
            key,
            request_id,
            operation: Operation::Delete { condition: decode_condition(condition) },
        }
    }
}

impl From<proto::AddRequest> for Command {
    fn from(add: proto::AddRequest) -> Self {
        let proto::AddRequest { key, request_id, delta, min, max, if_present } = add;
        Self { key, request_id, operation: Operation::Add { delta, min, max, if_present } }
    }
}

impl From<Request> for request::Operation {
    fn from(request: Request) -> Self {
        match request {
            Request::Get(key) => Self::Get(proto::GetRequest { key }),
            Request::Write(command) => command.into(),
            Request::Transaction(transaction) => Self::Transaction(transaction.into()),
            Request::Hold(request) => Self::Hold(request.into()),
            Request::Scan(kv::Scan { start, end, limit, omits_values }) => {
                let prefix = Default::default();
                Self::Scan(proto::ScanRequest { start, end, prefix, limit, omits_values })
            }
        }
    }
}

impl TryFrom<request::Operation> for Request {
    type Error = Refusal;

    fn try_from(operation: request::Operation) -> Result<Self, Refusal> {
        use request::Operation as Encoded;
        let (key, request_id, operation) = match operation {
            Encoded::Get(get) => return Ok(Self::Get(get.key)),
            Encoded::Scan(scan) => return Ok(Self::Scan(scan.into())),
            Encoded::Transaction(request) => return request.try_into().map(Self::Transaction),
            Encoded::Hold(request) => return request.try_into().map(Self::Hold),
            Encoded::Put(put) => return Ok(Self::Write(put.into())),
            Encoded::Delete(delete) => return Ok(Self::Write(delete.into())),
            Encoded::Add(add) => return Ok(Self::Write(add.into())),
            Encoded::PutExpiring(put) => return (*put).try_into().map(Self::Write),
            Encoded::SetExpiry(request) => return request.try_into().map(Self::Write),
            Encoded::Resolve(resolve) => (resolve.key, resolve.request_id, Operation::Resolve),
            Encoded::Restore(restore) => match postcard::from_bytes(&restore.operation) {
                // The node sees only the records, so it cannot tell which request IDs the source has given up.
                Ok(Operation::Restore(..)) if !restore.restores_id_sets => {
                    return Err(Refusal::invalid(
                        "a restore by this client could let removed or expired request IDs execute again; use the executable of the nodes' release, 0.3.0 or later",
                    ));
                }
                Ok(
                    operation @ (Operation::Restore(..)
                    | Operation::RemoveRequestIds { .. }
                    | Operation::Removal(_)),
                ) => (restore.key, restore.request_id, operation),
                _ => return Err(Refusal::invalid("restore.operation is not a backup record")),
            },
        };
        Ok(Self::Write(Command { key, request_id, operation }))
    }
}

impl From<proto::ScanRequest> for kv::Scan {
    /// Intersects the interval with the prefix, and applies the default and the maximum limit.
    fn from(scan: proto::ScanRequest) -> Self {
        let prefix = KeyInterval::from_prefix(&scan.prefix);
        Self {
            start: scan.start.max(prefix.start),
            end: scan.end.into_iter().chain(prefix.end).min(),
            limit: match scan.limit {
                0 => DEFAULT_SCAN_LIMIT,
                limit => limit.min(MAX_SCAN_LIMIT),
            },
            omits_values: scan.omits_values,
        }
    }
}

map_enums! {
    WriteStatus: Applied, ConditionFailed, NotFound, OutOfBounds, NotAnInteger, Overflow, Cancelled, IdExpired,
    IdMismatch, KeyIsHold, HoldMismatch, HoldConfirmed, HoldReleased, HoldExpired;
    encode_write_status, find_write_status
}

pub(super) fn decode_write_status(status: i32) -> Result<kv::WriteStatus, Error> {
    find_write_status(status)
        .ok_or_else(|| Error::unknown(format!("write status {status} is not supported")))
}

impl From<kv::WriteResult> for proto::WriteResponse {
    fn from(result: kv::WriteResult) -> Self {
        Self {
            status: encode_write_status(result.status).into(),
            version: result.version,
            was_present: result.was_present,
            counter: result.counter,
            previous_value: result.previous_value,
            transaction: None,
        }
    }
}

impl From<Reply> for response::Outcome {
    fn from(reply: Reply) -> Self {
        match reply {
            Reply::Get(kv::ReadResult { value, version, lifetime }) => {
                let deadline = lifetime.find_deadline().map(Into::into);
                Self::Get(proto::GetResponse {
                    value,
                    version,
                    deadline,
                    is_hold: lifetime.is_hold(),
                })
            }
            Reply::Write(result) => Self::Write(result.into()),
            Reply::ResolvedTransaction(summary, result) => Self::Write(proto::WriteResponse {
                transaction: Some(Box::new(result.into())),
                ..summary.into()
            }),
            Reply::Transaction(result) => Self::Transaction(result.into()),
            Reply::Hold(result) => Self::Hold(result.into()),
            Reply::Scan(kv::ScanPage { entries, next_start }) => {
                let encode = |kv::ScanEntry { key, value, version }| proto::ScanEntry {
                    key,
                    value,
                    version,
                };
                let entries = entries.into_iter().map(encode).collect();
                Self::Scan(proto::ScanResponse { entries, next_start })
            }
        }
    }
}

impl From<Refusal> for response::Outcome {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal.into())
    }
}

impl From<epochkv_api::Refusal> for response::Outcome {
    fn from(refusal: epochkv_api::Refusal) -> Self {
        let is_node_saturated = refusal == epochkv_api::Refusal::Saturated;
        Self::Refused(proto::Refusal { is_node_saturated, ..Refusal::from(refusal).into() })
    }
}

impl From<Refusal> for proto::Refusal {
    fn from(Refusal { reason, message }: Refusal) -> Self {
        Self { reason: reason.into(), message, is_node_saturated: false }
    }
}

impl From<proto::Refusal> for Refusal {
    fn from(refusal: proto::Refusal) -> Self {
        Self { reason: refusal.reason(), message: refusal.message }
    }
}

impl TryFrom<proto::Response> for Reply {
    type Error = Error;

    fn try_from(response: proto::Response) -> Result<Self, Error> {
        use response::Outcome;
        match response.outcome {
            Some(Outcome::Get(proto::GetResponse { value, version, deadline, is_hold })) => {
                let lifetime = match deadline.map(Into::into) {
                    Some(deadline) if is_hold => kv::Lifetime::Hold(deadline),
                    deadline => deadline.map_or(kv::Lifetime::Unlimited, kv::Lifetime::Expiring),
                };
                Ok(Self::Get(kv::ReadResult { value, version, lifetime }))
            }
            Some(Outcome::Write(write)) => {
                let result = kv::WriteResult {
                    status: decode_write_status(write.status)?,
                    version: write.version,
                    was_present: write.was_present,
                    counter: write.counter,
                    previous_value: write.previous_value,
                };
                Ok(match write.transaction {
                    Some(response) => Self::ResolvedTransaction(result, (*response).try_into()?),
                    None => Self::Write(result),
                })
            }
            Some(Outcome::Transaction(response)) => response.try_into().map(Self::Transaction),
            Some(Outcome::Hold(response)) => response.try_into().map(Self::Hold),
            Some(Outcome::Scan(proto::ScanResponse { entries, next_start })) => {
                let decode = |proto::ScanEntry { key, value, version }| kv::ScanEntry {
                    key,
                    value,
                    version,
                };
                let entries = entries.into_iter().map(decode).collect();
                Ok(Self::Scan(kv::ScanPage { entries, next_start }))
            }
            // This client always sets the operation, so the node has skipped it as an unknown field.
            Some(Outcome::Refused(refusal)) if refusal.message == "operation is not set" => {
                let message = "the node's release has no transactions, expiry or holds; upgrade all nodes beyond 0.3.0";
                Err(Refusal::invalid(message).into())
            }
            Some(Outcome::Refused(refusal)) => Err(Error::Refused(refusal.into())),
            Some(Outcome::Unknown(_)) | None => {
                Err(Error::unknown("the node had no result within its request timeout"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_condition_survives_a_round_trip() {
        use kv::Condition::*;
        for condition in [Always, Absent, Present, ValueEquals(Bytes::new()), VersionEquals(0)] {
            let operation = Operation::Put { value: "v".into(), condition, returns_previous: true };
            let request =
                Request::Write(Command { key: "k".into(), request_id: "id".into(), operation });
            assert_eq!(Request::try_from(request::Operation::from(request.clone())), Ok(request));
        }
    }

    #[test]
    fn scan_intersects_the_prefix_with_the_interval() {
        let convert = |start: &'static str, end: Option<&'static str>| {
            let (start, end) = (start.into(), end.map(Bytes::from));
            let request =
                proto::ScanRequest { start, end, prefix: "b".into(), ..Default::default() };
            let scan = kv::Scan::from(request);
            (scan.start, scan.end)
        };
        assert_eq!(convert("", None), ("b".into(), Some("c".into())));
        assert_eq!(convert("a", Some("z")), ("b".into(), Some("c".into())));
        assert_eq!(convert("b2", Some("b5")), ("b2".into(), Some("b5".into())));
    }

    #[test]
    fn restore_cannot_carry_another_operation() {
        let operation = postcard::to_stdvec(&Operation::Resolve).unwrap().into();
        let restore = proto::RestoreRequest { operation, ..Default::default() };
        assert!(Request::try_from(request::Operation::Restore(restore)).is_err());
    }
}
