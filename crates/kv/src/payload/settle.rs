//! The encoding of a `Settle`. Its attempts are nearly in order and come from few origins, so each is a difference.
//!
//! ```text
//! settle:  key | empty request ID | SETTLE | drains (0 or 1) | items
//! item:    origin index << 3 | role | node and boot (u64), if the index is new | stamp difference | counter difference
//! ```
//!
//! The differences are from the stamp of the previous item, and from the counter of the origin's previous item.

use epochkv_types::{BootId, NodeId, Timestamp};
use smallvec::SmallVec;

use super::{SETTLE, encode_header};
use crate::codec::{Reader, Writer};
use crate::{Attempt, AttemptOutcome, Settle};

const ROLE_BITS: u32 = 3;
/// The roles 0 to 2 have these outcomes. So have the roles 3 to 5, whose attempts are also forgotten.
const OUTCOMES: [AttemptOutcome; 3] =
    [AttemptOutcome::Applied, AttemptOutcome::Aborted, AttemptOutcome::Void];
const FORGOTTEN_ROLE: usize = 2 * OUTCOMES.len();
const FENCE_ROLE: usize = FORGOTTEN_ROLE + 1;

/// What the earlier items have.
#[derive(Default)]
struct ItemHistory {
    stamp: u64,
    /// Each with its latest counter.
    origins: SmallVec<[(NodeId, BootId, u32); 16]>,
}

impl ItemHistory {
    fn write_item(&mut self, attempt: Attempt, role: usize, output: &mut Vec<u8>) {
        let Attempt { stamp, origin_node, boot, counter } = attempt;
        let index =
            self.origins.iter().position(|origin| (origin.0, origin.1) == (origin_node, boot));
        let index = index.unwrap_or(self.origins.len());
        output.write_varint((index << ROLE_BITS | role) as u64);
        if index == self.origins.len() {
            output.write_varint(origin_node.0.into());
            output.write_slice(&boot.0.to_le_bytes());
            self.origins.push((origin_node, boot, 0));
        }
        let previous_stamp = std::mem::replace(&mut self.stamp, stamp.0);
        output.write_signed(stamp.0.wrapping_sub(previous_stamp) as i64);
        let previous_counter = std::mem::replace(&mut self.origins[index].2, counter);
        output.write_signed((counter.wrapping_sub(previous_counter) as i32).into());
    }

    fn read_item(&mut self, reader: &mut Reader) -> Option<(Attempt, usize)> {
        let header = usize::try_from(reader.read_varint()?).ok()?;
        let (index, role) = (header >> ROLE_BITS, header % (1 << ROLE_BITS));
        if index == self.origins.len() {
            let node = NodeId(reader.read_varint()?.try_into().ok()?);
            self.origins.push((node, BootId(u64::from_le_bytes(reader.read_array()?)), 0));
        }
        let (origin_node, boot, counter) = self.origins.get_mut(index)?;
        self.stamp = self.stamp.wrapping_add_signed(reader.read_signed()?);
        *counter = counter.wrapping_add_signed(reader.read_signed()?.try_into().ok()?);
        let stamp = Timestamp(self.stamp);
        Some((Attempt { stamp, origin_node: *origin_node, boot: *boot, counter: *counter }, role))
    }
}

/// Appends the payload of `settle` on `key` to `output`.
pub fn encode_settle(key: &[u8], settle: &Settle, output: &mut Vec<u8>) {
    encode_header(key, &[], output);
    output.write_slice(&[SETTLE, settle.drains.into()]);
    let mut history = ItemHistory::default();
    let mut forgotten = settle.forgotten.iter().copied().peekable();
    for &(attempt, outcome) in &settle.outcomes {
        while let Some(earlier) = forgotten.next_if(|&other| other < attempt) {
            history.write_item(earlier, FORGOTTEN_ROLE, output);
        }
        let index = OUTCOMES.iter().position(|&other| other == outcome);
        let offset = forgotten.next_if_eq(&attempt).map_or(0, |_| OUTCOMES.len());
        history.write_item(attempt, offset + index.expect("OUTCOMES lists every outcome"), output);
    }
    forgotten.for_each(|attempt| history.write_item(attempt, FORGOTTEN_ROLE, output));
    if let Some(fence) = settle.fence {
        history.write_item(fence, FENCE_ROLE, output);
    }
}

/// Reads what follows the operation code.
pub(super) fn read_settle(mut reader: Reader) -> Option<Settle> {
    let mut settle = Settle { drains: reader.read_bool()?, ..Settle::default() };
    let mut history = ItemHistory::default();
    while !reader.0.is_empty() {
        let (attempt, role) = history.read_item(&mut reader)?;
        if role < FORGOTTEN_ROLE {
            settle.outcomes.push((attempt, OUTCOMES[role % OUTCOMES.len()]));
        }
        if role == FENCE_ROLE {
            settle.fence = Some(attempt);
        } else if role >= OUTCOMES.len() {
            settle.forgotten.push(attempt);
        }
    }
    Some(settle)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;

    use super::*;
    use crate::payload::PayloadView;

    fn create_attempt() -> impl Strategy<Value = Attempt> {
        let create_number = || prop_oneof![0..3u64, any::<u64>()];
        (create_number(), 0..3u32, create_number(), create_number()).prop_map(
            |(stamp, node, boot, counter)| Attempt {
                stamp: Timestamp(stamp),
                origin_node: NodeId(node),
                boot: BootId(boot),
                counter: counter as u32,
            },
        )
    }

    proptest! {
        #[test]
        fn settle_decodes_to_itself(
            items in vec((create_attempt(), 0..=FORGOTTEN_ROLE), 0..40),
            fence in option::of(create_attempt()),
            drains: bool,
        ) {
            let outcomes = items.iter().filter(|item| item.1 < FORGOTTEN_ROLE);
            let outcomes = outcomes.map(|&(attempt, role)| (attempt, OUTCOMES[role % 3])).collect();
            let forgotten = items.iter().filter(|item| item.1 >= 3).map(|item| item.0).collect();
            let (settle, mut payload) = (Settle { outcomes, fence, drains, forgotten }, Vec::new());
            encode_settle(b"key", &settle, &mut payload);
            let Some(PayloadView::Settle(b"key", decoded)) = PayloadView::decode(&payload) else {
                panic!("payload {payload:?} is no Settle of the key");
            };
            prop_assert_eq!(decoded, settle);
        }
    }
}
