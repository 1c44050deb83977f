//! The execution of a [`Batch`].

use super::Store;
use crate::evaluation::{ValueBuffer, collect_batch_results, describe_state, evaluate_change};
use crate::payload::{BatchView, Change, OperationView, PayloadView};
use crate::{ApplySink, Batch, CommandTime, WriteResult, WriteStatus, encode_batch};

impl Store {
    pub(super) fn execute_batch(
        &mut self,
        batch: &BatchView,
        time: CommandTime,
        sink: &mut dyn ApplySink,
    ) -> Vec<WriteResult> {
        let execute_step = |index: usize| {
            let command = &batch.steps[index].command;
            Some(match &command.operation {
                OperationView::Change(Change::Get) if index >= batch.recorded_step_count => {
                    // It shares a large value with the store, because no reservation covers a copy.
                    let mut state = self.get(command.key);
                    if command.hides_hold {
                        state.hide_hold_value();
                    }
                    let result = describe_state(WriteStatus::Applied, (&state).into());
                    WriteResult { previous_value: state.value, ..result }
                }
                OperationView::Change(read) if index >= batch.recorded_step_count => {
                    let state = self.keys.find_state(command.key);
                    evaluate_change(read, command.hides_hold, state, 0, &mut ValueBuffer::default())
                        .0
                }
                OperationView::Resolve if self.has_lost_records() => {
                    let result =
                        self.execute_command(command, batch.get_step_time(index, time), sink);
                    // A skipped resolve ends the batch, and so skips the writes after it.
                    self.skip_replayed_command(
                        command.id,
                        command.key,
                        command.operation.ends_batch(result.status),
                    );
                    result
                }
                _ => self.execute_command(command, batch.get_step_time(index, time), sink),
            })
        };
        collect_batch_results(batch, batch.steps.len(), execute_step)
            .expect("every executed step has a result")
    }

    /// Like [`Self::find_result`] for each step of `batch`, or `None` if one may still execute. It omits the reads after
    /// the last write, which have no records.
    pub fn find_batch_results(&self, batch: &Batch, time_s: u32) -> Option<Vec<WriteResult>> {
        let mut payload = Vec::new();
        encode_batch(batch, time_s, &mut payload);
        let PayloadView::Batch(batch) = PayloadView::decode(&payload)? else { return None };
        let find_result = |index: usize| {
            let command = &batch.steps[index].command;
            self.find_stored_result(command, time_s).or_else(|| {
                matches!(command.operation, OperationView::Change(Change::Guard)).then(|| {
                    describe_state(WriteStatus::Applied, self.keys.find_state(command.key))
                })
            })
        };
        collect_batch_results(&batch, batch.recorded_step_count, find_result)
            .filter(|results| !results.is_empty())
    }
}
