//! Necessary conditions for a correct history, in near-linear time. Each derivation holds in every permitted serial order, so
//! a violation is certain.
//!
//! A round checks all keys in parallel. What a key shows about a transaction reaches its other keys in the next round.

mod access;
mod capacity;
mod conservation;
mod cycles;
mod positions;
mod prefix;
mod segments;
mod snapshots;
mod sources;
mod totals;
mod visibility;

use rustc_hash::FxHashSet;

use self::access::Access;
use self::cycles::Edges;
use self::snapshots::Membership;
use self::totals::Account;
use self::visibility::Visibility;
use super::TransactionReport;
use super::table::{Part, Table};
use crate::{CheckOptions, Violation};

/// The first round can show that a transaction has applied, the second when it was visible, and the third compares those times.
const MAX_ROUND_COUNT: usize = 3;

/// What the earlier rounds have derived.
struct Facts {
    /// One per transaction of the table.
    visibilities: Vec<Visibility>,
    memberships: FxHashSet<Membership>,
}

/// The result of one round on one shard.
struct Findings {
    violations: Vec<Violation>,
    visibilities: Vec<(u32, Visibility)>,
    memberships: Vec<Membership>,
    accounts: Vec<Account>,
    edges: Edges,
    unchecked_count: u64,
}

/// Returns the violations of the first round that has any, and counts in `coverage` what stays undecided.
pub(super) fn check_constraints(
    table: &Table,
    options: &CheckOptions,
    coverage: &mut TransactionReport,
) -> Vec<Violation> {
    let visibilities =
        table.transactions.iter().map(|transaction| Visibility::new(&transaction.header)).collect();
    let mut facts = Facts { visibilities, memberships: FxHashSet::default() };
    let mut violations = Vec::new();
    for round in 1..=MAX_ROUND_COUNT {
        let shards =
            table.map_shards(|shard_index| check_shard(table, shard_index, &facts, options));
        coverage.unchecked_count = shards.iter().map(|shard| shard.unchecked_count).sum();
        let is_stable = shards
            .iter()
            .all(|shard| shard.visibilities.is_empty() && shard.memberships.is_empty());
        let (mut accounts, mut edges) = (Vec::new(), Vec::new());
        for shard in shards {
            for (index, visibility) in shard.visibilities {
                let known = &mut facts.visibilities[index as usize];
                *known = known.merge(visibility);
            }
            facts.memberships.extend(shard.memberships);
            violations.extend(shard.violations);
            accounts.extend(shard.accounts);
            edges.push(shard.edges);
        }
        if !violations.is_empty() {
            break;
        }
        if is_stable || round == MAX_ROUND_COUNT {
            violations = totals::check_totals(&accounts);
            violations.extend(cycles::find_cycle(edges, table));
            break;
        }
    }
    let transactions = table.transactions.iter().zip(&facts.visibilities);
    coverage.unknown_count = transactions
        .filter(|(transaction, visibility)| {
            transaction.has_several_keys && !visibility.has_executed
        })
        .count() as u64;
    violations
}

fn check_shard(
    table: &Table,
    shard_index: usize,
    facts: &Facts,
    options: &CheckOptions,
) -> Findings {
    let (violations, visibilities, memberships, accounts) = Default::default();
    let edges = Edges::new(table.transactions.len());
    let mut findings =
        Findings { violations, visibilities, memberships, accounts, edges, unchecked_count: 0 };
    for parts in table.iter_keys(shard_index) {
        let result =
            parts.and_then(|parts| check_key(&parts, table, facts, options, &mut findings));
        findings.violations.extend(result.err());
    }
    findings
}

fn check_key(
    parts: &[Part],
    table: &Table,
    facts: &Facts,
    options: &CheckOptions,
    findings: &mut Findings,
) -> Result<(), Violation> {
    let accesses = &mut parts.iter().map(Access::new).collect::<Vec<_>>();
    for access in accesses.iter_mut().filter(|access| !access.has_executed) {
        access.has_executed = access
            .part
            .transaction_index
            .is_some_and(|index| facts.visibilities[index as usize].has_executed);
    }
    let segments = segments::mark_segments(accesses, options.has_unknown_initial_state);
    visibility::apply_visibility(accesses, &facts.visibilities)?;
    positions::narrow_bounds(accesses)?;
    sources::assign_sources(accesses, options)?;
    positions::assign_needed_writes(accesses)?;
    positions::narrow_bounds(accesses)?;
    positions::check_lost_writes(accesses)?;
    positions::check_unexplained_versions(accesses)?;
    for segment in &segments {
        conservation::check_conservation(accesses, segment)?;
        capacity::check_capacity(accesses, segment)?;
    }
    snapshots::check_snapshots(accesses, &segments, &facts.memberships, &mut findings.memberships)?;
    visibility::derive_visibility(accesses, &facts.visibilities, &mut findings.visibilities);
    findings.edges.add_key(accesses);
    findings.accounts.extend(Account::from_accesses(accesses, &table.transactions));
    findings.unchecked_count += accesses
        .iter()
        .filter(|access| access.part.header.is_certain() && !access.is_checked)
        .count() as u64;
    Ok(())
}
