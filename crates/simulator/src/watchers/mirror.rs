//! What a watcher has built from its events, and the checks of each event.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_consensus::KeyInterval;
use epochkv_kv::KeyChange;

/// The version and value of each key.
pub(super) type KeyStates = BTreeMap<Bytes, (u64, Option<Bytes>)>;

/// A watcher's copy of its keys, with the cursor that belongs to it.
#[derive(Clone, Debug, Default)]
pub struct Mirror {
    pub(super) states: KeyStates,
    pub(super) cursor: Option<Bytes>,
    /// The count of present keys when its latest call caught up.
    pub caught_up_key_count: Option<usize>,
}

impl Mirror {
    /// Returns the version of the last event of `key`, and whether the key is present.
    pub fn find_state(&self, key: &str) -> Option<(u64, bool)> {
        self.states.get(key.as_bytes()).map(|(version, value)| (*version, value.is_some()))
    }

    /// Returns the size of the cursor.
    pub fn get_cursor_size(&self) -> usize {
        self.cursor.as_ref().map_or(0, Bytes::len)
    }

    /// Returns the format version of the cursor.
    pub fn find_cursor_format(&self) -> Option<u8> {
        self.cursor.as_ref()?.first().copied()
    }

    /// Returns the count of present keys.
    pub fn get_key_count(&self) -> usize {
        self.states.values().filter(|(_, value)| value.is_some()).count()
    }

    /// Applies `change`, and returns the key's previous state if it skips a version. `earlier` are the states that any
    /// watcher had been sent before the call began.
    pub(super) fn apply_change(
        &mut self,
        KeyChange { key, value, version }: KeyChange,
        earlier: &KeyStates,
    ) -> Result<Option<(u64, Option<Bytes>)>, String> {
        let (key, value) = (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
        if self.cursor.is_none() {
            return Err(format!("a change of {key:?} precedes the first cursor"));
        }
        for (known_version, known_value) in
            [&self.states, earlier].iter().flat_map(|states| states.get(&key))
        {
            if version < *known_version || (version == *known_version && value != *known_value) {
                return Err(format!(
                    "{key:?} goes from version {known_version} with {known_value:?} to version {version} with {value:?}"
                ));
            }
        }
        let previous = self.states.insert(key, (version, value));
        Ok(previous.filter(|(previous_version, _)| version > previous_version + 1))
    }

    /// Checks that a watcher of `keys` that has caught up lacks none of the `earlier` states.
    pub(super) fn check_coverage(
        &self,
        keys: &KeyInterval,
        earlier: &KeyStates,
        is_never_deleted: impl Fn(&Bytes) -> bool,
    ) -> Result<(), String> {
        for (key, (version, value)) in earlier.iter().filter(|(key, _)| keys.contains(key)) {
            let is_missing = match self.states.get(key) {
                Some((own_version, own_value)) => {
                    own_version < version && (own_value.is_some() || value.is_some())
                }
                None => value.is_some() && is_never_deleted(key),
            };
            if is_missing {
                let own = self.states.get(key);
                return Err(format!(
                    "it has caught up with {own:?} for {key:?}, which had version {version}"
                ));
            }
        }
        Ok(())
    }
}
