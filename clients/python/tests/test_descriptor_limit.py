"""A process whose first call is near `RLIMIT_NOFILE`."""

import subprocess
import sys

import pytest
from conftest import TIMEOUT_S, Cluster

APPLICATION = """
import contextlib, os, resource, sys
from epochkv import Client, RefusedError

client, descriptors = Client(sys.argv[1:], timeout_s=1), []
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
with contextlib.suppress(OSError):
    while True:
        descriptors.append(os.open(os.devnull, os.O_RDONLY))
os.close(descriptors.pop())
with contextlib.suppress(RefusedError):
    client.get("key")
"""


@pytest.mark.xfail(strict=False, reason="a known issue; gRPC does not abort in every run")
def test_first_call_with_one_free_descriptor_does_not_abort(cluster: Cluster) -> None:
    command = [sys.executable, "-c", APPLICATION, cluster.list_endpoints()[0]]
    subprocess.run(command, check=True, timeout=TIMEOUT_S)
