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

    @property
    def is_applied(self) -> bool:
        """Whether the write changed the key."""
        return self.status is WriteStatus.APPLIED


@dataclass(frozen=True)
class ReadResult:
    """The state of one key. An absent key has the value `None`, and a version too."""

    value: bytes | None
    version: int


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


class UnknownOutcomeError(EpochKvError):
    """The write may have executed, or may still execute. Retry or resolve `request_id`."""

    def __init__(self, request_id: bytes, message: str) -> None:
        super().__init__(request_id, message)
        self.request_id = request_id
        self.message = message

    def __str__(self) -> str:
        return f"the outcome of request_id {self.request_id!r} is unknown: {self.message}"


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
