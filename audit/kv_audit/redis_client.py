"""Single attempts through the Redis protocol (RESP2), on raw sockets and without retries."""

import asyncio
import itertools
import time
from dataclasses import dataclass

from kv_audit.history import Attempt, Outcome, Request, Result
from kv_audit.values import decode_value, encode_value

PIPELINE_TIMEOUT_S = 6.0
ERROR_STATUSES = {
    "IDEXPIRED": "id_expired",
    "IDMISMATCH": "id_mismatch",
    "CANCELLED": "cancelled",
    "ERR value is not an integer": "not_an_integer",
}
PIPELINE_IDS = itertools.count()


@dataclass(frozen=True)
class ErrorReply:
    """A RESP error."""

    message: str


Reply = ErrorReply | str | int | list["Reply"] | None


def is_supported(request: Request) -> bool:
    """Tells whether a Redis command expresses `request`."""
    return request.if_version is None and not (request.kind == "add" and request.if_present)


def get_arguments(request: Request) -> list[str]:
    """Returns the command of `request`, without `ONCE`."""
    if request.kind == "get":
        return ["GET", request.key]
    if request.kind == "resolve":
        return ["RESOLVE", request.key, request.request_id or ""]
    if request.kind == "add":
        arguments = ["INCREX", request.key, "BYINT", str(request.delta)]
        for option, bound in (("LBOUND", request.minimum), ("UBOUND", request.maximum)):
            arguments += [] if bound is None else [option, str(bound)]
        return arguments
    condition = [] if request.if_value is None else ["IFEQ", request.if_value]
    if request.kind == "delete":
        return ["DELEX" if condition else "DEL", request.key, *condition]
    if request.if_present is not None:
        condition = ["XX" if request.if_present else "NX"]
    return ["SET", request.key, request.value or "", *condition] + [
        "GET"
    ] * request.returns_previous


def encode_command(request: Request) -> bytes:
    """Returns the bytes of `request`, whose key and value are ASCII."""
    arguments = get_arguments(request)
    if request.request_id is not None and request.kind != "resolve":
        arguments = ["ONCE", request.request_id, *arguments]
    strings = (b"$%d\r\n%b\r\n" % (len(data), data) for data in map(encode_value, arguments))
    return b"*%d\r\n%b" % (len(arguments), b"".join(strings))


async def read_reply(reader: asyncio.StreamReader) -> Reply:
    """Parses one reply."""
    line = (await reader.readuntil(b"\r\n")).decode()
    match line[0], line[1:-2]:
        case "+", text:
            return text
        case "-", text:
            return ErrorReply(text)
        case ":", number:
            return int(number)
        case "$", "-1":
            return None
        case "$", size:
            return decode_value((await reader.readexactly(int(size) + 2))[:-2])
        case "*", count:
            return [await read_reply(reader) for _ in range(int(count))]
    raise ValueError(f"invalid RESP2 line {line!r}")


def decode_error(message: str) -> tuple[Outcome, Result | None]:
    """Classifies an error by its documented code."""
    # The audit records each attempt by itself, so only the outcome of this one counts.
    if message.startswith("UNAVAILABLE") or "This one was refused:" in message:
        return "refused", None
    if message.startswith("UNKNOWN"):
        return "unknown", None
    for prefix, status in ERROR_STATUSES.items():
        if message.startswith(prefix):
            return "result", Result(status)
    raise ValueError(f"undocumented Redis error {message!r}")


def decode_result(request: Request, reply: Reply) -> Result:
    """Converts a reply that is not an error. Only unconditional puts may return the old value."""
    match request.kind, reply:
        case "get", str() | None as value:
            return Result("read", value=value)
        case "put", str() | None as value if request.returns_previous:
            return Result("applied", value=value)
        case ("put", "OK") | ("delete", 1):
            return Result("applied")
        case ("put", None) | ("delete", 0):
            return Result("unchanged")
        case "add", [int(counter), int(delta)] if delta in (0, request.delta):
            return Result("applied" if delta else "out_of_bounds", counter=counter)
        case "resolve", [
            "status",
            str(status),
            "version",
            int(version),
            "was_present",
            _,
            "counter",
            int() | None as total,
            "previous_value",
            str() | None as value,
        ]:
            return Result(status.replace("-", "_"), version, value, total)
    raise ValueError(f"unexpected reply {reply!r} to {request}")


class RedisClient:
    """A pool of connections to one node."""

    def __init__(self, endpoint: str) -> None:
        """Creates an empty pool for `endpoint`."""
        self.endpoint = endpoint
        self.idle_connections: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def send_pipeline(self, requests: list[Request]) -> list[Attempt]:
        """Sends `requests` in one write. Those without a reply are unknown."""
        replies: list[tuple[float, Outcome, Result | None]] = []
        start_s = time.monotonic()
        try:
            async with asyncio.timeout(PIPELINE_TIMEOUT_S):
                await self.exchange_commands(requests, replies)
        except (OSError, asyncio.IncompleteReadError):
            replies += [(time.monotonic(), "unknown", None)] * (len(requests) - len(replies))
        pipeline_id = next(PIPELINE_IDS)
        return [
            Attempt(request, start_s, *reply, "redis", self.endpoint, pipeline_id)
            for request, reply in zip(requests, replies, strict=True)
        ]

    async def exchange_commands(
        self, requests: list[Request], replies: list[tuple[float, Outcome, Result | None]]
    ) -> None:
        """Appends each reply to `replies` as it arrives. A failure closes the connection."""
        if self.idle_connections:
            reader, writer = self.idle_connections.pop()
        else:
            host, _, port = self.endpoint.rpartition(":")
            reader, writer = await asyncio.open_connection(host, int(port))
        try:
            writer.write(b"".join(map(encode_command, requests)))
            for request in requests:
                reply = await read_reply(reader)
                if isinstance(reply, ErrorReply):
                    replies.append((time.monotonic(), *decode_error(reply.message)))
                else:
                    replies.append((time.monotonic(), "result", decode_result(request, reply)))
        except BaseException:
            writer.close()
            raise
        self.idle_connections.append((reader, writer))
