//! What a connection and the scheduler exchange.

use std::sync::Arc;

use bytes::Bytes;
use epochkv_node::Refusal;
use parking_lot::Mutex;

use super::command::ScriptCall;
use crate::reply::Reply;

/// Consecutive calls of one connection that [can share a commit](ScriptCall::can_share_commit).
#[derive(Debug)]
pub struct Job {
    /// Not empty.
    pub calls: Vec<Arc<ScriptCall>>,
    progress: Mutex<Progress>,
}

#[derive(Debug, Default)]
struct Progress {
    is_withdrawn: bool,
    /// The request ID of the commit that may apply the job.
    commit_id: Option<Bytes>,
}

/// How a [`Job`] has ended.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// The replies of the leading calls, and at least one. The others have had no effect.
    Replies(Vec<Reply>),
    /// No call has had an effect.
    Refused(Refusal),
    /// [`Job::withdraw`] tells whether it may take effect.
    Unfinished,
}

impl Job {
    pub fn new(calls: Vec<Arc<ScriptCall>>) -> Self {
        Self { calls, progress: Mutex::default() }
    }

    /// Keeps the job out of any further commit. Returns the request ID of the commit that may still apply it, if any.
    pub fn withdraw(&self) -> Option<Bytes> {
        let mut progress = self.progress.lock();
        progress.is_withdrawn = true;
        progress.commit_id.clone()
    }

    pub fn is_withdrawn(&self) -> bool {
        self.progress.lock().is_withdrawn
    }

    /// Notes that the commit with `request_id` is about to be submitted. Returns false if it must not include this job.
    pub fn begin_commit(&self, request_id: &Bytes) -> bool {
        let mut progress = self.progress.lock();
        if !progress.is_withdrawn {
            progress.commit_id = Some(request_id.clone());
        }
        !progress.is_withdrawn
    }

    /// Notes that the commit of [`Self::begin_commit`] has had no effect, and never will.
    pub fn abort_commit(&self) {
        self.progress.lock().commit_id = None;
    }
}
