"""The asyncio client. It gathers the requests of all tasks into batches."""

import asyncio
import contextlib
import itertools
import threading
from collections import deque
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from functools import partial
from types import TracebackType
from typing import Any, Concatenate, ParamSpec, TypeVar

from epochkv._batch import Batch, Outcomes, divide_requests
from epochkv._client import BaseClient, copy_documentation
from epochkv._outcomes import EpochKvError, ScanEntry
from epochkv._requests import Request
from epochkv._scan import create_scan_request, iterate_pages
from epochkv._watch import AsyncWatch

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
# The future of a running request, and the size of its message.
_SizedFuture = tuple[asyncio.Future[Any], int]
# Further requests wait until some of these have their outcome.
_MAX_RUNNING_REQUEST_COUNT = 16_384
_MAX_RUNNING_BYTES = 32 << 20
# For each running batch, the next one gathers requests for this long. A batch occupies a thread
# until its slowest request ends, so their count grows only with the square root of that time.
_DELAY_PER_BATCH_S = 0.0001


def _create_method(
    create_request: Callable[_Parameters, Request[_Result]],
) -> Callable[Concatenate["AsyncClient", _Parameters], Coroutine[Any, Any, _Result]]:
    async def execute_request(
        self: "AsyncClient", /, *arguments: _Parameters.args, **options: _Parameters.kwargs
    ) -> _Result:
        return await self._submit_request(create_request(*arguments, **options))

    return copy_documentation(create_request, execute_request)


class _Dispatcher:
    """Starts batches from the requests of one event loop, and resolves their futures on it."""

    def __init__(self, create_batch: Callable[..., Batch]) -> None:
        self.loop = asyncio.get_running_loop()
        self._create_batch = create_batch
        self._waiting: deque[tuple[Request[Any], asyncio.Future[Any]]] = deque()
        self._is_scheduled = False
        self._running_request_count = 0
        self._running_bytes = 0
        self._running_batch_count = 0

    def submit_request(self, request: Request[_Result]) -> asyncio.Future[_Result]:
        future = self.loop.create_future()
        self._waiting.append((request, future))
        if not self._is_scheduled:
            self._schedule_batches()
        return future

    def _schedule_batches(self) -> None:
        self._is_scheduled = True
        if self._running_batch_count == 0:
            self.loop.call_soon(self._start_batches)
        else:
            delay_s = self._running_batch_count * _DELAY_PER_BATCH_S
            self.loop.call_later(delay_s, self._start_batches)

    def _start_batches(self) -> None:
        self._is_scheduled = False
        started_requests: list[Request[Any]] = []
        started_futures: list[_SizedFuture] = []
        while (
            self._waiting
            and self._running_request_count < _MAX_RUNNING_REQUEST_COUNT
            and self._running_bytes < _MAX_RUNNING_BYTES
        ):
            request, future = self._waiting.popleft()
            if not future.cancelled():
                size = request.message.ByteSize()
                self._running_request_count += 1
                self._running_bytes += size
                started_requests.append(request)
                started_futures.append((future, size))
        all_futures = iter(started_futures)
        for requests in divide_requests(started_requests):
            futures = list(itertools.islice(all_futures, len(requests)))
            self._running_batch_count += 1
            arguments = (requests, futures)
            threading.Thread(
                target=self._run_batch, args=arguments, name="epochkv-batch", daemon=True
            ).start()

    def _call_on_loop(self, function: Callable[..., None], *arguments: object) -> None:
        with contextlib.suppress(RuntimeError):  # The loop is closed, so no task waits.
            self.loop.call_soon_threadsafe(function, *arguments)

    def _run_batch(self, requests: list[Request[Any]], futures: list[_SizedFuture]) -> None:
        unresolved = dict(enumerate(futures))
        try:
            report = partial(self._call_on_loop, self._resolve_futures, unresolved)
            self._create_batch(requests, report).run()
        except Exception as error:
            self._call_on_loop(self._end_batch, unresolved, error)
        else:
            self._call_on_loop(self._end_batch, unresolved, None)

    def _end_batch(self, unresolved: dict[int, _SizedFuture], error: object) -> None:
        self._running_batch_count -= 1
        self._resolve_futures(unresolved, [(index, error) for index in unresolved])

    def _resolve_futures(self, futures: dict[int, _SizedFuture], outcomes: Outcomes) -> None:
        for index, outcome in outcomes:
            future, size = futures.pop(index)
            self._running_bytes -= size
            if future.cancelled():
                continue
            if isinstance(outcome, Exception):
                future.set_exception(outcome)
            else:
                future.set_result(outcome)
        self._running_request_count -= len(outcomes)
        if self._waiting and not self._is_scheduled:
            self._schedule_batches()


class AsyncClient(BaseClient):
    """`Client` for asyncio, with the same options, operations, retries and exceptions.

    Concurrent requests share one stream. Cancelling a task does not recall a write that was sent:
    give such a write a `request_id`, so that you can resolve it.
    """

    _dispatcher: _Dispatcher | None = None

    async def close(self) -> None:
        """Closes the connections."""
        await asyncio.to_thread(self._transport.close)

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        await self.close()

    async def create_request_id(self, lifetime_s: int = 60) -> str:
        """See `Client.create_request_id`."""
        if (request_id := self._clock.try_create_request_id(lifetime_s)) is not None:
            return request_id
        return await asyncio.to_thread(self._create_request_id, lifetime_s)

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

    async def execute_batch(
        self, requests: Iterable[Request[_Result]]
    ) -> list[_Result | EpochKvError]:
        """See `Client.execute_batch`."""
        groups = list(divide_requests(requests))
        futures = [self._submit_request(request) for group in groups for request in group]
        outcomes: list[_Result | EpochKvError] = []
        try:
            for future in futures:
                try:
                    outcomes.append(await future)
                except EpochKvError as error:
                    outcomes.append(error)
        finally:
            for future in futures[len(outcomes) :]:
                future.cancel()
        return outcomes

    def watch(
        self,
        key: bytes | str | None = None,
        *,
        prefix: bytes | str | None = None,
        cursor: str | None = None,
    ) -> AsyncWatch:
        """See `Client.watch`."""
        return AsyncWatch(self._transport.watch_options, key, prefix, cursor)

    async def scan(
        self,
        prefix: bytes | str = b"",
        *,
        start: bytes | str = b"",
        end: bytes | str | None = None,
        page_size: int | None = None,
    ) -> AsyncIterator[ScanEntry]:
        """See `Client.scan`."""
        pages = iterate_pages(self._transport, create_scan_request(prefix, start, end, page_size))
        while (page := await asyncio.to_thread(next, pages, None)) is not None:
            for entry in page.entries:
                yield ScanEntry(entry.key, entry.value, entry.version)

    def _submit_request(self, request: Request[_Result]) -> asyncio.Future[_Result]:
        dispatcher = self._dispatcher
        if dispatcher is None or dispatcher.loop is not asyncio.get_running_loop():
            create_batch = partial(Batch, self._transport, self._clock)
            dispatcher = self._dispatcher = _Dispatcher(create_batch)
        return dispatcher.submit_request(request)
