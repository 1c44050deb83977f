"""The search for another endpoint after a silent attempt, against mock nodes."""

import contextlib
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc
from conftest import TIMEOUT_S

from epochkv._transport import Transport

METHOD = "/epochkv.v1.KeyValue/Get"
SERVING, NOT_SERVING = b"\x08\x01", b"\x08\x02"


@contextlib.contextmanager
def start_node(health: bytes, *, is_isolated: bool) -> Iterator[str]:
    """Yields the address of a near node that answers no read, or of a distant one that does."""
    has_stopped = threading.Event()

    def check_health(_request: bytes, _context: grpc.ServicerContext) -> bytes:
        time.sleep(0 if is_isolated else 0.3)
        return health

    def read_key(_request: bytes, _context: grpc.ServicerContext) -> bytes:
        has_stopped.wait(None if is_isolated else 0)
        return b"value"

    methods = [("grpc.health.v1.Health", "Check", check_health)]
    methods += [("epochkv.v1.KeyValue", "Get", read_key)]
    handlers = [
        grpc.method_handlers_generic_handler(
            service, {name: grpc.unary_unary_rpc_method_handler(function)}
        )
        for service, name, function in methods
    ]
    server = grpc.server(ThreadPoolExecutor(64), handlers)
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        has_stopped.set()
        server.stop(None).wait()


def read_through(endpoints: list[str]) -> bytes:
    with contextlib.closing(Transport(endpoints, None, None, TIMEOUT_S, 2, 1)) as transport:
        return transport.call(METHOD, b"")


def test_search_does_not_return_to_the_endpoints_that_the_call_has_tried() -> None:
    with (
        start_node(SERVING, is_isolated=True) as near,
        start_node(SERVING, is_isolated=False) as distant,
    ):
        assert read_through([near, near, distant]) == b"value"


def test_search_prefers_a_serving_endpoint() -> None:
    with (
        start_node(NOT_SERVING, is_isolated=True) as near,
        start_node(SERVING, is_isolated=False) as distant,
    ):
        # One attempt at each near endpoint would take longer than TIMEOUT_S.
        assert read_through([*[near] * 40, distant]) == b"value"


def test_searches_share_the_health_check_of_an_endpoint() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        endpoints = [f"127.0.0.1:{server.getsockname()[1]}"] * 3
        earlier_threads = set(threading.enumerate())
        with contextlib.closing(Transport(endpoints, None, None, 1, TIMEOUT_S, 1)) as transport:
            for _ in range(10):
                transport._find_next_index(0, {0}, time.monotonic() + 0.05)
            threads = set(threading.enumerate()) - earlier_threads
            assert sum(thread.name == "epochkv-search" for thread in threads) <= 2
