"""Closing a client while another thread writes."""

import socket
from concurrent.futures import ThreadPoolExecutor
from time import monotonic, sleep

import pytest
from conftest import TIMEOUT_S, Cluster
from test_connections import start_proxy

from epochkv import Client, RefusedError, UnknownOutcomeError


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
