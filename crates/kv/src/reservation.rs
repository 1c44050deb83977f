//! The memory that a proposer has reserved for what a command copies. Since cluster version 6.
//!
//! A command of 40 bytes can copy a value of 1 MiB into its result and its request record. Its proposer cannot know that
//! size, because a write may be ordered in between. So the payload states what the proposer has accounted for, and a
//! command that needs more has no effect; see [`Store::compute_required_bytes`](crate::Store::compute_required_bytes).

/// A value or a stored result up to this size needs no reservation. It is part of the disk format.
pub(crate) const MAX_UNRESERVED_BYTES: usize = 1 << 10;

/// A size that is 0, or a power of two from 2 KiB to 16 MiB.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reservation(u8);

impl Reservation {
    /// The reservation of a command that copies only small values.
    pub const EMPTY: Self = Self(0);
    const MAX_EXPONENT: u8 = 14;

    /// Returns the smallest reservation that covers `size`, or else the largest one.
    pub fn from_size(size: usize) -> Self {
        let exponent = size.div_ceil(MAX_UNRESERVED_BYTES).next_power_of_two().ilog2();
        Self(Self::MAX_EXPONENT.min(exponent as u8))
    }

    /// Returns the reserved size.
    #[inline]
    pub fn get_bytes(self) -> usize {
        if self == Self::EMPTY { 0 } else { MAX_UNRESERVED_BYTES << self.0 }
    }

    /// Returns a code from 1 to 15.
    pub(crate) fn encode(self) -> u8 {
        self.0 + 1
    }

    #[inline]
    pub(crate) fn decode(code: u8) -> Option<Self> {
        code.checked_sub(1).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_round_up_to_a_power_of_two() {
        let sizes = [0, 1024, 1025, 2048, 2049, 1 << 20, (1 << 20) + 1, 1 << 30];
        assert_eq!(
            sizes.map(|size| Reservation::from_size(size).get_bytes()),
            [0, 0, 2048, 2048, 4096, 1 << 20, 2 << 20, 16 << 20]
        );
        assert_eq!(Reservation::from_size(1 << 30).encode(), 15);
    }
}
