//! The ranges that the dashboard knows, also while the configuration log cannot list them.

use epochkv_api::{Epoch, IntervalMap, Route};

/// One key range.
#[derive(Clone, Debug)]
pub struct KnownRange {
    pub route: Route,
    /// `None` if neither the configuration log nor a replica has answered.
    pub epoch: Option<Epoch>,
}

impl KnownRange {
    pub fn from_epoch(epoch: Epoch) -> Self {
        Self { route: Route::from_epoch(&epoch), epoch: Some(epoch) }
    }

    pub fn from_route(route: Route) -> Self {
        Self { route, epoch: None }
    }
}

/// Returns the newest of `ranges` for every key, in key order. Among equally new ones the last wins.
pub fn merge_ranges(ranges: impl Iterator<Item = KnownRange>) -> Vec<KnownRange> {
    let mut newest = IntervalMap::default();
    for range in ranges {
        let number = range.epoch.as_ref().map_or(range.route.number, |epoch| epoch.number);
        newest.insert(&range.route.interval.clone(), number.0, range);
    }
    let segments = newest.iter().map(|(interval, range)| {
        let route = Route { interval: interval.clone(), ..range.route.clone() };
        KnownRange { route, epoch: range.epoch.clone() }
    });
    segments.collect()
}
