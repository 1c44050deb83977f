//! The merged transactions of a history, with their parts sharded by key as the single-key events are.

use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use super::expiries::expand_expiries;
use super::holds::{changes_lifetime, expand_holds};
use super::requests::{Header, Request, convert_time, merge_requests};
use super::summary::{Effect, Summary};
use super::{Action, Step, StepResult, TransactionStatus};
use crate::check::map_shards;
use crate::history::{SHARD_COUNT, decode_values, select_shard};
use crate::requests::Operations;
use crate::{CheckOptions, Event, History, Operation, Outcome, Status, Violation, WriteResult};

/// A merged transaction, without its parts.
#[derive(Clone, Copy)]
pub(super) struct Transaction {
    pub(super) header: Header,
    pub(super) has_several_keys: bool,
    /// Whether its only changes are adds, whose sum is 0.
    pub(super) is_transfer: bool,
}

/// The operations of one transaction on one key, or a single-key operation.
pub(super) struct Part<'a> {
    pub(super) header: Header,
    /// The index in [`Table::transactions`], if the transaction has other keys.
    pub(super) transaction_index: Option<u32>,
    pub(super) steps: Vec<Step<'a>>,
}

/// Some of the transactions. Their parts stay encoded, which takes a third of the memory.
#[derive(Default)]
struct Batch {
    /// The index of the batch's first transaction in the table.
    first_index: u32,
    transactions: Vec<Transaction>,
    /// For each key shard, pairs of an index in the batch and a part's steps. Empty without transactions.
    encoded_parts: Vec<Vec<u8>>,
}

pub(super) struct Table<'a> {
    pub(super) transactions: Vec<Transaction>,
    batches: Vec<Batch>,
    /// The sorted request IDs of each transaction shard.
    request_ids: Vec<Vec<u64>>,
    history: &'a History,
    uncertainty_us: u64,
}

impl Part<'_> {
    pub(super) fn is_aborted(&self) -> bool {
        self.header.status == TransactionStatus::Aborted
    }

    pub(super) fn get_key(&self) -> &[u8] {
        self.steps[0].key
    }
}

impl std::fmt::Display for Part<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{}: key \"{}\": {}",
            self.header,
            self.get_key().escape_ascii(),
            self.steps.iter().format("; ")
        )
    }
}

impl Batch {
    fn from_requests(requests: Vec<Request>) -> Self {
        let mut batch = Self::default();
        for (index, Request { header, mut steps }) in (0u32..).zip(requests) {
            batch.encoded_parts.resize(SHARD_COUNT, Vec::new());
            steps.sort_by_key(|step| step.key);
            let (mut key_count, mut total_delta) = (0, Some(0));
            for part in steps.chunk_by(|left, right| left.key == right.key) {
                let buffer = &mut batch.encoded_parts[select_shard(part[0].key)];
                postcard::to_io(&(index, part), buffer).expect("writing to a Vec cannot fail");
                let summary =
                    Summary::from_steps(part, header.status == TransactionStatus::Aborted);
                key_count += 1;
                total_delta = match summary.effect {
                    Effect::Unchanged => total_delta,
                    Effect::Add(delta) if summary.is_effect_certain => {
                        total_delta.map(|total| total + i128::from(delta))
                    }
                    _ => None,
                };
            }
            batch.transactions.push(Transaction {
                header,
                has_several_keys: key_count > 1,
                is_transfer: total_delta == Some(0),
            });
        }
        batch.encoded_parts.iter_mut().for_each(Vec::shrink_to_fit);
        batch
    }
}

impl<'a> Table<'a> {
    /// Merges the attempts and adds the expiries. Returns the table, and the violations that this finds.
    pub(super) fn build(history: &'a History, options: &CheckOptions) -> (Self, Vec<Violation>) {
        let uncertainty_us = options.clock_uncertainty_us;
        let merged = map_shards(history, |shard_index| {
            let mut violations = Vec::new();
            let events =
                history.get_transaction_shards()[shard_index].iter_transactions().collect_vec();
            let request_ids =
                events.iter().filter_map(|event| event.request_id).sorted_unstable().collect_vec();
            let requests = merge_requests(events, uncertainty_us, &mut violations);
            let (lifetime_requests, others): (Vec<_>, _) =
                requests.into_iter().partition(changes_lifetime);
            (Batch::from_requests(others), request_ids, lifetime_requests, violations)
        });
        let (mut batches, request_ids, lifetime_requests, violations): (
            Vec<_>,
            Vec<_>,
            Vec<_>,
            Vec<_>,
        ) = merged.into_iter().multiunzip();
        let (mut lifetime_requests, mut violations) =
            (itertools::concat(lifetime_requests), itertools::concat(violations));
        expand_holds(&mut lifetime_requests, options, &mut violations);
        expand_expiries(&mut lifetime_requests);
        batches.push(Batch::from_requests(lifetime_requests));
        batches.retain(|batch| !batch.transactions.is_empty());
        let mut transactions = Vec::new();
        for batch in &mut batches {
            batch.first_index = transactions.len() as u32;
            transactions.extend(std::mem::take(&mut batch.transactions));
        }
        (Self { transactions, batches, request_ids, history, uncertainty_us }, violations)
    }

    /// Returns the result of `function` for each shard index.
    pub(super) fn map_shards<T: Send>(
        &self,
        function: impl Fn(usize) -> T + Sync + Send,
    ) -> Vec<T> {
        map_shards(self.history, function)
    }

    /// Returns the keys of a shard that have a part.
    pub(super) fn list_keys(&self, shard_index: usize) -> FxHashSet<&[u8]> {
        self.iter_parts(shard_index).map(|part| part.steps[0].key).collect()
    }

    /// Returns the parts of the transactions at `indexes`, in that order.
    pub(super) fn list_parts(&self, indexes: &[u32]) -> Vec<Part<'_>> {
        let find_position =
            |part: &Part| indexes.iter().position(|&index| part.transaction_index == Some(index));
        let shards = self.map_shards(|shard_index| {
            self.iter_parts(shard_index).filter(|part| find_position(part).is_some()).collect_vec()
        });
        shards.into_iter().flatten().sorted_by_key(find_position).collect()
    }

    fn iter_parts(&self, shard_index: usize) -> impl Iterator<Item = Part<'_>> {
        self.batches.iter().flat_map(move |batch| {
            decode_values(&batch.encoded_parts[shard_index]).map(|decoded| {
                let (index, steps): (u32, _) =
                    decoded.expect("from_requests has encoded the parts");
                let index = batch.first_index + index;
                let Transaction { header, has_several_keys, .. } =
                    self.transactions[index as usize];
                Part { header, transaction_index: has_several_keys.then_some(index), steps }
            })
        })
    }

    /// Returns, for each key of [`Self::list_keys`], its parts and single-key operations in order of invocation.
    pub(super) fn iter_keys(
        &self,
        shard_index: usize,
    ) -> impl Iterator<Item = Result<Vec<Part<'_>>, Violation>> {
        let mut keys: FxHashMap<_, (Vec<_>, Vec<_>)> = FxHashMap::default();
        for part in self.iter_parts(shard_index) {
            keys.entry(part.steps[0].key).or_default().0.push(part);
        }
        if !keys.is_empty() {
            for (key, event) in self.history.shards[shard_index].iter_events() {
                keys.entry(key).and_modify(|(_, events)| events.push(event));
            }
        }
        keys.into_iter().map(|(key, (mut parts, events))| {
            self.append_events(key, events, &mut parts)
                .map_err(|violation| Violation { key: key.to_vec(), ..violation })?;
            parts.sort_by_cached_key(|part| part.header.invoked_us);
            Ok(parts)
        })
    }

    fn append_events<'b>(
        &self,
        key: &'b [u8],
        mut events: Vec<Event>,
        parts: &mut Vec<Part<'b>>,
    ) -> Result<(), Violation> {
        // These answers can describe a transaction's request record, of which `Operations` knows nothing.
        let is_about_record = |event: &Event| {
            event.operation == Operation::Resolve
                || matches!(
                    event.outcome,
                    Outcome::Write(WriteResult {
                        status: Status::IdMismatch | Status::Cancelled,
                        ..
                    })
                )
        };
        events.retain(|event| !is_about_record(event) || !self.has_request_id(event.request_id));
        events.sort_by_cached_key(|event| event.request_id);
        let mut operations = Operations::default();
        operations.collect(events.iter(), self.uncertainty_us)?;
        let Operations { versioned, scanned_absent, unknown, ambiguous } = operations;
        let ambiguous = ambiguous
            .into_iter()
            .flatten()
            .map(|event| Event { outcome: Outcome::Unknown, ..event });
        for event in itertools::chain!(versioned, scanned_absent, unknown, ambiguous) {
            let (status, result) = match event.outcome {
                Outcome::Unknown => (TransactionStatus::Unknown, StepResult::Succeeded),
                outcome => (TransactionStatus::Applied, StepResult::Exact(outcome)),
            };
            let request_id = (event.operation != Operation::Get).then_some(event.request_id);
            let completed_us = convert_time(event.completed_us.saturating_add(self.uncertainty_us));
            let header =
                Header::new(request_id, status, convert_time(event.invoked_us), completed_us);
            let step =
                Step { key, action: Action::Plain(event.operation), is_required: false, result };
            parts.push(Part { header, transaction_index: None, steps: vec![step] });
        }
        Ok(())
    }

    /// Returns whether any transaction event has `request_id`.
    fn has_request_id(&self, request_id: u64) -> bool {
        self.request_ids[select_shard(&request_id.to_le_bytes())].binary_search(&request_id).is_ok()
    }
}
