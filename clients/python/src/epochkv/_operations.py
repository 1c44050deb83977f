"""The operations of a transaction, and the request messages that they share with single writes."""

import math
from collections.abc import Iterable, Mapping
from dataclasses import KW_ONLY, dataclass

from epochkv._conditions import Condition, encode_bytes, encode_condition
from epochkv.v1 import epochkv_pb2 as proto

Legs = Mapping[str, int] | Mapping[bytes, int] | Iterable[tuple[bytes | str, int]]
"""Counters, each with the amount to take from it."""


def list_legs(legs: Legs) -> list[tuple[bytes | str, int]]:
    """Returns the pairs of `legs`."""
    return list(legs.items() if isinstance(legs, Mapping) else legs)


def convert_to_ms(ttl_s: float) -> int:
    """Returns `ttl_s` in milliseconds, rounded up so that nothing expires early."""
    if not 0 < ttl_s < math.inf:
        raise ValueError(f"ttl_s {ttl_s} is not a positive, finite number")
    return math.ceil(ttl_s * 1000)


def check_amount(amount: int) -> int:
    """Returns `amount` if it is positive."""
    if amount <= 0:
        raise ValueError(f"amount {amount} is not positive")
    return amount


def create_put(
    key: bytes | str,
    value: bytes | str,
    condition: Condition | None,
    returns_previous: bool,
    ttl_s: float | None,
    keeps_ttl: bool,
) -> proto.PutRequest | proto.PutExpiringRequest:
    """Returns the message of a put."""
    put = proto.PutRequest(key=encode_bytes(key), value=encode_bytes(value))
    if (condition_message := encode_condition(condition)) is not None:
        put.condition.CopyFrom(condition_message)
    if returns_previous:
        put.returns_previous = returns_previous
    if ttl_s is None and not keeps_ttl:
        return put
    if ttl_s is None:
        expiry = proto.Expiry(keep=proto.Empty())
    elif keeps_ttl:
        raise ValueError("ttl_s and keeps_ttl exclude each other")
    else:
        expiry = proto.Expiry(ttl_ms=convert_to_ms(ttl_s))
    return proto.PutExpiringRequest(put=put, expiry=expiry)


def create_delete(key: bytes | str, condition: Condition | None) -> proto.DeleteRequest:
    """Returns the message of a delete."""
    return proto.DeleteRequest(key=encode_bytes(key), condition=encode_condition(condition))


def create_add(
    key: bytes | str, delta: int, minimum: int | None, maximum: int | None, if_present: bool
) -> proto.AddRequest:
    """Returns the message of an add."""
    # Protobuf rejects every other wrong type, but would read `None` as 0.
    if delta is None:
        raise TypeError("delta must be an integer, not NoneType")
    return proto.AddRequest(
        key=encode_bytes(key), delta=delta, min=minimum, max=maximum, if_present=if_present
    )


def create_reserve(key: bytes | str, amount: int) -> proto.AddRequest:
    """Returns the message of a reserve."""
    return create_add(key, -check_amount(amount), 0, None, True)


def create_set_expiry(key: bytes | str, ttl_s: float | None) -> proto.SetExpiryRequest:
    """Returns the message that sets or removes a deadline."""
    if ttl_s is None:
        expiry = proto.Expiry(never=proto.Empty())
    else:
        expiry = proto.Expiry(ttl_ms=convert_to_ms(ttl_s))
    return proto.SetExpiryRequest(key=encode_bytes(key), expiry=expiry)


@dataclass(frozen=True)
class Operation:
    """One step of `Client.transact`. Use its subclasses."""

    key: bytes | str
    _: KW_ONLY
    is_optional: bool = False
    """Whether the transaction applies although this operation fails."""

    def encode_message(self) -> proto.TransactionOperation:
        """Returns the message, without `is_optional`."""
        raise TypeError("Operation is abstract")


@dataclass(frozen=True)
class Get(Operation):
    """Reads the key into `OperationResult.value`."""

    def encode_message(self) -> proto.TransactionOperation:
        return proto.TransactionOperation(get=proto.GetRequest(key=encode_bytes(self.key)))


@dataclass(frozen=True)
class Check(Operation):
    """Requires `condition`. A version is compared with that from before the transaction."""

    condition: Condition

    def encode_message(self) -> proto.TransactionOperation:
        if self.condition is None:
            raise TypeError("condition must be a Condition, not NoneType")
        key, condition = encode_bytes(self.key), encode_condition(self.condition)
        return proto.TransactionOperation(check=proto.CheckRequest(key=key, condition=condition))


@dataclass(frozen=True)
class Put(Operation):
    """See `Client.put`."""

    value: bytes | str
    _: KW_ONLY
    condition: Condition | None = None
    returns_previous: bool = False
    ttl_s: float | None = None
    keeps_ttl: bool = False

    def encode_message(self) -> proto.TransactionOperation:
        message = create_put(
            self.key, self.value, self.condition, self.returns_previous, self.ttl_s, self.keeps_ttl
        )
        if isinstance(message, proto.PutRequest):
            return proto.TransactionOperation(put=message)
        return proto.TransactionOperation(put_expiring=message)


@dataclass(frozen=True)
class Delete(Operation):
    """See `Client.delete`. It fails on an absent key."""

    _: KW_ONLY
    condition: Condition | None = None

    def encode_message(self) -> proto.TransactionOperation:
        return proto.TransactionOperation(delete=create_delete(self.key, self.condition))


@dataclass(frozen=True)
class Add(Operation):
    """See `Client.add`."""

    delta: int
    _: KW_ONLY
    minimum: int | None = None
    maximum: int | None = None
    if_present: bool = False

    def encode_message(self) -> proto.TransactionOperation:
        request = create_add(self.key, self.delta, self.minimum, self.maximum, self.if_present)
        return proto.TransactionOperation(add=request)


@dataclass(frozen=True)
class Reserve(Operation):
    """See `Client.reserve`."""

    amount: int

    def encode_message(self) -> proto.TransactionOperation:
        return proto.TransactionOperation(add=create_reserve(self.key, self.amount))


@dataclass(frozen=True)
class SetTtl(Operation):
    """See `Client.set_ttl`."""

    ttl_s: float | None

    def encode_message(self) -> proto.TransactionOperation:
        return proto.TransactionOperation(set_expiry=create_set_expiry(self.key, self.ttl_s))


@dataclass(frozen=True)
class ConfirmHold(Operation):
    """See `Client.confirm_hold`."""

    hold_id: bytes | str

    def encode_message(self) -> proto.TransactionOperation:
        key, hold_id = encode_bytes(self.key), encode_bytes(self.hold_id)
        request = proto.ConfirmHoldRequest(key=key, hold_id=hold_id)
        return proto.TransactionOperation(confirm_hold=request)


def encode_operations(operations: Iterable[Operation]) -> list[proto.TransactionOperation]:
    """Returns the messages. An error names the operation's index."""
    messages = []
    for index, operation in enumerate(operations):
        try:
            if not isinstance(operation, Operation):
                raise TypeError(f"expected an Operation, got {type(operation).__name__}")
            message = operation.encode_message()
        except (TypeError, ValueError) as error:
            error_type = TypeError if isinstance(error, TypeError) else ValueError
            raise error_type(f"the operation at index {index} is invalid: {error}") from None
        message.is_optional = operation.is_optional
        messages.append(message)
    return messages
