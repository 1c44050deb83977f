"""Generated request IDs have the cluster's time."""

import time
from types import SimpleNamespace

import pytest

from epochkv import Client, IdExpiredError, RefusedError, create_request_id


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
