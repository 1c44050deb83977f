"""Request IDs that expire, and the cluster's time for them."""

import secrets
import time
import uuid
from collections.abc import Callable
from typing import NamedTuple

from epochkv.v1 import epochkv_pb2 as proto

_MAX_READING_AGE_S = 10.0


def create_request_id(lifetime_s: int = 60) -> str:
    """Returns a new `<UUIDv7>/<lifetime_s>` ID, which the cluster remembers for that long.

    It has the time of this machine's clock. `Client.create_request_id` uses the cluster's.
    """
    return format_request_id(time.time(), lifetime_s)


def format_request_id(unix_s: float, lifetime_s: int) -> str:
    """Returns a new ID with the embedded time `unix_s`."""
    if lifetime_s <= 0:
        raise ValueError(f"lifetime_s {lifetime_s} is not positive")
    unix_ms = int(unix_s * 1000)
    # RFC 9562: 48 bits of time, version 7, 12 random bits, variant 0b10, 62 random bits.
    bits = unix_ms << 80 | 7 << 76 | secrets.randbits(12) << 64 | 0b10 << 62 | secrets.randbits(62)
    return f"{uuid.UUID(int=bits)}/{lifetime_s}"


class _Reading(NamedTuple):
    cluster_s: float
    wall_s: float
    monotonic_s: float


class RequestClock:
    """The time for new request IDs. The cluster tells it, so this machine's clock may be wrong."""

    def __init__(self, read_directory: Callable[[], bytes]) -> None:
        self._read_directory = read_directory
        self._reading: _Reading | None = None

    def get_time_s(self) -> float:
        """Returns the Unix time for a new ID, and first asks a node unless it did so recently."""
        if (reading := self._reading) is not None:
            age_s = time.monotonic() - reading.monotonic_s
            # The monotonic clock stops during a suspension, which only the wall clock shows.
            if max(age_s, time.time() - reading.wall_s) < _MAX_READING_AGE_S:
                return reading.cluster_s + age_s
        response = proto.GetDirectoryResponse.FromString(self._read_directory())
        has_time = response.HasField("request_id_time_ms")
        cluster_s = response.request_id_time_ms / 1000 if has_time else time.time()
        self._reading = _Reading(cluster_s, time.time(), time.monotonic())
        return cluster_s
