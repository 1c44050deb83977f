//! Interleavings of scripts from several connections. The test supplies the node's responses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use epochkv_frontend::FrontendContext;
use epochkv_kv::{
    Command, CommandTime, DiscardingSink, Operation, PartAnswer, ReadResult, Store, Transaction,
    TransactionResult, TransactionStatus, WriteStatus,
};
use epochkv_node::{ClusterVersion, Request, Response};
use epochkv_runtime::ResponseSink;
use futures::future::{FutureExt, LocalBoxFuture};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::ListenerState;
use crate::key_queue::RequestOptions;
use crate::pipeline::Pipeline;
use crate::reply::Version;
use crate::scripts::{Job, Outcome, ScriptCommand, derive_next_id, is_conflict, resolve_chain};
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
        assert_eq!(self.0, Request::QuorumGet("a".into()));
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
    create_state_at_version(ClusterVersion::LATEST)
}

fn create_state_at_version(version: ClusterVersion) -> ListenerState {
    let context = FrontendContext::create_without_core();
    context.node.set_cluster_version(version);
    ListenerState::new(context)
}

/// Executes `request`, which has one key, on `store`.
fn execute_request(store: &mut Store, request: &Request) -> Response {
    let mut payload = Vec::new();
    match request {
        Request::Get(key) | Request::QuorumGet(key) => return Response::Get(store.get(key)),
        Request::FindResult(query) => {
            let refusal = Response::Refused(epochkv_node::Refusal::Invalid(String::new()));
            return store.find_result(query.get_resolve(), 0).map_or(refusal, Response::Write);
        }
        Request::Write(command) => epochkv_kv::encode_command(command, &mut payload),
        Request::Transaction(commit) => {
            epochkv_kv::encode_part(&commit.create_only_part(), &mut payload)
        }
        _ => panic!("unexpected {request:?}"),
    }
    let outcome =
        store.apply_command(&payload, CommandTime::with_first_use(1000, 0), &mut DiscardingSink);
    let result = outcome.unwrap().into_write_result().unwrap();
    let Request::Transaction(commit) = request else { return Response::Write(result) };
    let status = TransactionStatus::from_part_status(result.status);
    Response::Transaction(commit.create_result(status, [PartAnswer::Result(result)]))
}

fn put_value(store: &mut Store, value: &'static str, request_id: &str) {
    let (condition, request_id) = (epochkv_kv::Condition::Always, request_id.to_owned().into());
    let operation = Operation::Put { value: value.into(), condition, returns_previous: false };
    execute_request(store, &Request::Write(Command { key: "a".into(), request_id, operation }));
}

/// Executes all requests on `store` until `future` ends. Returns its output, and the count of round trips.
async fn serve_until<T>(
    state: &ListenerState,
    store: &mut Store,
    future: impl Future<Output = T>,
) -> (T, usize) {
    let (mut future, mut round_trip_count) = (std::pin::pin!(future), 0);
    loop {
        if let Ok(output) = tokio::time::timeout(Duration::from_millis(1), &mut future).await {
            return (output, round_trip_count);
        }
        let requests = state.context.node.take_requests();
        round_trip_count += usize::from(!requests.is_empty());
        for (request, tag, sink) in requests {
            sink.send(tag, execute_request(store, &request));
        }
    }
}

/// Executes the scheduler's requests on `store` until it makes a commit, and returns that.
async fn wait_for_commit(state: &ListenerState, store: &mut Store) -> PendingRequest {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        for (request, tag, sink) in state.context.node.take_requests() {
            if matches!(request, Request::Transaction(_)) {
                return PendingRequest(request, tag, sink);
            }
            sink.send(tag, execute_request(store, &request));
        }
        assert!(Instant::now() < deadline, "the scheduler has made no commit");
        tokio::task::yield_now().await;
    }
}

/// Lets the script under the ID `id` have `conflict_count` conflicts, and loses its next commit, which would set `a` to 21.
/// Returns that commit.
async fn lose_commit(
    client: &mut TestClient<'_>,
    store: &mut Store,
    conflict_count: usize,
) -> Request {
    put_value(store, "20", "initial");
    client.send_commands(&[&format!("ONCE id {INCREMENT}")]);
    for index in 0..conflict_count {
        let PendingRequest(commit, tag, sink) = wait_for_commit(client.state, store).await;
        put_value(store, "20", &index.to_string());
        sink.send(tag, execute_request(store, &commit));
    }
    let PendingRequest(commit, tag, sink) = wait_for_commit(client.state, store).await;
    sink.send(tag, Response::Unknown);
    assert!(client.wait_for_replies().await.starts_with("-UNKNOWN the write may or may not"));
    commit
}

/// Sends `line`, which is no script, and executes its requests on `store`. Returns the reply, and the count of round trips.
async fn serve_command(
    client: &mut TestClient<'_>,
    store: &mut Store,
    line: &str,
) -> (String, usize) {
    let (node, mut round_trip_count) = (&client.state.context.node, 0);
    let memory = node.get_memory_budget().create_account();
    let mut requests = client.send_commands(&[line]);
    while let Some((tag, request)) = requests.pop() {
        let (mut response, mut chain_count) = (execute_request(store, &request), 0);
        if let Some(resolve) = client.pipeline.find_resolve(tag).filter(|_| is_conflict(&response))
        {
            (response, chain_count) =
                serve_until(client.state, store, resolve_chain(node, &memory, resolve)).await;
        }
        round_trip_count += 1 + chain_count;
        client.pipeline.handle_response(tag, response, &client.state.cursors, usize::MAX);
        requests = client.send_commands(&[]);
    }
    (client.take_replies(), round_trip_count)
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
    if matches!(request.0, Request::QuorumGet(_)) {
        request.answer_read("1", 1);
        request = wait_for_request(&state).await;
    }
    let expected = if reply.contains("This one was refused") { "2" } else { "3" };
    assert_eq!(request.answer_commit("1", 1), Some(expected.into()));
}

#[tokio::test]
async fn conflict_under_once_continues_with_the_derived_id() {
    let (state, mut store) = (create_state_at_version(ClusterVersion::V5), Store::new(0));
    let mut client = TestClient::new(&state);
    let Request::Transaction(commit) = lose_commit(&mut client, &mut store, 2).await else {
        unreachable!()
    };
    assert_eq!(commit.request_id, derive_next_id(&derive_next_id(&"id".into())));

    let (mut client, mut store) = (TestClient::new(&state), Store::new(0));
    put_value(&mut store, "10", "initial");
    client.send_commands(&[&format!("ONCE id {INCREMENT}")]);
    let mut expected_id = Bytes::from("id");
    // The last put is a duplicate, so the third commit has no conflict.
    for value in ["20", "30", "30"] {
        let request = wait_for_commit(&state, &mut store).await;
        assert_eq!(request.get_commit().request_id, expected_id);
        expected_id = derive_next_id(&expected_id);
        put_value(&mut store, value, value);
        request.2.send(request.1, execute_request(&mut store, &request.0));
    }
    assert_eq!(client.wait_for_replies().await, ":31 ");
    assert_eq!(store.get(b"a").value, Some("31".into()));
}

/// The record has a repeated value only once.
#[tokio::test]
async fn resolve_omits_values_above_the_result_limit() {
    let state = create_state();
    let value: &str = "v".repeat(epochkv_kv::MAX_VALUE_SIZE).leak();
    for (get_count, expected_count) in [(8, 8), (9, 0)] {
        let (mut client, mut store) = (TestClient::new(&state), Store::new(0));
        put_value(&mut store, value, "initial");
        let delete = Operation::Delete { condition: epochkv_kv::Condition::Always };
        let operations = vec![Operation::Get; get_count].into_iter().chain([delete]);
        let operations = operations.map(|operation| epochkv_kv::TransactionOperation {
            key: "a".into(),
            operation,
            is_required: true,
        });
        let (request_id, operations) = ("id".into(), operations.collect());
        let transaction = Transaction { request_id, operations, returns_values: true };
        execute_request(&mut store, &Request::Transaction(transaction));
        let (reply, _) = serve_command(&mut client, &mut store, "RESOLVE a id").await;
        assert_eq!(reply.matches("applied").count(), get_count + 2);
        assert_eq!(reply.matches(&format!("${} v", value.len())).count(), expected_count);
    }
}

#[tokio::test]
async fn conflicts_under_once_keep_the_id_and_leave_one_record_without_values() {
    let (state, mut store) = (create_state(), Store::new(0));
    let mut client = TestClient::new(&state);
    put_value(&mut store, "1000", "1000");
    client.send_commands(&[&format!("ONCE id {INCREMENT}")]);
    wait_for_request(&state).await.answer_read("1000", 1);
    for value in ["2000", "3000", "4000", "4000"] {
        let PendingRequest(commit, tag, sink) = wait_for_request(&state).await;
        assert!(matches!(&commit, Request::Transaction(commit) if commit.request_id == "id"));
        put_value(&mut store, value, value);
        sink.send(tag, execute_request(&mut store, &commit));
    }
    assert_eq!(client.wait_for_replies().await, ":4001 ");
    let records = Vec::from_iter(store.iter_backup_items().filter_map(|item| match item.record {
        epochkv_kv::RestoredRecord::Request { result, .. } => result.previous_value,
        _ => None,
    }));
    assert!(
        records.len() == 1 && !records[0].windows(4).any(|bytes| bytes == b"4000"),
        "{records:?}"
    );
}

/// The cluster version also rises between the attempts.
#[tokio::test]
async fn immediate_retry_after_a_conflict_and_a_lost_commit_applies_once() {
    for first_version in [ClusterVersion::V5, ClusterVersion::V6] {
        for is_lost_commit_applied in [false, true] {
            let (state, mut store) = (create_state_at_version(first_version), Store::new(0));
            let mut client = TestClient::new(&state);
            let lost_commit = lose_commit(&mut client, &mut store, 1).await;
            if is_lost_commit_applied {
                execute_request(&mut store, &lost_commit);
            }
            state.context.node.set_cluster_version(ClusterVersion::V6);
            assert_eq!(client.send_commands(&[&format!("ONCE id {INCREMENT}")]), []);
            assert_eq!(serve_until(&state, &mut store, client.wait_for_replies()).await.0, ":21 ");
            execute_request(&mut store, &lost_commit);
            assert_eq!(serve_command(&mut client, &mut store, "GET a").await.0, "$2 21 ");
        }
    }
}

#[tokio::test]
async fn other_command_cancels_the_lost_commit_of_a_script_with_a_conflict() {
    for version in [ClusterVersion::V5, ClusterVersion::V6] {
        for (line, expected) in [("GET a", "$2 20 "), ("RESOLVE a id", "cancelled")] {
            let (state, mut store) = (create_state_at_version(version), Store::new(0));
            let mut client = TestClient::new(&state);
            let lost_commit = lose_commit(&mut client, &mut store, 1).await;
            assert!(serve_command(&mut client, &mut store, line).await.0.contains(expected));
            execute_request(&mut store, &lost_commit);
            assert_eq!(store.get(b"a").value, Some("20".into()), "{line} at version {version}");
        }
    }
}

/// At 300 ms each, a command has time for 13 round trips.
#[tokio::test]
async fn long_stored_chain_is_resolved_and_retried_in_a_few_round_trips() {
    let (state, mut store) = (create_state_at_version(ClusterVersion::V5), Store::new(0));
    let lost_commit = lose_commit(&mut TestClient::new(&state), &mut store, 100).await;
    execute_request(&mut store, &lost_commit);
    state.context.node.set_cluster_version(ClusterVersion::V6);
    let mut client = TestClient::new(&state);
    let (reply, round_trip_count) = serve_command(&mut client, &mut store, "RESOLVE a id").await;
    assert!(reply.contains("applied") && round_trip_count <= 8, "{round_trip_count}: {reply}");
    client.send_commands(&[&format!("ONCE id {INCREMENT}")]);
    let (reply, round_trip_count) =
        serve_until(&state, &mut store, client.wait_for_replies()).await;
    assert!(reply == ":21 " && round_trip_count <= 10, "{round_trip_count}: {reply}");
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
