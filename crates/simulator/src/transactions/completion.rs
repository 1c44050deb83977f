//! The checks of transactions after the faults.

use epochkv_kv::{Operation, Transaction};
use epochkv_node::{ClusterVersion, Request, Response};

use super::SentRequest;
use super::requests::{create_resolve, create_retry, list_keys};
use super::workload::{create_addition, require_operation};
use crate::Failure;
use crate::simulation::Simulation;

/// The most transactions with complete results that are retried at the end, to find lost request records.
const MAX_RETRY_COUNT: usize = 8;
/// The time within which a cluster without faults must have expired every key and hold.
const EXPIRY_TIMEOUT_US: u64 = 30_000_000;
const EXPIRY_POLL_INTERVAL_US: u64 = 600_000;

impl Simulation {
    /// Returns a transaction that changes every leg and reads every record, once the cluster supports it.
    pub(crate) fn create_progress_transaction(&mut self) -> Option<Request> {
        let members = self.machines.iter().filter(|machine| machine.is_member());
        let mut processes = members.filter_map(|machine| machine.process.as_ref());
        if self.scenario.transactions.is_empty()
            || processes.any(|process| process.node.get_cluster_version() < ClusterVersion::V5)
        {
            return None;
        }
        let request_id = self.clients.workload.create_permanent_id();
        let keys = &self.clients.workload.transaction_keys;
        let additions = keys.legs.iter().map(|leg| require_operation(leg, create_addition(1)));
        let reads = keys.records.iter().map(|record| require_operation(record, Operation::Get));
        let operations = additions.chain(reads).collect();
        Some(Request::Transaction(Transaction { request_id, operations, returns_values: true }))
    }

    /// Resolves some requests without a result, fetches all stored results, and reads all keys at once.
    pub(crate) fn complete_transactions(&mut self) -> Result<(), Failure> {
        if self.scenario.transactions.is_empty() {
            return Ok(());
        }
        let mut resolves = Vec::new();
        for request in self.list_retriable(|sent| sent.status.is_none()) {
            if self.random.draw_bool(0.4) {
                resolves.push(self.draw_resolve(&request));
            }
        }
        self.execute_requests(resolves)?;
        let mut requests = self.list_retriable(|sent| sent.is_complete);
        self.random.shuffle_items(&mut requests);
        requests.truncate(MAX_RETRY_COUNT);
        requests.extend(self.list_retriable(|sent| !sent.is_complete));
        self.execute_requests(
            requests.iter().map(|request| create_retry(request, true)).collect(),
        )?;
        // Only a resolve returns the versions of a hold's legs.
        let holds = self.list_retriable(|sent| {
            matches!(sent.request, Request::Hold(..)) && sent.has_executed() && !sent.is_complete
        });
        let resolves = holds.iter().flat_map(|hold| {
            list_keys(hold).into_iter().map(|key| Request::Write(create_resolve(hold, key)))
        });
        self.execute_requests(resolves.collect())?;
        self.wait_for_expiries()?;
        let workload = &self.clients.workload;
        let read = workload.transaction_keys.create_read(workload.iter_reused_keys());
        self.execute_requests(vec![read]).map(drop)
    }

    /// Checks that no member keeps a queue, an outcome, a vote or any other state of transactions.
    pub(crate) fn check_idle_members(&self) -> Result<(), String> {
        let members = self.machines.iter().filter(|machine| machine.is_member());
        for (machine, process) in
            members.filter_map(|machine| Some((machine, machine.process.as_ref()?)))
        {
            let mut counts = process.node.count_transaction_state();
            counts.retain(|&(_, count)| count > 0);
            if !counts.is_empty() {
                return Err(format!("the idle node {} keeps {counts:?}", machine.config.info.id));
            }
        }
        Ok(())
    }

    /// Waits until no key has a deadline. Wrong clocks can have given one in the distant future.
    fn wait_for_expiries(&mut self) -> Result<(), Failure> {
        if self.clients.workload.transaction_keys.holds.is_empty() || !self.has_reliable_clocks() {
            return Ok(());
        }
        let deadline_us = self.get_time_us() + EXPIRY_TIMEOUT_US;
        let mut keys = Vec::from_iter(self.clients.workload.iter_reused_keys().cloned());
        loop {
            let reads = self.execute_requests(keys.iter().cloned().map(Request::Get).collect())?;
            let remaining = Vec::from_iter(keys.into_iter().zip(reads).filter(|(_, response)| {
                matches!(response, Response::Get(read) if read.lifetime.find_deadline().is_some())
            }));
            let Some((key, read)) = remaining.first() else { return Ok(()) };
            if self.get_time_us() >= deadline_us {
                let now_ms = self.get_wall_ms();
                let reason = format!("key {key:?} has not expired at {now_ms} ms: {read:?}");
                return Err(self.create_timeout_failure(&reason));
            }
            keys = remaining.into_iter().map(|(key, _)| key).collect();
            self.run_for(EXPIRY_POLL_INTERVAL_US)?;
        }
    }

    /// Returns the sent requests that satisfy `is_selected`.
    fn list_retriable(&self, is_selected: impl Fn(&SentRequest) -> bool) -> Vec<Request> {
        // An ID from a clock that was ahead is refused until its time comes.
        let earliest_ms = self.get_wall_ms() - self.scenario.max_skew_ms;
        let is_due = |request: &&Request| {
            create_resolve(request, list_keys(request)[0]).validate_times(earliest_ms).is_ok()
        };
        let selected = self.clients.transactions.sent.values().filter(|sent| is_selected(sent));
        selected.map(|sent| &sent.request).filter(is_due).cloned().collect()
    }
}
