"""A write during which a signal handler raises an exception."""

import contextlib
from collections.abc import Iterator
from unittest.mock import Mock

import pytest

from epochkv import Client, RefusalReason, RefusedError
from epochkv._request_id import _FUTURE_ID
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


@pytest.mark.parametrize("exception_type", [KeyboardInterrupt, SystemExit])
@pytest.mark.parametrize("interrupted_step", ["decoding", "share_deadline"])
def test_interrupt_after_the_response_reports_the_request_id(
    client: Client,
    prefix: str,
    monkeypatch: pytest.MonkeyPatch,
    exception_type: type[BaseException],
    interrupted_step: str,
) -> None:
    @contextlib.contextmanager
    def interrupt_on_exit() -> Iterator[None]:
        yield
        if client.get(prefix).value is not None:
            raise exception_type

    with monkeypatch.context() as patch:
        if interrupted_step == "decoding":
            patch.setattr("epochkv._requests.WriteResult", Mock(side_effect=exception_type))
        else:
            patch.setattr(client._transport, "share_deadline", interrupt_on_exit)
        with pytest.raises(exception_type) as raised:
            client.add(prefix, 7)
    assert client.resolve(prefix, vars(raised.value)["request_id"]).counter == 7


def test_interrupt_does_not_report_a_refused_request_id(
    client: Client, prefix: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    refusal = RefusedError(RefusalReason.INVALID, _FUTURE_ID)
    monkeypatch.setattr(client._transport, "call", Mock(side_effect=refusal))
    monkeypatch.setattr(client, "create_request_id", Mock(side_effect=["refused", SystemExit]))
    with pytest.raises(SystemExit) as raised:
        client.add(prefix, 7)
    assert not hasattr(raised.value, "request_id")
