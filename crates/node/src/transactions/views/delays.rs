//! How long the votes of a key wait for earlier outcomes. Origins adapt to that, and the proposer bounds it.

use epochkv_consensus::RangeId;
use epochkv_kv::{Part, ViewPosition};

use super::Views;
use super::inquiries::INQUIRY_DELAY_US;
use crate::context::NodeContext;
use crate::format::KeyDelay;

/// Shorter delays are not reported. They are a few exchanges of votes.
const MIN_REPORTED_DELAY_MS: u16 = 25;
/// The time after which a past delay, or a count of plain writes, counts half.
const HALF_LIFE_MS: u32 = 1_000;
/// From this count on, plain writes are more frequent than aligned stamps.
const MIN_FREQUENT_WRITE_COUNT: u16 = 32;
/// The age of the part at the cursor from which a key that makes progress takes no further dependent part. The origins
/// remove a shorter backlog by themselves, and each refusal voids the parts on other keys.
const MAX_BACKLOG_US: u64 = 1_200_000;

/// A monotonic time that wraps around after 49 days. Each queued part has one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ShortTime(u32);

impl ShortTime {
    pub fn from_us(time_us: u64) -> Self {
        Self((time_us / 1000) as u32)
    }

    fn get_age_ms(self, now: Self) -> u32 {
        now.0.wrapping_sub(self.0)
    }
}

/// The recent past of one key.
#[derive(Debug, Default)]
pub(super) struct DelayHistory {
    longest_ms: u16,
    plain_write_count: u16,
    /// When those two were last halved.
    halved_at: ShortTime,
    /// When the cursor last passed an entry.
    advanced_at: ShortTime,
}

impl DelayHistory {
    fn apply_decay(&mut self, now: ShortTime) {
        let count = self.halved_at.get_age_ms(now) / HALF_LIFE_MS;
        if count > 0 {
            self.longest_ms = self.longest_ms.checked_shr(count).unwrap_or(0);
            self.plain_write_count = self.plain_write_count.checked_shr(count).unwrap_or(0);
            self.halved_at = now;
        }
    }

    pub fn record_plain_write(&mut self, now: ShortTime) {
        self.apply_decay(now);
        self.plain_write_count = self.plain_write_count.saturating_add(1);
    }

    pub fn record_advance(&mut self, now: ShortTime) {
        self.advanced_at = now;
    }

    /// Takes the vote of a part that has joined the queue at `joined_at`. Returns what its origin must know, if anything.
    pub fn record_vote(&mut self, joined_at: ShortTime, now: ShortTime) -> Option<KeyDelay> {
        self.apply_decay(now);
        let delay_ms = joined_at.get_age_ms(now).try_into().unwrap_or(u16::MAX);
        self.longest_ms = self.longest_ms.max(delay_ms);
        (self.longest_ms >= MIN_REPORTED_DELAY_MS).then_some(KeyDelay {
            vote_ms: if delay_ms >= MIN_REPORTED_DELAY_MS { delay_ms } else { 0 },
            longest_ms: self.longest_ms,
            has_frequent_plain_writes: self.plain_write_count >= MIN_FREQUENT_WRITE_COUNT,
        })
    }
}

impl Views {
    /// Returns whether the queue of the key of `part` takes it. While the outcome at the cursor is overdue, it takes only
    /// parts that vote at once. No other part can be removed from a queue, and each makes its other keys wait too.
    pub fn admits_part(&self, range: RangeId, part: &Part, context: &NodeContext) -> bool {
        let Some(id) = self.find_view(range, &part.key) else { return true };
        let (view, now) = (&self.views[id], ShortTime::from_us(context.get_time_us()));
        let (queue, cursor): (_, ViewPosition) = (&view.queue, view.queue.get_cursor());
        let is_older = |time: ShortTime, age_us| {
            u64::from(time.get_age_ms(now)) * 1000 > context.backoff.scale_duration(age_us)
        };
        let first = queue.get_positions().contains(&cursor).then(|| queue.get_entry(cursor));
        let is_overdue = first.and_then(|entry| entry.data.as_ref()).is_some_and(|first| {
            is_older(first.joined_at, MAX_BACKLOG_US)
                || (is_older(first.joined_at, INQUIRY_DELAY_US)
                    && is_older(view.delays.advanced_at, INQUIRY_DELAY_US))
        });
        // Near a bound, the parts in flight can remove an early vote.
        !is_overdue
            || part.is_read_part()
            || (!queue.has_waiting_vote() && queue.permits_early_vote(part))
    }
}
