"""Dead connections, the return to the first endpoint, and a node without TLS."""

import contextlib
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, Cluster, start_cluster

from epochkv import Client, RefusedError, Request


class Proxy:
    """Forwards TCP connections to `target`, and records what clients send."""

    def __init__(self, target: str) -> None:
        """Starts to listen."""
        self.set_target(target)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets = [self._listener]
        self._generation = 0
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.received = bytearray()
        self.connection_count = 0
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def drop_open_connections(self) -> None:
        """Discards all further data of the open connections, and closes none."""
        self._generation += 1

    def set_target(self, target: str) -> None:
        """Forwards new connections to `target`, and keeps the open ones."""
        host, port = target.rsplit(":", 1)
        self._target = (host, int(port))

    def close(self) -> None:
        """Closes the listener and every connection."""
        for each in self._sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                try:
                    node = socket.create_connection(self._target)
                except ConnectionError:
                    client.close()
                    continue
                self._sockets += [client, node]
                self.connection_count += 1
                for arguments in ((client, node, self.received), (node, client, bytearray())):
                    threading.Thread(target=self._forward_data, args=arguments, daemon=True).start()

    def _forward_data(self, source: socket.socket, target: socket.socket, log: bytearray) -> None:
        generation = self._generation
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and generation == self._generation:
                log += data
                target.sendall(data)
        if generation == self._generation:
            with contextlib.suppress(OSError):
                target.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def start_proxy(target: str) -> Iterator[Proxy]:
    with contextlib.closing(Proxy(target)) as proxy:
        yield proxy


def test_write_outlives_a_connection_that_carries_nothing(cluster: Cluster, prefix: str) -> None:
    with start_proxy(cluster.list_endpoints()[0]) as proxy, Client([proxy.address]) as client:
        assert client.add(prefix, 1).counter == 1
        proxy.drop_open_connections()
        assert client.add(prefix, 1).counter == 2


def test_client_returns_to_its_first_endpoint_after_a_restart() -> None:
    with (
        start_cluster("--nodes", "3") as cluster,
        start_proxy(cluster.list_endpoints()[0]) as proxy,
        Client([proxy.address, *cluster.list_endpoints()[1:]], timeout_s=TIMEOUT_S) as client,
    ):
        client.put("key", "before")
        cluster.inject_fault("kill", 1)
        client.put("key", "during")
        cluster.inject_fault("start", 1)
        deadline = time.monotonic() + TIMEOUT_S
        while b"after-restart" not in proxy.received:
            assert time.monotonic() < deadline, "the client stays at another endpoint"
            client.put("key", "after-restart")


@pytest.mark.parametrize("kind", ["call", "batch", "scan"])
def test_client_with_a_prefix_token_returns_to_its_first_endpoint(kind: str) -> None:
    token = "0123456789abcdef" * 2
    with start_cluster("--nodes", "1", "--tls") as cluster:
        cluster.inject_fault("stop", 1)
        with Path(cluster.read_field("ca_file")).with_name("tokens").open("a") as file:
            file.write(f"\nwrite {token} prefix=orders/\n")
        cluster.inject_fault("start", 1)
        options = {"token": token, "ca_file": cluster.read_field("ca_file")}
        with Client(cluster.list_endpoints() * 2, timeout_s=TIMEOUT_S, **options) as client:
            send_request = {
                "call": lambda: client.put("orders/1", "x", ttl_s=600),
                "batch": lambda: client.execute_batch([Request.get_many(["orders/1"])]),
                "scan": lambda: list(client.scan("orders/")),
            }[kind]
            client._transport._preferred_index = 1
            deadline = time.monotonic() + TIMEOUT_S
            while client._transport._preferred_index > 0:
                assert time.monotonic() < deadline, "the client stays at its second endpoint"
                send_request()


def test_tls_client_is_told_that_the_node_has_no_tls(cluster: Cluster, tmp_path: Path) -> None:
    command = [os.environ["EPOCHKV"], "certs", "node", "--output-dir", str(tmp_path)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    with (
        Client(cluster.list_endpoints(), ca_file=tmp_path / "ca.pem") as client,
        pytest.raises(RefusedError, match=r"UNAUTHENTICATED.*has no TLS"),
    ):
        client.get("key")


def test_scan_reads_the_following_ranges_ahead(cluster: Cluster, prefix: str) -> None:
    keys = [f"{prefix}{index:03}" for index in range(120)]
    command = [os.environ["EPOCHKV"], "range", "split", *keys[3::3], "--cluster", str(cluster.path)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    with (
        start_proxy(cluster.list_endpoints()[0]) as proxy,
        Client([proxy.address], timeout_s=TIMEOUT_S) as client,
    ):
        for key in keys:
            client.put(key, key)
        for page_size in (None, 2, 3):
            entries = client.scan(prefix, end=keys[-1], page_size=page_size)
            assert [entry.value.decode() for entry in entries] == keys[:-1]

        proxy.received.clear()
        entries = client.scan(prefix, page_size=1)
        assert [next(entries).key.decode() for _ in range(2)] == keys[:2]
        deadline = time.monotonic() + TIMEOUT_S
        while keys[30].encode() not in proxy.received:
            assert time.monotonic() < deadline, "the client has not requested a later range"
            time.sleep(0.02)


def test_client_leaves_an_isolated_node_behind_a_load_balancer() -> None:
    with (
        start_cluster("--nodes", "3") as cluster,
        start_proxy(cluster.list_endpoints()[0]) as proxy,
        Client([proxy.address], timeout_s=TIMEOUT_S) as client,
    ):
        client.put("key", "value")
        cluster.inject_fault("isolate", 1)
        proxy.set_target(cluster.list_endpoints()[1])
        assert client.get("key").value == b"value"


def test_client_works_after_the_main_thread_has_returned(
    cluster: Cluster, client: Client, prefix: str
) -> None:
    for index in range(3):
        client.put(f"{prefix}{index}", "value")
    program = f"""
import threading, epochkv
def count_entries():
    threading.main_thread().join()
    client = epochkv.Client({cluster.list_endpoints()}, timeout_s={TIMEOUT_S})
    print(len(list(client.scan("{prefix}", page_size=1))))
threading.Thread(target=count_entries).start()
"""
    assert subprocess.check_output([sys.executable, "-c", program], timeout=TIMEOUT_S) == b"3\n"


def test_new_client_passes_a_region_of_silent_endpoints(cluster: Cluster, prefix: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        silent_endpoints = [f"127.0.0.1:{server.getsockname()[1]}"] * 18
        with Client([*silent_endpoints, *cluster.list_endpoints()]) as client:
            assert client.add(prefix, 1).counter == 1


@pytest.mark.parametrize("endpoint", ["http://127.0.0.1:7000", "127.0.0.1", "a:1,b:2", "a:1/"])
def test_endpoint_must_be_a_host_with_a_port(endpoint: str) -> None:
    with pytest.raises(ValueError, match="is not host:port"):
        Client([endpoint])


def test_client_ignores_web_proxies(
    cluster: Cluster, prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    with start_proxy(cluster.list_endpoints()[0]) as proxy:
        for name in ("no_proxy", "no_grpc_proxy"):
            monkeypatch.delenv(name, raising=False)
        for name in ("http_proxy", "https_proxy"):
            monkeypatch.setenv(name, f"http://{proxy.address}")
        with Client(cluster.list_endpoints(), timeout_s=TIMEOUT_S) as client:
            client.put(prefix, b"value")
        assert proxy.connection_count == 0
