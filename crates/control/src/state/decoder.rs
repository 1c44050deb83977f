//! Decodes a [`ConfigState`] as its chunks arrive, so that no cycle of a node decodes an entry for every range.

use std::sync::Arc;

use super::ConfigState;
use super::history::HistorySection;
use crate::encoded_parts::take_value;

/// The part of [`ConfigState::into_encoded_parts`] that comes next.
#[derive(Clone, Copy, Debug, Default)]
enum Section {
    #[default]
    Head,
    Routes {
        remaining_count: usize,
    },
    Placement,
    History(HistorySection),
    Limiter,
    Epochs {
        remaining_count: usize,
    },
    /// The unfinished changes and the extension, which end with the input.
    Tail,
}

/// Reverses [`ConfigState::encode`], from chunks with any boundaries.
#[derive(Debug, Default)]
pub struct ConfigDecoder {
    state: ConfigState,
    section: Section,
    undecoded: Vec<u8>,
    /// An incomplete value is tried again at twice the size, which keeps the total work linear.
    retry_size: usize,
}

impl ConfigDecoder {
    /// Takes the next chunk.
    pub fn add_chunk(&mut self, chunk: &[u8]) -> postcard::Result<()> {
        self.undecoded.extend_from_slice(chunk);
        if self.undecoded.len() < self.retry_size {
            return Ok(());
        }
        match self.decode_buffer() {
            Err(postcard::Error::DeserializeUnexpectedEnd) => Ok(()),
            result => result,
        }
    }

    /// Returns the state after the last chunk.
    pub fn finish(mut self) -> postcard::Result<ConfigState> {
        self.decode_buffer()?;
        let (mut state, input) = (self.state, &mut &self.undecoded[..]);
        (state.split_parents, state.planned, state.queued, state.move_targets) = take_value(input)?;
        (state.move_retry_times_ms, state.has_plannable_work) = take_value(input)?;
        if !input.is_empty() {
            state.extension = take_value(input)?;
        }
        Ok(state)
    }

    /// Decodes up to the tail, and keeps the bytes from the first value that fails.
    fn decode_buffer(&mut self) -> postcard::Result<()> {
        let mut buffer = std::mem::take(&mut self.undecoded);
        let (mut input, mut result) = (&buffer[..], Ok(()));
        while result.is_ok() && !matches!(self.section, Section::Tail) {
            result = self.decode_value(&mut input).map(|section| self.section = section);
        }
        let decoded_size = buffer.len() - input.len();
        buffer.drain(..decoded_size);
        (self.retry_size, self.undecoded) = (2 * buffer.len(), buffer);
        result
    }

    /// Decodes one value of the current section, and returns the section of the next one.
    fn decode_value(&mut self, input: &mut &[u8]) -> postcard::Result<Section> {
        let state = &mut self.state;
        let remaining_count;
        Ok(match self.section {
            Section::Head => {
                let (counters, head);
                (counters, head, remaining_count) = take_value(input)?;
                [
                    state.cluster_id,
                    state.entry_count,
                    state.switch_count,
                    state.last_range_id,
                    state.last_change_id,
                ] = counters;
                state.directory = Arc::new(crate::Directory::from_head(head));
                Section::Routes { remaining_count }
            }
            Section::Routes { remaining_count: 0 } => Section::Placement,
            Section::Routes { remaining_count } => {
                Arc::make_mut(&mut state.directory).load_route(take_value(input)?);
                Section::Routes { remaining_count: remaining_count - 1 }
            }
            Section::Placement => {
                state.placement = take_value(input)?;
                Section::History(HistorySection::Head)
            }
            Section::History(section) => {
                let next = state.history.decode_value(section, input)?;
                next.map_or(Section::Limiter, Section::History)
            }
            Section::Limiter => {
                (state.limiter, remaining_count) = take_value(input)?;
                Section::Epochs { remaining_count }
            }
            Section::Epochs { remaining_count: 0 } | Section::Tail => Section::Tail,
            Section::Epochs { remaining_count } => {
                let (range, epoch) = take_value(input)?;
                state.epochs.insert(range, epoch);
                Section::Epochs { remaining_count: remaining_count - 1 }
            }
        })
    }
}
