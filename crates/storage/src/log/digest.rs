//! The identity of a segment's content.
//!
//! Sequence numbers, offsets and positions all repeat after a directory was emptied or rolled back, and after a rollback so
//! does the salt of one segment. So the successor's header and `synced-position` each name a segment by its digest.
//!
//! The digests are in header fields that earlier releases ignore and write as 0, so they need no cluster version.

use std::num::NonZeroU64;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A hash of a segment's salt and of the payload checksums of its frames up to some offset. The default is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SegmentDigest(Option<NonZeroU64>);

impl SegmentDigest {
    /// Decodes a header field, or the salt of a segment without frames.
    pub fn from_field(field: u64) -> Self {
        Self(NonZeroU64::new(field))
    }

    pub fn to_field(self) -> u64 {
        self.0.map_or(0, NonZeroU64::get)
    }

    /// Returns the digest after a further frame with batches.
    pub fn add_frame(self, payload_checksum: u32) -> Self {
        let bytes = payload_checksum.to_le_bytes();
        Self(self.0.and_then(|digest| NonZeroU64::new(xxh3_64_with_seed(&bytes, digest.get()))))
    }

    /// Returns whether both digests are known, and differ.
    pub fn contradicts_digest(self, other: Self) -> bool {
        self.0.is_some() && other.0.is_some() && self != other
    }
}
