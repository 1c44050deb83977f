//! Lets one node's scripts on the same keys share a round: one read, their runs in order, and one commit.
//!
//! Each set of keys has at most one round at a time, so those scripts never conflict with each other. Only a token with
//! the role `read` has separate rounds, which write nothing. A job's reply is linearizable in one of two ways:
//!
//! - The round writes a key. Its commit starts after the job has arrived, and checks the version of every key. Writes that
//!   undo each other need it too, because each job's reply depends on those of the others.
//! - It writes none, and the request that read the keys started after the job had arrived. Later jobs wait for the next read.
//!
//! After a conflict, the next round starts from the state that the aborted commit has returned. After a success on contended
//! keys, the node waits until the other nodes have committed too; see [`Runner::yield_keys`].

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochkv_kv::{ReceiptKind, TransactionResult, TransactionStatus, WriteStatus};
use epochkv_node::{ClusterVersion, Node, Refusal, Request, Response};
use epochkv_runtime::{Awaited, ClientMemory, NodeHandle};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::chain::skip_conflicts;
use super::command::ScriptCall;
use super::commit::{
    CommitLayout, convert_read_response, create_read_request, create_refusal_commit,
    find_conflicting_keyspace, has_used_request_id,
};
use super::executor::{Execution, Lane, execute_jobs};
use super::job::{Job, Outcome};
use super::keyspace::Keyspace;
use super::receipt::{Receipt, find_stored_reply};
use super::values::ScriptReply;
use crate::reply::Reply;
use crate::task::generate_request_id;
use crate::writes::find_status_error;

/// The count of commits without a sign of another node, after which the keys no longer count as contended.
const CONTENDED_COMMIT_COUNT: u32 = 3;
/// The other nodes have had their turns once the keys are unchanged for this multiple of the node's own commit time. The
/// values 2 to 4 are compared in journal/redis-scripts.md.
const QUIET_TIME_FACTOR: u32 = 4;
/// The most reads with which a node waits for that. The nodes' turns can overlap, so that the keys never stay unchanged.
const MAX_YIELD_READ_COUNT: u32 = 3;
/// The longest time that a node leaves to the others after a commit. It is about a third of the timeout of a write.
const MAX_YIELD_TIME: Duration = Duration::from_secs(1);
/// How long a round waits for the deletion of an overdue key. On Redis no script finds such a key, and one that stores it
/// again would cancel its expiry.
const MAX_EXPIRY_WAIT: Duration = Duration::from_millis(1500);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a round that needs the time of deadlines waits for it. A write with a deadline has the same timeout.
const TIME_TIMEOUT: Duration = Duration::from_millis(1500);
const TIME_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A job that has no outcome yet. Dropping it gives [`Outcome::Unfinished`].
struct Member {
    job: Arc<Job>,
    memory: ClientMemory,
    sender: oneshot::Sender<Outcome>,
    /// Whether the job arrived before the request that has read the runner's `keyspace`.
    precedes_read: bool,
    /// Under `ONCE`, the ID of the next commit, once an earlier one has used up the client's.
    derived_id: Option<Bytes>,
}

/// A set of keys, and the [`ScriptCall::reader_id`] of the jobs.
type RunnerId = (Vec<Bytes>, Option<u64>);

pub struct Scheduler {
    node: NodeHandle,
    /// For each runner, the jobs that it has not taken.
    arrivals: Mutex<HashMap<RunnerId, Vec<Member>>>,
}

/// Runs the rounds on one set of keys until no job is left.
struct Runner {
    scheduler: Arc<Scheduler>,
    keys: Vec<Bytes>,
    id: RunnerId,
    lane: Lane,
    members: VecDeque<Member>,
    /// The state for the next round, if no read is needed.
    keyspace: Option<Keyspace>,
    /// The count of further commits for which the keys count as contended by another node.
    yield_count: u32,
}

/// The jobs that a commit applies, each with its replies.
type Participants = Vec<(Member, Vec<ScriptReply>)>;

impl Member {
    fn get_first_call(&self) -> &ScriptCall {
        &self.job.calls[0]
    }

    fn get_runner_id(&self) -> RunnerId {
        (self.get_first_call().keys.clone(), self.get_first_call().reader_id)
    }

    fn send_outcome(self, outcome: Outcome) {
        // A connection that has closed needs none.
        _ = self.sender.send(outcome);
    }

    fn send_replies(self, replies: Vec<ScriptReply>) {
        self.send_outcome(Outcome::Replies(replies.into_iter().map(Reply::from).collect()));
    }
}

impl Scheduler {
    pub fn new(node: NodeHandle) -> Self {
        Self { node, arrivals: Mutex::default() }
    }

    /// Queues `job`, and returns the future of its outcome.
    pub fn submit_job(
        self: &Arc<Self>,
        job: Arc<Job>,
        memory: ClientMemory,
    ) -> impl Future<Output = Outcome> + use<> {
        let (sender, receiver) = oneshot::channel();
        let member = Member { job, memory, sender, precedes_read: false, derived_id: None };
        match self.arrivals.lock().entry(member.get_runner_id()) {
            Entry::Occupied(mut entry) => entry.get_mut().push(member),
            Entry::Vacant(entry) => {
                entry.insert(Vec::new());
                self.spawn_runner(member, Lane::Short);
            }
        }
        receiver.map(|outcome| outcome.unwrap_or(Outcome::Unfinished))
    }

    fn spawn_runner(self: &Arc<Self>, member: Member, lane: Lane) {
        let runner = Runner {
            scheduler: self.clone(),
            keys: member.get_first_call().keys.clone(),
            id: member.get_runner_id(),
            lane,
            members: [member].into(),
            keyspace: None,
            yield_count: 0,
        };
        tokio::spawn(runner.run_rounds());
    }
}

impl Runner {
    async fn run_rounds(mut self) {
        let mut wait_start = None;
        while self.take_arrivals() {
            let Some(mut keyspace) = self.keyspace.take() else {
                self.read_keys().await;
                continue;
            };
            keyspace.set_time(self.scheduler.node.find_deadline_time());
            if keyspace.has_overdue_key(MAX_EXPIRY_WAIT)
                && wait_start.get_or_insert_with(Instant::now).elapsed() < MAX_EXPIRY_WAIT
            {
                sleep(EXPIRY_POLL_INTERVAL).await;
            } else {
                wait_start = None;
                self.run_round(keyspace).await;
            }
        }
    }

    /// Adds the new jobs to `members`.
    fn append_arrivals(&mut self) {
        if self.lane == Lane::Short {
            let mut arrivals = self.scheduler.arrivals.lock();
            self.members
                .extend(arrivals.get_mut(&self.id).expect("a runner has its entry").drain(..));
        }
    }

    /// Adds the new jobs to `members`, and removes the withdrawn ones. Returns false, and ends the runner, if none is left.
    fn take_arrivals(&mut self) -> bool {
        self.members.retain(|member| !member.job.is_withdrawn());
        if self.lane == Lane::Short {
            let mut arrivals = self.scheduler.arrivals.lock();
            self.members
                .extend(arrivals.get_mut(&self.id).expect("a runner has its entry").drain(..));
            if self.members.is_empty() {
                arrivals.remove(&self.id);
            }
        }
        !self.members.is_empty()
    }

    /// Executes `request`, which may return a state for all present `members`.
    async fn execute_request(&mut self, request: Request, memory: &ClientMemory) -> Response {
        self.members.iter_mut().for_each(|member| member.precedes_read = true);
        let charge = memory.create_charge(request.get_size(), Awaited::Node);
        self.scheduler.node.execute_for(memory, request, charge).await
    }

    async fn read_keys(&mut self) {
        let Some(request) = create_read_request(&self.keys) else {
            self.keyspace = Some(Keyspace::default());
            return;
        };
        let memory = self.members[0].memory.clone();
        let response = self.execute_request(request, &memory).await;
        match convert_read_response(&self.keys, response) {
            Ok(keyspace) => self.keyspace = Some(keyspace),
            Err(refusal) => self.refuse_members(refusal).await,
        }
    }

    /// Ends all `members`, whose read has got `refusal`.
    async fn refuse_members(&mut self, refusal: Refusal) {
        let mut recorded_members = Vec::new();
        for member in self.members.drain(..) {
            match (&refusal, &member.get_first_call().request_id) {
                // An earlier attempt may have applied while the values were smaller, so the request record decides.
                (Refusal::Invalid(reason), Some(_)) => recorded_members.push((member, reason)),
                _ => member.send_outcome(Outcome::Refused(refusal.clone())),
            }
        }
        for (member, reason) in recorded_members {
            self.commit_once(member, &create_refusal_reply(format!("ERR {reason}")), None).await;
        }
    }

    /// Runs the leading jobs on `keyspace`, and commits their changes.
    async fn run_round(&mut self, keyspace: Keyspace) {
        let (memory, first_job) = (self.members[0].memory.clone(), self.members[0].job.clone());
        let is_under_once = first_job.calls[0].request_id.is_some();
        // The other jobs pass those under `ONCE`. They are of other connections, so they have no order.
        let (mut members, others): (VecDeque<_>, _) = self.members.drain(..).partition(|member| {
            Arc::ptr_eq(&member.job, &first_job)
                || first_job.calls[0].can_share_commit(member.get_first_call())
        });
        self.members = others;
        let jobs = members.iter().map(|member| member.job.clone()).collect();
        let mut charge = memory.create_charge(keyspace.get_size(), Awaited::Node);
        let Some(Execution { keyspace: changed_keyspace, replies, reply_size }) =
            execute_jobs(jobs, keyspace.clone(), self.lane, memory.get_id()).await
        else {
            return;
        };
        if keyspace.lacks_time() {
            drop((changed_keyspace, replies));
            return self.wait_for_time(members, keyspace).await;
        }
        charge.increase_within_budget(reply_size);
        let needs_commit = is_under_once || changed_keyspace.has_writes();
        let (mut participants, mut late_members) = (Vec::new(), Vec::new());
        for (member, replies) in members.drain(..replies.len()).zip(replies) {
            if replies.is_empty() {
                self.scheduler.spawn_runner(member, Lane::Long);
            } else if needs_commit {
                participants.push((member, replies));
            } else if member.precedes_read || self.keys.is_empty() {
                member.send_replies(replies);
            } else {
                late_members.push(member);
            }
        }
        self.members.extend(late_members.into_iter().chain(members));
        if is_under_once && let Some((member, replies)) = participants.pop() {
            self.commit_once(member, &replies[0], Some((keyspace, &changed_keyspace))).await;
        } else if !participants.is_empty() {
            self.commit_shared(participants, keyspace, &changed_keyspace).await;
        }
    }

    /// Lets `members` run again on `keyspace` once the node has the time of deadlines, or refuses them.
    async fn wait_for_time(&mut self, mut members: VecDeque<Member>, keyspace: Keyspace) {
        let node = &self.scheduler.node;
        let arrival = async {
            node.call(Node::request_deadline_time).await;
            while node.find_deadline_time().is_none_or(|time| time.passed_ms.is_none()) {
                sleep(TIME_POLL_INTERVAL).await;
            }
        };
        if timeout(TIME_TIMEOUT, arrival).await.is_ok() {
            members.append(&mut self.members);
            (self.members, self.keyspace) = (members, Some(keyspace));
        } else {
            for member in members {
                member.send_outcome(Outcome::Refused(Refusal::Unavailable));
            }
        }
    }

    /// If other nodes contend for the keys, waits after the commit of `keyspace`, which has started at `start_time`, until
    /// they have had their turns. A node with a longer round trip could otherwise lose every conflict.
    async fn yield_keys(&mut self, keyspace: &Keyspace, start_time: Instant) {
        let quiet_time = start_time.elapsed() * QUIET_TIME_FACTOR;
        let end_time = start_time + MAX_YIELD_TIME.min(quiet_time * MAX_YIELD_READ_COUNT);
        let (mut versions, mut read_time) = (keyspace.list_versions(), start_time);
        self.yield_count = self.yield_count.saturating_sub(1);
        while self.yield_count > 0 && read_time + quiet_time <= end_time {
            sleep_until(read_time + quiet_time).await;
            read_time = Instant::now();
            self.append_arrivals();
            if self.members.is_empty() {
                return;
            }
            self.read_keys().await;
            match self.keyspace.as_ref().map(Keyspace::list_versions) {
                Some(new_versions) if new_versions != versions => versions = new_versions,
                _ => return,
            }
            self.yield_count = CONTENDED_COMMIT_COUNT;
        }
    }

    /// Puts `members`, whose commit has had no effect, back at the front.
    fn requeue_members(&mut self, members: impl DoubleEndedIterator<Item = Member>) {
        for member in members.rev() {
            member.job.abort_commit();
            self.members.push_front(member);
        }
    }

    /// Returns whether the cluster version permits [`CommitLayout::Validating`].
    fn supports_validation(&self) -> bool {
        self.scheduler.node.get_cluster_version() >= ClusterVersion::V6
    }

    /// Commits the calls of `participants`, which have changed `read_keyspace` to `keyspace`.
    async fn commit_shared(
        &mut self,
        participants: Participants,
        read_keyspace: Keyspace,
        keyspace: &Keyspace,
    ) {
        let request_id = generate_request_id(self.scheduler.node.get_request_id_time_ms());
        let (mut members, replies): (Vec<_>, Vec<_>) = participants.into_iter().unzip();
        if !members.iter().all(|member| member.job.begin_commit(&request_id)) {
            return self.requeue_members(members.into_iter());
        }
        members.iter_mut().for_each(|member| member.precedes_read = true);
        let (receipt, expects_conflict) = (Receipt::default(), self.yield_count > 0);
        let is_validating = expects_conflict && self.supports_validation();
        let layout =
            if is_validating { CommitLayout::Validating(&receipt) } else { CommitLayout::Plain };
        let request = Request::Transaction(layout.create_commit(keyspace, request_id));
        let start_time = Instant::now();
        match self.execute_request(request, &members[0].memory).await {
            Response::Transaction(TransactionResult {
                status: TransactionStatus::Applied, ..
            }) => {
                members
                    .into_iter()
                    .zip(replies)
                    .for_each(|(member, replies)| member.send_replies(replies));
                self.yield_keys(keyspace, start_time).await;
            }
            // The connection of a withdrawn job can cancel the commit.
            Response::Transaction(TransactionResult {
                status: TransactionStatus::Aborted | TransactionStatus::Cancelled,
                operations,
            }) => {
                self.yield_count = CONTENDED_COMMIT_COUNT;
                self.keyspace =
                    find_conflicting_keyspace(read_keyspace, &operations).filter(|_| is_validating);
                self.requeue_members(members.into_iter());
            }
            Response::Refused(refusal) => {
                members.into_iter().for_each(|member| refuse_commit(member, refusal.clone()));
            }
            _ => {}
        }
    }

    /// Commits the one call of `member`, and stores its `reply`, also without a change. `keyspaces` are those before and after
    /// its run, if it has had one.
    async fn commit_once(
        &mut self,
        mut member: Member,
        reply: &ScriptReply,
        keyspaces: Option<(Keyspace, &Keyspace)>,
    ) {
        let (call, is_validating) = (member.get_first_call(), self.supports_validation());
        let create_receipt = |reply: &ScriptReply, keyspace: Option<&Keyspace>| {
            let kind = match keyspace.is_some_and(Keyspace::has_changes) {
                _ if !is_validating => ReceiptKind::Chained,
                true => ReceiptKind::Changed,
                false => ReceiptKind::Unchanged,
            };
            Receipt::new(call, kind, reply)
        };
        let (read_keyspace, keyspace) = keyspaces.unzip();
        let (receipt, keyspace) = match create_receipt(reply, keyspace) {
            Ok(receipt) => (receipt, keyspace),
            Err(error) => {
                let receipt = create_receipt(&create_refusal_reply(error), None);
                (receipt.expect("an error fits in a receipt"), read_keyspace.as_ref())
            }
        };
        let request_id = (member.derived_id.clone().or_else(|| call.request_id.clone()))
            .expect("the call is under ONCE");
        if !member.job.begin_commit(&request_id) {
            return;
        }
        let layout = if is_validating { CommitLayout::Validating } else { CommitLayout::Chained };
        let commit = match keyspace {
            Some(keyspace) => layout(&receipt).create_commit(keyspace, request_id.clone()),
            None => create_refusal_commit(&self.keys, request_id.clone(), &receipt),
        };
        let result = match self.execute_request(Request::Transaction(commit), &member.memory).await
        {
            Response::Transaction(result) => result,
            Response::Refused(refusal) => return refuse_commit(member, refusal),
            _ => return,
        };
        let status = match result.status {
            TransactionStatus::Applied => {
                let reply = result.operations[0].find_exact().and_then(find_stored_reply);
                return member.send_replies(vec![reply.unwrap_or_else(|| ScriptReply::Error(
                    "NORESULT the script was applied, but its reply is no longer stored, or its keys are too large".into(),
                ))]);
            }
            TransactionStatus::Aborted => {
                if has_used_request_id(&result.operations) {
                    let (node, key) = (&self.scheduler.node, &self.keys[0]);
                    member.derived_id =
                        Some(skip_conflicts(node, &member.memory, key, request_id).await);
                } else {
                    self.keyspace = read_keyspace.and_then(|keyspace| {
                        find_conflicting_keyspace(keyspace, &result.operations)
                    });
                }
                return self.requeue_members([member].into_iter());
            }
            TransactionStatus::Cancelled => WriteStatus::Cancelled,
            TransactionStatus::IdExpired => WriteStatus::IdExpired,
            TransactionStatus::IdMismatch => WriteStatus::IdMismatch,
        };
        let error = find_status_error(status).expect("a status of the request ID is an error");
        member.send_outcome(Outcome::Replies(vec![error]));
    }
}

fn create_refusal_reply(error: impl Display) -> ScriptReply {
    ScriptReply::Error(format!("{error}; the script has had no effect"))
}

fn refuse_commit(member: Member, refusal: Refusal) {
    member.job.abort_commit();
    member.send_outcome(Outcome::Refused(refusal));
}
