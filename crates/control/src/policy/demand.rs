//! Estimates a range's request rates, their origins and the share of conflicts.

use std::array;

use epochkv_consensus::{MAX_MEMBERS, MemberIndex, MemberSet};

/// Requests are counted per period, and then folded into moving averages.
const PERIOD_US: u64 = 1_000_000;

/// The weight that the rates keep per period.
const RATE_RETENTION: f32 = 0.7;

/// The weight that any mix keeps in a period without requests.
const IDLE_RETENTION: f32 = 0.97;

/// About 2.5 s of memory, and more where that has fewer than 25 requests.
const ORIGIN_MEMORY: Memory = Memory { sample_count: 25.0, max_period_weight: 0.4 };

/// About 10 s of memory, which outlasts the time from a decision to its epoch's opening.
const LAGGING_MEMORY: Memory = Memory { sample_count: 100.0, max_period_weight: 0.1 };

/// The weight that the long-term counts keep per period, which is about 5 minutes of memory.
const LONG_TERM_RETENTION: f32 = 0.997;

/// The G-test statistic above which the recent requests contradict the long-term counts. Sampling noise has a mean below 9.
const MAX_G_STATISTIC: f32 = 20.0;

/// About 8 s of memory, and more where that has fewer than 200 writes: the shares that matter are near 1%.
const CONFLICT_MEMORY: Memory = Memory { sample_count: 200.0, max_period_weight: 0.12 };

/// The shortfall of conflicts against half the expected count, at which the load counts as changed.
const MAX_MISSING_CONFLICT_COUNT: f32 = 3.0;

/// At this rate, the estimated origins of writes (or reads) are halfway to those of all requests. Few samples are
/// noisy, and a longer memory would follow a move of the traffic too late.
const SPARSE_REQUESTS_PER_S: f32 = 1.0;

/// The count of remembered requests below which the estimate is too noisy for an improvement.
const MIN_EVIDENCE_COUNT: f32 = 10.0;

/// Writes and reads weigh the same in the cost unless one kind is rarer than this.
const FULL_WEIGHT_SHARE: f32 = 0.1;

/// The estimated demand on the named members.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    /// Each origin's share of the writes.
    pub write_shares: [f32; MAX_MEMBERS],
    /// Each origin's share of the reads.
    pub read_shares: [f32; MAX_MEMBERS],
    /// The weight of the writes in the cost. The reads have the rest.
    pub write_weight: f32,
    /// The share of writes that meet another origin's write to the same key.
    pub conflict_share: f32,
}

impl Demand {
    /// Returns the busiest origin's share of the writes.
    pub fn get_top_write_share(&self) -> f32 {
        self.write_shares.into_iter().fold(0.0, f32::max)
    }

    /// Returns whether the demands differ by more than the estimates' noise.
    pub fn differs_from(&self, other: &Self) -> bool {
        let get_moved_share =
            |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| (a - b).abs()).sum::<f32>() / 2.0;
        let moved_share = self.write_weight
            * get_moved_share(&self.write_shares, &other.write_shares)
            + (1.0 - self.write_weight) * get_moved_share(&self.read_shares, &other.read_shares);
        moved_share > 0.2
            || (self.get_top_write_share() - other.get_top_write_share()).abs() > 0.2
            || (self.write_weight - other.write_weight).abs() > 0.2
            || (self.conflict_share - other.conflict_share).abs() > 0.05
    }
}

#[derive(Clone, Copy)]
struct Memory {
    sample_count: f32,
    max_period_weight: f32,
}

/// The moving proportions of `N` kinds of events.
///
/// A period's weight is capped. With plain moving counts, a busy past would outweigh a quiet present for many
/// periods, and traffic that moves to one region at night also falls to a tenth.
#[derive(Clone, Copy, Debug)]
struct Mix<const N: usize>([f32; N]);

impl<const N: usize> Default for Mix<N> {
    fn default() -> Self {
        Self([0.0; N])
    }
}

impl<const N: usize> Mix<N> {
    /// Adds one period with `counts`, followed by `idle_count` periods without events.
    fn add_period(&mut self, counts: [f32; N], idle_count: i32, memory: Memory) {
        let total: f32 = counts.iter().sum();
        let added_count = total.min(memory.sample_count * memory.max_period_weight);
        let retention = IDLE_RETENTION.min(1.0 - added_count / memory.sample_count);
        for (value, count) in self.0.iter_mut().zip(counts) {
            *value = (*value * retention + count * added_count / total.max(1.0))
                * IDLE_RETENTION.powi(idle_count);
        }
    }
}

/// The counts of the current period.
#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    writes: [u32; MAX_MEMBERS],
    reads: [u32; MAX_MEMBERS],
    conflicts: f32,
}

/// Moving averages of one range's requests. It has no timer: elapsed periods are folded in at the next call.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct DemandEstimator {
    period_end_us: u64,
    counts: Counts,
    /// The writes of each origin, then the reads of each origin.
    requests: Mix<{ 2 * MAX_MEMBERS }>,
    /// The same since the demand last changed. The recent mix of a read-mostly range has about one write, so its noise
    /// alone would change the ranking of the protocols.
    long_term_counts: [f32; 2 * MAX_MEMBERS],
    /// Like `requests`, with [`LAGGING_MEMORY`].
    lagging_requests: Mix<{ 2 * MAX_MEMBERS }>,
    /// Conflicting and other writes.
    conflicts: Mix<2>,
    missing_conflict_count: f32,
    pub writes_per_s: f32,
    pub reads_per_s: f32,
}

impl DemandEstimator {
    /// Returns an estimator whose first period starts at `now_us`.
    pub fn new(now_us: u64) -> Self {
        Self { period_end_us: now_us + PERIOD_US, ..Self::default() }
    }

    /// Counts a write, of which `conflict_weight` counts as a conflict.
    pub fn record_write(&mut self, now_us: u64, origin: MemberIndex, conflict_weight: f32) {
        self.advance_time(now_us);
        self.counts.writes[usize::from(origin)] += 1;
        self.counts.conflicts += conflict_weight;
    }

    /// Counts `count` reads.
    pub fn record_reads(&mut self, now_us: u64, origin: MemberIndex, count: u32) {
        self.advance_time(now_us);
        let read_count = &mut self.counts.reads[usize::from(origin)];
        *read_count = read_count.saturating_add(count);
    }

    /// Folds in the periods that have ended by `now_us`.
    #[inline]
    pub fn advance_time(&mut self, now_us: u64) {
        if now_us >= self.period_end_us {
            self.finish_period(now_us);
        }
    }

    /// Returns a copy in which the periods that have ended by `now_us` are folded in.
    pub fn get_advanced_copy(mut self, now_us: u64) -> Self {
        self.advance_time(now_us);
        self
    }

    /// Returns whether enough recent requests back the estimate.
    pub fn has_evidence(&self) -> bool {
        self.requests.0.iter().sum::<f32>() >= MIN_EVIDENCE_COUNT
    }

    /// Returns the demand on `named`. Without requests it is uniform.
    pub fn get_demand(&self, named: MemberSet) -> Demand {
        self.estimate_demand(self.find_long_term_counts().unwrap_or(&self.requests.0), named)
    }

    /// Like [`Self::get_demand`], but a change of the last seconds is still incomplete in it.
    pub fn get_lagging_demand(&self, named: MemberSet) -> Demand {
        let lagging_count = self.get_recent_count() * ORIGIN_MEMORY.max_period_weight
            / LAGGING_MEMORY.max_period_weight;
        let is_steady = self.long_term_counts.iter().sum::<f32>() > 2.0 * lagging_count;
        let counts = if is_steady { &self.long_term_counts } else { &self.lagging_requests.0 };
        self.estimate_demand(counts, named)
    }

    fn estimate_demand(&self, counts: &[f32; 2 * MAX_MEMBERS], named: MemberSet) -> Demand {
        let (writes, reads) = counts.split_at(MAX_MEMBERS);
        let [write_weight, read_weight] =
            get_kind_shares(counts).map(|share| share.min(FULL_WEIGHT_SHARE));
        let [writes_per_s, reads_per_s] = self.estimate_rates();
        let get_shares = |get_count: &dyn Fn(usize) -> f32| -> [f32; MAX_MEMBERS] {
            let is_named = |index: usize| named.contains(index as MemberIndex);
            normalize_counts(array::from_fn(|index| {
                if is_named(index) { get_count(index) + f32::EPSILON } else { 0.0 }
            }))
        };
        let overall_shares = get_shares(&|index| writes[index] + reads[index]);
        let estimate_shares = |counts: &[f32], requests_per_s: f32| {
            let shares = get_shares(&|index| counts[index]);
            get_shares(&|index| {
                requests_per_s * shares[index] + SPARSE_REQUESTS_PER_S * overall_shares[index]
            })
        };
        Demand {
            write_shares: estimate_shares(writes, writes_per_s),
            read_shares: estimate_shares(reads, reads_per_s),
            write_weight: write_weight / (write_weight + read_weight),
            conflict_share: self.get_conflict_share(),
        }
    }

    /// Returns the writes and the reads per second, with the long-term proportion if there is one.
    pub fn estimate_rates(&self) -> [f32; 2] {
        let (writes_per_s, reads_per_s) = (self.writes_per_s, self.reads_per_s);
        self.find_long_term_counts().map_or([writes_per_s, reads_per_s], |counts| {
            get_kind_shares(counts).map(|share| share * (writes_per_s + reads_per_s))
        })
    }

    /// Returns the count of requests behind the recent mix.
    fn get_recent_count(&self) -> f32 {
        let memory_count = (self.writes_per_s + self.reads_per_s) / ORIGIN_MEMORY.max_period_weight;
        memory_count.max(self.requests.0.iter().sum())
    }

    /// Returns the long-term counts if they are a clearly larger sample than the recent mix.
    fn find_long_term_counts(&self) -> Option<&[f32; 2 * MAX_MEMBERS]> {
        let count: f32 = self.long_term_counts.iter().sum();
        (count > 2.0 * self.get_recent_count()).then_some(&self.long_term_counts)
    }

    /// Adds one period to the long-term counts, and discards them if the recent mix differs by more than its noise.
    fn update_long_term_counts(&mut self, counts: [f32; 2 * MAX_MEMBERS], idle_count: i32) {
        for (total, count) in self.long_term_counts.iter_mut().zip(counts) {
            *total = (*total * LONG_TERM_RETENTION + count) * IDLE_RETENTION.powi(idle_count);
        }
        // Half a request of each kind keeps the logarithm finite.
        let expected_shares = normalize_counts(self.long_term_counts.map(|count| count + 0.5));
        let shares = normalize_counts(self.requests.0).into_iter().zip(expected_shares);
        let divergence: f32 = shares
            .filter(|&(share, _)| share > 0.0)
            .map(|(share, expected)| share * (share / expected).ln())
            .sum();
        let sample_count = self.get_recent_count().min(self.long_term_counts.iter().sum());
        if 2.0 * sample_count * divergence > MAX_G_STATISTIC {
            self.long_term_counts = Default::default();
        }
    }

    fn get_conflict_share(&self) -> f32 {
        let [conflict_count, other_count] = self.conflicts.0;
        conflict_count / (conflict_count + other_count + 1.0)
    }

    /// Discards most of the conflict estimate when the expected conflicts fail to occur. Its long memory would
    /// otherwise predict, for many seconds after a burst, that a leader's reads wait for writes.
    fn detect_end_of_conflicts(&mut self, write_count: f32, conflict_count: f32) {
        let expected_count = write_count.max(self.writes_per_s) * self.get_conflict_share();
        let missing_count =
            self.missing_conflict_count + expected_count / 2.0 - 2.0 * conflict_count;
        self.missing_conflict_count = missing_count.max(0.0);
        if missing_count > MAX_MISSING_CONFLICT_COUNT {
            self.missing_conflict_count = 0.0;
            self.conflicts.0 = self.conflicts.0.map(|count| count / missing_count.powi(2));
        }
    }

    #[cold]
    fn finish_period(&mut self, now_us: u64) {
        let idle_count = (now_us - self.period_end_us) / PERIOD_US;
        self.period_end_us += (idle_count + 1) * PERIOD_US;
        let idle_count = idle_count.min(1_000) as i32;
        let Counts { writes, reads, conflicts } = std::mem::take(&mut self.counts);
        let mut requests = [0.0; 2 * MAX_MEMBERS];
        requests
            .iter_mut()
            .zip(writes.iter().chain(&reads))
            .for_each(|(total, &count)| *total = count as f32);
        let (writes, reads) = requests.split_at(MAX_MEMBERS);
        let (write_count, read_count) = (writes.iter().sum(), reads.iter().sum());
        self.requests.add_period(requests, idle_count, ORIGIN_MEMORY);
        self.lagging_requests.add_period(requests, idle_count, LAGGING_MEMORY);
        self.detect_end_of_conflicts(write_count, conflicts);
        self.conflicts.add_period(
            [conflicts, write_count - conflicts],
            idle_count,
            CONFLICT_MEMORY,
        );
        for (rate, count) in
            [(&mut self.writes_per_s, write_count), (&mut self.reads_per_s, read_count)]
        {
            *rate = (*rate * RATE_RETENTION + count * (1.0 - RATE_RETENTION))
                * RATE_RETENTION.powi(idle_count);
        }
        self.update_long_term_counts(requests, idle_count);
    }
}

/// Returns the shares of the writes and of the reads in `counts`.
fn get_kind_shares(counts: &[f32; 2 * MAX_MEMBERS]) -> [f32; 2] {
    let (writes, reads) = counts.split_at(MAX_MEMBERS);
    normalize_counts([writes.iter().sum(), reads.iter().sum()])
}

/// Scales `counts` to the sum 1. Counts that are all zero give equal shares.
fn normalize_counts<const N: usize>(counts: [f32; N]) -> [f32; N] {
    let total: f32 = counts.iter().sum();
    counts.map(|count| if total > 0.0 { count / total } else { 1.0 / N as f32 })
}
