//! A snapshot has each transaction on all keys that it changed, or on none.

use rustc_hash::FxHashSet;

use super::access::Access;
use super::conservation::Deltas;
use super::segments::Segment;
use crate::transactions::summary::convert_to_counter;
use crate::{Violation, ViolationKind};

/// Some key shows that a snapshot has, or lacks, a transaction that was concurrent with it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Membership {
    snapshot_id: u32,
    transaction_index: u32,
    is_included: bool,
}

/// Checks each snapshot's read of this key against the `known` memberships, and appends new ones to `updates`.
pub(super) fn check_snapshots(
    accesses: &[Access],
    segments: &[Segment],
    known: &FxHashSet<Membership>,
    updates: &mut Vec<Membership>,
) -> Result<(), Violation> {
    for (read_index, read) in accesses.iter().enumerate() {
        let snapshot = read.part.header;
        let Some(snapshot_id) = snapshot.snapshot_id else { continue };
        let segment = segments
            .iter()
            .find(|segment| segment.indexes.contains(&read_index) && segment.contains(read));
        let mut deltas = Deltas::default();
        for (index, write) in accesses.iter().enumerate().filter(|(_, access)| access.is_write()) {
            let mut inclusion = if !write.is_possible()
                || read.precedes(write)
                || read.get_source_end_us(accesses) < write.start_us
            {
                Some(false)
            } else {
                (write.is_certain() && write.precedes(read)).then_some(true)
            };
            let header = &write.part.header;
            let is_concurrent = header.invoked_us <= snapshot.completed_us
                && snapshot.invoked_us <= header.completed_us;
            if let Some(transaction_index) =
                write.find_changing_transaction().filter(|_| is_concurrent)
            {
                let create_membership =
                    |is_included| Membership { snapshot_id, transaction_index, is_included };
                if inclusion
                    .is_some_and(|is_included| known.contains(&create_membership(!is_included)))
                {
                    let explanation = format!(
                        "snapshot {snapshot_id} has this transaction on only some of its keys"
                    );
                    return Err(write.create_violation(ViolationKind::Snapshot, &explanation));
                }
                updates.extend(
                    inclusion
                        .map(create_membership)
                        .filter(|membership| !known.contains(membership)),
                );
                inclusion = inclusion.or([true, false]
                    .into_iter()
                    .find(|&side| known.contains(&create_membership(side))));
            }
            match (
                write
                    .find_delta()
                    .filter(|_| segment.is_some_and(|segment| segment.indexes.contains(&index))),
                inclusion,
            ) {
                (Some(delta), Some(true)) => deltas.insert_certain(delta),
                (Some(delta), None) => deltas.insert_optional(delta),
                _ => {}
            }
        }
        if let (Some(segment), Some(value)) =
            (segment, read.summary.value_before.and_then(convert_to_counter))
        {
            let add_count = read
                .find_position()
                .zip(segment.initial_version)
                .map(|(position, version)| position / 2 - version);
            deltas.check_change(i128::from(value) - segment.initial_value, add_count).map_err(
                |error| {
                    read.create_violation(
                        ViolationKind::Snapshot,
                        &format!("with the transactions that the snapshot has, {error}"),
                    )
                },
            )?;
        }
    }
    Ok(())
}
