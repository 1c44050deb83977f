"""The voyage example neither oversells nor leaks capacity."""

import itertools
import json
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import voyage
from conftest import Cluster

from epochkv import Client, UnknownOutcomeError

UNITS = 2


def create_legs(client: Client, prefix: str, capacities: list[int]) -> list[str]:
    legs = [f"{prefix}/leg/{index}" for index in range(len(capacities))]
    for leg, capacity in zip(legs, capacities, strict=True):
        client.put(leg, str(capacity))
    return legs


def read_capacities(client: Client, legs: list[str]) -> list[int]:
    return [int(client.get(leg).value) for leg in legs]


def run_until_step(cluster: Cluster, fatal_step: int, *arguments: str) -> bool:
    """Runs the example's command line, and returns whether it was killed."""
    script = Path(__file__).with_name("crashing_voyage.py")
    command = [sys.executable, script, str(fatal_step), "--cluster", cluster.path, *arguments]
    environment = {**os.environ, "PYTHONPATH": str(Path(voyage.__file__).parent)}
    process = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert process.returncode in (0, 1, -signal.SIGKILL)
    assert "Traceback" not in process.stderr, process.stderr
    return process.returncode == -signal.SIGKILL


def read_state(client: Client, reference: str) -> str | None:
    value = client.get(voyage.RECORD_PREFIX + reference).value
    return value and json.loads(value)["state"]


@pytest.mark.parametrize("capacities", [[5, 5, 5], [5, 5, 1]], ids=["available", "sold_out"])
def test_booking_killed_at_every_step_holds_all_legs_or_none(
    cluster: Cluster, client: Client, prefix: str, capacities: list[int]
) -> None:
    is_available = min(capacities) >= UNITS
    booked = [capacity - UNITS for capacity in capacities]
    for fatal_step in itertools.count():
        reference = f"{prefix}{fatal_step}"
        legs = create_legs(client, reference, capacities)
        was_killed = run_until_step(cluster, fatal_step, "book", reference, str(UNITS), *legs)
        expected = ("confirmed", booked) if is_available and fatal_step else (None, capacities)
        assert (read_state(client, reference), read_capacities(client, legs)) == expected
        state = voyage.book_voyage(client, reference, legs, UNITS)
        expected = ("confirmed", booked) if is_available else ("unavailable", capacities)
        assert (state, read_capacities(client, legs)) == expected
        if not was_killed:
            break
    assert fatal_step == 2, "a booking is one call"


def test_cancellation_killed_at_every_step_returns_capacity_once(
    cluster: Cluster, client: Client, prefix: str
) -> None:
    for fatal_step in itertools.count():
        reference = f"{prefix}{fatal_step}"
        legs = create_legs(client, reference, [5, 5, 5])
        assert voyage.book_voyage(client, reference, legs, UNITS) == "confirmed"
        was_killed = run_until_step(cluster, fatal_step, "cancel", reference)
        expected = {"confirmed": [3, 3, 3], "cancelled": [5, 5, 5]}
        assert read_capacities(client, legs) == expected[read_state(client, reference)]
        assert voyage.cancel_voyage(client, reference) == "cancelled"
        assert voyage.book_voyage(client, reference, legs, UNITS) == "cancelled"
        assert read_capacities(client, legs) == [5, 5, 5]
        if not was_killed:
            break
    assert fatal_step == 4


def test_concurrent_bookings_sell_all_capacity_and_cancellations_return_it(
    client: Client, prefix: str
) -> None:
    capacities = [60, 41, 50]
    legs = create_legs(client, prefix, capacities)
    references = [f"{prefix}{index}" for index in range(60)]
    with ThreadPoolExecutor(16) as pool:
        repeated = [reference for reference in references for _ in range(2)]
        list(pool.map(lambda name: voyage.book_voyage(client, name, legs, UNITS), repeated))
        confirmed = [reference for reference in repeated if read_state(client, reference)]
        assert (len(confirmed), read_capacities(client, legs)) == (2 * 20, [20, 1, 10])
        list(pool.map(lambda name: voyage.cancel_voyage(client, name), confirmed))
    assert read_capacities(client, legs) == capacities


def test_records_of_the_earlier_example_are_cancelled_or_named(client: Client, prefix: str) -> None:
    legs, key = create_legs(client, prefix, [3, 3]), voyage.RECORD_PREFIX + prefix
    record = {"reference": prefix, "legs": legs, "units": UNITS, "reserve_id": "id"}
    client.put(key, json.dumps({**record, "state": "pending"}))
    with pytest.raises(ValueError, match="recover"):
        voyage.cancel_voyage(client, prefix)
    client.put(key, json.dumps({**record, "state": "confirmed"}))
    assert voyage.cancel_voyage(client, prefix) == "cancelled"
    assert read_capacities(client, legs) == [5, 5]


def test_cancellation_leaves_a_deleted_leg_absent(client: Client, prefix: str) -> None:
    legs = create_legs(client, prefix, [5, 5])
    assert voyage.book_voyage(client, prefix, legs, UNITS) == "confirmed"
    client.delete(legs[0])
    assert voyage.cancel_voyage(client, prefix) == "cancelled"
    assert [client.get(leg).value for leg in legs] == [None, b"5"]


def test_unknown_confirmation_has_its_own_exit_status(
    cluster: Cluster, client: Client, prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    transact = Client.transact

    def lose_result(*arguments: object) -> None:
        transact(*arguments)
        raise UnknownOutcomeError(b"id", "the result was lost")

    legs = create_legs(client, prefix, [5])
    monkeypatch.setattr(Client, "transact", lose_result)
    arguments = ["voyage.py", "--cluster", str(cluster.path), "book", prefix, "1", *legs]
    monkeypatch.setattr(sys, "argv", arguments)
    assert voyage.main() == 4
