//! The encoding of a watch's positions.
//!
//! An earlier position only repeats states. So neighboring positions are replaced by their minimum, which keeps a cursor
//! small whatever the count of ranges.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::api::{WatchError, WatchRequest};
use crate::Refusal;
use crate::encoding::{decode_exact, encode_into, encode_value};
use crate::format::{BootHash, WatchPosition};

const FORMAT_VERSION: u8 = 1;
/// That of a [`BootCursor`].
const BOOT_FORMAT_VERSION: u8 = 2;
/// The most runs of a small cursor.
const SMALL_RUN_COUNT: usize = 4;
/// By how much a merge may move a position back. The lowest value that gives a small cursor is used. The highest is far
/// below the retention of tombstones, and above the lag of an idle range's horizon.
const MERGE_TOLERANCES_S: [u32; 5] = [0, 4, 8, 16, 32];
/// The memory that a watch spends on the runs of a client's cursor that start inside a range.
const MAX_INNER_RUN_BYTES: usize = 64 << 10;
/// The approximate memory of a run and its subscription, without their keys.
const RUN_OVERHEAD: usize = 256;

/// The watch to which a cursor belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CursorScope {
    cluster_hash: [u8; 8],
    target_hash: [u8; 4],
}

impl CursorScope {
    pub fn new(cluster_id: u64, request: &WatchRequest) -> Self {
        Self {
            cluster_hash: xxh3_64_with_seed(request.cluster_name.as_bytes(), cluster_id)
                .to_le_bytes(),
            target_hash: compute_checksum(&encode_value(&request.target)),
        }
    }
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    (xxh3_64(bytes) as u32).to_le_bytes()
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cursor {
    scope: CursorScope,
    /// In the watch of one key, the version of its last change; otherwise 0.
    pub key_version: u64,
    /// Each position with its first key, without the watch's prefix. The first has no bytes, and they ascend.
    pub runs: Vec<(Bytes, WatchPosition)>,
    /// The boot of the source of the watch's first key. The positions mean nothing in a history that has not named it.
    #[serde(skip)]
    pub boot: Option<BootHash>,
}

/// The encoding of a cursor with a boot. Another cluster lacks that too, so it replaces half of the cluster's hash.
#[derive(Serialize, Deserialize)]
struct BootCursor {
    cluster_hash: [u8; 4],
    target_hash: [u8; 4],
    boot: BootHash,
    key_version: u64,
    runs: Vec<(Bytes, WatchPosition)>,
}

impl BootCursor {
    fn from_cursor(cursor: &Cursor, boot: BootHash) -> Self {
        let CursorScope { cluster_hash: [first, second, third, fourth, ..], target_hash } =
            cursor.scope;
        let (key_version, runs) = (cursor.key_version, cursor.runs.clone());
        Self { cluster_hash: [first, second, third, fourth], target_hash, boot, key_version, runs }
    }

    /// Takes the rest of the cluster's hash from `scope`.
    fn into_cursor(self, mut scope: CursorScope) -> Cursor {
        scope.cluster_hash[..4].copy_from_slice(&self.cluster_hash);
        scope.target_hash = self.target_hash;
        Cursor { scope, key_version: self.key_version, runs: self.runs, boot: Some(self.boot) }
    }
}

impl Cursor {
    /// `runs` are as in [`Self::runs`].
    pub fn new(scope: CursorScope, key_version: u64, runs: &[(Bytes, WatchPosition)]) -> Self {
        let mut cursor = Self { scope, key_version, runs: Vec::new(), boot: None };
        for tolerance_s in MERGE_TOLERANCES_S {
            cursor.runs = merge_runs(runs, tolerance_s);
            if cursor.is_small() {
                return cursor;
            }
        }
        cursor
    }

    pub fn is_small(&self) -> bool {
        self.runs.len() <= SMALL_RUN_COUNT
    }

    /// Merges the runs above [`MAX_INNER_RUN_BYTES`] into their predecessors, so that a cursor costs about as much memory as
    /// the ranges of its `prefix` do in any watch.
    pub fn merge_excess_runs(&mut self, prefix: &[u8], is_range_start: impl Fn(&[u8]) -> bool) {
        let (mut key, mut inner_bytes) = (prefix.to_vec(), 0);
        self.runs.dedup_by(|(suffix, position), (_, previous)| {
            key.truncate(prefix.len());
            key.extend_from_slice(suffix);
            if is_range_start(&key) {
                return false;
            }
            inner_bytes += key.len() + RUN_OVERHEAD;
            let is_excess = inner_bytes > MAX_INNER_RUN_BYTES;
            if is_excess {
                previous.since_s = previous.since_s.min(position.since_s);
                previous.needs_listing |= position.needs_listing;
            }
            is_excess
        });
    }

    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        match self.boot {
            None => encode_into(&(FORMAT_VERSION, self), &mut bytes),
            Some(boot) => {
                encode_into(&(BOOT_FORMAT_VERSION, BootCursor::from_cursor(self, boot)), &mut bytes)
            }
        }
        bytes.extend(compute_checksum(&bytes));
        bytes.into()
    }

    /// Decodes a cursor that a client has sent for the watch `scope`.
    pub fn decode(bytes: &[u8], scope: CursorScope) -> Result<Self, WatchError> {
        let create_refusal = |cause: &str| Refusal::Invalid(format!("the cursor {cause}"));
        let cursor = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| compute_checksum(content) == **checksum)
            .and_then(|(content, _)| match content {
                [FORMAT_VERSION, content @ ..] => decode_exact::<Self>(content).ok(),
                [BOOT_FORMAT_VERSION, content @ ..] => {
                    decode_exact::<BootCursor>(content).ok().map(|cursor| cursor.into_cursor(scope))
                }
                _ => None,
            })
            .filter(|Self { runs, .. }| {
                runs.first().is_some_and(|(start, _)| start.is_empty())
                    && runs.is_sorted_by(|first, second| first.0 < second.0)
            })
            .ok_or_else(|| create_refusal("is truncated, altered or no cursor of a watch"))?;
        if cursor.scope.target_hash != scope.target_hash {
            return Err(create_refusal("belongs to a watch of another key or prefix").into());
        }
        if cursor.scope.cluster_hash != scope.cluster_hash {
            return Err(WatchError::CursorExpired(
                "the cursor belongs to another cluster, such as the one from which this one was restored".into(),
            ));
        }
        Ok(cursor)
    }
}

/// Merges neighbors whose stamps are within `tolerance_s`. With a tolerance, all keys between two listings are listed too.
fn merge_runs(runs: &[(Bytes, WatchPosition)], tolerance_s: u32) -> Vec<(Bytes, WatchPosition)> {
    let needs_listing = |(_, position): &(Bytes, WatchPosition)| position.needs_listing;
    let listed = (runs.iter().position(needs_listing).zip(runs.iter().rposition(needs_listing)))
        .filter(|_| tolerance_s > 0)
        .map_or(0..0, |(first, last)| first..last);
    let (mut merged, mut max_since_s) = (Vec::<(Bytes, WatchPosition)>::new(), 0);
    for (index, (start, position)) in runs.iter().enumerate() {
        let WatchPosition { since_s, needs_listing } = *position;
        let needs_listing = needs_listing || listed.contains(&index);
        max_since_s = since_s.max(max_since_s);
        match merged.last_mut() {
            Some((_, last))
                if last.needs_listing == needs_listing
                    && max_since_s - last.since_s.min(since_s) <= tolerance_s =>
            {
                last.since_s = last.since_s.min(since_s)
            }
            _ => {
                merged.push((start.clone(), WatchPosition { since_s, needs_listing }));
                max_since_s = since_s;
            }
        }
    }
    merged
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::format::WatchTarget;

    fn create_scope(cluster_id: u64, cluster_name: &str, target: WatchTarget) -> CursorScope {
        CursorScope::new(
            cluster_id,
            &WatchRequest { target, cursor: None, cluster_name: cluster_name.into() },
        )
    }

    fn create_cursor(
        positions: impl IntoIterator<Item = (u32, bool)>,
    ) -> (Vec<(Bytes, WatchPosition)>, Cursor) {
        let runs = positions.into_iter().enumerate().map(|(index, (since_s, needs_listing))| {
            let start = if index == 0 { String::new() } else { format!("booking/{index:08}") };
            (start.into(), WatchPosition { since_s, needs_listing })
        });
        let runs = Vec::from_iter(runs);
        let cursor = Cursor::new(create_scope(1, "", WatchTarget::Prefix("a".into())), 0, &runs);
        (runs, cursor)
    }

    proptest! {
        #[test]
        fn merged_position_is_never_later_and_at_most_32_s_earlier(
            positions in prop::collection::vec((0..100_u32, any::<bool>()), 1..40)
        ) {
            let (runs, cursor) = create_cursor(positions);
            for (start, exact) in runs {
                let (_, merged) = cursor.runs.iter().rfind(|run| run.0 <= start).unwrap();
                prop_assert!((merged.since_s..=merged.since_s + 32).contains(&exact.since_s));
                prop_assert!(merged.needs_listing >= exact.needs_listing);
            }
            prop_assert_eq!(Cursor::decode(&cursor.encode(), cursor.scope), Ok(cursor));
        }
    }

    #[test]
    fn first_cursor_keeps_the_positions_of_busy_ranges_between_idle_ones() {
        let (runs, cursor) = create_cursor((0..8).map(|index| (1_000 * (index % 2), true)));
        assert_eq!(cursor.runs, runs);
    }

    #[test]
    fn cursor_of_20_000_ranges_with_current_horizons_is_small() {
        let (_, cursor) =
            create_cursor((0..20_000).map(|index| (1_800_000_000 + index % 13, false)));
        assert_eq!(cursor.encode().len(), 26);
    }

    #[test]
    fn damaged_cursor_and_cursor_of_another_watch_are_rejected() {
        let (_, cursor) = create_cursor([(5, false), (9, true)]);
        let bytes = cursor.encode();
        let get_error = |bytes: &[u8], scope| Cursor::decode(bytes, scope).unwrap_err().to_string();
        for index in 0..bytes.len() {
            let mut altered = bytes.to_vec();
            altered[index] ^= 1;
            assert!(get_error(&altered, cursor.scope).contains("altered"));
            assert!(get_error(&bytes[..index], cursor.scope).contains("truncated"));
        }
        for (cluster_id, cluster_name, target, expected) in [
            (2, "", WatchTarget::Prefix("a".into()), "another cluster"),
            (1, "copy", WatchTarget::Prefix("a".into()), "another cluster"),
            (1, "", WatchTarget::Prefix("b".into()), "another key or prefix"),
            (1, "", WatchTarget::Key("a".into()), "another key or prefix"),
        ] {
            let error = get_error(&bytes, create_scope(cluster_id, cluster_name, target));
            assert!(error.contains(expected), "{error}");
        }
    }
}
