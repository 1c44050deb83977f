"""The synchronous client, and what it shares with the asyncio client."""

import json
import sys
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial, update_wrapper
from pathlib import Path
from types import TracebackType
from typing import Any, Concatenate, ParamSpec, TypeVar

from epochkv._batch import Batch, Outcomes, divide_requests
from epochkv._cluster_identity import DIRECTORY_METHOD, DIRECTORY_REQUEST, ClusterFileAddress
from epochkv._outcomes import EpochKvError, IdExpiredError, RefusedError, ScanEntry
from epochkv._request_id import RequestClock, is_future_id_refusal
from epochkv._requests import Request, set_request_id
from epochkv._scan import create_scan_request, iterate_pages
from epochkv._tasks import start_task
from epochkv._transport import Transport
from epochkv._watch import Watch
from epochkv.v1 import epochkv_pb2 as proto

_SERVICE = "/epochkv.v1.KeyValue/"
# For each `Request.kind`, the unary method and the type of its response.
_METHODS: dict[str, tuple[str, Any]] = {
    "get": ("Get", proto.GetResponse),
    "put": ("Put", proto.WriteResponse),
    "put_expiring": ("PutExpiring", proto.WriteResponse),
    "delete": ("Delete", proto.WriteResponse),
    "add": ("Add", proto.WriteResponse),
    "set_expiry": ("SetExpiry", proto.WriteResponse),
    "resolve": ("Resolve", proto.WriteResponse),
    "transaction": ("Transact", proto.TransactionResponse),
    "hold": ("Hold", proto.HoldResponse),
}
# The most messages that one `execute_batch` has in flight.
_MAX_RUNNING_BATCH_COUNT = 32
_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_Function = TypeVar("_Function", bound=Callable[..., object])


def copy_documentation(class_method: Any, method: _Function) -> _Function:  # noqa: ANN401
    """Gives `method` the name, the docstring and the signature of a class method of `Request`."""
    update_wrapper(method, class_method.__func__, assigned=("__name__", "__doc__"))
    return method


def _create_method(
    create_request: Callable[_Parameters, Request[_Result]],
) -> Callable[Concatenate["Client", _Parameters], _Result]:
    def execute_request(
        self: "Client", /, *arguments: _Parameters.args, **options: _Parameters.kwargs
    ) -> _Result:
        request = create_request(*arguments, **options)
        return self._write(request) if request.is_write else self._call(request, None)

    return copy_documentation(create_request, execute_request)


class BaseClient:
    """The options and the connections of a client."""

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        token: str | None = None,
        ca_file: Path | str | None = None,
        timeout_s: float = 10.0,
        attempt_timeout_s: float = 2.0,
        cluster_id: int | None = None,
    ) -> None:
        """Creates a client, which connects on first use.

        Args:
            endpoints: The `host:port` of gRPC listeners, the nearest first. The client returns
                to an earlier one as soon as that serves again.
            token: The bearer token.
            ca_file: The PEM file of the certificate authority; `None` for plaintext.
            timeout_s: The time after which a request fails, retries included.
            attempt_timeout_s: The time after which a request moves to the next endpoint.
            cluster_id: The cluster to use; `None` for that of a majority of the endpoints.
        """
        ca_path = None if ca_file is None else Path(ca_file)
        self._transport = Transport(
            endpoints, token, ca_path, timeout_s, attempt_timeout_s, cluster_id
        )
        self._clock = RequestClock(
            lambda: self._transport.iterate_answers(DIRECTORY_METHOD, DIRECTORY_REQUEST)
        )

    @staticmethod
    def load_endpoints(
        cluster_file: Path | str = ".epochkv/cluster.json", region: str | None = None
    ) -> list[str]:
        """Returns the endpoints in a local cluster's `cluster.json`, those of `region` first.

        Each also carries the file's `cluster_id`, and cannot select another cluster for a client.
        """
        content = json.loads(Path(cluster_file).read_bytes())
        nodes = content["nodes"]
        regions = sorted({node["region"] for node in nodes})
        if region is not None and region not in regions:
            raise ValueError(f"region {region!r} is not one of {', '.join(regions)}")
        endpoints: list[str] = []
        for node in sorted(nodes, key=lambda node: node["region"] != region):
            address = ClusterFileAddress(node["grpc"])
            address.cluster_id = content.get("cluster_id")
            endpoints.append(address)
        return endpoints

    def _create_request_id(self, lifetime_s: int) -> str:
        with self._transport.share_deadline():
            return self._clock.create_request_ids(lifetime_s, 1)[0]


class Client(BaseClient):
    """Reads and writes keys. Threads may share one client.

    Keys, values and request IDs are bytes; text is encoded as UTF-8. A failed attempt is repeated
    through the next endpoint with the same request ID, so a write takes effect at most once.

    Every operation raises `RefusedError` if no attempt had an effect. A write raises
    `UnknownOutcomeError` if one may have, and `IdExpiredError` or `IdMismatchError` if its request
    ID cannot be used. A failed condition is a result, not an exception.
    """

    def close(self) -> None:
        """Closes the connections."""
        self._transport.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self.close()

    def create_request_id(self, lifetime_s: int = 60) -> str:
        """Returns a new request ID with the cluster's time, which is remembered for that long.

        The lifetime is no deadline: only `resolve` stops a write in flight.
        """
        return self._create_request_id(lifetime_s)

    get = _create_method(Request.get)
    get_many = _create_method(Request.get_many)
    put = _create_method(Request.put)
    set_ttl = _create_method(Request.set_ttl)
    delete = _create_method(Request.delete)
    add = _create_method(Request.add)
    reserve = _create_method(Request.reserve)
    transact = _create_method(Request.transact)
    reserve_all = _create_method(Request.reserve_all)
    create_hold = _create_method(Request.create_hold)
    confirm_hold = _create_method(Request.confirm_hold)
    release_hold = _create_method(Request.release_hold)
    extend_hold = _create_method(Request.extend_hold)
    get_hold = _create_method(Request.get_hold)
    resolve = _create_method(Request.resolve)

    def execute_batch(self, requests: Iterable[Request[_Result]]) -> list[_Result | EpochKvError]:
        """Executes any number of independent requests concurrently, in any order.

        Returns for each request its result, or the exception that a single call would raise.
        Nothing is sent if creating one of `requests` raises.
        """
        groups = list(divide_requests(requests))
        results: list[Any] = [None] * sum(map(len, groups))
        slots = threading.Semaphore(_MAX_RUNNING_BATCH_COUNT)

        def store_outcomes(first_index: int, outcomes: Outcomes) -> None:
            for index, outcome in outcomes:
                results[first_index + index] = outcome

        tasks, first_index = [], 0
        for group in groups:
            slots.acquire()
            batch = Batch(self._transport, self._clock, group, partial(store_outcomes, first_index))
            tasks.append(start_task("epochkv-batch", batch.run, is_daemon=True))
            tasks[-1].add_done_callback(lambda _: slots.release())
            first_index += len(group)
        for task in tasks:
            task.result()
        return results

    def watch(
        self,
        key: bytes | str | None = None,
        *,
        prefix: bytes | str | None = None,
        cursor: str | None = None,
    ) -> Watch:
        """Watches `key` or `prefix`, from `cursor` or else starting with the present keys.

        Watches share connections of their own. Only the watch's `close` ends it, not the client's.
        """
        return Watch(self._transport.watch_options, key, prefix, cursor)

    def scan(
        self,
        prefix: bytes | str = b"",
        *,
        start: bytes | str = b"",
        end: bytes | str | None = None,
        page_size: int | None = None,
    ) -> Iterator[ScanEntry]:
        """Yields the keys with `prefix` from `start` to before `end`, in byte order.

        Each entry is linearizable. The whole scan is not a snapshot. Once the first page is
        consumed it reads ahead, in up to 16 ranges at a time. By default the first page has up to
        1,000 entries, and each later one up to 10,000.
        """
        request = create_scan_request(prefix, start, end, page_size)
        for page in iterate_pages(self._transport, request):
            yield from (ScanEntry(entry.key, entry.value, entry.version) for entry in page.entries)

    def _call(self, request: Request[_Result], request_id: bytes | None) -> _Result:
        method, response_type = _METHODS[request.kind]
        if request_id is not None:
            set_request_id(request.kind, request.message, request_id)
        message = request.message.SerializeToString()
        encoded = self._transport.call(_SERVICE + method, message, request_id)
        self._transport.record_served_key(request.get_key)
        return request.decode(response_type.FromString(encoded), request_id or b"")

    def _write(self, request: Request[_Result]) -> _Result:
        sent_id = b""
        try:
            with self._transport.share_deadline():
                sent_id = request.request_id or self.create_request_id().encode()
                try:
                    return self._call(request, sent_id)
                except RefusedError as error:
                    if not is_future_id_refusal(error):
                        raise
                    # The nodes' clocks went back after the reading. No attempt had an effect.
                    sent_id = b""
                    self._clock.expire_reading()
                    if request.request_id is not None:
                        raise
                sent_id = self.create_request_id().encode()
                return self._call(request, sent_id)
        except IdExpiredError:
            # The nodes' clocks may have gone forward after the reading.
            self._clock.expire_reading()
            raise
        except (KeyboardInterrupt, SystemExit) as interrupt:
            # The write may take effect. The exception keeps its type, so that the program exits.
            if sent_id:
                vars(interrupt)["request_id"] = sent_id
                if sys.version_info >= (3, 11):
                    interrupt.add_note(f"outcome unknown; resolve request_id {sent_id!r}")
            raise
