//! Commands, results and the key-value state machine.
//!
//! A [`Store`] holds one range: its key records, request records and queues. It is deterministic,
//! and the state of a key depends only on that key's own command sequence, because leaderless replicas
//! execute different keys in different orders.

mod apply;
mod backup;
mod batch;
mod codec;
mod command;
mod evaluation;
mod expired_ids;
mod key_state;
mod lifetime;
mod packed_map;
mod payload;
mod queue;
mod records;
mod removal;
mod request_id;
mod reservation;
mod scan;
mod slab_map;
mod snapshot;
mod store;
mod transaction;
mod validation;

pub use apply::{ApplySink, CommandOutcome, CommandTime, DiscardingSink, KeyChange};
pub use backup::{BackupItem, MalformedBackupItem, RestoredRecord, merge_items};
pub use batch::{Batch, BatchStep, MAX_BATCH_BYTES, MAX_BATCH_RESULT_BYTES, MAX_BATCH_STEP_COUNT};
pub use codec::DecodeError;
pub use command::*;
pub use expired_ids::ExpiredIdSet;
pub use lifetime::{
    ClockStep, Deadline, DeadlineTime, Expiry, ExpiryCondition, Hold, HoldAction, HoldEnd, HoldLeg,
    HoldRequest, HoldResult, Lifetime, LifetimeOperation, MAX_EXPIRY_MS, MAX_HOLD_LEG_COUNT,
    MeasuredDeadlines, MeasuredEnds, MeasurementSummary, ReceiptKind, TimeBounds, hash_hold_id,
};
pub use packed_map::prefetch_value;
pub use payload::{
    CommandDuration, encode_batch, encode_command, encode_command_with_digest, encode_part,
    encode_settle, find_encoded_expiry_s, get_encoded_key, insert_reservation,
    visit_encoded_durations,
};
pub use queue::{
    AttemptKnowledge, AttemptOutcomes, AttemptStatus, DrainedEntries, EntryEvaluation, EntryNumber,
    InlineKey, KeyQueue, PartHeader, QueueEntry, QueueEvaluator, QueueEvent, QueueView,
    RetainedOutcome, ViewEntry, ViewPosition, Vote, evaluate_queue,
};
pub use records::parse_counter;
pub use removal::{
    IdExemptions, IdSelection, RemovalStep, RemovedIdSet, SelectionQuery, SelectionStats,
};
pub use request_id::{
    GENERATED_LIFETIME_S, find_embedded_time, format_request_id, format_request_id_with_lifetime,
    get_request_expiry_s, is_permanent_id, normalize_request_id,
};
pub use reservation::Reservation;
pub use slab_map::{HashIndex, KeyHash, PrefetchableSlab, SlabMap};
pub use snapshot::{
    QueueCopy, QueueEffects, QueueSummary, RecordSelection, ResolvedQueues, Rollback, RoundFailure,
    SalvagedQueues, SnapshotQuery, SnapshotResolver,
};
pub use store::{
    ACCESS_GROUP_SIZE, Access, ChangeSelection, ExpiringKey, ExpiryChange, IdFingerprint,
    LostRecords, MAX_COPIED_VALUE_SIZE, MemoryUse, PermanentRequestStats, ScanBudget, Store,
    StoreChunks, StoreStats, TransactionProgress, WatchClock, compute_id_fingerprint,
    is_id_in_sets, prefetch_accesses,
};
pub use transaction::{
    Attempt, AttemptOutcome, EncodedAttempt, EncodedKeys, KeyList, MAX_PART_RESULT_BYTES,
    MAX_READ_OPERATION_COUNT, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEY_BYTES,
    MAX_TRANSACTION_OPERATION_COUNT, MAX_TRANSACTION_RESULT_BYTES, OperationResult, Part,
    PartAnswer, PartOperation, Settle, Transaction, TransactionOperation, TransactionResult,
    TransactionStatus,
};
pub use validation::{InvalidCommand, validate_key, validate_lifetime};
