"""Client for epochkv, a geo-replicated, linearizable key-value store."""

from epochkv._client import Client
from epochkv._conditions import Absent, Condition, Present, ValueEquals, VersionEquals
from epochkv._outcomes import (
    EpochKvError,
    IdExpiredError,
    IdMismatchError,
    ReadResult,
    RefusalReason,
    RefusedError,
    ScanEntry,
    UnknownOutcomeError,
    WriteResult,
    WriteStatus,
)
from epochkv._request_id import create_request_id

__all__ = [
    "Absent",
    "Client",
    "Condition",
    "EpochKvError",
    "IdExpiredError",
    "IdMismatchError",
    "Present",
    "ReadResult",
    "RefusalReason",
    "RefusedError",
    "ScanEntry",
    "UnknownOutcomeError",
    "ValueEquals",
    "VersionEquals",
    "WriteResult",
    "WriteStatus",
    "create_request_id",
]
