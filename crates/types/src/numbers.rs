//! The three orders of a replica: of its epochs, of its commands in timestamp order, and of its node's log.
//!
//! Each is encoded and displayed as its number.

use serde::{Deserialize, Serialize};

macro_rules! define_number {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl std::ops::Add<u64> for $name {
            type Output = Self;

            fn add(self, distance: u64) -> Self {
                Self(self.0 + distance)
            }
        }
    };
}

define_number! {
    /// The index of an epoch in the chain of its keys. The first epoch has 1.
    EpochNumber
}
define_number! {
    /// A reading of the clock of timestamp order, in microseconds. It is no local time: it follows the peers' clocks.
    Timestamp
}
define_number! {
    /// The index of a batch in a node's write-ahead log. The first batch has 1.
    LogPosition
}
