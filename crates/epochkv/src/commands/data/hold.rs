//! `hold`.

use std::ffi::OsString;

use anyhow::Result;
use bytes::Bytes;
use epochkv_client::{HoldAction, HoldLeg, HoldRequest, Request};

use super::write::{WriteArguments, decode_legs, parse_ttl_ms};
use crate::byte_arguments::KeyArguments;

/// A request on one hold.
#[derive(Debug, clap::Subcommand)]
pub enum HoldCommand {
    /// Take units from all counters or from none, and print the hold's ID, which is the request ID
    Create(CreateArguments),
    /// End a hold, and keep its units taken
    Confirm(HoldArguments),
    /// End a hold, and return its units
    Release(HoldArguments),
    /// Postpone a hold's expiry
    Extend(ExtendArguments),
    /// Print a hold's ID, remaining time and units
    Show(KeyArguments),
}

/// The arguments of `hold create`.
#[derive(Debug, clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct CreateArguments {
    #[command(flatten)]
    write: WriteArguments,
    /// Each counter, followed by the amount to take from it
    #[arg(required = true, value_name = "COUNTER N")]
    legs: Vec<OsString>,
    /// Return the units after this time, such as 15m
    #[arg(long = "ttl", value_name = "DURATION", value_parser = parse_ttl_ms)]
    ttl_ms: u64,
}

/// The key and the ID of a hold.
#[derive(Debug, clap::Args)]
pub struct HoldArguments {
    #[command(flatten)]
    write: WriteArguments,
    /// The ID that `hold create` has printed; --request-id-encoding applies to it
    hold_id: OsString,
}

/// The arguments of `hold extend`.
#[derive(Debug, clap::Args)]
pub struct ExtendArguments {
    #[command(flatten)]
    hold: HoldArguments,
    /// Keep the hold for at least this long from now
    #[arg(long = "ttl", value_name = "DURATION", value_parser = parse_ttl_ms)]
    ttl_ms: u64,
}

fn create_request(write: WriteArguments, action: HoldAction) -> Result<Request> {
    let key = write.key.decode_key()?;
    write.id.complete_request(Request::Hold(HoldRequest { key, request_id: Bytes::new(), action }))
}

impl HoldArguments {
    fn into_request(self, create_action: impl FnOnce(Bytes) -> HoldAction) -> Result<Request> {
        let hold_id = self.write.id.encoding.decode_id(&self.hold_id)?;
        create_request(self.write, create_action(hold_id))
    }
}

impl HoldCommand {
    pub(super) fn into_request(self) -> Result<Request> {
        match self {
            Self::Create(CreateArguments { write, legs, ttl_ms }) => {
                let legs = decode_legs(&legs, write.key.encoding, u32::MAX)?;
                let legs = legs.into_iter().map(|(key, amount)| HoldLeg { key, amount }).collect();
                create_request(write, HoldAction::Create { legs, ttl_ms })
            }
            Self::Confirm(hold) => hold.into_request(|hold_id| HoldAction::Confirm { hold_id }),
            Self::Release(hold) => hold.into_request(|hold_id| HoldAction::Release { hold_id }),
            Self::Extend(ExtendArguments { hold, ttl_ms }) => {
                hold.into_request(|hold_id| HoldAction::Extend { hold_id, ttl_ms })
            }
            Self::Show(key) => {
                let (key, action) = (key.decode_key()?, HoldAction::Show);
                Ok(Request::Hold(HoldRequest { key, request_id: Bytes::new(), action }))
            }
        }
    }
}
