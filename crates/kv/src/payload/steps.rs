//! The encoding of a list of operations on one key, and of a batch.
//!
//! ```text
//! step:  flag (0 or 1) | size | request ID, in a batch only | operation
//! batch: key | the first step's request ID | BATCH | permanent_time_s (u32) | steps
//! ```
//!
//! A step's operation has the bytes that it has in a command, so a retry may use either form.

use super::{BATCH, CommandView, OperationView, encode_header, encode_operation};
use crate::codec::{Reader, Writer};
use crate::request_id::EncodedId;
use crate::{Batch, CommandTime, Operation, is_permanent_id};

/// Appends `steps`, each of which is a flag, an optional request ID and an operation.
pub(super) fn encode_steps<'a>(
    steps: impl Iterator<Item = (bool, Option<&'a [u8]>, &'a Operation)>,
    output: &mut Vec<u8>,
) {
    let mut body = Vec::new();
    for (flag, request_id, operation) in steps {
        body.clear();
        if let Some(request_id) = request_id {
            EncodedId::write(request_id, &mut body);
        }
        encode_operation(operation, &mut body);
        output.push(flag.into());
        output.write_sized(&body);
    }
}

/// Reads at least one step, up to the end of `reader`. `read_step` gets the flag and the body of each.
#[inline]
pub(super) fn read_steps<'a>(
    mut reader: Reader<'a>,
    mut read_step: impl FnMut(bool, Reader<'a>) -> Option<()>,
) -> Option<()> {
    loop {
        read_step(reader.read_bool()?, Reader(reader.read_sized()?))?;
        if reader.0.is_empty() {
            return Some(());
        }
    }
}

/// Appends the payload of a valid `batch` to `output`.
///
/// Steps with a permanent request ID have the origin time `permanent_time_s`, which must not be behind, because it starts
/// their age. The others have that of the [`CommandTime`], which must not be ahead, because it expires them.
pub fn encode_batch(batch: &Batch, permanent_time_s: u32, output: &mut Vec<u8>) {
    encode_header(&batch.key, batch.steps.first().map_or(&[], |step| &step.request_id), output);
    output.push(BATCH);
    output.write_slice(&permanent_time_s.to_le_bytes());
    let steps = (batch.steps.iter()).map(|step| {
        (is_permanent_id(&step.request_id), Some(&step.request_id[..]), &step.operation)
    });
    encode_steps(steps, output);
}

/// A [`Batch`] that borrows from its payload.
pub(crate) struct BatchView<'a> {
    pub steps: Vec<BatchStepView<'a>>,
    /// The count of steps up to the last one that is no read. Only those have request records.
    pub recorded_step_count: usize,
    permanent_time_s: u32,
}

pub(crate) struct BatchStepView<'a> {
    pub command: CommandView<'a>,
    has_permanent_id: bool,
}

impl<'a> BatchView<'a> {
    /// Reads what follows the operation code.
    pub(super) fn read(key: &'a [u8], hides_hold: bool, mut reader: Reader<'a>) -> Option<Self> {
        let permanent_time_s = reader.read_u32()?;
        let mut steps = Vec::new();
        read_steps(reader, |has_permanent_id, mut body| {
            let command = CommandView::read(key, EncodedId::read(&mut body)?, hides_hold, body)?;
            matches!(command.operation, OperationView::Change(_) | OperationView::Resolve)
                .then(|| steps.push(BatchStepView { command, has_permanent_id }))
        })?;
        let is_read = |step: &&BatchStepView| matches!(&step.command.operation, OperationView::Change(change) if change.is_read());
        let recorded_step_count = steps.len() - steps.iter().rev().take_while(is_read).count();
        Some(Self { steps, recorded_step_count, permanent_time_s })
    }

    /// Returns the time of the step at `index`, in a batch with `time`.
    pub fn get_step_time(&self, index: usize, time: CommandTime) -> CommandTime {
        match self.steps[index].has_permanent_id {
            true => CommandTime::with_first_use(time.horizon_s, self.permanent_time_s),
            false => time,
        }
    }
}
