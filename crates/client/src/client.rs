//! The data client.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use epochkv_api::KeyInterval;
use epochkv_kv::{
    Command, Condition, Deadline, Expiry, ExpiryCondition, Hold, HoldAction, HoldLeg, HoldRequest,
    HoldResult, LifetimeOperation, Operation, OperationResult, ReadResult, Scan, ScanEntry,
    ScanPage, Transaction, WriteResult,
};
use futures::Stream;
use tokio::sync::{mpsc, oneshot};

use crate::scan::ScanProgress;
use crate::{
    ClientOptions, Completion, CompletionSink, Error, Refusal, RefusalReason, Reply, Request,
    Submission,
    builders::{
        HoldBuilder, RequestBuilder, TransactionBuilder, WriteBuilder, convert_to_ms,
        create_reservation,
    },
    dispatcher::{Dispatcher, Input, Recipient},
    request_clock::RequestClock,
    watch::WatchConnections,
};

/// Reads and writes keys.
///
/// Requests go to the key's replica in the client's region, in batches. An attempt that is refused,
/// unknown or unanswered is repeated through other nodes with the same request ID, so a write takes
/// effect at most once. Concurrent requests execute in any order. Clones share the connections.
#[derive(Clone)]
pub struct Client {
    /// Bounded by `max_in_flight`.
    inputs: mpsc::UnboundedSender<Input>,
    in_flight_count: Arc<AtomicUsize>,
    max_in_flight: usize,
    clock: RequestClock,
    watch_connections: Arc<WatchConnections>,
}

impl Client {
    /// Fetches the directory from an endpoint, and starts the client's tasks on the current runtime.
    pub async fn connect(options: ClientOptions) -> Result<Self, Error> {
        let (inputs, receiver) = mpsc::unbounded_channel();
        let max_in_flight = options.max_in_flight;
        let in_flight_count = Arc::<AtomicUsize>::default();
        let dispatcher = Dispatcher::connect(options, in_flight_count.clone()).await?;
        let clock = dispatcher.get_clock();
        let watch_connections = Arc::new(WatchConnections::new(dispatcher.get_connector()));
        tokio::spawn(dispatcher.run(receiver));
        Ok(Self { inputs, in_flight_count, max_in_flight, clock, watch_connections })
    }

    pub(crate) fn get_watch_connections(&self) -> &WatchConnections {
        &self.watch_connections
    }

    /// Returns the addresses that a watch tries, in order.
    pub(crate) async fn list_watch_addresses(&self) -> Result<Vec<String>, Refusal> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.inputs.send(Input::WatchAddresses(sender));
        receiver.await.map_err(|_| Refusal::invalid("the client's runtime has stopped"))
    }

    /// Returns a new request ID, which the cluster remembers for at least `lifetime_s` seconds. It has the cluster's time, so it is
    /// accepted whatever this machine's clock says. The lifetime is no deadline: only [`Self::resolve`] stops a write in flight.
    pub fn create_request_id(&self, lifetime_s: u32) -> Bytes {
        let (time_ms, lifetime_s) = self.clock.plan_request_id(lifetime_s);
        epochkv_kv::format_request_id_with_lifetime(time_ms, rand::random(), lifetime_s)
    }

    /// Reads `key`.
    pub async fn get(&self, key: impl Into<Bytes>) -> Result<ReadResult, Error> {
        match self.execute(Request::Get(key.into())).await? {
            Reply::Get(result) => Ok(result),
            _ => unreachable!("the dispatcher checks the reply's variant"),
        }
    }

    /// Stores `value`.
    pub fn put(&self, key: impl Into<Bytes>, value: impl Into<Bytes>) -> WriteBuilder<'_> {
        self.put_if(key, value, Condition::Always)
    }

    /// Stores `value` if `condition` holds.
    pub fn put_if(
        &self,
        key: impl Into<Bytes>,
        value: impl Into<Bytes>,
        condition: Condition,
    ) -> WriteBuilder<'_> {
        self.write(key, Operation::Put { value: value.into(), condition, returns_previous: false })
    }

    /// Removes the value.
    pub fn delete(&self, key: impl Into<Bytes>) -> WriteBuilder<'_> {
        self.delete_if(key, Condition::Always)
    }

    /// Removes the value if `condition` holds.
    pub fn delete_if(&self, key: impl Into<Bytes>, condition: Condition) -> WriteBuilder<'_> {
        self.write(key, Operation::Delete { condition })
    }

    /// Adds `delta` to a counter. An absent key counts as 0. [`Client::write`] takes bounds.
    pub fn add(&self, key: impl Into<Bytes>, delta: i64) -> WriteBuilder<'_> {
        self.write(key, Operation::Add { delta, min: None, max: None, if_present: false })
    }

    /// Subtracts `amount` from a counter. The status is `NotFound` if the key is absent, and
    /// `OutOfBounds` if less than `amount` remains.
    pub fn reserve(&self, key: impl Into<Bytes>, amount: u32) -> WriteBuilder<'_> {
        self.write(key, create_reservation(amount))
    }

    /// Makes a present key expire after `ttl`, or never. [`ReadResult::lifetime`] has the time that remains.
    pub fn set_ttl(&self, key: impl Into<Bytes>, ttl: Option<Duration>) -> WriteBuilder<'_> {
        let expiry = ttl.map_or(Expiry::Never, |ttl| Expiry::from_ttl_ms(convert_to_ms(ttl)));
        let (condition, returns_previous) = (ExpiryCondition::Always, false);
        self.write(key, LifetimeOperation::SetExpiry { expiry, condition, returns_previous }.into())
    }

    /// Stores `value`, and deletes it after `ttl`. [`Self::write`] takes a [`LifetimeOperation::Put`] with a condition.
    pub fn put_expiring(
        &self,
        key: impl Into<Bytes>,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> WriteBuilder<'_> {
        let (value, expiry) = (value.into(), Expiry::from_ttl_ms(convert_to_ms(ttl)));
        let (condition, returns_previous) = (Condition::Always, false);
        self.write(
            key,
            LifetimeOperation::Put { value, condition, returns_previous, expiry }.into(),
        )
    }

    /// Starts a transaction without operations. The builder adds them.
    pub fn transact(&self) -> TransactionBuilder<'_> {
        let transaction =
            Transaction { request_id: Bytes::new(), operations: Vec::new(), returns_values: false };
        RequestBuilder::new(self, transaction)
    }

    /// Subtracts each amount from its counter, or none of them.
    pub fn reserve_all<K: Into<Bytes>>(
        &self,
        legs: impl IntoIterator<Item = (K, u32)>,
    ) -> TransactionBuilder<'_> {
        legs.into_iter()
            .fold(self.transact(), |builder, (key, amount)| builder.reserve(key, amount))
    }

    /// Reads up to 128 keys, and sees each transaction on all of them or on none. The results have no deadlines,
    /// and do not show that a key is a hold.
    pub async fn get_many<K: Into<Bytes>>(
        &self,
        keys: impl IntoIterator<Item = K>,
    ) -> Result<Vec<ReadResult>, Error> {
        let result = keys.into_iter().fold(self.transact(), TransactionBuilder::get).await?;
        let convert = |result| match result {
            OperationResult::Exact(exact) => {
                Ok(ReadResult::new(exact.previous_value, exact.version))
            }
            _ => Err(Refusal::new(RefusalReason::Unavailable, "the reply has no value").into()),
        };
        result.operations.into_iter().map(convert).collect()
    }

    /// Takes each amount from its counter, or none of them, and returns them after `ttl` unless the hold is confirmed.
    /// `hold_id` is the request ID, such as one from [`Self::create_request_id`].
    pub async fn create_hold<K: Into<Bytes>>(
        &self,
        key: impl Into<Bytes>,
        hold_id: impl Into<Bytes>,
        legs: impl IntoIterator<Item = (K, u32)>,
        ttl: Duration,
    ) -> Result<HoldResult, Error> {
        let legs =
            legs.into_iter().map(|(key, amount)| HoldLeg { key: key.into(), amount }).collect();
        let action = HoldAction::Create { legs, ttl_ms: convert_to_ms(ttl) };
        self.start_hold_request(key, action).with_request_id(hold_id).await
    }

    /// Ends a hold, and keeps its units taken. [`TransactionBuilder::confirm_hold`] does so together with other writes.
    pub fn confirm_hold(
        &self,
        key: impl Into<Bytes>,
        hold_id: impl Into<Bytes>,
    ) -> HoldBuilder<'_> {
        self.start_hold_request(key, HoldAction::Confirm { hold_id: hold_id.into() })
    }

    /// Ends a hold, and returns its units.
    pub fn release_hold(
        &self,
        key: impl Into<Bytes>,
        hold_id: impl Into<Bytes>,
    ) -> HoldBuilder<'_> {
        self.start_hold_request(key, HoldAction::Release { hold_id: hold_id.into() })
    }

    /// Makes a hold last for at least `ttl` from now.
    pub fn extend_hold(
        &self,
        key: impl Into<Bytes>,
        hold_id: impl Into<Bytes>,
        ttl: Duration,
    ) -> HoldBuilder<'_> {
        self.start_hold_request(
            key,
            HoldAction::Extend { hold_id: hold_id.into(), ttl_ms: convert_to_ms(ttl) },
        )
    }

    /// Returns the hold that `key` is, and its deadline.
    pub async fn get_hold(&self, key: impl Into<Bytes>) -> Result<Option<(Hold, Deadline)>, Error> {
        Ok(self.start_hold_request(key, HoldAction::Show).await?.hold)
    }

    fn start_hold_request(&self, key: impl Into<Bytes>, action: HoldAction) -> HoldBuilder<'_> {
        RequestBuilder::new(self, HoldRequest { key: key.into(), request_id: Bytes::new(), action })
    }

    /// Returns the stored result of `request_id`, or else cancels it and gives `Cancelled`. For a transaction, `key` is any
    /// of its keys, and an abort gives `ConditionFailed`; [`Reply::ResolvedTransaction`] has more.
    pub async fn resolve(
        &self,
        key: impl Into<Bytes>,
        request_id: impl Into<Bytes>,
    ) -> Result<WriteResult, Error> {
        self.write(key, Operation::Resolve).with_request_id(request_id).await
    }

    /// Executes any write.
    pub fn write(&self, key: impl Into<Bytes>, operation: Operation) -> WriteBuilder<'_> {
        let command = Command { key: key.into(), request_id: Bytes::new(), operation };
        RequestBuilder::new(self, command)
    }

    /// Reads one page. A `limit` of 0 selects the default page size.
    pub async fn scan(&self, scan: Scan) -> Result<ScanPage, Error> {
        self.read_page(scan, ScanProgress::default()).await
    }

    /// Streams the entries of all pages, starting with `scan`. Once the first page is consumed it reads ahead, in up
    /// to 16 ranges at a time. With a `limit` of 0 the later pages have the largest size. The timeout of each
    /// page restarts whenever another one arrives.
    pub fn scan_all(&self, scan: Scan) -> impl Stream<Item = Result<ScanEntry, Error>> + '_ {
        crate::scan::stream_entries(self, scan)
    }

    /// Returns at most `max_count` starts of ranges in `interval`, from the client's copy of the directory.
    pub async fn list_range_starts(&self, interval: KeyInterval, max_count: usize) -> Vec<Bytes> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.inputs.send(Input::RangeStarts(interval, max_count, sender));
        receiver.await.unwrap_or_default()
    }

    /// Streams the entries whose keys start with `prefix`.
    pub fn scan_prefix(&self, prefix: &[u8]) -> impl Stream<Item = Result<ScanEntry, Error>> + '_ {
        let KeyInterval { start, end } = KeyInterval::from_prefix(prefix);
        self.scan_all(Scan { start, end, limit: 0, omits_values: false })
    }

    /// Executes one request. Dropping the future does not stop its attempts.
    ///
    /// Like [`Self::submit`] it gives the node's reply as it is, so the caller must handle the
    /// statuses `IdExpired` and `IdMismatch`.
    pub async fn execute(&self, request: Request) -> Result<Reply, Error> {
        self.execute_after(request, Duration::ZERO).await
    }

    /// Like [`Self::execute`], for an operation that has already used `elapsed` of its timeout, such as to connect.
    pub async fn execute_after(&self, request: Request, elapsed: Duration) -> Result<Reply, Error> {
        self.execute_for_recipient(request, elapsed, Recipient::Future).await
    }

    /// Like [`Self::scan`], for one of the concurrent pages that share `progress`.
    pub(crate) async fn read_page(
        &self,
        scan: Scan,
        progress: ScanProgress,
    ) -> Result<ScanPage, Error> {
        let create_recipient = |sender| Recipient::Page(sender, progress);
        match self
            .execute_for_recipient(Request::Scan(scan), Duration::ZERO, create_recipient)
            .await?
        {
            Reply::Scan(page) => Ok(page),
            _ => unreachable!("the dispatcher checks the reply's variant"),
        }
    }

    async fn execute_for_recipient(
        &self,
        mut request: Request,
        elapsed: Duration,
        create_recipient: impl FnOnce(oneshot::Sender<Result<Reply, Error>>) -> Recipient,
    ) -> Result<Reply, Error> {
        request.assign_request_id(self.clock.get_time_ms());
        let request_id = request.find_request_id().cloned();
        let (sender, receiver) = oneshot::channel();
        self.admit_requests(1)?;
        // If the dispatcher is gone, this drops `sender`, which the receiver reports.
        let _ = self.inputs.send(Input::Single(request, create_recipient(sender), elapsed));
        receiver.await.unwrap_or_else(|_| {
            let error = Error::from(create_shutdown_refusal());
            Err(request_id.into_iter().fold(error, Error::into_unknown))
        })
    }

    /// Starts many requests without a task or a future for each. `sink` receives exactly one
    /// [`Completion`] per submission, in any order. It never blocks, and works on any thread.
    pub fn submit(&self, submissions: impl IntoIterator<Item = Submission>, sink: &CompletionSink) {
        let submissions: Vec<_> = submissions.into_iter().collect();
        let (refusal, submissions) = match self.admit_requests(submissions.len()) {
            Err(refusal) => (refusal, submissions),
            Ok(()) => match self.inputs.send(Input::Bulk(submissions, sink.clone())) {
                Err(mpsc::error::SendError(Input::Bulk(submissions, _))) => {
                    (create_shutdown_refusal(), submissions)
                }
                _ => return,
            },
        };
        for submission in submissions {
            let _ = sink.send(Completion::from_refusal(submission.tag, refusal.clone()));
        }
    }

    /// Returns the count of unfinished requests.
    pub fn get_in_flight_count(&self) -> usize {
        self.in_flight_count.load(Ordering::Relaxed)
    }

    fn admit_requests(&self, request_count: usize) -> Result<(), Refusal> {
        let limit = self.max_in_flight;
        let increase = |count: usize| Some(count + request_count).filter(|&sum| sum <= limit);
        match self.in_flight_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increase) {
            Ok(_) => Ok(()),
            Err(count) => Err(Refusal::new(
                RefusalReason::Overloaded,
                format!("in_flight_count {} exceeds max_in_flight {limit}", count + request_count),
            )),
        }
    }
}

fn create_shutdown_refusal() -> Refusal {
    Refusal::new(RefusalReason::Unavailable, "the client's runtime has shut down")
}
