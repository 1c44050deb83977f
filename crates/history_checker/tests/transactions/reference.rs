//! A serial store, which shares no code with the checker's model, and a recorder of its answers.

use epochkv_history_checker::{
    Action, Call, Condition, Event, History, Operation, Outcome, Status, Step, StepResult,
    TransactionEvent, TransactionStatus, Value, WriteResult,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

pub const GET: Action = Action::Plain(Operation::Get);

pub fn create_put(value: Value, condition: Condition) -> Action {
    Action::Plain(Operation::Put { value, condition, returns_previous: false })
}

/// Returns an add that keeps the counter at or above 0.
pub fn create_add(delta: i64) -> Action {
    Action::Plain(Operation::Add { delta, min: Some(0), max: None, if_present: true })
}

pub fn create_step(key: &[u8], action: Action) -> Step<'_> {
    Step { key, action, is_required: true, result: StepResult::Unreported }
}

pub fn is_failure(result: StepResult) -> bool {
    result == StepResult::Failed
        || matches!(result, StepResult::Exact(Outcome::Write(result)) if result.status != Status::Applied)
}

/// Returns the result without its value and version.
pub fn omit_values(result: StepResult) -> StepResult {
    if is_failure(result) { StepResult::Failed } else { StepResult::Succeeded }
}

#[derive(Clone, Copy, Default)]
pub struct Register {
    pub value: Option<Value>,
    pub version: u64,
}

pub type Store<'a> = FxHashMap<&'a [u8], Register>;

impl Register {
    pub fn read_outcome(self) -> Outcome {
        Outcome::Read { value: self.value, version: self.version }
    }

    fn satisfies(self, condition: Condition, next_version: u64) -> bool {
        match condition {
            Condition::Always => true,
            Condition::Absent => self.value.is_none(),
            Condition::Present => self.value.is_some(),
            Condition::ValueEquals(value) => self.value == Some(value),
            Condition::VersionEquals(version) => next_version - 1 == version,
        }
    }

    fn execute_action(&mut self, action: Action, next_version: u64) -> StepResult {
        let before = self.value;
        let require =
            |is_met: bool, value| if is_met { Ok(value) } else { Err(Status::ConditionFailed) };
        let may_write = |condition| self.satisfies(condition, next_version);
        let mut counter = None;
        let change = match action {
            Action::Check(condition) if self.satisfies(condition, next_version) => {
                return StepResult::Succeeded;
            }
            Action::Check(_) => return StepResult::Failed,
            Action::Plain(Operation::Get | Operation::Resolve) => {
                return StepResult::Exact(self.read_outcome());
            }
            Action::WithExpiry(..)
            | Action::CheckDeadline
            | Action::Expire(_)
            | Action::Plain(Operation::Touch) => {
                unreachable!("no generated history has {action:?}")
            }
            Action::Plain(_) if matches!(before, Some(Value::Hold(_))) => Err(Status::KeyIsHold),
            Action::CreateHold { hold_id, .. } => {
                require(before.is_none(), Some(Value::Hold(hold_id)))
            }
            Action::ExtendHold { hold_id, .. } => {
                require(before == Some(Value::Hold(hold_id)), before)
            }
            Action::ConfirmHold(hold_id) | Action::ReleaseHold(hold_id) => {
                require(before == Some(Value::Hold(hold_id)), None)
            }
            Action::Plain(Operation::Put { value, condition, .. }) => {
                require(may_write(condition), Some(value))
            }
            Action::Plain(Operation::Delete { condition }) => require(may_write(condition), None)
                .and(before.map(|_| None).ok_or(Status::NotFound)),
            Action::Plain(Operation::Add { delta, min, max, if_present }) => {
                match before.unwrap_or(Value::Integer(0)) {
                    _ if if_present && before.is_none() => Err(Status::NotFound),
                    Value::Integer(current) => {
                        let is_in_bounds = (min.unwrap_or(i64::MIN)..=max.unwrap_or(i64::MAX))
                            .contains(&(current + delta));
                        counter = Some(if is_in_bounds { current + delta } else { current });
                        if is_in_bounds {
                            Ok(counter.map(Value::Integer))
                        } else {
                            Err(Status::OutOfBounds)
                        }
                    }
                    _ => Err(Status::NotAnInteger),
                }
            }
        };
        if let Ok(value) = change {
            *self = Self { value, version: next_version };
        }
        let (status, version) = (change.err().unwrap_or(Status::Applied), self.version);
        StepResult::Exact(Outcome::Write(WriteResult {
            status,
            version,
            was_present: before.is_some(),
            counter,
            previous_value: None,
        }))
    }
}

/// Fills in the results of `steps`. Returns the status, and the changed keys as they would be after a commit.
pub fn evaluate_steps<'a>(
    store: &Store<'a>,
    steps: &mut [Step<'a>],
) -> (TransactionStatus, Store<'a>) {
    let (mut status, mut changes) = (TransactionStatus::Applied, Store::default());
    for step in steps {
        let before = store.get(step.key).copied().unwrap_or_default();
        let mut register = changes.get(step.key).copied().unwrap_or(before);
        step.result = register.execute_action(step.action, before.version + 1);
        if register.version > before.version {
            changes.insert(step.key, register);
        }
        if step.is_required && is_failure(step.result) {
            status = TransactionStatus::Aborted;
        }
    }
    (status, changes)
}

/// Evaluates `steps`, and commits them unless they abort.
pub fn execute_steps<'a>(store: &mut Store<'a>, steps: &mut [Step<'a>]) -> TransactionStatus {
    let (status, changes) = evaluate_steps(store, steps);
    store.extend(changes.into_iter().filter(|_| status == TransactionStatus::Applied));
    status
}

/// Records executions as clients see them: within random intervals, and with some answers lost.
pub struct Recorder {
    pub history: History,
    pub random: SmallRng,
    /// The time of the present execution.
    pub time_us: u64,
    /// The longest time from an invocation to its execution, and from there to its completion.
    pub max_delay_us: u64,
    pub lost_fraction: f64,
}

impl Recorder {
    pub fn new(seed: u64, max_delay_us: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        Self {
            history: History::new(),
            random,
            time_us: max_delay_us,
            max_delay_us,
            lost_fraction: 0.0,
        }
    }

    fn draw_interval(&mut self) -> (u64, u64) {
        let [before_us, after_us] =
            [(); 2].map(|()| self.random.random_range(0..self.max_delay_us));
        (self.time_us - before_us, self.time_us + after_us)
    }

    /// Records one execution. A single plain operation becomes a single-key event.
    pub fn record_execution(
        &mut self,
        steps: &[Step],
        status: TransactionStatus,
        returns_values: bool,
    ) {
        let (request_id, (invoked_us, completed_us)) =
            (self.history.get_event_count(), self.draw_interval());
        let is_lost = self.random.random_bool(self.lost_fraction);
        if let [
            Step {
                key, action: Action::Plain(operation), result: StepResult::Exact(outcome), ..
            },
        ] = *steps
        {
            let outcome = if is_lost { Outcome::Unknown } else { outcome };
            return self
                .history
                .record(key, &Event { request_id, operation, outcome, invoked_us, completed_us });
        }
        let (call, request_id) = (Call::Execute, Some(request_id));
        let exact = TransactionEvent {
            call,
            request_id,
            steps: steps.to_vec(),
            status,
            invoked_us,
            completed_us,
        };
        let mut first = TransactionEvent {
            status: if is_lost { TransactionStatus::Unknown } else { status },
            ..exact.clone()
        };
        for step in first.steps.iter_mut().filter(|_| is_lost || !returns_values) {
            step.result = if is_lost { StepResult::Unreported } else { omit_values(step.result) };
        }
        self.history.record_transaction(&first);
        if self.random.random_bool(if is_lost { 0.5 } else { self.lost_fraction }) {
            let call = if self.random.random() { Call::Execute } else { Call::Resolve };
            let (invoked_us, completed_us) = (completed_us, completed_us + self.max_delay_us);
            self.history.record_transaction(&TransactionEvent {
                call,
                invoked_us,
                completed_us,
                ..exact
            });
        }
    }

    pub fn record_snapshot<'a>(&mut self, store: &Store<'a>, keys: impl Iterator<Item = &'a [u8]>) {
        let (snapshot_id, (invoked_us, completed_us)) =
            (self.history.get_event_count() as u32, self.draw_interval());
        let entries = keys.map(|key| {
            let register = store.get(key).filter(|register| register.value.is_some());
            (key, register.map_or(Outcome::ScannedAbsent, |register| register.read_outcome()))
        });
        self.history.record_snapshot(snapshot_id, entries, invoked_us, completed_us);
    }

    /// Executes each of `steps` alone, apart in time from all other executions. No answer is lost from now on.
    pub fn execute_in_isolation<'a>(
        &mut self,
        store: &mut Store<'a>,
        steps: impl Iterator<Item = Step<'a>>,
    ) {
        self.lost_fraction = 0.0;
        self.time_us += 3 * self.max_delay_us;
        for mut steps in steps.map(|step| [step]) {
            let status = execute_steps(store, &mut steps);
            self.record_execution(&steps, status, true);
        }
        self.time_us += 3 * self.max_delay_us;
    }
}
