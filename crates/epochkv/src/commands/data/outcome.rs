//! The JSON, the text and the exit status of a request's outcome.

use epochkv_client::{
    Command, Deadline, Error, HoldAction, HoldRequest, HoldResult, Operation, OperationResult,
    ReadResult, Reply, Request, Transaction, TransactionOperation, TransactionResult,
    TransactionStatus, WriteResult, WriteStatus,
};
use serde_json::{Value, json};

use crate::exit_status::ExitStatus;
use crate::output::{
    escape_bytes, escape_control_characters, format_time, insert_bytes, join_items,
};

/// Returns `request_id` as the command line reads it: verbatim if it is printable, and otherwise with its option.
pub(super) fn format_request_id(request_id: &[u8]) -> String {
    match str::from_utf8(request_id) {
        Ok(text) if !text.contains('\n') && escape_control_characters(text) == text => text.into(),
        _ => {
            let text: String = request_id.iter().map(|byte| format!("%{byte:02X}")).collect();
            format!("{text} --request-id-encoding percent")
        }
    }
}

pub(super) fn format_ttl(deadline: Deadline) -> String {
    humantime::format_duration(std::time::Duration::from_millis(deadline.ttl_ms)).to_string()
}

fn get_transaction_status(reply: &Reply) -> TransactionStatus {
    match reply {
        Reply::Write(WriteResult { status, .. }) | Reply::Hold(HoldResult { status, .. }) => {
            TransactionStatus::from_part_status(*status)
        }
        Reply::Transaction(result) | Reply::ResolvedTransaction(_, result) => result.status,
        Reply::Get(_) | Reply::Scan(_) => TransactionStatus::Applied,
    }
}

pub(super) fn get_exit_status(reply: &Reply) -> ExitStatus {
    match get_transaction_status(reply) {
        TransactionStatus::Applied => ExitStatus::Success,
        TransactionStatus::Aborted | TransactionStatus::Cancelled => ExitStatus::Failure,
        TransactionStatus::IdExpired => ExitStatus::IdExpired,
        TransactionStatus::IdMismatch => ExitStatus::Usage,
    }
}

fn get_status_name(status: WriteStatus) -> &'static str {
    match status {
        WriteStatus::Applied => "applied",
        WriteStatus::ConditionFailed => "condition_failed",
        WriteStatus::NotFound => "not_found",
        WriteStatus::OutOfBounds => "out_of_bounds",
        WriteStatus::NotAnInteger => "not_an_integer",
        WriteStatus::Overflow => "overflow",
        WriteStatus::Cancelled => "cancelled",
        WriteStatus::IdExpired => "id_expired",
        WriteStatus::IdMismatch => "id_mismatch",
        WriteStatus::KeyIsHold => "key_is_hold",
        WriteStatus::HoldMismatch => "hold_mismatch",
        WriteStatus::HoldConfirmed => "hold_confirmed",
        WriteStatus::HoldReleased => "hold_released",
        WriteStatus::HoldExpired => "hold_expired",
    }
}

fn get_transaction_status_name(status: TransactionStatus) -> &'static str {
    get_status_name(match status {
        TransactionStatus::Aborted => return "aborted",
        TransactionStatus::Applied => WriteStatus::Applied,
        TransactionStatus::Cancelled => WriteStatus::Cancelled,
        TransactionStatus::IdExpired => WriteStatus::IdExpired,
        TransactionStatus::IdMismatch => WriteStatus::IdMismatch,
    })
}

/// Returns the object of `get`.
pub(super) fn create_json_read(key: &[u8], result: &ReadResult) -> Value {
    let mut object = json!({"found": result.value.is_some(), "version": result.version});
    insert_bytes(&mut object, "key", Some(key));
    insert_bytes(&mut object, "value", result.value.as_deref());
    if let Some(deadline) = result.lifetime.find_deadline() {
        insert_deadline(&mut object, Some(deadline));
        object["is_hold"] = result.lifetime.is_hold().into();
    }
    object
}

pub(super) fn insert_deadline(object: &mut Value, deadline: Option<Deadline>) {
    object["ttl_ms"] = deadline.map(|deadline| deadline.ttl_ms).into();
    object["expires_at"] = deadline.map(|deadline| format_time(deadline.unix_ms)).into();
}

fn create_json_write(result: &WriteResult) -> Value {
    let mut object = json!({
        "status": get_status_name(result.status),
        "version": result.version,
        "was_present": result.was_present,
        "counter": result.counter,
    });
    if result.previous_value.is_some() {
        insert_bytes(&mut object, "value", result.previous_value.as_deref());
    }
    object
}

fn create_json_operation(key: &[u8], result: &OperationResult) -> Value {
    let mut object = match result.find_exact() {
        Some(result) if result.has_hold_marker() => {
            create_json_write(&WriteResult { counter: None, ..result.clone() })
        }
        Some(result) => create_json_write(result),
        None => json!({"status": result.find_status().map(get_status_name)}),
    };
    insert_bytes(&mut object, "key", Some(key));
    object
}

/// Iterates over the operations that have aborted the transaction, each with its index and its status.
fn iter_required_failures<'a>(
    transaction: &'a Transaction,
    result: &'a TransactionResult,
) -> impl Iterator<Item = (usize, WriteStatus)> + 'a {
    result.iter_failures().filter(|&(index, _)| transaction.operations[index].is_required)
}

fn create_json_transaction(transaction: &Transaction, result: &TransactionResult) -> Value {
    let create_object = |(item, result): (&TransactionOperation, &OperationResult)| {
        if let (Operation::Get, Some(exact)) = (&item.operation, result.find_exact()) {
            return create_json_read(
                &item.key,
                &ReadResult::new(exact.previous_value.clone(), exact.version),
            );
        }
        let mut object = create_json_operation(&item.key, result);
        if result.find_exact().is_some() && !transaction.is_read_only() {
            insert_bytes(&mut object, "request_id", Some(&transaction.request_id));
        }
        object
    };
    let results =
        Vec::from_iter(transaction.operations.iter().zip(&result.operations).map(create_object));
    let mut object =
        json!({"status": get_transaction_status_name(result.status), "results": results});
    if let Some((index, _)) = iter_required_failures(transaction, result).next() {
        object["failed_index"] = index.into();
    }
    object
}

fn create_json_hold(request: &HoldRequest, result: &HoldResult) -> Value {
    let mut object = json!({"status": get_status_name(result.status)});
    let hold_id = match &request.action {
        HoldAction::Create { .. } => Some(&request.request_id),
        HoldAction::Confirm { hold_id }
        | HoldAction::Release { hold_id }
        | HoldAction::Extend { hold_id, .. } => Some(hold_id),
        HoldAction::Show => result.hold.as_ref().map(|(hold, _)| &hold.hold_id),
    };
    insert_bytes(&mut object, "hold_id", hold_id.map(AsRef::as_ref));
    if let Some(index) = result.failed_leg_index {
        object["failed_index"] = index.into();
    }
    if let Some((hold, deadline)) = &result.hold {
        let create_leg = |leg: &epochkv_client::HoldLeg| {
            let mut object = json!({"amount": leg.amount});
            insert_bytes(&mut object, "key", Some(&leg.key));
            object
        };
        object["legs"] = hold.legs.iter().map(create_leg).collect();
        insert_deadline(&mut object, Some(*deadline));
    }
    object
}

pub(super) fn create_json_outcome(request: &Request, outcome: &Result<Reply, Error>) -> Value {
    let mut object = match (request, outcome) {
        (_, Ok(Reply::Write(result))) => create_json_write(result),
        (Request::Write(command), Ok(Reply::ResolvedTransaction(summary, result))) => {
            let mut object = create_json_write(summary);
            object["status"] = get_transaction_status_name(result.status).into();
            object["results"] = result
                .operations
                .iter()
                .map(|result| create_json_operation(&command.key, result))
                .collect();
            object
        }
        (Request::Transaction(transaction), Ok(Reply::Transaction(result))) => {
            create_json_transaction(transaction, result)
        }
        (Request::Hold(request), Ok(Reply::Hold(result))) => create_json_hold(request, result),
        (_, Ok(_)) => unreachable!("the client checks the reply's variant"),
        (_, Err(Error::Refused(refusal))) => json!({"status": "refused", "error": refusal.message}),
        (_, Err(Error::Unknown { message, .. })) => json!({"status": "unknown", "error": message}),
        (_, Err(error)) => json!({"status": "unknown", "error": error.to_string()}),
    };
    if let Request::Write(Command { key, .. }) | Request::Hold(HoldRequest { key, .. }) = request {
        insert_bytes(&mut object, "key", Some(key));
    }
    if let Some(request_id) = request.find_request_id() {
        insert_bytes(&mut object, "request_id", Some(request_id));
    }
    object
}

/// Returns the lines for a person. Keys and values in them are escaped.
pub(super) fn describe_reply(request: &Request, reply: &Reply) -> String {
    let id = format_request_id(request.find_request_id().map_or(&[], |id| id));
    let scope = match request {
        Request::Write(Command { key, .. }) => escape_bytes(key),
        _ => "its keys".into(),
    };
    match get_transaction_status(reply) {
        TransactionStatus::Cancelled => {
            return format!("cancelled: request ID {id} never takes effect on {scope}");
        }
        TransactionStatus::IdExpired => {
            return format!(
                "expired: the outcome of request ID {id} is unknown; if it is new, check the clocks"
            );
        }
        TransactionStatus::IdMismatch => {
            return format!("mismatch: request ID {id} was used for another operation on {scope}");
        }
        TransactionStatus::Applied | TransactionStatus::Aborted => {}
    }
    match (request, reply) {
        (Request::Write(Command { key, operation, .. }), Reply::Write(result)) => {
            describe_operation(key, operation, result.status, Some(result))
        }
        (Request::Write(Command { key, operation, .. }), Reply::ResolvedTransaction(_, result)) => {
            let describe = |result| describe_result(key, operation, result);
            if result.status == TransactionStatus::Applied {
                let lines: String = result
                    .operations
                    .iter()
                    .map(|result| format!("\n{scope}\t{}", describe(result)))
                    .collect();
                return format!("transaction applied{lines}");
            }
            let failures = result.iter_failures().map(|(index, _)| &result.operations[index]);
            let lines: String = failures.map(|result| format!("\n{}", describe(result))).collect();
            format!("transaction aborted: no operation took effect{lines}")
        }
        (Request::Transaction(transaction), Reply::Transaction(result)) => {
            describe_transaction(transaction, result)
        }
        (Request::Hold(request), Reply::Hold(result)) => describe_hold(request, result),
        _ => unreachable!("the client checks the reply's variant"),
    }
}

fn describe_transaction(transaction: &Transaction, result: &TransactionResult) -> String {
    let describe = |index: usize| {
        let TransactionOperation { key, operation, .. } = &transaction.operations[index];
        describe_result(key, operation, &result.operations[index])
    };
    match result.status {
        TransactionStatus::Applied if transaction.has_exact_results() => {
            let keys = transaction.operations.iter().map(|item| escape_bytes(&item.key));
            join_items(
                keys.enumerate().map(|(index, key)| format!("{key}\t{}", describe(index))),
                "\n",
            )
        }
        TransactionStatus::Applied => "OK".into(),
        _ => {
            let failures = iter_required_failures(transaction, result);
            let lines: String = failures
                .map(|(index, _)| format!("\noperation {index}: {}", describe(index)))
                .collect();
            format!("aborted: no operation took effect{lines}")
        }
    }
}

fn describe_hold(request: &HoldRequest, result: &HoldResult) -> String {
    if let Some((hold, deadline)) = &result.hold {
        let legs: String = hold
            .legs
            .iter()
            .map(|leg| format!("\nleg\t{}\t{}", escape_bytes(&leg.key), leg.amount))
            .collect();
        return format!(
            "hold_id\t{}\nttl\t{}{legs}",
            format_request_id(&hold.hold_id),
            format_ttl(*deadline)
        );
    }
    match (&request.action, result.status, result.failed_leg_index) {
        (HoldAction::Create { .. }, WriteStatus::Applied, _) => {
            format_request_id(&request.request_id)
        }
        (HoldAction::Create { legs, .. }, status, Some(index)) => {
            let leg = &legs[index as usize];
            let reservation = super::write::create_reservation(leg.amount.into());
            format!("leg {index}: {}", describe_operation(&leg.key, &reservation, status, None))
        }
        (HoldAction::Release { .. }, WriteStatus::Overflow, Some(index)) => {
            format!("overflow: the counter of leg {index} has no room for its units")
        }
        (HoldAction::Create { .. }, WriteStatus::ConditionFailed, None) => {
            format!("condition failed: {} is present", escape_bytes(&request.key))
        }
        (_, status, _) => describe_operation(&request.key, &Operation::Resolve, status, None),
    }
}

fn describe_result(key: &[u8], operation: &Operation, result: &OperationResult) -> String {
    match (result.find_status(), result.find_exact()) {
        (_, Some(WriteResult { previous_value: Some(value), .. })) => escape_bytes(value),
        (_, Some(exact)) if *operation == Operation::Get => {
            describe_operation(key, operation, WriteStatus::NotFound, Some(exact))
        }
        (Some(_), None) if *operation == Operation::Get => {
            "omitted: the reply's values exceed its size limit".into()
        }
        (Some(status), exact) => describe_operation(key, operation, status, exact),
        (None, _) => "unreported".into(),
    }
}

/// Describes `status`, with the details of the `exact` result if there is one.
fn describe_operation(
    key: &[u8],
    operation: &Operation,
    status: WriteStatus,
    exact: Option<&WriteResult>,
) -> String {
    let (key, counter) = (escape_bytes(key), exact.and_then(|result| result.counter));
    let version = exact.map_or(String::new(), |result| format!(" (version {})", result.version));
    match status {
        WriteStatus::Applied => {
            counter.map_or(format!("OK{version}"), |counter| counter.to_string())
        }
        WriteStatus::ConditionFailed => match exact {
            Some(&WriteResult { was_present, version, .. }) => {
                let state = if was_present { "present" } else { "absent" };
                format!("condition failed: {key} is {state}, at version {version}")
            }
            None => format!("condition failed: {key}"),
        },
        WriteStatus::NotFound => format!("not found: {key}{version}"),
        WriteStatus::OutOfBounds => match (operation, counter) {
            (
                &Operation::Add { delta: delta @ ..0, min: Some(0), max: None, if_present: true },
                _,
            ) => {
                let amount = delta.unsigned_abs();
                match counter {
                    Some(counter) => {
                        format!("sold out: {key} has {counter} left, {amount} requested")
                    }
                    None => format!("sold out: {key} has less than {amount} left"),
                }
            }
            (_, Some(counter)) => format!("out of bounds: {key} stays at {counter}"),
            (_, None) => format!("out of bounds: {key}"),
        },
        WriteStatus::NotAnInteger => format!("not an integer: {key} is not a 64-bit counter"),
        WriteStatus::Overflow => format!("overflow: the new value of {key} exceeds 64 bits"),
        WriteStatus::KeyIsHold => {
            format!("key is a hold: only `hold confirm` and `hold release` remove {key}")
        }
        WriteStatus::HoldMismatch => {
            format!("hold mismatch: {key} is another hold, or a plain key")
        }
        WriteStatus::HoldConfirmed => format!("hold ended: {key} was confirmed"),
        WriteStatus::HoldReleased => format!("hold ended: {key} was released"),
        WriteStatus::HoldExpired => format!("hold ended: {key} has expired"),
        WriteStatus::Cancelled | WriteStatus::IdExpired | WriteStatus::IdMismatch => {
            format!("{}: {key}", get_status_name(status))
        }
    }
}
