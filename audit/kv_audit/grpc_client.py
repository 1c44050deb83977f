"""Single attempts through gRPC, without retries: unary calls, `Execute` batches and scans."""

import time
from typing import Any

import epochkv_pb2 as pb
import grpc

from kv_audit.history import Attempt, Outcome, Request, Result
from kv_audit.values import decode_value, encode_value

CALL_TIMEOUT_S = 6.0
"""Above the server's request timeout, so that its own refusals are recorded."""
CHANNEL_OPTIONS = [
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 200),
]
SERVICE_PATH = "/epochkv.v1.KeyValue/"


def encode_request(request: Request) -> Any:  # noqa: ANN401
    """Returns the protobuf message of `request`."""
    key, request_id = request.key.encode(), (request.request_id or "").encode()
    if request.kind == "get":
        return pb.GetRequest(key=key)
    if request.kind == "resolve":
        return pb.ResolveRequest(key=key, request_id=request_id)
    if request.kind == "add":
        return pb.AddRequest(
            key=key,
            request_id=request_id,
            delta=request.delta,
            min=request.minimum,
            max=request.maximum,
            if_present=bool(request.if_present),
        )
    condition = pb.Condition(
        value_equals=None if request.if_value is None else encode_value(request.if_value),
        version_equals=request.if_version,
    )
    if request.if_present is not None:
        condition.is_present = request.if_present
    if request.kind == "delete":
        return pb.DeleteRequest(key=key, request_id=request_id, condition=condition)
    return pb.PutRequest(
        key=key,
        request_id=request_id,
        value=encode_value(request.value or ""),
        condition=condition,
        returns_previous=request.returns_previous,
    )


def decode_result(reply: pb.GetResponse | pb.WriteResponse) -> Result:
    """Converts a successful `reply`."""
    if isinstance(reply, pb.GetResponse):
        value = decode_value(reply.value) if reply.HasField("value") else None
        return Result("read", reply.version, value)
    return Result(
        pb.WriteStatus.Name(reply.status).removeprefix("WRITE_STATUS_").lower(),
        reply.version,
        decode_value(reply.previous_value) if reply.HasField("previous_value") else None,
        reply.counter if reply.HasField("counter") else None,
    )


class GrpcClient:
    """A channel to one node."""

    def __init__(self, endpoint: str) -> None:
        """Creates a channel to `endpoint`, which connects on demand."""
        self.endpoint = endpoint
        self.channel = grpc.aio.insecure_channel(endpoint, CHANNEL_OPTIONS)

    async def call_method(self, path: str, message: Any) -> bytes:  # noqa: ANN401
        """Sends `message` to the unary method `path`, and returns the encoded reply."""
        method: grpc.aio.UnaryUnaryMultiCallable[bytes, bytes] = self.channel.unary_unary(path)
        return await method(message.SerializeToString(), timeout=CALL_TIMEOUT_S)

    async def fetch_region(self) -> str:
        """Returns the node's region."""
        reply = await self.call_method("/epochkv.v1.Admin/GetDirectory", pb.GetDirectoryRequest())
        return pb.GetDirectoryResponse.FromString(reply).region

    async def send_unary(self, request: Request) -> Attempt:
        """Sends `request` in a unary call."""
        outcome: Outcome = "result"
        result, start_s = None, time.monotonic()
        try:
            path = SERVICE_PATH + request.kind.title()
            reply = await self.call_method(path, encode_request(request))
            reply_type = pb.GetResponse if request.kind == "get" else pb.WriteResponse
            result = decode_result(reply_type.FromString(reply))
        except grpc.aio.AioRpcError as error:
            is_refused = (error.trailing_metadata() or {}).get("epochkv-refusal") is not None
            outcome = "refused" if is_refused else "unknown"
        return Attempt(request, start_s, time.monotonic(), outcome, result, "unary", self.endpoint)

    async def send_batch(self, requests: list[Request]) -> list[Attempt]:
        """Sends `requests` as one batch of a half-closed `Execute` stream."""
        batch = pb.RequestBatch()
        for tag, request in enumerate(requests):
            batch.requests.add(tag=tag, **{str(request.kind): encode_request(request)})
        replies: dict[int, tuple[float, Outcome, Result | None]] = {}
        method: grpc.aio.StreamStreamMultiCallable[bytes, bytes]
        method = self.channel.stream_stream(SERVICE_PATH + "Execute")
        start_s = time.monotonic()
        try:
            async for message in method(iter([batch.SerializeToString()]), timeout=CALL_TIMEOUT_S):
                for response in pb.ResponseBatch.FromString(message).responses:
                    if response.tag in replies:
                        raise ValueError(f"{self.endpoint} answered tag {response.tag} twice")
                    replies[response.tag] = (time.monotonic(), *decode_response(response))
        except grpc.aio.AioRpcError:
            pass  # The requests without a response are unknown.
        unknown: tuple[float, Outcome, None] = (time.monotonic(), "unknown", None)
        return [
            Attempt(request, start_s, *replies.get(tag, unknown), "stream", self.endpoint)
            for tag, request in enumerate(requests)
        ]

    async def scan_keys(self, prefix: str, keys: list[str], page_size: int) -> list[Attempt]:
        """Scans `prefix`, and returns a read of each of `keys`, or nothing if a page fails."""
        entries: list[pb.ScanEntry] = []
        message = pb.ScanRequest(prefix=prefix.encode(), limit=page_size)
        start_s = time.monotonic()
        while True:
            try:
                reply = await self.call_method(SERVICE_PATH + "Scan", message)
            except grpc.aio.AioRpcError:
                return []
            page = pb.ScanResponse.FromString(reply)
            entries.extend(page.entries)
            if not page.HasField("next_start"):
                break
            message.start = page.next_start
        end_s, found_keys = time.monotonic(), [entry.key.decode() for entry in entries]
        if found_keys != sorted(set(found_keys) & set(keys)):
            raise ValueError(f"scan of {prefix} has unordered or unexpected keys: {found_keys}")
        results = dict.fromkeys(keys, Result("read"))
        for entry in entries:
            results[entry.key.decode()] = Result("read", entry.version, decode_value(entry.value))
        return [
            Attempt(Request("get", key), start_s, end_s, "result", result, "scan", self.endpoint)
            for key, result in results.items()
        ]


def decode_response(response: pb.Response) -> tuple[Outcome, Result | None]:
    """Converts one response of the `Execute` stream."""
    if response.HasField("refused"):
        return "refused", None
    if response.HasField("unknown"):
        return "unknown", None
    return "result", decode_result(response.get if response.HasField("get") else response.write)
