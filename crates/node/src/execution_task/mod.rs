//! Lets other threads run the executions of a flush, while the node continues.
//!
//! The node lends some state machines to a task, together with their executions. Any thread may run the task, and the first
//! use of a lent state machine runs it or waits for it. So the node never sees a state that lacks an execution, and nothing
//! that it does depends on whether, when or where the task ran.

pub(crate) mod batch;

use std::cell::OnceCell;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, MutexGuard};

use epochkv_consensus::RangeId;
use epochkv_kv::{MemoryUse, Store};
use rustc_hash::FxHashMap;

use self::batch::{Completion, StateSet, run_batch};
use crate::events::Execution;
use crate::state_events::StateEvents;
use crate::state_machine::StateMachine;

/// The input and the output of a task.
#[derive(Debug, Default)]
pub(crate) struct TaskContents {
    states: LentStates,
    executions: Vec<Execution>,
    /// `None` until the task has run.
    completions: Option<Vec<Completion>>,
    state_events: StateEvents,
}

#[derive(Debug, Default)]
struct LentStates {
    /// A state machine is `None` once its cell has taken it back.
    slots: Vec<Option<StateMachine>>,
    indexes: FxHashMap<RangeId, usize>,
}

impl StateSet for LentStates {
    fn get_state(&self, range: RangeId) -> &StateMachine {
        self.slots[self.indexes[&range]]
            .as_ref()
            .expect("a cell takes its state back after the run")
    }

    fn get_state_mut(&mut self, range: RangeId) -> &mut StateMachine {
        self.slots[self.indexes[&range]]
            .as_mut()
            .expect("a cell takes its state back after the run")
    }
}

/// Executions that the caller of the node may run on another thread. The node itself runs those that nobody has started
/// when it needs them.
#[derive(Clone, Debug, Default)]
pub struct ExecutionTask(Arc<Mutex<TaskContents>>);

impl ExecutionTask {
    /// Runs the task, unless it has run. It waits for a thread that is running it.
    ///
    /// # Panics
    ///
    /// If a command cannot be decoded. The node then panics too, before it answers anything that follows that command.
    pub fn run(&self) {
        drop(self.lock_finished());
    }

    pub(crate) fn lock_contents(&self) -> MutexGuard<'_, TaskContents> {
        self.0.lock().expect("no execution of the task has panicked")
    }

    fn lock_finished(&self) -> MutexGuard<'_, TaskContents> {
        let mut contents = self.lock_contents();
        if contents.completions.is_none() {
            let executions = std::mem::take(&mut contents.executions);
            let mut completions = Vec::with_capacity(executions.len());
            let TaskContents { states, state_events, .. } = &mut *contents;
            run_batch(&executions, states, &mut completions, state_events);
            contents.completions = Some(completions);
        }
        contents
    }

    /// Finishes the task, moves its events to `sink`, and returns its completions in the order of the executions.
    pub(crate) fn take_completions(&self, sink: &mut StateEvents) -> Vec<Completion> {
        let mut contents = self.lock_finished();
        sink.append_events(std::mem::take(&mut contents.state_events));
        contents.completions.replace(Vec::new()).expect("the task has run")
    }
}

impl TaskContents {
    pub fn with_capacity(execution_count: usize) -> Self {
        Self { executions: Vec::with_capacity(execution_count), ..Self::default() }
    }

    pub fn get_execution_count(&self) -> usize {
        self.executions.len()
    }

    /// Adds an execution of a range whose state machine has been lent.
    pub fn push_execution(&mut self, execution: Execution) {
        self.executions.push(execution);
    }
}

/// What a cell knows of its state machine without waiting for the task.
#[derive(Debug)]
struct Loan {
    task: ExecutionTask,
    index: usize,
    /// No operation of a task changes it.
    horizon_s: u32,
    memory_use: MemoryUse,
    first_deadline_ms: Option<u64>,
    is_expiry_paused: bool,
}

/// A state machine that can be lent to an [`ExecutionTask`]. Dereferencing it takes it back.
#[derive(Debug)]
pub(crate) struct StateCell {
    state: OnceCell<StateMachine>,
    /// It ends with the first mutable use.
    loan: Option<Loan>,
}

impl StateCell {
    /// Moves the state machine of `range` to `contents`, which `task` must get before the next use of this cell.
    pub fn lend(&mut self, range: RangeId, task: &ExecutionTask, contents: &mut TaskContents) {
        let StateMachine { horizon_s, .. } = *self.deref_mut();
        let (index, memory_use) = (contents.states.slots.len(), self.get_memory_use());
        let (first_deadline_ms, is_expiry_paused) =
            (self.find_first_deadline_ms(), self.is_expiry_paused());
        self.loan = Some(Loan {
            task: task.clone(),
            index,
            horizon_s,
            memory_use,
            first_deadline_ms,
            is_expiry_paused,
        });
        contents.states.slots.push(self.state.take());
        contents.states.indexes.insert(range, index);
    }

    /// Takes the state machine back. Returns whether it is exactly as its task left it.
    pub fn end_loan(&mut self) -> bool {
        let _: &StateMachine = self;
        self.loan.take().is_some()
    }

    /// Returns [`StateMachine::horizon_s`], without waiting.
    pub fn get_horizon_s(&self) -> u32 {
        self.loan.as_ref().map_or_else(|| self.horizon_s, |loan| loan.horizon_s)
    }

    /// Returns the memory use without waiting, and so without the executions of the current task.
    pub fn get_memory_use(&self) -> MemoryUse {
        self.loan.as_ref().map_or_else(|| (**self).get_memory_use(), |loan| loan.memory_use)
    }

    /// Like [`Self::get_memory_use`], for the earliest deadline of a key.
    pub fn find_first_deadline_ms(&self) -> Option<u64> {
        match &self.loan {
            Some(loan) => loan.first_deadline_ms,
            None => self.find_store()?.find_first_deadline_ms(),
        }
    }

    /// Like [`Self::get_memory_use`], for [`Store::is_expiry_paused`].
    pub fn is_expiry_paused(&self) -> bool {
        match &self.loan {
            Some(loan) => loan.is_expiry_paused,
            None => self.find_store().is_some_and(Store::is_expiry_paused),
        }
    }

    pub fn into_inner(mut self) -> StateMachine {
        self.end_loan();
        self.state.into_inner().expect("the loan has ended")
    }
}

impl From<StateMachine> for StateCell {
    fn from(state: StateMachine) -> Self {
        Self { state: state.into(), loan: None }
    }
}

impl Deref for StateCell {
    type Target = StateMachine;

    fn deref(&self) -> &StateMachine {
        self.state.get_or_init(|| {
            let Loan { task, index, .. } = self.loan.as_ref().expect("an empty cell has a loan");
            task.lock_finished().states.slots[*index]
                .take()
                .expect("only this cell takes its state")
        })
    }
}

impl DerefMut for StateCell {
    fn deref_mut(&mut self) -> &mut StateMachine {
        self.end_loan();
        self.state.get_mut().expect("the loan has ended")
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use epochkv_consensus::{Instance, Order, Proposal, Release};
    use epochkv_kv::{Command, Condition};

    use super::batch::{Answer, MAX_LARGE_RESULT_BYTES};
    use super::*;

    use crate::events::Work;
    use crate::state_machine::{Contents, encode_write};

    fn create_apply(payload: Bytes) -> Work {
        let proposal = Proposal { key_hash: 0, origin: 0, request_number: 1, payload };
        let instance = Instance { proposal, horizon_s: 0, order: Order::Slot };
        Work::Command { instance, is_origin: false, is_watched: false }
    }

    fn create_put(value_size: usize) -> Work {
        let (value, condition) = (vec![7; value_size].into(), Condition::Always);
        let operation = epochkv_kv::Operation::Put { value, condition, returns_previous: false };
        let command = Command { key: "key".into(), request_id: "id".into(), operation };
        create_apply(encode_write(&command, 0))
    }

    fn create_get() -> Work {
        Work::Get { request_number: 2, key: b"key"[..].into() }
    }

    fn lend_new_state(operations: impl IntoIterator<Item = Work>) -> (StateCell, ExecutionTask) {
        let state = StateMachine { contents: Contents::Keys(Store::new(0)), horizon_s: 5 };
        let (mut cell, task) = (StateCell::from(state), ExecutionTask::default());
        let mut contents = task.lock_contents();
        cell.lend(RangeId(1), &task, &mut contents);
        for work in operations {
            contents.push_execution(Execution {
                range: RangeId(1),
                work,
                release: Release::Immediately,
            });
        }
        drop(contents);
        (cell, task)
    }

    #[test]
    fn lent_state_has_its_operations_once_whichever_thread_runs_them() {
        for _ in 0..200 {
            let (cell, task) = lend_new_state([create_get(), create_put(3), create_get()]);
            assert_eq!((cell.get_horizon_s(), cell.get_memory_use().stored_bytes), (5, 0));
            let stored = std::thread::scope(|scope| {
                scope.spawn(|| task.run());
                cell.find_store().unwrap().get(b"key")
            });
            assert_eq!(stored.value.as_deref(), Some(&[7; 3][..]));
            let [
                Completion { answer: Answer::Value(before), .. },
                Completion { answer: Answer::Value(after), .. },
            ] = &task.take_completions(&mut StateEvents::default())[..]
            else {
                panic!("the task has other results than its two reads");
            };
            assert_eq!((&before.value, after), (&None, &stored));
        }
    }

    #[test]
    fn task_keeps_a_bounded_size_of_large_values() {
        let gets = std::iter::repeat_with(create_get).take(600);
        let (_, task) = lend_new_state([create_put(2_048)].into_iter().chain(gets));
        let results = task.take_completions(&mut StateEvents::default());
        let read_count = results.iter().filter(|entry| matches!(entry.answer, Answer::Value(_)));
        assert_eq!((read_count.count(), results.len()), (MAX_LARGE_RESULT_BYTES / 2_048, 600));
    }

    #[test]
    fn deferred_read_waits_for_the_sync_of_a_later_command() {
        for release in [Release::Immediately, Release::AfterSync] {
            let (_, task) = lend_new_state([Work::Read { request_number: 2 }, create_get()]);
            let put = Execution { range: RangeId(1), work: create_put(3), release };
            task.lock_contents().push_execution(put);
            let releases = Vec::from_iter(
                task.take_completions(&mut StateEvents::default())
                    .iter()
                    .map(|completion| completion.release),
            );
            assert_eq!(releases, [release, Release::Immediately]);
        }
    }

    #[test]
    fn only_a_mutable_use_counts_as_a_change_after_the_task() {
        let (mut cell, _) = lend_new_state([create_put(3)]);
        assert_eq!(cell.get_stats().key_count, 1);
        assert!(cell.end_loan());
        let (mut cell, _) = lend_new_state([create_put(3)]);
        cell.remove_expired_requests(0);
        assert!(!cell.end_loan());
    }

    #[test]
    #[should_panic(expected = "no execution of the task has panicked")]
    fn undecodable_command_on_another_thread_stops_the_node() {
        let (cell, task) = lend_new_state([create_apply(Bytes::from_static(&[0x7f]))]);
        assert!(std::thread::spawn(move || task.run()).join().is_err());
        cell.get_stats();
    }
}
