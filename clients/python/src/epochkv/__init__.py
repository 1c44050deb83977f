"""Client for epochkv, a geo-replicated, linearizable key-value store."""

from epochkv._async_client import AsyncClient
from epochkv._client import Client
from epochkv._conditions import Absent, Condition, Present, ValueEquals, VersionEquals
from epochkv._operations import (
    Add,
    Check,
    ConfirmHold,
    Delete,
    Get,
    Operation,
    Put,
    Reserve,
    SetTtl,
)
from epochkv._outcomes import (
    EpochKvError,
    Hold,
    HoldResult,
    IdExpiredError,
    IdMismatchError,
    OperationResult,
    ReadResult,
    RefusalReason,
    RefusedError,
    ScanEntry,
    TransactionResult,
    TransactionStatus,
    UnknownOutcomeError,
    WriteResult,
    WriteStatus,
)
from epochkv._request_id import create_request_id
from epochkv._requests import Request
from epochkv._watch import AsyncWatch, Watch, WatchEvent, WatchUpdate

__all__ = [
    "Absent",
    "Add",
    "AsyncClient",
    "AsyncWatch",
    "Check",
    "Client",
    "Condition",
    "ConfirmHold",
    "Delete",
    "EpochKvError",
    "Get",
    "Hold",
    "HoldResult",
    "IdExpiredError",
    "IdMismatchError",
    "Operation",
    "OperationResult",
    "Present",
    "Put",
    "ReadResult",
    "RefusalReason",
    "RefusedError",
    "Request",
    "Reserve",
    "ScanEntry",
    "SetTtl",
    "TransactionResult",
    "TransactionStatus",
    "UnknownOutcomeError",
    "ValueEquals",
    "VersionEquals",
    "Watch",
    "WatchEvent",
    "WatchUpdate",
    "WriteResult",
    "WriteStatus",
    "create_request_id",
]
