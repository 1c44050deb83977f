//! Interleavings of scripts from several connections. The test supplies the node's responses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use epochkv_frontend::FrontendContext;
use epochkv_kv::{
    Command, Operation, ReadResult, Transaction, TransactionResult, TransactionStatus, WriteStatus,
};
use epochkv_node::{Request, Response};
use epochkv_runtime::ResponseSink;
use futures::future::{FutureExt, LocalBoxFuture};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::ListenerState;
use crate::key_queue::RequestOptions;
use crate::pipeline::Pipeline;
use crate::reply::Version;
use crate::scripts::{Job, Outcome, ScriptCommand, derive_next_id};
use crate::session::{Action, Session};
use crate::task::Task;

const TIMEOUT: Duration = Duration::from_secs(30);
const READ: &str = "EVAL return(redis.call('GET',KEYS[1])) 1 a";
const INCREMENT: &str = "EVAL redis.call('SET',KEYS[1],redis.call('GET',KEYS[1])+1);return(redis.call('GET',KEYS[1])+0) 1 a";

/// A connection without a socket.
struct TestClient<'a> {
    state: &'a ListenerState,
    pipeline: Pipeline,
    outcomes: FuturesUnordered<LocalBoxFuture<'static, (u64, Outcome)>>,
    last_job: Option<Arc<Job>>,
}

/// A request at the node.
struct PendingRequest(Request, u64, ResponseSink);

impl<'a> TestClient<'a> {
    fn new(state: &'a ListenerState) -> Self {
        let pipeline = Pipeline::new(TIMEOUT, 100);
        Self { state, pipeline, outcomes: FuturesUnordered::new(), last_job: None }
    }

    /// Sends `lines`, and returns the pipeline's own requests.
    fn send_commands(&mut self, lines: &[&str]) -> Vec<(u64, Request)> {
        let mut session = Session::new(self.state, None);
        session.refresh_grant();
        for line in lines {
            let command: Vec<Bytes> = line.split(' ').map(|word| word.to_owned().into()).collect();
            let Action::Submit(task) = session.handle_command(&command) else { panic!("{line}") };
            self.pipeline.push_task(task, Version::Resp2, Instant::now());
        }
        let options = RequestOptions { unix_ms: 0, supports_batches: true };
        let requests = self.pipeline.take_requests(options, Instant::now());
        for (tag, job) in self.pipeline.take_jobs() {
            let memory = self.state.context.node.get_memory_budget().create_account();
            self.last_job = Some(job.clone());
            let outcome = self.state.script_scheduler.submit_job(job, memory);
            self.outcomes.push(outcome.map(move |outcome| (tag, outcome)).boxed_local());
        }
        requests
    }

    fn take_replies(&mut self) -> String {
        let mut output = BytesMut::new();
        self.pipeline.encode_replies(&mut output, usize::MAX);
        String::from_utf8(output.into()).unwrap().replace("\r\n", " ")
    }

    async fn wait_for_replies(&mut self) -> String {
        let outcome = tokio::time::timeout(TIMEOUT, self.outcomes.next()).await;
        let (tag, outcome) = outcome.unwrap().unwrap();
        self.pipeline.handle_job_outcome(tag, outcome, usize::MAX);
        self.take_replies()
    }

    fn expire_commands(&mut self) -> String {
        self.pipeline.expire_commands(Instant::now() + 2 * TIMEOUT);
        self.take_replies()
    }
}

impl PendingRequest {
    fn answer_read(self, value: &'static str, version: u64) {
        assert_eq!(self.0, Request::Get("a".into()));
        self.2.send(self.1, Response::Get(ReadResult::new(Some(value.into()), version)));
    }

    fn get_commit(&self) -> &Transaction {
        let Request::Transaction(commit) = &self.0 else { panic!("{:?} is no commit", self.0) };
        commit
    }

    /// Executes the commit on a key with `value` and `version`. Returns the key's new value, unless the commit aborts.
    fn answer_commit(self, value: &'static str, version: u64) -> Option<Bytes> {
        let mut state = ReadResult::new(Some(value.into()), version);
        let is_applied = self.apply_commit(&mut state);
        state.value.filter(|_| is_applied)
    }

    /// Executes the commit on `state`, and returns whether it has applied.
    fn apply_commit(self, state: &mut ReadResult) -> bool {
        let results: Vec<_> = (self.get_commit().operations.iter())
            .map(|item| item.operation.apply_to_state(state))
            .collect();
        let is_applied = results.iter().all(|result| result.status == WriteStatus::Applied);
        let status =
            if is_applied { TransactionStatus::Applied } else { TransactionStatus::Aborted };
        let operations = results.into_iter().map(epochkv_kv::OperationResult::Exact).collect();
        self.2.send(self.1, Response::Transaction(TransactionResult { status, operations }));
        is_applied
    }
}

fn create_state() -> ListenerState {
    ListenerState::new(FrontendContext::create_without_core())
}

/// Returns the next request of the scheduler, which has only one at a time for a key.
async fn wait_for_request(state: &ListenerState) -> PendingRequest {
    let deadline = Instant::now() + TIMEOUT / 6;
    loop {
        let mut requests = state.context.node.take_requests();
        if let Some((request, tag, sink)) = requests.pop() {
            assert!(requests.is_empty(), "the scheduler has several requests for one key");
            return PendingRequest(request, tag, sink);
        }
        assert!(Instant::now() < deadline, "the scheduler has made no request");
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn scripts_of_two_connections_share_a_commit_and_run_again_after_a_conflict() {
    let state = create_state();
    let [mut first, mut second] = [(); 2].map(|()| TestClient::new(&state));
    first.send_commands(&[INCREMENT]);
    let read = wait_for_request(&state).await;
    second.send_commands(&[INCREMENT]);
    read.answer_read("10", 1);
    assert_eq!(wait_for_request(&state).await.answer_commit("20", 2), None);
    wait_for_request(&state).await.answer_read("20", 2);
    assert_eq!(wait_for_request(&state).await.answer_commit("30", 3), None);
    // That abort has returned the state.
    assert_eq!(wait_for_request(&state).await.answer_commit("30", 3), Some("32".into()));
    assert_eq!([first.wait_for_replies().await, second.wait_for_replies().await], [":31 ", ":32 "]);
}

#[tokio::test]
async fn writer_does_not_wait_for_the_round_of_a_read_token() {
    let state = create_state();
    let arguments = ["return(1)", "1", "a"].map(Bytes::from);
    let Ok(Action::Submit(Task::Script(call))) =
        ScriptCommand::EvalReadOnly.parse(&arguments, None, Some(7), &state)
    else {
        panic!("{arguments:?} is no script");
    };
    let memory = state.context.node.get_memory_budget().create_account();
    let _outcome = state.script_scheduler.submit_job(Arc::new(Job::new(vec![call])), memory);
    let _unanswered_read = wait_for_request(&state).await;
    let mut writer = TestClient::new(&state);
    writer.send_commands(&[INCREMENT]);
    wait_for_request(&state).await.answer_read("10", 1);
    assert_eq!(wait_for_request(&state).await.answer_commit("10", 1), Some("11".into()));
    assert_eq!(writer.wait_for_replies().await, ":11 ");
}

#[tokio::test]
async fn script_without_a_write_needs_a_read_that_starts_after_its_arrival() {
    let state = create_state();
    let [mut first, mut second] = [(); 2].map(|()| TestClient::new(&state));
    first.send_commands(&[READ]);
    let read = wait_for_request(&state).await;
    second.send_commands(&[READ]);
    read.answer_read("old", 1);
    assert_eq!(first.wait_for_replies().await, "$3 old ");
    wait_for_request(&state).await.answer_read("new", 2);
    assert_eq!(second.wait_for_replies().await, "$3 new ");
}

#[tokio::test]
async fn write_that_a_later_script_of_its_round_undoes_needs_a_commit() {
    let state = create_state();
    let [mut first, mut second] = [(); 2].map(|()| TestClient::new(&state));
    first.send_commands(&["EVAL return(redis.call('SETNX',KEYS[1],'x')) 1 a"]);
    let PendingRequest(_, tag, sink) = wait_for_request(&state).await;
    second.send_commands(&["EVAL return(redis.call('GETDEL',KEYS[1])) 1 a"]);
    sink.send(tag, Response::Get(ReadResult::new(None, 0)));
    let mut key_state = ReadResult::new(None, 0);
    wait_for_request(&state).await.apply_commit(&mut key_state);
    assert_eq!(first.wait_for_replies().await, ":1 ");
    // A round that exceeds its time leaves the second script to the next one.
    if key_state.value.is_some() {
        wait_for_request(&state).await.answer_read("x", key_state.version);
        wait_for_request(&state).await.apply_commit(&mut key_state);
    }
    assert_eq!((second.wait_for_replies().await.as_str(), key_state.value), ("$1 x ", None));
}

#[tokio::test]
async fn write_in_the_job_of_a_read_only_script_is_unknown_after_its_timeout() {
    let state = create_state();
    let mut client = TestClient::new(&state);
    client.send_commands(&[&READ.replace("EVAL", "EVAL_RO"), INCREMENT]);
    let job = client.last_job.take().unwrap();
    assert!(job.calls.len() == 2 && job.begin_commit(&"commit".into()));
    let replies = client.expire_commands();
    assert!(replies.starts_with("-UNAVAILABLE"), "{replies}");
    assert!(replies.contains("-UNKNOWN the write may or may not execute"), "{replies}");
}

#[tokio::test]
async fn unknown_commit_is_resolved_before_the_next_command() {
    let state = create_state();
    let mut client = TestClient::new(&state);
    client.send_commands(&[INCREMENT]);
    wait_for_request(&state).await.answer_read("1", 1);
    let request_id = wait_for_request(&state).await.get_commit().request_id.clone();
    assert!(client.expire_commands().starts_with("-UNKNOWN the write may or may not execute"));
    let resolution = Command { key: "a".into(), request_id, operation: Operation::Resolve };
    assert_eq!(client.send_commands(&["GET a"])[0].1, Request::Write(resolution));
}

#[tokio::test]
async fn script_that_was_refused_at_its_timeout_joins_no_commit() {
    let state = create_state();
    let [mut first, mut second] = [(); 2].map(|()| TestClient::new(&state));
    first.send_commands(&[INCREMENT]);
    second.send_commands(&[INCREMENT]);
    wait_for_request(&state).await.answer_read("1", 1);
    // On this single-threaded runtime, the scheduler starts the run here, and continues only after the timeout.
    tokio::task::yield_now().await;
    let reply = first.expire_commands();
    let mut request = wait_for_request(&state).await;
    if matches!(request.0, Request::Get(_)) {
        request.answer_read("1", 1);
        request = wait_for_request(&state).await;
    }
    let expected = if reply.contains("This one was refused") { "2" } else { "3" };
    assert_eq!(request.answer_commit("1", 1), Some(expected.into()));
}

#[tokio::test]
async fn conflict_under_once_continues_with_the_derived_id() {
    let state = create_state();
    let mut client = TestClient::new(&state);
    client.send_commands(&[&format!("ONCE id {INCREMENT}")]);
    let mut request_id = Bytes::from("id");
    for (read_version, expected) in [(1, None), (2, Some("6".into()))] {
        wait_for_request(&state).await.answer_read("5", read_version);
        let commit = wait_for_request(&state).await;
        assert_eq!(commit.get_commit().request_id, request_id);
        assert_eq!(commit.answer_commit("5", 2), expected);
        request_id = derive_next_id(&request_id);
    }
    assert_eq!(client.wait_for_replies().await, ":6 ");
}

/// The paused clock makes the commit's time independent of the machine's load.
#[tokio::test(start_paused = true)]
async fn node_that_has_won_a_contended_key_waits_until_the_others_have_committed() {
    let state = create_state();
    let mut client = TestClient::new(&state);
    client.send_commands(&[INCREMENT]);
    wait_for_request(&state).await.answer_read("1", 1);
    assert_eq!(wait_for_request(&state).await.answer_commit("2", 2), None);
    wait_for_request(&state).await.answer_read("2", 2);
    let commit = wait_for_request(&state).await;
    let mut next_client = TestClient::new(&state);
    next_client.send_commands(&[INCREMENT]);
    assert_eq!(commit.answer_commit("2", 2), Some("3".into()));
    wait_for_request(&state).await.answer_read("4", 4);
    wait_for_request(&state).await.answer_read("4", 4);
    assert_eq!(wait_for_request(&state).await.answer_commit("4", 4), Some("5".into()));
}
