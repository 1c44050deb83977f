//! The node's use of the configuration log. None of it is on the path of a request to a key.

mod assignments;
mod directory;
mod leader;
mod recording;

pub(crate) use directory::DirectorySync;
pub(crate) use leader::ConfigurationLeader;
pub(crate) use recording::Recorder;
