//! The data client.

use std::{
    future::IntoFuture,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use epochkv_api::KeyInterval;
use epochkv_kv::{
    Command, Condition, GENERATED_LIFETIME_S, Operation, ReadResult, Scan, ScanEntry, ScanPage,
    WriteResult, WriteStatus,
};
use futures::{Stream, future::BoxFuture};
use tokio::sync::{mpsc, oneshot};

use crate::{
    ClientOptions, Completion, CompletionSink, Error, Refusal, RefusalReason, Reply, Request,
    Submission,
    dispatcher::{Dispatcher, Input, Recipient},
    request_clock::RequestClock,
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
}

impl Client {
    /// Fetches the directory from an endpoint, and starts the client's tasks on the current runtime.
    pub async fn connect(options: ClientOptions) -> Result<Self, Error> {
        let (inputs, receiver) = mpsc::unbounded_channel();
        let max_in_flight = options.max_in_flight;
        let in_flight_count = Arc::<AtomicUsize>::default();
        let dispatcher = Dispatcher::connect(options, in_flight_count.clone()).await?;
        let clock = dispatcher.get_clock();
        tokio::spawn(dispatcher.run(receiver));
        Ok(Self { inputs, in_flight_count, max_in_flight, clock })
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
        let delta = -i64::from(amount);
        self.write(key, Operation::Add { delta, min: Some(0), max: None, if_present: true })
    }

    /// Returns the stored result of `request_id`, or else cancels it and gives `Cancelled`.
    pub async fn resolve(
        &self,
        key: impl Into<Bytes>,
        request_id: impl Into<Bytes>,
    ) -> Result<WriteResult, Error> {
        self.write(key, Operation::Resolve).with_request_id(request_id).await
    }

    /// Executes any write.
    pub fn write(&self, key: impl Into<Bytes>, operation: Operation) -> WriteBuilder<'_> {
        WriteBuilder { client: self, key: key.into(), request_id: None, operation }
    }

    /// Reads one page. A `limit` of 0 selects the default page size.
    pub async fn scan(&self, scan: Scan) -> Result<ScanPage, Error> {
        match self.execute(Request::Scan(scan)).await? {
            Reply::Scan(page) => Ok(page),
            _ => unreachable!("the dispatcher checks the reply's variant"),
        }
    }

    /// Streams the entries of all pages, starting with `scan`. Once the first page is consumed it reads ahead, in up
    /// to 16 ranges at a time. With a `limit` of 0 the later pages have the largest size.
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
    pub async fn execute_after(
        &self,
        mut request: Request,
        elapsed: Duration,
    ) -> Result<Reply, Error> {
        request.assign_request_id(self.clock.get_time_ms());
        let request_id = match &request {
            Request::Write(command) => Some(command.request_id.clone()),
            _ => None,
        };
        let (sender, receiver) = oneshot::channel();
        self.admit_requests(1)?;
        // If the dispatcher is gone, this drops `sender`, which the receiver reports.
        let _ = self.inputs.send(Input::Single(request, Recipient::Future(sender), elapsed));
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

/// A write that starts when it is awaited.
#[must_use = "a write starts only when it is awaited"]
pub struct WriteBuilder<'a> {
    client: &'a Client,
    key: Bytes,
    request_id: Option<Bytes>,
    operation: Operation,
}

impl WriteBuilder<'_> {
    /// Uses `request_id` instead of a new ID, so that the caller can repeat or resolve the write.
    pub fn with_request_id(self, request_id: impl Into<Bytes>) -> Self {
        Self { request_id: Some(request_id.into()), ..self }
    }
}

impl<'a> IntoFuture for WriteBuilder<'a> {
    type Output = Result<WriteResult, Error>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        let Self { client, key, request_id, operation } = self;
        Box::pin(async move {
            if request_id.as_ref().is_some_and(Bytes::is_empty) {
                return Err(Refusal::invalid("request_id is empty").into());
            }
            let is_resolve = operation == Operation::Resolve;
            let request_id = request_id
                .or_else(|| (!is_resolve).then(|| client.create_request_id(GENERATED_LIFETIME_S)))
                .unwrap_or_default();
            let command = Command { key, request_id: request_id.clone(), operation };
            match client.execute(Request::Write(command)).await? {
                Reply::Write(result) => match result.status {
                    WriteStatus::IdExpired => Err(Error::IdExpired { request_id }),
                    WriteStatus::IdMismatch => Err(Error::IdMismatch { request_id }),
                    _ => Ok(result),
                },
                _ => unreachable!("the dispatcher checks the reply's variant"),
            }
        })
    }
}
