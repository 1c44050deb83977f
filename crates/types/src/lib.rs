//! The plain values that nodes and clients share: identifiers, epochs, the node list and the routes.
//!
//! They are part of log records, snapshots and frames, so their fields and the order of their variants never change.

mod descriptor;
mod directory;
mod directory_entries;
mod interval_map;
mod key_set;
mod lazy_index;
mod members;
mod numbers;
pub mod prefetch;
mod version;

pub use descriptor::*;
pub use directory::{Directory, DirectoryDelta, DirectoryHead, StoredRoute};
pub use directory_entries::*;
pub use interval_map::IntervalMap;
pub use key_set::KeySet;
pub use lazy_index::LazyIndex;
pub use members::*;
pub use numbers::*;
pub use version::ClusterVersion;
