//! Samples a range's written keys, to name its hot keys and to split it by load.

mod sample;
mod split;

use bytes::Bytes;

use self::sample::KeySample;
use crate::PolicySettings;

/// The duration of one sample.
const PERIOD_US: u64 = 1_000_000;

/// The key count of a sample: ordinarily, and while the range is above the split rate.
const SMALL_SAMPLE_SIZE: usize = 64;
const LARGE_SAMPLE_SIZE: usize = 8_192;

/// The largest count of keys that [`LoadSampler::get_hot_keys`] returns.
const MAX_HOT_KEY_COUNT: usize = 5;

/// The time until the next analysis, which also lets a requested split finish.
const ANALYSIS_INTERVAL_US: u64 = 10_000_000;

/// A uniform sample of one range's writes in the latest complete period.
#[derive(Clone, Debug, Default)]
pub struct LoadSampler {
    period_end_us: u64,
    current: KeySample,
    previous: KeySample,
    needs_large_sample: bool,
    next_analysis_us: u64,
}

impl LoadSampler {
    /// Records an executed write. On a busy range most calls only decrement a counter.
    #[inline]
    pub fn record<'a>(&mut self, now_us: u64, get_key: impl FnOnce() -> &'a [u8]) {
        if now_us >= self.period_end_us {
            self.start_period(now_us);
        }
        self.current.record_key(get_key);
    }

    /// Returns the most written keys with their estimated writes per second, highest first.
    /// A key that was sampled only once is omitted.
    pub fn get_hot_keys(&self, now_us: u64) -> Vec<(Bytes, f64)> {
        let Some(sample) = self.get_complete_sample(now_us) else { return Vec::new() };
        let mut groups = sample.group_keys();
        groups.sort_by_key(|group| std::cmp::Reverse(group.count));
        let hot_groups = groups.iter().take(MAX_HOT_KEY_COUNT).filter(|group| group.count > 1);
        hot_groups
            .map(|group| {
                (
                    Bytes::copy_from_slice(group.key),
                    group.count as f64 * sample.get_writes_per_key(),
                )
            })
            .collect()
    }

    /// Returns ascending keys at which a split would spread the load, or none. Call it at least once per second
    /// while the range is busy. A key next to the hot keys may lie outside the range's interval.
    ///
    /// The rate must exceed `split_writes_per_s` in two periods: the first enlarges the sample of the second.
    pub fn find_split_keys(&mut self, settings: &PolicySettings, now_us: u64) -> Vec<Bytes> {
        let max_write_count = u64::from(settings.split_writes_per_s);
        let is_enabled = max_write_count > 0 && now_us >= self.next_analysis_us;
        let sample = self
            .get_complete_sample(now_us)
            .filter(|sample| is_enabled && sample.get_write_count() > max_write_count);
        let Some(sample) = sample.filter(|sample| sample.get_capacity() == LARGE_SAMPLE_SIZE)
        else {
            self.needs_large_sample = sample.is_some();
            return Vec::new();
        };
        // Parts get half the split rate, so that noise or a little growth does not split them again.
        let part_size = max_write_count as f64 / 2.0 / sample.get_writes_per_key();
        let keys = split::choose_split_keys(&sample.group_keys(), part_size as usize);
        self.needs_large_sample = false;
        self.next_analysis_us = now_us + ANALYSIS_INTERVAL_US;
        keys
    }

    fn get_complete_sample(&self, now_us: u64) -> Option<&KeySample> {
        match now_us.checked_sub(self.period_end_us) {
            None => Some(&self.previous),
            Some(age_us) => (age_us < PERIOD_US).then_some(&self.current),
        }
    }

    #[cold]
    fn start_period(&mut self, now_us: u64) {
        if now_us >= self.period_end_us + PERIOD_US {
            self.current.reset(SMALL_SAMPLE_SIZE);
        }
        std::mem::swap(&mut self.previous, &mut self.current);
        self.current.reset(if self.needs_large_sample {
            LARGE_SAMPLE_SIZE
        } else {
            SMALL_SAMPLE_SIZE
        });
        self.period_end_us = now_us + PERIOD_US;
    }
}
