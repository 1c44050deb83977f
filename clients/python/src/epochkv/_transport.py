"""Calls and batches with failover between endpoints."""

import contextlib
import math
import os
import random
import re
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import cache, partial
from pathlib import Path
from typing import TypeVar, cast

import grpc
import grpc.experimental.gevent

from epochkv._cluster_identity import DIRECTORY_METHOD, DIRECTORY_REQUEST, ClusterIdentity
from epochkv._outcomes import RefusalReason, RefusedError, create_failure
from epochkv._stream import Attempt, MessageLimits, Stream
from epochkv._tasks import start_task
from epochkv._watch import WatchOptions
from epochkv._watch_channels import WatchChannels
from epochkv.v1 import epochkv_pb2 as proto

_HEALTH_METHOD = "/grpc.health.v1.Health/Check"
# The encoded HealthCheckResponse with the status NOT_SERVING.
_NOT_SERVING = b"\x08\x02"
_REFUSAL_TRAILER = "epochkv-refusal"
_MIN_BACKOFF_S = 0.02
_MAX_BACKOFF_S = 0.5
# A read needs a majority, so its result shows that the node also reaches its peers.
_PROBE_METHOD = "/epochkv.v1.KeyValue/Get"
_INITIAL_PROBE_KEY = b"epochkv-probe"
_PROBE_INTERVAL_S = 0.5
# A search for a responsive endpoint asks this many times more of them in each round.
_SEARCH_GROWTH_FACTOR = 4
_SEARCH_ROUNDS_PER_ATTEMPT = 8
_ENDPOINT_PATTERN = re.compile(r"(\[[^]]+\]|[^:/,@\s]+):\d{1,5}")
_CHANNEL_OPTIONS = [
    # The pings find a dead idle connection, and keep a NAT from forgetting a live one.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 5_000),
    ("grpc.http2.ping_timeout_ms", 5_000),
    ("grpc.keepalive_permit_without_calls", 1),
    ("grpc.http2.max_pings_without_data", 0),
    # Otherwise a new channel would share the connection of the one that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
    # Otherwise `http_proxy` or `https_proxy` would send the calls, and the token, to a web proxy.
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.max_receive_message_length", 16 << 20),
]

Metadata = tuple[tuple[str, str], ...]
_Result = TypeVar("_Result")


def parse_reason(name: str) -> RefusalReason:
    """Returns the reason with this name in the protocol."""
    members = RefusalReason.__members__
    return members.get(name.removeprefix("REFUSAL_REASON_"), RefusalReason.UNAVAILABLE)


@cache
def _prepare_grpc() -> None:
    # Under gevent's patches, a call would otherwise block every greenlet of the process.
    monkey = sys.modules.get("gevent.monkey")
    if monkey is not None and monkey.is_module_patched("threading"):
        grpc.experimental.gevent.init_gevent()


def _find_refusal(error: grpc.RpcError) -> RefusedError | None:
    """Returns the refusal that the trailer of `error` proves, if it has one."""
    # The stubs omit that the items of both kinds of call are pairs.
    trailers = dict(cast("Iterable[tuple[str, str | bytes]]", error.trailing_metadata() or ()))
    trailer = trailers.get(_REFUSAL_TRAILER)
    if not isinstance(trailer, str):
        return None
    reason = parse_reason(trailer)
    if error.code() is grpc.StatusCode.UNIMPLEMENTED and not error.details():
        return RefusedError(reason, "the node's release does not have this call; upgrade all nodes")
    return RefusedError(reason, error.details() or "")


def _convert_read_error(address: str, error: grpc.RpcError) -> RefusedError:
    """Returns the refusal for the failure of a call that has no effect in any case."""
    message = UnansweredError(address, error).message
    return _find_refusal(error) or RefusedError(RefusalReason.UNAVAILABLE, message)


class _PlaintextNodeError(RefusedError):
    """A node without TLS. Once another node has named the cluster, the call fails over."""


class UnansweredError(RefusedError):
    """An attempt that may have had an effect. It is never raised to the program."""

    def __init__(self, address: str, cause: object) -> None:
        if isinstance(cause, grpc.RpcError):
            cause = f"{cause.code().name}: {cause.details()}"
        super().__init__(RefusalReason.UNAVAILABLE, f"{address}: {cause}")


class _Endpoint:
    """One node's channel."""

    def __init__(self, address: str, root_certificates: bytes | None) -> None:
        if not isinstance(address, str | bytes):
            raise TypeError(f"endpoint {address!r} is not a host:port string")
        if not _ENDPOINT_PATTERN.fullmatch(os.fsdecode(address)):
            raise ValueError(f"endpoint {address!r} is not host:port without a scheme")
        self.address = address
        self._root_certificates = root_certificates
        self._channel: grpc.Channel | None = None
        # Reentrant, because a signal handler can call `close` on the thread that holds it.
        self._lock = threading.RLock()
        self._is_connected = False
        self._has_connected = False
        self._is_closed = False
        self._health_check: Future[bytes | None] | None = None
        self._health_check_lock = threading.Lock()
        self._stream: Stream | None = None

    def _create_channel(self) -> grpc.Channel:
        _prepare_grpc()
        if self._root_certificates is None:
            return grpc.insecure_channel(self.address, _CHANNEL_OPTIONS)
        credentials = grpc.ssl_channel_credentials(self._root_certificates)
        return grpc.secure_channel(self.address, credentials, _CHANNEL_OPTIONS)

    def _get_or_create_channel(self) -> grpc.Channel:
        # A channel initializes gRPC, which must not happen in a parent process that makes no call.
        if (channel := self._channel) is not None:
            return channel
        with self._lock:
            if self._is_closed:
                raise RefusedError(RefusalReason.INVALID, "the client is closed")
            if self._channel is None:
                self._channel = self._create_channel()
                if self._is_closed:  # A signal handler called `close` during `_create_channel`.
                    self._channel.close()
            return self._channel

    def close(self) -> None:
        """Closes the channel."""
        with self._lock:
            self._is_closed = True
            if self._channel is not None:
                self._channel.close()

    def call(self, method: str, request: bytes, metadata: Metadata, timeout_s: float) -> bytes:
        """Makes one attempt.

        Raises:
            RefusedError: The attempt had no effect.
            grpc.RpcError: The attempt may have had an effect.
        """
        deadline = time.monotonic() + timeout_s
        self._connect(timeout_s)
        try:
            return self._send(method, request, metadata, deadline - time.monotonic())
        except grpc.RpcError as error:
            refusal = _find_refusal(error)
            if refusal is None or refusal.reason is RefusalReason.UNAVAILABLE:
                self._is_connected = False
            if refusal is None:
                raise
            raise refusal from None

    def read_directory(self, metadata: Metadata, timeout_s: float) -> bytes:
        """Makes one attempt at `DIRECTORY_METHOD`, and raises `RefusedError` if it fails."""
        try:
            return self.call(DIRECTORY_METHOD, DIRECTORY_REQUEST, metadata, timeout_s)
        except grpc.RpcError as error:
            raise _convert_read_error(self.address, error) from None

    def open_stream(self, metadata: Metadata, timeout_s: float) -> Stream:
        """Returns the open stream, or a new one with the node's current limits."""
        deadline = time.monotonic() + timeout_s
        self._connect(timeout_s)
        if (stream := self._stream) is not None and stream.is_open() and not self._is_closed:
            return stream
        encoded = self.read_directory(metadata, deadline - time.monotonic())
        answer = proto.GetDirectoryResponse.FromString(encoded)
        limits = MessageLimits(answer.max_batch_requests, answer.max_message_bytes)
        return self._get_or_create_stream(metadata, limits)

    def run_attempt(self, stream: Stream, attempt: Attempt, timeout_s: float) -> None:
        """Sends `attempt` on `stream`, and waits for all its responses.

        Raises:
            UnansweredError: The requests without a response may have had an effect.
            RefusedError: They had none.
        """
        stream.run_attempt(attempt, timeout_s)
        if attempt.unanswered_count == 0:
            return
        self._is_connected = False
        refusal = _find_refusal(attempt.error) if isinstance(attempt.error, grpc.RpcError) else None
        if refusal is None:
            raise UnansweredError(self.address, attempt.error or f"no response in {timeout_s:.3} s")
        # Every message was within the stream's limits, so those were outdated, and no request is
        # at fault. The node has answered every message before the one that it refused.
        if refusal.reason is RefusalReason.INVALID:
            raise RefusedError(RefusalReason.UNAVAILABLE, refusal.message)
        raise refusal

    def _get_or_create_stream(self, metadata: Metadata, limits: MessageLimits) -> Stream:
        with self._lock:
            channel, stream = self._get_or_create_channel(), self._stream
            if self._is_closed:
                raise RefusedError(RefusalReason.INVALID, "the client is closed")
            if stream is None or not stream.is_open():
                stream = self._stream = Stream(channel, metadata, limits)
            return stream

    def start_health_check(self, timeout_s: float) -> Future[bytes | None]:
        """Returns the running health check, or a new one. Its result is `None` if it fails."""
        with self._health_check_lock:
            if self._health_check is None or self._health_check.done():
                check = partial(self._read_health, timeout_s)
                self._health_check = start_task("epochkv-search", check, is_daemon=True)
            return self._health_check

    def _read_health(self, timeout_s: float) -> bytes | None:
        try:
            return self.call(_HEALTH_METHOD, b"", (), timeout_s)
        except (RefusedError, grpc.RpcError):
            return None

    def _connect(self, timeout_s: float) -> None:
        # gRPC gives one status for a failed connect and for a connection lost after the send. A
        # call without effect comes first, so that an unreachable node is a refusal, not unknown.
        if self._is_connected:
            return
        channel, deadline = self._get_or_create_channel(), time.monotonic() + timeout_s
        try:
            health = self._send(_HEALTH_METHOD, b"", (), timeout_s)
            if health == _NOT_SERVING and self._has_connected:
                # A load balancer can give a new connection to another node.
                self._replace_channel(channel)
                self._send(_HEALTH_METHOD, b"", (), deadline - time.monotonic())
        except grpc.RpcError as error:
            if error.code() is grpc.StatusCode.DEADLINE_EXCEEDED:
                self._replace_channel(channel)
            raise _find_refusal(error) or self._convert_connect_error(error) from None
        self._is_connected = self._has_connected = True

    def _replace_channel(self, silent_channel: grpc.Channel) -> None:
        # The old channel closes when the last call of another thread releases it. A first
        # connection that is only slow keeps its channel, or it would never be established.
        with self._lock:
            if self._channel is silent_channel and self._has_connected and not self._is_closed:
                self._channel, self._has_connected = self._create_channel(), False
                if (stream := self._stream) is not None:
                    self._stream = None
                    stream.cancel()
                if self._is_closed:  # A signal handler called `close` during `_create_channel`.
                    self._channel.close()

    def _convert_connect_error(self, error: grpc.RpcError) -> RefusedError:
        # BoringSSL names this when the answer to its handshake is not a TLS record.
        if "WRONG_VERSION_NUMBER" in (error.details() or ""):
            message = f"{self.address} has no TLS, and the client connected with it; omit ca_file"
            return _PlaintextNodeError(RefusalReason.UNAUTHENTICATED, message)
        message = f"cannot connect to {self.address}: {error.details()}"
        return RefusedError(RefusalReason.UNAVAILABLE, message)

    def _send(self, method: str, request: bytes, metadata: Metadata, timeout_s: float) -> bytes:
        channel = self._get_or_create_channel()
        try:
            stub: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(method)
            return stub(request, timeout=timeout_s, metadata=metadata)
        except ValueError:
            # A closed channel raises this before it sends, and cancels the calls that it has sent.
            if not self._is_closed:
                raise
            raise RefusedError(RefusalReason.INVALID, "the client is closed") from None


class Transport:
    """Sends each call to the endpoint that answered last, and on a failure to the next one.

    While that is not the first endpoint, calls start a background probe of the earlier ones.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        token: str | None,
        ca_file: Path | None,
        timeout_s: float,
        attempt_timeout_s: float,
        cluster_id: int | None,
    ) -> None:
        if isinstance(endpoints, str) or not endpoints:
            raise ValueError(f"endpoints {endpoints!r} is not a non-empty list of host:port")
        if min(timeout_s, attempt_timeout_s) <= 0:
            message = (
                f"timeout_s {timeout_s} or attempt_timeout_s {attempt_timeout_s} is not positive"
            )
            raise ValueError(message)
        if token is not None and not (token.isascii() and token.isprintable()):
            raise ValueError("token has a line break or another character outside printable ASCII")
        root_certificates = ca_file.read_bytes() if ca_file else None
        self._endpoints = [_Endpoint(address, root_certificates) for address in endpoints]
        self._metadata = () if token is None else (("authorization", f"Bearer {token}"),)
        self._timeout_s = timeout_s
        self._attempt_timeout_s = attempt_timeout_s
        self._preferred_index = 0
        self._probe_lock = threading.Lock()
        self._next_probe_at = 0.0
        self._probe_key = _INITIAL_PROBE_KEY
        self._operation = threading.local()
        self._process_id: int | None = None
        self._identity = ClusterIdentity(cluster_id, endpoints, self._read_directory)
        self.watch_options = WatchOptions(
            tuple(endpoints),
            WatchChannels(root_certificates, _CHANNEL_OPTIONS),
            self._get_watch_metadata,
            _convert_read_error,
            timeout_s,
            attempt_timeout_s,
        )

    def _read_directory(self, index: int, timeout_s: float) -> bytes:
        return self._endpoints[index].read_directory(self._metadata, timeout_s)

    def _get_watch_metadata(self) -> tuple[tuple[str, str], ...]:
        self.claim_connections()
        return (*self._metadata, self._identity.get_metadata(self._attempt_timeout_s))

    def close(self) -> None:
        """Closes every channel, unless its connections belong to another process."""
        if self._is_inherited():
            return
        for endpoint in self._endpoints:
            endpoint.close()

    def _is_inherited(self) -> bool:
        return self._process_id not in (None, os.getpid())

    def claim_connections(self) -> None:
        """Makes this process their owner, or raises `RefusedError` if another one is."""
        # Two processes on one connection use the same stream IDs, and get each other's responses.
        if self._is_inherited():
            message = (
                f"process {self._process_id} used this client before fork(); "
                "use clients only after the fork, or start processes with 'spawn'"
            )
            raise RefusedError(RefusalReason.INVALID, message)
        self._process_id = os.getpid()

    @contextlib.contextmanager
    def share_deadline(self) -> Iterator[None]:
        """Makes this thread's calls in the block end within one `timeout_s` together."""
        self.claim_connections()
        outer_deadline = getattr(self._operation, "deadline", None)
        self._operation.deadline = self._get_deadline()
        try:
            yield
        finally:
            self._operation.deadline = outer_deadline

    def _get_deadline(self) -> float:
        return getattr(self._operation, "deadline", None) or time.monotonic() + self._timeout_s

    def try_call(self, method: str, request: bytes) -> bytes | None:
        """Makes one attempt at a call without effect, and returns `None` if it fails."""
        self.claim_connections()
        return self._try_endpoint(self._preferred_index, method, request)

    def iterate_answers(self, method: str, request: bytes) -> Iterator[bytes]:
        """Yields the result of a call without effect, and then those of the other endpoints.

        Those get a quarter of the timeout, so that silent ones leave time for the caller's write.
        """
        yield self.call(method, request)
        answered_index, deadline = self._preferred_index, time.monotonic() + self._timeout_s / 4
        for index in range(len(self._endpoints)):
            if index == answered_index:
                continue
            if (answer := self._try_endpoint(index, method, request, deadline)) is not None:
                yield answer

    def _try_endpoint(
        self, index: int, method: str, request: bytes, deadline: float = math.inf
    ) -> bytes | None:
        deadline = min(deadline, self._get_deadline())
        timeout_s = min(self._attempt_timeout_s, deadline - time.monotonic())
        if timeout_s <= 0:
            return None
        try:
            metadata = (*self._metadata, self._identity.get_metadata(timeout_s))
            return self._endpoints[index].call(method, request, metadata, timeout_s)
        except (RefusedError, grpc.RpcError, ValueError):
            return None

    def record_served_key(self, get_key: Callable[[], bytes]) -> None:
        """Makes the probes read the key of a request that had a result.

        The token covers that key and its range serves, so a failed probe is the endpoint's fault.
        """
        if self._preferred_index > 0:
            self._probe_key = get_key() or self._probe_key

    def _start_probe(self) -> None:
        if time.monotonic() >= self._next_probe_at and self._probe_lock.acquire(blocking=False):
            start_task("epochkv-probe", self._probe_endpoints, is_daemon=True)

    def _probe_endpoints(self) -> None:
        try:
            request = proto.GetRequest(key=self._probe_key).SerializeToString()
            for index in range(self._preferred_index):
                if self._try_endpoint(index, _PROBE_METHOD, request) is not None:
                    self._preferred_index = index
                    return
        finally:
            self._next_probe_at = time.monotonic() + _PROBE_INTERVAL_S
            self._probe_lock.release()

    def _find_next_index(self, silent_index: int, tried_indices: set[int], deadline: float) -> int:
        """Returns the first endpoint outside `tried_indices` to answer that it serves.

        A whole region can be silent, and one attempt at each of its nodes would pass `deadline`.
        An isolated node answers the health check, and may do so before all distant nodes.
        Without such an endpoint, it adds those that gave no answer to `tried_indices`, and returns
        one that answered, or else the next one.
        """
        count = len(self._endpoints)
        if len(tried_indices) == count:
            tried_indices.intersection_update({silent_index})
        indices = [(silent_index + offset) % count for offset in range(1, count)]
        unchecked = sorted(indices, key=lambda index: index in tried_indices)
        deadline = min(deadline, time.monotonic() + self._attempt_timeout_s)
        checks: dict[Future[bytes | None], int] = {}
        answers: dict[int, bytes] = {}
        batch_size = 1
        while count > 2 and (unchecked or checks) and (wait_s := deadline - time.monotonic()) > 0:
            for index in unchecked[:batch_size]:
                checks[self._endpoints[index].start_health_check(self._attempt_timeout_s)] = index
            unchecked, batch_size = unchecked[batch_size:], batch_size * _SEARCH_GROWTH_FACTOR
            if unchecked:
                wait_s = min(wait_s, self._attempt_timeout_s / _SEARCH_ROUNDS_PER_ATTEMPT)
            wait(checks, wait_s, FIRST_COMPLETED)
            for finished in [future for future in checks if future.done()]:
                index = checks.pop(finished)
                if (health := finished.result()) is None:
                    continue
                if health != _NOT_SERVING and index not in tried_indices:
                    return index
                answers[index] = health
        tried_indices.update(index for index in indices if index not in answers)
        return min(
            (index for index in indices if index in answers),
            key=lambda index: (index in tried_indices, answers[index] == _NOT_SERVING),
            default=(silent_index + 1) % count,
        )

    def call(self, method: str, request: bytes, request_id: bytes | None = None) -> bytes:
        """Repeats a call until it has a result. `request_id` is `None` for a read."""
        unknown_id = None

        def run_attempt(endpoint: _Endpoint, metadata: Metadata, timeout_s: float) -> bytes:
            nonlocal unknown_id
            try:
                return endpoint.call(method, request, metadata, timeout_s)
            except grpc.RpcError as error:
                unknown_id = request_id
                raise UnansweredError(endpoint.address, error) from None

        try:
            return self.repeat_attempts(run_attempt)
        except RefusedError as refusal:
            raise create_failure(refusal, unknown_id) from None

    def repeat_attempts(
        self, run_attempt: Callable[[_Endpoint, Metadata, float], _Result]
    ) -> _Result:
        """Calls `run_attempt` until it raises no `RefusedError`, or raises the last one."""
        self.claim_connections()
        deadline = self._get_deadline()
        index = self._preferred_index
        if index > 0:
            self._start_probe()
        backoff_s, attempt_count = _MIN_BACKOFF_S, 0
        refusal = RefusedError(RefusalReason.UNAVAILABLE, "no node answered")
        tried_indices: set[int] = set()
        while time.monotonic() < deadline:
            endpoint = self._endpoints[index]
            started_at = time.monotonic()
            timeout_s = min(self._attempt_timeout_s, deadline - started_at)
            try:
                metadata = (*self._metadata, self._identity.get_metadata(timeout_s))
                timeout_s = min(timeout_s, deadline - time.monotonic())
                return run_attempt(endpoint, metadata, timeout_s)
            except _PlaintextNodeError as error:
                reason = RefusalReason.UNAVAILABLE if self._identity.is_pinned() else error.reason
                refusal = RefusedError(reason, error.message)
            except RefusedError as error:
                refusal = RefusedError(error.reason, error.message)
            if refusal.is_final():
                break
            attempt_count += 1
            is_overloaded = refusal.reason is RefusalReason.OVERLOADED
            if not is_overloaded:
                tried_indices.add(index)
                if time.monotonic() - started_at > self._attempt_timeout_s / 2:
                    index = self._find_next_index(index, tried_indices, deadline)
                else:
                    index += 1
                index = self._preferred_index = index % len(self._endpoints)
            if is_overloaded or attempt_count % len(self._endpoints) == 0:
                delay_s = backoff_s * random.uniform(0.5, 1)
                time.sleep(max(0, min(delay_s, deadline - time.monotonic())))
                backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)
        raise refusal
