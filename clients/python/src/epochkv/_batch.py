"""Executes a group of requests over the stream, with the retries of a single call."""

import itertools
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from epochkv._outcomes import (
    EpochKvError,
    IdExpiredError,
    RefusalReason,
    RefusedError,
    create_failure,
)
from epochkv._request_id import RequestClock, is_future_id_refusal
from epochkv._requests import Request, set_request_id
from epochkv._stream import INDEX_BIT_COUNT, Attempt, MessageLimits
from epochkv._transport import Metadata, Transport, UnansweredError, _Endpoint, parse_reason
from epochkv.v1 import epochkv_pb2 as proto

# A message may have 65,536 requests and operations in total, and a request 128 operations.
_MAX_REQUEST_COUNT = 65_536 // (1 + 128)
_MAX_MESSAGE_BYTES = 1 << 20
_INDEX_MASK = (1 << INDEX_BIT_COUNT) - 1
_attempt_numbers = itertools.count(1)

Outcomes = list[tuple[int, Any]]
"""The result or the `EpochKvError` of some requests, each after its index in the batch."""


def divide_requests(requests: Iterable[Request[Any]]) -> Iterator[list[Request[Any]]]:
    """Yields consecutive groups that each fit in one message under the default limits."""
    group: list[Request[Any]] = []
    byte_count = 0
    for request in requests:
        if not isinstance(request, Request):
            raise TypeError(f"expected a Request, got {type(request).__name__}")
        size = request.message.ByteSize()
        if len(group) == _MAX_REQUEST_COUNT or (group and byte_count + size > _MAX_MESSAGE_BYTES):
            yield group
            group, byte_count = [], 0
        group.append(request)
        byte_count += size
    if group:
        yield group


class Batch:
    """One group from `divide_requests`. Each outcome is reported once, when it is final."""

    def __init__(
        self,
        transport: Transport,
        clock: RequestClock,
        requests: Sequence[Request[Any]],
        report_outcomes: Callable[[Outcomes], None],
    ) -> None:
        self._transport = transport
        self._clock = clock
        self._requests = requests
        self._report_outcomes = report_outcomes
        self._request_ids = [request.request_id or b"" for request in requests]
        # The requests without a final outcome, each with the reason why its last attempt failed.
        self._pending: dict[int, RefusedError | None] = dict.fromkeys(range(len(requests)))
        # The requests that an attempt may have executed.
        self._unknown_indices: set[int] = set()
        # The requests whose generated ID may still be replaced once.
        self._renewable_indices = {
            index
            for index, request in enumerate(requests)
            if request.is_write and request.request_id is None
        }
        self._unnamed_indices = list(self._renewable_indices)

    def run(self) -> None:
        """Returns once every outcome is reported."""
        try:
            with self._transport.share_deadline():
                while self._pending:
                    self._assign_request_ids()
                    self._transport.repeat_attempts(self._run_attempt)
        except RefusedError as error:
            pending = list(self._pending.items())
            self._report_outcomes(
                [(index, self._fail_request(index, refusal or error)) for index, refusal in pending]
            )

    def _assign_request_ids(self) -> None:
        # After its refusal, an attempt at another node may have repeated the old ID and executed.
        indices = [index for index in self._unnamed_indices if index not in self._unknown_indices]
        self._unnamed_indices = []
        if indices:
            request_ids = self._clock.create_request_ids(60, len(indices))
            for index, request_id in zip(indices, request_ids, strict=True):
                self._request_ids[index] = request_id.encode()

    def _encode_messages(
        self, indices: list[int], number: int, limits: MessageLimits
    ) -> list[bytes]:
        """Returns messages within `limits`, and fails each request that alone exceeds them."""
        if len(indices) <= limits.max_batch_requests:
            encoded = self._encode_requests(indices, number)
            if len(encoded) <= limits.max_message_bytes:
                return [encoded]
            if len(indices) == 1:
                refusal = RefusedError(
                    RefusalReason.INVALID,
                    f"message_size {len(encoded)} exceeds max_message_bytes "
                    f"{limits.max_message_bytes}",
                )
                self._report_outcomes([(indices[0], self._fail_request(indices[0], refusal))])
                return []
        halves = (indices[: len(indices) // 2], indices[len(indices) // 2 :])
        return [part for half in halves for part in self._encode_messages(half, number, limits)]

    def _encode_requests(self, indices: list[int], number: int) -> bytes:
        message = proto.RequestBatch()
        add_request = message.requests.add
        for index in indices:
            request = self._requests[index]
            operation = getattr(add_request(tag=number << INDEX_BIT_COUNT | index), request.kind)
            operation.CopyFrom(request.message)
            if request.is_write:
                set_request_id(request.kind, operation, self._request_ids[index])
        return message.SerializeToString()

    def _run_attempt(self, endpoint: _Endpoint, metadata: Metadata, timeout_s: float) -> None:
        deadline, number = time.monotonic() + timeout_s, next(_attempt_numbers)
        self._pending = dict.fromkeys(self._pending)
        stream = endpoint.open_stream(metadata, timeout_s)
        messages = self._encode_messages(list(self._pending), number, stream.limits)
        if not messages:
            return
        attempt = Attempt(number, messages, len(self._pending), self._handle_responses)
        try:
            endpoint.run_attempt(stream, attempt, deadline - time.monotonic())
        except UnansweredError:
            self._unknown_indices.update(
                index for index, refusal in self._pending.items() if refusal is None
            )
            raise
        refusals = [refusal for refusal in self._pending.values() if refusal is not None]
        if refusals and not self._unnamed_indices:
            # Overload is no reason to leave the endpoint, so it decides only if it is the sole one.
            raise min(refusals, key=lambda refusal: refusal.reason is RefusalReason.OVERLOADED)

    def _handle_responses(self, responses: list[proto.Response]) -> None:
        outcomes: Outcomes = []
        for response in responses:
            index, kind = response.tag & _INDEX_MASK, response.WhichOneof("outcome")
            if kind == "refused":
                reason = parse_reason(proto.RefusalReason.Name(response.refused.reason))
                refusal = self._pending[index] = RefusedError(reason, response.refused.message)
                if refusal.is_final() and not self._renew_request_id(index, refusal):
                    outcomes.append((index, self._fail_request(index, refusal)))
            elif kind == "unknown" or kind is None:
                self._unknown_indices.add(index)
                message = "the node got no result within its timeout"
                self._pending[index] = RefusedError(RefusalReason.UNAVAILABLE, message)
            else:
                outcomes.append((index, self._decode_result(index, getattr(response, kind))))
        if outcomes:
            self._report_outcomes(outcomes)

    def _decode_result(self, index: int, message: object) -> object:
        self._transport.record_served_key(self._requests[index].get_key)
        try:
            outcome = self._requests[index].decode(message, self._request_ids[index])
        except EpochKvError as error:
            if isinstance(error, IdExpiredError):
                self._clock.expire_reading()
            outcome = error
        del self._pending[index]
        return outcome

    def _renew_request_id(self, index: int, refusal: RefusedError) -> bool:
        """Returns whether the request is repeated with a new ID."""
        if index in self._unknown_indices or not is_future_id_refusal(refusal):
            return False
        self._clock.expire_reading()
        if index not in self._renewable_indices:
            return index in self._unnamed_indices
        self._renewable_indices.remove(index)
        self._unnamed_indices.append(index)
        return True

    def _fail_request(self, index: int, refusal: RefusedError) -> EpochKvError:
        del self._pending[index]
        is_unknown = index in self._unknown_indices and self._requests[index].is_write
        return create_failure(refusal, self._request_ids[index] if is_unknown else None)
