"""The operations of the data model."""

import json
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from types import TracebackType
from typing import TypeVar

from epochkv._cluster_identity import DIRECTORY_METHOD, DIRECTORY_REQUEST, ClusterFileAddress
from epochkv._conditions import Condition, encode_bytes
from epochkv._operations import (
    Add,
    Delete,
    Get,
    Legs,
    Operation,
    Put,
    Reserve,
    SetTtl,
    check_amount,
    convert_to_ms,
    encode_operations,
    list_legs,
)
from epochkv._outcomes import (
    Hold,
    HoldResult,
    IdExpiredError,
    IdMismatchError,
    ReadResult,
    RefusalReason,
    RefusedError,
    ScanEntry,
    TransactionResult,
    WriteResult,
    WriteStatus,
)
from epochkv._request_id import RequestClock
from epochkv._scan import iterate_pages
from epochkv._transport import Transport
from epochkv._watch import AsyncWatch, Watch
from epochkv.v1 import epochkv_pb2 as proto

_SERVICE = "/epochkv.v1.KeyValue/"
# A part of the refusal of a request ID whose time is too far ahead.
_FUTURE_ID = "the time in request_id is"
_WriteRequest = (
    proto.PutRequest
    | proto.PutExpiringRequest
    | proto.DeleteRequest
    | proto.AddRequest
    | proto.SetExpiryRequest
    | proto.ResolveRequest
    | proto.TransactionRequest
    | proto.HoldRequest
)
_Result = TypeVar("_Result")
# The method for each kind of a `TransactionOperation` that is also a single write.
_WRITE_METHODS = {
    "put": "Put",
    "put_expiring": "PutExpiring",
    "delete": "Delete",
    "add": "Add",
    "set_expiry": "SetExpiry",
}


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
        return ReadResult(
            value=response.value if response.HasField("value") else None,
            version=response.version,
            ttl_s=response.deadline.ttl_ms / 1000 if response.HasField("deadline") else None,
            is_hold=response.is_hold,
        )

    def get_many(self, keys: Iterable[bytes | str]) -> list[ReadResult]:
        """Reads up to 128 keys, and sees each transaction on all of them or on none."""
        if isinstance(keys, str | bytes):
            raise TypeError(f"keys {keys!r} is one key, not a list of keys")
        results = self.transact(map(Get, keys)).results
        return [ReadResult(result.value, result.version or 0) for result in results]

    def put(
        self,
        key: bytes | str,
        value: bytes | str,
        *,
        condition: Condition | None = None,
        returns_previous: bool = False,
        ttl_s: float | None = None,
        keeps_ttl: bool = False,
        request_id: bytes | str | None = None,
    ) -> WriteResult:
        """Stores `value` if `condition` holds.

        The key expires after `ttl_s`, at its present deadline with `keeps_ttl`, or else never.
        """
        operation = Put(
            key,
            value,
            condition=condition,
            returns_previous=returns_previous,
            ttl_s=ttl_s,
            keeps_ttl=keeps_ttl,
        )
        return self._write_key(operation, request_id)

    def set_ttl(
        self, key: bytes | str, ttl_s: float | None, *, request_id: bytes | str | None = None
    ) -> WriteResult:
        """Makes a present key expire after `ttl_s`, or never. `get` has the time that remains."""
        return self._write_key(SetTtl(key, ttl_s), request_id)

    def delete(
        self,
        key: bytes | str,
        *,
        condition: Condition | None = None,
        request_id: bytes | str | None = None,
    ) -> WriteResult:
        """Removes the value if `condition` holds."""
        return self._write_key(Delete(key, condition=condition), request_id)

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
        operation = Add(key, delta, minimum=minimum, maximum=maximum, if_present=if_present)
        return self._write_key(operation, request_id)

    def reserve(
        self, key: bytes | str, amount: int, *, request_id: bytes | str | None = None
    ) -> WriteResult:
        """Subtracts `amount`; `NOT_FOUND` if the key is absent, `OUT_OF_BOUNDS` if sold out."""
        return self._write_key(Reserve(key, amount), request_id)

    def transact(
        self,
        operations: Iterable[Operation],
        *,
        returns_values: bool = False,
        request_id: bytes | str | None = None,
    ) -> TransactionResult:
        """Executes up to 128 operations on any keys, all or none.

        With `returns_values`, as with a `Get`, the results have counters and versions. The call
        then waits for all earlier transactions on its keys.
        """
        request = proto.TransactionRequest(
            operations=encode_operations(operations), returns_values=returns_values
        )
        if any(item.WhichOneof("kind") not in ("get", "check") for item in request.operations):
            return self._write("Transact", request, request_id, _decode_transaction)
        encoded = self._transport.call(_SERVICE + "Transact", request.SerializeToString())
        return _decode_transaction(encoded, b"")

    def reserve_all(
        self, legs: Legs, *, returns_values: bool = False, request_id: bytes | str | None = None
    ) -> TransactionResult:
        """Subtracts each amount from its counter, or none of them."""
        operations = [Reserve(key, amount) for key, amount in list_legs(legs)]
        return self.transact(operations, returns_values=returns_values, request_id=request_id)

    def create_hold(
        self, key: bytes | str, legs: Legs, ttl_s: float, *, request_id: bytes | str | None = None
    ) -> HoldResult:
        """Takes each amount from its counter, or none, until `ttl_s` has passed unconfirmed.

        The request ID becomes the result's `hold_id`.
        """
        messages = [
            proto.HoldLeg(key=encode_bytes(leg), amount=check_amount(amount))
            for leg, amount in list_legs(legs)
        ]
        request = proto.HoldRequest(
            create=proto.CreateHold(ttl_ms=convert_to_ms(ttl_s), legs=messages)
        )
        return self._change_hold(request, key, None, request_id)

    def confirm_hold(
        self, key: bytes | str, hold_id: bytes | str, *, request_id: bytes | str | None = None
    ) -> HoldResult:
        """Ends a hold, and keeps its units taken. `ConfirmHold` does so in a transaction."""
        return self._change_hold(
            proto.HoldRequest(confirm=encode_bytes(hold_id)), key, hold_id, request_id
        )

    def release_hold(
        self, key: bytes | str, hold_id: bytes | str, *, request_id: bytes | str | None = None
    ) -> HoldResult:
        """Ends a hold, and returns its units."""
        return self._change_hold(
            proto.HoldRequest(release=encode_bytes(hold_id)), key, hold_id, request_id
        )

    def extend_hold(
        self,
        key: bytes | str,
        hold_id: bytes | str,
        ttl_s: float,
        *,
        request_id: bytes | str | None = None,
    ) -> HoldResult:
        """Makes a hold last for at least `ttl_s` from now."""
        extension = proto.ExtendHold(hold_id=encode_bytes(hold_id), ttl_ms=convert_to_ms(ttl_s))
        return self._change_hold(proto.HoldRequest(extend=extension), key, hold_id, request_id)

    def get_hold(self, key: bytes | str) -> Hold | None:
        """Returns the hold that `key` is."""
        request = proto.HoldRequest(key=encode_bytes(key), show=proto.Empty()).SerializeToString()
        response = proto.HoldResponse.FromString(self._transport.call(_SERVICE + "Hold", request))
        if not response.HasField("deadline"):
            return None
        legs = [(leg.key, leg.amount) for leg in response.legs]
        return Hold(response.hold_id, legs, response.deadline.ttl_ms / 1000)

    def resolve(self, key: bytes | str, request_id: bytes | str) -> WriteResult:
        """Returns the stored result of `request_id`, or else cancels it and gives `CANCELLED`.

        For a transaction, `key` is any of its keys, and an abort gives `CONDITION_FAILED`.
        """
        request = proto.ResolveRequest(key=encode_bytes(key))
        return self._write("Resolve", request, encode_bytes(request_id), _decode_write)

    def watch(
        self,
        key: bytes | str | None = None,
        *,
        prefix: bytes | str | None = None,
        cursor: str | None = None,
    ) -> Watch:
        """Watches `key` or `prefix`, from `cursor` or else starting with the present keys.

        The watch has its own connection, which only its `close` ends.
        """
        return Watch(self._transport.watch_options, key, prefix, cursor)

    def watch_async(
        self,
        key: bytes | str | None = None,
        *,
        prefix: bytes | str | None = None,
        cursor: str | None = None,
    ) -> AsyncWatch:
        """Like `watch`, for `async for`."""
        return AsyncWatch(self._transport.watch_options, key, prefix, cursor)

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

    def _write_key(self, operation: Operation, request_id: bytes | str | None) -> WriteResult:
        ((field, request),) = operation.encode_message().ListFields()
        return self._write(_WRITE_METHODS[field.name], request, request_id, _decode_write)

    def _change_hold(
        self,
        request: proto.HoldRequest,
        key: bytes | str,
        hold_id: bytes | str | None,
        request_id: bytes | str | None,
    ) -> HoldResult:
        request.key = encode_bytes(key)
        given_id = None if hold_id is None else encode_bytes(hold_id)
        return self._write("Hold", request, request_id, partial(_decode_hold, given_id))

    def _write(
        self,
        method: str,
        request: _WriteRequest,
        request_id: bytes | str | None,
        decode: Callable[[bytes, bytes], _Result],
    ) -> _Result:
        id_message = request.put if isinstance(request, proto.PutExpiringRequest) else request

        def send_write(attempt_id: bytes | str) -> _Result:
            id_message.request_id = sent_id = encode_bytes(attempt_id)
            if not sent_id:
                # The node would make a new ID for every attempt.
                raise ValueError("request_id is empty")
            encoded = self._transport.call(_SERVICE + method, request.SerializeToString(), sent_id)
            return decode(encoded, sent_id)

        try:
            with self._transport.share_deadline():
                first_id = self.create_request_id() if request_id is None else request_id
                try:
                    return send_write(first_id)
                except RefusedError as error:
                    if error.reason is not RefusalReason.INVALID or _FUTURE_ID not in error.message:
                        raise
                    # The nodes' clocks went back after the reading. No attempt had an effect.
                    id_message.request_id = b""
                    self._clock.expire_reading()
                    if request_id is not None:
                        raise
                return send_write(self.create_request_id())
        except IdExpiredError:
            # The nodes' clocks may have gone forward after the reading.
            self._clock.expire_reading()
            raise
        except (KeyboardInterrupt, SystemExit) as interrupt:
            # The write may take effect. The exception keeps its type, so that the program exits.
            if sent_id := id_message.request_id:
                vars(interrupt)["request_id"] = sent_id
                if sys.version_info >= (3, 11):
                    interrupt.add_note(f"outcome unknown; resolve request_id {sent_id!r}")
            raise


def _decode_status(status: int, request_id: bytes) -> WriteStatus:
    if status == proto.WRITE_STATUS_ID_EXPIRED:
        raise IdExpiredError(request_id)
    if status == proto.WRITE_STATUS_ID_MISMATCH:
        raise IdMismatchError(request_id)
    return WriteStatus(status)


def _decode_write(encoded: bytes, request_id: bytes) -> WriteResult:
    response = proto.WriteResponse.FromString(encoded)
    transaction = None
    if response.HasField("transaction"):
        transaction = TransactionResult.from_message(response.transaction)
    return WriteResult(
        status=_decode_status(response.status, request_id),
        version=response.version,
        was_present=response.was_present,
        counter=response.counter if response.HasField("counter") else None,
        previous_value=response.previous_value if response.HasField("previous_value") else None,
        transaction=transaction,
    )


def _decode_transaction(encoded: bytes, request_id: bytes) -> TransactionResult:
    response = proto.TransactionResponse.FromString(encoded)
    if response.status == proto.TRANSACTION_STATUS_ID_EXPIRED:
        raise IdExpiredError(request_id)
    if response.status == proto.TRANSACTION_STATUS_ID_MISMATCH:
        raise IdMismatchError(request_id)
    return TransactionResult.from_message(response)


def _decode_hold(hold_id: bytes | None, encoded: bytes, request_id: bytes) -> HoldResult:
    response = proto.HoldResponse.FromString(encoded)
    index = response.failed_leg_index if response.HasField("failed_leg_index") else None
    return HoldResult(_decode_status(response.status, request_id), hold_id or request_id, index)
