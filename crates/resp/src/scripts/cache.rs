//! The sources that `EVALSHA` can name. A node keeps those that were used last, until it restarts.

use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};

use crate::arguments::CommandError;

/// The largest source. The compiler cannot be interrupted, and its time is quadratic in the length of an expression.
const MAX_SOURCE_SIZE: usize = 64 << 10;
/// The most memory of the cached scripts.
const MAX_CACHE_SIZE: usize = 4 << 20;
/// The memory of one entry without its source.
const ENTRY_SIZE: usize = 256;

#[derive(Debug)]
pub struct Script {
    /// The SHA-1 of `source`, in lower-case hexadecimal.
    pub hash: String,
    pub source: Bytes,
    /// Set once `source` has failed to compile. It is cached before that, because a pipelined `EVALSHA` may follow.
    pub is_invalid: AtomicBool,
}

pub struct ScriptCache {
    /// The scripts by their hashes, and their total memory.
    entries: Mutex<(LruCache<String, Arc<Script>>, usize)>,
}

/// Returns the SHA-1 of `bytes` in lower-case hexadecimal.
pub fn compute_sha1_text(bytes: &[u8]) -> String {
    digest(&SHA1_FOR_LEGACY_USE_ONLY, bytes).as_ref().iter().fold(
        String::new(),
        |mut text, byte| {
            write!(text, "{byte:02x}").expect("a String grows on demand");
            text
        },
    )
}

impl Default for ScriptCache {
    fn default() -> Self {
        Self { entries: Mutex::new((LruCache::unbounded(), 0)) }
    }
}

impl ScriptCache {
    /// Returns the script with `source`, and caches it.
    pub fn insert_source(&self, source: &Bytes) -> Result<Arc<Script>, CommandError> {
        if source.len() > MAX_SOURCE_SIZE {
            return Err(CommandError::Invalid(format!(
                "script_size {} exceeds max_script_size {MAX_SOURCE_SIZE}",
                source.len()
            )));
        }
        let hash = compute_sha1_text(source);
        let (scripts, size) = &mut *self.entries.lock();
        let script = scripts.get_or_insert(hash.clone(), || {
            *size += ENTRY_SIZE + source.len();
            Arc::new(Script { hash, source: source.clone(), is_invalid: false.into() })
        });
        // SHA-1 has known collisions, and a client must never run another client's source.
        if script.source != source {
            return Err(CommandError::Invalid("another script has the same SHA-1".into()));
        }
        let script = script.clone();
        while *size > MAX_CACHE_SIZE
            && let Some((_, evicted)) = scripts.pop_lru()
        {
            *size -= ENTRY_SIZE + evicted.source.len();
        }
        Ok(script)
    }

    /// Returns the script with `hash`, in any letter case.
    pub fn find_script(&self, hash: &[u8]) -> Option<Arc<Script>> {
        let hash = str::from_utf8(hash).ok()?.to_ascii_lowercase();
        let script = self.entries.lock().0.get(&hash).cloned();
        script.filter(|script| !script.is_invalid.load(Ordering::Relaxed))
    }

    pub fn remove_all(&self) {
        *self.entries.lock() = (LruCache::unbounded(), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_evicts_the_least_recently_used_scripts() {
        let cache = ScriptCache::default();
        let insert_script = |index| {
            cache
                .insert_source(
                    &format!("{index:MAX_SOURCE_SIZE$}", MAX_SOURCE_SIZE = 60_000).into(),
                )
                .unwrap()
        };
        let (used, unused) = (insert_script(0), insert_script(1));
        for index in 2..200 {
            insert_script(index);
            assert!(cache.find_script(used.hash.as_bytes()).is_some());
            assert!(cache.entries.lock().1 <= MAX_CACHE_SIZE);
        }
        assert!(cache.find_script(unused.hash.as_bytes()).is_none());
    }
}
