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

from epochkv import Client, UnknownOutcomeError, WriteStatus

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


@pytest.mark.parametrize("resumes", [False, True], ids=["recover", "repeat"])
@pytest.mark.parametrize(
    ("capacities", "step_count"), [([5, 5, 5], 10), ([5, 5, 1], 22)], ids=["available", "sold_out"]
)
def test_booking_killed_at_every_step_holds_all_legs_or_none(
    cluster: Cluster,
    client: Client,
    prefix: str,
    capacities: list[int],
    step_count: int,
    resumes: bool,
) -> None:
    for fatal_step in itertools.count():
        reference = f"{prefix}{fatal_step}"
        legs = create_legs(client, reference, capacities)
        was_killed = run_until_step(cluster, fatal_step, "book", reference, str(UNITS), *legs)
        assert min(read_capacities(client, legs)) >= 0
        if resumes:
            expected_state = "confirmed" if min(capacities) >= UNITS else "cancelled"
            assert voyage.book_voyage(client, reference, legs, UNITS) == expected_state
        else:
            voyage.recover_bookings(client)
        state = voyage.read_booking(client, reference).state if fatal_step or resumes else None
        assert state in ("confirmed", "cancelled", None)
        held_units = UNITS if state == "confirmed" else 0
        assert read_capacities(client, legs) == [capacity - held_units for capacity in capacities]
        if not was_killed:
            break
    assert fatal_step == step_count


def test_cancellation_killed_at_every_step_returns_capacity_once(
    cluster: Cluster, client: Client, prefix: str
) -> None:
    for fatal_step in itertools.count():
        reference = f"{prefix}{fatal_step}"
        legs = create_legs(client, reference, [5, 5, 5])
        assert voyage.book_voyage(client, reference, legs, UNITS) == "confirmed"
        was_killed = run_until_step(cluster, fatal_step, "cancel", reference)
        voyage.recover_bookings(client)
        expected = {"confirmed": [3, 3, 3], "cancelled": [5, 5, 5]}
        assert (
            read_capacities(client, legs) == expected[voyage.read_booking(client, reference).state]
        )
        assert voyage.cancel_voyage(client, reference) == "cancelled"
        assert read_capacities(client, legs) == [5, 5, 5]
        if not was_killed:
            break
    assert fatal_step == 12


def test_reservation_that_arrives_after_the_recovery_takes_no_capacity(
    cluster: Cluster, client: Client, prefix: str
) -> None:
    legs = create_legs(client, prefix, [5, 5, 5])
    assert run_until_step(cluster, 4, "book", prefix, str(UNITS), *legs)
    assert read_capacities(client, legs) == [3, 5, 5]
    voyage.recover_bookings(client)
    reserve_id = voyage.read_booking(client, prefix).reserve_id
    late = client.reserve(legs[1], UNITS, request_id=reserve_id)
    assert late.status is WriteStatus.CANCELLED
    assert read_capacities(client, legs) == [5, 5, 5]


def test_concurrent_bookings_and_recoveries_conserve_capacity(client: Client, prefix: str) -> None:
    capacities = [60, 41, 50]
    legs = create_legs(client, prefix, capacities)
    references = [f"{prefix}{index}" for index in range(60)]
    with ThreadPoolExecutor(16) as pool:
        tasks = []
        for reference in references:
            tasks += [pool.submit(voyage.book_voyage, client, reference, legs, UNITS) for _ in "ab"]
            if reference.endswith("9"):
                tasks.append(pool.submit(voyage.recover_bookings, client))
        for task in tasks:
            task.result()
    states = [voyage.read_booking(client, reference).state for reference in references]
    assert set(states) == {"confirmed", "cancelled"}
    held_units = UNITS * states.count("confirmed")
    assert held_units <= min(capacities)
    assert read_capacities(client, legs) == [capacity - held_units for capacity in capacities]


@pytest.mark.parametrize("state", ["pending", "confirmed", "cancelling"])
def test_record_without_request_ids_is_cancelled_once(
    client: Client, prefix: str, state: str
) -> None:
    """The first release's example wrote such records, and derived its IDs from the reference."""
    legs = create_legs(client, prefix, [5, 5, 5])
    record = {"reference": prefix, "legs": legs, "units": UNITS, "state": state}
    client.put(voyage.RECORD_PREFIX + prefix, json.dumps(record))
    for leg in legs if state == "confirmed" else legs[:2]:
        client.reserve(leg, UNITS, request_id=f"{prefix}/reserve")
    if state == "cancelling":
        client.add(legs[0], UNITS, request_id=f"{prefix}/release")
    voyage.recover_bookings(client)
    assert voyage.cancel_voyage(client, prefix) == "cancelled"
    assert read_capacities(client, legs) == [5, 5, 5]


def test_bad_records_do_not_block_the_recovery_of_others(client: Client, prefix: str) -> None:
    legs = create_legs(client, prefix, [5, 5])
    with pytest.raises(ValueError, match="empty"):
        voyage.book_voyage(client, prefix, [legs[0], ""], UNITS)
    text_leg, key = f"{prefix}text", voyage.RECORD_PREFIX + prefix
    client.put(key + "0", "not JSON")
    for name, booked_legs in [("1", ["", legs[0]]), ("2", [text_leg, legs[1]]), ("3", legs)]:
        booking = voyage.Booking(prefix + name, booked_legs, 1, "pending", prefix + name)
        client.put(key + name, booking.encode())
        client.put(text_leg, "5")
        for leg in filter(None, booked_legs):
            assert client.reserve(leg, 1, request_id=booking.reserve_id).is_applied
    client.put(text_leg, "closed")
    try:
        with pytest.raises(Exception, match=r"(?s)/0'.*/2'.*NOT_AN_INTEGER"):
            voyage.recover_bookings(client)
        assert read_capacities(client, legs) == [5, 5]
    finally:
        for name in "0123":
            client.delete(key + name)


def test_cancellation_leaves_a_deleted_leg_absent(client: Client, prefix: str) -> None:
    legs = create_legs(client, prefix, [5, 5])
    assert voyage.book_voyage(client, prefix, legs, UNITS) == "confirmed"
    client.delete(legs[0])
    assert voyage.cancel_voyage(client, prefix) == "cancelled"
    assert [client.get(leg).value for leg in legs] == [None, b"5"]


def test_unknown_confirmation_has_its_own_exit_status(
    cluster: Cluster, client: Client, prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    change_state = voyage.change_state

    def lose_result(*arguments: object) -> None:
        change_state(*arguments)
        raise UnknownOutcomeError(b"id", "the result was lost")

    legs = create_legs(client, prefix, [5])
    monkeypatch.setattr(voyage, "change_state", lose_result)
    arguments = ["voyage.py", "--cluster", str(cluster.path), "book", prefix, "1", *legs]
    monkeypatch.setattr(sys, "argv", arguments)
    assert voyage.main() == 4
