"""The channels that the watches of one client share. Secure channels share no connection."""

import asyncio
import threading
from collections.abc import Callable, Hashable
from typing import Any, Generic, TypeVar
from weakref import WeakSet, WeakValueDictionary

import grpc

# A node serves 1,024 calls on one connection.
_MAX_WATCHES_PER_CHANNEL = 500

_Channel = TypeVar("_Channel")


class SharedChannel(Generic[_Channel]):
    """A channel, and the watches that have a call on it."""

    def __init__(self, channel: _Channel) -> None:
        self.channel = channel
        self.watches: WeakSet[object] = WeakSet()
        # A retired channel keeps its calls, and gets no new one.
        self.is_retired = False


class WatchChannels:
    """Its references are weak, so a watch that is dropped without `close` keeps no channel."""

    def __init__(self, root_certificates: bytes | None, options: list[tuple[str, int]]) -> None:
        self._root_certificates = root_certificates
        self._options = options
        # Reentrant, because a signal handler can close a watch on the thread that holds it.
        self._lock = threading.RLock()
        self._newest: WeakValueDictionary[Hashable, SharedChannel[Any]] = WeakValueDictionary()

    def acquire_channel(self, address: str, watch: object) -> SharedChannel[grpc.Channel]:
        """Returns a channel that stays open until `release_channel`."""

        def create_channel() -> grpc.Channel:
            if self._root_certificates is None:
                return grpc.insecure_channel(address, self._options)
            credentials = grpc.ssl_channel_credentials(self._root_certificates)
            return grpc.secure_channel(address, credentials, self._options)

        return self._add_watch(address, watch, create_channel)

    def acquire_async_channel(self, address: str, watch: object) -> SharedChannel[grpc.aio.Channel]:
        """Like `acquire_channel`, for the running event loop."""

        def create_channel() -> grpc.aio.Channel:
            if self._root_certificates is None:
                return grpc.aio.insecure_channel(address, self._options)
            credentials = grpc.ssl_channel_credentials(self._root_certificates)
            return grpc.aio.secure_channel(address, credentials, self._options)

        return self._add_watch((address, asyncio.get_running_loop()), watch, create_channel)

    def release_channel(self, shared: SharedChannel[Any], watch: object) -> bool:
        """Returns whether `watch` was the last one, and must close the channel."""
        with self._lock:
            shared.watches.discard(watch)
            shared.is_retired |= not shared.watches
            return not shared.watches

    def _add_watch(
        self, key: Hashable, watch: object, create_channel: Callable[[], _Channel]
    ) -> SharedChannel[_Channel]:
        with self._lock:
            shared = self._newest.get(key)
            if (
                shared is None
                or shared.is_retired
                or len(shared.watches) >= _MAX_WATCHES_PER_CHANNEL
            ):
                shared = self._newest[key] = SharedChannel(create_channel())
            shared.watches.add(watch)
            return shared
