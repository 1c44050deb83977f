"""The requests that clients send. Each group of keys has its own prefix."""

import itertools
import random
import time
import uuid
from dataclasses import replace

from kv_audit.history import Attempt, Request

GROUP_SIZES = {
    "hot": 2,
    "leased": 80,
    "pinned": 24,
    "plain": 8,
    "policy": 2000,
    "removed": 100,
    "spread": 400,
    "streamed": 48,
}
"""`plain` keys are written without request IDs. Traffic on `policy` keys changes in phases.

An operator removes request IDs of `removed` keys. `streamed` keys stay in timestamp order.
"""
POLICY_PHASE_S = 15
SHORT_ID_LIFETIME_S = 20
VALUE_SUFFIX_WEIGHTS = {"": 900, "*1400": 60, "*9000": 35, "*100000": 4, "*1000000": 0.5}
"""Sizes of one datagram, of several, and of more than a link sends as datagrams at once."""


def create_uuid7(rng: random.Random) -> str:
    """Returns a UUIDv7 (RFC 9562) with the current time."""
    unix_ms = time.time_ns() // 1_000_000
    number = unix_ms << 80 | 7 << 76 | rng.getrandbits(12) << 64 | 2 << 62 | rng.getrandbits(62)
    return str(uuid.UUID(int=number))


class Workload:
    """A seeded generator of requests on keys that no earlier run has used."""

    def __init__(self, seed: int, regions: list[str]) -> None:
        """Creates the keys for clients in `regions`."""
        self.rng = random.Random(seed)
        self.regions = regions
        self.prefix = f"audit-{uuid.uuid4().hex[:8]}/"
        self.keys = {
            group: [f"{self.prefix}{group}/{index:04}" for index in range(key_count)]
            for group, key_count in GROUP_SIZES.items()
        }
        self.start_s = time.monotonic()
        self.serial_numbers = itertools.count(1)
        self.last_reads: dict[str, tuple[str | None, int | None]] = {}

    def record_read(self, attempt: Attempt) -> None:
        """Remembers a read's result, so that later conditions often hold."""
        if attempt.result is not None and attempt.request.kind == "get":
            self.last_reads[attempt.request.key] = (attempt.result.value, attempt.result.version)

    def choose_key(self, region: str) -> str:
        """Chooses a key. `policy` traffic is in turn spread, on one key, and from one region."""
        group = self.rng.choice(["hot", "pinned", "pinned", "plain", "policy", "policy", "spread"])
        if group == "policy":
            cycle, phase = divmod(int((time.monotonic() - self.start_s) / POLICY_PHASE_S), 3)
            if phase == 1:
                return self.keys[group][cycle]
            if phase == 2 and region != self.regions[cycle % len(self.regions)]:
                group = "spread"
        return self.rng.choice(self.keys[group])

    def create_request(self, key: str) -> Request:
        """Returns a read or a new write. Keys that end in an odd digit are mostly counters."""
        if self.rng.random() < 0.35:
            return Request("get", key)
        serial_number = next(self.serial_numbers)
        suffixes, weights = zip(*VALUE_SUFFIX_WEIGHTS.items(), strict=True)
        put = Request("put", key, value=f"v{serial_number}{self.rng.choices(suffixes, weights)[0]}")
        if key in self.keys["plain"]:
            return put
        write = (
            self.create_counter_write(key) if int(key[-1]) % 2 else self.create_record_write(put)
        )
        request_id = self.rng.choice([f"booking-{serial_number}", create_uuid7(self.rng)])
        return replace(write, request_id=request_id)

    def create_put(self, key: str) -> Request:
        """Returns an unconditional put of a new value, with a request ID."""
        return Request("put", key, create_uuid7(self.rng), f"v{next(self.serial_numbers)}")

    def create_reads(self) -> list[Request]:
        """Returns a read of every key."""
        return [Request("get", key) for keys in self.keys.values() for key in keys]

    def create_counter_write(self, key: str) -> Request:
        """Returns a booking, a bounded or unbounded increment, or a delete."""
        count = self.rng.randint(1, 9)
        choices = [
            Request("add", key, delta=-count, minimum=0),
            Request("add", key, delta=-count, minimum=0, if_present=True),
            Request("add", key, delta=count, maximum=50),
            Request("add", key, delta=count),
            Request("delete", key),
        ]
        return self.rng.choices(choices, [6, 6, 8, 4, 1])[0]

    def create_record_write(self, put: Request) -> Request:
        """Returns `put` with or without a condition, a delete, or an add to a non-integer."""
        value, version = self.last_reads.get(put.key, (None, None))
        return self.rng.choice(
            [
                put,
                replace(put, returns_previous=True),
                replace(put, if_present=self.rng.random() < 0.5),
                replace(put, if_value=value),
                replace(put, if_version=version),
                Request("delete", put.key, if_value=self.rng.choice([None, value])),
                Request("add", put.key, delta=1),
            ]
        )

    def create_short_lived_writes(self) -> list[Request]:
        """Returns increments whose request IDs expire during the run."""
        # The margin covers the clock offset between the client and the nodes.
        expires_at_s = time.monotonic() + SHORT_ID_LIFETIME_S - 2
        return [
            Request(
                "add",
                key,
                f"{create_uuid7(self.rng)}/{SHORT_ID_LIFETIME_S}",
                delta=1,
                expires_at_s=expires_at_s,
            )
            for key in self.keys["pinned"] + self.keys["hot"]
        ]
