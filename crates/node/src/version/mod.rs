//! The cluster version, which gates every format that an earlier release cannot read.
//!
//! A node marks each frame and its own metadata with its cluster version, and adopts a higher one from a frame before it
//! handles that frame. So whatever holds content of a version is marked with it, and a release that does not support
//! the version refuses the frame or the data directory before it uses any of the content.
//!
//! The configuration leader starts a rise once a survey finds that every node supports the version. Safety does not
//! rest on the survey: a node that is downgraded after its answer is only cut off.

mod content;
#[cfg(test)]
mod recorded_formats;
mod survey;

use epochkv_consensus::NodeId;
use epochkv_control::{ClusterVersion, NodeState};

pub(crate) use self::content::VersionedContent;
use self::survey::SurveyStep;
pub(crate) use self::survey::VersionSurvey;
use crate::context::NodeContext;
use crate::network::VersionMessage;
use crate::{Node, Refusal, Request};

impl NodeContext {
    /// Returns the highest version whose content this node may propose, send and write. It never falls within a boot.
    ///
    /// It may lag behind the cluster's, so a state machine must never read it: replicas would diverge.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.metadata.format_version
    }

    /// Raises the version to `version`. Its record precedes all content of that version in the log.
    pub fn adopt_cluster_version(&mut self, version: ClusterVersion) {
        if version > self.get_cluster_version() {
            tracing::info!(cluster_version = version.0, "the cluster version has risen");
            self.metadata.format_version = version;
            self.log_metadata();
        }
    }

    /// Refuses a request that some node of the cluster could not decode.
    pub fn check_request_version(&self, request: &Request) -> Result<(), Refusal> {
        let (min_version, version) = (request.get_min_version(), self.get_cluster_version());
        if min_version > version {
            return Err(Refusal::Invalid(format!(
                "the request needs cluster version {min_version}, and the cluster has version {version}; upgrade every node"
            )));
        }
        Ok(())
    }

    /// Returns whether this node's release supports a higher version than the cluster has.
    pub fn awaits_version_rise(&self) -> bool {
        self.get_cluster_version() < self.config.supported_version
    }

    /// Runs at each tick of the configuration leader: raises the version once every node supports a higher one.
    ///
    /// The leader adopts it before it proposes the command, which a release of version 1 cannot decode either.
    pub fn survey_versions(&mut self, survey: &mut VersionSurvey) {
        if !self.awaits_version_rise() {
            return;
        }
        let entries = self.directory.iter_nodes().filter(|entry| entry.state != NodeState::Removed);
        let others: Vec<_> = (entries.map(|entry| entry.info.id))
            .filter(|&node| node != self.get_own_id() && !self.is_lost(node))
            .collect();
        let own_version = self.config.supported_version;
        let (round, nodes) =
            match survey.advance_round(others.iter().copied(), own_version, self.now_us) {
                SurveyStep::Query { round, nodes } => (round, nodes),
                SurveyStep::Complete(version) if version > self.get_cluster_version() => {
                    self.adopt_cluster_version(version);
                    // Any frame spreads the version. A node that misses this one gets it when it polls the directory.
                    (0, others)
                }
                SurveyStep::Complete(_) => return,
            };
        for node in nodes {
            self.send_version_message(node, &VersionMessage::Query { round });
        }
    }

    fn send_version_message(&mut self, node: NodeId, message: &VersionMessage) {
        let frame = self.links.build_version_frame(self.metadata.cluster_id, node, message);
        self.batch.frames.push(frame);
    }
}

impl Node {
    /// Returns the cluster version as far as this node knows it.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.context.get_cluster_version()
    }

    pub(crate) fn handle_version_message(&mut self, sender: NodeId, message: VersionMessage) {
        let context = &mut self.context;
        let (supported_version, own_directory_version) =
            (context.config.supported_version, context.directory.get_version());
        match message {
            VersionMessage::Query { round } if supported_version > ClusterVersion::V1 => {
                let directory_version = own_directory_version;
                let answer = VersionMessage::Answer { round, supported_version, directory_version };
                context.send_version_message(sender, &answer);
            }
            // A deposed leader may lack nodes that were added since, and must not decide without them.
            VersionMessage::Answer { round, supported_version, directory_version }
                if directory_version <= own_directory_version =>
            {
                let survey = &mut self.configuration_leader.version_survey;
                survey.record_answer(sender, round, supported_version, context.now_us);
            }
            VersionMessage::Query { .. } | VersionMessage::Answer { .. } => {}
        }
    }
}
