"""Transactions, reads of several keys, expiry and holds."""

import time

import pytest
from conftest import TIMEOUT_S

from epochkv import (
    Absent,
    Add,
    Check,
    Client,
    ConfirmHold,
    Delete,
    Get,
    IdExpiredError,
    IdMismatchError,
    Put,
    RefusalReason,
    RefusedError,
    Reserve,
    SetTtl,
    TransactionStatus,
    ValueEquals,
    WriteStatus,
)


def create_legs(client: Client, prefix: str) -> list[str]:
    legs = [f"{prefix}leg/{index}" for index in range(2)]
    assert client.transact(Put(leg, "5") for leg in legs).is_applied
    return legs


def read_values(client: Client, keys: list[str]) -> list[bytes | None]:
    return [result.value for result in client.get_many(keys)]


def test_transaction_applies_all_operations_or_none(client: Client, prefix: str) -> None:
    legs, record = create_legs(client, prefix), prefix + "booking"
    result = client.transact([Put(record, "x"), Reserve(legs[0], 2), Reserve(legs[1], 6)])
    assert result.status is TransactionStatus.ABORTED
    assert result.failures == {2: WriteStatus.OUT_OF_BOUNDS}
    assert read_values(client, [*legs, record]) == [b"5", b"5", None]

    operations = [
        Check(legs[0], ValueEquals("5")),
        Put(record, "x", condition=Absent()),
        Add(legs[1], -1),
        Delete(prefix + "absent", is_optional=True),
        Get(legs[1]),
    ]
    result = client.transact(operations)
    assert (result.is_applied, result.failures) == (True, {3: WriteStatus.NOT_FOUND})
    assert (result.results[2].counter, result.results[4].value) == (4, b"4")
    assert read_values(client, [*legs, record]) == [b"5", b"4", b"x"]


def test_request_id_gives_the_original_result_through_any_key(client: Client, prefix: str) -> None:
    legs = create_legs(client, prefix)
    for _ in range(2):
        assert client.reserve_all(dict.fromkeys(legs, 2), request_id="first").is_applied
    for leg in legs:
        resolved = client.resolve(leg, "first")
        assert (resolved.is_applied, resolved.counter, resolved.previous_value) == (
            True,
            None,
            None,
        )
        assert [result.counter for result in resolved.transaction.results] == [3]
    with pytest.raises(IdMismatchError):
        client.reserve_all(dict.fromkeys(legs, 1), request_id="first")
    with pytest.raises(IdExpiredError):
        client.reserve_all(
            dict.fromkeys(legs, 1), request_id="01700000-0000-7000-8000-000000000000"
        )
    assert client.resolve(legs[1], "second").status is WriteStatus.CANCELLED
    result = client.reserve_all(dict.fromkeys(legs, 1), request_id="second")
    assert result.status is TransactionStatus.CANCELLED
    assert read_values(client, legs) == [b"3", b"3"]


def test_invalid_operation_is_named_and_nothing_applies(client: Client, prefix: str) -> None:
    put = Put(prefix, "x")
    for operation in [Reserve("leg", 0), Put("key", None), Put("key", "x", ttl_s=0), "get"]:
        with pytest.raises((TypeError, ValueError), match="index 1"):
            client.transact([put, operation])
    for operations, expected in [([put, Get("")], "index 1"), ([put] * 200, "200")]:
        with pytest.raises(RefusedError, match=expected) as error:
            client.transact(operations)
        assert error.value.reason is RefusalReason.INVALID
    with pytest.raises(TypeError, match="one key"):
        client.get_many("key")
    assert client.get(prefix).value is None


def wait_for_values(client: Client, keys: list[str], expected: list[bytes | None]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while (values := read_values(client, keys)) != expected:
        assert time.monotonic() < deadline, values
        time.sleep(0.05)


def test_ttl_is_read_changed_and_enforced(client: Client, prefix: str) -> None:
    client.put(prefix, "1", ttl_s=900)
    client.put(prefix, "2", keeps_ttl=True)
    assert 800 < client.get(prefix).ttl_s <= 900
    assert client.transact([SetTtl(prefix, None)]).is_applied
    assert client.get(prefix).ttl_s is None
    assert client.set_ttl(prefix, 0.05).is_applied
    wait_for_values(client, [prefix], [None])
    assert client.set_ttl(prefix, 1).status is WriteStatus.NOT_FOUND


def test_hold_ends_once(client: Client, prefix: str) -> None:
    legs, key = create_legs(client, prefix), prefix + "hold"
    result = client.create_hold(key, {legs[0]: 1, legs[1]: 6}, 900)
    assert (result.status, result.failed_leg_index) == (WriteStatus.OUT_OF_BOUNDS, 1)
    hold_id = client.create_hold(key, dict.fromkeys(legs, 2), 900).hold_id
    assert client.extend_hold(key, hold_id, 2000).is_applied
    hold = client.get_hold(key)
    assert (hold.hold_id, hold.legs) == (hold_id, [(leg.encode(), 2) for leg in legs])
    assert 1900 < hold.ttl_s <= 2000
    assert client.put(key, "x").status is WriteStatus.KEY_IS_HOLD
    assert client.transact([ConfirmHold(key, hold_id), Put(prefix + "booking", "x")]).is_applied
    assert client.release_hold(key, hold_id).status is WriteStatus.HOLD_CONFIRMED
    assert (client.get_hold(key), read_values(client, legs)) == (None, [b"3", b"3"])

    hold_id = client.create_hold(key, dict.fromkeys(legs, 3), 0.05).hold_id
    wait_for_values(client, [key, *legs], [None, b"3", b"3"])
    assert client.confirm_hold(key, hold_id).status is WriteStatus.HOLD_EXPIRED


def test_result_is_true_only_if_it_has_applied(client: Client, prefix: str) -> None:
    assert client.put(prefix, "3")
    for is_expected in (True, False):
        assert bool(client.reserve(prefix, 1)) is is_expected
        assert bool(client.reserve_all({prefix: 1})) is is_expected
        assert bool(client.create_hold(f"{prefix}{is_expected}", {prefix: 1}, 600)) is is_expected


def test_get_many_reports_a_hold(client: Client, prefix: str) -> None:
    client.put(prefix + "leg", "10")
    client.create_hold(prefix + "hold", {prefix + "leg": 1}, 600)
    assert client.get(prefix + "hold").is_hold
    assert client.get_many([prefix + "hold"])[0].is_hold
    results = client.get_many([prefix + "leg", prefix + "hold", prefix + "absent"])
    assert [result.is_hold for result in results] == [False, True, False]
