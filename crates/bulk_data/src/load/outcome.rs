//! Tells a load that failed without effect from one that may have written records.

use bytes::Bytes;
use epochkv_client::WriteResult;

use super::LoadObserver;
use crate::{Error, Result};

/// The first error of a load, and whether any of its commands may have executed.
#[derive(Debug, Default)]
pub(super) struct LoadOutcome {
    first_error: Option<Error>,
    may_have_effect: bool,
}

impl LoadOutcome {
    /// Records the key and the `result` of one command, and passes it to `observer` unless the load has failed.
    pub fn record_result(
        &mut self,
        result: Result<(Bytes, WriteResult)>,
        observer: &mut impl LoadObserver,
    ) {
        self.may_have_effect |=
            !matches!(result, Err(Error::Client(epochkv_client::Error::Refused(_))));
        if !self.has_failed() {
            self.first_error =
                result.and_then(|(key, result)| observer.record_result(&key, result)).err();
        }
    }

    pub fn record_error(&mut self, error: Error) {
        self.first_error.get_or_insert(error);
    }

    pub fn has_failed(&self) -> bool {
        self.first_error.is_some()
    }

    pub fn may_have_effect(&self) -> bool {
        self.may_have_effect
    }

    /// Returns the first error, as [`Error::Incomplete`] unless every finished command was refused.
    pub fn into_result(self) -> Result<()> {
        match self.first_error {
            Some(error) if self.may_have_effect => Err(Error::Incomplete(Box::new(error))),
            error => error.map_or(Ok(()), Err),
        }
    }
}
