//! The messages of one link that wait for a sync of the log.

/// The sync that a message waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AwaitedSync {
    /// The one that has started.
    Running,
    /// The one of the open batch.
    Next,
}

/// Bodies of whole messages, for each [`AwaitedSync`].
#[derive(Debug, Default)]
pub(super) struct HeldMessages([Vec<Vec<u8>>; 2]);

impl HeldMessages {
    /// Returns the buffer to append one whole message to.
    pub fn get_open_body(&mut self, sync: AwaitedSync, target_bytes: usize) -> &mut Vec<u8> {
        let bodies = &mut self.0[sync as usize];
        if bodies.last().is_none_or(|body| body.len() >= target_bytes) {
            bodies.push(Vec::new());
        }
        bodies.last_mut().expect("a body was just added")
    }

    pub fn get_size(&self) -> usize {
        self.0.iter().flatten().map(Vec::len).sum()
    }

    pub fn awaits_next_sync(&self) -> bool {
        !self.0[AwaitedSync::Next as usize].is_empty()
    }

    /// Notes that the sync of the open batch has started.
    pub fn start_sync(&mut self) {
        assert!(self.0[AwaitedSync::Running as usize].is_empty(), "two syncs run at once");
        self.0.swap(0, 1);
    }

    /// Returns the bodies that waited for the sync that has ended.
    pub fn finish_sync(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.0[AwaitedSync::Running as usize])
    }
}
