//! Finds the subscriptions whose prefix a key has, with one lookup per distinct prefix size.

use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Debug, Default)]
pub(super) struct PrefixIndex {
    /// The subscriptions by the size of their prefix, and then by the prefix.
    tables: BTreeMap<usize, FxHashMap<Bytes, FxHashSet<usize>>>,
}

impl PrefixIndex {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn insert_id(&mut self, prefix: &Bytes, id: usize) {
        self.tables.entry(prefix.len()).or_default().entry(prefix.clone()).or_default().insert(id);
    }

    pub fn remove_id(&mut self, prefix: &Bytes, id: usize) {
        let Some(table) = self.tables.get_mut(&prefix.len()) else { return };
        if table.get_mut(prefix).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
            table.remove(prefix);
        }
        if table.is_empty() {
            self.tables.remove(&prefix.len());
        }
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = usize> {
        self.tables.values().flat_map(FxHashMap::values).flatten().copied()
    }

    pub fn iter_matching_ids(&self, key: &[u8]) -> impl Iterator<Item = usize> {
        let tables = self.tables.iter().map_while(|(&size, table)| Some((key.get(..size)?, table)));
        tables.filter_map(|(prefix, table)| table.get(prefix)).flatten().copied()
    }
}
