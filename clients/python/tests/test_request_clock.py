"""Generated request IDs have the cluster's time."""

import time

import pytest

from epochkv import Client, IdExpiredError, RefusedError, create_request_id


@pytest.mark.parametrize("offset_s", [-86_400, 86_400])
def test_wrong_clock_fails_no_write(
    client: Client, prefix: str, monkeypatch: pytest.MonkeyPatch, offset_s: int
) -> None:
    assert client.add(prefix, 1).counter == 1
    get_true_time_s = time.time
    monkeypatch.setattr(time, "time", lambda: get_true_time_s() + offset_s)
    with pytest.raises((IdExpiredError, RefusedError)):
        client.add(prefix, 1, request_id=create_request_id())
    assert client.add(prefix, 1).counter == 2
    assert client.add(prefix, 1, request_id=client.create_request_id(600)).counter == 3
