"""Generated request IDs have the cluster's time."""

import socket
import time
from collections.abc import Iterator
from types import SimpleNamespace

import grpc
import pytest
from conftest import Cluster

from epochkv import Client, IdExpiredError, RefusedError, create_request_id
from epochkv._request_id import RequestClock, format_request_id
from epochkv._transport import _Endpoint
from epochkv.v1 import epochkv_pb2 as proto


@pytest.mark.parametrize("offset_s", [-86_400, 86_400])
def test_wrong_clock_fails_no_write(
    client: Client, prefix: str, monkeypatch: pytest.MonkeyPatch, offset_s: int
) -> None:
    assert client.add(prefix, 1).counter == 1
    # gRPC computes its deadlines from `time.time`, so only this module gets the wrong clock.
    clock = SimpleNamespace(time=lambda: time.time() + offset_s, monotonic=time.monotonic)
    monkeypatch.setattr("epochkv._request_id.time", clock)
    with pytest.raises((IdExpiredError, RefusedError)):
        client.add(prefix, 1, request_id=create_request_id())
    assert client.add(prefix, 1).counter == 2
    assert client.add(prefix, 1, request_id=client.create_request_id(600)).counter == 3


def encode_time(time_s: int | None) -> bytes:
    time_ms = None if time_s is None else time_s * 1000
    return proto.GetDirectoryResponse(request_id_time_ms=time_ms).SerializeToString()


def test_node_without_the_time_is_skipped_and_the_local_time_is_not_cached() -> None:
    rounds = iter([[None], [None, 5_000]])
    clock = RequestClock(lambda: map(encode_time, next(rounds)))
    assert clock.get_time_s() == pytest.approx(time.time(), abs=60)
    assert clock.get_time_s() == pytest.approx(5_000, abs=60)


def test_answer_from_before_a_pause_gives_no_old_time(monkeypatch: pytest.MonkeyPatch) -> None:
    state = SimpleNamespace(time_s=0)
    local_clock = SimpleNamespace(time=lambda: state.time_s, monotonic=lambda: state.time_s)
    monkeypatch.setattr("epochkv._request_id.time", local_clock)

    def read_directories() -> Iterator[bytes]:
        answer = encode_time(5_000 + state.time_s)
        state.time_s = 65
        yield answer

    assert RequestClock(read_directories).get_time_s() == 5_065


def test_lifetime_skips_the_expired_times() -> None:
    times = proto.ExpiredTimes(start_s=8_000, end_s=9_000)
    response = proto.GetDirectoryResponse(request_id_time_ms=5_000_000, expired_times=[times])
    clock = RequestClock(lambda: iter([response.SerializeToString()]))
    lifetimes_s = [int(clock.create_request_ids(s, 1)[0].split("/")[1]) for s in (60, 3_600)]
    assert lifetimes_s == [60, pytest.approx(7_600, abs=60)]


def test_float_lifetime_is_rounded_up_and_an_excessive_one_is_rejected() -> None:
    assert [format_request_id(0, s).split("/")[1] for s in (2.0, 2.5)] == ["2", "3"]
    for lifetime_s in (2**32, float("inf"), float("nan")):
        with pytest.raises(ValueError, match="lifetime_s"):
            create_request_id(lifetime_s)


def test_reading_from_before_a_clock_correction_fails_no_write(client: Client, prefix: str) -> None:
    offsets_s = iter([7_200, 0])
    client._clock = RequestClock(lambda: iter([encode_time(int(time.time()) + next(offsets_s))]))
    assert client.add(prefix, 1).counter == 1


def test_reading_of_the_time_counts_toward_the_timeout(cluster: Cluster, prefix: str) -> None:
    def read_directories() -> Iterator[bytes]:
        time.sleep(2)
        yield encode_time(int(time.time()))

    with Client(cluster.list_endpoints(), timeout_s=2) as client:
        client._clock = RequestClock(read_directories)
        with pytest.raises(RefusedError, match="UNAVAILABLE"):
            client.add(prefix, 1)


def test_outdated_time_is_used_only_without_another() -> None:
    outdated = proto.GetDirectoryResponse(request_id_time_ms=1_000_000, is_time_outdated=True)
    for others, expected_s in [([encode_time(5_000)], 5_000), ([encode_time(None)], 1_000)]:
        clock = RequestClock(iter([iter([outdated.SerializeToString(), *others])]).__next__)
        assert clock.get_time_s() == pytest.approx(expected_s, abs=60)


def test_reading_is_not_used_again_after_an_expired_id(client: Client, prefix: str) -> None:
    offsets_s = iter([-120, 0])
    client._clock = RequestClock(lambda: iter([encode_time(int(time.time()) + next(offsets_s))]))
    with pytest.raises(IdExpiredError):
        client.add(prefix, 1)
    assert client.add(prefix, 1).counter == 1


@pytest.mark.xfail(raises=IdExpiredError, strict=True, reason="a known issue")
def test_reading_from_before_slow_clocks_were_corrected_fails_no_write(
    client: Client, prefix: str
) -> None:
    offsets_s = iter([-120, 0])
    client._clock = RequestClock(lambda: iter([encode_time(int(time.time()) + next(offsets_s))]))
    assert client.add(prefix, 1).counter == 1


def test_expired_id_is_not_replaced_after_an_unknown_attempt(
    client: Client, prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    class LostReplyError(grpc.RpcError):
        def code(self) -> grpc.StatusCode:
            return grpc.StatusCode.UNAVAILABLE

        def details(self) -> str:
            return "the reply was lost"

    request_ids: list[bytes] = []
    call_endpoint = _Endpoint.call

    def lose_first_reply(
        endpoint: _Endpoint,
        method: str,
        request: bytes,
        metadata: tuple[tuple[str, str], ...],
        timeout_s: float,
    ) -> bytes:
        if method.endswith("/Add"):
            request_ids.append(proto.AddRequest.FromString(request).request_id)
            if len(request_ids) == 1:
                raise LostReplyError
        return call_endpoint(endpoint, method, request, metadata, timeout_s)

    offsets_s = iter([-120, 0])
    client._clock = RequestClock(lambda: iter([encode_time(int(time.time()) + next(offsets_s))]))
    monkeypatch.setattr(_Endpoint, "call", lose_first_reply)
    with pytest.raises(IdExpiredError):
        client.add(prefix, 1)
    assert len(request_ids) > 1
    assert set(request_ids) == {request_ids[0]}


def test_silent_endpoints_leave_time_for_a_write(cluster: Cluster, prefix: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        silent_endpoints = [f"127.0.0.1:{server.getsockname()[1]}"] * 8
        with Client([cluster.list_endpoints()[0], *silent_endpoints]) as client:
            read_directories = client._clock._read_directories
            # Without a time in any answer, the clock asks every endpoint.
            client._clock = RequestClock(lambda: (encode_time(None) for _ in read_directories()))
            assert client.add(prefix, 1).counter == 1
