//! An operator who removes request IDs while clients book, and whose steps arrive again much later.
//!
//! The retry of a removed ID is refused or answered as expired, although it had a result. So the bookings have a key and checks of their own.

use bytes::Bytes;
use epochkv_consensus::KeyInterval;
use epochkv_kv::{
    Command, IdExemptions, IdSelection, Operation, RemovalStep, WriteResult, WriteStatus,
    format_request_id_with_lifetime, is_permanent_id,
};
use epochkv_node::{Request, Response};

use super::REMOVAL_KEY;
use crate::simulation::Simulation;

const INCREMENT: Operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
const LONG_LIFETIME_S: u32 = 86_400;
/// How much earlier than the true time a record's stamp may be: the skew of the clocks, and the delay of their readings.
const MAX_STAMP_ERROR_S: u32 = 3;

#[derive(Debug)]
struct Booking {
    request_id: Bytes,
    sent_us: u64,
    sent_wall_s: u32,
    result: Option<WriteResult>,
}

/// A removal whose second step has been sent.
#[derive(Debug)]
struct Removal {
    cutoff_s: u32,
    sent_us: u64,
}

#[derive(Debug)]
enum Call {
    /// An attempt or a resolve of the booking with this index, and whether that had a result when it was sent.
    Booking {
        index: usize,
        is_repetition: bool,
    },
    StampFloor {
        cutoff_s: u32,
    },
}

#[derive(Debug, Default)]
pub(super) struct LateRemovals {
    bookings: Vec<Booking>,
    removals: Vec<Removal>,
    /// The cutoff of the removal that waits for its stamp floor.
    next_cutoff_s: Option<u32>,
    /// By call ID.
    calls: Vec<(u64, Call)>,
}

fn create_write(request_id: Bytes, operation: Operation) -> Request {
    Request::Write(Command { key: Bytes::from_static(REMOVAL_KEY), request_id, operation })
}

fn create_step(step: RemovalStep) -> Request {
    create_write("removal".into(), Operation::Removal(Box::new(step)))
}

impl Simulation {
    /// Checks the answers that have arrived, and sends one further request.
    pub(super) fn advance_late_removals(&mut self) -> Result<(), String> {
        for (call_id, call) in std::mem::take(&mut self.faults.late_removals.calls) {
            match (self.clients.take_response(call_id), call) {
                (None, call) => self.faults.late_removals.calls.push((call_id, call)),
                (Some(Response::Write(result)), Call::Booking { index, is_repetition }) => {
                    self.check_booking(index, is_repetition, result)?
                }
                (Some(Response::Write(result)), Call::StampFloor { cutoff_s })
                    if result.status == WriteStatus::Applied =>
                {
                    self.remove_records(cutoff_s)
                }
                (Some(_), _) => {}
            }
        }
        let booking_count = self.faults.late_removals.bookings.len();
        let (request, call) = match self.random.draw_index(0..4) {
            0 => self.draw_stamp_floor(),
            1 | 2 if booking_count > 0 => self.draw_repetition(booking_count),
            _ => self.draw_booking(),
        };
        let call_id = self.send_awaited_request(request);
        self.faults.late_removals.calls.extend(call_id.map(|call_id| (call_id, call)));
        Ok(())
    }

    fn draw_stamp_floor(&mut self) -> (Request, Call) {
        // A cutoff in the future selects every ID after clocks that were ahead.
        let offset_s = self.random.choose_item(&[-8, -5, -4, -4, 1, 1, 3_600]);
        let new_cutoff_s = (self.get_wall_ms() as i64 / 1000 + offset_s) as u32;
        let cutoff_s = *self.faults.late_removals.next_cutoff_s.get_or_insert(new_cutoff_s);
        (create_step(RemovalStep::RaiseStampFloor(cutoff_s)), Call::StampFloor { cutoff_s })
    }

    fn remove_records(&mut self, cutoff_s: u32) {
        let (sent_us, now_s) = (self.get_time_us(), (self.get_wall_ms() / 1000) as u32);
        let state = &mut self.faults.late_removals;
        if state.next_cutoff_s.take_if(|next_s| *next_s == cutoff_s).is_none() {
            return;
        }
        let selection = IdSelection {
            keys: KeyInterval::from_prefix(REMOVAL_KEY),
            stamped_before_s: cutoff_s,
            created_before_s: cutoff_s.min(now_s + 1),
        };
        let exemptions = IdExemptions {
            keeps_cancellations: cutoff_s.is_multiple_of(2),
            permanent_from_s: Some(cutoff_s),
            time_s: Some(now_s),
        };
        let step = self.create_removal_step(selection, exemptions);
        self.faults.late_removals.removals.push(Removal { cutoff_s, sent_us });
        let removal = create_step(step);
        self.send_to_any_node(removal.clone());
        self.schedule_late_duplicates(&removal);
        self.schedule_late_duplicates(&create_step(RemovalStep::RaiseStampFloor(cutoff_s)));
    }

    fn draw_booking(&mut self) -> (Request, Call) {
        let (sent_us, wall_ms) = (self.get_time_us(), self.get_wall_ms());
        let request_id = match self.random.draw_bool(0.7) {
            true => self.clients.workload.create_permanent_id(),
            false => format_request_id_with_lifetime(
                wall_ms,
                self.random.draw_bits().into(),
                LONG_LIFETIME_S,
            ),
        };
        let request = create_write(request_id.clone(), INCREMENT);
        let bookings = &mut self.faults.late_removals.bookings;
        bookings.push(Booking {
            request_id,
            sent_us,
            sent_wall_s: (wall_ms / 1000) as u32,
            result: None,
        });
        (request, Call::Booking { index: bookings.len() - 1, is_repetition: false })
    }

    fn draw_repetition(&mut self, booking_count: usize) -> (Request, Call) {
        let index = booking_count - self.random.draw_log_uniform(1..=booking_count as u64) as usize;
        let booking = &self.faults.late_removals.bookings[index];
        let is_repetition = booking.result.is_some();
        let operation = match is_repetition && self.random.draw_bool(0.5) {
            true => Operation::Resolve,
            false => INCREMENT,
        };
        (
            create_write(booking.request_id.clone(), operation),
            Call::Booking { index, is_repetition },
        )
    }

    fn check_booking(
        &mut self,
        index: usize,
        is_repetition: bool,
        result: WriteResult,
    ) -> Result<(), String> {
        let has_right_time = self.faults.wrong_clocks.len() <= self.get_minority_size();
        let LateRemovals { bookings, removals, .. } = &mut self.faults.late_removals;
        let booking = &mut bookings[index];
        let is_expired = result.status == WriteStatus::IdExpired;
        let Some(first) = booking.result.as_ref().filter(|_| is_repetition) else {
            booking.result = booking.result.take().or((!is_expired).then_some(result));
            return Ok(());
        };
        let is_younger = |removal: &Removal| {
            has_right_time && booking.sent_wall_s >= removal.cutoff_s + MAX_STAMP_ERROR_S
        };
        let may_be_removed = removals
            .iter()
            .any(|removal| booking.sent_us < removal.sent_us && !is_younger(removal));
        let is_permanent = is_permanent_id(&booking.request_id);
        let is_valid = match result.status {
            _ if result == *first => true,
            WriteStatus::IdExpired => may_be_removed || (!is_permanent && !has_right_time),
            _ => false,
        };
        if !is_valid {
            return Err(format!("{booking:?} now gives {result:?}, after {removals:?}"));
        }
        self.counters.add_count("sim_removed_id_repeated", (result != *first).into());
        Ok(())
    }
}
