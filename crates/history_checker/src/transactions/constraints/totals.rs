//! Transfers keep the total of the counters that they connect, so all reads of those counters together give one total.

use std::collections::BTreeMap;

use petgraph::unionfind::UnionFind;
use rustc_hash::FxHashMap;

use super::access::Access;
use crate::transactions::requests::Header;
use crate::transactions::summary::convert_to_counter;
use crate::transactions::table::Transaction;
use crate::{Violation, ViolationKind};

/// A transaction's index, or a snapshot's ID.
type ReaderId = (Option<u32>, Option<u32>);

/// A key that has a transfer.
#[derive(Default)]
pub(super) struct Account {
    key: Vec<u8>,
    transfers: Vec<u32>,
    /// The invocation and completion of each other write.
    other_writes: Vec<(i64, i64)>,
    reads: Vec<(ReaderId, Header, i64)>,
}

impl Account {
    pub(super) fn from_accesses(accesses: &[Access], transactions: &[Transaction]) -> Option<Self> {
        let find_transfer = |access: &Access| {
            access
                .part
                .transaction_index
                .filter(|&index| access.is_write() && transactions[index as usize].is_transfer)
        };
        let transfers: Vec<_> = accesses.iter().filter_map(find_transfer).collect();
        if transfers.is_empty() {
            return None;
        }
        let mut account =
            Self { key: accesses[0].part.get_key().to_vec(), transfers, ..Self::default() };
        for access in accesses {
            let header = access.part.header;
            if access.is_write() && find_transfer(access).is_none() {
                account.other_writes.push((header.invoked_us, header.completed_us));
            }
            let reader_id = (access.part.transaction_index, header.snapshot_id);
            let value = access
                .summary
                .value_before
                .and_then(convert_to_counter)
                .filter(|_| reader_id != (None, None));
            account.reads.extend(value.map(|value| (reader_id, header, value)));
        }
        Some(account)
    }
}

/// Returns at most one violation for each set of connected accounts.
pub(super) fn check_totals(accounts: &[Account]) -> Vec<Violation> {
    let mut components = UnionFind::new(accounts.len());
    let mut first_accounts = FxHashMap::default();
    for (index, account) in accounts.iter().enumerate() {
        for transfer in &account.transfers {
            components.union(index, *first_accounts.entry(transfer).or_insert(index));
        }
    }
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (root, account) in components.into_labeling().into_iter().zip(accounts) {
        groups.entry(root).or_default().push(account);
    }
    groups.values().filter_map(|accounts| check_group(accounts).err()).collect()
}

fn check_group(accounts: &[&Account]) -> Result<(), Violation> {
    let (mut invocations, mut completions): (Vec<_>, Vec<_>) =
        accounts.iter().flat_map(|account| account.other_writes.iter().copied()).unzip();
    invocations.sort_unstable();
    completions.sort_unstable();
    let mut reads = BTreeMap::new();
    for &(reader_id, header, value) in accounts.iter().flat_map(|account| &account.reads) {
        let (_, key_count, total) = reads.entry(reader_id).or_insert((header, 0, 0));
        *key_count += 1;
        *total += i128::from(value);
    }
    // Reads are comparable if the same other writes precede them, and none is concurrent.
    let mut totals = FxHashMap::default();
    for (header, key_count, total) in reads.into_values() {
        let write_count = completions.partition_point(|&time_us| time_us < header.invoked_us);
        if key_count < accounts.len()
            || write_count != invocations.partition_point(|&time_us| time_us <= header.completed_us)
        {
            continue;
        }
        let (first_header, expected) = *totals.entry(write_count).or_insert((header, total));
        if total != expected {
            let explanation = format!(
                "two reads of {key_count} counters have the totals {expected} and {total}, with only transfers between them"
            );
            return Err(Violation::from_lines(
                &accounts[0].key,
                ViolationKind::Conservation,
                &explanation,
                [first_header, header],
            ));
        }
    }
    Ok(())
}
