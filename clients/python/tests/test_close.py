"""Closing a client from another thread or a signal handler during a call."""

import socket
from concurrent.futures import ThreadPoolExecutor
from time import monotonic, sleep

import grpc
import pytest
from conftest import TIMEOUT_S, Cluster
from test_connections import start_proxy

from epochkv import Client, RefusedError, UnknownOutcomeError
from epochkv._transport import _HEALTH_METHOD, _Endpoint


def test_close_during_a_write_reports_its_request_id(
    cluster: Cluster, client: Client, prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    with start_proxy(cluster.list_endpoints()[0]) as proxy, ThreadPoolExecutor(1) as pool:
        closing = Client([proxy.address], timeout_s=TIMEOUT_S, attempt_timeout_s=TIMEOUT_S)
        closing.put(prefix, "5")
        send_all = socket.socket.sendall

        def drop_replies(target: socket.socket, data: bytes) -> None:
            if "{}:{}".format(*target.getsockname()) != proxy.address:
                send_all(target, data)

        monkeypatch.setattr(socket.socket, "sendall", drop_replies)
        write = pool.submit(closing.reserve, prefix, 2, request_id="closed")
        deadline = monotonic() + TIMEOUT_S
        while client.get(prefix).value != b"3":
            assert monotonic() < deadline
            sleep(0.01)
        closing.close()
        with pytest.raises(UnknownOutcomeError) as unknown:
            write.result()
        assert unknown.value.request_id == b"closed"
        with pytest.raises(RefusedError, match="closed"):
            closing.get(prefix)


@pytest.mark.parametrize("is_replacement", [False, True])
def test_close_during_channel_creation_closes_the_new_channel(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, is_replacement: bool
) -> None:
    endpoint = _Endpoint(cluster.list_endpoints()[0], None)
    create_channel = endpoint._create_channel

    def close_and_create_channel() -> grpc.Channel:
        # A signal handler runs on the interrupted thread. The assertion replaces a deadlock.
        assert endpoint._lock.acquire(blocking=False), "_lock is not reentrant"
        endpoint._lock.release()
        endpoint.close()
        return create_channel()

    monkeypatch.setattr(endpoint, "_create_channel", close_and_create_channel)
    if is_replacement:
        endpoint._channel, endpoint._has_connected = create_channel(), True
        endpoint._replace_channel(endpoint._channel)
    with pytest.raises(RefusedError, match="the client is closed"):
        endpoint.call(_HEALTH_METHOD, b"", (), TIMEOUT_S)
