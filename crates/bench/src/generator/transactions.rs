//! Draws the operations of a transaction, and the ending of a hold.

use std::time::Duration;

use bytes::Bytes;
use epochkv_client::Request;
use epochkv_kv::{HoldAction, HoldLeg, HoldRequest, Operation, Transaction, TransactionOperation};
use rand::Rng;

use super::arrivals::Arrivals;
use super::holds::{HoldEnding, HoldStage, HoldState};
use super::session::Measurement;
use crate::{Hold, OperationKind};

pub(super) fn create_transaction(
    request_id: Bytes,
    operations: Vec<TransactionOperation>,
) -> Request {
    Request::Transaction(Transaction { request_id, operations, returns_values: false })
}

impl Arrivals<'_> {
    /// Returns the request of the next `arrival` of a stream with `transaction`, and its hold if it creates one.
    pub(super) fn take_transaction(
        &mut self,
        request_id: Bytes,
        arrival: Measurement,
    ) -> (Request, Option<Box<HoldState>>) {
        self.advance_time();
        let (stream, mut legs, mut operations) = (self.stream, Vec::new(), Vec::new());
        for (entry_index, entry) in stream.transaction.iter().flatten().enumerate() {
            let [min, max] = entry.count.unwrap_or([1, 1]);
            let mut key_indexes = smallvec::SmallVec::<[_; 4]>::new();
            for _ in 0..self.random.random_range(min..=max) {
                let key_index = self.samplers[entry_index].draw_key(&mut self.random, &key_indexes);
                key_indexes.push(key_index);
                let key = self.context.workload.keysets[key_index.keyset_index]
                    .format_key(key_index.index);
                match self
                    .draw_operation(entry.operation, entry.amount, key_index)
                    .unwrap_or(Operation::Get)
                {
                    Operation::Add { delta: delta @ ..0, .. } if stream.hold.is_some() => {
                        legs.push(HoldLeg { key, amount: delta.unsigned_abs() as u32 });
                    }
                    operation => {
                        // As for a single delete, an absent key is no failure.
                        let is_required = entry.operation != OperationKind::Delete;
                        operations.push(TransactionOperation { key, operation, is_required });
                    }
                }
            }
        }
        let Some(hold) = stream.hold else {
            return (create_transaction(request_id, operations), None);
        };
        let (key, ttl) = (self.draw_hold_key(&request_id), Duration::from_secs_f64(hold.ttl_s));
        let stage = HoldStage::Creating(self.draw_ending(hold, operations));
        let state =
            HoldState { key: key.clone(), hold_id: request_id.clone(), ttl, arrival, stage };
        let action = HoldAction::Create { legs, ttl_ms: (ttl.as_millis() as u64).max(1) };
        (Request::Hold(HoldRequest { key, request_id, action }), Some(state.into()))
    }

    /// Returns a new key that follows a random key of the workload, so that holds are spread over the ranges.
    fn draw_hold_key(&mut self, request_id: &[u8]) -> Bytes {
        let workload = &self.context.workload;
        let (keyset_index, index) =
            workload.locate_key(self.random.random_range(0..workload.get_key_count()));
        let suffix = format!("/hold/{:016x}", xxhash_rust::xxh3::xxh3_64(request_id));
        [&workload.keysets[keyset_index].format_key(index), suffix.as_bytes()].concat().into()
    }

    fn draw_ending(&mut self, hold: Hold, operations: Vec<TransactionOperation>) -> HoldEnding {
        let after =
            Duration::from_secs_f64(self.random.random_range(hold.after_s[0]..=hold.after_s[1]));
        match self.random.random::<f64>() {
            sample if sample < hold.confirm_fraction => HoldEnding::Confirm { after, operations },
            sample if sample < hold.confirm_fraction + hold.release_fraction => {
                HoldEnding::Release { after }
            }
            _ => HoldEnding::Abandon,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Workload;
    use crate::generator::{Context, WorkerSlot};

    const TEXT: &str = r#"
        name = "holds"
        keyset = [
          { name = "legs", prefix = "a", count = 3, kind = "counter" },
          { name = "records", prefix = "b", count = 99, kind = "record", value_bytes = [1, 9] },
        ]
        [[phase]]
        name = "only"
        duration_s = 1
        [[phase.stream]]
        rate = 1000
        transaction = [
          { keyset = "legs", operation = "reserve", count = [1, 3], zipf = 50, amount = [1, 4] },
          { keyset = "records", operation = "put" },
        ]
        hold = { ttl_s = 10, confirm_fraction = 0.6, release_fraction = 0.1, after_s = [1, 8] }"#;

    fn draw_requests(text: &str) -> Vec<(Request, Option<Box<HoldState>>)> {
        let context = Context::new(Workload::parse(text).unwrap(), vec!["west".into()], true);
        let mut arrivals =
            Arrivals::new(&context, &WorkerSlot { region_index: 0, index: 0, count: 1 }, 0, 0);
        let arrival = Measurement::new(0, 0, std::time::Instant::now(), 0.0);
        (0..2000)
            .map(|index| arrivals.take_transaction(index.to_string().into(), arrival))
            .collect()
    }

    #[test]
    fn a_transaction_has_distinct_keys_at_any_skew() {
        let mut sizes = BTreeSet::new();
        for drawn in draw_requests(&TEXT.replace("hold =", "# hold =")) {
            let (Request::Transaction(Transaction { operations, .. }), None) = drawn else {
                panic!("{drawn:?}")
            };
            let keys: BTreeSet<_> = operations.iter().map(|item| &item.key).collect();
            assert_eq!(keys.len(), operations.len());
            sizes.insert(keys.len());
        }
        assert!(sizes.into_iter().eq(2..=4));
    }

    #[test]
    fn holds_have_distinct_keys_and_end_in_the_given_fractions() {
        let (mut counts, mut keys) = ([0u32; 3], BTreeSet::new());
        for drawn in draw_requests(TEXT) {
            let (
                Request::Hold(HoldRequest {
                    key,
                    action: HoldAction::Create { legs, ttl_ms: 10_000 },
                    ..
                }),
                Some(state),
            ) = drawn
            else {
                panic!("{drawn:?}")
            };
            assert!(keys.insert(key) && legs.iter().all(|leg| (1..=4).contains(&leg.amount)));
            counts[match state.stage {
                HoldStage::Creating(HoldEnding::Confirm { operations, .. })
                    if operations.len() == 1 =>
                {
                    0
                }
                HoldStage::Creating(HoldEnding::Release { after })
                    if (1..8).contains(&after.as_secs()) =>
                {
                    1
                }
                HoldStage::Creating(HoldEnding::Abandon) => 2,
                stage => panic!("{stage:?}"),
            }] += 1;
        }
        let mut pairs = counts.iter().zip([1200, 200, 600]);
        assert!(pairs.all(|(count, expected)| count.abs_diff(expected) < 70), "{counts:?}");
    }

    #[test]
    fn errors_name_the_parameter_and_its_value() {
        for (valid, invalid, expected) in [
            ("[1, 3]", "[1, 4]", "transaction entry 0: count 4 exceeds the 3 distinct keys"),
            ("[1, 3]", "[0, 3]", "count [0, 3] must be positive and ascend"),
            ("[1, 3]", "[1, 128]", "operation_count 129 must be 1 to 128"),
            ("\"put\"", "\"cas\"", "operation Cas is not permitted"),
            ("\"put\"", "\"release\"", "Release does not apply to a keyset of kind Record"),
            ("\"reserve\"", "\"get\"", "hold requires a transaction with a reserve"),
            ("0.6", "0.95", "confirm_fraction 0.95 plus release_fraction 0.1 exceeds 1"),
            ("[1, 8]", "[8, 1]", "after_s [8, 1] must ascend"),
            ("rate = 1000", "rate = 1\nkeyset = \"legs\"", "transaction excludes keyset"),
        ] {
            let message = Workload::parse(&TEXT.replace(valid, invalid)).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
