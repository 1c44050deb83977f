"""The read-ahead of a scan."""

import threading

from epochkv._scan import iterate_pages
from epochkv.v1 import epochkv_pb2 as proto


class SlowLinkTransport:
    """Three ranges of one key each, on a link that is too slow for simultaneous pages."""

    def claim_connections(self) -> None:
        """Accepts every process."""

    def try_call(self, method: str, request: bytes) -> bytes | None:
        """Lists the range starts, and lets every other call time out."""
        is_listing = method.endswith("ListRangeStarts")
        return proto.RangeStarts(starts=[b"c"]).SerializeToString() if is_listing else None

    def record_served_key(self, _get_key: object) -> None:
        """Does nothing."""

    def call(self, method: str, request: bytes) -> bytes:
        """Returns the page of one range."""
        assert threading.current_thread() is threading.main_thread(), "pages are retried together"
        start = proto.ScanRequest.FromString(request).start
        entry = proto.ScanEntry(key=start)
        next_start = b"b" if start == b"a" else None
        return proto.ScanResponse(entries=[entry], next_start=next_start).SerializeToString()


def test_pages_that_time_out_together_are_retried_one_at_a_time() -> None:
    pages = iterate_pages(SlowLinkTransport(), proto.ScanRequest(start=b"a"))
    assert [page.entries[0].key for page in pages] == [b"a", b"b", b"c"]
