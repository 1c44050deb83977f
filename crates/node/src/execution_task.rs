//! Lets other threads run the executions of a flush, while the node continues.
//!
//! The node lends some state machines to a task, together with their executions. Any thread may run the task, and the first
//! use of a lent state machine runs it or waits for it. So the node never sees a state that lacks an execution, and nothing
//! that it does depends on whether, when or where the task ran.

use std::cell::OnceCell;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use epochkv_consensus::{Instance, RangeId};
use epochkv_kv::{
    ACCESS_GROUP_SIZE, Access, MemoryUse, ReadResult, Store, prefetch_accesses, prefetch_value,
};

use crate::SMALL_PAYLOAD_BYTES;
use crate::state_machine::{Outcome, StateMachine, find_command};

/// The total size of a task's large read results, above which it leaves them to the node's response budget.
const MAX_LARGE_RESULT_BYTES: usize = 1 << 20;

/// An operation on a lent state machine.
#[derive(Debug)]
pub(crate) enum Operation {
    /// The command's outcome is kept only with `is_origin`.
    Apply {
        instance: Instance,
        is_origin: bool,
    },
    Get {
        request_number: u64,
        key: Bytes,
    },
}

/// What the request of an [`Operation`] is answered with.
#[derive(Debug)]
pub(crate) enum OperationResult {
    Applied(Outcome),
    Read(ReadResult),
    /// The read found a value for which [`MAX_LARGE_RESULT_BYTES`] has no room.
    TooLarge,
}

/// The input and the output of a task.
#[derive(Debug, Default)]
pub(crate) struct TaskContents {
    /// A state machine is `None` once its cell has taken it back.
    states: Vec<(RangeId, Option<StateMachine>)>,
    /// Each with the index of its state machine.
    operations: Vec<(usize, Operation)>,
    /// Each with its state machine's index and its request number. `None` until the task has run.
    results: Option<Vec<(usize, u64, OperationResult)>>,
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
        if contents.results.is_none() {
            contents.results = Some(contents.run_operations());
        }
        contents
    }

    /// Finishes the task, and returns its results in the order of the operations.
    pub(crate) fn take_results(&self) -> Vec<(usize, u64, OperationResult)> {
        let mut contents = self.lock_finished();
        contents.operations = Vec::new();
        contents.results.replace(Vec::new()).expect("the task has run")
    }
}

impl TaskContents {
    pub fn get_operation_count(&self) -> usize {
        self.operations.len()
    }

    pub fn reserve_operations(&mut self, count: usize) {
        self.operations.reserve(count);
    }

    /// Adds an operation on the state machine that was lent last.
    pub fn push_operation(&mut self, operation: Operation) {
        self.operations.push((self.states.len() - 1, operation));
    }

    fn run_operations(&mut self) -> Vec<(usize, u64, OperationResult)> {
        let Self { states, operations, .. } = self;
        let (mut results, mut large_bytes) = (Vec::with_capacity(operations.len()), 0);
        for group in operations.chunks(ACCESS_GROUP_SIZE) {
            prefetch_group(|| {
                group.iter().filter_map(|(index, operation)| {
                    let access = match operation {
                        Operation::Apply { instance, .. } => Access::Apply(find_command(instance)?),
                        Operation::Get { key, .. } => Access::Get(key),
                    };
                    Some((states[*index].1.as_ref()?.find_store()?, access))
                })
            });
            for &(index, ref operation) in group {
                let (range, state) = &mut states[index];
                let state = state.as_mut().expect("a cell takes its state back after the run");
                match operation {
                    Operation::Apply { instance, is_origin } => {
                        let result = OperationResult::Applied(state.apply(*range, instance));
                        if *is_origin {
                            results.push((index, instance.proposal.request_number, result));
                        }
                    }
                    Operation::Get { request_number, key } => {
                        let store = state.find_store().expect("only a key range is lent");
                        let result = limit_result(store.get(key), &mut large_bytes);
                        results.push((index, *request_number, result));
                    }
                }
            }
        }
        // A key shares its reference count with other requests, which the node's thread is using.
        operations.retain(|(_, operation)| matches!(operation, Operation::Get { .. }));
        results
    }
}

/// Adds a large `result` to `large_bytes`, and drops it if that exceeds the limit.
fn limit_result(result: ReadResult, large_bytes: &mut usize) -> OperationResult {
    let size = result.value.as_ref().map_or(0, Bytes::len);
    if size > SMALL_PAYLOAD_BYTES {
        *large_bytes += size;
        if *large_bytes > MAX_LARGE_RESULT_BYTES {
            return OperationResult::TooLarge;
        }
    }
    OperationResult::Read(result)
}

/// Loads the commands and keys of a group into the cache, and then what the stores will read for them.
pub(crate) fn prefetch_group<'a, I: Iterator<Item = (&'a Store, Access<'a>)>>(
    iter_accesses: impl Fn() -> I,
) {
    iter_accesses()
        .for_each(|(_, Access::Get(bytes) | Access::Apply(bytes))| prefetch_value(bytes));
    prefetch_accesses(iter_accesses());
}

/// What a cell knows of its state machine without waiting for the task.
#[derive(Debug)]
struct Loan {
    task: ExecutionTask,
    index: usize,
    /// No operation of a task changes it.
    horizon_s: u32,
    memory_use: MemoryUse,
}

/// A state machine that can be lent to an [`ExecutionTask`]. Dereferencing it takes it back.
#[derive(Debug)]
pub(crate) struct StateCell {
    state: OnceCell<StateMachine>,
    /// It ends with the first mutable use.
    loan: Option<Loan>,
}

impl StateCell {
    /// Moves the state machine of `range` to `task`, whose locked contents are `contents`.
    pub fn lend(&mut self, range: RangeId, task: &ExecutionTask, contents: &mut TaskContents) {
        let StateMachine { horizon_s, .. } = *self.deref_mut();
        let (index, memory_use) = (contents.states.len(), self.get_memory_use());
        self.loan = Some(Loan { task: task.clone(), index, horizon_s, memory_use });
        contents.states.push((range, self.state.take()));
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
            task.lock_finished().states[*index].1.take().expect("only this cell takes its state")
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
    use epochkv_consensus::{Order, Proposal};
    use epochkv_kv::{Command, Condition};

    use super::*;
    use crate::ClusterVersion;
    use crate::state_machine::{Contents, encode_write};

    fn create_apply(payload: Bytes) -> Operation {
        let proposal = Proposal { key_hash: 0, origin: 0, request_number: 1, payload };
        let instance = Instance { proposal, horizon_s: 0, order: Order::Slot };
        Operation::Apply { instance, is_origin: false }
    }

    fn create_put(value_size: usize) -> Operation {
        let (value, condition) = (vec![7; value_size].into(), Condition::Always);
        let operation = epochkv_kv::Operation::Put { value, condition, returns_previous: false };
        let command = Command { key: "key".into(), request_id: "id".into(), operation };
        create_apply(encode_write(&command, 0, ClusterVersion::V1))
    }

    fn create_get() -> Operation {
        Operation::Get { request_number: 2, key: "key".into() }
    }

    fn lend_new_state(
        operations: impl IntoIterator<Item = Operation>,
    ) -> (StateCell, ExecutionTask) {
        let state = StateMachine { contents: Contents::Keys(Store::new(0)), horizon_s: 5 };
        let (mut cell, task) = (StateCell::from(state), ExecutionTask::default());
        let mut contents = task.lock_contents();
        cell.lend(RangeId(1), &task, &mut contents);
        operations.into_iter().for_each(|operation| contents.push_operation(operation));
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
            let [(.., OperationResult::Read(before)), (.., OperationResult::Read(after))] =
                &task.take_results()[..]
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
        let results = task.take_results();
        let read_count = results.iter().filter(|entry| matches!(entry.2, OperationResult::Read(_)));
        assert_eq!((read_count.count(), results.len()), (MAX_LARGE_RESULT_BYTES / 2_048, 600));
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
