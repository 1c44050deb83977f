"""Yields the pages of a scan in key order, and reads ahead of the caller.

The first page is requested alone, because most scans need no other. Afterwards the rest is cut at
the starts of the next ranges, and each part has one page in flight. The last part extends to the
scan's end, so the parts cover it whether or not the node's directory is current.

A page that is read ahead has one attempt. If that fails, the page is requested alone when the
caller needs it: on a slow link, simultaneous retries would make each other time out.
"""

from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future

from epochkv._conditions import encode_bytes
from epochkv._tasks import start_task
from epochkv._transport import Transport
from epochkv.v1 import epochkv_pb2 as proto

_SCAN_METHOD = "/epochkv.v1.KeyValue/Scan"
_RANGE_STARTS_METHOD = "/epochkv.v1.KeyValue/ListRangeStarts"
# The largest count of pages in flight. A page has about 1 MiB at most.
_MAX_PART_COUNT = 16
_MAX_PAGE_SIZE = 10_000

_Part = tuple[proto.ScanRequest, "Future[bytes | None]"]


def create_scan_request(
    prefix: bytes | str, start: bytes | str, end: bytes | str | None, page_size: int | None
) -> proto.ScanRequest:
    """Returns the request for the first page."""
    return proto.ScanRequest(
        prefix=encode_bytes(prefix),
        start=encode_bytes(start),
        end=None if end is None else encode_bytes(end),
        limit=page_size,
    )


def iterate_pages(transport: Transport, request: proto.ScanRequest) -> Iterator[proto.ScanResponse]:
    """Yields every page of `request`. With a `limit` of 0, later pages have the largest size."""
    page = _read_page(transport, request)
    yield page
    if not page.HasField("next_start"):
        return
    request.start, request.limit = page.next_start, request.limit or _MAX_PAGE_SIZE

    def request_part(part: proto.ScanRequest) -> _Part:
        encoded = part.SerializeToString()
        return part, start_task("epochkv-scan", lambda: transport.try_call(_SCAN_METHOD, encoded))

    parts = deque(map(request_part, _divide_request(transport, request)))
    while parts:
        part, future = parts.popleft()
        transport.claim_connections()
        answer = future.result()
        page = (
            _read_page(transport, part) if answer is None else proto.ScanResponse.FromString(answer)
        )
        if page.HasField("next_start"):
            part.start = page.next_start
            rest = [part] if parts else _divide_request(transport, part)
            parts.extendleft(reversed([request_part(each) for each in rest]))
        yield page


def _read_page(transport: Transport, request: proto.ScanRequest) -> proto.ScanResponse:
    encoded = transport.call(_SCAN_METHOD, request.SerializeToString())
    transport.record_served_key(lambda: max(request.prefix, request.start))
    return proto.ScanResponse.FromString(encoded)


def _divide_request(transport: Transport, request: proto.ScanRequest) -> list[proto.ScanRequest]:
    """Cuts `request` at the starts of its first ranges. Without an answer it stays whole."""
    query = proto.ScanRequest(prefix=request.prefix, start=request.start, limit=_MAX_PART_COUNT - 1)
    if request.HasField("end"):
        query.end = request.end
    answer = transport.try_call(_RANGE_STARTS_METHOD, query.SerializeToString())
    parts = [request]
    for start in proto.RangeStarts.FromString(answer or b"").starts:
        rest = proto.ScanRequest()
        rest.CopyFrom(parts[-1])
        parts[-1].end = rest.start = start
        parts.append(rest)
    return parts
