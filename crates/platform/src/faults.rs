//! Injected delays, packet loss, partitions and slow syncs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochkv_consensus::NodeId;
use epochkv_storage::SyncDelay;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// What happens to the frames that this node receives, and to its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultRules {
    /// The senders whose frames are dropped.
    pub blocked_nodes: BTreeSet<NodeId>,
    /// The one-way delay by the sender's region. Frames from other regions have no delay.
    pub delays_us: BTreeMap<String, u64>,
    /// The lost packets per million, by the sender's region.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub losses_ppm: BTreeMap<String, u32>,
    /// The shortest duration of each sync in the data directory.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sync_us: Option<u64>,
}

/// The current [`FaultRules`] of a node. It exists only if the configuration enables fault injection.
#[derive(Clone, Debug, Default)]
pub struct FaultInjector {
    rules: Arc<Mutex<Arc<FaultRules>>>,
    sync_delay: SyncDelay,
}

impl FaultInjector {
    /// Creates an injector with the initial `rules`.
    pub fn new(rules: FaultRules) -> Self {
        let injector = Self::default();
        injector.set_rules(rules);
        injector
    }

    /// Replaces all rules. They apply to every frame that the node reads, and every sync that it starts, afterwards.
    pub fn set_rules(&self, rules: FaultRules) {
        let mut current = self.rules.lock();
        self.sync_delay.set_duration_us(rules.sync_us.unwrap_or(0));
        *current = Arc::new(rules);
    }

    /// Returns the current rules.
    pub fn get_rules(&self) -> Arc<FaultRules> {
        self.rules.lock().clone()
    }

    /// Returns the delay that follows [`FaultRules::sync_us`].
    pub fn get_sync_delay(&self) -> SyncDelay {
        self.sync_delay.clone()
    }
}
