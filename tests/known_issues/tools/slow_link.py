"""A cluster whose clients reach all nodes over one rate-limited link."""

import threading
import time
from collections.abc import Callable

from harness import Cluster, Node
from tcp_proxy import start_proxy

PROXY_PORT_OFFSET = 100
# The credit that compensates for late wake-ups.
BURST_DURATION_S = 0.05


def create_rate_limiter(bytes_per_s: int) -> Callable[[bytes], None]:
    """Returns a callback for `start_proxy`, with which all connections share `bytes_per_s` in the order of arrival."""
    lock, idle_at_s = threading.Lock(), 0.0

    def delay_chunk(chunk: bytes) -> None:
        nonlocal idle_at_s
        with lock:
            due_at_s = idle_at_s = max(idle_at_s, time.monotonic() - BURST_DURATION_S) + len(chunk) / bytes_per_s
        time.sleep(max(0, due_at_s - time.monotonic()))

    return delay_chunk


class ProxiedCluster(Cluster):
    """Each node advertises a proxy. The methods of `Cluster` that send gRPC requests bypass it."""

    def start_proxies(self, **callbacks: Callable[[bytes], None]) -> str:
        """Passes `callbacks` to each node's `start_proxy`, and returns the endpoints of the proxies."""
        return ",".join(start_proxy(node.port + PROXY_PORT_OFFSET, node.port, **callbacks) for node in self.nodes)

    def start_node(self, node: Node) -> None:
        self.extra_lines = ["[advertise]", f'grpc = "127.0.0.1:{node.port + PROXY_PORT_OFFSET}"']
        super().start_node(node)
