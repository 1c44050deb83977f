//! Generates the history of a rush of bookings: a load, bookings or holds beside reads, one snapshot, and final reads.

use std::collections::VecDeque;

use epochkv_history_checker::{
    Action, Condition, History, Operation, Step, StepResult, TransactionStatus, Value,
};
use itertools::Itertools;
use rand::Rng;

use super::reference::{
    GET, Recorder, Store, create_add, create_put, create_step, evaluate_steps, execute_steps,
    is_failure,
};

const MAX_DELAY_US: u64 = 250_000;
const CONFIRMATION_DELAY_US: u64 = 2_000_000;
const TTL_US: u64 = 5_000_000;

#[derive(Clone, Copy)]
pub struct Workload {
    pub booking_count: usize,
    pub interval_us: u64,
    /// The popularity of a leg is inversely proportional to its rank.
    pub leg_count: usize,
    pub capacity: i64,
    pub hold_fraction: f64,
    pub lost_fraction: f64,
}

/// A defect of the store. It occurs once, at the first opportunity after a quarter of the bookings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Anomaly {
    MissingLeg,
    MissingRecord,
    DoubleExecution,
    AbortedWithEffect,
    RefusedWithEffect,
    Oversold,
    FalseSoldOut,
    EarlyExpiry,
    MissingExpiry,
    MissingReturn,
    DoubleReturn,
    ReturnAfterConfirmation,
    SplitSnapshot,
}

/// The time of a hold's creation, and its steps: the legs, and then the hold.
type Hold<'a> = (u64, Vec<Step<'a>>);

struct Generator<'a> {
    workload: Workload,
    legs: &'a [Vec<u8>],
    store: Store<'a>,
    recorder: Recorder,
    pending_anomaly: Option<Anomaly>,
    new_holds: VecDeque<Hold<'a>>,
    abandoned_holds: VecDeque<Hold<'a>>,
}

pub fn generate_bookings(workload: Workload, seed: u64, anomaly: Option<Anomaly>) -> History {
    let create_keys = |prefix, count| {
        (0..count).map(|index| format!("{prefix}/{index:08}").into_bytes()).collect_vec()
    };
    let (legs, records) = (
        create_keys("capacity", workload.leg_count),
        create_keys("booking", workload.booking_count),
    );
    let keys = || legs.iter().chain(&records).map(Vec::as_slice);
    let (recorder, (store, pending_anomaly, new_holds, abandoned_holds)) =
        (Recorder::new(seed, MAX_DELAY_US), Default::default());
    let mut generator = Generator {
        workload,
        legs: &legs,
        store,
        recorder,
        pending_anomaly,
        new_holds,
        abandoned_holds,
    };
    let load = legs.iter().map(|key| {
        create_step(key, create_put(Value::Integer(workload.capacity), Condition::Always))
    });
    generator.recorder.execute_in_isolation(&mut generator.store, load);
    for (index, record) in records.iter().enumerate() {
        if index == records.len() / 4 {
            generator.pending_anomaly = anomaly;
        }
        // An anomaly whose answer is lost may be invisible.
        generator.recorder.lost_fraction =
            generator.pending_anomaly.map_or(workload.lost_fraction, |_| 0.0);
        generator.advance_time();
        generator.execute_booking(record, index as u64);
        if index == records.len() / 4 {
            let omitted = generator.take_anomaly(Anomaly::SplitSnapshot).then(|| {
                let mut booked = records[..=index].iter().rev();
                let key = booked.find(|key| {
                    generator.store.get(&key[..]).is_some_and(|register| register.value.is_some())
                });
                generator.store.remove_entry(&key.unwrap()[..]).unwrap()
            });
            generator.recorder.record_snapshot(&generator.store, keys());
            generator.store.extend(omitted);
        }
    }
    while !generator.new_holds.is_empty() || !generator.abandoned_holds.is_empty() {
        generator.advance_time();
    }
    assert_eq!(generator.pending_anomaly, None, "seed {seed} has no opportunity for the anomaly");
    for keys in [&records, &legs] {
        generator.recorder.execute_in_isolation(
            &mut generator.store,
            keys.iter().map(|key| create_step(key, GET)),
        );
    }
    generator.recorder.history
}

impl<'a> Generator<'a> {
    fn take_anomaly(&mut self, anomaly: Anomaly) -> bool {
        self.pending_anomaly.take_if(|pending| *pending == anomaly).is_some()
    }

    fn draw_leg(&mut self) -> &'a [u8] {
        let rank = ((self.legs.len() + 1) as f64).powf(self.recorder.random.random());
        &self.legs[rank as usize - 1]
    }

    /// Ends the holds that are due, and reads one leg.
    fn advance_time(&mut self) {
        self.recorder.time_us += self.workload.interval_us;
        let now_us = self.recorder.time_us;
        while let Some(hold) =
            self.new_holds.pop_front_if(|hold| hold.0 + CONFIRMATION_DELAY_US <= now_us)
        {
            self.end_or_abandon_hold(hold);
        }
        while let Some((_, steps)) =
            self.abandoned_holds.pop_front_if(|hold| hold.0 + TTL_US <= now_us)
        {
            if !self.take_anomaly(Anomaly::MissingExpiry) {
                self.end_hold(&steps, Action::ReleaseHold);
            }
        }
        let steps = &mut [create_step(self.draw_leg(), GET)];
        let status = execute_steps(&mut self.store, steps);
        self.recorder.record_execution(steps, status, true);
    }

    fn execute_booking(&mut self, record: &'a [u8], booking_id: u64) {
        let legs = (0..self.recorder.random.random_range(1..=3))
            .map(|_| self.draw_leg())
            .unique()
            .collect_vec();
        let random = &mut self.recorder.random;
        let mut steps = legs
            .iter()
            .map(|leg| create_step(leg, create_add(-random.random_range(1..=4))))
            .collect_vec();
        let is_hold = random.random_bool(self.workload.hold_fraction);
        let hold = Action::CreateHold { hold_id: booking_id, ttl_us: TTL_US };
        steps.push(create_step(
            record,
            if is_hold { hold } else { create_put(Value::Hash(booking_id), Condition::Always) },
        ));
        let (mut status, mut changes) = evaluate_steps(&self.store, &mut steps);
        if !is_hold {
            status = self.inject_anomaly(&mut steps, status, &mut changes);
        }
        if status != TransactionStatus::Aborted {
            self.store.extend(changes);
            self.new_holds.extend(is_hold.then(|| (self.recorder.time_us, steps.clone())));
        }
        self.recorder.record_execution(&steps, status, false);
    }

    /// Applies the pending anomaly to a booking, if it fits. Returns the status that the client gets.
    fn inject_anomaly(
        &mut self,
        steps: &mut [Step<'a>],
        mut status: TransactionStatus,
        changes: &mut Store<'a>,
    ) -> TransactionStatus {
        use TransactionStatus::{Aborted, Applied, Refused};
        match (self.pending_anomaly, status) {
            (Some(Anomaly::MissingLeg), Applied) => _ = changes.remove(steps[0].key),
            (Some(Anomaly::MissingRecord), Applied) => {
                _ = changes.remove(steps[steps.len() - 1].key)
            }
            (Some(Anomaly::DoubleExecution), Applied) => {
                changes.extend(evaluate_steps(changes, &mut steps.to_vec()).1)
            }
            (Some(Anomaly::AbortedWithEffect), Aborted) => self.store.extend(changes.drain()),
            (Some(Anomaly::RefusedWithEffect), Applied) => status = Refused,
            (Some(Anomaly::Oversold), Aborted) => {
                for step in steps.iter_mut().filter(|step| is_failure(step.result)) {
                    let Action::Plain(Operation::Add { delta, max, if_present, .. }) = step.action
                    else {
                        unreachable!("only adds fail")
                    };
                    let unbounded = create_step(
                        step.key,
                        Action::Plain(Operation::Add { delta, min: None, max, if_present }),
                    );
                    changes.extend(evaluate_steps(&self.store, &mut [unbounded]).1);
                    step.result = StepResult::Succeeded;
                }
                status = Applied;
            }
            (Some(Anomaly::FalseSoldOut), Applied) if matches!(changes[steps[0].key].value, Some(Value::Integer(value)) if value > self.workload.capacity / 2) =>
            {
                (steps[0].result, status) = (StepResult::Failed, Aborted);
            }
            _ => return status,
        }
        self.pending_anomaly = None;
        status
    }

    fn end_or_abandon_hold(&mut self, hold: Hold<'a>) {
        let create_action = match self.recorder.random.random_range(0..10) {
            0..6 => Action::ConfirmHold,
            6 => Action::ReleaseHold,
            _ if self.take_anomaly(Anomaly::EarlyExpiry) => {
                self.end_hold(&hold.1, Action::ReleaseHold);
                return;
            }
            _ => return self.abandoned_holds.push_back(hold),
        };
        let step = self.end_hold(&hold.1, create_action);
        self.recorder.record_execution(&[step], TransactionStatus::Applied, false);
    }

    /// Executes the confirmation or release of the hold that `creation` has created, and returns its step.
    fn end_hold(&mut self, creation: &[Step<'a>], create_action: fn(u64) -> Action) -> Step<'a> {
        let [ref legs @ .., Step { key, action: Action::CreateHold { hold_id, .. }, .. }] =
            *creation
        else {
            unreachable!("the last step creates the hold")
        };
        let action = create_action(hold_id);
        let return_count = match action {
            Action::ConfirmHold(_) => self.take_anomaly(Anomaly::ReturnAfterConfirmation).into(),
            _ if self.take_anomaly(Anomaly::MissingReturn) => 0,
            _ if self.take_anomaly(Anomaly::DoubleReturn) => 2,
            _ => 1,
        };
        for leg in std::iter::repeat_n(legs, return_count).flatten() {
            let Action::Plain(Operation::Add { delta, .. }) = leg.action else {
                unreachable!("a leg has an add")
            };
            execute_steps(&mut self.store, &mut [create_step(leg.key, create_add(-delta))]);
        }
        let mut steps = [create_step(key, action)];
        assert_eq!(execute_steps(&mut self.store, &mut steps), TransactionStatus::Applied);
        steps[0]
    }
}
