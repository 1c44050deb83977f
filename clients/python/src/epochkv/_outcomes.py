"""The outcomes of a request: a result, a refusal, unknown, or an unusable request ID."""

import enum
from dataclasses import dataclass

from epochkv.v1 import epochkv_pb2 as proto


class WriteStatus(enum.Enum):
    """How an executed write ended. Only `APPLIED` changes the key."""

    APPLIED = proto.WRITE_STATUS_APPLIED
    """The key changed, and its version rose by 1."""
    CONDITION_FAILED = proto.WRITE_STATUS_CONDITION_FAILED
    """The precondition did not hold."""
    NOT_FOUND = proto.WRITE_STATUS_NOT_FOUND
    """A delete, a reserve, or an add with `if_present` found no value."""
    OUT_OF_BOUNDS = proto.WRITE_STATUS_OUT_OF_BOUNDS
    """The new counter value would be outside the bounds. For a reserve: sold out."""
    NOT_AN_INTEGER = proto.WRITE_STATUS_NOT_AN_INTEGER
    """The value is not a signed 64-bit decimal integer."""
    OVERFLOW = proto.WRITE_STATUS_OVERFLOW
    """The new counter value would not fit in 64 bits."""
    CANCELLED = proto.WRITE_STATUS_CANCELLED
    """`resolve` cancelled the request ID before the write executed."""
    ID_EXPIRED = proto.WRITE_STATUS_ID_EXPIRED
    """Never in a result: the client raises `IdExpiredError`."""
    ID_MISMATCH = proto.WRITE_STATUS_ID_MISMATCH
    """Never in a result: the client raises `IdMismatchError`."""
    KEY_IS_HOLD = proto.WRITE_STATUS_KEY_IS_HOLD
    """The key is a hold, which no plain write changes."""
    HOLD_MISMATCH = proto.WRITE_STATUS_HOLD_MISMATCH
    """The key is present, and is not the hold with this ID."""
    HOLD_CONFIRMED = proto.WRITE_STATUS_HOLD_CONFIRMED
    """A confirmation has ended the hold."""
    HOLD_RELEASED = proto.WRITE_STATUS_HOLD_RELEASED
    """A release has ended the hold."""
    HOLD_EXPIRED = proto.WRITE_STATUS_HOLD_EXPIRED
    """The hold has expired."""


class TransactionStatus(enum.Enum):
    """How a transaction ended. Only `APPLIED` changes a key."""

    APPLIED = proto.TRANSACTION_STATUS_APPLIED
    """Every operation without `is_optional` succeeded."""
    ABORTED = proto.TRANSACTION_STATUS_ABORTED
    """An operation failed."""
    CANCELLED = proto.TRANSACTION_STATUS_CANCELLED
    """`resolve` cancelled the request ID before the transaction executed."""


@dataclass(frozen=True)
class OperationResult:
    """The result of one operation. In an aborted transaction, a success has no effect.

    The fields after `status` are `None` unless the transaction has a `Get`, `returns_previous` or
    `returns_values`, or only reads.
    """

    status: WriteStatus | None
    """`None` for an optional operation of a transaction that returns no values."""
    version: int | None
    was_present: bool | None
    counter: int | None
    value: bytes | None
    """For a get, or a put with `returns_previous`: the value before the operation."""

    @staticmethod
    def from_message(message: proto.OperationResult) -> "OperationResult":
        """Decodes `message`."""
        is_exact = message.HasField("version")
        return OperationResult(
            status=WriteStatus(message.status) if message.status else None,
            version=message.version if is_exact else None,
            was_present=message.was_present if is_exact else None,
            counter=message.counter if message.HasField("counter") else None,
            value=message.value if message.HasField("value") else None,
        )


@dataclass(frozen=True)
class TransactionResult:
    """The result of a transaction. A duplicate gets the original result."""

    status: TransactionStatus
    results: list[OperationResult]
    """One for each operation, unless the transaction was cancelled."""

    @staticmethod
    def from_message(message: proto.TransactionResponse) -> "TransactionResult":
        """Decodes `message`."""
        results = [OperationResult.from_message(result) for result in message.results]
        return TransactionResult(TransactionStatus(message.status), results)

    @property
    def is_applied(self) -> bool:
        """Whether the transaction took effect."""
        return self.status is TransactionStatus.APPLIED

    def __bool__(self) -> bool:
        """Returns `is_applied`."""
        return self.is_applied

    @property
    def failures(self) -> dict[int, WriteStatus]:
        """The status of each operation that is reported to have failed, by its index."""
        return {
            index: result.status
            for index, result in enumerate(self.results)
            if result.status is not None and result.status is not WriteStatus.APPLIED
        }


@dataclass(frozen=True)
class HoldResult:
    """The result of a change of a hold. A duplicate gets the original result."""

    status: WriteStatus
    hold_id: bytes
    failed_leg_index: int | None
    """The first leg that has failed the creation."""

    @property
    def is_applied(self) -> bool:
        """Whether the change took effect."""
        return self.status is WriteStatus.APPLIED

    def __bool__(self) -> bool:
        """Returns `is_applied`."""
        return self.is_applied


@dataclass(frozen=True)
class Hold:
    """A hold that has not ended."""

    hold_id: bytes
    legs: list[tuple[bytes, int]]
    ttl_s: float
    """The time that remains."""


@dataclass(frozen=True)
class WriteResult:
    """The result of an executed write. A duplicate gets the original result."""

    status: WriteStatus
    version: int
    """The key's version after the write."""
    was_present: bool
    """Whether the key had a value before the write."""
    counter: int | None
    """For an add: the new value if applied, the current value if out of bounds."""
    previous_value: bytes | None
    """For a put with `returns_previous`: the value before the write."""
    transaction: TransactionResult | None = None
    """For the resolve of a transaction: its status, and the results on the resolved key."""

    @property
    def is_applied(self) -> bool:
        """Whether the write changed the key."""
        return self.status is WriteStatus.APPLIED

    def __bool__(self) -> bool:
        """Returns `is_applied`."""
        return self.is_applied


@dataclass(frozen=True)
class ReadResult:
    """The state of one key. An absent key has the value `None`, and a version too."""

    value: bytes | None
    version: int
    ttl_s: float | None = None
    """The time until the key expires; `None` if it never does, and always from `get_many`."""
    is_hold: bool = False
    """Whether the key is a hold. `get_many` reports that since cluster version 6."""


@dataclass(frozen=True)
class ScanEntry:
    """One present key."""

    key: bytes
    value: bytes
    version: int


class RefusalReason(enum.Enum):
    """Why an attempt had no effect."""

    INVALID = enum.auto()
    """The request violates a limit."""
    OVERLOADED = enum.auto()
    """Too many requests are in flight."""
    FULL = enum.auto()
    """A replica is at its memory or disk limit."""
    UNAVAILABLE = enum.auto()
    """No node, or no majority of the replicas, answered."""
    UNINITIALIZED = enum.auto()
    """The node is not part of a cluster."""
    UNAUTHENTICATED = enum.auto()
    """The token is missing or wrong."""
    PERMISSION_DENIED = enum.auto()
    """The token's role does not permit the operation."""
    SHUTTING_DOWN = enum.auto()
    """The node is shutting down."""
    CURSOR_EXPIRED = enum.auto()
    """A watch's cursor is too old, or of another cluster. Start again without one."""


_FINAL_REASONS = {
    RefusalReason.INVALID,
    RefusalReason.FULL,
    RefusalReason.UNAUTHENTICATED,
    RefusalReason.PERMISSION_DENIED,
}


class EpochKvError(Exception):
    """A request without a result."""


class RefusedError(EpochKvError):
    """No attempt had an effect. Every failed read is refused."""

    def __init__(self, reason: RefusalReason, message: str) -> None:
        super().__init__(reason, message)
        self.reason = reason
        self.message = message

    def __str__(self) -> str:
        return f"refused ({self.reason.name}): {self.message}"

    def is_final(self) -> bool:
        """Returns whether another attempt, at any node, would be refused too."""
        return self.reason in _FINAL_REASONS


class UnknownOutcomeError(EpochKvError):
    """The write may have executed, or may still execute. Retry or resolve `request_id`."""

    def __init__(self, request_id: bytes, message: str) -> None:
        super().__init__(request_id, message)
        self.request_id = request_id
        self.message = message

    def __str__(self) -> str:
        return f"the outcome of request_id {self.request_id!r} is unknown: {self.message}"


def create_failure(refusal: RefusedError, unknown_id: bytes | None) -> EpochKvError:
    """Returns the error of a request. `unknown_id` is that of a write that may have executed."""
    return refusal if unknown_id is None else UnknownOutcomeError(unknown_id, refusal.message)


class IdExpiredError(EpochKvError):
    """`request_id` has expired. An earlier attempt may have executed, and no later one does."""

    def __init__(self, request_id: bytes) -> None:
        super().__init__(request_id)
        self.request_id = request_id

    def __str__(self) -> str:
        return (
            f"request_id {self.request_id!r} has expired, and its outcome is unknown; "
            "if it is new, check the clocks"
        )


class IdMismatchError(EpochKvError):
    """`request_id` belongs to another operation on the key, so this one did not execute."""

    def __init__(self, request_id: bytes) -> None:
        super().__init__(request_id)
        self.request_id = request_id

    def __str__(self) -> str:
        return f"request_id {self.request_id!r} was used for another operation on this key"
