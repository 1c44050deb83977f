"""Operations, outcomes, credentials and failover."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, start_cluster

from epochkv import (
    Absent,
    Client,
    IdExpiredError,
    IdMismatchError,
    Present,
    RefusalReason,
    RefusedError,
    UnknownOutcomeError,
    ValueEquals,
    VersionEquals,
    WriteStatus,
    create_request_id,
)


def test_request_id_is_a_current_uuid7_with_a_lifetime() -> None:
    before_ms = time.time_ns() // 1_000_000
    text, lifetime = create_request_id().split("/")
    parsed = uuid.UUID(text)
    assert (parsed.version, parsed.variant, lifetime) == (7, uuid.RFC_4122, "60")
    assert before_ms <= parsed.int >> 80 <= time.time_ns() // 1_000_000


def test_conditions_give_results(client: Client, prefix: str) -> None:
    absent = client.get(prefix)
    assert absent.value is None
    assert client.put(prefix, "x", condition=Present()).status is WriteStatus.CONDITION_FAILED
    put = client.put(prefix, b"", condition=VersionEquals(absent.version))
    assert (put.is_applied, put.version) == (True, absent.version + 1)
    assert client.get(prefix).value == b""
    for condition in (Absent(), ValueEquals("x"), VersionEquals(absent.version)):
        assert client.delete(prefix, condition=condition).status is WriteStatus.CONDITION_FAILED
    swap = client.put(prefix, b"\xff", condition=ValueEquals(b""), returns_previous=True)
    assert (swap.is_applied, swap.previous_value) == (True, b"")
    assert client.add(prefix, 1).status is WriteStatus.NOT_AN_INTEGER
    assert client.delete(prefix).is_applied
    assert client.reserve(prefix, 1).status is WriteStatus.NOT_FOUND


def test_request_ids_make_writes_repeatable(client: Client, prefix: str) -> None:
    assert client.add(prefix, 5).counter == 5
    booking = client.reserve(prefix, 5, request_id="first")
    assert (booking.is_applied, booking.counter) == (True, 0)
    assert client.reserve(prefix, 5, request_id="first") == booking
    assert client.resolve(prefix, "first") == booking
    with pytest.raises(IdMismatchError, match="another operation"):
        client.reserve(prefix, 1, request_id="first")
    assert client.reserve(prefix, 1).status is WriteStatus.OUT_OF_BOUNDS
    assert client.resolve(prefix, "second").status is WriteStatus.CANCELLED
    assert client.add(prefix, 1, request_id="second").status is WriteStatus.CANCELLED


def test_scan_follows_pages(client: Client, prefix: str) -> None:
    keys = [f"{prefix}{index}".encode() for index in range(10)]
    for key in keys:
        client.put(key, key)
    entries = client.scan(prefix, page_size=3)
    assert [(entry.key, entry.value) for entry in entries] == [(key, key) for key in keys]
    assert [entry.key for entry in client.scan(start=keys[2], end=keys[5])] == keys[2:5]


def test_invalid_arguments_are_rejected(client: Client, prefix: str) -> None:
    with pytest.raises(RefusedError, match="value_size 1048577") as raised:
        client.put(prefix, bytes(2**20 + 1))
    assert raised.value.reason is RefusalReason.INVALID
    with pytest.raises(ValueError, match="request_id is empty"):
        client.put(prefix, "x", request_id="")
    with pytest.raises(ValueError, match="amount -1"):
        client.reserve(prefix, -1)
    with pytest.raises(TypeError, match="NoneType"):
        client.put(prefix, "x", condition=ValueEquals(None))
    with pytest.raises(ValueError, match="endpoints"):
        Client("127.0.0.1:7000")


def test_absent_delta_is_rejected(client: Client, prefix: str) -> None:
    with pytest.raises(TypeError, match="NoneType"):
        client.add(prefix, None)
    assert client.get(prefix).value is None


def test_boolean_delta_is_rejected(client: Client, prefix: str) -> None:
    with pytest.raises(TypeError, match="bool"):
        client.add(prefix, True)
    assert client.get(prefix).value is None


def test_token_with_a_line_break_is_rejected() -> None:
    with pytest.raises(ValueError, match="line break"):
        Client(["127.0.0.1:7000"], token="secret\n")


def test_roles_apply_over_tls() -> None:
    with start_cluster("--nodes", "1", "--tls") as cluster:
        ca_file = Path(cluster.read_field("ca_file"))
        token = ca_file.with_name("read.token").read_text().strip()
        with Client(cluster.list_endpoints(), ca_file=ca_file, token=token) as reader:
            assert reader.get("key").value is None
            with pytest.raises(RefusedError, match="PERMISSION_DENIED"):
                reader.put("key", "x")
        with (
            Client(cluster.list_endpoints(), ca_file=ca_file) as anonymous,
            pytest.raises(RefusedError, match="UNAUTHENTICATED"),
        ):
            anonymous.get("key")
        with (
            Client(cluster.list_endpoints(), token=token) as plaintext_client,
            pytest.raises(RefusedError, match=r"UNAUTHENTICATED.*requires TLS.*ca_file"),
        ):
            plaintext_client.put("key", "x")


def test_writes_apply_once_while_endpoints_fail() -> None:
    with (
        start_cluster("--nodes", "5") as cluster,
        Client(cluster.list_endpoints(), timeout_s=TIMEOUT_S) as client,
        ThreadPoolExecutor(8) as pool,
    ):
        writes = []
        for action, node_id in (("pause", 1), ("kill", 2)):
            writes += [pool.submit(client.add, "key", 1) for _ in range(200)]
            cluster.inject_fault(action, node_id)
            writes.append(pool.submit(client.add, "key", 1))
            writes[-1].result()
        assert sorted(write.result().counter for write in writes) == list(range(1, 403))
        assert client.get("key").value == b"402"


def test_write_is_unknown_if_it_was_sent_and_refused_if_it_was_not() -> None:
    with (
        start_cluster("--nodes", "1") as cluster,
        Client(cluster.list_endpoints(), timeout_s=3) as client,
    ):
        client.put("key", "0")
        cluster.inject_fault("pause", 1)
        with pytest.raises(UnknownOutcomeError) as unknown:
            client.add("key", 1)
        cluster.inject_fault("kill", 1)
        with pytest.raises(RefusedError, match="UNAVAILABLE"):
            client.add("key", 1)
        cluster.inject_fault("start", 1)
        with Client(cluster.list_endpoints(), timeout_s=TIMEOUT_S) as restarted:
            assert (
                restarted.resolve("key", unknown.value.request_id).status is WriteStatus.CANCELLED
            )
            assert restarted.get("key").value == b"0"


def test_an_expired_request_id_raises_and_writes_nothing(client: Client, prefix: str) -> None:
    request_id = "01890a5d-ac96-774b-bcce-b302099a8057/60"
    with pytest.raises(IdExpiredError, match="check the clocks") as raised:
        client.put(prefix, "value", request_id=request_id)
    assert raised.value.request_id == request_id.encode()
    with pytest.raises(IdExpiredError):
        client.resolve(prefix, request_id)
    assert client.get(prefix).value is None
