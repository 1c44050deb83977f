"""Preconditions of puts and deletes. The cluster evaluates them when the write executes."""

from dataclasses import dataclass

from epochkv.v1 import epochkv_pb2 as proto


@dataclass(frozen=True)
class Absent:
    """The key has no value."""


@dataclass(frozen=True)
class Present:
    """The key has a value."""


@dataclass(frozen=True)
class ValueEquals:
    """The key has this value."""

    value: bytes | str


@dataclass(frozen=True)
class VersionEquals:
    """The key, present or absent, has this version."""

    version: int


Condition = Absent | Present | ValueEquals | VersionEquals


def encode_bytes(data: bytes | str) -> bytes:
    """Encodes text as UTF-8. Protobuf would read `None` as an unset field, so it is rejected."""
    if isinstance(data, str):
        return data.encode()
    if not isinstance(data, bytes):
        raise TypeError(f"expected bytes or str, got {type(data).__name__}")
    return data


def encode_condition(condition: Condition | None) -> proto.Condition | None:
    """Returns the message of `condition`."""
    match condition:
        case None:
            return None
        case Absent() | Present():
            return proto.Condition(is_present=isinstance(condition, Present))
        case ValueEquals(value):
            return proto.Condition(value_equals=encode_bytes(value))
        case VersionEquals(int(version)):
            return proto.Condition(version_equals=version)
    raise TypeError(f"condition {condition!r} is not a valid Condition")
