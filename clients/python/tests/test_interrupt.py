"""A write during which a signal handler raises an exception."""

import pytest

from epochkv import Client
from epochkv._transport import _Endpoint


@pytest.mark.parametrize("exception_type", [KeyboardInterrupt, SystemExit])
def test_interrupted_write_reports_its_request_id(
    client: Client,
    prefix: str,
    monkeypatch: pytest.MonkeyPatch,
    exception_type: type[BaseException],
) -> None:
    call_endpoint = _Endpoint.call

    def interrupt_after_write(
        endpoint: _Endpoint,
        method: str,
        request: bytes,
        metadata: tuple[tuple[str, str], ...],
        timeout_s: float,
    ) -> bytes:
        response = call_endpoint(endpoint, method, request, metadata, timeout_s)
        if method.endswith("/Add"):
            raise exception_type
        return response

    monkeypatch.setattr(_Endpoint, "call", interrupt_after_write)
    with pytest.raises(exception_type) as raised:
        client.add(prefix, 7)
    assert client.resolve(prefix, vars(raised.value)["request_id"]).counter == 7
