"""The one cluster that a client talks to.

Every call carries the pinned ID, and the nodes of other clusters refuse it. Unless the caller names
the ID, the endpoints decide it before the first call: the first one to answer may have been emptied
and initialized again, and would report every key as absent.
"""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, wait
from functools import partial

from epochkv._outcomes import RefusalReason, RefusedError
from epochkv._tasks import start_task
from epochkv.v1 import epochkv_pb2 as proto

DIRECTORY_METHOD = "/epochkv.v1.Admin/GetDirectory"
DIRECTORY_REQUEST = proto.GetDirectoryRequest(since_version=2**64 - 1).SerializeToString()

# The count of endpoints whose agreement suffices, however many there are.
_MAX_VOTE_COUNT = 5
# The time that the other endpoints have after the first answer.
_MAX_WAIT_S = 1.0


class ClusterFileAddress(str):
    """A `host:port` from a `cluster.json`. Another cluster may have reused the port."""

    # The file's `cluster_id`, if it has one.
    cluster_id: int | None = None


class ClusterIdentity:
    """The pinned cluster ID, which never changes once it is set."""

    def __init__(
        self, cluster_id: int | None, addresses: Sequence[str], ask: Callable[[int, float], bytes]
    ) -> None:
        """`ask(index, timeout_s)` calls `DIRECTORY_METHOD` at `addresses[index]`."""
        self._cluster_id = cluster_id
        self._addresses = tuple(addresses)
        self._ask = ask
        self._lock = threading.Lock()

    def is_pinned(self) -> bool:
        """Returns whether the cluster is known."""
        return self._cluster_id is not None

    def get_metadata(self, timeout_s: float) -> tuple[str, str]:
        """Returns the metadata entry that names the cluster, and pins it first if necessary.

        Raises:
            RefusedError: No endpoint names a cluster, or they name several and no majority agrees.
        """
        if self._cluster_id is None:
            if not self._lock.acquire(timeout=max(timeout_s, 0)):
                raise RefusedError(RefusalReason.UNAVAILABLE, "no endpoint answered")
            try:
                if self._cluster_id is None:
                    self._cluster_id = self._ask_endpoints(timeout_s)
            finally:
                self._lock.release()
        return ("epochkv-cluster-id", str(self._cluster_id))

    def _ask_endpoints(self, timeout_s: float) -> int:
        vote_count = min(_MAX_VOTE_COUNT, len(self._addresses) // 2 + 1)
        max_wait_s = min(_MAX_WAIT_S, timeout_s / 2)
        clusters: dict[int, list[str]] = {}
        refusals: list[RefusedError] = []
        is_decided, ends_at = threading.Event(), time.monotonic() + timeout_s

        def ask_endpoint(index: int) -> int:
            # The further endpoints are asked only if the first ones are slow or do not suffice.
            if index >= 2 * _MAX_VOTE_COUNT - 1 and is_decided.wait(max_wait_s / 2):
                raise RefusedError(RefusalReason.UNAVAILABLE, "the cluster is already pinned")
            return self._read_cluster_id(index, ends_at - time.monotonic())

        calls = {
            start_task("epochkv-identity", partial(ask_endpoint, index)): address
            for index, address in enumerate(self._addresses)
        }
        deadline: float | None = None
        try:
            while calls and (deadline is None or time.monotonic() < deadline):
                wait_s = None if deadline is None else deadline - time.monotonic()
                for call in wait(calls, wait_s, FIRST_COMPLETED).done:
                    address = calls.pop(call)
                    try:
                        cluster_id = call.result()
                    except RefusedError as refusal:
                        refusals.append(refusal)
                        continue
                    deadline = deadline or time.monotonic() + max_wait_s
                    clusters.setdefault(cluster_id, []).append(address)
                    if len(clusters[cluster_id]) >= vote_count:
                        return cluster_id
        finally:
            is_decided.set()
        if not clusters:
            # A node's own refusal says more than a failed connection.
            raise min(refusals, key=lambda refusal: refusal.reason is RefusalReason.UNAVAILABLE)
        if len(clusters) > 1:
            names = "; ".join(f"{name} at {', '.join(nodes)}" for name, nodes in clusters.items())
            message = f"the endpoints belong to different clusters: {names}; set cluster_id"
            raise RefusedError(RefusalReason.INVALID, message)
        return next(iter(clusters))

    def _read_cluster_id(self, index: int, timeout_s: float) -> int:
        answer = proto.GetDirectoryResponse.FromString(self._ask(index, timeout_s))
        if not answer.HasField("cluster_id"):
            message = f"{self._addresses[index]} is not part of an initialized cluster"
            raise RefusedError(RefusalReason.UNINITIALIZED, message)
        address = self._addresses[index]
        expected_id = address.cluster_id if isinstance(address, ClusterFileAddress) else None
        if expected_id not in (None, answer.cluster_id):
            message = (
                f"the cluster_id of {address} is {answer.cluster_id}, not {expected_id} as in the "
                "cluster file; load the endpoints from the running cluster's file"
            )
            raise RefusedError(RefusalReason.INVALID, message)
        return answer.cluster_id
