//! Field-by-field conversions from the store's types, for recorders.

use epochkv_kv as kv;

use crate::{
    Action, Call, Condition, Event, Operation, Outcome, Status, Step, StepResult, TransactionEvent,
    TransactionStatus, Value, WriteResult, hash_request_id,
};

impl Event {
    /// Returns the event of a get.
    pub fn from_get(outcome: Outcome, invoked_us: u64, completed_us: u64) -> Self {
        Self { request_id: 0, operation: Operation::Get, outcome, invoked_us, completed_us }
    }

    /// Returns the event of a write or a resolve.
    pub fn from_command(
        command: &kv::Command,
        outcome: Outcome,
        invoked_us: u64,
        completed_us: u64,
    ) -> Self {
        let (request_id, operation) =
            (hash_request_id(&command.request_id), (&command.operation).into());
        Self { request_id, operation, outcome, invoked_us, completed_us }
    }
}

impl Outcome {
    /// Returns the outcome of one entry of a scan page.
    pub fn from_scan_entry(entry: &kv::ScanEntry, omits_values: bool) -> Self {
        if omits_values {
            Self::ScannedPresent { version: entry.version }
        } else {
            Self::Read { value: Some(Value::from_bytes(&entry.value)), version: entry.version }
        }
    }
}

impl From<&kv::Condition> for Condition {
    fn from(condition: &kv::Condition) -> Self {
        match condition {
            kv::Condition::Always => Self::Always,
            kv::Condition::Absent => Self::Absent,
            kv::Condition::Present => Self::Present,
            kv::Condition::ValueEquals(value) => Self::ValueEquals(Value::from_bytes(value)),
            kv::Condition::VersionEquals(version) => Self::VersionEquals(*version),
        }
    }
}

impl From<&kv::Operation> for Operation {
    /// # Panics
    ///
    /// On an operation that only a restore uses: it is outside the checked data model.
    fn from(operation: &kv::Operation) -> Self {
        match *operation {
            kv::Operation::Put { ref value, ref condition, returns_previous } => Self::Put {
                value: Value::from_bytes(value),
                condition: condition.into(),
                returns_previous,
            },
            kv::Operation::Delete { ref condition } => Self::Delete { condition: condition.into() },
            kv::Operation::Add { delta, min, max, if_present } => {
                Self::Add { delta, min, max, if_present }
            }
            kv::Operation::Resolve => Self::Resolve,
            kv::Operation::Restore(..)
            | kv::Operation::RemoveRequestIds { .. }
            | kv::Operation::Removal(_)
            | kv::Operation::Get
            | kv::Operation::Check { .. }
            | kv::Operation::Lifetime(_)
            | kv::Operation::Guard => {
                panic!("a history cannot hold the operation {operation:?}")
            }
        }
    }
}

impl From<kv::WriteStatus> for Status {
    fn from(status: kv::WriteStatus) -> Self {
        match status {
            kv::WriteStatus::Applied => Self::Applied,
            kv::WriteStatus::ConditionFailed => Self::ConditionFailed,
            kv::WriteStatus::NotFound => Self::NotFound,
            kv::WriteStatus::OutOfBounds => Self::OutOfBounds,
            kv::WriteStatus::NotAnInteger => Self::NotAnInteger,
            kv::WriteStatus::Overflow => Self::Overflow,
            kv::WriteStatus::Cancelled => Self::Cancelled,
            kv::WriteStatus::IdExpired => Self::IdExpired,
            kv::WriteStatus::IdMismatch => Self::IdMismatch,
            kv::WriteStatus::KeyIsHold
            | kv::WriteStatus::HoldMismatch
            | kv::WriteStatus::HoldConfirmed
            | kv::WriteStatus::HoldReleased
            | kv::WriteStatus::HoldExpired => Self::ConditionFailed,
        }
    }
}

impl From<&kv::WriteResult> for Outcome {
    fn from(result: &kv::WriteResult) -> Self {
        Self::Write(WriteResult {
            status: result.status.into(),
            version: result.version,
            was_present: result.was_present,
            counter: result.counter,
            previous_value: result.previous_value.as_deref().map(Value::from_bytes),
        })
    }
}

impl From<&kv::ReadResult> for Outcome {
    fn from(result: &kv::ReadResult) -> Self {
        Self::Read {
            value: result.value.as_deref().map(Value::from_bytes),
            version: result.version,
        }
    }
}

impl From<kv::TransactionStatus> for TransactionStatus {
    fn from(status: kv::TransactionStatus) -> Self {
        match status {
            kv::TransactionStatus::Applied => Self::Applied,
            kv::TransactionStatus::Aborted => Self::Aborted,
            kv::TransactionStatus::Cancelled => Self::Cancelled,
            kv::TransactionStatus::IdExpired => Self::IdExpired,
            kv::TransactionStatus::IdMismatch => Self::IdMismatch,
        }
    }
}

impl<'a> TransactionEvent<'a> {
    /// Returns the event of an attempt without an answer. [`Self::with_result`] adds one, and a refusal sets `status`.
    pub fn from_transaction(
        transaction: &'a kv::Transaction,
        invoked_us: u64,
        completed_us: u64,
    ) -> Self {
        let create_step = |item: &'a kv::TransactionOperation| Step {
            key: &item.key,
            action: match &item.operation {
                kv::Operation::Get => Action::Plain(Operation::Get),
                kv::Operation::Check { condition } => Action::Check(condition.into()),
                operation => Action::Plain(operation.into()),
            },
            is_required: item.is_required,
            result: StepResult::Unreported,
        };
        Self {
            call: Call::Execute,
            request_id: (!transaction.is_read_only())
                .then(|| hash_request_id(&transaction.request_id)),
            steps: transaction.operations.iter().map(create_step).collect(),
            status: TransactionStatus::Unknown,
            invoked_us,
            completed_us,
        }
    }

    /// Returns the event with the answer `result`.
    pub fn with_result(self, result: &kv::TransactionResult) -> Self {
        self.with_step_results(result, |_| true)
    }

    /// Returns the event of a resolve of this transaction, without an answer.
    pub fn into_resolve(self) -> Self {
        Self { call: Call::Resolve, ..self }
    }

    /// Returns the event of a resolve through `key`, with the answer `result`.
    pub fn with_resolved_result(self, key: &[u8], result: &kv::WriteResult) -> Self {
        let result = kv::TransactionResult::from_resolved_part(result).unwrap_or_else(|| {
            let status = kv::TransactionStatus::from_part_status(result.status);
            kv::TransactionResult { status, operations: Vec::new() }
        });
        self.into_resolve().with_step_results(&result, |step| step.key == key)
    }

    fn with_step_results(
        mut self,
        result: &kv::TransactionResult,
        is_answered: impl Fn(&Step) -> bool,
    ) -> Self {
        self.status = result.status.into();
        let steps = self.steps.iter_mut().filter(|step| is_answered(step));
        for (step, result) in steps.zip(&result.operations) {
            step.result = convert_operation_result(step.action, result);
        }
        self
    }
}

fn convert_operation_result(action: Action, result: &kv::OperationResult) -> StepResult {
    match (action, result.find_exact(), result.find_status()) {
        (Action::Plain(Operation::Get), Some(result), _) => StepResult::Exact(Outcome::Read {
            value: result.previous_value.as_deref().map(Value::from_bytes),
            version: result.version,
        }),
        (Action::Plain(_), Some(result), _) => StepResult::Exact(result.into()),
        (_, _, Some(kv::WriteStatus::Applied)) => StepResult::Succeeded,
        (_, _, Some(_)) => StepResult::Failed,
        (_, _, None) => StepResult::Unreported,
    }
}
