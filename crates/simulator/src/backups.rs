//! Backups under faults, and a restore into a second cluster.
//!
//! A backup asks any node that has a replica, however stale, until copies cover every key. Each copy is a read of all
//! its keys in the clients' history, and must hold the request record of every write that was acknowledged before it.
//! A copy that must be one point of its range's history also holds those acknowledged before any of its writes was sent.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochkv_consensus::{Epoch, KeyInterval, KeySet, RangeId};
use epochkv_kv::{
    BackupItem, Command, Operation, RestoredRecord, Store, Transaction, TransactionStatus,
    WriteResult, WriteStatus, get_request_expiry_s,
};
use epochkv_node::{CopyRequest, RangeCopy, Request, Response, Settings};

use crate::backup_chain::BackupChain;
use crate::faults::REMOVAL_KEY;
use crate::simulation::Simulation;
use crate::snapshots::SnapshotReader;
use crate::transactions::is_removable;
use crate::{Failure, FailureKind, Scenario};

/// The share of the runs that restore their last backup. A restore is a second, short run.
const RESTORE_PROBABILITY: f64 = 0.1;
/// One in this many seeds asks for points. In dependency order those cause so many switches that no epoch grows old.
const POINT_SEED_INTERVAL: u64 = 8;
/// The most copies in flight. One that waits at a paused node must not stop the backup.
const MAX_COPY_COUNT: usize = 8;

/// The acknowledged writes, and the backups that must hold them.
#[derive(Default)]
pub(crate) struct Backups {
    /// By request ID, the write, its result and the time of its first acknowledgement.
    results: BTreeMap<Bytes, (Command, WriteResult, u64)>,
    /// By permanent request ID, the keys of each transaction that was sent with it.
    transaction_keys: BTreeMap<Bytes, BTreeSet<BTreeSet<Bytes>>>,
    /// By key and permanent request ID, the status of a transaction and the time of its first acknowledgement.
    part_statuses: BTreeMap<(Bytes, Bytes), (TransactionStatus, u64)>,
    /// By request ID, the time of the first attempt.
    invocations_us: BTreeMap<Bytes, u64>,
    has_started: bool,
    /// The requests of the running backup, by call ID.
    call_ids: Vec<u64>,
    missing_keys: BTreeSet<Bytes>,
    items: Vec<BackupItem>,
    pub snapshot: Option<SnapshotReader>,
    pub chain: BackupChain,
    pub finished: Option<Vec<BackupItem>>,
}

/// Returns the transaction of `request`, if each of its keys keeps a record of it until the end of the run.
fn find_lasting_transaction(request: &Request) -> Option<&Transaction> {
    let Request::Transaction(transaction) = request else { return None };
    let is_permanent = get_request_expiry_s(&transaction.request_id).is_none();
    (is_permanent && !transaction.is_read_only() && !is_removable(request)).then_some(transaction)
}

impl Backups {
    pub fn record_request(&mut self, request: &Request, invoked_us: u64) {
        if let Some(transaction) = find_lasting_transaction(request) {
            let keys = transaction.operations.iter().map(|item| item.key.clone()).collect();
            self.transaction_keys.entry(transaction.request_id.clone()).or_default().insert(keys);
        }
        let request_ids = match request {
            Request::Write(command) => vec![&command.request_id],
            Request::Batch(batch) => batch.steps.iter().map(|step| &step.request_id).collect(),
            _ => Vec::new(),
        };
        for request_id in request_ids {
            self.invocations_us.entry(request_id.clone()).or_insert(invoked_us);
        }
    }

    /// Returns the latest time at which a write of `store` was first sent.
    fn find_last_invocation_us(&self, store: &Store) -> Option<u64> {
        let find_invocation_us = |item: BackupItem| match item.record {
            RestoredRecord::Request { request_id, .. } => {
                self.invocations_us.get(&request_id).copied()
            }
            _ => None,
        };
        store.iter_backup_items().filter_map(find_invocation_us).max()
    }

    /// Records a write's result, or checks a copy against the results from before `invoked_us`.
    pub fn check_response(
        &mut self,
        request: &Request,
        response: &Response,
        invoked_us: u64,
        now_us: u64,
    ) -> Result<(), String> {
        match (request, response) {
            (Request::Write(Command { operation: Operation::Restore(_), .. }), _) => Ok(()),
            (Request::Write(command), _) if command.key == REMOVAL_KEY || is_removable(request) => {
                Ok(())
            }
            (Request::Write(command), Response::Write(result))
                if !matches!(result.status, WriteStatus::IdExpired | WriteStatus::IdMismatch) =>
            {
                let entry = self.results.entry(command.request_id.clone());
                entry.or_insert_with(|| (command.clone(), result.clone(), now_us));
                Ok(())
            }
            (_, Response::Transaction(result))
                if matches!(
                    result.status,
                    TransactionStatus::Applied | TransactionStatus::Aborted
                ) =>
            {
                let Some(transaction) = find_lasting_transaction(request) else { return Ok(()) };
                for item in &transaction.operations {
                    let entry = self
                        .part_statuses
                        .entry((item.key.clone(), transaction.request_id.clone()));
                    entry.or_insert((result.status, now_us));
                }
                Ok(())
            }
            (Request::Copy(request), Response::Copy(copy)) => {
                let last_us =
                    self.find_last_invocation_us(&copy.store).filter(|_| request.is_point);
                let invoked_us = invoked_us.max(last_us.unwrap_or(0));
                let Epoch { range, interval, .. } = &copy.epoch;
                // Only a snapshot has the records of queued commands.
                let queued_keys =
                    copy.store.iter_queued_keys().map(|key| KeyInterval::from_key(&key));
                let keys = KeySet::from(interval).compute_difference(&queued_keys.collect());
                self.check_request_records(*range, &keys, &copy.store, invoked_us)
            }
            _ => Ok(()),
        }
    }

    /// Checks that `store`, a copy of `range`, has the result of each write to `keys` from before `invoked_us`.
    pub fn check_request_records(
        &self,
        range: RangeId,
        keys: &KeySet,
        store: &Store,
        invoked_us: u64,
    ) -> Result<(), String> {
        let mut records = BTreeMap::new();
        for item in store.iter_backup_items() {
            if let RestoredRecord::Request { request_id, result, .. } = item.record {
                records.insert((item.key, request_id), result);
            }
        }
        for (part, &(status, acknowledged_us)) in &self.part_statuses {
            let stored =
                records.get(part).map(|result| TransactionStatus::from_part_status(result.status));
            if acknowledged_us < invoked_us && keys.contains(&part.0) && stored != Some(status) {
                return Err(format!(
                    "the copy of range {range} has {stored:?} for the part {part:?}, which had {status:?} at {acknowledged_us} us"
                ));
            }
        }
        for (request_id, (command, result, acknowledged_us)) in &self.results {
            let record = records.get(&(command.key.clone(), request_id.clone()));
            let has_expired = get_request_expiry_s(request_id).is_some()
                && record.is_none_or(|record| record.status == WriteStatus::IdExpired);
            let is_expected = *acknowledged_us < invoked_us && keys.contains(&command.key);
            if is_expected && !has_expired && record != Some(result) {
                return Err(format!(
                    "the copy of range {range} has {record:?} for {command:?}, which had {result:?} at {acknowledged_us} us"
                ));
            }
        }
        Ok(())
    }

    /// Checks that `items`, the records of `keys`, have each applied transaction on all of its keys or on none.
    pub fn check_whole_transactions(
        &self,
        items: &[BackupItem],
        keys: &KeySet,
    ) -> Result<(), String> {
        let mut applied_keys = BTreeMap::<_, BTreeSet<Bytes>>::new();
        for BackupItem { key, record } in items {
            if let RestoredRecord::Request { request_id, fingerprint, result } = record
                && result.is_part_result()
                && result.status == WriteStatus::Applied
            {
                applied_keys.entry((request_id, fingerprint)).or_default().insert(key.clone());
            }
        }
        for ((request_id, _), actual) in applied_keys {
            let is_whole =
                |sent: &BTreeSet<Bytes>| sent.iter().filter(|key| keys.contains(key)).eq(&actual);
            if let Some(key_sets) = self.transaction_keys.get(request_id)
                && !key_sets.iter().any(is_whole)
            {
                return Err(format!(
                    "transaction {request_id:?} is applied on {actual:?} of {key_sets:?}"
                ));
            }
        }
        Ok(())
    }

    /// Takes from `copy` the keys that the running backup lacks.
    fn add_copy(&mut self, copy: &RangeCopy) {
        let keys = self.missing_keys.extract_if(.., |key| copy.epoch.interval.contains(key));
        let keys: BTreeSet<_> = keys.collect();
        self.items.extend(copy.store.iter_backup_items().filter(|item| keys.contains(&item.key)));
    }
}

impl Simulation {
    /// Collects the copies that have arrived, and asks for another one.
    pub(crate) fn advance_backup(&mut self) {
        for call_id in std::mem::take(&mut self.backups.call_ids) {
            match self.clients.take_response(call_id) {
                Some(Response::Copy(copy)) => self.backups.add_copy(&copy),
                Some(_) => {}
                None => self.backups.call_ids.push(call_id),
            }
        }
        let backups = &mut self.backups;
        if backups.missing_keys.is_empty() {
            if std::mem::replace(&mut backups.has_started, true) {
                backups.finished = Some(std::mem::take(&mut backups.items));
                self.counters.add_count("sim_backup", 1);
            }
            backups.missing_keys = self.clients.workload.iter_all_keys().cloned().collect();
            backups.call_ids.clear();
        }
        let key = backups.missing_keys.first().expect("a workload has a key").clone();
        if backups.call_ids.len() < MAX_COPY_COUNT
            && let Some((index, range)) = self.choose_replica(&key)
        {
            let is_point = self.scenario.seed.is_multiple_of(POINT_SEED_INTERVAL);
            let call_id = self.send_request(index, Request::Copy(CopyRequest { range, is_point }));
            self.clients.await_response(call_id);
            self.backups.call_ids.push(call_id);
        }
    }

    /// Returns the machine and the range of any replica that holds `key`, in any state.
    pub(crate) fn choose_replica(&mut self, key: &[u8]) -> Option<(usize, RangeId)> {
        let mut replicas = Vec::new();
        for index in self.list_machines(|machine| machine.process.is_some()) {
            let epochs = self.machines[index].statuses.iter().map(|status| &status.epoch);
            let holding = epochs.filter(|epoch| {
                epoch.range != RangeId::CONFIGURATION && epoch.interval.contains(key)
            });
            replicas.extend(holding.map(|epoch| (index, epoch.range)));
        }
        self.random.find_item(&replicas)
    }

    /// In some runs, restores the last backup into a new cluster, whose own backup must then be equal.
    pub(crate) fn check_restore(&mut self) -> Result<(), Failure> {
        let backup = self.backups.finished.take();
        let Some(items) = backup.filter(|_| self.random.draw_bool(RESTORE_PROBABILITY)) else {
            return Ok(());
        };
        let mut file = Vec::new();
        items.iter().for_each(|item| item.encode_item(&mut file));
        let decoded = BackupItem::decode_items(&file).expect("the items were just encoded");
        let scenario = Scenario {
            seed: self.random.draw_bits(),
            settings: Settings::default(),
            // Nothing upgrades the target, and deadlines need the latest cluster version.
            is_upgrade: self.scenario.is_upgrade && self.scenario.transactions.is_empty(),
            ..self.scenario.clone()
        };
        let mut target = Simulation::new(scenario, false);
        target.clients.workload = self.clients.workload.clone();
        target.initialize_cluster()?;
        let writes = decoded.into_iter().map(|item| Request::Write(item.into_command()));
        target.execute_requests(writes.collect())?;
        let (expected, actual) =
            (list_lasting_items(items), list_lasting_items(target.copy_all_keys()?));
        if actual != expected {
            let message = format!("a backup of {expected:?} was restored as {actual:?}");
            return Err(self.create_failure(FailureKind::Divergence, message));
        }
        self.counters.add_count("sim_restore", 1);
        Ok(())
    }

    /// Takes one backup of a cluster without faults.
    fn copy_all_keys(&mut self) -> Result<Vec<BackupItem>, Failure> {
        const TIMEOUT_US: u64 = 60_000_000;
        self.wait_until(TIMEOUT_US, |simulation| {
            simulation.advance_backup();
            simulation.backups.finished.take().ok_or_else(|| "the backup has not finished".into())
        })
    }
}

/// Sorts `items`, without the request records that may have expired.
fn list_lasting_items(mut items: Vec<BackupItem>) -> Vec<BackupItem> {
    let get_request_id = |item: &BackupItem| match &item.record {
        RestoredRecord::Request { request_id, .. } => Some(request_id.clone()),
        _ => None,
    };
    items.retain(|item| get_request_id(item).is_none_or(|id| get_request_expiry_s(&id).is_none()));
    items.sort_by_cached_key(|item| (item.key.clone(), get_request_id(item)));
    items
}
