//! The first bytes of a payload, encoded as their difference from those of the previous payload.
//!
//! The encoding is one byte with a bit for each word of 8 bytes that differs. Each such word follows, as one byte with a bit
//! for each byte that differs, and those bytes.

use postcard::Error::DeserializeUnexpectedEnd;

/// It covers the payload's time, a usual key, the request ID and the start of the operation.
pub(crate) const HEAD_SIZE: usize = WORD_SIZE * u8::BITS as usize;
const WORD_SIZE: usize = 8;

/// The head of the previous payload. Bytes beyond its end are zero.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PayloadHead([[u8; WORD_SIZE]; HEAD_SIZE / WORD_SIZE]);

/// Iterates over the indexes of the set bits.
fn iter_bits(mut mask: u8) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(index)
    })
}

impl PayloadHead {
    /// Appends the difference of `head`, which has at most [`HEAD_SIZE`] bytes, and keeps that for the next call.
    pub fn encode_head(&mut self, head: &[u8], output: &mut Vec<u8>) {
        let previous = std::mem::take(self);
        self.0.as_flattened_mut()[..head.len()].copy_from_slice(head);
        let (mut encoded, mut size) = ([0; 2 * HEAD_SIZE], 1);
        for (word_index, (word, previous)) in
            self.0.iter().zip(&previous.0).take(head.len().div_ceil(WORD_SIZE)).enumerate()
        {
            if word != previous {
                encoded[0] |= 1 << word_index;
                let mask_index = size;
                size += 1;
                for index in 0..WORD_SIZE {
                    let differs = word[index] != previous[index];
                    encoded[size] = word[index];
                    encoded[mask_index] |= u8::from(differs) << index;
                    size += usize::from(differs);
                }
                encoded[size] = 0;
            }
        }
        output.extend_from_slice(&encoded[..size]);
    }

    /// Removes the difference of a head of `size` bytes from `input`, and returns that head.
    pub fn decode_head(&mut self, size: usize, input: &mut &[u8]) -> postcard::Result<&[u8]> {
        let mut read_byte = || input.split_off_first().copied().ok_or(DeserializeUnexpectedEnd);
        for word_index in iter_bits(read_byte()?) {
            for index in iter_bits(read_byte()?) {
                self.0[word_index][index] = read_byte()?;
            }
        }
        let (head, rest) = self.0.as_flattened_mut().split_at_mut(size);
        rest.fill(0);
        Ok(head)
    }
}
