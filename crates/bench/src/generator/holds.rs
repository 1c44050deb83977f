//! Follows each hold from its creation to its end: a confirmation, a release, or an expiry that reads confirm.

use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_client::{Completion, Reply, Request};
use epochkv_kv::{
    HoldAction, HoldRequest, LifetimeOperation, Operation, TransactionOperation, TransactionStatus,
    WriteStatus, format_request_id,
};

use super::Context;
use super::session::{Duplication, Measurement, Pending, Purpose};
use super::transactions::create_transaction;
use crate::latency::PhaseSamples;

/// One in this many expiries is timed, by reads from the deadline on.
const EXPIRY_SAMPLING_INTERVAL: u8 = 64;
/// The other holds are first read this long after their deadline.
const EXPIRY_READ_DELAY: Duration = Duration::from_secs(3);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A hold that is present this long after its deadline has leaked.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(120);

/// What a client does with its hold.
#[derive(Clone, Debug)]
pub(super) enum HoldEnding {
    Confirm { after: Duration, operations: Vec<TransactionOperation> },
    Release { after: Duration },
    Abandon,
}

/// The stage of the request that carries a [`HoldState`].
#[derive(Clone, Debug)]
pub(super) enum HoldStage {
    Creating(HoldEnding),
    Ending,
    Expiring { is_timed: bool },
}

/// A hold that may still have its units.
#[derive(Clone, Debug)]
pub(super) struct HoldState {
    pub(super) key: Bytes,
    pub(super) hold_id: Bytes,
    pub(super) ttl: Duration,
    /// The arrival of the creation.
    pub(super) arrival: Measurement,
    pub(super) stage: HoldStage,
}

impl HoldState {
    /// Returns the next request of the hold, given the last `completion` of its current one, or an error if it has leaked.
    pub(super) fn advance_stage(
        mut self: Box<Self>,
        completion: &Completion,
        context: &Context,
        samples: &mut [PhaseSamples],
    ) -> Result<Option<Pending>, String> {
        let (now, deadline) = (completion.completed_at, self.arrival.scheduled_at + self.ttl);
        let is_applied = match &completion.outcome {
            Ok(Reply::Hold(result)) => Some(result.status == WriteStatus::Applied),
            Ok(Reply::Transaction(result)) => Some(result.status == TransactionStatus::Applied),
            _ => None,
        };
        let (is_timed, read_at) = match (
            std::mem::replace(&mut self.stage, HoldStage::Ending),
            is_applied,
        ) {
            (HoldStage::Creating(_), Some(false)) | (HoldStage::Ending, Some(true)) => {
                return Ok(None);
            }
            (HoldStage::Creating(HoldEnding::Confirm { after, operations }), Some(true)) => {
                return Ok(Some(self.create_ending(
                    now + after,
                    Some(operations),
                    context,
                    samples,
                )));
            }
            (HoldStage::Creating(HoldEnding::Release { after }), Some(true)) => {
                return Ok(Some(self.create_ending(now + after, None, context, samples)));
            }
            (HoldStage::Creating(_), Some(true))
                if rand::random::<u8>().is_multiple_of(EXPIRY_SAMPLING_INTERVAL) =>
            {
                (true, deadline)
            }
            (HoldStage::Creating(_) | HoldStage::Ending, _) => {
                (false, deadline + EXPIRY_READ_DELAY)
            }
            (HoldStage::Expiring { is_timed }, _) => {
                let delay = now.saturating_duration_since(deadline);
                if matches!(&completion.outcome, Ok(Reply::Get(result)) if result.value.is_none()) {
                    if is_timed {
                        let Measurement { phase_index, stream_index, second, .. } = self.arrival;
                        samples[phase_index].streams[stream_index]
                            .expiry
                            .record(second, Some(delay));
                    }
                    return Ok(None);
                }
                if delay > EXPIRY_TIMEOUT {
                    return Err(format!(
                        "hold \"{}\" is not absent {delay:.0?} after its deadline",
                        self.key.escape_ascii()
                    ));
                }
                (is_timed, now + EXPIRY_POLL_INTERVAL.max(delay / 8))
            }
        };
        self.stage = HoldStage::Expiring { is_timed };
        let request = Request::Get(self.key.clone());
        Ok(Some(
            Pending::new(None, request, Purpose::Resolve, read_at.max(now)).with_hold(Some(self)),
        ))
    }

    /// Returns the confirmation with `operations`, or else the release. It is timed if `scheduled_at` is in the hold's phase.
    fn create_ending(
        self: Box<Self>,
        scheduled_at: Instant,
        operations: Option<Vec<TransactionOperation>>,
        context: &Context,
        samples: &mut [PhaseSamples],
    ) -> Pending {
        let request_id =
            format_request_id(context.convert_to_unix_us(scheduled_at) / 1000, rand::random());
        let (key, hold_id) = (self.key.clone(), self.hold_id.clone());
        let request = match operations {
            Some(mut operations) => {
                let operation =
                    Operation::Lifetime(Box::new(LifetimeOperation::ConfirmHold { hold_id }));
                operations.insert(0, TransactionOperation { key, operation, is_required: true });
                create_transaction(request_id, operations)
            }
            None => Request::Hold(HoldRequest {
                key,
                request_id,
                action: HoldAction::Release { hold_id },
            }),
        };
        let Measurement { phase_index, phase_start, .. } = self.arrival;
        let time_s = (scheduled_at - phase_start).as_secs_f64();
        let purpose = if time_s < context.workload.phases[phase_index].duration_s {
            let (second, duplication) = (time_s as usize, Duplication::Never);
            samples[phase_index].unfinished_counts[second] += 1;
            Purpose::Measured(Measurement { second, scheduled_at, duplication, ..self.arrival })
        } else {
            Purpose::Resolve
        };
        Pending::new(None, request, purpose, scheduled_at).with_hold(Some(self))
    }
}
