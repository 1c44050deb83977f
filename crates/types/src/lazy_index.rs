//! An index that is derived from its owner's other fields.

use std::sync::OnceLock;

/// Is built at its first use, and kept current by its owner from then on. It is neither encoded, cloned nor compared, so
/// it changes no format and no digest.
#[derive(Debug, Default)]
pub struct LazyIndex<T>(OnceLock<T>);

impl<T> LazyIndex<T> {
    /// Returns the index, which the first call builds with `build`.
    pub fn get_or_build(&self, build: impl FnOnce() -> T) -> &T {
        self.0.get_or_init(build)
    }

    /// Returns the index for an update, if it has been built.
    pub fn find_mut(&mut self) -> Option<&mut T> {
        self.0.get_mut()
    }
}

impl<T> Clone for LazyIndex<T> {
    fn clone(&self) -> Self {
        Self(OnceLock::new())
    }
}

impl<T> PartialEq for LazyIndex<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> Eq for LazyIndex<T> {}
