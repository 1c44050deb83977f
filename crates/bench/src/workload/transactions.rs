//! The parameters of a stream of transactions or holds.

use serde::Deserialize;

use super::{KeySelection, OperationKind};

/// Operations of one kind in each transaction of a stream.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransactionEntry {
    /// The keyset's name.
    pub keyset: String,
    /// Any operation but `cas`.
    pub operation: OperationKind,
    /// The minimum and maximum count of distinct keys; 1 if omitted.
    pub count: Option<[usize; 2]>,
    /// See [`super::Stream::keys`].
    pub keys: Option<KeySelection>,
    /// See [`super::Stream::zipf`].
    #[serde(default)]
    pub zipf: f64,
    /// See [`super::Stream::amount`].
    pub amount: Option<[u32; 2]>,
}

/// Turns the reserves of each transaction into a hold, which is confirmed with the other entries, released, or abandoned.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    /// The time until an abandoned hold expires.
    pub ttl_s: f64,
    /// The share of holds that are confirmed.
    pub confirm_fraction: f64,
    /// The share of holds that are released.
    #[serde(default)]
    pub release_fraction: f64,
    /// The minimum and maximum time until the confirmation or release.
    pub after_s: [f64; 2],
}
