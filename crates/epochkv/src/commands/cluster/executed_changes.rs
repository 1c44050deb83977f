//! Keeps a command of several steps from reporting a refusal after one of them has executed.

use std::collections::BTreeMap;

use anyhow::Result;
use epochkv_api::{NodeId, NodeInfo, NodeState, OperatorCommand};
use epochkv_client::AdminClient;

use crate::exit_status::ExitStatus;
use crate::output::join_items;

/// The changes to the node list that one command has made.
pub struct ExecutedChanges {
    admin: AdminClient,
    states: BTreeMap<NodeId, NodeState>,
}

impl ExecutedChanges {
    /// Runs `steps`. An error after the first change has [`ExitStatus::Unknown`], and names the changes.
    pub async fn run_steps<T>(
        admin: &AdminClient,
        steps: impl AsyncFnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let mut changes = Self { admin: admin.clone(), states: BTreeMap::new() };
        match steps(&mut changes).await {
            Err(error) if !changes.states.is_empty() => {
                let describe_state =
                    |(node, state)| format!("node {node} is {state:?}").to_lowercase();
                let states = join_items(changes.states.iter().map(describe_state), ", ");
                Err(ExitStatus::Unknown
                    .into_error(format!("the change is incomplete ({states}): {error:#}")))
            }
            result => result,
        }
    }

    pub async fn add_node(&mut self, info: &NodeInfo) -> Result<()> {
        self.admin.configure(&OperatorCommand::AddNode(info.clone())).await?;
        self.states.insert(info.id, NodeState::Active);
        Ok(())
    }

    pub async fn set_state(&mut self, node: NodeId, state: NodeState) -> Result<()> {
        self.admin.configure(&OperatorCommand::SetNodeState { node, state }).await?;
        self.states.insert(node, state);
        Ok(())
    }
}
