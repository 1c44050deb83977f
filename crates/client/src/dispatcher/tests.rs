//! Drives the dispatcher with scripted events and a virtual clock.

use epochkv_kv::{Command, Operation, ReadResult, WriteResult, WriteStatus};

use super::*;
use crate::{Completion, CompletionReceiver, create_completion_channel};

const SECOND: Duration = Duration::from_millis(1020);
const RESULT: Reply = Reply::Write(WriteResult {
    status: WriteStatus::Applied,
    version: 1,
    was_present: false,
    counter: Some(1),
    previous_value: None,
});

type SentAttempt = (ConnectionIndex, proto::Request);

/// A dispatcher with two open streams.
struct Harness {
    dispatcher: Dispatcher,
    streams: [mpsc::Receiver<RequestBatch>; 2],
    sink: CompletionSink,
    completions: CompletionReceiver,
    /// Takes the tasks that reopen streams, and never runs them.
    runtime: tokio::runtime::Runtime,
}

impl Harness {
    fn new() -> Self {
        let options = ClientOptions::new(["first", "second"]);
        let router = Router::new(&options.endpoints, String::new(), Directory::default(), true);
        let mut dispatcher = Dispatcher::new(
            Connector::new(options).unwrap(),
            router,
            BatchLimits::new(4096, 8 << 20, 16_384),
            Arc::default(),
        );
        let streams = open_streams(&mut dispatcher);
        let (sink, completions) = create_completion_channel();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        Self { dispatcher, streams, sink, completions, runtime }
    }

    fn submit(&mut self, request: Request) {
        self.dispatcher.in_flight_count.fetch_add(1, Ordering::Relaxed);
        let submissions = vec![Submission::new(0, request)];
        self.dispatcher.handle_input(Input::Bulk(submissions, self.sink.clone()));
    }

    /// Advances the clock, and returns every attempt that is sent.
    fn advance_time(&mut self, duration: Duration) -> Vec<SentAttempt> {
        let _context = self.runtime.enter();
        self.dispatcher.now += duration;
        self.dispatcher.run_timers();
        let mut sent = Vec::new();
        for (index, stream) in self.streams.iter_mut().enumerate() {
            while let Ok(batch) = stream.try_recv() {
                sent.extend(batch.requests.into_iter().map(|request| (index, request)));
            }
        }
        sent.retain(|(_, request)| request.tag != connection::PROBE_TAG);
        sent
    }

    #[track_caller]
    fn expect_attempt(&mut self, delay: Duration) -> SentAttempt {
        let [attempt] = self.advance_time(delay).try_into().unwrap();
        attempt
    }

    fn respond(&mut self, (index, request): &SentAttempt, outcome: impl Into<Outcome>) {
        let response = proto::Response { tag: request.tag, outcome: Some(outcome.into()) };
        self.dispatcher.handle_response(*index, response);
    }

    #[track_caller]
    fn take_completion(&mut self) -> Completion {
        self.completions.try_recv().unwrap()
    }
}

fn open_streams(dispatcher: &mut Dispatcher) -> [mpsc::Receiver<RequestBatch>; 2] {
    std::array::from_fn(|index| {
        let (sender, receiver) = mpsc::channel(16);
        dispatcher.handle_event(Event::Opened(index, sender, Duration::ZERO));
        receiver
    })
}

fn create_write() -> Request {
    let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
    Request::Write(Command { key: "key".into(), request_id: Bytes::new(), operation })
}

fn get_request_id(request: &proto::Request) -> Bytes {
    match &request.operation {
        Some(proto::request::Operation::Add(add)) => add.request_id.clone(),
        operation => panic!("expected an add, got {operation:?}"),
    }
}

#[test]
fn silent_node_is_hedged_with_the_same_id_and_the_first_result_wins() {
    let mut harness = Harness::new();
    harness.submit(create_write());
    let first = harness.expect_attempt(Duration::ZERO);
    assert!(get_request_id(&first.1).ends_with(b"/60"));
    assert!(harness.advance_time(SECOND / 2).is_empty());
    let second = harness.expect_attempt(SECOND / 2);
    assert_eq!(second, (1 - first.0, first.1.clone()));

    harness.respond(&second, RESULT);
    let completion = harness.take_completion();
    assert_eq!((completion.outcome, completion.attempt_count), (Ok(RESULT), 2));

    // The next request reuses the index, avoids the silent node, and ignores its late answer.
    harness.submit(create_write());
    assert_eq!(harness.expect_attempt(Duration::ZERO).0, second.0);
    harness.respond(&first, RESULT);
    assert!(harness.completions.is_empty());
}

#[test]
fn failed_check_hedges_each_request_once_without_budget() {
    let mut harness = Harness::new();
    exhaust_retry_budget(&mut harness);
    harness.submit(create_write());
    let first = harness.expect_attempt(Duration::ZERO);
    harness.dispatcher.handle_event(Event::CheckFailed(first.0));
    let second = harness.expect_attempt(Duration::ZERO);
    assert_eq!(second, (1 - first.0, first.1.clone()));

    harness.respond(&first, epochkv_api::Refusal::Unavailable);
    harness.dispatcher.router.connections[first.0].record_result(harness.dispatcher.now);
    harness.dispatcher.handle_event(Event::CheckFailed(second.0));
    assert!(harness.advance_time(Duration::ZERO).is_empty());
}

#[test]
fn failed_check_hedges_only_a_part_of_a_burst_without_results() {
    let mut harness = Harness::new();
    let burst_count = 3 * retry_budget::MAX_RETRY_COUNT as usize;
    (0..burst_count).for_each(|_| harness.submit(create_write()));
    let count_queued = |harness: &Harness| {
        Vec::from_iter(harness.dispatcher.router.connections.iter().map(|item| item.queue.len()))
    };
    let first_counts = count_queued(&harness);
    let index = usize::from(first_counts[1] > first_counts[0]);
    harness.dispatcher.handle_event(Event::CheckFailed(index));
    let hedge_count = count_queued(&harness)[1 - index] - first_counts[1 - index];
    assert_eq!(hedge_count, retry_budget::MAX_RETRY_COUNT as usize);
}

#[test]
fn failed_check_behind_a_large_request_is_ignored() {
    let mut harness = Harness::new();
    let value = vec![0; MAX_HEDGED_WRITE_SIZE].into();
    let operation =
        Operation::Put { value, condition: crate::Condition::Always, returns_previous: false };
    harness.submit(Request::Write(Command {
        key: "key".into(),
        request_id: Bytes::new(),
        operation,
    }));
    let (index, _) = harness.expect_attempt(Duration::ZERO);
    harness.dispatcher.handle_event(Event::CheckFailed(index));
    assert!(harness.advance_time(Duration::ZERO).is_empty());
    assert!(!harness.dispatcher.router.connections[index].is_suspected());
}

#[test]
fn refusal_after_an_unknown_attempt_is_unknown() {
    let fail_first_attempts: [fn(&mut Harness, &SentAttempt); 3] = [
        |harness, attempt| harness.respond(attempt, Outcome::Unknown(Default::default())),
        |harness, attempt| harness.dispatcher.handle_closed(attempt.0, Error::unknown("reset")),
        |harness, _| harness.dispatcher.now += SECOND,
    ];
    for fail_first_attempt in fail_first_attempts {
        let mut harness = Harness::new();
        harness.submit(create_write());
        let first = harness.expect_attempt(Duration::ZERO);
        fail_first_attempt(&mut harness, &first);
        let second = harness.expect_attempt(Duration::ZERO);
        harness.respond(&second, Refusal::new(RefusalReason::Full, "full"));
        let expected =
            Error::Unknown { request_id: get_request_id(&first.1), message: "full".into() };
        assert_eq!(harness.take_completion().outcome, Err(expected));
    }
}

#[test]
fn write_whose_attempts_were_all_refused_or_unsent_is_refused() {
    let mut harness = Harness::new();
    harness.submit(create_write());
    let queued_index = harness
        .dispatcher
        .router
        .connections
        .iter()
        .position(|connection| !connection.queue.is_empty());
    harness.dispatcher.handle_closed(queued_index.unwrap(), Error::unknown("reset"));
    let overloaded = Refusal::new(RefusalReason::Overloaded, "overloaded");
    let attempt = harness.expect_attempt(Duration::ZERO);
    harness.respond(&attempt, overloaded.clone());
    assert!(harness.advance_time(Duration::ZERO).is_empty(), "the retry must back off");
    assert_eq!(harness.expect_attempt(MAX_BACKOFF), attempt);
    harness.respond(&attempt, overloaded);
    harness.advance_time(10 * SECOND);
    let error = harness.take_completion().outcome.unwrap_err();
    assert_eq!(error.get_refusal_reason(), Some(RefusalReason::Overloaded));
}

#[test]
fn timeout_makes_a_write_unknown_and_a_read_refused() {
    for (request, expected) in
        [(create_write(), None), (Request::Get("key".into()), Some(RefusalReason::Unavailable))]
    {
        let mut harness = Harness::new();
        harness.submit(request);
        harness.expect_attempt(Duration::ZERO);
        harness.advance_time(10 * SECOND);
        assert_eq!(harness.take_completion().outcome.unwrap_err().get_refusal_reason(), expected);
        assert_eq!(harness.dispatcher.in_flight_count.load(Ordering::Relaxed), 0);
    }
}

#[test]
fn reply_of_the_wrong_type_is_retried() {
    let mut harness = Harness::new();
    harness.submit(create_write());
    let attempt = harness.expect_attempt(Duration::ZERO);
    harness.respond(&attempt, Reply::Get(ReadResult::new(None, 0)));
    assert_eq!(harness.expect_attempt(Duration::ZERO).1, attempt.1);
}

#[test]
fn batches_linger_only_under_load() {
    let mut harness = Harness::new();
    for _ in 1..LINGER_THRESHOLDS[0] {
        harness.submit(create_write());
        harness.expect_attempt(Duration::ZERO);
    }
    (0..10).for_each(|_| harness.submit(create_write()));
    assert!(harness.advance_time(Duration::ZERO).is_empty());
    assert_eq!(harness.advance_time(Duration::from_millis(1)).len(), 10);
}

fn exhaust_retry_budget(harness: &mut Harness) {
    (0..retry_budget::MAX_RETRY_COUNT)
        .for_each(|_| assert!(harness.dispatcher.retry_budget.take_retry()));
}

#[test]
fn exhausted_retry_budget_makes_overload_final_until_results_refill_it() {
    let mut harness = Harness::new();
    exhaust_retry_budget(&mut harness);
    let finish_request = |harness: &mut Harness, request, outcome: Outcome| {
        harness.submit(request);
        let attempt = harness.expect_attempt(Duration::ZERO);
        harness.respond(&attempt, outcome);
        harness.completions.try_recv().ok().map(|completion| completion.outcome)
    };
    let overloaded = Refusal::new(RefusalReason::Overloaded, "overloaded");
    let outcome = finish_request(&mut harness, create_write(), overloaded.clone().into());
    assert_eq!(outcome, Some(Err(overloaded.clone().into())));

    let resolve =
        Command { key: "key".into(), request_id: "id".into(), operation: Operation::Resolve };
    assert_eq!(
        finish_request(&mut harness, Request::Write(resolve), overloaded.clone().into()),
        None
    );

    for _ in 0..retry_budget::RESULTS_PER_RETRY {
        finish_request(&mut harness, create_write(), RESULT.into());
    }
    assert_eq!(finish_request(&mut harness, create_write(), overloaded.into()), None);
}

#[test]
fn each_hedge_costs_budget_and_one_that_replaces_a_silent_node_returns_it() {
    let mut harness = Harness::new();
    exhaust_retry_budget(&mut harness);
    harness.dispatcher.router.connections[1].mark_suspected(harness.dispatcher.now);
    (0..3).for_each(|_| harness.submit(create_write()));
    assert_eq!(harness.advance_time(Duration::ZERO).len(), 3);
    harness.dispatcher.router.connections[1].record_result(harness.dispatcher.now);
    assert!(harness.advance_time(SECOND).is_empty());
    harness.dispatcher.retry_budget.refund_retry();
    for _ in 0..3 {
        let hedge = harness.expect_attempt(SECOND / 2);
        harness.respond(&hedge, RESULT);
        assert_eq!(harness.take_completion().outcome, Ok(RESULT));
    }
}

#[test]
fn transactions_are_hedged_only_as_far_as_their_hedges_win() {
    use transaction_hedges::{HEDGES_PER_WIN, MIN_HEDGE_COUNT};
    let mut harness = Harness::new();
    let operations = ["a", "b"].map(|key| epochkv_kv::TransactionOperation {
        key: key.into(),
        operation: Operation::Add { delta: 1, min: None, max: None, if_present: false },
        is_required: true,
    });
    let (request_id, operations) = (Bytes::new(), operations.into());
    let transaction = epochkv_kv::Transaction { request_id, operations, returns_values: false };
    (0..1_000).for_each(|_| harness.submit(Request::Transaction(transaction.clone())));
    assert_eq!(harness.advance_time(SECOND / 100).len(), 1_000);
    let hedges = harness.advance_time(SECOND);
    assert_eq!(hedges.len(), MIN_HEDGE_COUNT as usize);
    harness.respond(&hedges[0], RESULT);
    assert_eq!(harness.advance_time(SECOND / 2).len(), HEDGES_PER_WIN as usize);
}

#[test]
fn exhausted_retry_budget_makes_an_unknown_answer_final() {
    let mut harness = Harness::new();
    exhaust_retry_budget(&mut harness);
    harness.submit(create_write());
    let attempt = harness.expect_attempt(Duration::ZERO);
    harness.respond(&attempt, Outcome::Unknown(Default::default()));
    assert!(matches!(harness.take_completion().outcome, Err(Error::Unknown { .. })));
}

#[test]
fn exhausted_retry_budget_permits_no_hedge_to_a_suspected_node() {
    let mut harness = Harness::new();
    exhaust_retry_budget(&mut harness);
    harness.submit(create_write());
    let (index, _) = harness.expect_attempt(Duration::ZERO);
    harness.dispatcher.router.connections[1 - index].mark_suspected(harness.dispatcher.now);
    assert!(harness.advance_time(SECOND).is_empty());
    harness.dispatcher.retry_budget = RetryBudget::default();
    assert_eq!(harness.expect_attempt(SECOND).0, 1 - index);
}

#[test]
fn exhausted_retry_budget_makes_a_lost_majority_final_once_every_node_has_refused() {
    let mut harness = Harness::new();
    exhaust_retry_budget(&mut harness);
    harness.submit(create_write());
    let first = harness.expect_attempt(Duration::ZERO);
    harness.respond(&first, epochkv_api::Refusal::Unavailable);
    let second = harness.expect_attempt(Duration::ZERO);
    assert_ne!(second.0, first.0);
    harness.respond(&second, epochkv_api::Refusal::Unavailable);
    let error = harness.take_completion().outcome.unwrap_err();
    assert_eq!(error.get_refusal_reason(), Some(RefusalReason::Unavailable));
}

#[test]
fn saturated_node_gets_further_requests_only_as_it_answers() {
    let mut harness = Harness::new();
    exhaust_retry_budget(&mut harness);
    harness.dispatcher.router.connections[1].mark_suspected(harness.dispatcher.now);
    (0..100).for_each(|_| harness.submit(create_write()));
    let sent = harness.advance_time(Duration::ZERO);
    sent[60..].iter().for_each(|attempt| harness.respond(attempt, epochkv_api::Refusal::Saturated));
    (0..100).for_each(|_| harness.submit(create_write()));
    assert!(harness.advance_time(CONGESTION_DELAY).is_empty());
    sent[..10].iter().for_each(|attempt| harness.respond(attempt, RESULT));
    assert_eq!(harness.advance_time(CONGESTION_DELAY).len(), 10);
}

#[test]
fn refusal_behind_a_batch_of_results_lowers_the_window_by_one() {
    let mut harness = Harness::new();
    exhaust_retry_budget(&mut harness);
    harness.dispatcher.router.connections[1].mark_suspected(harness.dispatcher.now);
    (0..100).for_each(|_| harness.submit(create_write()));
    let sent = harness.advance_time(Duration::ZERO);
    sent[..70].iter().for_each(|attempt| harness.respond(attempt, RESULT));
    harness.respond(&sent[99], epochkv_api::Refusal::Saturated);
    (0..200).for_each(|_| harness.submit(create_write()));
    assert_eq!(harness.advance_time(CONGESTION_DELAY).len(), 70);
}

#[test]
fn lasting_overload_refuses_reads_before_writes() {
    const STEP: Duration = Duration::from_millis(20);
    let mut harness = Harness::new();
    exhaust_retry_budget(&mut harness);
    harness.dispatcher.router.connections[1].mark_suspected(harness.dispatcher.now);
    // The node answers 100 requests per step and holds 1,000. Each step offers 60 writes and 240 reads.
    let mut node_queue = std::collections::VecDeque::new();
    let (mut write_count, mut read_count) = (0, 0);
    for step in 0..400 {
        for _ in 0..60 {
            harness.submit(create_write());
            (0..4).for_each(|_| harness.submit(Request::Get("key".into())));
        }
        for attempt in harness.advance_time(STEP) {
            match node_queue.len() < 1_000 && attempt.0 == 0 {
                true => node_queue.push_back(attempt),
                false => harness.respond(&attempt, epochkv_api::Refusal::Saturated),
            }
        }
        for attempt in node_queue.drain(..node_queue.len().min(100)) {
            let is_read = matches!(attempt.1.operation, Some(proto::request::Operation::Get(_)));
            let reply = if is_read { Reply::Get(ReadResult::new(None, 0)) } else { RESULT };
            harness.respond(&attempt, reply);
            *(if is_read { &mut read_count } else { &mut write_count }) += u32::from(step >= 300);
        }
    }
    assert!(write_count >= 6_000 * 9 / 10, "write_count {write_count}, read_count {read_count}");
    assert_eq!(write_count + read_count, 10_000);
}

#[test]
fn read_whose_hedge_is_shed_keeps_its_timeout() {
    let mut harness = Harness::new();
    harness.submit(Request::Get("key".into()));
    let first = harness.expect_attempt(Duration::ZERO);
    harness.dispatcher.router.connections[1 - first.0].is_shedding = true;
    assert!(harness.advance_time(SECOND).is_empty());
    harness.advance_time(harness.dispatcher.connector.options.timeout);
    assert!(harness.take_completion().outcome.is_err());
}

#[test]
fn large_write_is_hedged_only_past_a_silent_node() {
    let mut harness = Harness::new();
    let value = vec![0; MAX_HEDGED_WRITE_SIZE].into();
    let operation =
        Operation::Put { value, condition: crate::Condition::Always, returns_previous: false };
    harness.submit(Request::Write(Command {
        key: "key".into(),
        request_id: Bytes::new(),
        operation,
    }));
    let (index, _) = harness.expect_attempt(Duration::ZERO);
    harness.dispatcher.router.connections[index].record_result(harness.dispatcher.now + SECOND / 2);
    assert!(harness.advance_time(SECOND).is_empty());
    assert_eq!(harness.expect_attempt(SECOND).0, 1 - index);
}

#[test]
fn request_that_waits_for_a_full_stream_is_refused_only_under_lasting_overload() {
    let mut harness = Harness::new();
    exhaust_retry_budget(&mut harness);
    harness.dispatcher.limits = BatchLimits::new(1, 8 << 20, 1);
    (0..3).for_each(|_| harness.submit(create_write()));
    assert_eq!(harness.advance_time(Duration::ZERO).len(), 2);
    for connection in &mut harness.dispatcher.router.connections {
        connection.record_result(harness.dispatcher.now + SECOND / 2);
    }
    assert!(harness.advance_time(SECOND / 2).is_empty());
    assert!(harness.completions.try_recv().is_err(), "a burst waits");

    let now = harness.dispatcher.now;
    harness.dispatcher.overload_period = OverloadPeriod::default();
    for age in (0..7).rev() {
        harness.dispatcher.overload_period.record_overload(now - age * SECOND / 2);
    }
    assert!(harness.advance_time(CONGESTION_DELAY).is_empty());
    let error = harness.take_completion().outcome.unwrap_err();
    assert_eq!(error.get_refusal_reason(), Some(RefusalReason::Overloaded));
    assert!(
        harness.dispatcher.router.connections.iter().all(|connection| connection.queue.is_empty())
    );
}

#[test]
fn full_stream_diverts_new_requests_for_free_and_waiting_ones_only_with_budget() {
    for has_budget in [false, true] {
        let mut harness = Harness::new();
        if !has_budget {
            exhaust_retry_budget(&mut harness);
        }
        // Connection 0 is the key's replica in the region, and connection 1 its only other available replica.
        harness.dispatcher.router = router::tests::create_router(&["a2", "b4", "c5"]);
        harness.streams = open_streams(&mut harness.dispatcher);
        harness.dispatcher.limits = BatchLimits::new(1, 8 << 20, 1);
        let now = harness.dispatcher.now;
        harness.dispatcher.router.connections[2].mark_suspected(now);
        (0..2).for_each(|_| harness.submit(create_write()));
        assert_eq!(harness.expect_attempt(Duration::ZERO).0, 0);

        harness.dispatcher.router.connections[0].record_result(now + SECOND / 2);
        harness.dispatcher.overload_period = OverloadPeriod::default();
        for age in (0..7).rev() {
            harness.dispatcher.overload_period.record_overload(now - age * SECOND / 2);
        }
        if has_budget {
            assert_eq!(harness.expect_attempt(SECOND / 2).0, 1);
            assert!(harness.completions.is_empty());
        } else {
            assert!(harness.advance_time(SECOND / 2).is_empty());
            assert_eq!(harness.take_completion().attempt_count, 1);
            harness.submit(create_write());
            assert_eq!(harness.expect_attempt(Duration::ZERO).0, 1);
        }
    }
}

#[test]
fn stream_to_a_node_without_a_majority_ends_only_at_an_address_that_no_node_advertises() {
    for is_advertised in [false, true] {
        let mut harness = Harness::new();
        harness.submit(create_write());
        let sent = harness.advance_time(Duration::ZERO);
        let index = sent[0].0;
        harness.dispatcher.router.connections[index].is_advertised = is_advertised;
        harness.respond(&sent[0], epochkv_api::Refusal::Unavailable);
        assert_eq!(harness.streams[index].is_closed(), !is_advertised);
        // The attempts that the node has not answered must still count as sent when the stream ends.
        assert!(harness.dispatcher.router.connections[index].is_open());
    }
}

#[tokio::test]
async fn malformed_address_is_a_retryable_failure() {
    let options = ClientOptions::new(["::1:7000"]);
    let router = Router::new(&options.endpoints, String::new(), Directory::default(), true);
    let limits = BatchLimits::new(4096, 8 << 20, 16_384);
    let mut dispatcher =
        Dispatcher::new(Connector::new(options).unwrap(), router, limits, Arc::default());
    dispatcher.router.connections[0].open_stream(&"key".into());
    dispatcher.flush();
    let Some(Event::Closed(_, error)) = dispatcher.events.recv().await else {
        panic!("expected Event::Closed")
    };
    assert!(error.is_retryable(), "{error}");
}

#[test]
fn read_is_not_hedged_while_its_answer_arrives() {
    let mut harness = Harness::new();
    harness.submit(Request::Get("key".into()));
    let (index, _) = harness.expect_attempt(Duration::ZERO);
    let time = Some(harness.dispatcher.now + SECOND / 2);
    harness.dispatcher.router.connections[index].partial_batch_time.set_time(time);
    assert!(harness.advance_time(SECOND).is_empty());
    assert_eq!(harness.expect_attempt(SECOND).0, 1 - index);
}

#[test]
fn scan_is_hedged_only_past_a_silent_node() {
    let mut harness = Harness::new();
    let scan = crate::Scan { start: "key".into(), end: None, limit: 0, omits_values: false };
    harness.submit(Request::Scan(scan));
    let (index, _) = harness.expect_attempt(Duration::ZERO);
    harness.dispatcher.router.connections[index].record_result(harness.dispatcher.now + SECOND / 2);
    assert!(harness.advance_time(SECOND).is_empty());
    assert_eq!(harness.expect_attempt(SECOND).0, 1 - index);
}

#[test]
fn timeout_of_a_page_restarts_only_at_a_page_of_its_own_scan() {
    let mut harness = Harness::new();
    let progress = crate::scan::ScanProgress::default();
    let [_, mut same_scan, mut other_scan] =
        [progress.clone(), progress, Default::default()].map(|progress| {
            let scan =
                crate::Scan { start: "key".into(), end: None, limit: 0, omits_values: false };
            let (sender, receiver) = oneshot::channel();
            let recipient = Recipient::Page(sender, progress);
            harness.dispatcher.in_flight_count.fetch_add(1, Ordering::Relaxed);
            harness.dispatcher.handle_input(Input::Single(
                Request::Scan(scan),
                recipient,
                Duration::ZERO,
            ));
            receiver
        });
    let attempts = harness.advance_time(Duration::ZERO);
    let first = attempts.iter().min_by_key(|(_, request)| request.tag).unwrap();
    harness.advance_time(5 * SECOND);
    harness.respond(first, Reply::Scan(crate::ScanPage { entries: Vec::new(), next_start: None }));
    harness.advance_time(9 * SECOND);
    assert!(other_scan.try_recv().unwrap().is_err());
    assert!(same_scan.try_recv().is_err(), "the page has ended 9 s after the latest one");
    harness.advance_time(SECOND);
    assert!(same_scan.try_recv().unwrap().is_err());
}

#[test]
fn first_hedge_of_a_write_waits_for_its_upload() {
    let mut harness = Harness::new();
    let value = vec![0; 1 << 20].into();
    let operation =
        Operation::Put { value, condition: crate::Condition::Always, returns_previous: false };
    harness.submit(Request::Write(Command {
        key: "key".into(),
        request_id: Bytes::new(),
        operation,
    }));
    let (index, _) = harness.expect_attempt(Duration::ZERO);
    assert!(harness.advance_time(4 * SECOND).is_empty());
    assert_eq!(harness.expect_attempt(SECOND).0, 1 - index);
}

#[test]
fn expired_id_is_not_replaced_if_it_is_the_callers_or_an_attempt_can_have_an_effect() {
    let Reply::Write(applied) = RESULT else { unreachable!() };
    let expired = Reply::Write(WriteResult { status: WriteStatus::IdExpired, ..applied });
    for case in ["own ID", "unknown attempt", "hedged"] {
        let mut harness = Harness::new();
        let mut request = create_write();
        if case == "own ID" {
            request.assign_request_id(1_000);
        }
        harness.submit(request);
        let mut attempt = harness.expect_attempt(Duration::ZERO);
        if case == "unknown attempt" {
            harness.dispatcher.handle_failure(attempt.0, attempt.1.tag, Error::unknown("lost"));
        }
        if case != "own ID" {
            attempt = harness.expect_attempt(SECOND * u32::from(case == "hedged"));
        }
        harness.respond(&attempt, expired.clone());
        assert_eq!(harness.take_completion().outcome.unwrap(), expired, "{case}");
    }
}

/// An expected failure: the client cannot know that an expired call has had no effect.
#[test]
#[should_panic(expected = "the caller gets the expired ID")]
fn generated_id_that_has_expired_is_replaced() {
    let Reply::Write(applied) = RESULT else { unreachable!() };
    let mut harness = Harness::new();
    let answer =
        proto::GetDirectoryResponse { request_id_time_ms: Some(1_000), ..Default::default() };
    let sent_at = crate::request_clock::LocalTime::read_clocks();
    harness.dispatcher.connector.clock.record_reading(&answer, sent_at);
    harness.submit(create_write());
    let attempt = harness.expect_attempt(Duration::ZERO);
    let expired = Reply::Write(WriteResult { status: WriteStatus::IdExpired, ..applied });
    harness.respond(&attempt, expired.clone());
    assert_ne!(
        harness.take_completion().outcome.unwrap(),
        expired,
        "the caller gets the expired ID"
    );
}
