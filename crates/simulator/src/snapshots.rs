//! The backups of a run with transactions: snapshots, in the rounds that `backup` and `export` take.
//!
//! Each is a read of all keys in the clients' history, and must have the request records of whole transactions. Each copy
//! must also follow from the copy before it and a delta.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochkv_consensus::{KeyInterval, KeySet};
use epochkv_kv::{RecordSelection, RestoredRecord, RoundFailure, SnapshotResolver, Store};
use epochkv_node::{CopyRequest, RangeCopy, Request, Response};

use crate::process::Input;
use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

/// The time in which the drains that were proposed before a pause execute.
const DRAIN_DELAY_US: u64 = 600_000;
/// The probability that a node misses a request for a pause, or its release.
const PAUSE_LOSS_PROBABILITY: f64 = 0.05;
/// The probability that the reader waits after it has asked for a copy.
const SLOW_COPY_PROBABILITY: f64 = 0.04;
/// The most copies in flight. One that waits at a paused node must not stop the snapshot.
const MAX_COPY_COUNT: usize = 16;

/// The copies of one read of all keys, in key order once it is complete.
type Copies = Vec<(KeyInterval, RangeCopy)>;

/// The running snapshot.
pub(crate) struct SnapshotReader {
    id: u32,
    invoked_us: u64,
    resolver: SnapshotResolver,
    round_start_us: u64,
    /// The first read of the round, once it is complete.
    summaries: Option<Copies>,
    copies: Copies,
    missing_keys: KeySet,
    call_ids: Vec<u64>,
    /// The second read of the round before, also of an earlier snapshot.
    earlier_copies: Copies,
}

impl SnapshotReader {
    fn new(id: u32, invoked_us: u64, earlier_copies: Copies) -> Self {
        Self {
            id,
            invoked_us,
            resolver: SnapshotResolver::new(KeyInterval::default()),
            round_start_us: invoked_us,
            summaries: None,
            copies: Vec::new(),
            missing_keys: (&KeyInterval::default()).into(),
            call_ids: Vec::new(),
            earlier_copies,
        }
    }

    fn add_copy(&mut self, copy: &RangeCopy) {
        let keys = self.missing_keys.compute_intersection(&(&copy.epoch.interval).into());
        self.missing_keys = self.missing_keys.compute_difference(&keys);
        self.copies.extend(keys.iter_intervals().map(|keys| (keys, copy.clone())));
    }

    /// Returns the copies of the current read if they cover all keys, and starts the next read.
    fn take_complete_read(&mut self) -> Option<Copies> {
        self.missing_keys.is_empty().then(|| {
            (self.missing_keys, self.call_ids) = ((&KeyInterval::default()).into(), Vec::new());
            self.copies.sort_by(|first, second| first.0.start.cmp(&second.0.start));
            std::mem::take(&mut self.copies)
        })
    }
}

/// Checks that the records of `earlier` and the delta of `later` give each record that `later` has for `keys`.
fn check_delta(earlier: &Store, later: &Store, keys: &KeySet) -> Result<(), String> {
    let all_keys = KeyInterval::default();
    let since_s = earlier.copy_queues(&all_keys).next_since_s;
    if !later.can_export_since(since_s) {
        return Ok(());
    }
    let selection = RecordSelection { since_s: Some(since_s), omits_requests: false };
    let get_identity = |key: &Bytes, record: &RestoredRecord| match record {
        RestoredRecord::Request { request_id, .. } => Some((key.clone(), Some(request_id.clone()))),
        record => record.find_key_state().map(|_| (key.clone(), None)),
    };
    let items = earlier.iter_backup_items().chain(later.iter_selected_items(&all_keys, selection));
    let records = BTreeMap::from_iter(
        items.filter_map(|item| Some((get_identity(&item.key, &item.record)?, item.record))),
    );
    for item in later.iter_backup_items().filter(|item| keys.contains(&item.key)) {
        if let Some(identity) = get_identity(&item.key, &item.record)
            && records.get(&identity) != Some(&item.record)
        {
            return Err(format!("the delta since {since_s} lacks {item:?}"));
        }
    }
    Ok(())
}

impl Simulation {
    /// Collects the copies that have arrived, and asks for the others.
    pub(crate) fn advance_snapshot(&mut self) -> Result<(), Failure> {
        let now_us = self.get_time_us();
        let mut reader = self
            .backups
            .snapshot
            .take()
            .unwrap_or_else(|| SnapshotReader::new(0, now_us, Vec::new()));
        for call_id in std::mem::take(&mut reader.call_ids) {
            match self.clients.take_response(call_id) {
                Some(Response::Copy(copy)) => reader.add_copy(&copy),
                Some(_) => {}
                None => reader.call_ids.push(call_id),
            }
        }
        if let Some(copies) = reader.take_complete_read() {
            match reader.summaries.take() {
                None => reader.summaries = Some(copies),
                Some(summaries) => {
                    self.finish_round(&mut reader, summaries, copies).map_err(|message| {
                        self.create_failure(
                            FailureKind::History,
                            format!("snapshot {}: {message}", reader.id),
                        )
                    })?
                }
            }
        }
        if now_us >= reader.round_start_us {
            self.request_missing_copies(&mut reader);
        }
        self.backups.snapshot = Some(reader);
        Ok(())
    }

    fn request_missing_copies(&mut self, reader: &mut SnapshotReader) {
        let starts = reader.missing_keys.iter_intervals().map(|keys| keys.start);
        let keys =
            self.clients.workload.iter_all_keys().filter(|key| reader.missing_keys.contains(key));
        let mut ranges = BTreeSet::new();
        for key in Vec::from_iter(starts.chain(keys.cloned())) {
            if reader.call_ids.len() < MAX_COPY_COUNT
                && let Some((index, range)) = self.choose_replica(&key)
                && ranges.insert(range)
            {
                let request = Request::Copy(CopyRequest { range, is_point: false });
                let call_id = self.send_request(index, request);
                self.clients.await_response(call_id);
                reader.call_ids.push(call_id);
                // As with large ranges, outcomes are then logged and forgotten between two copies.
                if self.random.draw_bool(SLOW_COPY_PROBABILITY) {
                    reader.round_start_us =
                        self.get_time_us() + self.random.draw_uniform(1..=3) * DRAIN_DELAY_US;
                    return;
                }
            }
        }
    }

    fn set_drain_pause(&mut self, reader: &SnapshotReader, is_paused: bool) {
        for index in self.list_machines(|machine| machine.process.is_some()) {
            if !self.random.draw_bool(PAUSE_LOSS_PROBABILITY) {
                self.push_input(index, Input::DrainPause(reader.id.into(), is_paused));
            }
        }
    }

    fn finish_round(
        &mut self,
        reader: &mut SnapshotReader,
        summaries: Copies,
        mut copies: Copies,
    ) -> Result<(), String> {
        let now_us = self.get_time_us();
        self.set_drain_pause(reader, false);
        for (earlier_keys, earlier) in std::mem::replace(&mut reader.earlier_copies, copies.clone())
        {
            for (keys, copy) in copies.iter().filter(|(keys, _)| keys.overlaps(&earlier_keys)) {
                let keys = KeySet::from(keys).compute_intersection(&(&earlier_keys).into());
                check_delta(&earlier.store, &copy.store, &keys)?;
            }
        }
        let result = reader.resolver.resolve_round(
            summaries
                .iter()
                .map(|(keys, copy)| (keys.clone(), copy.store.summarize_queues(keys)))
                .collect(),
            copies
                .iter()
                .map(|(keys, copy)| (keys.clone(), copy.store.copy_queues(keys)))
                .collect(),
        );
        let name = match &result {
            Ok(effects) if effects.iter_backup_items().next().is_some() => {
                "sim_snapshot_with_queues"
            }
            Ok(_) => "sim_snapshot_without_queues",
            Err(RoundFailure::Drained(_)) => "sim_snapshot_round_drained",
            Err(RoundFailure::Undecided(_)) => "sim_snapshot_round_undecided",
        };
        self.counters.add_count(name, 1);
        let Ok(effects) = result else {
            self.set_drain_pause(reader, true);
            // The pause starts after the gap that follows an earlier one.
            reader.round_start_us = now_us + self.random.draw_uniform(1..=3) * DRAIN_DELAY_US;
            return Ok(());
        };
        let has_delta = self.backups.chain.add_link(&copies, &effects);
        self.counters.add_count("sim_backup_increment", has_delta.into());
        copies.iter_mut().for_each(|(keys, copy)| copy.store.apply_queue_effects(&effects, keys));
        self.record_snapshot(reader, &copies)?;
        *reader =
            SnapshotReader::new(reader.id + 1, now_us, std::mem::take(&mut reader.earlier_copies));
        Ok(())
    }

    fn record_snapshot(&mut self, reader: &SnapshotReader, copies: &Copies) -> Result<(), String> {
        let mut items = Vec::new();
        for (keys, RangeCopy { epoch, store, .. }) in copies {
            self.backups.check_request_records(
                epoch.range,
                &keys.into(),
                store,
                reader.invoked_us,
            )?;
            items.extend(store.iter_backup_items().filter(|item| keys.contains(&item.key)));
        }
        self.backups.chain.check_snapshot(&items)?;
        self.backups.check_whole_transactions(&items, &(&KeyInterval::default()).into())?;
        // The backup of the restored cluster has only the clients' keys.
        items.retain(|item| self.clients.workload.iter_all_keys().any(|key| *key == item.key));
        self.backups.finished = Some(items);
        let now_us = self.get_time_us();
        let entries = self.clients.workload.iter_all_keys().map(|key| {
            let (_, copy) = &copies[copies.partition_point(|(keys, _)| !keys.ends_after(key))];
            (&key[..], (&copy.store.get(key)).into())
        });
        self.clients.history.record_snapshot(reader.id, entries, reader.invoked_us, now_us);
        self.counters.add_count("sim_backup", 1);
        Ok(())
    }
}
