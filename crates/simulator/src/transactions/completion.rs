//! The checks of transactions after the faults.

use epochkv_kv::{Command, Operation, Transaction};
use epochkv_node::{ClusterVersion, Request};

use super::workload::{create_addition, create_read, require_operation};
use crate::Failure;
use crate::simulation::Simulation;

/// The most transactions with complete results that are retried at the end, to find lost request records.
const MAX_RETRY_COUNT: usize = 8;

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
        let operations = additions.chain(create_read(&keys.records).operations).collect();
        Some(Request::Transaction(Transaction { request_id, operations, returns_values: true }))
    }

    /// Resolves some transactions without a result, fetches all stored results, and reads all keys at once.
    pub(crate) fn complete_transactions(&mut self) -> Result<(), Failure> {
        if self.scenario.transactions.is_empty() {
            return Ok(());
        }
        let mut requests = Vec::new();
        for transaction in self.list_retriable(|has_status, _| !has_status) {
            if self.random.draw_bool(0.4) {
                requests.push(self.draw_resolve(&transaction));
            }
        }
        self.execute_requests(requests)?;
        let mut transactions = self.list_retriable(|_, is_complete| is_complete);
        self.random.shuffle_items(&mut transactions);
        transactions.truncate(MAX_RETRY_COUNT);
        transactions.extend(self.list_retriable(|_, is_complete| !is_complete));
        let create_retry =
            |transaction| Request::Transaction(Transaction { returns_values: true, ..transaction });
        self.execute_requests(transactions.into_iter().map(create_retry).collect())?;
        let read = create_read(self.clients.workload.iter_reused_keys());
        self.execute_requests(vec![Request::Transaction(read)]).map(drop)
    }

    /// Returns the transactions that `is_selected` by whether they have a status, and whether their results are complete.
    fn list_retriable(&self, is_selected: impl Fn(bool, bool) -> bool) -> Vec<Transaction> {
        let sent = self.clients.transactions.sent.values();
        let selected = sent.filter(|sent| is_selected(sent.status.is_some(), sent.is_complete));
        // An ID from a clock that was ahead is refused until its time comes.
        let earliest_ms = self.get_wall_ms() - self.scenario.max_skew_ms;
        let is_due = |transaction: &&Transaction| {
            let (key, request_id) =
                (transaction.operations[0].key.clone(), transaction.request_id.clone());
            let resolve = Command { key, request_id, operation: Operation::Resolve };
            resolve.validate_times(earliest_ms).is_ok()
        };
        selected.map(|sent| &sent.transaction).filter(is_due).cloned().collect()
    }
}
