//! The forward jumps of a node's time, by which the stamps of earlier request records may be too early.

use serde::{Deserialize, Serialize};

/// Above this count, the two oldest jumps are joined.
const MAX_JUMP_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ClockJump {
    /// The Unix second right after the jump.
    to_s: u32,
    size_s: u32,
}

/// The forward jumps of a node's time, oldest first. Each may be the correction of clocks that were behind. The node
/// stores them, so the encoding is a part of the disk format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockJumps(Vec<ClockJump>);

impl ClockJumps {
    /// Notes that the time has changed from `from_s` to `to_s` at once, in either direction.
    pub fn record_jump(&mut self, from_s: u32, to_s: u32) {
        self.0.iter_mut().for_each(|jump| jump.to_s = jump.to_s.min(to_s));
        if to_s > from_s {
            self.0.push(ClockJump { to_s, size_s: to_s - from_s });
        }
        if self.0.len() > MAX_JUMP_COUNT {
            let oldest = self.0.remove(0);
            self.0[0].size_s = self.0[0].size_s.saturating_add(oldest.size_s);
        }
    }

    /// Returns whether a jump ended after `time_s`, so that [`Self::record_jump`] to that time would date it earlier.
    pub fn has_jump_after(&self, time_s: u32) -> bool {
        self.0.iter().any(|jump| jump.to_s > time_s)
    }

    /// Returns the lowest stamp that the node can have given since the present clocks would have shown `time_s`.
    pub fn get_lowest_stamp_s(&self, time_s: u32) -> u32 {
        self.0.iter().rev().fold(time_s, |time_s, jump| match jump.to_s >= time_s {
            true => time_s.saturating_sub(jump.size_s),
            false => time_s,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_jumps_after_a_time_lower_its_stamp() {
        let mut jumps = ClockJumps::default();
        jumps.record_jump(9_000, 10_000);
        jumps.record_jump(10_050, 10_100);
        let stamps_s = [10_101, 10_100, 10_050].map(|time_s| jumps.get_lowest_stamp_s(time_s));
        assert_eq!(stamps_s, [10_101, 10_050, 9_000]);
    }

    #[test]
    fn jump_into_the_future_counts_only_until_its_correction() {
        let mut jumps = ClockJumps::default();
        jumps.record_jump(10_000, 1_000_000);
        jumps.record_jump(1_000_700, 10_700);
        assert_eq!(jumps.get_lowest_stamp_s(10_701), 10_701);
    }

    #[test]
    fn many_jumps_take_bounded_space_and_none_is_forgotten() {
        let mut jumps = ClockJumps::default();
        (1..=100)
            .for_each(|index| jumps.record_jump(10_000 + 30 * index - 20, 10_000 + 30 * index));
        assert_eq!((jumps.0.len(), jumps.get_lowest_stamp_s(10_000)), (MAX_JUMP_COUNT, 8_000));
    }
}
