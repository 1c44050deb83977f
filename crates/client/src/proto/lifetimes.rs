//! Conversions of deadlines and holds.

use epochkv_kv::{self as kv, Command, HoldAction, InvalidCommand, LifetimeOperation};

use super::conversions::{decode_condition, decode_write_status, encode_write_status};
use super::{expiry::Kind, hold_request::Action};
use crate::{Error, Refusal, proto};

impl From<kv::Deadline> for proto::Deadline {
    fn from(kv::Deadline { unix_ms, ttl_ms }: kv::Deadline) -> Self {
        Self { unix_ms, ttl_ms }
    }
}

impl From<proto::Deadline> for kv::Deadline {
    fn from(proto::Deadline { unix_ms, ttl_ms }: proto::Deadline) -> Self {
        Self { unix_ms, ttl_ms }
    }
}

impl From<kv::Expiry> for proto::Expiry {
    fn from(expiry: kv::Expiry) -> Self {
        let kind = match expiry {
            kv::Expiry::Never => Kind::Never(proto::Empty {}),
            kv::Expiry::Keep => Kind::Keep(proto::Empty {}),
            kv::Expiry::Relative(deadline) => Kind::TtlMs(deadline.ttl_ms),
            kv::Expiry::Absolute(deadline) => Kind::UnixMs(deadline.unix_ms),
        };
        Self { kind: Some(kind) }
    }
}

fn decode_expiry(expiry: Option<proto::Expiry>) -> Result<kv::Expiry, Refusal> {
    match expiry.and_then(|expiry| expiry.kind) {
        None => Err(Refusal::invalid("expiry is not set")),
        // Other stores read 0 as "no deadline", and here it would delete the key.
        Some(Kind::TtlMs(0)) => Err(Refusal::invalid("ttl_ms is 0, and must be at least 1")),
        Some(Kind::TtlMs(ttl_ms)) => Ok(kv::Expiry::from_ttl_ms(ttl_ms)),
        Some(Kind::UnixMs(unix_ms)) => Ok(kv::Expiry::from_unix_ms(unix_ms)),
        Some(Kind::Keep(_)) => Ok(kv::Expiry::Keep),
        Some(Kind::Never(_)) => Ok(kv::Expiry::Never),
    }
}

map_enums! {
    ExpiryCondition: Always, NoDeadline, HasDeadline, Later, Earlier, HasDeadlineAndEarlier;
    encode_expiry_condition, find_expiry_condition
}

impl TryFrom<proto::PutExpiringRequest> for Command {
    type Error = Refusal;

    fn try_from(request: proto::PutExpiringRequest) -> Result<Self, Refusal> {
        let proto::PutRequest { key, request_id, value, condition, returns_previous } =
            request.put.unwrap_or_default();
        let (condition, expiry) = (decode_condition(condition), decode_expiry(request.expiry)?);
        let operation = LifetimeOperation::Put { value, condition, returns_previous, expiry };
        Ok(Self { key, request_id, operation: operation.into() })
    }
}

impl TryFrom<proto::SetExpiryRequest> for Command {
    type Error = Refusal;

    fn try_from(request: proto::SetExpiryRequest) -> Result<Self, Refusal> {
        let proto::SetExpiryRequest { key, request_id, expiry, condition, returns_previous } =
            request;
        let condition = find_expiry_condition(condition)
            .ok_or_else(|| Refusal::invalid(format!("condition {condition} is not supported")))?;
        let expiry = decode_expiry(expiry)?;
        let operation = LifetimeOperation::SetExpiry { expiry, condition, returns_previous };
        Ok(Self { key, request_id, operation: operation.into() })
    }
}

fn encode_legs(legs: Vec<kv::HoldLeg>) -> Vec<proto::HoldLeg> {
    legs.into_iter().map(|kv::HoldLeg { key, amount }| proto::HoldLeg { key, amount }).collect()
}

fn decode_legs(legs: Vec<proto::HoldLeg>) -> Vec<kv::HoldLeg> {
    legs.into_iter().map(|proto::HoldLeg { key, amount }| kv::HoldLeg { key, amount }).collect()
}

impl From<kv::HoldRequest> for proto::HoldRequest {
    fn from(kv::HoldRequest { key, request_id, action }: kv::HoldRequest) -> Self {
        let action = match action {
            HoldAction::Create { legs, ttl_ms } => {
                Action::Create(proto::CreateHoldFields { ttl_ms, legs: encode_legs(legs) }.into())
            }
            HoldAction::Confirm { hold_id } => Action::Confirm(hold_id),
            HoldAction::Release { hold_id } => Action::Release(hold_id),
            HoldAction::Extend { hold_id, ttl_ms } => {
                Action::Extend(proto::ExtendHold { hold_id, ttl_ms })
            }
            HoldAction::Show => Action::Show(proto::Empty {}),
        };
        Self { key, request_id, action: Some(action) }
    }
}

impl TryFrom<proto::HoldRequest> for kv::HoldRequest {
    type Error = Refusal;

    fn try_from(request: proto::HoldRequest) -> Result<Self, Refusal> {
        let action = match request.action.ok_or_else(|| Refusal::invalid("action is not set"))? {
            Action::Create(hold) if hold.list_length > hold.fields.legs.len() => {
                return Err(InvalidCommand::HoldLegCount(hold.list_length).into());
            }
            Action::Create(proto::Bounded { fields, .. }) => {
                HoldAction::Create { legs: decode_legs(fields.legs), ttl_ms: fields.ttl_ms }
            }
            Action::Confirm(hold_id) => HoldAction::Confirm { hold_id },
            Action::Release(hold_id) => HoldAction::Release { hold_id },
            Action::Extend(proto::ExtendHold { hold_id, ttl_ms }) => {
                HoldAction::Extend { hold_id, ttl_ms }
            }
            Action::Show(_) => HoldAction::Show,
        };
        Ok(Self { key: request.key, request_id: request.request_id, action })
    }
}

impl From<kv::HoldResult> for proto::HoldResponse {
    fn from(kv::HoldResult { status, failed_leg_index, hold }: kv::HoldResult) -> Self {
        let status = encode_write_status(status).into();
        let Some((kv::Hold { hold_id, legs }, deadline)) = hold else {
            return Self { status, failed_leg_index, ..Self::default() };
        };
        let (legs, deadline) = (encode_legs(legs), Some(deadline.into()));
        Self { status, failed_leg_index, hold_id, legs, deadline }
    }
}

impl TryFrom<proto::HoldResponse> for kv::HoldResult {
    type Error = Error;

    fn try_from(response: proto::HoldResponse) -> Result<Self, Error> {
        let proto::HoldResponse { status, failed_leg_index, hold_id, legs, deadline } = response;
        let hold = deadline
            .map(|deadline| (kv::Hold { hold_id, legs: decode_legs(legs) }, deadline.into()));
        Ok(Self { status: decode_write_status(status)?, failed_leg_index, hold })
    }
}
