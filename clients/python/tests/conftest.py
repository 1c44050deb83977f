"""Local clusters of the `epochkv` executable that the variable `EPOCHKV` names."""

import contextlib
import json
import os
import subprocess
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from epochkv import Client

TIMEOUT_S = 60


@dataclass(frozen=True)
class Cluster:
    """A running `epochkv dev`."""

    path: Path

    def read_field(self, name: str) -> str:
        """Returns a top-level field of `cluster.json`."""
        return json.loads(self.path.read_text())[name]

    def list_endpoints(self) -> list[str]:
        """Returns the gRPC addresses, by node ID."""
        return Client.load_endpoints(self.path)

    def inject_fault(self, action: str, node_id: int) -> None:
        """Runs `epochkv fault`."""
        command = [os.environ["EPOCHKV"], "fault", action, str(node_id), "--cluster", self.path]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def start_cluster(*arguments: str, topology: str = "none") -> Iterator[Cluster]:
    with TemporaryDirectory() as directory:
        path = Path(directory, "cluster.json")
        command = [os.environ["EPOCHKV"], "dev", "--topology", topology, "--base-port", "0"]
        command += ["--data-dir", directory, *arguments]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                deadline = time.monotonic() + TIMEOUT_S
                while not path.exists():
                    assert process.poll() is None, "epochkv dev exited"
                    assert time.monotonic() < deadline, f"epochkv dev did not write {path}"
                    time.sleep(0.05)
                yield Cluster(path)
            finally:
                process.terminate()


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    with start_cluster("--nodes", "5") as started:
        yield started


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    with Client(cluster.list_endpoints(), timeout_s=TIMEOUT_S) as connected:
        yield connected


@pytest.fixture
def prefix() -> str:
    """Returns a key prefix that no other test uses."""
    return f"{uuid.uuid4().hex}/"
