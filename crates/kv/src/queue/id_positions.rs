//! Finds the entries of a view that may have a request ID.

use std::ops::Range;

use super::ViewPosition;
use crate::{HashIndex, KeyHash};

/// The index has the positions modulo this. No view has nearly as many entries.
const POSITION_MODULUS: usize = 1 << 31;

/// The positions of the entries, by the hashes of their request IDs. Each method takes the positions that the `view` has now.
#[derive(Debug, Default)]
pub(super) struct IdPositions {
    index: HashIndex,
    /// The index has no earlier position.
    start: ViewPosition,
}

fn decode_position(index: usize, view: &Range<ViewPosition>) -> Option<ViewPosition> {
    let offset = index.wrapping_sub(view.start) % POSITION_MODULUS;
    (offset < view.len()).then(|| view.start + offset)
}

impl IdPositions {
    pub fn prefetch_slot(&self, hash: KeyHash) {
        self.index.prefetch_slot(hash);
    }

    /// Iterates over the positions with `hash`, in no useful order.
    pub fn iter_positions(
        &self,
        hash: KeyHash,
        view: Range<ViewPosition>,
    ) -> impl Iterator<Item = ViewPosition> {
        self.index.iter_candidates(hash).filter_map(move |index| decode_position(index, &view))
    }

    /// Notes that the entry at `position` has `hash`. If that is new, it returns the last earlier entry with it.
    pub fn add_position(
        &mut self,
        hash: KeyHash,
        position: ViewPosition,
        view: Range<ViewPosition>,
    ) -> Option<ViewPosition> {
        let last = self.iter_positions(hash, view).max();
        if last >= Some(position) {
            return None;
        }
        self.index.insert(hash, position % POSITION_MODULUS);
        last
    }

    /// Follows a drain. Drained positions stay until they are the majority, because one pass is faster than a lookup for each.
    pub fn remove_drained(&mut self, view: Range<ViewPosition>) {
        if view.start - self.start > view.len() {
            self.index.retain(|index| decode_position(index, &view).is_some());
            self.start = view.start;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_are_found_across_the_modulus_until_their_drain() {
        let (mut positions, start) = (IdPositions::default(), 3 * POSITION_MODULUS - 2);
        let hash = KeyHash::from_key("id");
        let earlier = [0, 1, 1, 3]
            .map(|offset| positions.add_position(hash, start + offset, start..start + 4));
        assert_eq!(earlier, [None, Some(start), None, Some(start + 1)]);
        assert!(positions.iter_positions(hash, start + 2..start + 4).eq([start + 3]));
        positions.remove_drained(start + 2..start + 4);
        assert!(positions.iter_positions(hash, start..start + 4).eq([start + 3]));
    }
}
