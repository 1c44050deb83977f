//! The commands that a connection has discarded at its limits, and whose replies are not in the pipeline yet.

use std::collections::VecDeque;

use bytes::Bytes;

use super::catalog::Specification;

const WORD_BITS: u64 = u64::BITS as u64;

/// A queue with one bit for each command: whether it is a write.
#[derive(Debug, Default)]
pub struct RefusedCommands {
    words: VecDeque<u64>,
    /// The index of the oldest command's bit in `words[0]`.
    first_index: u64,
    count: u64,
}

/// Returns whether a command that starts with `arguments` may be a write.
pub fn may_write(arguments: &[Bytes]) -> bool {
    arguments.is_empty()
        || Specification::find_handler(arguments)
            .is_some_and(|handler| handler.is_write() || handler.executes_transaction())
}

impl RefusedCommands {
    pub fn push_command(&mut self, is_write: bool) {
        let index = self.first_index + self.count;
        let word_index = (index / WORD_BITS) as usize;
        self.words.resize(word_index + 1, 0);
        self.words[word_index] |= u64::from(is_write) << (index % WORD_BITS);
        self.count += 1;
    }

    /// Removes the oldest command, and returns whether it is a write.
    pub fn pop_command(&mut self) -> Option<bool> {
        let is_write = (self.words.front()? >> self.first_index) & 1 == 1;
        (self.first_index, self.count) = ((self.first_index + 1) % WORD_BITS, self.count - 1);
        if self.count == 0 {
            *self = Self::default();
        } else if self.first_index == 0 {
            self.words.pop_front();
        }
        Some(is_write)
    }

    pub fn get_count(&self) -> u64 {
        self.count
    }

    /// Returns the memory of the bits.
    pub fn get_size(&self) -> usize {
        self.words.capacity() * size_of::<u64>()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn commands_leave_in_their_order() {
        let mut random = StdRng::seed_from_u64(0);
        let (mut commands, mut expected) = (RefusedCommands::default(), VecDeque::new());
        for _ in 0..200 {
            for _ in 0..random.random_range(0..200) {
                let is_write = random.random();
                commands.push_command(is_write);
                expected.push_back(is_write);
            }
            for _ in 0..random.random_range(0..250) {
                assert_eq!(commands.pop_command(), expected.pop_front());
            }
            assert_eq!(commands.get_count(), expected.len() as u64);
        }
    }
}
