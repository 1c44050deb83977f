"""Request IDs that expire, and the cluster's time for them."""

import math
import secrets
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

from epochkv._outcomes import RefusalReason, RefusedError
from epochkv.v1 import epochkv_pb2 as proto

_MAX_READING_AGE_S = 10.0
_MAX_LIFETIME_S = 2**32 - 1
_VARIANT_DIGITS = dict(zip("0123456789abcdef", "89ab" * 4, strict=True))
# A part of the refusal of a request ID whose time is too far ahead.
_FUTURE_ID = "the time in request_id is"


def is_future_id_refusal(refusal: RefusedError) -> bool:
    """Returns whether the node has refused the time in the request ID."""
    return refusal.reason is RefusalReason.INVALID and _FUTURE_ID in refusal.message


def create_request_id(lifetime_s: int = 60) -> str:
    """Returns a new `<UUIDv7>/<lifetime_s>` ID, which the cluster remembers for that long.

    It has the time of this machine's clock. `Client.create_request_id` uses the cluster's.
    The lifetime is no deadline: only `Client.resolve` stops a write in flight.
    """
    return format_request_id(time.time(), lifetime_s)


def format_request_id(unix_s: float, lifetime_s: int) -> str:
    """Returns a new ID with the embedded time `unix_s`."""
    return _format_request_ids(unix_s, lifetime_s, 1)[0]


def _format_request_ids(unix_s: float, lifetime_s: int, count: int) -> list[str]:
    if lifetime_s <= 0:
        raise ValueError(f"lifetime_s {lifetime_s} is not positive")
    # The nodes take an ID with any suffix but such an integer for a permanent one.
    if not lifetime_s <= _MAX_LIFETIME_S:
        raise ValueError(f"lifetime_s {lifetime_s} exceeds {_MAX_LIFETIME_S}")
    # RFC 9562: 48 bits of time, version 7, 12 random bits, variant 0b10, 62 random bits.
    time_digits, suffix = f"{int(unix_s * 1000):012x}", math.ceil(lifetime_s)
    prefix = f"{time_digits[:8]}-{time_digits[8:]}-7"
    digits = secrets.token_hex(10 * count)
    return [
        f"{prefix}{digits[start : start + 3]}-{_VARIANT_DIGITS[digits[start + 3]]}"
        f"{digits[start + 4 : start + 7]}-{digits[start + 7 : start + 19]}/{suffix}"
        for start in range(0, 20 * count, 20)
    ]


class _Reading(NamedTuple):
    """The cluster's time, with the local clocks from before the call that asked for it."""

    cluster_s: float
    wall_s: float
    monotonic_s: float
    expired_times: list[range]

    def get_time_s(self) -> float:
        return self.cluster_s + time.monotonic() - self.monotonic_s

    def is_recent(self) -> bool:
        # The monotonic clock stops during a suspension, which only the wall clock shows.
        age_s = max(time.monotonic() - self.monotonic_s, time.time() - self.wall_s)
        return age_s < _MAX_READING_AGE_S


class RequestClock:
    """The time for new request IDs. The cluster tells it, so this machine's clock may be wrong."""

    def __init__(self, read_directories: Callable[[], Iterator[bytes]]) -> None:
        """`read_directories` asks one node after the other."""
        self._read_directories = read_directories
        self._reading: _Reading | None = None
        self._expired_reading: _Reading | None = None

    def expire_reading(self) -> None:
        """Makes the next ID ask a node for the time."""
        self._expired_reading = self._reading

    def _has_current_reading(self) -> bool:
        reading = self._reading
        return reading is not None and reading is not self._expired_reading and reading.is_recent()

    def get_time_s(self) -> float:
        """Returns the Unix time for a new ID, and first asks a node unless it did so recently."""
        # A pause of the process can make the first answer old.
        for _ in range(2):
            if self._has_current_reading() or (reading := self._read_time()) is None:
                break
            self._reading = reading
        return time.time() if self._reading is None else self._reading.get_time_s()

    def create_request_ids(self, lifetime_s: int, count: int) -> list[str]:
        """Returns new IDs whose expiry skips the times that wrong clocks have left expired."""
        return self._format_ids(self.get_time_s(), lifetime_s, count)

    def try_create_request_id(self, lifetime_s: int) -> str | None:
        """Returns a new ID if that needs no call."""
        if not self._has_current_reading() or self._reading is None:
            return None
        return self._format_ids(self._reading.get_time_s(), lifetime_s, 1)[0]

    def _format_ids(self, time_s: float, lifetime_s: int, count: int) -> list[str]:
        added_s = 0
        for times in self._reading.expired_times if self._reading and lifetime_s > 0 else []:
            if times.start <= int(time_s) + added_s + lifetime_s < times.stop:
                added_s = times.stop - int(time_s)
        return _format_request_ids(time_s, lifetime_s + added_s, count)

    def _read_time(self) -> _Reading | None:
        """Asks the nodes until one has a confirmed time. Otherwise takes an outdated one."""
        wall_s, monotonic_s = time.time(), time.monotonic()
        reading = None
        for encoded in self._read_directories():
            response = proto.GetDirectoryResponse.FromString(encoded)
            if response.HasField("request_id_time_ms"):
                time_s = response.request_id_time_ms / 1000
                expired_times = [range(t.start_s, t.end_s) for t in response.expired_times]
                reading = _Reading(time_s, wall_s, monotonic_s, expired_times)
                if not response.is_time_outdated:
                    break
        return reading
