//! The encoding of a command as a consensus payload: key, request ID, operation.
//!
//! The operation starts with one byte: its kind in the low 4 bits, and flags above them. The kind
//! [`EXTENSION`] is followed by a second byte. Request records keep a hash of the operation's
//! bytes, so this encoding is part of the disk format.
//!
//! Since cluster version 6, one byte with a [`Reservation`] may precede the operation: the kind [`EXTENSION`], and a code
//! from 1 to 15 in place of the flags. The hash omits it.

mod condition_digest;
mod settle;
mod steps;
mod transaction;

use smallvec::{SmallVec, smallvec};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{Reader, Scratch, Writer, select_flag};
use crate::records::RequestRecord;
use crate::request_id::{EncodedId, NO_EXPIRY};
use crate::{
    Command, CommandTime, Condition, Deadline, Expiry, ExpiryCondition, IdFingerprint,
    LifetimeOperation, MAX_KEY_SIZE, Operation, ReadResult, RemovalStep, Reservation,
    RestoredRecord, Settle, WriteStatus,
};
use condition_digest::ConditionDigest;
pub use condition_digest::encode_command_with_digest;
pub use settle::encode_settle;
pub(crate) use steps::BatchView;
pub use steps::encode_batch;
pub use transaction::encode_part;
pub(crate) use transaction::{PartOperationView, PartView};

const KIND_MASK: u8 = 0x0f;
const PUT: u8 = 0;
const DELETE: u8 = 1;
const ADD: u8 = 2;
const RESOLVE: u8 = 3;
const RESTORE_KEY: u8 = 4;
const RESTORE_REQUEST: u8 = 5;
const RESTORE_VERSION_FLOOR: u8 = 6;
const RESTORE_EXPIRY_FLOOR: u8 = 7;
const REMOVE_REQUEST_IDS: u8 = 8;
const REMOVAL_STEP: u8 = 9;
const RESTORE_FINGERPRINTS: u8 = 10;
// The remaining kinds exist since cluster version 5.
const BATCH: u8 = 11;
const PART: u8 = 12;
const SETTLE: u8 = 13;
const LIFETIME: u8 = 14;
const EXTENSION: u8 = 15;

const EXTENDED_GET: u8 = 0;
const EXTENDED_CHECK: u8 = 1;
const EXTENDED_GUARD: u8 = 2;
const EXTENDED_RESTORE_KEY_WITH_LIFETIME: u8 = 3;
const EXTENDED_RESUME_EXPIRY: u8 = 4;
const EXTENDED_START_RESTORE: u8 = 5;

const RETURNS_PREVIOUS_FLAG: u8 = 0x10;
const MIN_FLAG: u8 = 0x10;
const MAX_FLAG: u8 = 0x20;
const IF_PRESENT_FLAG: u8 = 0x40;
const VALUE_FLAG: u8 = 0x10;
const END_FLAG: u8 = 0x10;

const ALWAYS: u8 = 0;
const ABSENT: u8 = 1;
const PRESENT: u8 = 2;
const VALUE_EQUALS: u8 = 3;
const VERSION_EQUALS: u8 = 4;
/// Since cluster version 5.
const DIGEST_EQUALS: u8 = 5;

/// Appends the payload of `command` to `output`. The payload does not delimit itself.
pub fn encode_command(command: &Command, output: &mut Vec<u8>) {
    encode_header(&command.key, &command.request_id, output);
    encode_operation(&command.operation, output);
}

#[inline]
fn encode_header(key: &[u8], request_id: &[u8], output: &mut Vec<u8>) {
    output.write_sized(key);
    EncodedId::write(request_id, output);
}

/// Adds `reservation` to the command, batch or part that `output` has from `start` on. It needs cluster version 6.
#[inline]
pub fn insert_reservation(reservation: Reservation, start: usize, output: &mut Vec<u8>) {
    let mut reader = Reader(&output[start..]);
    (reader.read_sized().and_then(|_| EncodedId::read(&mut reader)))
        .expect("output has an encoded payload at start");
    output.insert(output.len() - reader.0.len(), EXTENSION | reservation.encode() << 4);
}

/// Reads the reservation after a payload's request ID, if there is one.
#[inline]
fn read_reservation(reader: &mut Reader) -> Option<Reservation> {
    let (tag, rest) = reader.0.split_first().filter(|&(tag, _)| tag & KIND_MASK == EXTENSION)?;
    Reservation::decode(tag >> 4).inspect(|_| reader.0 = rest)
}

/// Returns the reservation of `payload`. Without one, it may copy any size.
#[inline]
pub(crate) fn find_reservation(payload: &[u8]) -> Option<Reservation> {
    let mut reader = Reader(payload);
    reader.read_sized().and_then(|_| EncodedId::read(&mut reader))?;
    read_reservation(&mut reader)
}

#[inline]
fn encode_operation(operation: &Operation, output: &mut Vec<u8>) {
    match operation {
        Operation::Put { value, condition, returns_previous } => {
            output.push(PUT | select_flag(*returns_previous, RETURNS_PREVIOUS_FLAG));
            encode_condition(condition, output);
            output.write_slice(value);
        }
        Operation::Delete { condition } => {
            output.push(DELETE);
            encode_condition(condition, output);
        }
        &Operation::Add { delta, min, max, if_present } => {
            encode_addition(&Addition { delta, min, max, if_present }, output);
        }
        Operation::Get => output.write_slice(&[EXTENSION, EXTENDED_GET]),
        Operation::Check { condition } => {
            output.write_slice(&[EXTENSION, EXTENDED_CHECK]);
            encode_condition(condition, output);
        }
        Operation::Guard => output.write_slice(&[EXTENSION, EXTENDED_GUARD]),
        Operation::Resolve => output.push(RESOLVE),
        Operation::Restore(record) => encode_restored_record(record, output),
        Operation::RemoveRequestIds { end, min_age_s } => {
            output.push(REMOVE_REQUEST_IDS | select_flag(end.is_some(), END_FLAG));
            output.write_slice(&min_age_s.to_le_bytes());
            output.write_slice(end.as_deref().unwrap_or_default());
        }
        Operation::Removal(step) => {
            output.push(REMOVAL_STEP);
            append_postcard(step, output);
        }
        Operation::Lifetime(operation) => {
            output.push(LIFETIME);
            append_postcard(operation, output);
        }
    }
}

fn append_postcard(value: &impl serde::Serialize, output: &mut Vec<u8>) {
    *output =
        postcard::to_extend(value, std::mem::take(output)).expect("encoding to a Vec cannot fail");
}

fn read_postcard<'a, Value: serde::Deserialize<'a>>(reader: &mut Reader<'a>) -> Option<Value> {
    let value;
    (value, reader.0) = postcard::take_from_bytes(reader.0).ok()?;
    Some(value)
}

fn encode_addition(addition: &Addition, output: &mut impl Writer) {
    let &Addition { delta, min, max, if_present } = addition;
    let flags = select_flag(min.is_some(), MIN_FLAG)
        | select_flag(max.is_some(), MAX_FLAG)
        | select_flag(if_present, IF_PRESENT_FLAG);
    output.write_byte(ADD | flags);
    for number in [Some(delta), min, max].into_iter().flatten() {
        output.write_signed(number);
    }
}

fn encode_condition(condition: &Condition, output: &mut Vec<u8>) {
    match condition {
        Condition::Always => output.push(ALWAYS),
        Condition::Absent => output.push(ABSENT),
        Condition::Present => output.push(PRESENT),
        Condition::ValueEquals(value) => {
            output.push(VALUE_EQUALS);
            output.write_sized(value);
        }
        Condition::VersionEquals(version) => {
            output.push(VERSION_EQUALS);
            output.write_varint(*version);
        }
    }
}

fn encode_restored_record(record: &RestoredRecord, output: &mut Vec<u8>) {
    match record {
        RestoredRecord::Key { value, version } => {
            output.push(RESTORE_KEY | select_flag(value.is_some(), VALUE_FLAG));
            output.write_varint(*version);
            output.write_slice(value.as_deref().unwrap_or_default());
        }
        RestoredRecord::Request { request_id, fingerprint, result } => {
            output.push(RESTORE_REQUEST);
            EncodedId::write(request_id, output);
            RequestRecord::write(0, None, *fingerprint, result.borrow_value(), output);
        }
        RestoredRecord::KeyWithLifetime(state) => {
            output.write_slice(&[EXTENSION, EXTENDED_RESTORE_KEY_WITH_LIFETIME]);
            append_postcard(state, output);
        }
        RestoredRecord::ResumeExpiry(version) => {
            output.write_slice(&[EXTENSION, EXTENDED_RESUME_EXPIRY]);
            output.write_varint(*version);
        }
        RestoredRecord::StartRestore(version) => {
            output.write_slice(&[EXTENSION, EXTENDED_START_RESTORE]);
            output.write_varint(*version);
        }
        RestoredRecord::ExpiryFloor(floor_s) => {
            output.push(RESTORE_EXPIRY_FLOOR);
            output.write_slice(&floor_s.to_le_bytes());
        }
        RestoredRecord::Fingerprints(fingerprints) => {
            output.push(RESTORE_FINGERPRINTS);
            output.write_slice(fingerprints.as_flattened());
        }
        RestoredRecord::VersionFloor(version) => {
            output.push(RESTORE_VERSION_FLOOR);
            output.write_varint(*version);
        }
    }
}

/// Returns whether the bytes after a payload's request ID are those of a [`Settle`].
#[inline]
pub(crate) fn is_settle_operation(operation: &[u8]) -> bool {
    operation.first() == Some(&SETTLE)
}

/// Returns the key of a payload from [`encode_command`], or an empty slice if it is malformed.
#[inline]
pub fn get_encoded_key(payload: &[u8]) -> &[u8] {
    Reader(payload).read_sized().unwrap_or_default()
}

/// Returns the last Unix second of the request ID in `payload` that expires first, unless all are permanent.
pub fn find_encoded_expiry_s(payload: &[u8]) -> Option<u32> {
    let expiry_s = match PayloadView::decode(payload)? {
        PayloadView::Command(command) => command.id.expiry_s,
        payload => payload.list_recorded_ids().iter().map(|(id, _)| id.expiry_s).min()?,
    };
    (expiry_s != NO_EXPIRY).then_some(expiry_s)
}

/// A duration in a command, which the replicas measure.
#[derive(Clone, Copy, Debug)]
pub struct CommandDuration<'a> {
    /// The command's deadline. An absolute one has no `ttl_ms`.
    pub deadline: Deadline,
    /// The ID of the hold that the command creates or extends.
    pub hold_id: Option<&'a [u8]>,
    /// Whether the command requires a later deadline than the key has, and so must not end the key's duration earlier.
    pub is_postponement: bool,
}

/// Calls `visit` for each deadline in `payload` that was given as a duration, or that postpones one.
#[inline]
pub fn visit_encoded_durations(payload: &[u8], mut visit: impl FnMut(CommandDuration)) {
    let mut reader = Reader(payload);
    let tag = (reader.read_sized())
        .and_then(|_| EncodedId::read(&mut reader))
        .inspect(|_| _ = read_reservation(&mut reader))
        .and_then(|_| reader.read_byte());
    let may_have_duration =
        tag.is_some_and(|tag| matches!(tag & KIND_MASK, LIFETIME | PART | BATCH));
    let Some(view) = may_have_duration.then(|| PayloadView::decode(payload)).flatten() else {
        return;
    };
    for change in view.list_changes() {
        let Change::Lifetime(operation) = change else { continue };
        let (deadline, hold_id, is_postponement) = match *operation.get_unrestricted() {
            LifetimeOperation::ExtendHold { ref hold_id, expiry: Expiry::Relative(deadline) } => {
                (deadline, Some(&hold_id[..]), false)
            }
            LifetimeOperation::CreateHold { ref value, expiry: Expiry::Relative(deadline) } => {
                (deadline, crate::Hold::find_encoded_id(value), false)
            }
            LifetimeOperation::SetExpiry {
                expiry: Expiry::Relative(deadline), condition, ..
            } => (deadline, None, condition == ExpiryCondition::Later),
            LifetimeOperation::SetExpiry {
                expiry: Expiry::Absolute(deadline),
                condition: ExpiryCondition::Later,
                ..
            } => (Deadline { ttl_ms: 0, ..deadline }, None, true),
            // The correction is early too if its origin was suspended, so it inherits the key's measurements.
            LifetimeOperation::CorrectDeadline { corrected_ms, .. } => {
                (Deadline { unix_ms: corrected_ms, ttl_ms: 0 }, None, true)
            }
            LifetimeOperation::Put { expiry: Expiry::Relative(deadline), .. } => {
                (deadline, None, false)
            }
            _ => continue,
        };
        visit(CommandDuration { deadline, hold_id, is_postponement });
    }
}

/// A decoded payload, which borrows from its bytes.
pub(crate) enum PayloadView<'a> {
    Command(CommandView<'a>),
    Batch(BatchView<'a>),
    Part(PartView<'a>),
    Settle(&'a [u8], Settle),
}

impl<'a> PayloadView<'a> {
    #[inline]
    pub fn decode(payload: &'a [u8]) -> Option<Self> {
        let mut reader = Reader(payload);
        let key = reader.read_sized().filter(|key| key.len() <= MAX_KEY_SIZE)?;
        let id = EncodedId::read(&mut reader)?;
        let hides_hold = read_reservation(&mut reader).is_some();
        match reader.0 {
            [BATCH, rest @ ..] => BatchView::read(key, hides_hold, Reader(rest)).map(Self::Batch),
            [tag, ..] if tag & KIND_MASK == PART => {
                Some(Self::Part(PartView::read(key, id, hides_hold, reader)?))
            }
            [SETTLE, rest @ ..] => Some(Self::Settle(key, settle::read_settle(Reader(rest))?)),
            _ => CommandView::read(key, id, hides_hold, reader).map(Self::Command),
        }
    }

    #[inline]
    pub fn get_key(&self) -> &'a [u8] {
        match self {
            Self::Command(command) => command.key,
            Self::Batch(batch) => batch.steps[0].command.key,
            Self::Part(part) => part.key,
            Self::Settle(key, _) => key,
        }
    }

    /// Returns whether the payload must wait in the queue of its key, if that has one.
    pub fn joins_queue(&self) -> bool {
        match self {
            Self::Command(command) => {
                matches!(command.operation, OperationView::Change(_) | OperationView::Resolve)
            }
            Self::Batch(_) | Self::Part(_) => true,
            Self::Settle(..) => false,
        }
    }

    /// Returns the request IDs that may get a record, each with whether its operation is a resolve.
    pub fn list_recorded_ids(&self) -> SmallVec<[(EncodedId<'a>, bool); 1]> {
        let get_id = |command: &CommandView<'a>| {
            (command.id, matches!(command.operation, OperationView::Resolve))
        };
        match self {
            Self::Command(command) if command.operation.is_timer_command() => SmallVec::new(),
            Self::Command(command) => smallvec![get_id(command)],
            Self::Batch(batch) => batch.steps[..batch.recorded_step_count]
                .iter()
                .map(|step| get_id(&step.command))
                .collect(),
            Self::Part(PartView { id: Some(id), .. }) => smallvec![(*id, false)],
            Self::Part(_) | Self::Settle(..) => SmallVec::new(),
        }
    }

    /// Returns the time of the item at `index` of [`Self::list_recorded_ids`], in a payload with `time`.
    pub fn get_id_time(&self, index: usize, time: CommandTime) -> CommandTime {
        match self {
            Self::Batch(batch) => batch.get_step_time(index, time),
            _ => time,
        }
    }

    /// Returns how often the results copy the key's earlier value. The reads at the end of a batch keep no copy.
    #[inline]
    pub fn count_value_copies(&self) -> usize {
        let has_copy = |command: &CommandView| {
            command.operation.find_change().is_some_and(Change::returns_key_value)
        };
        match self {
            Self::Command(command) => has_copy(command).into(),
            Self::Batch(batch) => (batch.steps[..batch.recorded_step_count].iter())
                .filter(|step| has_copy(&step.command))
                .count(),
            Self::Part(part) => {
                part.operations.iter().any(|item| item.change.returns_key_value()).into()
            }
            Self::Settle(..) => 0,
        }
    }

    /// Returns the operations that read or change the key, in order.
    pub fn list_changes(&self) -> Vec<&Change<'a>> {
        match self {
            Self::Command(command) => command.operation.find_change().into_iter().collect(),
            Self::Batch(batch) => {
                batch.steps.iter().filter_map(|step| step.command.operation.find_change()).collect()
            }
            Self::Part(part) => part.operations.iter().map(|item| &item.change).collect(),
            Self::Settle(..) => Vec::new(),
        }
    }
}

/// A command that borrows from its payload.
pub(crate) struct CommandView<'a> {
    pub key: &'a [u8],
    pub id: EncodedId<'a>,
    /// Whether a hold's value lacks its legs. It does in each payload of cluster version 6, which has a [`Reservation`].
    pub hides_hold: bool,
    operation_bytes: &'a [u8],
    pub operation: OperationView<'a>,
}

pub(crate) enum OperationView<'a> {
    Change(Change<'a>),
    Resolve,
    RestoreKey { value: Option<&'a [u8]>, version: u64 },
    RestoreRequest { id: EncodedId<'a>, record: RequestRecord<'a> },
    RestoreKeyWithLifetime(Box<ReadResult>),
    ResumeExpiry(u64),
    StartRestore(u64),
    RestoreVersionFloor(u64),
    RestoreExpiryFloor(u32),
    RestoreFingerprints(&'a [IdFingerprint]),
    RemoveRequestIds { end: Option<&'a [u8]>, min_age_s: u32 },
    Removal(Box<RemovalStep>),
}

impl<'a> OperationView<'a> {
    pub fn find_change(&self) -> Option<&Change<'a>> {
        if let Self::Change(change) = self { Some(change) } else { None }
    }

    /// Returns whether this is the timer's delete or correction, which ignores its request ID.
    #[inline]
    pub fn is_timer_command(&self) -> bool {
        matches!(self, Self::Change(Change::Lifetime(operation)) if matches!(**operation, LifetimeOperation::Expire { .. } | LifetimeOperation::CorrectDeadline { .. }))
    }

    /// Returns whether a batch ends after a step with this operation and `status`.
    pub fn ends_batch(&self, status: WriteStatus) -> bool {
        matches!(status, WriteStatus::IdExpired | WriteStatus::IdMismatch)
            || (status == WriteStatus::Cancelled && !matches!(self, Self::Resolve))
    }

    /// Returns whether the result may have a `previous_value`.
    pub fn may_return_value(&self) -> bool {
        matches!(
            self,
            Self::Resolve | Self::Change(Change::Get | Change::Put { returns_previous: true, .. })
        ) || matches!(self, Self::Change(Change::Lifetime(operation)) if operation.returns_value())
    }
}

/// An operation that a client uses to read or change a key.
pub(crate) enum Change<'a> {
    Guard,
    Get,
    Check(ConditionView<'a>),
    Put { value: &'a [u8], condition: ConditionView<'a>, returns_previous: bool },
    Delete { condition: ConditionView<'a> },
    Add(Addition),
    Lifetime(Box<LifetimeOperation>),
}

impl Change<'_> {
    #[inline]
    pub fn returns_key_value(&self) -> bool {
        match self {
            Self::Get | Self::Put { returns_previous: true, .. } => true,
            Self::Lifetime(operation) => matches!(
                operation.get_unrestricted(),
                LifetimeOperation::Put { returns_previous: true, .. }
                    | LifetimeOperation::SetExpiry { returns_previous: true, .. }
                    | LifetimeOperation::ValidateRead { .. }
            ),
            _ => false,
        }
    }

    /// Returns the size of the value that this may give to its key.
    pub fn get_value_size(&self) -> usize {
        match self {
            Self::Put { value, .. } => value.len(),
            Self::Lifetime(operation) => match &**operation {
                LifetimeOperation::Put { value, .. }
                | LifetimeOperation::CreateHold { value, .. } => value.len(),
                _ => 0,
            },
            _ => 0,
        }
    }

    /// Returns the size of the receipt that this stores as its result.
    pub fn get_receipt_size(&self) -> usize {
        match self {
            Self::Lifetime(operation) => match &**operation {
                LifetimeOperation::StoreReceipt { receipt, .. }
                | LifetimeOperation::ValidateRead { receipt, .. } => receipt.len(),
                _ => 0,
            },
            _ => 0,
        }
    }

    pub fn is_read(&self) -> bool {
        matches!(self, Self::Get | Self::Check(_))
            || matches!(self, Self::Lifetime(operation) if operation.is_read())
    }
}

pub(crate) struct Addition {
    pub delta: i64,
    pub min: Option<i64>,
    pub max: Option<i64>,
    pub if_present: bool,
}

pub(crate) enum ConditionView<'a> {
    Always,
    Absent,
    Present,
    ValueEquals(&'a [u8]),
    DigestEquals(ConditionDigest<'a>),
    VersionEquals(u64),
}

impl<'a> From<&'a Condition> for ConditionView<'a> {
    fn from(condition: &'a Condition) -> Self {
        match condition {
            Condition::Always => Self::Always,
            Condition::Absent => Self::Absent,
            Condition::Present => Self::Present,
            Condition::ValueEquals(value) => Self::ValueEquals(value),
            &Condition::VersionEquals(version) => Self::VersionEquals(version),
        }
    }
}

impl<'a> CommandView<'a> {
    /// Reads the operation, which must be all of `reader`.
    #[inline]
    fn read(
        key: &'a [u8],
        id: EncodedId<'a>,
        hides_hold: bool,
        mut reader: Reader<'a>,
    ) -> Option<Self> {
        let operation_bytes = reader.0;
        let operation = read_operation(&mut reader)?;
        reader.0.is_empty().then_some(Self { key, id, hides_hold, operation_bytes, operation })
    }

    /// Returns the hash that tells a duplicate from another operation with the same request ID.
    ///
    /// A bound at the limit of `i64` counts as no bound. The Redis command `INCREX` sets one, and
    /// its retry through gRPC does not.
    pub fn compute_fingerprint(&self) -> u64 {
        match self.operation {
            OperationView::Change(Change::Add(Addition { delta, min, max, if_present }))
                if min == Some(i64::MIN) || max == Some(i64::MAX) =>
            {
                let min = min.filter(|&min| min != i64::MIN);
                let max = max.filter(|&max| max != i64::MAX);
                let mut bytes = Scratch::new();
                encode_addition(&Addition { delta, min, max, if_present }, &mut bytes);
                xxh3_64(&bytes)
            }
            OperationView::Change(Change::Lifetime(ref operation)) => {
                operation.compute_fingerprint()
            }
            OperationView::Change(
                Change::Put { condition: ConditionView::DigestEquals(digest), .. }
                | Change::Delete { condition: ConditionView::DigestEquals(digest) },
            ) => digest.fingerprint,
            _ => xxh3_64(self.operation_bytes),
        }
    }
}

/// Returns the [`CommandView::compute_fingerprint`] of a command with `operation`.
pub(crate) fn compute_operation_fingerprint(operation: &Operation) -> u64 {
    create_view(operation, &mut Vec::new()).compute_fingerprint()
}

/// Returns the view of a command with `operation`, which it encodes into the empty `buffer`.
pub(crate) fn create_view<'a>(operation: &Operation, buffer: &'a mut Vec<u8>) -> CommandView<'a> {
    encode_operation(operation, buffer);
    CommandView::read(&[], EncodedId { expiry_s: NO_EXPIRY, bytes: &[] }, true, Reader(buffer))
        .expect("an encoded operation decodes")
}

/// An unknown flag would change the operation on a replica of a later release, so it must not be ignored.
fn has_known_flags(tag: u8) -> bool {
    let known_flags = match tag & KIND_MASK {
        PUT => RETURNS_PREVIOUS_FLAG,
        ADD => MIN_FLAG | MAX_FLAG | IF_PRESENT_FLAG,
        RESTORE_KEY => VALUE_FLAG,
        REMOVE_REQUEST_IDS => END_FLAG,
        _ => 0,
    };
    tag & !(KIND_MASK | known_flags) == 0
}

fn read_operation<'a>(reader: &mut Reader<'a>) -> Option<OperationView<'a>> {
    let tag = reader.read_byte().filter(|&tag| has_known_flags(tag))?;
    Some(match tag & KIND_MASK {
        PUT => OperationView::Change(Change::Put {
            condition: read_condition(reader)?,
            value: reader.read_rest(),
            returns_previous: tag & RETURNS_PREVIOUS_FLAG != 0,
        }),
        DELETE => OperationView::Change(Change::Delete { condition: read_condition(reader)? }),
        ADD => OperationView::Change(Change::Add(Addition {
            delta: reader.read_signed()?,
            min: reader.read_signed_if(tag & MIN_FLAG != 0)?,
            max: reader.read_signed_if(tag & MAX_FLAG != 0)?,
            if_present: tag & IF_PRESENT_FLAG != 0,
        })),
        RESOLVE => OperationView::Resolve,
        RESTORE_KEY => OperationView::RestoreKey {
            version: reader.read_varint()?,
            value: (tag & VALUE_FLAG != 0).then(|| reader.read_rest()),
        },
        RESTORE_REQUEST => OperationView::RestoreRequest {
            id: EncodedId::read(reader)?,
            record: RequestRecord::decode(reader.read_rest())?,
        },
        RESTORE_VERSION_FLOOR => OperationView::RestoreVersionFloor(reader.read_varint()?),
        RESTORE_EXPIRY_FLOOR => OperationView::RestoreExpiryFloor(reader.read_u32()?),
        RESTORE_FINGERPRINTS => {
            let fingerprints;
            (fingerprints, reader.0) = reader.0.as_chunks();
            OperationView::RestoreFingerprints(fingerprints)
        }
        REMOVE_REQUEST_IDS => OperationView::RemoveRequestIds {
            min_age_s: reader.read_u32()?,
            end: (tag & END_FLAG != 0).then(|| reader.read_rest()),
        },
        REMOVAL_STEP => OperationView::Removal(read_postcard(reader)?),
        LIFETIME => OperationView::Change(Change::Lifetime(read_postcard(reader)?)),
        EXTENSION => OperationView::Change(match reader.read_byte()? {
            EXTENDED_GUARD => Change::Guard,
            EXTENDED_RESTORE_KEY_WITH_LIFETIME => {
                let state: Box<ReadResult> = read_postcard(reader)?;
                let is_valid = state.lifetime.is_valid(state.value.is_some());
                return is_valid.then_some(OperationView::RestoreKeyWithLifetime(state));
            }
            EXTENDED_RESUME_EXPIRY => return reader.read_varint().map(OperationView::ResumeExpiry),
            EXTENDED_START_RESTORE => return reader.read_varint().map(OperationView::StartRestore),
            EXTENDED_GET => Change::Get,
            EXTENDED_CHECK => Change::Check(read_condition(reader)?),
            _ => return None,
        }),
        _ => return None,
    })
}

fn read_condition<'a>(reader: &mut Reader<'a>) -> Option<ConditionView<'a>> {
    Some(match reader.read_byte()? {
        ALWAYS => ConditionView::Always,
        ABSENT => ConditionView::Absent,
        PRESENT => ConditionView::Present,
        VALUE_EQUALS => ConditionView::ValueEquals(reader.read_sized()?),
        DIGEST_EQUALS => ConditionView::DigestEquals(ConditionDigest::read(reader)?),
        VERSION_EQUALS => ConditionView::VersionEquals(reader.read_varint()?),
        _ => return None,
    })
}
