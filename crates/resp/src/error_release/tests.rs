//! Runs the rules on random schedules, with a simulated clock, client and node.

use std::collections::VecDeque;

use bytes::BytesMut;
use epochkv_kv::{WriteResult, WriteStatus};
use epochkv_node::{Refusal, Response};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::super::reply::Version;
use super::super::task::Task;
use super::super::writes::WriteCommand;
use super::*;

const STEP_MS: u64 = 10;
/// The time until which the node refuses requests, and the client sends new writes on the checked keys.
const OUTAGE_END_MS: u64 = 12_000;
const CHECKED_KEY_COUNT: u64 = 3;
const APPLIED: Response = Response::Write(WriteResult {
    status: WriteStatus::Applied,
    version: 1,
    was_present: false,
    counter: None,
    previous_value: None,
});

/// A key, and the index of a write among those on that key.
type Write = (u64, u64);

fn create_task((key, index): Write) -> Task {
    let (operation, format) = WriteCommand::Set.parse(&["value".into()]).unwrap();
    let request_id = Some(index.to_string().into());
    Task::Write { key: key.to_string().into(), request_id, operation, format }
}

/// Runs a client that repeats each write on a checked key when it reads its error. Other keys get one write each.
/// Returns once all writes on the checked keys have succeeded in their order.
fn run_schedule(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let other_probability = [0.0, 0.1, 1.0][random.random_range(0..3)];
    let idle_probability = [0.02, 0.5, 1.0][random.random_range(0..3)];
    let max_latency_ms = [50, 4_000][random.random_range(0..2)];
    let (mut pipeline, mut release) = (Pipeline::default(), ErrorRelease::default());
    let (cursors, start) = (CursorTable::new(), Instant::now());
    let (mut repetitions, mut unanswered) = (VecDeque::<Write>::new(), VecDeque::<Write>::new());
    let mut sent_counts = [0; CHECKED_KEY_COUNT as usize];
    let mut applied_counts = sent_counts;
    let mut responses = Vec::new();
    for time_ms in (0..60_000).step_by(STEP_MS as usize) {
        let is_outage = time_ms < OUTAGE_END_MS;
        if !is_outage && applied_counts == sent_counts {
            return;
        }
        // Repetitions arrive one per step, so the input can be empty between two of them.
        let checked_write = repetitions.pop_front().or_else(|| {
            (is_outage && random.random_bool(0.01)).then(|| {
                let key = random.random_range(0..CHECKED_KEY_COUNT);
                sent_counts[key as usize] += 1;
                (key, sent_counts[key as usize])
            })
        });
        let other_write =
            random.random_bool(other_probability).then_some((CHECKED_KEY_COUNT + time_ms, 0));
        for write in checked_write.into_iter().chain(other_write) {
            pipeline.push_task(create_task(write), Version::Resp2);
            unanswered.push_back(write);
            release.record_input();
        }
        for (_, tag) in responses.extract_if(.., |&mut (due_ms, _)| due_ms <= time_ms) {
            let is_refused = is_outage && random.random_bool(0.5);
            let response =
                if is_refused { Response::Refused(Refusal::Unavailable) } else { APPLIED };
            pipeline.handle_response(tag, response, &cursors, usize::MAX, 0);
        }
        let is_idle = random.random_bool(idle_probability);
        let input = if is_idle { InputState::Idle } else { InputState::Busy };
        let (now, mut output) = (start + Duration::from_millis(time_ms), BytesMut::new());
        for pass_count in 0.. {
            assert!(pass_count < 10, "seed {seed}: the rules do not terminate at {time_ms} ms");
            pipeline.encode_replies(&mut output, usize::MAX);
            if release.apply_rules(&mut pipeline, input, &cursors, now) != Outcome::Changed {
                break;
            }
        }
        for (tag, _) in pipeline.take_requests(0) {
            let latency_ms = random.random_range(0..if is_outage { max_latency_ms } else { 50 });
            responses.push((time_ms + latency_ms, tag));
        }
        for reply in str::from_utf8(&output).unwrap().lines() {
            let (key, index) = unanswered.pop_front().unwrap();
            let Some(applied_count) = applied_counts.get_mut(key as usize) else { continue };
            if reply == "+OK" {
                *applied_count += 1;
                assert_eq!(index, *applied_count, "seed {seed}: key {key} at {time_ms} ms");
            } else {
                repetitions.push_back((key, index));
            }
        }
    }
    panic!("seed {seed}: {applied_counts:?} of {sent_counts:?} writes have succeeded");
}

#[test]
fn repeated_writes_succeed_in_their_order_on_random_schedules() {
    (0..1_000).for_each(run_schedule);
}

#[test]
fn key_in_use_is_released_although_the_input_is_never_empty() {
    for input in [InputState::Busy, InputState::Reserved, InputState::Full] {
        let (mut pipeline, mut release) = (Pipeline::default(), ErrorRelease::default());
        let (cursors, start) = (CursorTable::new(), Instant::now());
        pipeline.push_task(create_task((0, 0)), Version::Resp2);
        assert_eq!(pipeline.take_requests(0).len(), 1);
        pipeline.handle_response(0, Response::Unknown, &cursors, usize::MAX, 0);
        let admitted_at_ms = (0..60_000).step_by(STEP_MS as usize).find(|&time_ms| {
            let now = start + Duration::from_millis(time_ms);
            while release.apply_rules(&mut pipeline, input, &cursors, now) == Outcome::Changed {
                pipeline.encode_replies(&mut BytesMut::new(), usize::MAX);
            }
            pipeline.push_task(create_task((0, 0)), Version::Resp2);
            !pipeline.take_requests(0).is_empty()
        });
        assert!(matches!(admitted_at_ms, Some(10_000..=11_100)), "{input:?}: {admitted_at_ms:?}");
    }
}
