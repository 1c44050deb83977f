"""A client that a child process inherits."""

import os
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, Cluster

from epochkv import Client, RefusedError

APPLICATION = """
import os, sys
from epochkv import Client, RefusedError

key, delta_before_fork, timeout_s, *endpoints = sys.argv[1:]
client = Client(endpoints, timeout_s=float(timeout_s))
if int(delta_before_fork):
    client.add(key, int(delta_before_fork))
if os.fork() == 0:
    try:
        print(client.add(key, 10).counter, flush=True)
    except RefusedError as error:
        print(error.reason.name, "fork()" in error.message, flush=True)
    client.close()
    os._exit(0)
os.wait()
print(client.add(key, 100).counter)
client.close()
"""


@pytest.mark.parametrize(
    ("delta_before_fork", "expected"), [("1", ["INVALID True", "101"]), ("0", ["10", "110"])]
)
def test_child_may_use_only_a_client_that_its_parent_has_not_used(
    cluster: Cluster, prefix: str, delta_before_fork: str, expected: list[str]
) -> None:
    arguments = [prefix, delta_before_fork, str(TIMEOUT_S), cluster.list_endpoints()[0]]
    command = [sys.executable, "-c", APPLICATION, *arguments]
    output = subprocess.check_output(command, text=True, timeout=3 * TIMEOUT_S)
    assert output.splitlines() == expected


@pytest.mark.parametrize("fork_support", ["0", "1"])
def test_child_may_use_an_unused_client_with_any_fork_support(
    cluster: Cluster, prefix: str, fork_support: str
) -> None:
    # The alarm terminates a child that hangs, which would otherwise outlive the test.
    preamble = (
        "import os, signal\n"
        f"os.register_at_fork(after_in_child=lambda: signal.alarm({int(2 * TIMEOUT_S)}))"
    )
    arguments = [prefix, "0", str(TIMEOUT_S), cluster.list_endpoints()[0]]
    command = [sys.executable, "-c", preamble + APPLICATION, *arguments]
    environment = {**os.environ, "GRPC_ENABLE_FORK_SUPPORT": fork_support}
    output = subprocess.check_output(command, env=environment, text=True, timeout=3 * TIMEOUT_S)
    assert output.splitlines() == ["10", "110"]


@pytest.mark.parametrize("ca_file", [None, Path(os.devnull)])
def test_unused_client_creates_no_grpc_object(
    monkeypatch: pytest.MonkeyPatch, ca_file: Path | None
) -> None:
    for name in ("insecure_channel", "secure_channel", "ssl_channel_credentials"):
        monkeypatch.delattr(f"grpc.{name}")
    client = Client(["127.0.0.1:0"], ca_file=ca_file, timeout_s=TIMEOUT_S)
    client.close()
    with pytest.raises(RefusedError, match="the client is closed"):
        client.get("key")


def test_inherited_scan_is_refused(
    client: Client, prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    for index in range(3):
        client.put(f"{prefix}{index}", "1")

    def run_in_caller(_name: str, function: Callable[[], bytes | None]) -> Future[bytes | None]:
        future: Future[bytes | None] = Future()
        future.set_result(function())
        return future

    # The last page is then read before the process ID changes, so only the wait for it can refuse.
    monkeypatch.setattr("epochkv._scan.start_task", run_in_caller)
    entries = client.scan(prefix=prefix, page_size=1)
    next(entries)
    next(entries)
    with monkeypatch.context() as child:
        child.setattr("os.getpid", lambda: 0)
        with pytest.raises(RefusedError, match="fork"):
            next(entries)
