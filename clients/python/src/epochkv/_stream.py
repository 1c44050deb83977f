"""One `Execute` stream, which the batches of all threads share."""

import queue
import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple

import grpc

from epochkv._tasks import start_task
from epochkv.v1 import epochkv_pb2 as proto

_METHOD = "/epochkv.v1.KeyValue/Execute"
# A tag has the number of its attempt above the index of its request.
INDEX_BIT_COUNT = 16


class MessageLimits(NamedTuple):
    """A node's settings. It ends a stream at a message that exceeds one."""

    max_batch_requests: int
    max_message_bytes: int


class Attempt:
    """One attempt at the unanswered requests of a batch."""

    def __init__(
        self,
        number: int,
        messages: list[bytes],
        request_count: int,
        handle_responses: Callable[[list[proto.Response]], None],
    ) -> None:
        self.number = number
        self.messages = messages
        self.unanswered_count = request_count
        self.handle_responses = handle_responses
        self.has_ended = threading.Event()
        # Why the stream has ended, if that was before the last response.
        self.error: Exception | None = None


class Stream:
    """Sends attempts, and gives each its responses on a background thread."""

    def __init__(
        self, channel: grpc.Channel, metadata: tuple[tuple[str, str], ...], limits: MessageLimits
    ) -> None:
        self.limits = limits
        # It is held while an attempt gets responses, so that none arrives after `run_attempt`.
        self._lock = threading.Lock()
        self._attempts: dict[int, Attempt] = {}
        self._unsent_numbers: queue.SimpleQueue[int | None] = queue.SimpleQueue()
        self._error: Exception | None = None
        stub: grpc.StreamStreamMultiCallable[bytes, proto.ResponseBatch] = channel.stream_stream(
            _METHOD, response_deserializer=proto.ResponseBatch.FromString
        )
        self._call = stub(self._iterate_messages(), metadata=metadata)
        start_task("epochkv-stream", self._read_responses, is_daemon=True)

    def is_open(self) -> bool:
        """Returns whether the stream is not known to have ended."""
        return self._error is None

    def cancel(self) -> None:
        """Ends the stream, and every attempt on it."""
        self._call.cancel()

    def run_attempt(self, attempt: Attempt, timeout_s: float) -> None:
        """Returns once `attempt` has all its responses, the stream ends, or `timeout_s` passes."""
        with self._lock:
            if self._error is not None:
                attempt.error = self._error
                return
            self._attempts[attempt.number] = attempt
            self._unsent_numbers.put(attempt.number)
        attempt.has_ended.wait(timeout_s)
        with self._lock:
            self._attempts.pop(attempt.number, None)

    def _iterate_messages(self) -> Iterator[bytes]:
        for number in iter(self._unsent_numbers.get, None):
            if (attempt := self._attempts.get(number)) is not None:
                yield from attempt.messages

    def _read_responses(self) -> None:
        error: Exception = EOFError("the node has ended the stream")
        try:
            for batch in self._call:
                self._deliver_responses(batch)
        except Exception as failure:
            error = failure
            self._call.cancel()
        with self._lock:
            self._error = error
            for attempt in self._attempts.values():
                attempt.error = error
                attempt.has_ended.set()
        self._unsent_numbers.put(None)

    def _deliver_responses(self, batch: proto.ResponseBatch) -> None:
        groups: dict[int, list[proto.Response]] = {}
        for response in batch.responses:
            groups.setdefault(response.tag >> INDEX_BIT_COUNT, []).append(response)
        with self._lock:
            for number, responses in groups.items():
                if (attempt := self._attempts.get(number)) is None:
                    continue
                attempt.handle_responses(responses)
                attempt.unanswered_count -= len(responses)
                if attempt.unanswered_count == 0:
                    del self._attempts[number]
                    attempt.has_ended.set()
