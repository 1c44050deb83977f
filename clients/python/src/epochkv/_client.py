"""The operations of the data model."""

import json
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from types import TracebackType

from epochkv._cluster_identity import DIRECTORY_METHOD, DIRECTORY_REQUEST, ClusterFileAddress
from epochkv._conditions import Condition, encode_bytes, encode_condition
from epochkv._outcomes import (
    IdExpiredError,
    IdMismatchError,
    ReadResult,
    RefusalReason,
    RefusedError,
    ScanEntry,
    WriteResult,
    WriteStatus,
)
from epochkv._request_id import RequestClock
from epochkv._scan import iterate_pages
from epochkv._transport import Transport
from epochkv.v1 import epochkv_pb2 as proto

_SERVICE = "/epochkv.v1.KeyValue/"
# A part of the refusal of a request ID whose time is too far ahead.
_FUTURE_ID = "the time in request_id is"
_WriteRequest = proto.PutRequest | proto.DeleteRequest | proto.AddRequest | proto.ResolveRequest


class Client:
    """Reads and writes keys. Threads may share one client.

    Keys, values and request IDs are bytes; text is encoded as UTF-8. A failed attempt is repeated
    through the next endpoint with the same request ID, so a write takes effect at most once.

    Every operation raises `RefusedError` if no attempt had an effect. A write raises
    `UnknownOutcomeError` if one may have, and `IdExpiredError` or `IdMismatchError` if its request
    ID cannot be used. A failed condition is a result, not an exception.
    """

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
        with self._transport.share_deadline():
            return self._clock.create_request_id(lifetime_s)

    def get(self, key: bytes | str) -> ReadResult:
        """Reads `key`."""
        request = proto.GetRequest(key=encode_bytes(key)).SerializeToString()
        response = proto.GetResponse.FromString(self._transport.call(_SERVICE + "Get", request))
        return ReadResult(response.value if response.HasField("value") else None, response.version)

    def put(
        self,
        key: bytes | str,
        value: bytes | str,
        *,
        condition: Condition | None = None,
        returns_previous: bool = False,
        request_id: bytes | str | None = None,
    ) -> WriteResult:
        """Stores `value` if `condition` holds."""
        request = proto.PutRequest(
            value=encode_bytes(value),
            condition=encode_condition(condition),
            returns_previous=returns_previous,
        )
        return self._write("Put", request, key, request_id)

    def delete(
        self,
        key: bytes | str,
        *,
        condition: Condition | None = None,
        request_id: bytes | str | None = None,
    ) -> WriteResult:
        """Removes the value if `condition` holds."""
        request = proto.DeleteRequest(condition=encode_condition(condition))
        return self._write("Delete", request, key, request_id)

    def add(
        self,
        key: bytes | str,
        delta: int,
        *,
        minimum: int | None = None,
        maximum: int | None = None,
        if_present: bool = False,
        request_id: bytes | str | None = None,
    ) -> WriteResult:
        """Adds `delta` to a counter if the sum is within the bounds. An absent key counts as 0."""
        # Protobuf rejects every other wrong type, but would read `None` as 0.
        if delta is None:
            raise TypeError("delta must be an integer, not NoneType")
        request = proto.AddRequest(delta=delta, min=minimum, max=maximum, if_present=if_present)
        return self._write("Add", request, key, request_id)

    def reserve(
        self, key: bytes | str, amount: int, *, request_id: bytes | str | None = None
    ) -> WriteResult:
        """Subtracts `amount`; `NOT_FOUND` if the key is absent, `OUT_OF_BOUNDS` if sold out."""
        if amount <= 0:
            raise ValueError(f"amount {amount} is not positive")
        return self.add(key, -amount, minimum=0, if_present=True, request_id=request_id)

    def resolve(self, key: bytes | str, request_id: bytes | str) -> WriteResult:
        """Returns the stored result of `request_id`, or else cancels it and gives `CANCELLED`."""
        return self._write("Resolve", proto.ResolveRequest(), key, encode_bytes(request_id))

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
        request = proto.ScanRequest(
            prefix=encode_bytes(prefix),
            start=encode_bytes(start),
            end=None if end is None else encode_bytes(end),
            limit=page_size,
        )
        for page in iterate_pages(self._transport, request):
            yield from (ScanEntry(entry.key, entry.value, entry.version) for entry in page.entries)

    def _write(
        self, method: str, request: _WriteRequest, key: bytes | str, request_id: bytes | str | None
    ) -> WriteResult:
        request.key = encode_bytes(key)
        try:
            with self._transport.share_deadline():
                first_id = self.create_request_id() if request_id is None else request_id
                try:
                    return self._send_write(method, request, first_id)
                except RefusedError as error:
                    if error.reason is not RefusalReason.INVALID or _FUTURE_ID not in error.message:
                        raise
                    # The nodes' clocks went back after the reading. No attempt had an effect.
                    request.ClearField("request_id")
                    self._clock.expire_reading()
                    if request_id is not None:
                        raise
                return self._send_write(method, request, self.create_request_id())
        except (KeyboardInterrupt, SystemExit) as interrupt:
            # The write may take effect. The exception keeps its type, so that the program exits.
            if sent_id := request.request_id:
                vars(interrupt)["request_id"] = sent_id
                if sys.version_info >= (3, 11):
                    interrupt.add_note(f"outcome unknown; resolve request_id {sent_id!r}")
            raise

    def _send_write(
        self, method: str, request: _WriteRequest, request_id: bytes | str
    ) -> WriteResult:
        request.request_id = encode_bytes(request_id)
        if not request.request_id:
            # The node would make a new ID for every attempt.
            raise ValueError("request_id is empty")
        encoded = self._transport.call(
            _SERVICE + method, request.SerializeToString(), request.request_id
        )
        response = proto.WriteResponse.FromString(encoded)
        if response.status == proto.WRITE_STATUS_ID_EXPIRED:
            # The nodes' clocks may have gone forward after the reading.
            self._clock.expire_reading()
            raise IdExpiredError(request.request_id)
        if response.status == proto.WRITE_STATUS_ID_MISMATCH:
            raise IdMismatchError(request.request_id)
        return WriteResult(
            status=WriteStatus(response.status),
            version=response.version,
            was_present=response.was_present,
            counter=response.counter if response.HasField("counter") else None,
            previous_value=response.previous_value if response.HasField("previous_value") else None,
        )
