//! Maxima, minima and sums over all entries whose key is below or above a bound.

/// The running folds of entries in the order of their keys.
pub(super) struct Prefixes<T> {
    entries: Vec<(i64, T)>,
}

impl<T: Copy> Prefixes<T> {
    pub(super) fn new(entries: impl Iterator<Item = (i64, T)>, fold: impl Fn(T, T) -> T) -> Self {
        let mut entries: Vec<_> = entries.collect();
        entries.sort_unstable_by_key(|entry| entry.0);
        for index in 1..entries.len() {
            entries[index].1 = fold(entries[index - 1].1, entries[index].1);
        }
        Self { entries }
    }

    /// Returns the fold of the entries whose key is strictly below `bound`.
    pub(super) fn fold_below(&self, bound: i64) -> Option<T> {
        let count = self.entries.partition_point(|entry| entry.0 < bound);
        self.entries[..count].last().map(|entry| entry.1)
    }
}

/// The mirror image of [`Prefixes`].
pub(super) struct Suffixes<T>(Prefixes<T>);

impl<T: Copy> Suffixes<T> {
    pub(super) fn new(entries: impl Iterator<Item = (i64, T)>, fold: impl Fn(T, T) -> T) -> Self {
        Self(Prefixes::new(entries.map(|(key, value)| (!key, value)), fold))
    }

    /// Returns the fold of the entries whose key is strictly above `bound`.
    pub(super) fn fold_above(&self, bound: i64) -> Option<T> {
        self.0.fold_below(!bound)
    }
}
