"""Every request of the data model: its message, and how to decode its response."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, Generic, TypeVar

from epochkv._conditions import Condition, encode_bytes
from epochkv._operations import (
    Get,
    Legs,
    Operation,
    Reserve,
    check_amount,
    convert_to_ms,
    create_add,
    create_delete,
    create_put,
    create_reserve,
    create_set_expiry,
    encode_operations,
    list_legs,
)
from epochkv._outcomes import (
    Hold,
    HoldResult,
    IdExpiredError,
    IdMismatchError,
    ReadResult,
    TransactionResult,
    WriteResult,
    WriteStatus,
)
from epochkv.v1 import epochkv_pb2 as proto

_Result_co = TypeVar("_Result_co", covariant=True)
_WRITE_STATUSES: dict[int, WriteStatus] = {status.value: status for status in WriteStatus}


class Request(Generic[_Result_co]):
    """One request for `execute_batch`. Its class methods have the parameters of the clients'."""

    __slots__ = ("decode", "is_write", "kind", "message", "request_id")

    def __init__(
        self,
        kind: str,
        message: Any,  # noqa: ANN401
        decode: Callable[[Any, bytes], _Result_co],
        is_write: bool,
        request_id: bytes | str | None = None,
    ) -> None:
        """Private. `kind` names the field of `proto.Request` that takes `message`."""
        self.kind = kind
        self.message = message
        self.decode = decode
        self.is_write = is_write
        self.request_id = None if request_id is None else encode_bytes(request_id)
        if self.request_id == b"":
            # The node would make a new ID for every attempt.
            raise ValueError("request_id is empty")

    def get_key(self) -> bytes:
        """Private. Returns the key, or the first one of a transaction."""
        message = self.message
        if self.kind == "transaction":
            if not message.operations:
                return b""
            message = message.operations[0]
            message = getattr(message, message.WhichOneof("kind"))
        if isinstance(message, proto.PutExpiringRequest):
            message = message.put
        return bytes(message.key)

    @classmethod
    def get(cls, key: bytes | str) -> "Request[ReadResult]":
        """Reads `key`."""
        return Request("get", proto.GetRequest(key=encode_bytes(key)), _decode_get, False)

    @classmethod
    def get_many(cls, keys: Iterable[bytes | str]) -> "Request[list[ReadResult]]":
        """Reads up to 128 keys, and sees each transaction on all of them or on none."""
        if isinstance(keys, str | bytes):
            raise TypeError(f"keys {keys!r} is one key, not a list of keys")
        message = proto.TransactionRequest(operations=encode_operations(map(Get, keys)))
        return Request("transaction", message, _decode_gets, False)

    @classmethod
    def put(
        cls,
        key: bytes | str,
        value: bytes | str,
        *,
        condition: Condition | None = None,
        returns_previous: bool = False,
        ttl_s: float | None = None,
        keeps_ttl: bool = False,
        request_id: bytes | str | None = None,
    ) -> "Request[WriteResult]":
        """Stores `value` if `condition` holds.

        The key expires after `ttl_s`, at its present deadline with `keeps_ttl`, or else never.
        """
        message = create_put(key, value, condition, returns_previous, ttl_s, keeps_ttl)
        kind = "put" if isinstance(message, proto.PutRequest) else "put_expiring"
        return Request(kind, message, _decode_write, True, request_id)

    @classmethod
    def set_ttl(
        cls, key: bytes | str, ttl_s: float | None, *, request_id: bytes | str | None = None
    ) -> "Request[WriteResult]":
        """Makes a present key expire after `ttl_s`, or never. `get` has the time that remains."""
        return Request("set_expiry", create_set_expiry(key, ttl_s), _decode_write, True, request_id)

    @classmethod
    def delete(
        cls,
        key: bytes | str,
        *,
        condition: Condition | None = None,
        request_id: bytes | str | None = None,
    ) -> "Request[WriteResult]":
        """Removes the value if `condition` holds."""
        return Request("delete", create_delete(key, condition), _decode_write, True, request_id)

    @classmethod
    def add(
        cls,
        key: bytes | str,
        delta: int,
        *,
        minimum: int | None = None,
        maximum: int | None = None,
        if_present: bool = False,
        request_id: bytes | str | None = None,
    ) -> "Request[WriteResult]":
        """Adds `delta` to a counter if the sum is within the bounds. An absent key counts as 0."""
        message = create_add(key, delta, minimum, maximum, if_present)
        return Request("add", message, _decode_write, True, request_id)

    @classmethod
    def reserve(
        cls, key: bytes | str, amount: int, *, request_id: bytes | str | None = None
    ) -> "Request[WriteResult]":
        """Subtracts `amount`; `NOT_FOUND` if the key is absent, `OUT_OF_BOUNDS` if sold out."""
        return Request("add", create_reserve(key, amount), _decode_write, True, request_id)

    @classmethod
    def transact(
        cls,
        operations: Iterable[Operation],
        *,
        returns_values: bool = False,
        request_id: bytes | str | None = None,
    ) -> "Request[TransactionResult]":
        """Executes up to 128 operations on any keys, all or none.

        With `returns_values`, as with a `Get`, the results have counters and versions. The call
        then waits for all earlier transactions on its keys.
        """
        items = encode_operations(operations)
        message = proto.TransactionRequest(operations=items, returns_values=returns_values)
        if any(item.WhichOneof("kind") not in ("get", "check") for item in items):
            return Request("transaction", message, _decode_transaction, True, request_id)
        return Request("transaction", message, _decode_transaction, False)

    @classmethod
    def reserve_all(
        cls, legs: Legs, *, returns_values: bool = False, request_id: bytes | str | None = None
    ) -> "Request[TransactionResult]":
        """Subtracts each amount from its counter, or none of them."""
        operations = [Reserve(key, amount) for key, amount in list_legs(legs)]
        return cls.transact(operations, returns_values=returns_values, request_id=request_id)

    @classmethod
    def create_hold(
        cls, key: bytes | str, legs: Legs, ttl_s: float, *, request_id: bytes | str | None = None
    ) -> "Request[HoldResult]":
        """Takes each amount from its counter, or none, until `ttl_s` has passed unconfirmed.

        The request ID becomes the result's `hold_id`.
        """
        messages = [
            proto.HoldLeg(key=encode_bytes(leg), amount=check_amount(amount))
            for leg, amount in list_legs(legs)
        ]
        creation = proto.CreateHold(ttl_ms=convert_to_ms(ttl_s), legs=messages)
        return _change_hold(proto.HoldRequest(create=creation), key, b"", request_id)

    @classmethod
    def confirm_hold(
        cls, key: bytes | str, hold_id: bytes | str, *, request_id: bytes | str | None = None
    ) -> "Request[HoldResult]":
        """Ends a hold, and keeps its units taken. `ConfirmHold` does so in a transaction."""
        message = proto.HoldRequest(confirm=encode_bytes(hold_id))
        return _change_hold(message, key, hold_id, request_id)

    @classmethod
    def release_hold(
        cls, key: bytes | str, hold_id: bytes | str, *, request_id: bytes | str | None = None
    ) -> "Request[HoldResult]":
        """Ends a hold, and returns its units."""
        message = proto.HoldRequest(release=encode_bytes(hold_id))
        return _change_hold(message, key, hold_id, request_id)

    @classmethod
    def extend_hold(
        cls,
        key: bytes | str,
        hold_id: bytes | str,
        ttl_s: float,
        *,
        request_id: bytes | str | None = None,
    ) -> "Request[HoldResult]":
        """Makes a hold last for at least `ttl_s` from now."""
        extension = proto.ExtendHold(hold_id=encode_bytes(hold_id), ttl_ms=convert_to_ms(ttl_s))
        return _change_hold(proto.HoldRequest(extend=extension), key, hold_id, request_id)

    @classmethod
    def get_hold(cls, key: bytes | str) -> "Request[Hold | None]":
        """Returns the hold that `key` is."""
        message = proto.HoldRequest(key=encode_bytes(key), show=proto.Empty())
        return Request("hold", message, _decode_hold, False)

    @classmethod
    def resolve(cls, key: bytes | str, request_id: bytes | str) -> "Request[WriteResult]":
        """Returns the stored result of `request_id`, or else cancels it and gives `CANCELLED`.

        For a transaction, `key` is any of its keys, and an abort gives `CONDITION_FAILED`.
        """
        message = proto.ResolveRequest(key=encode_bytes(key))
        return Request("resolve", message, _decode_write, True, encode_bytes(request_id))


def set_request_id(kind: str, message: Any, request_id: bytes) -> None:  # noqa: ANN401
    """Writes `request_id` into the `message` of a write of this `kind`."""
    (message.put if kind == "put_expiring" else message).request_id = request_id


def _change_hold(
    message: proto.HoldRequest,
    key: bytes | str,
    hold_id: bytes | str,
    request_id: bytes | str | None,
) -> Request[HoldResult]:
    message.key = encode_bytes(key)
    decode = partial(_decode_hold_change, encode_bytes(hold_id))
    return Request("hold", message, decode, True, request_id)


def _decode_status(status: int, request_id: bytes) -> WriteStatus:
    if status == proto.WRITE_STATUS_ID_EXPIRED:
        raise IdExpiredError(request_id)
    if status == proto.WRITE_STATUS_ID_MISMATCH:
        raise IdMismatchError(request_id)
    return _WRITE_STATUSES[status]


def _decode_get(response: proto.GetResponse, _request_id: bytes) -> ReadResult:
    return ReadResult(
        response.value if response.HasField("value") else None,
        response.version,
        response.deadline.ttl_ms / 1000 if response.HasField("deadline") else None,
        response.is_hold,
    )


def _decode_gets(response: proto.TransactionResponse, request_id: bytes) -> list[ReadResult]:
    results = _decode_transaction(response, request_id).results
    return [
        ReadResult(result.value, result.version or 0, is_hold=message.is_hold)
        for result, message in zip(results, response.results, strict=True)
    ]


def _decode_write(response: proto.WriteResponse, request_id: bytes) -> WriteResult:
    has_field = response.HasField
    return WriteResult(
        _decode_status(response.status, request_id),
        response.version,
        response.was_present,
        response.counter if has_field("counter") else None,
        response.previous_value if has_field("previous_value") else None,
        TransactionResult.from_message(response.transaction) if has_field("transaction") else None,
    )


def _decode_transaction(
    response: proto.TransactionResponse, request_id: bytes
) -> TransactionResult:
    if response.status == proto.TRANSACTION_STATUS_ID_EXPIRED:
        raise IdExpiredError(request_id)
    if response.status == proto.TRANSACTION_STATUS_ID_MISMATCH:
        raise IdMismatchError(request_id)
    return TransactionResult.from_message(response)


def _decode_hold_change(
    hold_id: bytes, response: proto.HoldResponse, request_id: bytes
) -> HoldResult:
    index = response.failed_leg_index if response.HasField("failed_leg_index") else None
    return HoldResult(_decode_status(response.status, request_id), hold_id or request_id, index)


def _decode_hold(response: proto.HoldResponse, _request_id: bytes) -> Hold | None:
    if not response.HasField("deadline"):
        return None
    legs = [(leg.key, leg.amount) for leg in response.legs]
    return Hold(response.hold_id, legs, response.deadline.ttl_ms / 1000)
