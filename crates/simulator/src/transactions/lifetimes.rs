//! The clients of holds and of keys with a deadline.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use epochkv_kv::{
    Command, Condition, Expiry, ExpiryCondition, HoldAction, HoldLeg, HoldRequest,
    LifetimeOperation, Operation, Transaction, WriteStatus,
};
use epochkv_node::{Request, Response};

use super::workload::{create_addition, require_operation};
use crate::clients::ClientEvent;
use crate::simulation::{Event, Simulation};

const TTL_MS: RangeInclusive<u64> = 100..=3_000;

/// By hold ID, the status that names the first known ending.
#[derive(Default)]
pub(super) struct HoldEndings(BTreeMap<Bytes, WriteStatus>);

impl HoldEndings {
    /// Checks that the winner and all losers among confirmation, release and expiry agree on the ending.
    pub fn record_response(
        &mut self,
        request: &Request,
        response: &Response,
    ) -> Result<(), String> {
        let (Request::Hold(hold, _), Response::Hold(result)) = (request, response) else {
            return Ok(());
        };
        let (hold_id, own_ending) = match &hold.action {
            HoldAction::Confirm { hold_id } => (hold_id, Some(WriteStatus::HoldConfirmed)),
            HoldAction::Release { hold_id } => (hold_id, Some(WriteStatus::HoldReleased)),
            HoldAction::Extend { hold_id, .. } => (hold_id, None),
            HoldAction::Create { .. } | HoldAction::Show => return Ok(()),
        };
        let ending = match result.status {
            WriteStatus::Applied => own_ending,
            WriteStatus::HoldConfirmed | WriteStatus::HoldReleased | WriteStatus::HoldExpired => {
                Some(result.status)
            }
            _ => None,
        };
        match ending.map(|ending| (*self.0.entry(hold_id.clone()).or_insert(ending), ending)) {
            Some((first, ending)) if first != ending => {
                Err(format!("{request:?} gets {result:?}, and an earlier answer showed {first:?}"))
            }
            _ => Ok(()),
        }
    }
}

impl Simulation {
    /// Returns the creation of a hold, and schedules what its clients do next. Sometimes returns another request on its key.
    pub(super) fn draw_hold(&mut self, request_id: Bytes) -> Request {
        let key = self.random.choose_item(&self.clients.workload.transaction_keys.holds);
        if self.random.draw_bool(0.1) {
            return Request::Hold(
                Box::new(HoldRequest { key, request_id, action: HoldAction::Show }),
                None,
            );
        }
        if self.random.draw_bool(0.1) {
            let operation = Operation::Delete { condition: Condition::Always };
            let mut operations = self.draw_leg_operations(1);
            operations.push(require_operation(&key, operation));
            return Request::Transaction(Transaction {
                request_id,
                operations,
                returns_values: true,
            });
        }
        let (ttl_ms, amount) = (self.random.draw_log_uniform(TTL_MS), self.random.draw_index(1..4));
        for _ in 0..self.random.draw_index(0..3) {
            let change = self.draw_hold_change(&key, request_id.clone());
            let delay_us = self.random.draw_uniform(0..=1_000 * ttl_ms + 1_000_000);
            self.queue.schedule_event(delay_us, Event::Client(ClientEvent::Send(change)));
        }
        let create_leg = |key| HoldLeg { key, amount: amount as u32 };
        let legs = self.draw_legs(3).into_iter().map(create_leg).collect();
        Request::Hold(
            Box::new(HoldRequest { key, request_id, action: HoldAction::Create { legs, ttl_ms } }),
            None,
        )
    }

    fn draw_hold_change(&mut self, key: &Bytes, hold_id: Bytes) -> Request {
        let request_id = self.clients.workload.create_permanent_id();
        let action = match self.random.draw_index(0..5) {
            0 => HoldAction::Confirm { hold_id },
            1 => HoldAction::Extend { hold_id, ttl_ms: self.random.draw_log_uniform(TTL_MS) },
            2 | 3 => HoldAction::Release { hold_id },
            _ => {
                let confirmation = LifetimeOperation::ConfirmHold { hold_id }.into();
                let operations = vec![require_operation(key, confirmation), self.draw_record_put()];
                let returns_values = false;
                return Request::Transaction(Transaction {
                    request_id,
                    operations,
                    returns_values,
                });
            }
        };
        Request::Hold(Box::new(HoldRequest { key: key.clone(), request_id, action }), None)
    }

    /// Returns a write that sets, keeps or removes a deadline, alone or in a booking.
    pub(super) fn draw_expiring_write(&mut self, request_id: Bytes) -> Request {
        let expiry = match self.random.draw_index(0..6) {
            0 => Expiry::Never,
            _ => Expiry::from_ttl_ms(self.random.draw_log_uniform(TTL_MS)),
        };
        let value = Bytes::from(self.random.draw_uniform(1..=60).to_string());
        let operation = match self.random.draw_bool(0.6) {
            true => LifetimeOperation::Put {
                value,
                condition: self.random.choose_item(&[Condition::Always, Condition::Absent]),
                returns_previous: self.random.draw_bool(0.2),
                expiry: self.random.choose_item(&[expiry, expiry, expiry, Expiry::Keep]),
            },
            false => {
                let condition = ExpiryCondition::Always;
                LifetimeOperation::SetExpiry { expiry, condition, returns_previous: false }
            }
        };
        let workload = &self.clients.workload;
        let (legs, records) = (&workload.transaction_keys.legs, &workload.transaction_keys.records);
        let keys =
            self.random.choose_item(&[&workload.keys, &workload.keys, records, records, legs]);
        let (key, operation) = (self.random.choose_item(keys), operation.into());
        if self.random.draw_bool(0.5) {
            return Request::Write(Command { key, request_id, operation });
        }
        let leg = require_operation(&self.random.choose_item(legs), create_addition(-1));
        let operations = vec![require_operation(&key, operation), leg];
        Request::Transaction(Transaction { request_id, operations, returns_values: false })
    }

    /// Returns whether the clocks permit any promise about the time of an expiry.
    pub(super) fn has_reliable_clocks(&self) -> bool {
        self.faults.wrong_clocks.len() <= self.get_minority_size()
    }

    /// Returns the simulated time for which a key with `ttl_us` must stay.
    pub(super) fn get_min_lifetime_us(&self, ttl_us: u64) -> u64 {
        // The downtime of a whole cluster is not simulated.
        if !self.has_reliable_clocks() || self.machines[0].clock.has_skipped_time() {
            return 0;
        }
        let fast_clock_us = ttl_us * 1_000_000 / (1_000_000 + self.scenario.max_drift_ppm);
        let wall_error_us = 1_000 * self.scenario.max_skew_ms;
        // The node that sets the deadline may be behind, and the one that expires it ahead.
        fast_clock_us.min(ttl_us.saturating_sub(2 * wall_error_us))
    }
}
