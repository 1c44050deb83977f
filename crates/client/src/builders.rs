//! Requests that start when they are awaited.

use std::future::IntoFuture;
use std::time::Duration;

use bytes::Bytes;
use epochkv_kv::{
    Command, Condition, GENERATED_LIFETIME_S, HoldRequest, HoldResult, LifetimeOperation,
    Operation, Transaction, TransactionOperation, TransactionResult, TransactionStatus,
    WriteResult,
};
use futures::future::BoxFuture;

use crate::{Client, Error, Refusal, Reply, Request};

/// Returns `duration` in milliseconds, rounded up so that nothing expires early.
pub fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

pub(crate) fn create_reservation(amount: u32) -> Operation {
    Operation::Add { delta: -i64::from(amount), min: Some(0), max: None, if_present: true }
}

/// A request that starts when it is awaited.
#[must_use = "a request starts only when it is awaited"]
pub struct RequestBuilder<'a, Content> {
    client: &'a Client,
    request_id: Option<Bytes>,
    content: Content,
}

/// A write on one key.
pub type WriteBuilder<'a> = RequestBuilder<'a, Command>;
/// A transaction. If one of its operations fails, none applies.
pub type TransactionBuilder<'a> = RequestBuilder<'a, Transaction>;
/// A request on a hold.
pub type HoldBuilder<'a> = RequestBuilder<'a, HoldRequest>;

impl<'a, Content> RequestBuilder<'a, Content> {
    pub(crate) fn new(client: &'a Client, content: Content) -> Self {
        Self { client, request_id: None, content }
    }

    /// Uses `request_id` instead of a new ID, so that the caller can repeat or resolve the request.
    pub fn with_request_id(self, request_id: impl Into<Bytes>) -> Self {
        Self { request_id: Some(request_id.into()), ..self }
    }

    /// Executes the request, and converts an unusable request ID into an error.
    async fn execute(self, into_request: fn(Content) -> Request) -> Result<Reply, Error> {
        if self.request_id.as_ref().is_some_and(Bytes::is_empty) {
            return Err(Refusal::invalid("request_id is empty").into());
        }
        let mut request = into_request(self.content);
        let mut request_id = Bytes::new();
        if let Some(field) = request.find_request_id_mut() {
            request_id = (self.request_id)
                .unwrap_or_else(|| self.client.create_request_id(GENERATED_LIFETIME_S));
            *field = request_id.clone();
        }
        let reply = self.client.execute(request).await?;
        let status = match &reply {
            Reply::Write(WriteResult { status, .. }) | Reply::Hold(HoldResult { status, .. }) => {
                TransactionStatus::from_part_status(*status)
            }
            Reply::Transaction(result) => result.status,
            _ => return Ok(reply),
        };
        match status {
            TransactionStatus::IdExpired => Err(Error::IdExpired { request_id }),
            TransactionStatus::IdMismatch => Err(Error::IdMismatch { request_id }),
            _ => Ok(reply),
        }
    }
}

impl TransactionBuilder<'_> {
    /// Appends a get, check, put, delete or add, a put with a deadline, a change of a deadline, or a confirmation.
    pub fn push_operation(mut self, key: impl Into<Bytes>, operation: Operation) -> Self {
        let item = TransactionOperation { key: key.into(), operation, is_required: true };
        self.content.operations.push(item);
        self
    }

    /// Lets the transaction apply although its last operation so far fails.
    pub fn make_optional(mut self) -> Self {
        if let Some(item) = self.content.operations.last_mut() {
            item.is_required = false;
        }
        self
    }

    /// Asks for each operation's exact result, as a get does. That waits for all earlier transactions on the keys.
    pub fn with_values(mut self) -> Self {
        self.content.returns_values = true;
        self
    }

    /// Reads `key` into the `previous_value` of the operation's result.
    pub fn get(self, key: impl Into<Bytes>) -> Self {
        self.push_operation(key, Operation::Get)
    }

    /// Requires `condition` of `key`.
    pub fn check(self, key: impl Into<Bytes>, condition: Condition) -> Self {
        self.push_operation(key, Operation::Check { condition })
    }

    /// See [`Client::put`].
    pub fn put(self, key: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        self.put_if(key, value, Condition::Always)
    }

    /// See [`Client::put_if`].
    pub fn put_if(
        self,
        key: impl Into<Bytes>,
        value: impl Into<Bytes>,
        condition: Condition,
    ) -> Self {
        self.push_operation(
            key,
            Operation::Put { value: value.into(), condition, returns_previous: false },
        )
    }

    /// See [`Client::delete`]. It fails on an absent key.
    pub fn delete(self, key: impl Into<Bytes>) -> Self {
        self.push_operation(key, Operation::Delete { condition: Condition::Always })
    }

    /// See [`Client::add`].
    pub fn add_to_counter(self, key: impl Into<Bytes>, delta: i64) -> Self {
        self.push_operation(key, Operation::Add { delta, min: None, max: None, if_present: false })
    }

    /// See [`Client::reserve`].
    pub fn reserve(self, key: impl Into<Bytes>, amount: u32) -> Self {
        self.push_operation(key, create_reservation(amount))
    }

    /// See [`Client::confirm_hold`].
    pub fn confirm_hold(self, key: impl Into<Bytes>, hold_id: impl Into<Bytes>) -> Self {
        self.push_operation(key, LifetimeOperation::ConfirmHold { hold_id: hold_id.into() }.into())
    }
}

impl<'a> IntoFuture for WriteBuilder<'a> {
    type Output = Result<WriteResult, Error>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(mut self) -> Self::IntoFuture {
        // A resolve of a new ID would mean nothing.
        if self.content.operation == Operation::Resolve {
            self.request_id.get_or_insert_default();
        }
        Box::pin(async move {
            match self.execute(Request::Write).await? {
                Reply::Write(result) | Reply::ResolvedTransaction(result, _) => Ok(result),
                _ => unreachable!("the dispatcher checks the reply's variant"),
            }
        })
    }
}

impl<'a> IntoFuture for TransactionBuilder<'a> {
    type Output = Result<TransactionResult, Error>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(async move {
            match self.execute(Request::Transaction).await? {
                Reply::Transaction(result) => Ok(result),
                _ => unreachable!("the dispatcher checks the reply's variant"),
            }
        })
    }
}

impl<'a> IntoFuture for HoldBuilder<'a> {
    type Output = Result<HoldResult, Error>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(async move {
            match self.execute(Request::Hold).await? {
                Reply::Hold(result) => Ok(result),
                _ => unreachable!("the dispatcher checks the reply's variant"),
            }
        })
    }
}
