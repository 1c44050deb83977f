"""Watches that resume by themselves, through any endpoint."""

import asyncio
import random
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from types import TracebackType

import grpc

from epochkv._conditions import encode_bytes
from epochkv._outcomes import RefusalReason, RefusedError
from epochkv._watch_channels import SharedChannel, WatchChannels
from epochkv.v1 import epochkv_pb2 as proto

_METHOD = "/epochkv.v1.KeyValue/Watch"
_FINAL_REASONS = {
    RefusalReason.INVALID,
    RefusalReason.CURSOR_EXPIRED,
    RefusalReason.UNAUTHENTICATED,
    RefusalReason.PERMISSION_DENIED,
}
# After any other failure, a new connection may work, or reach another node behind a load balancer.
_REASONS_THAT_KEEP_CHANNEL = {*_FINAL_REASONS, RefusalReason.OVERLOADED}
# The shortest time between two rounds over the endpoints.
_ROUND_DELAY_S = 0.2
# The time for a first response doubles with each round, up to this.
_MAX_ATTEMPT_TIMEOUT_S = 15.0

_Metadata = tuple[tuple[str, str], ...]


@dataclass(frozen=True, slots=True)
class WatchEvent:
    """The state of a key after a change."""

    key: bytes
    value: bytes | None
    """`None` after a deletion."""
    version: int


@dataclass(frozen=True)
class WatchUpdate:
    """The changes since the previous update. A working watch has one at least every 5 s."""

    events: list[WatchEvent]
    """Each key's are in version order. A resumed watch can repeat a key's last one."""
    cursor: str
    """Resumes the watch after these events."""
    is_caught_up: bool
    """Whether the events so far have every state of the watch's start, or a later one."""


@dataclass(frozen=True)
class WatchOptions:
    """What a watch takes from its client."""

    addresses: Sequence[str]
    channels: WatchChannels
    get_metadata: Callable[[], _Metadata]
    """It may block, and raise `RefusedError`."""
    convert_error: Callable[[str, grpc.RpcError], RefusedError]
    timeout_s: float
    attempt_timeout_s: float


class _Resumption:
    """The cursor of a watch, and the choice of its next call. It has no I/O."""

    def __init__(
        self,
        options: WatchOptions,
        key: bytes | str | None,
        prefix: bytes | str | None,
        cursor: str | None,
    ) -> None:
        if key is not None and prefix is None:
            self.request = proto.WatchRequest(key=encode_bytes(key), cursor=cursor)
        elif prefix is not None and key is None:
            self.request = proto.WatchRequest(prefix=encode_bytes(prefix), cursor=cursor)
        else:
            raise ValueError("a watch takes exactly one of key and prefix")
        self.options = options
        self.address = options.addresses[0]
        self._has_update = self._is_caught_up = False
        self._reset_attempts()

    def _reset_attempts(self) -> None:
        self._untried = [address for address in self.options.addresses if address != self.address]
        self._attempt_timeout_s = self.options.attempt_timeout_s
        self._deadline: float | None = None
        self._foreign_refusal: RefusedError | None = None
        self._may_have_member = False

    def start_attempt(self) -> float:
        """Returns the timeout for the first response of a call to `address`."""
        self._deadline = self._deadline or time.monotonic() + self.options.timeout_s
        if self._has_update:
            return self._attempt_timeout_s
        return max(0, min(self._attempt_timeout_s, self._deadline - time.monotonic()))

    def record_response(self, encoded: bytes) -> WatchUpdate:
        """Advances the cursor, and returns the update."""
        response = proto.WatchResponse.FromString(encoded)
        self.request.cursor, self._has_update = response.cursor, True
        self._is_caught_up |= response.is_caught_up
        if self._deadline is not None:
            self._reset_attempts()
        events = [
            WatchEvent(event.key, event.value if event.HasField("value") else None, event.version)
            for event in response.events
        ]
        return WatchUpdate(events, response.cursor, self._is_caught_up)

    def convert_failure(self, error: RefusedError | grpc.RpcError | None) -> RefusedError:
        """Returns the refusal for `error`. `None` is a call that has timed out or ended."""
        if error is None:
            # The next endpoints are probably in the same region, which may be silent as a whole.
            random.shuffle(self._untried)
            # A node of the cluster that has no majority takes seconds to say so.
            self._may_have_member |= self._attempt_timeout_s < _MAX_ATTEMPT_TIMEOUT_S
            return RefusedError(RefusalReason.UNAVAILABLE, f"{self.address} gave no response")
        if isinstance(error, RefusedError):
            return error
        refusal = self.options.convert_error(self.address, error)
        # A failed connection has no trailers.
        if refusal.reason is not RefusalReason.UNINITIALIZED and error.trailing_metadata():
            self._may_have_member = True
        return refusal

    def record_failure(self, refusal: RefusedError) -> float:
        """Selects the next `address`, and returns the delay before its call.

        Raises `RefusedError` if the watch ends.
        """
        if refusal.reason is RefusalReason.UNINITIALIZED:
            self._foreign_refusal = refusal
        has_timed_out = self._deadline is not None and time.monotonic() >= self._deadline
        if refusal.reason in _FINAL_REASONS or (has_timed_out and not self._has_update):
            self._reset_attempts()
            raise refusal
        if self._untried:
            self.address = self._untried.pop(0)
            return 0
        # After a restore at the same addresses, no node would ever continue the watch.
        foreign_refusal = None if self._may_have_member else self._foreign_refusal
        self._foreign_refusal, self._may_have_member = None, False
        if has_timed_out and foreign_refusal:
            self._reset_attempts()
            raise foreign_refusal
        self.address, *self._untried = self.options.addresses
        self._attempt_timeout_s = min(2 * self._attempt_timeout_s, _MAX_ATTEMPT_TIMEOUT_S)
        return _ROUND_DELAY_S


class Watch:
    """An iterator of `WatchUpdate`s. `close`, which another thread may call, ends it.

    The first update raises `RefusedError` after `timeout_s`. Later ones resume through other
    endpoints for as long as it takes, and raise it only if the cursor has expired, the token is
    refused, or the nodes belong to another cluster.
    """

    def __init__(
        self,
        options: WatchOptions,
        key: bytes | str | None,
        prefix: bytes | str | None,
        cursor: str | None,
    ) -> None:
        """Use `Client.watch`."""
        self._resumption = _Resumption(options, key, prefix, cursor)
        self._call: tuple[SharedChannel[grpc.Channel], grpc._CallIterator[bytes]] | None = None
        self._is_closed = threading.Event()

    def __iter__(self) -> "Watch":
        return self

    def __next__(self) -> WatchUpdate:
        while not self._is_closed.is_set():
            failure: RefusedError | grpc.RpcError | None = None
            try:
                call = self._call
                encoded = self._start_call() if call is None else next(call[1], None)
                if encoded is not None:
                    return self._resumption.record_response(encoded)
            except RefusedError as error:
                failure = error
            except grpc.RpcError as error:
                failure = None if error.code() is grpc.StatusCode.CANCELLED else error
            if not self._is_closed.is_set():
                refusal = self._resumption.convert_failure(failure)
                self._end_call(retires_channel=refusal.reason not in _REASONS_THAT_KEEP_CHANNEL)
                self._is_closed.wait(self._resumption.record_failure(refusal))
        self._end_call()
        raise StopIteration

    def _start_call(self) -> bytes | None:
        options, address = self._resumption.options, self._resumption.address
        timeout_s, metadata = self._resumption.start_attempt(), options.get_metadata()
        shared = options.channels.acquire_channel(address, self)
        stub: grpc.UnaryStreamMultiCallable[bytes, bytes] = shared.channel.unary_stream(_METHOD)
        call = stub(self._resumption.request.SerializeToString(), metadata=metadata)
        self._call = (shared, call)
        # After the first response, the channel's pings detect a silent node.
        timer = threading.Timer(0 if self._is_closed.is_set() else timeout_s, call.cancel)
        timer.daemon = True
        timer.start()
        try:
            return next(call, None)
        finally:
            timer.cancel()

    def _end_call(self, *, retires_channel: bool = False) -> None:
        current, self._call = self._call, None
        if current is not None:
            shared, call = current
            call.cancel()
            shared.is_retired |= retires_channel
            if self._resumption.options.channels.release_channel(shared, self):
                shared.channel.close()

    def close(self) -> None:
        """Ends the watch."""
        self._is_closed.set()
        self._end_call()

    def __enter__(self) -> "Watch":
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self.close()


class AsyncWatch:
    """Like `Watch`, for asyncio. A cancelled `__anext__` loses nothing."""

    def __init__(
        self,
        options: WatchOptions,
        key: bytes | str | None,
        prefix: bytes | str | None,
        cursor: str | None,
    ) -> None:
        """Use a client's method."""
        self._resumption = _Resumption(options, key, prefix, cursor)
        self._channel: SharedChannel[grpc.aio.Channel] | None = None
        self._call: grpc.aio.UnaryStreamCall[bytes, bytes] | None = None
        # Cancelling a read would cancel its call, so it runs in a task that outlasts the caller.
        self._next_update: asyncio.Task[WatchUpdate] | None = None
        self._is_closed = False

    def __aiter__(self) -> "AsyncWatch":
        return self

    async def __anext__(self) -> WatchUpdate:
        if not self._is_closed:
            task = self._next_update or asyncio.create_task(self._receive_update())
            self._next_update = task
            await asyncio.wait([task])
            self._next_update = None
            if not task.cancelled():
                return task.result()
        raise StopAsyncIteration

    async def _receive_update(self) -> WatchUpdate:
        while True:
            failure: RefusedError | grpc.RpcError | None = None
            try:
                encoded = await (self._start_call() if self._call is None else self._call.read())
                if isinstance(encoded, bytes):
                    return self._resumption.record_response(encoded)
            except (RefusedError, grpc.RpcError) as error:
                failure = error
            except asyncio.TimeoutError:
                pass
            refusal = self._resumption.convert_failure(failure)
            await self._end_call(retires_channel=refusal.reason not in _REASONS_THAT_KEEP_CHANNEL)
            await asyncio.sleep(self._resumption.record_failure(refusal))

    async def _start_call(self) -> object:
        options, address = self._resumption.options, self._resumption.address
        timeout_s = self._resumption.start_attempt()
        metadata = await asyncio.to_thread(options.get_metadata)
        shared = self._channel = options.channels.acquire_async_channel(address, self)
        stub: grpc.aio.UnaryStreamMultiCallable[bytes, bytes] = shared.channel.unary_stream(_METHOD)
        self._call = stub(self._resumption.request.SerializeToString(), metadata=metadata)
        return await asyncio.wait_for(self._call.read(), timeout_s)

    async def _end_call(self, *, retires_channel: bool = False) -> None:
        shared, call, self._channel, self._call = self._channel, self._call, None, None
        if call is not None:
            call.cancel()
        if shared is not None:
            shared.is_retired |= retires_channel
            if self._resumption.options.channels.release_channel(shared, self):
                await shared.channel.close(None)

    async def close(self) -> None:
        """Ends the watch."""
        self._is_closed = True
        if (task := self._next_update) is not None:
            task.cancel()
            await asyncio.wait([task])
        await self._end_call()

    async def __aenter__(self) -> "AsyncWatch":
        return self

    async def __aexit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        await self.close()
