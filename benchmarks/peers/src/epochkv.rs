//! Batches of submissions through the Rust client, at each region's nodes.
use crate::*;
use epochkv_client::{
    Client, ClientOptions, Command, Condition, Operation, Reply, Request, Scan, Transaction,
    TransactionOperation, TransactionStatus, WriteStatus,
};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

/// `count_records` scans the records of this many milliseconds in one request stream.
const SCAN_INTERVAL_MS: i64 = 200;
const SCAN_CONCURRENCY: usize = 16;

pub struct Store {
    pub clients: Vec<Client>,
    keys: Vec<Bytes>,
    record: Bytes,
    connected_at_ms: i64,
}

/// Returns false if a leg is sold out.
pub fn parse_reply(reply: Reply) -> Result<bool> {
    match reply {
        Reply::Write(result) => Ok(result.status == WriteStatus::Applied),
        Reply::Transaction(result) if result.status == TransactionStatus::Applied => Ok(true),
        Reply::Transaction(result) if result.status == TransactionStatus::Aborted => Ok(false),
        reply => bail!("unexpected reply {reply:?}"),
    }
}

impl Store {
    /// `endpoints` has one address per region.
    pub async fn connect_members(endpoints: &[String]) -> Result<Self> {
        let connect_client =
            |endpoint| Client::connect(ClientOptions::new([String::clone(endpoint)]));
        Ok(Self {
            clients: try_join_all(endpoints.iter().map(connect_client)).await?,
            keys: (0..KEY_COUNT).map(|index| format_key(index).into()).collect(),
            record: "x".repeat(RECORD_BYTES).into(),
            connected_at_ms: get_unix_ms(),
        })
    }

    pub fn build_request(&self, booking: &Booking) -> Request {
        let reserve =
            Operation::Add { delta: -booking.amount, min: Some(0), max: None, if_present: true };
        let mut keys = booking.legs.iter().map(|leg| self.keys[*leg as usize].clone());
        if !booking.has_record {
            let key = keys.next().expect("a booking has a leg");
            return Request::Write(Command {
                key,
                request_id: Default::default(),
                operation: reserve,
            });
        }
        let put = Operation::Put {
            value: self.record.clone(),
            condition: Condition::Always,
            returns_previous: false,
        };
        let operations = keys
            .map(|key| (key, reserve.clone()))
            .chain([(format_record_key(booking.id).into(), put)])
            .map(|(key, operation)| TransactionOperation { key, operation, is_required: true })
            .collect();
        Request::Transaction(Transaction {
            request_id: Default::default(),
            operations,
            returns_values: false,
        })
    }

    pub async fn read_counter(&self, region: usize, key_index: usize) -> Result<i64> {
        let value = self.clients[region].get(self.keys[key_index].clone()).await?.value;
        Ok(std::str::from_utf8(&value.unwrap_or_default())?.parse()?)
    }

    /// Counts only the records that were created since `connect_members`.
    pub async fn count_records(&self) -> Result<i64> {
        let count_interval = |start_ms: i64| {
            let format_bound =
                |time_ms: i64| Bytes::from(format_record_key(time_ms << SEQUENCE_BITS));
            let end = Some(format_bound(start_ms + SCAN_INTERVAL_MS));
            let scan = Scan { start: format_bound(start_ms), end, limit: 0, omits_values: true };
            self.clients[1].scan_all(scan).try_fold(0, async |count, _| Ok(count + 1))
        };
        let starts_ms = (self.connected_at_ms..=get_unix_ms()).step_by(SCAN_INTERVAL_MS as usize);
        let counts: Vec<i64> = stream::iter(starts_ms)
            .map(count_interval)
            .buffer_unordered(SCAN_CONCURRENCY)
            .try_collect()
            .await?;
        Ok(counts.iter().sum())
    }

    pub async fn create_counters(&self) -> Result<()> {
        let put_counter = |index: usize| {
            self.clients[index % REGION_COUNT]
                .put(format_key(index), get_initial_value(index).to_string())
        };
        try_join_all((0..KEY_COUNT).map(put_counter).map(IntoFuture::into_future)).await?;
        Ok(())
    }
}
