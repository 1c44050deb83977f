//! What a range replicates: keys or the configuration, and the expiry horizon.

use std::cell::RefCell;

use bytes::Bytes;
use epochkv_consensus::{Instance, Proposal, RangeId, copy_payload};
use epochkv_control::{ConfigCommand, ConfigResult, ConfigState};
use epochkv_kv::{
    ApplySink, Batch, Command, CommandOutcome, CommandTime, ExpiryChange, MemoryUse, Part,
    Reservation, Settle, Store, StoreStats, WriteResult,
};

use crate::encoding::{decode_exact, encode_into};

/// The first byte of a payload: a command of the range's [`Contents`].
const COMMAND_KIND: u8 = 0;
/// The first byte of a payload: a new expiry horizon.
const HORIZON_KIND: u8 = 1;
/// The first byte of a payload since cluster version 2: the origin's Unix second, and a command on a key.
const TIMED_COMMAND_KIND: u8 = 2;
/// The first byte of a payload since cluster version 2: a new horizon, and an optional [`ExpiryChange`].
const EXPIRY_KIND: u8 = 3;
/// The first byte of a payload since cluster version 4: like [`TIMED_COMMAND_KIND`], for [`CommandTime::with_first_use`].
const FIRST_USE_COMMAND_KIND: u8 = 4;
/// The first byte of a payload since cluster version 5: a new offset of the [`epochkv_kv::WatchClock`].
const WATCH_OFFSET_KIND: u8 = 5;

/// Up to this size, the copy of an encoded command costs less than an allocation of its own and one for its first clone.
const MAX_COPIED_COMMAND_SIZE: usize = 512;

/// The request number of a horizon command, for which no request waits. Numbers of requests start at 1.
pub(crate) const HORIZON_REQUEST_NUMBER: u64 = 0;
/// The request number of a [`Settle`], which is no client's write.
pub(crate) const SETTLE_REQUEST_NUMBER: u64 = u64::MAX - 1;
/// The request number of a part with an attempt. Its origin gets reports in place of an outcome.
pub(crate) const PART_REQUEST_NUMBER: u64 = u64::MAX;

#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "a box would add a cache miss to every operation")]
pub(crate) enum Contents {
    Keys(Store),
    Configuration(Box<ConfigState>),
}

/// Why a payload cannot be executed.
#[derive(Debug, thiserror::Error)]
enum PayloadError {
    #[error("unknown payload tag {0:?}")]
    Kind(Option<u8>),
    #[error(transparent)]
    Command(#[from] epochkv_kv::DecodeError),
    #[error("malformed configuration entry ({0})")]
    Configuration(postcard::Error),
    #[error("malformed horizon ({0})")]
    Horizon(postcard::Error),
}

/// What the origin answers with.
#[derive(Debug)]
pub(crate) enum Outcome {
    Write(WriteResult),
    Batch(Vec<WriteResult>),
    Configuration(Vec<ConfigResult>),
    /// The command has had no effect, and must be proposed again with a reservation of this size.
    Unreserved(usize),
    /// A horizon or a `Settle` has no result. That of a part or a queued command follows in a queue event.
    Absent,
}

impl From<CommandOutcome> for Outcome {
    #[inline]
    fn from(outcome: CommandOutcome) -> Self {
        match outcome {
            CommandOutcome::Write(result) => Self::Write(result),
            CommandOutcome::Batch(results) => Self::Batch(results),
            CommandOutcome::Unreserved { required_bytes } => Self::Unreserved(required_bytes),
            CommandOutcome::Queued(_)
            | CommandOutcome::Rejected { .. }
            | CommandOutcome::Settled => Self::Absent,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct StateMachine {
    pub contents: Contents,
    /// The highest executed horizon command. Proposers stamp their commands with it.
    pub horizon_s: u32,
}

pub(crate) fn encode_write(command: &Command, time_s: u32) -> Bytes {
    encode_timed_payload(command.get_size(), time_s, None, |payload| {
        epochkv_kv::encode_command(command, payload)
    })
}

/// Like [`encode_write`], with the digest of a long expected value. Since cluster version 5.
pub(crate) fn encode_write_with_digest(
    command: &Command,
    time_s: u32,
    reservation: Option<Reservation>,
) -> Bytes {
    encode_timed_payload(command.get_size(), time_s, reservation, |payload| {
        epochkv_kv::encode_command_with_digest(command, payload)
    })
}

/// Since cluster version 5.
pub(crate) fn encode_part(part: &Part, time_s: u32, reservation: Option<Reservation>) -> Bytes {
    encode_timed_payload(part.get_size(), time_s, reservation, |payload| {
        epochkv_kv::encode_part(part, payload)
    })
}

/// `size` is that of the command's keys and values. A `reservation` needs cluster version 6.
#[inline]
fn encode_timed_payload(
    size: usize,
    time_s: u32,
    reservation: Option<Reservation>,
    encode_command: impl Fn(&mut Vec<u8>),
) -> Bytes {
    thread_local! {
        static BUFFER: RefCell<Vec<u8>> = RefCell::default();
    }
    let encode_payload = |payload: &mut Vec<u8>| {
        payload.push(FIRST_USE_COMMAND_KIND);
        payload.extend_from_slice(&time_s.to_le_bytes());
        let start = payload.len();
        encode_command(payload);
        if let Some(reservation) = reservation {
            epochkv_kv::insert_reservation(reservation, start, payload);
        }
    };
    if size > MAX_COPIED_COMMAND_SIZE {
        let mut payload = Vec::with_capacity(size + 80);
        encode_payload(&mut payload);
        return payload.into();
    }
    BUFFER.with_borrow_mut(|payload| {
        payload.clear();
        encode_payload(payload);
        copy_payload(payload)
    })
}

/// Since cluster version 5. Steps with a permanent ID get `permanent_time_s`, and the others `time_s`.
pub(crate) fn encode_batch(
    batch: &Batch,
    time_s: u32,
    permanent_time_s: u32,
    reservation: Option<Reservation>,
) -> Bytes {
    encode_timed_payload(batch.get_size(), time_s, reservation, |payload| {
        epochkv_kv::encode_batch(batch, permanent_time_s, payload)
    })
}

/// Since cluster version 5.
pub(crate) fn encode_settle(key: &[u8], settle: &Settle) -> Bytes {
    let attempt_count = settle.outcomes.len() + settle.forgotten.len();
    let mut payload = Vec::with_capacity(key.len() + 32 * (attempt_count + 1));
    payload.push(COMMAND_KIND);
    epochkv_kv::encode_settle(key, settle, &mut payload);
    payload.into()
}

pub(crate) fn encode_configuration_entry(commands: &[&ConfigCommand], wall_ms: u64) -> Bytes {
    let mut payload = vec![COMMAND_KIND];
    encode_into(&(commands, wall_ms), &mut payload);
    payload.into()
}

pub(crate) fn encode_horizon(horizon_s: u32, change: Option<ExpiryChange>) -> Bytes {
    let mut payload = Vec::new();
    encode_into(&(EXPIRY_KIND, horizon_s, change), &mut payload);
    payload.into()
}

/// Since cluster version 5.
pub(crate) fn encode_watch_offset(offset_s: u32) -> Bytes {
    let mut payload = Vec::new();
    encode_into(&(WATCH_OFFSET_KIND, offset_s), &mut payload);
    payload.into()
}

/// Returns the encoded command, unless `instance` only advances the horizon.
pub(crate) fn find_command(instance: &Instance) -> Option<&[u8]> {
    match &instance.proposal.payload[..] {
        [COMMAND_KIND, command @ ..]
        | [TIMED_COMMAND_KIND | FIRST_USE_COMMAND_KIND, _, _, _, _, command @ ..] => Some(command),
        _ => None,
    }
}

/// Returns whether the ID of `proposal` was live at its origin's time, and has expired at the Unix second `now_s`.
pub(crate) fn has_expired_in_transit(proposal: &Proposal, now_s: u32) -> bool {
    let [TIMED_COMMAND_KIND | FIRST_USE_COMMAND_KIND, timed @ ..] = &proposal.payload[..] else {
        return false;
    };
    timed.split_first_chunk().is_some_and(|(time, command)| {
        epochkv_kv::find_encoded_expiry_s(command)
            .is_some_and(|expiry_s| (u32::from_le_bytes(*time)..now_s).contains(&expiry_s))
    })
}

impl StateMachine {
    /// Executes a committed command of `range`. Live execution, closings, followers, replay and salvage all end here.
    ///
    /// # Panics
    ///
    /// If this release cannot decode the command. That stops the node before it executes or answers anything more: a
    /// replica that skipped the command would differ from those that executed it.
    pub fn apply(
        &mut self,
        range: RangeId,
        instance: &Instance,
        sink: &mut impl ApplySink,
    ) -> Outcome {
        let result = self.execute_payload(&instance.proposal.payload, instance.horizon_s, sink);
        result.unwrap_or_else(|error| {
            panic!(
                "cannot decode a committed command of range {range}: {error}; the node stops so that its \
                 replica does not diverge; start it with the newest release that the cluster has run"
            )
        })
    }

    fn execute_payload(
        &mut self,
        payload: &[u8],
        horizon_s: u32,
        sink: &mut impl ApplySink,
    ) -> Result<Outcome, PayloadError> {
        Ok(match (payload.split_first(), &mut self.contents) {
            (Some((&COMMAND_KIND, command)), Contents::Keys(store)) => {
                store.apply_command(command, CommandTime::new(horizon_s, None), sink)?.into()
            }
            (Some((&COMMAND_KIND, entry)), Contents::Configuration(state)) => {
                let (commands, wall_ms): (Vec<ConfigCommand>, u64) =
                    decode_exact(entry).map_err(PayloadError::Configuration)?;
                Outcome::Configuration(state.apply(&commands, wall_ms))
            }
            (
                Some((&kind @ (TIMED_COMMAND_KIND | FIRST_USE_COMMAND_KIND), timed)),
                Contents::Keys(store),
            ) => {
                let (time, command) = timed
                    .split_first_chunk()
                    .ok_or(epochkv_kv::DecodeError::Malformed("command time"))?;
                let time_s = u32::from_le_bytes(*time);
                let time = match kind {
                    TIMED_COMMAND_KIND => CommandTime::new(horizon_s, Some(time_s)),
                    _ => CommandTime::with_first_use(horizon_s, time_s),
                };
                store.apply_command(command, time, sink)?.into()
            }
            (Some((&EXPIRY_KIND, expiry)), Contents::Keys(store)) => {
                let (horizon_s, change) = decode_exact(expiry).map_err(PayloadError::Horizon)?;
                store.request_expiry_change(change, horizon_s);
                self.horizon_s = self.horizon_s.max(horizon_s);
                Outcome::Absent
            }
            (Some((&WATCH_OFFSET_KIND, offset)), Contents::Keys(store)) => {
                let offset_s = decode_exact(offset).map_err(PayloadError::Horizon)?;
                store.raise_watch_offset(self.horizon_s, offset_s);
                Outcome::Absent
            }
            (Some((&HORIZON_KIND, horizon)), _) => {
                let horizon_s = decode_exact(horizon).map_err(PayloadError::Horizon)?;
                self.horizon_s = self.horizon_s.max(horizon_s);
                Outcome::Absent
            }
            _ => return Err(PayloadError::Kind(payload.first().copied())),
        })
    }

    pub fn find_store(&self) -> Option<&Store> {
        match &self.contents {
            Contents::Keys(store) => Some(store),
            Contents::Configuration(_) => None,
        }
    }

    pub fn find_store_mut(&mut self) -> Option<&mut Store> {
        match &mut self.contents {
            Contents::Keys(store) => Some(store),
            Contents::Configuration(_) => None,
        }
    }

    pub fn find_configuration(&self) -> Option<&ConfigState> {
        match &self.contents {
            Contents::Keys(_) => None,
            Contents::Configuration(state) => Some(state),
        }
    }

    pub fn get_memory_use(&self) -> MemoryUse {
        self.find_store().map(Store::get_memory_use).unwrap_or_default()
    }

    pub fn get_stats(&self) -> StoreStats {
        self.find_store().map(Store::get_stats).unwrap_or_default()
    }

    /// Removes the request records that no command with a horizon of at least `floor_s` can need.
    pub fn remove_expired_requests(&mut self, floor_s: u32) {
        if let Some(store) = self.find_store_mut() {
            store.remove_expired_requests(floor_s);
        }
    }

    pub fn compute_digest(&self) -> u128 {
        let digest = match &self.contents {
            Contents::Keys(store) => store.compute_digest_with_requests(self.horizon_s),
            Contents::Configuration(state) => state.compute_digest(),
        };
        digest ^ u128::from(self.horizon_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_error(contents: Contents, payload: &[u8]) -> Option<String> {
        let mut state = StateMachine { contents, horizon_s: 0 };
        let digest = state.compute_digest();
        let error = state.execute_payload(payload, 0, &mut epochkv_kv::DiscardingSink).err()?;
        assert_eq!(state.compute_digest(), digest, "payload {payload:?} changed the state");
        Some(error.to_string())
    }

    #[test]
    fn undecodable_payload_is_an_error_and_changes_nothing() {
        let (keys, configuration) =
            (Contents::Keys(Store::new(0)), Contents::Configuration(Box::default()));
        let entry = encode_configuration_entry(&[&ConfigCommand::Verify], 1);
        assert_eq!(find_error(configuration.clone(), &entry), None);
        let cases: [(&Contents, &[u8], &str); 7] = [
            (&keys, &[], "payload tag None"),
            (&keys, &[0x7f, 1], "payload tag Some(127)"),
            (&keys, &[COMMAND_KIND, 1], "malformed command"),
            (&keys, &[HORIZON_KIND], "horizon"),
            (&keys, &[HORIZON_KIND, 1, 1], "horizon"),
            (&configuration, &[COMMAND_KIND, 1, 0x7f, 1], "configuration entry"),
            (&configuration, &[&entry[..], &[1]].concat(), "configuration entry"),
        ];
        for (contents, payload, expected) in cases {
            let error = find_error(contents.clone(), payload);
            assert!(error.as_ref().is_some_and(|error| error.contains(expected)), "{error:?}");
        }
    }
}
