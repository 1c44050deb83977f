//! Conversions of transactions and their results.

use bytes::Bytes;
use epochkv_kv::{self as kv, Command, InvalidCommand, LifetimeOperation, Operation};

use super::conversions::{
    decode_condition, decode_write_status, encode_condition, encode_write_status,
};
use super::{request, transaction_operation::Kind};
use crate::{Error, Refusal, proto};

/// Returns `None` for an operation that a client's transaction cannot have. The node refuses that, and names its index.
fn encode_operation(key: Bytes, operation: Operation) -> Option<Kind> {
    use request::Operation as Single;
    if let Some(LifetimeOperation::ConfirmHold { hold_id }) = operation.find_lifetime_operation() {
        return Some(Kind::ConfirmHold(proto::ConfirmHoldRequest {
            key,
            hold_id: hold_id.clone(),
        }));
    }
    Some(match operation {
        Operation::Get => Kind::Get(proto::GetRequest { key }),
        Operation::Check { condition } => {
            Kind::Check(proto::CheckRequest { key, condition: encode_condition(condition) })
        }
        operation => match (Command { key, request_id: Bytes::new(), operation }).into() {
            Single::Put(put) => Kind::Put(put),
            Single::Delete(delete) => Kind::Delete(delete),
            Single::Add(add) => Kind::Add(add),
            Single::PutExpiring(put) => Kind::PutExpiring(put),
            Single::SetExpiry(request) => Kind::SetExpiry(request),
            _ => return None,
        },
    })
}

fn decode_operation(kind: Option<Kind>) -> Result<(Bytes, Operation), Refusal> {
    let command: Command = match kind {
        None => return Err(Refusal::invalid("its kind is not set, or not supported")),
        Some(Kind::Get(get)) => return Ok((get.key, Operation::Get)),
        Some(Kind::Check(proto::CheckRequest { key, condition })) => {
            return Ok((key, Operation::Check { condition: decode_condition(condition) }));
        }
        Some(Kind::ConfirmHold(proto::ConfirmHoldRequest { key, hold_id })) => {
            return Ok((key, LifetimeOperation::ConfirmHold { hold_id }.into()));
        }
        Some(Kind::Put(put)) => put.into(),
        Some(Kind::Delete(delete)) => delete.into(),
        Some(Kind::Add(add)) => add.into(),
        Some(Kind::PutExpiring(put)) => (*put).try_into()?,
        Some(Kind::SetExpiry(request)) => request.try_into()?,
    };
    match command.request_id.is_empty() {
        true => Ok((command.key, command.operation)),
        false => Err(Refusal::invalid("its request_id is set; set that of the transaction")),
    }
}

impl From<kv::Transaction> for proto::TransactionRequest {
    fn from(kv::Transaction { request_id, operations, returns_values }: kv::Transaction) -> Self {
        let encode = |kv::TransactionOperation { key, operation, is_required }| {
            let kind = encode_operation(key, operation);
            proto::TransactionOperation { kind, is_optional: !is_required }
        };
        let operations = operations.into_iter().map(encode).collect();
        proto::TransactionFields { request_id, operations, returns_values }.into()
    }
}

impl TryFrom<proto::TransactionRequest> for kv::Transaction {
    type Error = Refusal;

    fn try_from(request: proto::TransactionRequest) -> Result<Self, Refusal> {
        let proto::TransactionFields { request_id, operations: encoded, returns_values } =
            request.fields;
        if request.list_length > encoded.len() {
            return Err(InvalidCommand::TransactionOperationCount(request.list_length).into());
        }
        let mut operations = Vec::with_capacity(encoded.len());
        for (index, proto::TransactionOperation { kind, is_optional }) in
            encoded.into_iter().enumerate()
        {
            let (key, operation) = decode_operation(kind).map_err(|cause| {
                Refusal::invalid(format!("the operation at index {index} is invalid: {cause}"))
            })?;
            operations.push(kv::TransactionOperation { key, operation, is_required: !is_optional });
        }
        Ok(Self { request_id, operations, returns_values })
    }
}

impl From<kv::TransactionResult> for proto::TransactionResponse {
    fn from(result: kv::TransactionResult) -> Self {
        use {kv::TransactionStatus as Status, proto::TransactionStatus as Encoded};
        let status = match result.status {
            Status::Applied => Encoded::Applied,
            Status::Aborted => Encoded::Aborted,
            Status::Cancelled => Encoded::Cancelled,
            Status::IdExpired => Encoded::IdExpired,
            Status::IdMismatch => Encoded::IdMismatch,
        };
        let encode = |result: kv::OperationResult| {
            let status =
                result.find_status().map_or(0, |status| encode_write_status(status).into());
            match result {
                kv::OperationResult::Exact(exact) => proto::OperationResult {
                    status,
                    version: Some(exact.version),
                    was_present: exact.was_present,
                    counter: exact.counter.filter(|_| !exact.has_hold_marker()),
                    is_hold: exact.has_hold_marker(),
                    value: exact.previous_value,
                },
                _ => proto::OperationResult { status, ..Default::default() },
            }
        };
        Self { status: status.into(), results: result.operations.into_iter().map(encode).collect() }
    }
}

impl TryFrom<proto::TransactionResponse> for kv::TransactionResult {
    type Error = Error;

    fn try_from(response: proto::TransactionResponse) -> Result<Self, Error> {
        use {kv::TransactionStatus as Status, proto::TransactionStatus as Encoded};
        let status = match response.status() {
            Encoded::Applied => Status::Applied,
            Encoded::Aborted => Status::Aborted,
            Encoded::Cancelled => Status::Cancelled,
            Encoded::IdExpired => Status::IdExpired,
            Encoded::IdMismatch => Status::IdMismatch,
            Encoded::Unspecified => {
                let message = format!("transaction status {} is not supported", response.status);
                return Err(Error::unknown(message));
            }
        };
        let decode = |result: proto::OperationResult| {
            let proto::OperationResult { status, version, was_present, counter, value, is_hold } =
                result;
            if status == 0 {
                return Ok(kv::OperationResult::Unreported);
            }
            let status = decode_write_status(status)?;
            Ok(version.map_or(kv::OperationResult::Status(status), |version| {
                let previous_value = value;
                let mut exact =
                    kv::WriteResult { status, version, was_present, counter, previous_value };
                if is_hold {
                    exact.mark_hold();
                }
                kv::OperationResult::Exact(exact)
            }))
        };
        let operations = response.results.into_iter().map(decode).collect::<Result<_, Error>>()?;
        Ok(Self { status, operations })
    }
}
