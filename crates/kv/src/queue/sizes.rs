//! The large values of a queued command, which the reservations of later commands must cover.

use crate::Reservation;
use crate::payload::{PayloadView, find_reservation};
use crate::reservation::MAX_UNRESERVED_BYTES;

/// It follows from the entry's payload alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct EntrySizes {
    /// What the command has reserved, unless it only reads and so keeps nothing.
    pub reserved: Reservation,
    /// The largest value that it may put.
    pub value: Reservation,
    /// The larger half of what it may store under a request ID: the copies that it has reserved, or its own values.
    pub result: Reservation,
}

impl EntrySizes {
    /// Measures `payload`, whose encoding is `bytes`.
    #[inline]
    pub fn from_payload(payload: &PayloadView, bytes: &[u8]) -> Self {
        let reserved = find_reservation(bytes)
            .filter(|&reserved| {
                reserved != Reservation::EMPTY && !payload.list_recorded_ids().is_empty()
            })
            .unwrap_or_default();
        if bytes.len() <= MAX_UNRESERVED_BYTES {
            return Self { reserved, value: Reservation::EMPTY, result: reserved };
        }
        let (mut largest_size, mut put_bytes, mut returned_bytes) = (0, 0, 0);
        for change in payload.list_changes() {
            if change.returns_key_value() {
                returned_bytes += std::mem::take(&mut put_bytes);
            }
            returned_bytes += change.get_receipt_size();
            put_bytes = change.get_value_size().max(put_bytes);
            largest_size = put_bytes.max(largest_size);
        }
        let [value, returned] = [largest_size, returned_bytes].map(Reservation::from_size);
        Self { reserved, value, result: returned.max(reserved) }
    }

    /// Returns the larger of each size.
    pub fn merge_maxima(self, other: Self) -> Self {
        Self {
            reserved: self.reserved.max(other.reserved),
            value: self.value.max(other.value),
            result: self.result.max(other.result),
        }
    }
}
