//! The conversions of transactions, holds and writes with a deadline.
//!
//! A `from_` function gives the event of an attempt without an answer, and a `with_` method adds one. A refusal sets `status`.

use epochkv_kv as kv;
use epochkv_kv::LifetimeOperation;

use super::{convert_hold_id, convert_read_value};
use crate::{
    Action, Call, Condition, Expiry, Operation, Outcome, Step, StepResult, TransactionEvent,
    TransactionStatus, Value, hash_request_id,
};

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

impl From<&kv::Operation> for Action {
    /// # Panics
    ///
    /// On an operation that no client sends, an absolute deadline, or a condition on the deadline.
    fn from(operation: &kv::Operation) -> Self {
        match operation {
            kv::Operation::Get => Self::Plain(Operation::Get),
            kv::Operation::Check { condition } => Self::Check(condition.into()),
            kv::Operation::Lifetime(operation) => convert_lifetime_operation(operation),
            operation => Self::Plain(operation.into()),
        }
    }
}

fn convert_lifetime_operation(operation: &LifetimeOperation) -> Action {
    let convert_expiry = |expiry: &kv::Expiry| match expiry {
        kv::Expiry::Never => Expiry::Never,
        kv::Expiry::Keep => Expiry::Keep,
        kv::Expiry::Relative(deadline) => Expiry::After(convert_duration(deadline.ttl_ms)),
        kv::Expiry::Absolute(_) => panic!("a history cannot hold the expiry {expiry:?}"),
    };
    match operation {
        LifetimeOperation::Put { value, condition, returns_previous, expiry } => {
            let (value, condition) = (Value::from_bytes(value), Condition::from(condition));
            let put = Operation::Put { value, condition, returns_previous: *returns_previous };
            Action::WithExpiry(put, convert_expiry(expiry))
        }
        LifetimeOperation::SetExpiry {
            expiry,
            condition: kv::ExpiryCondition::Always,
            returns_previous: false,
        } => Action::WithExpiry(Operation::Touch, convert_expiry(expiry)),
        LifetimeOperation::GetLifetime => Action::CheckDeadline,
        LifetimeOperation::ConfirmHold { hold_id } => Action::ConfirmHold(convert_hold_id(hold_id)),
        LifetimeOperation::ExtendHold { hold_id, expiry: kv::Expiry::Relative(deadline) } => {
            let ttl_us = convert_duration(deadline.ttl_ms);
            Action::ExtendHold { hold_id: convert_hold_id(hold_id), ttl_us }
        }
        _ => panic!("a history cannot hold the operation {operation:?}"),
    }
}

fn convert_duration(duration_ms: u64) -> u64 {
    duration_ms.saturating_mul(1000)
}

/// A read of the deadline cannot fail a transaction, although its action can fail.
fn create_step(key: &[u8], action: Action, is_required: bool) -> Step<'_> {
    let is_required = is_required && action != Action::CheckDeadline;
    Step { key, action, is_required, result: StepResult::Unreported }
}

impl<'a> TransactionEvent<'a> {
    fn from_steps(request_id: Option<&[u8]>, steps: Vec<Step<'a>>, times_us: [u64; 2]) -> Self {
        let ([invoked_us, completed_us], status) = (times_us, TransactionStatus::Unknown);
        let request_id = request_id.map(hash_request_id);
        Self { call: Call::Execute, request_id, steps, status, invoked_us, completed_us }
    }

    /// Returns the event of `transaction`. A get recognizes a hold only if the transaction also reads its lifetime.
    pub fn from_transaction(
        transaction: &'a kv::Transaction,
        invoked_us: u64,
        completed_us: u64,
    ) -> Self {
        let steps = (transaction.operations.iter())
            .map(|item| create_step(&item.key, (&item.operation).into(), item.is_required));
        let request_id = (!transaction.is_read_only()).then_some(&transaction.request_id[..]);
        Self::from_steps(request_id, steps.collect(), [invoked_us, completed_us])
    }

    /// Returns the event of a single-key write, which may have a deadline. [`Self::with_write_result`] adds the answer.
    pub fn from_command(command: &'a kv::Command, invoked_us: u64, completed_us: u64) -> Self {
        let steps = vec![create_step(&command.key, (&command.operation).into(), true)];
        Self::from_steps(Some(&command.request_id), steps, [invoked_us, completed_us])
    }

    /// Returns the event of `request`. [`Self::with_hold_result`] adds the answer.
    pub fn from_hold(request: &'a kv::HoldRequest, invoked_us: u64, completed_us: u64) -> Self {
        let (mut request_id, mut legs) = (Some(&request.request_id[..]), &[][..]);
        let action = match &request.action {
            kv::HoldAction::Create { legs: held_legs, ttl_ms } => {
                legs = held_legs;
                let hold_id = convert_hold_id(&request.request_id);
                Action::CreateHold { hold_id, ttl_us: convert_duration(*ttl_ms) }
            }
            kv::HoldAction::Confirm { hold_id } => Action::ConfirmHold(convert_hold_id(hold_id)),
            kv::HoldAction::Release { hold_id } => Action::ReleaseHold(convert_hold_id(hold_id)),
            kv::HoldAction::Extend { hold_id, ttl_ms } => Action::ExtendHold {
                hold_id: convert_hold_id(hold_id),
                ttl_us: convert_duration(*ttl_ms),
            },
            kv::HoldAction::Show => {
                request_id = None;
                Action::Check(Condition::Always)
            }
        };
        let create_reserve = |leg: &'a kv::HoldLeg| {
            let delta = -i64::from(leg.amount);
            let add = Operation::Add { delta, min: Some(0), max: None, if_present: true };
            create_step(&leg.key, Action::Plain(add), true)
        };
        let first = create_step(&request.key, action, true);
        let steps = [first].into_iter().chain(legs.iter().map(create_reserve)).collect();
        Self::from_steps(request_id, steps, [invoked_us, completed_us])
    }

    /// Returns the event of a resolve of this request, without an answer.
    pub fn into_resolve(self) -> Self {
        Self { call: Call::Resolve, ..self }
    }

    /// Returns the event with the answer `result`.
    pub fn with_result(self, result: &kv::TransactionResult) -> Self {
        self.with_step_results(result, |_| true)
    }

    /// Returns the event of a resolve through `key`, with the answer `result`.
    pub fn with_resolved_result(self, key: &[u8], result: &kv::WriteResult) -> Self {
        self.into_resolve().with_write_result(key, result)
    }

    /// Returns the event with `result`, which `key` has given.
    pub fn with_write_result(self, key: &[u8], result: &kv::WriteResult) -> Self {
        let result = kv::TransactionResult::from_resolved_part(result).unwrap_or_else(|| {
            let status = kv::TransactionStatus::from_part_status(result.status);
            let operations = vec![kv::OperationResult::Exact(result.clone())];
            kv::TransactionResult { status, operations }
        });
        self.with_step_results(&result, |step| step.key == key)
    }

    /// Returns the event of [`Self::from_hold`] with the answer `result`.
    pub fn with_hold_result(mut self, result: &kv::HoldResult) -> Self {
        self.status = kv::TransactionStatus::from_part_status(result.status).into();
        if let Some((hold, _)) = &result.hold {
            let value = Value::Hold(convert_hold_id(&hold.hold_id));
            self.steps[0].action = Action::Check(Condition::ValueEquals(value));
        } else if self.request_id.is_none() {
            let is_absent = result.status != kv::WriteStatus::HoldMismatch;
            let condition = if is_absent { Condition::Absent } else { Condition::Present };
            (self.steps[0].action, self.status) =
                (Action::Check(condition), TransactionStatus::Applied);
        } else if let (Action::ReleaseHold(_), Some(leg_index)) =
            (self.steps[0].action, result.failed_leg_index)
        {
            // A release has no steps for its legs. The checker rejects an abort with any other status of a leg.
            self.steps[0].result = match result.status {
                kv::WriteStatus::Overflow => StepResult::LegOverflow(leg_index),
                _ => StepResult::Succeeded,
            };
        } else if self.status == TransactionStatus::Aborted {
            let failed_index = result.failed_leg_index.map_or(0, |index| index as usize + 1);
            self.steps[..failed_index]
                .iter_mut()
                .for_each(|step| step.result = StepResult::Succeeded);
            self.steps[failed_index].result = StepResult::Failed;
        }
        self
    }

    fn with_step_results(
        mut self,
        result: &kv::TransactionResult,
        is_answered: impl Fn(&Step) -> bool,
    ) -> Self {
        self.status = result.status.into();
        let answered =
            || self.steps.iter().filter(|step| is_answered(step)).zip(&result.operations);
        let lifetimes: Vec<_> = answered()
            .filter(|(step, _)| step.action == Action::CheckDeadline)
            .filter_map(|(step, result)| Some((step.key, result.find_exact()?.decode_lifetime()?)))
            .collect();
        let steps = self.steps.iter_mut().filter(|step| is_answered(step));
        for (step, result) in steps.zip(&result.operations) {
            let lifetime = lifetimes.iter().find(|(key, _)| *key == step.key);
            let lifetime = lifetime.map(|&(_, lifetime)| lifetime).unwrap_or_default();
            step.result = convert_operation_result(step.action, result, lifetime);
        }
        self
    }
}

fn convert_operation_result(
    action: Action,
    result: &kv::OperationResult,
    lifetime: kv::Lifetime,
) -> StepResult {
    let is_success = match (action, result.find_exact()) {
        (Action::Plain(Operation::Get), Some(result)) => {
            let (value, version) = (result.previous_value.clone(), result.version);
            let value = convert_read_value(&kv::ReadResult { value, version, lifetime });
            return StepResult::Exact(Outcome::Read { value, version });
        }
        (Action::Plain(_) | Action::WithExpiry(..), Some(result)) => {
            return StepResult::Exact(result.into());
        }
        // The model has one status for all failures of an operation on a hold.
        (
            Action::CreateHold { .. }
            | Action::ExtendHold { .. }
            | Action::ConfirmHold(_)
            | Action::ReleaseHold(_),
            Some(result),
        ) if result.status == kv::WriteStatus::Applied => return StepResult::Exact(result.into()),
        (Action::CheckDeadline, result) => result
            .and_then(kv::WriteResult::decode_lifetime)
            .map(|lifetime| lifetime.find_deadline().is_some()),
        _ => result.find_status().map(|status| status == kv::WriteStatus::Applied),
    };
    match is_success {
        Some(true) => StepResult::Succeeded,
        Some(false) => StepResult::Failed,
        None => StepResult::Unreported,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_leg_of_a_release_is_converted_only_for_an_overflow() {
        let action = kv::HoldAction::Release { hold_id: "hold".into() };
        let request = kv::HoldRequest { key: "key".into(), request_id: "id".into(), action };
        for (status, expected) in [
            (kv::WriteStatus::Overflow, StepResult::LegOverflow(1)),
            (kv::WriteStatus::OutOfBounds, StepResult::Succeeded),
        ] {
            let result = kv::HoldResult { failed_leg_index: Some(1), ..status.into() };
            let event = TransactionEvent::from_hold(&request, 0, 1).with_hold_result(&result);
            assert_eq!(
                (event.status, event.steps[0].result),
                (TransactionStatus::Aborted, expected)
            );
        }
    }
}
