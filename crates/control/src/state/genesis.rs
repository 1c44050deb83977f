//! The initial state of a cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochkv_consensus::{Epoch, Member, ProtocolKind, RangeId};

use super::ConfigState;
use crate::placement::Placement;
use crate::{Genesis, NodeEntry, NodeState};

/// The range that holds every key in a new cluster.
const FIRST_KEY_RANGE: RangeId = RangeId(1);

impl ConfigState {
    /// Returns the initial state, and epoch 1 of the configuration log's range and of the first key range.
    /// The result does not depend on the order of `genesis.nodes`.
    ///
    /// # Panics
    ///
    /// If [`Genesis::validate`] fails.
    pub fn from_genesis(genesis: &Genesis) -> (ConfigState, Vec<Epoch>) {
        assert_eq!(genesis.validate(), Ok(()));
        let nodes: BTreeMap<_, _> =
            genesis.nodes.iter().map(|(info, boot)| (info.id, (info, *boot))).collect();
        let infos = nodes.values().map(|(info, _)| *info);
        let mut state = ConfigState {
            cluster_id: genesis.cluster_id,
            last_range_id: FIRST_KEY_RANGE.0,
            placement: Placement::new(
                infos.clone(),
                genesis.replica_count.into(),
                genesis.cluster_version,
            ),
            ..ConfigState::default()
        };
        state.raise_cluster_version(genesis.cluster_version);
        for info in infos {
            Arc::make_mut(&mut state.directory)
                .set_node(NodeEntry { info: info.clone(), state: NodeState::Active });
        }
        let ranges = [RangeId::CONFIGURATION, FIRST_KEY_RANGE];
        state.placement.assign_parts(None, ranges.into_iter(), 1);
        let reason = format!(
            "cluster initialized: node count {}, replica count {}",
            nodes.len(),
            genesis.replica_count
        );
        let epochs = ranges.map(|range| {
            let members = (state.placement.get_assigned_nodes(range).into_iter())
                .map(|node| Member { node, boot: Some(nodes[&node].1) })
                .collect();
            let epoch =
                Epoch::create_initial(range, members, ProtocolKind::MultiPaxos { leader: 0 });
            Epoch { opened_at_ms: genesis.created_at_ms, reason: reason.clone(), ..epoch }
        });
        for epoch in epochs.iter().cloned().map(Arc::new) {
            state.history.insert_epoch(Arc::clone(&epoch), None);
            state.set_latest_epoch(epoch);
        }
        state.plan_changes();
        (state, epochs.into())
    }
}
